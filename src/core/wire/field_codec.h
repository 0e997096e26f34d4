#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "base/address.h"
#include "base/node_id.h"
#include "base/units.h"
#include "wire/byte_io.h"

namespace vantage {

// Derives a message's Protocol Buffers encoder and decoder from one list of its fields. A structure
// takes part through a specialization of FieldList:
//
//   template <>
//   struct FieldList<Point> {
//     static void Visit(auto& codec, auto& point) { codec(point.x, point.y); }
//   };
//
// Fields, and the alternatives of a variant, are numbered by position from 1, so both lists are
// append only. The decoder skips unknown fields, and sets absent ones to zero or empty.
template <typename T>
struct FieldList;

// A specialization with static Write() and Read() makes a list of T one field of concatenated
// elements. That saves their tags, but such an element can never gain a field.
template <typename T>
struct PackedElement;

template <>
struct PackedElement<uint64_t> {
  static void Write(uint64_t value, ByteWriter& writer) { writer.WriteU64(value); }
  static uint64_t Read(ByteReader& reader) { return reader.ReadU64(); }
};

template <>
struct PackedElement<NodeId> {
  static void Write(NodeId id, ByteWriter& writer) { writer.WriteU64(static_cast<uint64_t>(id)); }
  static NodeId Read(ByteReader& reader) { return NodeId{reader.ReadU64()}; }
};

template <typename T>
concept Packable = requires(ByteReader& reader) { PackedElement<T>::Read(reader); };

inline constexpr size_t kWallTimeSize = 5;

constexpr uint64_t GetMaxUnsigned(size_t size) { return (uint64_t{1} << (8 * size)) - 1; }

// Returns `value` / `step`, rounded and clamped to [0, `max_count`].
template <typename T>
uint64_t CountSteps(T value, T step, uint64_t max_count) {
  return static_cast<uint64_t>(
      std::clamp<double>((value + step / 2) / step, 0.0, static_cast<double>(max_count)));
}

class FieldEncoder {
 public:
  template <typename T>
  static std::string EncodeMessage(const T& message) {
    std::string encoded;
    FieldEncoder(encoded).WriteFields(message);
    return encoded;
  }

  void operator()(const auto&... fields) { ((++field_number_, Write(fields)), ...); }
  // A value in [0, 2^(8 * size) - 1] times `step`, rounded and clamped.
  template <typename T>
  void Quantize(const T& value, T step, size_t size) {
    ++field_number_;
    WriteVarint(CountSteps(value, step, GetMaxUnsigned(size)));
  }
  template <typename Enum>
  void Enumerate(const Enum& value, Enum /*last*/) {
    (*this)(static_cast<uint8_t>(value));
  }

 private:
  explicit FieldEncoder(std::string& output) : writer_(output) {}

  template <typename T>
  void WriteFields(const T& structure) {
    FieldList<T>::Visit(*this, structure);
  }
  template <typename... Alternatives>
  void WriteFields(const std::variant<Alternatives...>& variant) {
    field_number_ = static_cast<uint32_t>(variant.index());
    std::visit(*this, variant);
  }

  void WriteVarint(uint64_t value) {
    if (value != 0) {
      writer_.add_uint64(field_number_, value);
    }
  }
  void Write(bool value) { WriteVarint(value ? 1 : 0); }
  void Write(uint8_t value) { WriteVarint(value); }
  void Write(uint16_t value) { WriteVarint(value); }
  void Write(uint32_t value) { WriteVarint(value); }
  void Write(uint64_t value) {
    if (value != 0) {
      writer_.add_fixed64(field_number_, value);
    }
  }
  void Write(NodeId id) { Write(static_cast<uint64_t>(id)); }
  void Write(WallTime time) {
    WriteVarint(CountSteps(time.time_since_epoch(), 1s, GetMaxUnsigned(kWallTimeSize)));
  }
  void Write(const Bytes& bytes) { Write(std::string(AsText(bytes))); }
  void Write(const std::string& text) { writer_.add_bytes(field_number_, text); }
  void Write(const SocketAddress& address) {
    Bytes bytes = CopyBytes(address.ip);
    ByteWriter(bytes).WriteU16(address.port);
    Write(bytes);
  }
  template <Packable T>
  void Write(const std::vector<T>& elements) {
    Bytes bytes;
    ByteWriter writer(bytes);
    for (const T& element : elements) {
      PackedElement<T>::Write(element, writer);
    }
    if (!bytes.empty()) {
      Write(bytes);
    }
  }
  template <typename T>
  void Write(const std::vector<T>& elements) {
    for (const T& element : elements) {
      Write(element);
    }
  }
  template <typename T>
  void Write(const T& message) {
    Write(EncodeMessage(message));
  }

  protozero::pbf_writer writer_;
  uint32_t field_number_ = 0;
};

// Like protozero, throws protozero::exception for malformed input. Use it through DecodeFields().
class FieldDecoder {
 public:
  template <typename T>
  static void DecodeMessage(ByteView encoded, T& message) {
    FieldDecoder(encoded).ReadFields(message);
  }

