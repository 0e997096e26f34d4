#include "base/range_set.h"

#include <algorithm>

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

void RangeSet::Erase(uint64_t begin, uint64_t end) {
  auto first = FindRangeEndingAfter(ranges_, begin);
  if (begin >= end || first == ranges_.end()) {
    return;
  }
  if (first->begin < begin) {
    const Range upper_part{end, first->end};
    first->end = begin;
    ++first;
    if (upper_part.begin < upper_part.end) {
      ranges_.insert(first, upper_part);
      return;
    }
  }
  const auto last = FindRangeEndingAfter(ranges_, end);
  if (last != ranges_.end()) {
    last->begin = std::max(last->begin, end);
  }
  ranges_.erase(first, last);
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
