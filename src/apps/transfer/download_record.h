#pragma once

#include <boost/json/object.hpp>
#include <string>

#include "base/error.h"
#include "base/units.h"
#include "client/client.h"

namespace vantage::transfer {

// What a download tells its own daemon after locking its destination and before writing there.
struct DownloadRecord {
  static constexpr const char* kCommandName = "record_download";
  // As `start_time`, it records nothing, and only checks that the daemon could record `path`.
  static constexpr Instant kProbeTime{};

  // The destination's first alias, after NormalizeOverlapPath().
  std::string path;
  // From ReadMonotonicClock().
  Instant start_time;
  // GetDevicePath() of the destination. May be empty.
  std::string device_path;
  // False if later transfers may not have waited for this one.
  bool has_ticket = true;

  // Parses the request of the control command. A future `start_time` becomes the current time.
  static Result<DownloadRecord> Decode(const boost::json::object& request);
  // Runs the control command.
  Result<> SendToDaemon(client::Client& client, client::Timeout timeout) const;
};

}  // namespace vantage::transfer
