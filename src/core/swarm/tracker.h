#pragma once

#include <array>
#include <map>
#include <utility>

#include "base/timer.h"
#include "swarm/messages.h"

namespace vantage::swarm {

// The origin's list of one swarm's members. It spreads the readers over the uplinks, and knows
// nothing of pieces. All of its state is soft.
class Tracker {
 public:
  static constexpr size_t kMaxMemberCount = 65'536;
  static constexpr Duration kMinInterval = 1s;
  // The origin sends pieces to so many readers itself.
  static constexpr size_t kMaxOriginReaderCount = 48;

  // Returns the time between the announcements of a member that downloads or has readers.
  static Duration GetActiveInterval(uint64_t member_count);

  explicit Tracker(Runtime& runtime) : runtime_(runtime) {}

  // Counts `reader`, which has just got the manifest, until it has had time to announce itself.
  void ExpectReader(NodeId reader);
  // Sets the reply's `interval`, `counts`, `median_missing_size` and `candidates`.
  TrackerReply HandleAnnouncement(NodeId id, const Announcement& announcement);
  void RemoveMember(NodeId id);
  void RemoveExpiredMembers();

  MemberCounts CountOtherMembers(NodeId id) const;
  uint64_t CountReaders() const { return counts_.reader_count; }
  bool IsEmpty() const { return members_.empty(); }

 private:
  struct Member {
    bool is_downloading = false;
    bool is_serving = false;
    // A reader has failed to reach it since its last announcement.
    bool is_suspected = false;
    MemberProfile profile;
    // Includes the readers that were sent to it since.
    uint64_t reader_count = 0;
    uint64_t missing_size = 0;
    // Between its last two announcements.
    Bandwidth download_rate;
    Instant start_time;
    Instant announcement_time;
    Instant expiry_time;
    // Counts the first announcements, from 1. It is zero for a reader that is only expected.
    uint64_t join_number = 0;
    // The readers that have got it as their parent.
    size_t child_count = 0;
    // In the lists of `sources_`, in the order of GetKeys().
    std::array<size_t, 3> source_indices{};
    // The `sample_count_` of the last sample that had it.
    uint64_t sample_number = 0;

    std::array<uint64_t, 3> GetKeys() const { return {0, profile.site_key, profile.region_key}; }
  };

  using MemberEntry = std::pair<const NodeId, Member>;
  using Sample = std::vector<MemberEntry*>;

  void StoreMember(NodeId id, const Member& member);
  // Adds the member to the totals and to `sources_`, or removes it.
  void IndexMember(MemberEntry& entry, bool is_addition);
  Sample SampleSources(const Member& reader);
  // Returns the earliest member that still takes children and that `reader` can reach, or null.
  MemberEntry* AssignParent(const MemberProfile& reader);
  uint64_t EstimateMedianMissingSize(Instant start_time, const Sample& sample) const;
  std::vector<Candidate> SelectCandidates(const Announcement& announcement, const Sample& sample,
                                          MemberEntry* parent);
  double ComputePreference(const MemberProfile& reader, const Member& source) const;

  Runtime& runtime_;
  std::map<NodeId, Member> members_;
  // Each serving member under its site key, its region key and zero.
  std::map<uint64_t, std::vector<MemberEntry*>> sources_;
  // Those that still take children, by their join number.
  std::map<uint64_t, MemberEntry*> parents_;
  uint64_t join_count_ = 0;
  uint64_t sample_count_ = 0;
  MemberCounts counts_;
  uint64_t symmetric_reader_count_ = 0;
};

}  // namespace vantage::swarm
