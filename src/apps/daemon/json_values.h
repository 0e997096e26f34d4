#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <boost/json/value.hpp>
#include <functional>
#include <optional>

namespace vantage {

// Returns the array of `convert` applied to each element.
template <typename Range, typename Converter = std::identity>
boost::json::array ToJsonArray(const Range& range, Converter convert = {}) {
  boost::json::array array;
  for (const auto& element : range) {
    array.emplace_back(std::invoke(convert, element));
  }
  return array;
}

// Returns `convert` applied to the value, or null.
template <typename T, typename Converter = std::identity>
boost::json::value ToJsonOrNull(const std::optional<T>& optional, Converter convert = {}) {
  return optional ? boost::json::value(std::invoke(convert, *optional)) : boost::json::value();
}

// Returns an empty string unless `key` has a string value.
inline std::string_view GetString(const boost::json::object& request, std::string_view key) {
  const boost::json::value* value = request.if_contains(key);
  return value != nullptr && value->is_string() ? value->get_string() : std::string_view();
}

}  // namespace vantage
