#pragma once

#include <algorithm>
#include <boost/intrusive/set.hpp>

namespace vantage {

// Base class of what a FairQueue holds. An item must be removed before it is destroyed.
class FairQueueItem : public boost::intrusive::set_base_hook<> {
 public:
  bool operator<(const FairQueueItem& other) const { return start_tag_ < other.start_tag_; }

 private:
  template <typename Item>
  friend class FairQueue;

  double start_tag_ = 0;
};

// Start-time fair queueing (Goyal, Vin and Cheng, 1996): backlogged items are served in proportion
// to their weights, and an item that has been idle is served next.
template <typename Item>
class FairQueue {
 public:
  bool IsEmpty() const { return items_.empty(); }
  size_t GetSize() const { return items_.size(); }
  Item& GetFront() { return static_cast<Item&>(*items_.begin()); }
  // Returns the sum of `get_value` over the first `max_count` items.
  double SumValues(double (Item::*get_value)() const, size_t max_count) const {
    double sum = 0;
    for (auto item = items_.begin(); item != items_.end() && max_count-- > 0; ++item) {
      sum += (static_cast<const Item&>(*item).*get_value)();
    }
    return sum;
  }

  // `item` must not be queued.
  void Push(Item& item) {
    item.start_tag_ = std::max(item.start_tag_, virtual_time_);
    items_.insert(item);
  }
  // `item` must be queued here.
  void Remove(Item& item) { items_.erase(items_.iterator_to(item)); }
  // Accounts for service that an item received after it was removed from the front. Returns the
  // advance of virtual time: the bytes per unit of weight that every backlogged item has received.
  double Charge(Item& item, double byte_count, double weight) {
    const double advance = std::max(0.0, item.start_tag_ - virtual_time_);
    virtual_time_ += advance;
    item.start_tag_ += byte_count / weight;
    return advance;
  }

 private:
  boost::intrusive::multiset<FairQueueItem> items_;
  double virtual_time_ = 0;
};

}  // namespace vantage
