#include "swarm/tracker.h"

#include <algorithm>

namespace vantage::swarm {
namespace {

constexpr Duration kExpectedReaderTimeout = 5s;
// The interval of active members keeps the announcements of a swarm near this period.
constexpr Duration kAnnouncementPeriod = 10ms;
constexpr Duration kMaxInterval = 60s;
constexpr Duration kIdleInterval = 5min;
constexpr size_t kSampleSize = 48;
// Beyond its vacancies, a reader gets enough candidates to replace a source at this interval until
// its next announcement. They also outlast the origin.
constexpr Duration kSpareLifetime = 2s;
constexpr size_t kMinSpareCount = 8;

// Factors of a source's expected rate. Those for distance leave some distant sources.
constexpr double kSitePreference = 16;
constexpr double kRegionPreference = 1.5;
constexpr double kRelayedPreference = 0.05;
// A member behind a symmetric NAT has direct paths to public members only, so others leave those.
constexpr double kReservedPreference = 0.5;
constexpr double kSuspectedPreference = 0.01;

bool ShareSite(const MemberProfile& first, const MemberProfile& second) {
  return first.site_key != 0 && first.site_key == second.site_key;
}

bool HasDirectPath(const MemberProfile& first, const MemberProfile& second) {
  const auto has_reachability = [&](Reachability reachability) {
    return first.reachability == reachability || second.reachability == reachability;
  };
  return ShareSite(first, second) || has_reachability(Reachability::kPublic) ||
         !has_reachability(Reachability::kSymmetric);
}

}  // namespace

Duration Tracker::GetActiveInterval(uint64_t member_count) {
  return std::clamp<Duration>(kAnnouncementPeriod * static_cast<int64_t>(member_count),
                              kMinInterval, kMaxInterval);
}

void Tracker::ExpectReader(NodeId reader) {
  if (!members_.contains(reader)) {
    StoreMember(reader, {.is_downloading = true,
                         .expiry_time = runtime_.GetNow() + kExpectedReaderTimeout});
  }
}

TrackerReply Tracker::HandleAnnouncement(NodeId id, const Announcement& announcement) {
  TrackerReply reply{.counts = CountOtherMembers(id)};
  reply.interval = announcement.is_downloading || announcement.reader_count > 0
                       ? GetActiveInterval(members_.size())
                       : kIdleInterval;
  const Instant now = runtime_.GetNow();
  Member member{.is_downloading = announcement.is_downloading,
                .is_serving = announcement.is_serving,
                .profile = announcement.profile,
                .reader_count = announcement.reader_count,
                .missing_size = announcement.missing_size,
                .start_time = now,
                .announcement_time = now,
                .expiry_time = now + (3 * reply.interval) + kExpectedReaderTimeout};
  if (const auto entry = members_.find(id); entry != members_.end()) {
    const Member& previous = entry->second;
    if (member.missing_size > 0 && previous.missing_size >= member.missing_size) {
      member.start_time = previous.start_time;
      member.download_rate =
          Bandwidth::FromBytes(static_cast<double>(previous.missing_size - member.missing_size),
                               std::max<Duration>(now - previous.announcement_time, 100ms));
    }
  }
  RemoveMember(id);
  for (const NodeId failed_id : announcement.failed_sources) {
    if (const auto failed = members_.find(failed_id); failed != members_.end()) {
      failed->second.is_suspected = true;
    }
  }
  if (member.is_downloading) {
    Sample sample;
    for (const uint64_t key : {uint64_t{0}, member.profile.site_key, member.profile.region_key}) {
      SampleSources(key, sample);
    }
    std::ranges::sort(sample, {}, &MemberEntry::first);
    sample.erase(std::ranges::unique(sample).begin(), sample.end());
    reply.median_missing_size = EstimateMedianMissingSize(member.start_time, sample);
    reply.candidates = SelectCandidates(announcement, sample);
  }
  if (member.is_downloading || member.is_serving) {
    StoreMember(id, member);
  }
  return reply;
}

void Tracker::RemoveMember(NodeId id) {
  if (const auto member = members_.find(id); member != members_.end()) {
    IndexMember(*member, /*is_addition=*/false);
    members_.erase(member);
  }
}

void Tracker::RemoveExpiredMembers() {
  for (auto entry = members_.begin(); entry != members_.end();) {
    if (const auto& [id, member] = *entry++; member.expiry_time <= runtime_.GetNow()) {
      RemoveMember(id);
    }
  }
}

MemberCounts Tracker::CountOtherMembers(NodeId id) const {
  MemberCounts counts = counts_;
  if (const auto member = members_.find(id); member != members_.end()) {
    --(member->second.is_downloading ? counts.reader_count : counts.holder_count);
  }
  return counts;
}

void Tracker::StoreMember(NodeId id, const Member& member) {
  if (members_.size() < kMaxMemberCount) {
    IndexMember(*members_.emplace(id, member).first, /*is_addition=*/true);
  }
}

void Tracker::IndexMember(MemberEntry& entry, bool is_addition) {
  const auto& [id, member] = entry;
  const auto add = [&](uint64_t& total, uint64_t value) {
    total = is_addition ? total + value : total - value;
  };
  add(member.is_downloading ? counts_.reader_count : counts_.holder_count, 1);
  if (member.is_downloading && member.profile.reachability == Reachability::kSymmetric) {
    add(symmetric_reader_count_, 1);
  }
  for (const uint64_t key : {uint64_t{0}, member.profile.site_key, member.profile.region_key}) {
    if (!is_addition) {
      sources_.erase({key, id});
    } else if (member.is_serving) {
      sources_.emplace(std::pair(key, id), &entry);
    }
  }
}

// IDs are hashes, so consecutive ones from a random start are a random sample.
void Tracker::SampleSources(uint64_t key, Sample& sample) {
  const auto first = sources_.lower_bound({key, NodeId{}});
  const auto last = sources_.upper_bound({key, NodeId{UINT64_MAX}});
  const auto start = sources_.lower_bound({key, NodeId{runtime_.GetRandom()()}});
  const size_t max_size = sample.size() + kSampleSize;
  for (const auto& [begin, end] : {std::pair(start, last), std::pair(first, start)}) {
    for (auto entry = begin; entry != end && sample.size() < max_size; ++entry) {
      sample.push_back(entry->second);
    }
  }
}

// Later readers must not count, or they would take the sources of those that are nearly done.
uint64_t Tracker::EstimateMedianMissingSize(Instant start_time, const Sample& sample) const {
  const Instant now = runtime_.GetNow();
  std::vector<double> sizes;
  for (const MemberEntry* entry : sample) {
    const Member& member = entry->second;
    if (std::chrono::abs(member.start_time - start_time) <= 2s + ((now - start_time) / 4) &&
        member.missing_size > 0 && !member.is_suspected) {
      sizes.push_back(std::max(static_cast<double>(member.missing_size) -
                                   member.download_rate.GetBytesIn(now - member.announcement_time),
                               1.0));
    }
  }
  std::ranges::sort(sizes);
  return sizes.empty() ? 0 : static_cast<uint64_t>(sizes[sizes.size() / 2]);
}

std::vector<Candidate> Tracker::SelectCandidates(const Announcement& announcement,
                                                 const Sample& sample) {
  struct RankedSource {
    double score = 0;
    Candidate candidate;
    Member* member = nullptr;
  };
  std::vector<RankedSource> ranking;
  for (MemberEntry* entry : sample) {
    auto& [source_id, source] = *entry;
    if (std::ranges::count(announcement.known_sources, source_id) > 0) {
      continue;
    }
    const Bandwidth rate =
        source.profile.upload_rate / static_cast<double>(source.reader_count + 1);
    const double preference = ComputePreference(announcement.profile, source);
    const double jitter = 1 + (0.2 * runtime_.GetRandom().DrawFraction());
    // A path on one LAN does not share the source's uplink.
    const bool is_rate_scaled = preference > kRegionPreference || preference < 1;
    ranking.push_back({rate.ToMbps() * preference * jitter,
                       {source_id, is_rate_scaled ? rate * preference : rate,
                        !HasDirectPath(announcement.profile, source.profile)},
                       &source});
  }
  std::ranges::stable_sort(ranking, std::greater(), &RankedSource::score);
  const size_t spare_count =
      std::max<size_t>(kMinSpareCount, GetActiveInterval(members_.size()) / kSpareLifetime);
  ranking.resize(
      std::min({ranking.size(), kMaxCandidateCount, announcement.vacancy_count + spare_count}));
  std::vector<Candidate> candidates;
  for (const RankedSource& source : ranking) {
    // A reader starts with one relayed source.
    const size_t used_count = source.candidate.needs_relay ? 1 : announcement.vacancy_count;
    source.member->reader_count += candidates.size() < used_count ? 1 : 0;
    candidates.push_back(source.candidate);
  }
  return candidates;
}

double Tracker::ComputePreference(const MemberProfile& reader, const Member& source) const {
  const MemberProfile& profile = source.profile;
  if (source.is_suspected) {
    return kSuspectedPreference;
  }
  if (ShareSite(reader, profile)) {
    return kSitePreference;
  }
  if (!HasDirectPath(reader, profile)) {
    return kRelayedPreference;
  }
  const bool is_reserved = symmetric_reader_count_ > 0 &&
                           profile.reachability == Reachability::kPublic &&
                           reader.reachability != Reachability::kSymmetric;
  return (is_reserved ? kReservedPreference : 1) *
         (reader.region_key == profile.region_key ? kRegionPreference : 1);
}

}  // namespace vantage::swarm
