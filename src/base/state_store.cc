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
  if (const auto found = load_errors_.find(name); found != load_errors_.end()) {
    return tl::unexpected(found->second);
  }
  return WriteValue(name, value);
}

void StateStore::SaveInBackground(std::string_view name, ByteView value) {
  if (!load_errors_.contains(name)) {
    WriteValueInBackground(name, value);
  }
}

Result<uint8_t> GetStoredFormatVersion(ByteView value, uint8_t max_version) {
  if (value.empty()) {
    return MakeCorruptionError(value);
  }
  if (value[0] == 0 || value[0] > max_version) {
    return MakeError(ErrorCode::kInvalidArgument, "unsupported format: version={}, max_version={}",
                     value[0], max_version);
  }
  return value[0];
}

tl::unexpected<Error> MakeCorruptionError(ByteView value) {
  return MakeError(ErrorCode::kInvalidArgument, "truncated or corrupt: size={}", value.size());
}

}  // namespace vantage
