#include "base/state_store.h"

namespace vantage {

LoadOutcome StateStore::Load(std::string_view name, const Parser& parser) {
  const Result<std::optional<Bytes>> value = ReadValue(name);
  if (value && !*value) {
    return LoadOutcome::kAbsent;
  }
  const Result<> parsed =
      value.and_then([&](const std::optional<Bytes>& bytes) { return parser(*bytes); });
  if (parsed) {
    return LoadOutcome::kLoaded;
  }
  load_errors_.insert_or_assign(
      std::string(name),
      Error{ErrorCode::kIo,
            fmt::format("{} is unreadable: {}", GetLocation(name), parsed.error().message)});
  return LoadOutcome::kUnreadable;
}

Result<> StateStore::Save(std::string_view name, ByteView value) {
  return CheckWritable(name).and_then([&] { return WriteValue(name, value); });
}

SaveReceipt StateStore::SaveInBackground(std::string_view name, ByteView value) {
  return CheckWritable(name) ? WriteValueInBackground(name, value)
                             : std::make_shared<std::atomic<bool>>(false);
}

bool StateStore::IsAbsent(std::string_view name) {
  const Result<std::optional<Bytes>> value = ReadValue(name);
  return value && !*value;
}

Result<> StateStore::CheckWritable(std::string_view name) const {
  const auto found = load_errors_.find(name);
  return found == load_errors_.end() ? Result<>() : tl::unexpected(found->second);
}

Result<> CheckStoredVersion(ByteView value, uint8_t expected_version) {
  if (value.empty()) {
    return MakeCorruptionError(value);
  }
  if (value[0] != expected_version) {
    return MakeError(ErrorCode::kInvalidArgument, "unsupported format: version={}, expected={}",
                     value[0], expected_version);
  }
  return {};
}

tl::unexpected<Error> MakeCorruptionError(ByteView value) {
  return MakeError(ErrorCode::kInvalidArgument, "truncated or corrupt: size={}", value.size());
}

}  // namespace vantage
