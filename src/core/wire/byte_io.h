#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "base/error.h"

namespace vantage {

// Integers are big-endian. Varints are unsigned LEB128. A "blob" is a varint size and that many
// bytes.
constexpr size_t GetVarintSize(uint64_t value) {
  return (static_cast<size_t>(std::bit_width(value | 1)) + 6) / 7;
}

// Reads untrusted bytes. A read past the end returns zeros or an empty view and latches failure, so
// a parser reads all its fields and checks IsValid() once.
class ByteReader {
 public:
  explicit ByteReader(ByteView input) : input_(input) {}

  bool IsValid() const { return valid_; }
  bool IsEmpty() const { return input_.empty(); }
  // True if every read succeeded and no byte is left.
  bool IsComplete() const { return valid_ && input_.empty(); }
  ByteView PeekRemaining() const { return input_; }
  // Latches failure, for a field that has an illegal value.
  void Invalidate() {
    valid_ = false;
    input_ = {};
  }

  ByteView ReadBytes(uint64_t size) {
    if (size > input_.size()) {
      Invalidate();
      return {};
    }
    const ByteView bytes = input_.first(size);
    input_ = input_.subspan(size);
    return bytes;
  }
  ByteView ReadRemaining() { return ReadBytes(input_.size()); }
  ByteView ReadBlob() { return ReadBytes(ReadVarint()); }
  std::string_view ReadText() { return AsText(ReadBlob()); }

  template <size_t Size>
  std::array<uint8_t, Size> ReadArray() {
    std::array<uint8_t, Size> array{};
    std::ranges::copy(ReadBytes(Size), array.begin());
    return array;
  }

  uint64_t ReadUnsigned(size_t size) {
    uint64_t value = 0;
    for (const uint8_t byte : ReadBytes(size)) {
      value = (value << 8) | byte;
    }
    return value;
  }
  uint8_t ReadU8() { return static_cast<uint8_t>(ReadUnsigned(1)); }
  uint16_t ReadU16() { return static_cast<uint16_t>(ReadUnsigned(2)); }
  uint32_t ReadU24() { return static_cast<uint32_t>(ReadUnsigned(3)); }
  uint32_t ReadU32() { return static_cast<uint32_t>(ReadUnsigned(4)); }
  uint64_t ReadU64() { return ReadUnsigned(8); }

  // Reads a count or an enumerator. A value above `max_value` latches failure and returns zero.
  uint8_t ReadBoundedU8(size_t max_value) {
    const uint8_t value = ReadU8();
    if (value > max_value) {
      Invalidate();
      return 0;
    }
    return value;
  }

  // Accepts at most 9 bytes, so the result is below 2^63 and the sum of two cannot overflow.
  uint64_t ReadVarint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 63; shift += 7) {
      const uint8_t byte = ReadU8();
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) {
        return value;
      }
    }
    Invalidate();
    return 0;
  }

 private:
  ByteView input_;
  bool valid_ = true;
};

// Writes into a fixed buffer, where overflow is a bug and aborts, or appends to a vector.
class ByteWriter {
 public:
  explicit ByteWriter(MutableByteView buffer) : buffer_(buffer) {}
  explicit ByteWriter(Bytes& output) : buffer_(output), size_(output.size()), growable_(&output) {}

  size_t GetSize() const { return size_; }
  // Meaningful for a fixed buffer only.
  size_t GetRemainingSize() const { return buffer_.size() - size_; }
  // A caller may fill a prefix of this and then Reserve() it.
  MutableByteView GetUnwritten() const { return buffer_.subspan(size_); }
  MutableByteView GetWritten() const { return buffer_.first(size_); }

  // Appends `size` bytes for the caller to fill. The view is valid until the next write.
  MutableByteView Reserve(size_t size) {
    if (size > GetRemainingSize()) [[unlikely]] {
      CheckInvariant(growable_ != nullptr, "write fits the buffer");
      growable_->resize(size_ + size);
      buffer_ = *growable_;
    }
    size_ += size;
    return buffer_.subspan(size_ - size, size);
  }
  // Unlike std::ranges::copy() in GCC 12, this compiles to memmove().
  void WriteBytes(ByteView bytes) {
    std::copy_n(bytes.data(), bytes.size(), Reserve(bytes.size()).data());
  }
  void WriteBlob(ByteView bytes) {
    WriteVarint(bytes.size());
    WriteBytes(bytes);
  }
  void WriteText(std::string_view text) { WriteBlob(AsBytes(text)); }

  // Writes the low `size` bytes of `value`.
  void WriteUnsigned(uint64_t value, size_t size) {
    for (uint8_t& byte : Reserve(size)) {
      byte = static_cast<uint8_t>(value >> (8 * --size));
    }
  }
  void WriteU8(uint8_t value) { WriteUnsigned(value, 1); }
  void WriteU16(uint16_t value) { WriteUnsigned(value, 2); }
  void WriteU24(uint32_t value) { WriteUnsigned(value, 3); }
  void WriteU32(uint32_t value) { WriteUnsigned(value, 4); }
  void WriteU64(uint64_t value) { WriteUnsigned(value, 8); }

  // `value` must be below 2^63.
  void WriteVarint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) {
      WriteU8(static_cast<uint8_t>(value | 0x80));
    }
    WriteU8(static_cast<uint8_t>(value));
  }

 private:
  MutableByteView buffer_;
  size_t size_ = 0;
  Bytes* growable_ = nullptr;
};

// Returns the number closest to `expected` whose low `bit_count` bits are `truncated`.
uint64_t ExpandTruncatedNumber(uint64_t truncated, int bit_count, uint64_t expected);

}  // namespace vantage
