#pragma once

// The encoding of messages and stored files: the fields of a struct, in order. A bool, an integer
// or an enumerator is big-endian with the size of its type, and a time is its nanoseconds. An array
// has only its bytes. An optional value starts with a bool, and a text or a list with its size as a
// varint.

#include <array>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <optional>
#include <ranges>
#include <string>

#include "wire/byte_io.h"

namespace vantage::transfer {

template <typename T>
constexpr bool kIsByteArray = std::is_same_v<T, std::array<uint8_t, sizeof(T)>>;

template <typename T>
void WriteFields(ByteWriter& writer, const T& value) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    writer.WriteUnsigned(static_cast<uint64_t>(value), sizeof(T));
  } else if constexpr (requires { value.time_since_epoch(); }) {
    WriteFields(writer, value.time_since_epoch().count());
  } else if constexpr (kIsByteArray<T>) {
    writer.WriteBytes(value);
  } else if constexpr (std::is_same_v<T, std::string>) {
    writer.WriteText(value);
  } else if constexpr (std::ranges::range<T>) {
    writer.WriteVarint(value.size());
    for (const auto& item : value) {
      WriteFields(writer, item);
    }
  } else if constexpr (requires { value.has_value(); }) {
    WriteFields(writer, value.has_value());
    if (value) {
      WriteFields(writer, *value);
    }
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field) { WriteFields(writer, field); });
  }
}

// The caller checks `reader` and the range of each enumerator.
template <typename T>
T ReadFields(ByteReader& reader) {
  T value{};
  if constexpr (std::is_same_v<T, bool>) {
    value = reader.ReadBoundedU8(1) != 0;
  } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    value = static_cast<T>(reader.ReadUnsigned(sizeof(T)));
  } else if constexpr (requires { value.time_since_epoch(); }) {
    value = T(typename T::duration(ReadFields<int64_t>(reader)));
  } else if constexpr (kIsByteArray<T>) {
    value = reader.ReadArray<sizeof(T)>();
  } else if constexpr (std::is_same_v<T, std::string>) {
    value = reader.ReadText();
  } else if constexpr (std::ranges::range<T>) {
    for (uint64_t count = reader.ReadVarint(); count > 0 && reader.IsValid(); --count) {
      value.insert(value.end(), ReadFields<typename T::value_type>(reader));
    }
  } else if constexpr (requires { value.has_value(); }) {
    value = ReadFields<bool>(reader) ? T(ReadFields<typename T::value_type>(reader)) : T();
  } else {
    boost::pfr::for_each_field(
        value, [&]<typename Field>(Field& field) { field = ReadFields<Field>(reader); });
  }
  return value;
}

Bytes EncodeFields(const auto&... values) {
  Bytes payload;
  payload.reserve(96);
  ByteWriter writer(payload);
  (WriteFields(writer, values), ...);
  return payload;
}

// Ignores the bytes after the fields, so that a later version can append some.
template <typename T>
std::optional<T> DecodeFields(ByteView payload) {
  ByteReader reader(payload);
  T value = ReadFields<T>(reader);
  return reader.IsValid() ? std::optional(std::move(value)) : std::nullopt;
}

}  // namespace vantage::transfer
