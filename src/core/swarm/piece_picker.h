#pragma once

#include <optional>
#include <vector>

#include "base/random.h"
#include "swarm/piece_set.h"

namespace vantage::swarm {

// Chooses the piece to request next: the one that the fewest sources have, and among those by an
// order that differs at each reader.
class PiecePicker {
 public:
  PiecePicker(size_t piece_count, RandomSource& random)
      : random_(random), salt_(random()), unassigned_(piece_count), source_counts_(piece_count) {}

  // The pieces that are needed, and that no working source has been asked for.
  PieceSet& GetUnassigned() { return unassigned_; }
  void AddSource(PieceIndex index) { ++source_counts_[index]; }
  void RemoveSource(PieceIndex index) { --source_counts_[index]; }

  // Returns an unassigned piece that is in `included` and not in `excluded`. Either may be null.
  std::optional<PieceIndex> PickPiece(const PieceSet* included, const PieceSet* excluded);

 private:
  RandomSource& random_;
  uint64_t salt_;
  PieceSet unassigned_;
  std::vector<uint8_t> source_counts_;
};

}  // namespace vantage::swarm
