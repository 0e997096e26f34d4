#pragma once

#include <boost/describe/class.hpp>
#include <boost/json.hpp>
#include <boost/mp11/algorithm.hpp>
#include <cmath>
#include <ranges>

#include "base/units.h"

// Converts structs that have a BOOST_DESCRIBE_STRUCT to and from JSON. Boost.JSON 1.81 cannot do so
// by itself for maps with integer keys.
namespace vantage::testbed {

template <typename T>
concept Described = boost::describe::has_describe_members<T>::value;

template <Described T, typename Visitor>
void VisitMembers(Visitor visit) {
  boost::mp11::mp_for_each<boost::describe::describe_members<T, boost::describe::mod_public>>(
      visit);
}

// Durations are nanoseconds, and maps are arrays of [key, value].
template <typename T>
boost::json::value EncodeJson(const T& value) {
  if constexpr (Described<T>) {
    boost::json::object object;
    VisitMembers<T>([&](auto member) { object[member.name] = EncodeJson(value.*member.pointer); });
    return object;
  } else if constexpr (std::is_same_v<T, Duration>) {
    return value.count();
  } else if constexpr (std::is_enum_v<T>) {
    return static_cast<int>(value);
  } else if constexpr (std::is_floating_point_v<T>) {
    return std::isfinite(value) ? boost::json::value(value) : boost::json::value();
  } else if constexpr (requires { value.second; }) {
    return boost::json::array{EncodeJson(value.first), EncodeJson(value.second)};
  } else if constexpr (std::ranges::range<T> && !std::is_same_v<T, std::string>) {
    boost::json::array array;
    for (const auto& element : value) {
      array.push_back(EncodeJson(element));
    }
    return array;
  } else {
    return boost::json::value(value);
  }
}

template <typename T>
void DecodeJson(const boost::json::value& input, T& value) {
  if constexpr (Described<T>) {
    VisitMembers<T>([&](auto member) { DecodeJson(input.at(member.name), value.*member.pointer); });
  } else if constexpr (std::is_same_v<T, Duration>) {
    value = Duration(input.as_int64());
  } else if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(input.to_number<uint8_t>());
  } else if constexpr (requires { typename T::mapped_type; }) {
    for (const boost::json::value& entry : input.as_array()) {
      DecodeJson(entry.at(1), value[entry.at(0).to_number<typename T::key_type>()]);
    }
  } else if constexpr (requires { value.emplace_back(); }) {
    for (const boost::json::value& element : input.as_array()) {
      DecodeJson(element, value.emplace_back());
    }
  } else {
    value = boost::json::value_to<T>(input);
  }
}

}  // namespace vantage::testbed
