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

}  // namespace vantage
