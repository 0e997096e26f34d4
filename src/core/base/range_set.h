#pragma once

#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <cstdint>

namespace vantage {

// The half-open interval [begin, end).
struct Range {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t GetSize() const { return end - begin; }
  bool operator==(const Range&) const = default;
};

// A set of integers, stored as sorted ranges that neither overlap nor touch. Extending the highest
// range takes constant time; other changes take a binary search and a move of the higher ranges.
// Every change invalidates iterators.
class RangeSet {
 public:
  // Adds [begin, end) and returns the number of values that were not in the set.
  uint64_t Insert(uint64_t begin, uint64_t end);
  // Removes [begin, end) and returns the number of values that were in the set.
  uint64_t Erase(uint64_t begin, uint64_t end);
  // The set must not be empty.
  void DropLowest() { ranges_.erase(ranges_.begin()); }
  // Adds every value below the second range, which merges the first two. Both must exist.
  void FillBelowSecondRange() { Insert(0, ranges_[1].begin); }
  // Also releases the storage.
  void Clear() {
    ranges_.clear();
    ranges_.shrink_to_fit();
  }

  bool Contains(uint64_t value) const { return Contains(value, value + 1); }
  // True if every value of the non-empty [begin, end) is in the set.
  bool Contains(uint64_t begin, uint64_t end) const;
  // Returns the lowest run of values in [begin, end) that are not in the set; empty if none is.
  Range FindFirstGap(uint64_t begin, uint64_t end) const;

  bool IsEmpty() const { return ranges_.empty(); }
  size_t GetRangeCount() const { return ranges_.size(); }
  // The set must not be empty.
  Range GetLowest() const { return ranges_.front(); }
  Range GetHighest() const { return ranges_.back(); }

  // NOLINTBEGIN(readability-identifier-naming)
  auto begin() const { return ranges_.begin(); }
  auto end() const { return ranges_.end(); }
  auto rbegin() const { return ranges_.rbegin(); }
  auto rend() const { return ranges_.rend(); }
  // NOLINTEND(readability-identifier-naming)

  bool operator==(const RangeSet&) const = default;

 private:
  // Most sets have one range, which then costs no cache miss of its own.
  boost::container::small_vector<Range, 1> ranges_;
};

}  // namespace vantage
