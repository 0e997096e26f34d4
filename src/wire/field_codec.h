#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "base/address.h"
#include "base/node_id.h"
#include "base/units.h"
#include "wire/byte_io.h"

namespace vantage {

// Derives a message's encoder and decoder from one list of its fields. A structure takes part
// through a specialization of FieldList:
//
//   template <>
//   struct FieldList<Point> {
//     static void Visit(auto& codec, auto& point) { codec(point.x, point.y); }
//   };
template <typename T>
struct FieldList;

class FieldEncoder {
 public:
  explicit FieldEncoder(Bytes& output) : writer_(output) {}

  void operator()(const auto&... fields) { (Write(fields), ...); }
  // A value in [0, 2^(8 * size) - 1] times `step`, rounded and clamped.
  template <typename T>
  void Quantize(const T& value, T step, size_t size) {
    const auto limit = static_cast<double>((uint64_t{1} << (8 * size)) - 1);
    writer_.WriteUnsigned(
        static_cast<uint64_t>(std::clamp<double>((value + step / 2) / step, 0.0, limit)), size);
  }
  template <typename Enum>
  void Enumerate(const Enum& value, Enum /*last*/) {
    writer_.WriteU8(static_cast<uint8_t>(value));
  }

 private:
  void Write(bool value) { writer_.WriteU8(value ? 1 : 0); }
  void Write(uint8_t value) { writer_.WriteU8(value); }
  void Write(uint16_t value) { writer_.WriteU16(value); }
  void Write(uint32_t value) { writer_.WriteU32(value); }
  void Write(uint64_t value) { writer_.WriteU64(value); }
  void Write(NodeId id) { writer_.WriteU64(static_cast<uint64_t>(id)); }
  void Write(WallTime time) { Quantize(time.time_since_epoch(), std::chrono::seconds(1), 5); }
  void Write(const Bytes& bytes) { writer_.WriteBlob(bytes); }
  void Write(const std::string& text) { writer_.WriteText(text); }
  void Write(const SocketAddress& address) {
    writer_.WriteBytes(address.ip);
    writer_.WriteU16(address.port);
  }
  template <typename T>
  void Write(const std::vector<T>& elements) {
    writer_.WriteVarint(elements.size());
    for (const T& element : elements) {
      Write(element);
    }
  }
  template <typename... Alternatives>
  void Write(const std::variant<Alternatives...>& variant) {
    writer_.WriteU8(static_cast<uint8_t>(variant.index()));
    std::visit([this](const auto& alternative) { this->Write(alternative); }, variant);
  }
  template <typename T>
  void Write(const T& structure) {
    FieldList<T>::Visit(*this, structure);
  }

  ByteWriter writer_;
};

class FieldDecoder {
 public:
  explicit FieldDecoder(ByteView input) : reader_(input) {}

  bool IsComplete() const { return reader_.IsComplete(); }

  void operator()(auto&... fields) { (Read(fields), ...); }
  template <typename T>
  void Quantize(T& value, T step, size_t size) {
    value = step * static_cast<int64_t>(reader_.ReadUnsigned(size));
  }
  template <typename Enum>
  void Enumerate(Enum& value, Enum last) {
    value = static_cast<Enum>(reader_.ReadBoundedU8(static_cast<uint8_t>(last)));
  }

 private:
  void Read(bool& value) { value = reader_.ReadBoundedU8(1) != 0; }
  void Read(uint8_t& value) { value = reader_.ReadU8(); }
  void Read(uint16_t& value) { value = reader_.ReadU16(); }
  void Read(uint32_t& value) { value = reader_.ReadU32(); }
  void Read(uint64_t& value) { value = reader_.ReadU64(); }
  void Read(NodeId& id) { id = NodeId{reader_.ReadU64()}; }
  void Read(WallTime& time) { time = WallTime(std::chrono::seconds(reader_.ReadUnsigned(5))); }
  void Read(Bytes& bytes) { bytes = CopyBytes(reader_.ReadBlob()); }
  void Read(std::string& text) { text = reader_.ReadText(); }
  void Read(SocketAddress& address) {
    address.ip = reader_.ReadArray<sizeof(IpAddress)>();
    address.port = reader_.ReadU16();
  }
  // Every element takes at least one byte, so the input's size bounds the allocation.
  template <typename T>
  void Read(std::vector<T>& elements) {
    for (uint64_t count = reader_.ReadVarint(); count > 0 && reader_.IsValid(); --count) {
      Read(elements.emplace_back());
    }
  }
  template <typename... Alternatives>
  void Read(std::variant<Alternatives...>& variant) {
    const size_t type = reader_.ReadBoundedU8(sizeof...(Alternatives) - 1);
    size_t index = 0;
    ((index++ == type ? Read(variant.template emplace<Alternatives>()) : void()), ...);
  }
  template <typename T>
  void Read(T& structure) {
    FieldList<T>::Visit(*this, structure);
  }

  ByteReader reader_;
};

// Returns the version byte followed by the fields of `message`.
template <typename T>
Bytes EncodeFields(uint8_t version, const T& message) {
  Bytes encoded;
  FieldEncoder encoder(encoded);
  encoder(version, message);
  return encoded;
}

template <typename T>
std::optional<T> DecodeFields(uint8_t expected_version, ByteView encoded) {
  FieldDecoder decoder(encoded);
  uint8_t version = 0;
  std::optional<T> message(std::in_place);
  decoder(version, *message);
  if (version != expected_version || !decoder.IsComplete()) {
    message.reset();
  }
  return message;
}

}  // namespace vantage
