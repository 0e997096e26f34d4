#include "swarm/tracker.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>
#include <set>

namespace vantage::swarm {
namespace {

class TrackerTest : public testing::Test {
 protected:
  NodeId AddHolder(MemberProfile profile) {
    const NodeId id{random_()};
    profile.upload_rate = std::max(profile.upload_rate, Bandwidth::FromMbps(10));
    tracker_.HandleAnnouncement(id, {.is_serving = true, .profile = profile});
    return id;
  }

  NodeId SelectSource(MemberProfile profile, std::vector<NodeId> failed_sources = {}) {
    const Announcement announcement{.is_downloading = true,
                                    .profile = profile,
                                    .vacancy_count = 1,
                                    .failed_sources = std::move(failed_sources)};
    return tracker_.HandleAnnouncement(NodeId{random_()}, announcement).candidates.at(0).id;
  }

  SeededRandom random_{1};
  Runtime runtime_{random_, {}, {}};
  Tracker tracker_{runtime_};
};

TEST_F(TrackerTest, FindsTheOneSourceOnTheLanAmongThousands) {
  for (uint64_t site_key = 2; site_key < 6000; ++site_key) {
    AddHolder({.site_key = site_key, .upload_rate = Bandwidth::FromMbps(40)});
  }
  const NodeId neighbor = AddHolder({.site_key = 1});
  EXPECT_EQ(SelectSource({.site_key = 1}), neighbor);
}

TEST_F(TrackerTest, AssignsReadersByUploadRateAndPrefersTheRegion) {
  const NodeId fast = AddHolder({.region_key = 1, .upload_rate = Bandwidth::FromMbps(30)});
  const NodeId near = AddHolder({.region_key = 2});
  const NodeId far = AddHolder({.region_key = 1});
  std::map<NodeId, int> reader_counts;
  for (int count = 0; count < 110; ++count) {
    ++reader_counts[SelectSource({.region_key = 2})];
  }
  EXPECT_NEAR(reader_counts[fast], 60, 6);
  EXPECT_NEAR(reader_counts[near], 30, 4);
  EXPECT_NEAR(reader_counts[far], 20, 4);
}

TEST_F(TrackerTest, LeavesPublicSourcesToSymmetricReaders) {
  const NodeId translated = AddHolder({.upload_rate = Bandwidth::FromMbps(20)});
  const NodeId open =
      AddHolder({.reachability = Reachability::kPublic, .upload_rate = Bandwidth::FromMbps(15)});
  EXPECT_EQ(SelectSource({.reachability = Reachability::kSymmetric}), open);
  EXPECT_EQ(SelectSource({}), translated);
  EXPECT_EQ(SelectSource({}), translated);
}

TEST_F(TrackerTest, SpareCandidatesLastUntilTheNextAnnouncement) {
  for (const auto& [added_count, expected_count] : {std::pair(100, 9), std::pair(5900, 31)}) {
    for (int count = 0; count < added_count; ++count) {
      AddHolder({});
    }
    const Announcement announcement{.is_downloading = true, .vacancy_count = 1};
    EXPECT_EQ(tracker_.HandleAnnouncement({}, announcement).candidates.size(), expected_count);
  }
}

TEST_F(TrackerTest, CrowdIsWithinTwoHopsOfTheOriginsReaders) {
  const Announcement announcement{.is_downloading = true,
                                  .is_serving = true,
                                  .profile = {.upload_rate = Bandwidth::FromMbps(10)},
                                  .vacancy_count = 3};
  std::map<NodeId, size_t> hop_counts;
  std::map<NodeId, size_t> reader_counts;
  while (hop_counts.size() < 6000) {
    const NodeId id{random_()};
    const TrackerReply reply = tracker_.HandleAnnouncement(id, announcement);
    size_t hop_count = hop_counts.size() < Tracker::kMaxOriginReaderCount ? 0 : SIZE_MAX;
    for (const Candidate& source : reply.candidates | std::views::take(3)) {
      hop_count = std::min(hop_count, hop_counts.at(source.id) + 1);
      ASSERT_LE(++reader_counts[source.id], 20);
    }
    ASSERT_LE(hop_count, 2);
    hop_counts[id] = hop_count;
  }
}

TEST_F(TrackerTest, OffersNoMemberThatHasLeft) {
  std::vector<NodeId> ids;
  ids.reserve(200);
  for (uint64_t index = 0; index < 200; ++index) {
    ids.push_back(AddHolder({.site_key = index % 3, .region_key = index % 5}));
  }
  const std::set kept_ids = {ids[7], ids[100], ids[199]};
  for (const NodeId id : ids) {
    if (!kept_ids.contains(id)) {
      tracker_.RemoveMember(id);
    }
  }
  const Announcement announcement{
      .is_downloading = true, .profile = {.site_key = 1, .region_key = 2}, .vacancy_count = 6};
  std::multiset<NodeId> offered_ids;
  for (const Candidate& source : tracker_.HandleAnnouncement({}, announcement).candidates) {
    offered_ids.insert(source.id);
  }
  EXPECT_TRUE(std::ranges::equal(offered_ids, kept_ids));
}

TEST_F(TrackerTest, AvoidsAFailedSourceAndForgetsSilentMembers) {
  const NodeId failed = AddHolder({.upload_rate = Bandwidth::FromMbps(100)});
  const NodeId working = AddHolder({});
  EXPECT_EQ(SelectSource({}, {failed}), working);
  EXPECT_EQ(tracker_.CountOtherMembers(working), (MemberCounts{1, 1}));
  runtime_.SetTime(Instant(1min), {});
  tracker_.RemoveExpiredMembers();
  EXPECT_EQ(tracker_.CountOtherMembers({}), (MemberCounts{0, 2}));
  runtime_.SetTime(Instant(1h), {});
  tracker_.RemoveExpiredMembers();
  EXPECT_TRUE(tracker_.IsEmpty());
}

}  // namespace
}  // namespace vantage::swarm
