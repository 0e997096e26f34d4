#include "swarm/tracker.h"

#include <algorithm>
#include <set>
#include <tuple>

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
// The sources with the fewest readers are the newest ones, so in a crowd the first pieces would
// cross a long chain. One source of each new reader, its parent, is therefore the earliest member
// with fewer children than this, which makes a shallow tree.
constexpr size_t kMaxChildCount = 12;
constexpr size_t kMaxInspectedParentCount = 32;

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
    member.join_number = previous.join_number;
    member.child_count = previous.child_count;
    if (member.missing_size > 0 && previous.missing_size >= member.missing_size) {
      member.start_time = previous.start_time;
      member.download_rate =
          Bandwidth::FromBytes(static_cast<double>(previous.missing_size - member.missing_size),
                               std::max<Duration>(now - previous.announcement_time, 100ms));
    }
  }
  const bool is_new = member.join_number == 0;
  member.join_number = is_new ? ++join_count_ : member.join_number;
  RemoveMember(id);
  for (const NodeId failed_id : announcement.failed_sources) {
    if (const auto failed = members_.find(failed_id); failed != members_.end()) {
      failed->second.is_suspected = true;
    }
  }
  if (member.is_downloading) {
    const Sample sample = SampleSources(member);
    const bool needs_parent = is_new && join_count_ > kMaxOriginReaderCount &&
                              announcement.known_sources.empty() && announcement.vacancy_count > 1;
    reply.median_missing_size = EstimateMedianMissingSize(member.start_time, sample);
    reply.candidates = SelectCandidates(announcement, sample,
                                        needs_parent ? AssignParent(member.profile) : nullptr);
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
  Member& member = entry.second;
  const auto add = [&](uint64_t& total, uint64_t value) {
    total = is_addition ? total + value : total - value;
  };
  add(member.is_downloading ? counts_.reader_count : counts_.holder_count, 1);
  if (member.is_downloading && member.profile.reachability == Reachability::kSymmetric) {
    add(symmetric_reader_count_, 1);
  }
  if (!member.is_serving) {
    return;
  }
  if (!is_addition) {
    parents_.erase(member.join_number);
  } else if (member.child_count < kMaxChildCount &&
             member.profile.reachability != Reachability::kSymmetric) {
    parents_.emplace(member.join_number, &entry);
  }
  // Equal keys share one element.
  const auto get_index = [](Member& source, uint64_t key) -> size_t& {
    const std::array keys = source.GetKeys();
    return source.source_indices[std::ranges::find(keys, key) - keys.begin()];
  };
  const std::array keys = member.GetKeys();
  for (const uint64_t key : std::set(keys.begin(), keys.end())) {
    std::vector<MemberEntry*>& list = sources_[key];
    if (is_addition) {
      get_index(member, key) = list.size();
      list.push_back(&entry);
      continue;
    }
    const size_t index = get_index(member, key);
    list[index] = list.back();
    get_index(list[index]->second, key) = index;
    list.pop_back();
    if (list.empty()) {
      sources_.erase(key);
    }
  }
}

// Evenly spaced elements from a random start, of each list that the reader's keys name.
Tracker::Sample Tracker::SampleSources(const Member& reader) {
  Sample sample;
  sample.reserve(3 * kSampleSize);
  for (const uint64_t key : reader.GetKeys()) {
    const auto list = sources_.find(key);
    const size_t size = list != sources_.end() ? list->second.size() : 0;
    const size_t count = std::min(size, kSampleSize);
    const size_t start = size > count ? runtime_.GetRandom()() % size : 0;
    for (size_t step = 0; step < count; ++step) {
      sample.push_back(list->second[(start + (step * size / count)) % size]);
    }
  }
  ++sample_count_;
  std::erase_if(sample, [this](MemberEntry* entry) {
    return std::exchange(entry->second.sample_number, sample_count_) == sample_count_;
  });
  return sample;
}

Tracker::MemberEntry* Tracker::AssignParent(const MemberProfile& reader) {
  auto entry = parents_.begin();
  for (size_t count = 0; count < kMaxInspectedParentCount && entry != parents_.end();
       ++count, ++entry) {
    MemberEntry* parent = entry->second;
    if (!parent->second.is_suspected && HasDirectPath(reader, parent->second.profile)) {
      if (++parent->second.child_count == kMaxChildCount) {
        parents_.erase(entry);
      }
      return parent;
    }
  }
  return nullptr;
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
  const auto median = sizes.begin() + (std::ssize(sizes) / 2);
  std::ranges::nth_element(sizes, median);
  return sizes.empty() ? 0 : static_cast<uint64_t>(*median);
}

std::vector<Candidate> Tracker::SelectCandidates(const Announcement& announcement,
                                                 const Sample& sample, MemberEntry* parent) {
  struct RankedSource {
    double score = 0;
    Candidate candidate;
    Member* member = nullptr;
  };
  const auto rank_source = [&](MemberEntry& entry) {
    auto& [source_id, source] = entry;
    const Bandwidth rate =
        source.profile.upload_rate / static_cast<double>(source.reader_count + 1);
    const double preference = ComputePreference(announcement.profile, source);
    const double jitter = 1 + (0.2 * runtime_.GetRandom().DrawFraction());
    // A path on one LAN does not share the source's uplink.
    const bool is_rate_scaled = preference > kRegionPreference || preference < 1;
    return RankedSource{rate.ToMbps() * preference * jitter,
                        {source_id, is_rate_scaled ? rate * preference : rate,
                         !HasDirectPath(announcement.profile, source.profile)},
                        &source};
  };
  std::vector<RankedSource> ranking;
  ranking.reserve(sample.size() + 1);
  for (MemberEntry* entry : sample) {
    if (entry != parent && std::ranges::count(announcement.known_sources, entry->first) == 0) {
      ranking.push_back(rank_source(*entry));
    }
  }
  std::ranges::sort(ranking, [](const RankedSource& first, const RankedSource& second) {
    return std::tie(first.score, first.candidate.id) > std::tie(second.score, second.candidate.id);
  });
  if (parent != nullptr) {
    const ptrdiff_t index =
        std::min<ptrdiff_t>(announcement.vacancy_count - 1, std::ssize(ranking));
    ranking.insert(ranking.begin() + index, rank_source(*parent));
  }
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
