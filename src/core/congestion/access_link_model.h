#pragma once

#include <optional>

#include "congestion/common_delay.h"
#include "congestion/rate_controller.h"

namespace vantage {

// A window of an access link spans several pacing batches.
inline constexpr Duration kMinWindowDuration = 20ms;
inline constexpr Duration kMaxWindowDuration = 200ms;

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
    // See QueueRateMeter.
    std::optional<Bandwidth> queue_rate;
  };

  void AddWindow(Instant now, const Window& window, const CommonDelay& delay);
  // Behind a shallow buffer, probing would drop requests' packets. While `capacity` is set, it
  // replaces the controller's, and the limit stays below it.
  void SetShallowCapacity(std::optional<Bandwidth> capacity) { shallow_capacity_ = capacity; }
  // While set, the limit approaches the capacity slowly and stays further below it.
  void SetConservative(bool is_conservative);
  bool IsConservative() const { return is_conservative_; }
  // Forgets a capacity that is far below the recent rates. Returns true if it was.
  bool DiscardDrop(Instant now);

  std::optional<Bandwidth> GetCapacity() const;
  // The same while a queue, bulk or trains confirm it, and otherwise Bandwidth::Unlimited(). Only
  // this may hold requests back, because a light load of them would never disprove a capacity.
  Bandwidth GetConfirmedCapacity(Instant now) const;
  // For all links together. Bandwidth::Unlimited() while the capacity is unknown.
  Bandwidth GetLimit() const;
  // The same, but while the capacity is unknown the total passes the rate of the fastest trains
  // only slowly, because that is the likely capacity.
  Bandwidth GetProvisionalLimit() const;
  bool HasTokenBucket() const;
  bool HasManyLinks(Instant now) const { return now < many_links_until_; }
  bool IsBusy() const { return controller_.GetState() == RateController::State::kDrain; }
  // A queue stands, and the node's own packets take nearly all of its rate.
  bool HasOwnQueue() const { return has_own_queue_; }
  // The links use nearly all of a known capacity.
  bool IsSaturated() const;

 private:
  void UpdateBandwidth(Instant now, const Window& window, const CommonDelay& delay);
  void UpdateProvisionalDuration(const Window& window);
  void UpdateRampLimit(Instant now, Duration duration);
  void UpdateConfirmation(Instant now, const Window& window, bool has_bulk);

  RateController controller_;
  std::optional<Bandwidth> shallow_capacity_;
  PathSample previous_;
  BottleneckBandwidth bandwidth_;
  // Of any link, slowly decaying.
  Bandwidth max_bandwidth_;
  // When the links together last exceeded that.
  Instant above_trains_time_ = kDistantPast;
  // The mean of many links' trains, which a few inexact ones hardly move.
  TrainAverage typical_bandwidth_;
  bool is_conservative_ = false;
  // Of the traffic from before that. The conservative limit adds to it.
  Bandwidth earlier_rate_;
  Duration provisional_duration_{};
  Bandwidth mean_rate_;
  // The mean of some seconds, and its slowly decaying maximum.
  Bandwidth sustained_rate_;
  Bandwidth peak_rate_;
  bool has_own_queue_ = false;
  // How long the node has exceeded the rate of the present queue's trains.
  Duration excess_duration_{};
  Instant own_queue_time_ = kDistantPast;
  Instant downlink_drop_time_ = kDistantPast;
  // The links' own rates go untested behind the limit, and after a drop in capacity they add up to
  // many times it. So if the node has recently filled the queue, or the limit has held back many
  // links, it ends gradually.
  Instant many_links_limit_time_ = kDistantPast;
  Bandwidth ramp_limit_ = Bandwidth::Unlimited();
  Instant confirmation_time_ = kDistantPast;
  Instant many_links_until_ = kDistantPast;
};

}  // namespace vantage
