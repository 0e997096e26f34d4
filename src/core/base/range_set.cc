#include "base/range_set.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Returns the first range that holds `value` or lies above it.
template <typename Ranges>
auto FindRangeEndingAfter(Ranges& ranges, uint64_t value) {
  return std::ranges::upper_bound(ranges, value, {}, &Range::end);
}

}  // namespace

uint64_t RangeSet::Insert(uint64_t begin, uint64_t end) {
  if (begin >= end) {
    return 0;
  }
  if (!ranges_.empty() && ranges_.back().end == begin) {
    ranges_.back().end = end;
    return end - begin;
  }
  const auto first = std::ranges::lower_bound(ranges_, begin, {}, &Range::end);
  Range merged{begin, end};
  uint64_t existing_count = 0;
  auto last = first;
  for (; last != ranges_.end() && last->begin <= end; ++last) {
    merged = {std::min(merged.begin, last->begin), std::max(merged.end, last->end)};
    existing_count += last->GetSize();
  }
  if (first == last) {
    ranges_.insert(first, merged);
  } else {
    *first = merged;
    ranges_.erase(first + 1, last);
  }
  return merged.GetSize() - existing_count;
}

uint64_t RangeSet::Erase(uint64_t begin, uint64_t end) {
  auto first = FindRangeEndingAfter(ranges_, begin);
  if (begin >= end || first == ranges_.end()) {
    return 0;
  }
  uint64_t erased_count = 0;
  if (first->begin < begin) {
    const uint64_t old_end = std::exchange(first->end, begin);
    ++first;
    if (end < old_end) {
      ranges_.insert(first, {end, old_end});
      return end - begin;
    }
    erased_count = old_end - begin;
  }
  auto last = first;
  for (; last != ranges_.end() && last->end <= end; ++last) {
    erased_count += last->GetSize();
  }
  if (last != ranges_.end() && last->begin < end) {
    erased_count += end - std::exchange(last->begin, end);
  }
  ranges_.erase(first, last);
  return erased_count;
}

bool RangeSet::Contains(uint64_t begin, uint64_t end) const {
  const auto range = FindRangeEndingAfter(ranges_, begin);
  return range != ranges_.end() && range->begin <= begin && end <= range->end;
}

Range RangeSet::FindFirstGap(uint64_t begin, uint64_t end) const {
  auto range = FindRangeEndingAfter(ranges_, begin);
  if (range != ranges_.end() && range->begin <= begin) {
    begin = range->end;
    ++range;
  }
  if (begin >= end) {
    return {end, end};
  }
  return {begin, range == ranges_.end() ? end : std::min(end, range->begin)};
}

}  // namespace vantage
