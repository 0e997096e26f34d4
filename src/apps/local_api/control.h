#pragma once

#include <boost/json/object.hpp>
#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/units.h"

namespace vantage {

// Completes one control request. Call it once, on the event loop, now or later. It does nothing if
// the client has disconnected.
struct ControlReply {
  std::function<void(const Result<boost::json::object>& response)> send_response;
  // False once the client has disconnected.
  std::function<bool()> has_client;

  void operator()(const Result<boost::json::object>& response) const { send_response(response); }
};
// `request` is untrusted and valid only during the call.
using ControlHandler = std::function<void(const boost::json::object& request, ControlReply reply)>;

// kAdministrator is that of root and of the daemon's user.
enum class Privilege : uint8_t { kUser, kAdministrator };

// The control commands of a daemon, by name.
class ControlTable {
 public:
  void AddCommand(const std::string& name, ControlHandler handler,
                  Privilege required_privilege = Privilege::kUser);
  // Replies with kInvalidArgument if `name` is unknown or `request_json` is not a JSON object, and
  // with kDenied if `privilege` is too low.
  void RunCommand(std::string_view name, std::string_view request_json, Privilege privilege,
                  ControlReply reply) const;

 private:
  struct Entry {
    ControlHandler handler;
    Privilege required_privilege = Privilege::kUser;
  };

  std::map<std::string, Entry, std::less<>> entries_;
};

// Runs one control command on the daemon that listens at `socket_path`, and blocks for its reply.
Result<boost::json::object> CallDaemon(const std::filesystem::path& socket_path,
                                       std::string_view name,
                                       const boost::json::object& request = {},
                                       Duration timeout = 30s);

}  // namespace vantage
