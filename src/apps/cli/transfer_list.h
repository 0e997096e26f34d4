#pragma once

// Both ends of `vantage transfers` that are in a command.

#include <filesystem>
#include <mutex>
#include <optional>
#include <thread>

#include "cli/command_line.h"
#include "transfer/transfer_log.h"

namespace vantage {

// Tells the local daemon about the transfer of this process. A failure to do so is ignored.
class TransferReporter {
 public:
  TransferReporter(std::filesystem::path socket_path, transfer::TransferDescription description,
                   const transfer::Progress& progress);

  // For any:, the office that serves the transfer now.
  void SetMember(const std::string& member);
  std::string GetMember() const;
  void Finish(const Result<>& outcome);

 private:
  void SendReport(const std::optional<Result<>>& outcome) const;

  const std::filesystem::path socket_path_;
  const transfer::Progress& progress_;
  const std::string id_;
  const Instant start_time_;
  mutable std::mutex mutex_;
  transfer::TransferDescription description_;
  std::jthread thread_;
};

void AddTransferListCommand(Command root);

}  // namespace vantage
