#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>

#include "base/rate_meter.h"
#include "base/units.h"
#include "overload/admission_controller.h"
#include "overload/demand_meter.h"

namespace vantage {

// Decides whose streams an overloaded bottleneck must not refuse.
//
// A member's usage is all its recent interactive bytes, on open and new streams, and its backlog.
// The share is the max-min fair division of a fixed fraction of what the bottleneck has carried. So
// the streams within the shares always fit, and no estimate of the capacity is needed. The
// AdmissionController limits all other streams. See journal/fair_share.md.
class FairShare {
 private:
  static constexpr Duration kAveragingTime = DemandMeter::kAveragingTime;

  // The mean bytes per stream, which decays with the number of streams instead of with time.
  class StreamSize {
   public:
    void AddBytes(double byte_count);
    // `initial_size` stands for the first stream until its bytes are known.
    void AddStream(Instant now, double initial_size);
    // Returns `fallback` before the first stream.
    double GetMean(double fallback) const;

   private:
    double byte_count_ = 0;
    double stream_count_ = 0;
    // The bytes of the last streams may not have passed yet, so the mean falls only with time.
    double min_size_ = 0;
    Instant stream_time_ = kDistantPast;
  };

 public:
  // One session's usage of one bottleneck, owned by that session.
  class Member : public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    // `demand` must outlive this object.
    explicit Member(const DemandMeter& demand) : demand_(demand) {}

    void SetBacklog(double backlog_bytes) { backlog_bytes_ = backlog_bytes; }

   private:
    friend class FairShare;

    RateMeter carried_rate_{kAveragingTime};
    const DemandMeter& demand_;
    StreamSize stream_size_;
    double backlog_bytes_ = 0;
  };

  // Call for the bytes of `member` that pass the bottleneck.
  void AddBytes(Instant now, Member& member, double byte_count);
  // Call for each stream that is admitted.
  void AddStream(Instant now, Member& member);
  // Returns how many further streams of its usual size keep `member` within the share.
  uint64_t CountSpareStreams(Instant now, const Member& member);
  // Replaces AdmissionController::TryAdmit() for a stream of `member`.
  bool TryAdmit(Instant now, const Member& member, AdmissionController& controller,
                const AdmissionController::Sample& sample);

 private:
  void AddMember(Member& member);
  double GetStreamSize(const Member& member) const;
  // In bytes.
  double GetUsage(Instant now, const Member& member) const;
  void UpdateShare(Instant now);

  // Those with a usage.
  boost::intrusive::list<Member, boost::intrusive::constant_time_size<false>> members_;
  // Of all members. At the onset of an overload, it shows the capacity sooner than their rates do.
  RateMeter recent_rate_{400ms};
  StreamSize stream_size_;
  double share_bytes_ = 0;
  Instant next_update_time_ = kDistantPast;
};

}  // namespace vantage
