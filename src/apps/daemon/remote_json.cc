#include "daemon/remote_json.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/text.h"
#include "config/token_redaction.h"
#include "daemon/json_values.h"

namespace vantage {
namespace {

namespace json = boost::json;

// The event loop parses it.
constexpr size_t kMaxResponseSize = size_t{4} << 20;

// The parser limits the depth.
json::value MaskTexts(const json::value& value) {  // NOLINT(misc-no-recursion)
  if (const json::object* object = value.if_object()) {
    json::object masked;
    for (const json::key_value_pair& entry : *object) {
      masked[MaskUnprintable(entry.key())] = MaskTexts(entry.value());
    }
    return masked;
  }
  if (const json::array* array = value.if_array()) {
    return ToJsonArray(*array, MaskTexts);
  }
  return value.is_string() ? json::value(MaskUnprintable(value.get_string())) : value;
}

}  // namespace

Bytes EncodeJson(const json::object& object) {
  return CopyBytes(AsBytes(RedactJoinTokens(json::serialize(object))));
}

Result<json::object> DecodeRemoteJson(const Result<Bytes>& response) {
  if (!response) {
    return MakeError(response.error().code, "{}", MaskUnprintable(response.error().message));
  }
  if (response->size() > kMaxResponseSize) {
    return MakeError(ErrorCode::kOverloaded, "the response is too large: size={}, max_size={}",
                     response->size(), kMaxResponseSize);
  }
  json::error_code error;
  // A log line may hold a file name that is not UTF-8.
  json::parse_options options;
  options.allow_invalid_utf8 = true;
  const json::value value = json::parse(AsText(*response), error, {}, options);
  if (error || !value.is_object()) {
    return MakeError(ErrorCode::kIo, "the response is not a JSON object");
  }
  return std::move(MaskTexts(value).get_object());
}

}  // namespace vantage
