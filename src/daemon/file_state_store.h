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

 private:
  struct PendingValue {
    Bytes value;
    SaveReceipt receipt = std::make_shared<std::atomic<bool>>(false);
  };

  Result<std::optional<Bytes>> ReadValue(std::string_view name) override;
  Result<> WriteValue(std::string_view name, ByteView value) override;
  SaveReceipt WriteValueInBackground(std::string_view name, ByteView value) override;
  std::string GetLocation(std::string_view name) const override;
  void SavePendingValues(const std::stop_token& stop_token);

  std::filesystem::path directory_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::map<std::string, PendingValue> pending_values_;
  std::jthread thread_;
};

}  // namespace vantage
