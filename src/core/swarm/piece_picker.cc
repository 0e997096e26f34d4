#include "swarm/piece_picker.h"

namespace vantage::swarm {
namespace {

// Bounds the time of one choice. The rarest of so many pieces is rare enough.
constexpr size_t kMaxComparedCount = 512;

// The finalizer of SplitMix64.
uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace

std::optional<PieceIndex> PiecePicker::PickPiece(const PieceSet* included,
                                                 const PieceSet* excluded) {
  if (unassigned_.IsEmpty()) {
    return std::nullopt;
  }
  const std::span<const uint64_t> words = unassigned_.GetWords();
  std::optional<PieceIndex> best;
  uint64_t best_rank = UINT64_MAX;
  size_t compared_count = 0;
  size_t word_index = random_() % words.size();
  for (size_t step = 0; step < words.size() && compared_count < kMaxComparedCount; ++step) {
    const uint64_t word = words[word_index] &
                          (included != nullptr ? included->GetWords()[word_index] : UINT64_MAX) &
                          ~(excluded != nullptr ? excluded->GetWords()[word_index] : 0);
    PieceSet::VisitWord(word_index, word, [&](PieceIndex index) {
      ++compared_count;
      const uint64_t rank =
          (uint64_t{source_counts_[index]} << 32) | (MixBits(salt_ + index) >> 32);
      if (rank < best_rank) {
        best_rank = rank;
        best = index;
      }
    });
    word_index = word_index + 1 == words.size() ? 0 : word_index + 1;
  }
  return best;
}

}  // namespace vantage::swarm
