#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <thread>

#include "client/client.h"

namespace vantage::transfer {

// The thread of a server that is a client of its own daemon. No failure to connect, and no loss of
// the connection, ends the server.
class ServerThread {
 public:
  // `description` completes "cannot serve".
  ServerThread(std::filesystem::path socket_path, std::string_view service, std::string description)
      : socket_path_(std::move(socket_path)),
        service_(service),
        description_(std::move(description)) {}

  // Does nothing once it has succeeded. After a failure, the owner must call it again.
  void Start(std::function<void(const std::stop_token& stop)> function);
  void RequestStop() { thread_.request_stop(); }
  bool HasStarted() const { return thread_.joinable(); }

  // For the thread. Retries until it succeeds, and returns nothing after RequestStop().
  std::optional<client::Listener> Listen(const std::stop_token& stop);

  // True until the first attempt to listen has ended.
  bool IsStarting() const;
  // The result of the latest attempt to start or to listen.
  Result<> GetStatus() const;

 private:
  void SetStatus(const Result<>& status);

  const std::filesystem::path socket_path_;
  const std::string service_;
  const std::string description_;
  mutable std::mutex mutex_;
  bool is_starting_ = false;
  Result<> status_;
  std::jthread thread_;
};

}  // namespace vantage::transfer
