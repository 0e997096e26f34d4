#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "base/state_store.h"

namespace vantage {

// Stores each value as the file NAME.state in one directory, and logs failures. Destruction waits
// for the background saves.
class FileStateStore final : public StateStore {
 public:
  explicit FileStateStore(std::filesystem::path directory);

  std::optional<Bytes> Load(std::string_view name) override;
  Result<> Save(std::string_view name, ByteView value) override;
  void SaveInBackground(std::string_view name, ByteView value) override;

 private:
  std::filesystem::path GetPath(std::string_view name) const;
  void SavePendingValues(const std::stop_token& stop_token);

  std::filesystem::path directory_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::map<std::string, Bytes> pending_values_;
  std::jthread thread_;
};

}  // namespace vantage