  void operator()(auto&... fields) { ((++field_number_, Read(fields)), ...); }
  template <typename T>
  void Quantize(T& value, T step, size_t size) {
    ++field_number_;
    value = step * static_cast<int64_t>(ReadVarint(GetMaxUnsigned(size)));
  }
  // A value above `last` makes the whole message unknown.
  template <typename Enum>
  void Enumerate(Enum& value, Enum last) {
    ++field_number_;
    value = static_cast<Enum>(ReadVarint(static_cast<uint8_t>(last)));
  }

 private:
  using WireType = protozero::pbf_wire_type;

  explicit FieldDecoder(ByteView input)
      : message_(reinterpret_cast<const char*>(input.data()), input.size()) {}

  static void CheckInput(bool is_valid) {
    if (!is_valid) {
      throw protozero::exception();
    }
  }

  template <typename T>
  void ReadFields(T& structure) {
    FieldList<T>::Visit(*this, structure);
  }
  template <typename... Alternatives>
  void ReadFields(std::variant<Alternatives...>& variant) {
    size_t known_count = 0;
    const auto read_alternative = [&]<typename T>(std::in_place_type_t<T>) {
      ++field_number_;
      VisitBlobs([&](ByteView blob) {
        ++known_count;
        ParseBlob(blob, variant.template emplace<T>());
      });
    };
    (read_alternative(std::in_place_type<Alternatives>), ...);
    CheckInput(known_count == 1);
  }

  // Each of these three scans the whole message, because fields may be in any order.
  template <typename T>
  T ReadVarint(T max_value = std::numeric_limits<T>::max()) const {
    uint64_t value = 0;
    for (protozero::pbf_reader reader = message_; reader.next(field_number_, WireType::varint);) {
      value = reader.get_uint64();
    }
    CheckInput(value <= max_value);
    return static_cast<T>(value);
  }
  uint64_t ReadFixed64() const {
    uint64_t value = 0;
    for (protozero::pbf_reader reader = message_; reader.next(field_number_, WireType::fixed64);) {
      value = reader.get_fixed64();
    }
    return value;
  }
  void VisitBlobs(const auto& visitor) const {
    for (protozero::pbf_reader reader = message_;
         reader.next(field_number_, WireType::length_delimited);) {
      const protozero::data_view view = reader.get_view();
      visitor(AsBytes({view.data(), view.size()}));
    }
  }

  void Read(bool& value) const { value = ReadVarint<uint8_t>(1) != 0; }
  void Read(uint8_t& value) const { value = ReadVarint<uint8_t>(); }
  void Read(uint16_t& value) const { value = ReadVarint<uint16_t>(); }
  void Read(uint32_t& value) const { value = ReadVarint<uint32_t>(); }
  void Read(uint64_t& value) const { value = ReadFixed64(); }
  void Read(NodeId& id) const { id = NodeId{ReadFixed64()}; }
  void Read(WallTime& time) const {
    time = WallTime(std::chrono::seconds(ReadVarint(GetMaxUnsigned(kWallTimeSize))));
  }
  void Read(Bytes& bytes) const {
    VisitBlobs([&](ByteView blob) { ParseBlob(blob, bytes); });
  }
  // Every element takes at least one byte, so the input's size bounds the allocation.
  template <Packable T>
  void Read(std::vector<T>& elements) const {
    VisitBlobs([&](ByteView blob) {
      ByteReader reader(blob);
      while (!reader.IsEmpty()) {
        elements.push_back(PackedElement<T>::Read(reader));
      }
      CheckInput(reader.IsValid());
    });
  }
  template <typename T>
  void Read(std::vector<T>& elements) const {
    VisitBlobs([&](ByteView blob) { ParseBlob(blob, elements.emplace_back()); });
  }
  template <typename T>
  void Read(T& value) const {
    VisitBlobs([&](ByteView blob) { ParseBlob(blob, value); });
  }

  static void ParseBlob(ByteView blob, Bytes& bytes) { bytes = CopyBytes(blob); }
  static void ParseBlob(ByteView blob, std::string& text) { text = AsText(blob); }
  static void ParseBlob(ByteView blob, SocketAddress& address) {
    ByteReader reader(blob);
    address.ip = reader.ReadArray<sizeof(IpAddress)>();
    address.port = reader.ReadU16();
    CheckInput(reader.IsComplete());
  }
  template <typename T>
  static void ParseBlob(ByteView blob, T& message) {
    DecodeMessage(blob, message);
  }

  protozero::pbf_reader message_;
  uint32_t field_number_ = 0;
};

// `T` is a structure with a FieldList, or a variant of such structures.
template <typename T>
Bytes EncodeFields(const T& message) {
  return CopyBytes(AsBytes(FieldEncoder::EncodeMessage(message)));
}

// Returns std::nullopt if `encoded` is malformed, or holds an unknown alternative or enumerator.
template <typename T>
std::optional<T> DecodeFields(ByteView encoded) {
  std::optional<T> message(std::in_place);
  try {
    FieldDecoder::DecodeMessage(encoded, *message);
  } catch (const protozero::exception&) {
    message.reset();
  }
  return message;
}

}  // namespace vantage
