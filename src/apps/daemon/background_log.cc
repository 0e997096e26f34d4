#include "daemon/background_log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "io/standard_streams.h"
#include "io/system.h"

namespace vantage {
namespace {

constexpr size_t kMaxQueuedMessageCount = 512;
constexpr size_t kRecentMessageCount = 1000;
constexpr size_t kMaxRecentMessageSize = 512;
constexpr Duration kFlushTimeout = 1s;

// spdlog's own sink would block while it holds the lock of stdio's stderr, which exit() takes too.
class StderrSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    WriteStandardError({line.data(), line.size()});
  }
  void flush_() override {}
};

// Never destroyed, because that would join a thread that may be blocked in write().
const std::shared_ptr<spdlog::details::thread_pool>& GetThreadPool() {
  static const auto* const kPool = new auto(
      std::make_shared<spdlog::details::thread_pool>(kMaxQueuedMessageCount, /*threads_n=*/1));
  return *kPool;
}

const std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt>& GetRecentSink() {
  static const auto* const kSink =
      new auto(std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(kRecentMessageCount));
  return *kSink;
}

}  // namespace

BackgroundLog::BackgroundLog() {
  spdlog::set_default_logger(std::make_shared<spdlog::async_logger>(
      "vantage", spdlog::sinks_init_list{GetRecentSink(), std::make_shared<StderrSink>()},
      GetThreadPool(), spdlog::async_overflow_policy::overrun_oldest));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l: %v", spdlog::pattern_time_type::utc);
}

BackgroundLog::~BackgroundLog() { FlushMessages(); }

void BackgroundLog::FlushMessages() {
  // The thread removes this request from the queue after it has written the last message.
  spdlog::default_logger()->flush();
  const Instant deadline = ReadMonotonicClock() + kFlushTimeout;
  while (GetThreadPool()->queue_size() != 0 && ReadMonotonicClock() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
}

std::vector<std::string> BackgroundLog::ListRecentMessages() {
  std::vector<std::string> lines = GetRecentSink()->last_formatted();
  for (std::string& line : lines) {
    line.resize(std::min(line.find_last_not_of("\r\n") + 1, kMaxRecentMessageSize));
  }
  return lines;
}

void BackgroundLog::ReportDroppedMessages() {
  const size_t drop_count = GetThreadPool()->overrun_counter();
  if (drop_count != reported_drop_count_ && GetThreadPool()->queue_size() == 0) {
    spdlog::warn("dropped {} log messages because stderr was blocked",
                 drop_count - reported_drop_count_);
    reported_drop_count_ = drop_count;
  }
}

}  // namespace vantage
