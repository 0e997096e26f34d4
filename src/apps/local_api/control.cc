#include "local_api/control.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/text.h"
#include "client/client.h"

namespace vantage {
namespace {

Result<boost::json::object> ParseObject(std::string_view text) {
  boost::json::error_code error;
  boost::json::value value = boost::json::parse(text, error);
  if (error || !value.is_object()) {
    return MakeError(ErrorCode::kInvalidArgument, "control message is not a JSON object");
  }
  return std::move(value.get_object());
}

}  // namespace

void ControlTable::AddCommand(const std::string& name, ControlHandler handler,
                              Privilege required_privilege) {
  entries_.insert_or_assign(name, Entry{std::move(handler), required_privilege});
}

void ControlTable::RunCommand(std::string_view name, std::string_view request_json,
                              Privilege privilege, ControlReply reply) const {
  const auto entry = entries_.find(name);
  if (entry == entries_.end()) {
    reply(MakeError(ErrorCode::kInvalidArgument, "unknown control command {}", QuoteText(name)));
    return;
  }
  if (privilege < entry->second.required_privilege) {
    reply(MakeError(ErrorCode::kDenied, "only root and the daemon's user may run this command"));
    return;
  }
  const Result<boost::json::object> request = ParseObject(request_json);
  if (!request) {
    reply(request);
    return;
  }
  entry->second.handler(*request, std::move(reply));
}

Result<boost::json::object> CallDaemon(const std::filesystem::path& socket_path,
                                       std::string_view name, const boost::json::object& request,
                                       Duration timeout) {
  return client::Client::Open(socket_path)
      .and_then([&](client::Client client) {
        return client.Call(name, boost::json::serialize(request), timeout);
      })
      .and_then(ParseObject);
}

}  // namespace vantage
