#include "transfer/download_record.h"

#include <sodium.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "crypto/hash.h"
#include "io/system.h"

namespace vantage::transfer {
namespace {

// JSON text must be UTF-8, which a path need not be.
constexpr const char* kPathKey = "path_hex";
constexpr const char* kDevicePathKey = "device_path_hex";
constexpr const char* kTicketKey = "has_ticket";
constexpr const char* kStartTimeKey = "start_time_ns";

// Returns an empty string unless `text` is hexadecimal.
std::string DecodePath(std::string_view text) {
  Bytes path((text.size() / 2) + 1);
  size_t size = 0;
  const bool is_valid = sodium_hex2bin(path.data(), path.size(), text.data(), text.size(), nullptr,
                                       &size, nullptr) == 0;
  return std::string(AsText(path).substr(0, is_valid ? size : 0));
}

}  // namespace

Result<DownloadRecord> DownloadRecord::Decode(const boost::json::object& request) {
  const boost::json::value* path_value = request.if_contains(kPathKey);
  const boost::json::value* time_value = request.if_contains(kStartTimeKey);
  if (path_value != nullptr && path_value->is_string() && time_value != nullptr &&
      time_value->is_int64()) {
    const std::string path = DecodePath(path_value->get_string());
    if (path.starts_with('/') && path.ends_with('/')) {
      const boost::json::value* device_value = request.if_contains(kDevicePathKey);
      const bool has_device_path = device_value != nullptr && device_value->is_string();
      const boost::json::value* ticket_value = request.if_contains(kTicketKey);
      return DownloadRecord{
          path, std::min(Instant(Duration(time_value->get_int64())), ReadMonotonicClock()),
          has_device_path ? DecodePath(device_value->get_string()) : "",
          ticket_value == nullptr || !ticket_value->is_bool() || ticket_value->get_bool()};
    }
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "{} must encode a path that starts and ends with \"/\", and {} be an integer",
                   kPathKey, kStartTimeKey);
}

Result<> DownloadRecord::SendToDaemon(client::Client& client, client::Timeout timeout) const {
  const boost::json::object request{{kPathKey, EncodeHex(AsBytes(path))},
                                    {kDevicePathKey, EncodeHex(AsBytes(device_path))},
                                    {kTicketKey, has_ticket},
                                    {kStartTimeKey, start_time.time_since_epoch().count()}};
  const Result<std::string> response =
      client.Call(kCommandName, boost::json::serialize(request), timeout);
  // A daemon of 0.2.0 has neither this command nor an order of uploads.
  if (response || response.error().code == ErrorCode::kInvalidArgument) {
    return {};
  }
  return MakeError(response.error().code, "the local daemon has not recorded the download: {}",
                   response.error().message);
}

}  // namespace vantage::transfer
