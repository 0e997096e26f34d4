#pragma once

#include <boost/json/object.hpp>

#include "base/bytes.h"
#include "base/error.h"

namespace vantage {

// For a report that leaves this node: it holds no join token.
Bytes EncodeJson(const boost::json::object& object);
// Parses another member's response. Each string and key of the result, and the message of an error,
// has only printable ASCII characters.
Result<boost::json::object> DecodeRemoteJson(const Result<Bytes>& response);

}  // namespace vantage
