#pragma once

#include <cstddef>
#include <string>
#include <vector>

namespace vantage {

// While it exists, spdlog writes to stderr from another thread, so that a full pipe or a slow disk
// cannot block the event loop. A full queue drops its oldest message. The thread inherits the
// creator's signal mask.
class BackgroundLog {
 public:
  BackgroundLog();
  BackgroundLog(const BackgroundLog&) = delete;
  BackgroundLog& operator=(const BackgroundLog&) = delete;
  // Waits for at most 1 s until the queued messages are written.
  ~BackgroundLog();

  // Logs how many messages were dropped, once stderr takes messages again. Call it periodically.
  void ReportDroppedMessages();
  // Waits as the destructor does. Any thread may call it.
  static void FlushMessages();
  // The latest 1,000 lines, oldest first.
  static std::vector<std::string> ListRecentMessages();

 private:
  size_t reported_drop_count_ = 0;
};

}  // namespace vantage
