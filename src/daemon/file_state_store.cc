#include "daemon/file_state_store.h"

#include <spdlog/spdlog.h>

#include "identity/durable_file.h"

namespace vantage {
namespace {

constexpr size_t kMaxValueSize = size_t{256} << 20;

}  // namespace

std::optional<Bytes> FileStateStore::Load(std::string_view name) {
  Result<Bytes> value = ReadBoundedFile(GetPath(name), kMaxValueSize);
  return value ? std::optional(std::move(*value)) : std::nullopt;
}

Result<> FileStateStore::Save(std::string_view name, ByteView value) {
  Result<> result = WriteDurableFile(GetPath(name), value, ExistingFile::kReplace);
  if (!result) {
    spdlog::error("{}", result.error().message);
  }
  return result;
}

std::filesystem::path FileStateStore::GetPath(std::string_view name) const {
  return directory_ / fmt::format("{}.state", name);
}

}  // namespace vantage
