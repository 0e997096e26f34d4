#pragma once

#include <optional>

#include "congestion/common_delay.h"
#include "congestion/rate_controller.h"

namespace vantage {

// Runs a RateController on the total of a node's links in one direction, with the delay that they
// have in common. Its rate applies only while the node is dominant at that bottleneck, which is
// then its access link. Anywhere else the links' own controllers find their shares.
class AccessLinkModel {
 public:
  // The packets of all links in an interval of about 20 ms.
  struct Window {
    Duration duration{};
    double byte_count = 0;
    // `duration` was measured behind the queue, not before it.
    bool is_at_receiver = false;
    Duration loop_delay{};
    double headroom = kMinHeadroom;
    // The owner knows that packets waited for the limit.
    bool is_limit_binding = false;
  };

  void AddWindow(Instant now, const Window& window, const CommonDelay& delay);
  // Behind a shallow buffer, probing would drop requests' packets. While `capacity` is set, it
  // replaces the controller's, and the limit stays below it.
  void SetShallowCapacity(std::optional<Bandwidth> capacity) { shallow_capacity_ = capacity; }

  std::optional<Bandwidth> GetCapacity() const;
  // For all links together. Bandwidth::Unlimited() while the capacity is unknown.
  Bandwidth GetLimit() const;
  // The same, but while the capacity is unknown the total passes the rate of the fastest trains
  // only slowly, because that is the likely capacity.
  Bandwidth GetProvisionalLimit() const;
  bool HasTokenBucket() const;
  bool HasManyLinks(Instant now) const { return now < many_links_until_; }
  bool IsBusy() const { return controller_.GetState() == RateController::State::kDrain; }
  // The links use nearly all of a known capacity.
  bool IsSaturated() const;

 private:
  RateController controller_;
  std::optional<Bandwidth> shallow_capacity_;
  PathSample previous_;
  BottleneckBandwidth bandwidth_;
  // Of any link, slowly decaying.
  Bandwidth max_bandwidth_;
  Duration provisional_duration_{};
  Bandwidth mean_rate_;
  Instant many_links_until_ = kDistantPast;
};

}  // namespace vantage
