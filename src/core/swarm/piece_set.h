#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <vector>

namespace vantage::swarm {

using PieceIndex = uint32_t;

inline constexpr size_t kMaxPieceCount = size_t{1} << 20;

// A set of the indices below a fixed piece count.
class PieceSet {
 public:
  static constexpr size_t kWordSize = 64;

  explicit PieceSet(size_t piece_count = 0)
      : piece_count_(piece_count), words_((piece_count + kWordSize - 1) / kWordSize) {}

  size_t GetPieceCount() const { return piece_count_; }
  size_t GetSize() const { return size_; }
  bool IsEmpty() const { return size_ == 0; }
  bool Contains(PieceIndex index) const {
    return index < piece_count_ && (words_[index / kWordSize] & GetBit(index)) != 0;
  }
  // These two return true if the set has changed. They ignore an index beyond the piece count.
  bool Insert(PieceIndex index) {
    if (index >= piece_count_ || Contains(index)) {
      return false;
    }
    words_[index / kWordSize] |= GetBit(index);
    ++size_;
    return true;
  }
  bool Erase(PieceIndex index) {
    if (!Contains(index)) {
      return false;
    }
    words_[index / kWordSize] &= ~GetBit(index);
    --size_;
    return true;
  }

  // Bit N of word W stands for the index W * kWordSize + N.
  std::span<const uint64_t> GetWords() const { return words_; }

  template <typename Visitor>
  static void VisitWord(size_t word_index, uint64_t word, const Visitor& visit) {
    for (; word != 0; word &= word - 1) {
      visit(static_cast<PieceIndex>((word_index * kWordSize) + std::countr_zero(word)));
    }
  }
  template <typename Visitor>
  void VisitIndices(const Visitor& visit) const {
    for (size_t word_index = 0; word_index < words_.size(); ++word_index) {
      VisitWord(word_index, words_[word_index], visit);
    }
  }

 private:
  static uint64_t GetBit(PieceIndex index) { return uint64_t{1} << (index % kWordSize); }

  size_t piece_count_;
  size_t size_ = 0;
  std::vector<uint64_t> words_;
};

}  // namespace vantage::swarm
