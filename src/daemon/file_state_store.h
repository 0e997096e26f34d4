#pragma once

#include <filesystem>
#include <utility>

#include "base/state_store.h"

namespace vantage {

// Stores each value as the file NAME.state in one directory.
class FileStateStore final : public StateStore {
 public:
  explicit FileStateStore(std::filesystem::path directory) : directory_(std::move(directory)) {}

  std::optional<Bytes> Load(std::string_view name) override;
  // Logs a failure.
  Result<> Save(std::string_view name, ByteView value) override;

 private:
  std::filesystem::path GetPath(std::string_view name) const;

  std::filesystem::path directory_;
};

}  // namespace vantage
