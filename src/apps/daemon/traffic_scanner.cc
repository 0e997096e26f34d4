#include "daemon/traffic_scanner.h"

#include <algorithm>
#include <utility>

#include "stream/stream_host.h"

namespace vantage {
namespace {

constexpr size_t kMaxListSize = 64;
// The busiest streams are chosen among this many.
constexpr size_t kMaxExaminedStreamCount = 2048;
// Links or sessions per step, which then takes about 0.3 ms.
constexpr size_t kStepSize = 128;
constexpr Duration kStepInterval = 1ms;

template <typename T, typename Projection>
void KeepLargest(std::vector<T>& elements, Projection projection) {
  const size_t count = std::min(elements.size(), kMaxListSize);
  std::ranges::partial_sort(elements, elements.begin() + count, std::greater(), projection);
  elements.resize(count);
}

}  // namespace

TrafficScanner::TrafficScanner(Runtime& runtime, Node& node)
    : node_(node), step_timer_(runtime, [this] { RunStep(); }) {}

void TrafficScanner::RequestSummary(Callback callback) {
  callbacks_.push_back(std::move(callback));
  if (!step_timer_.IsArmed()) {
    remaining_neighbors_ = node_.GetNeighbors().ListNeighbors();
    next_partition_ = 0;
    step_timer_.ArmAfter(0ms);
  }
}

void TrafficScanner::RunStep() {
  if (!ScanLinks() || !ScanSessions()) {
    step_timer_.ArmAfter(kStepInterval);
    return;
  }
  ScanStreams();
  summary_.busiest.access = node_.GetNeighbors().GetAccessMetrics();
  const TrafficSummary summary = std::exchange(summary_, {});
  for (const Callback& callback : std::exchange(callbacks_, {})) {
    callback(summary);
  }
}

bool TrafficScanner::ScanLinks() {
  for (size_t count = 0; count < kStepSize && !remaining_neighbors_.empty(); ++count) {
    if (const auto link = node_.GetNeighbors().GetLinkMetrics(remaining_neighbors_.back())) {
      summary_.busiest.links.push_back(*link);
      ++summary_.link_count;
    }
    remaining_neighbors_.pop_back();
  }
  KeepLargest(summary_.busiest.links,
              [](const LinkMetrics& link) { return link.send_rate + link.receive_rate; });
  return remaining_neighbors_.empty();
}

bool TrafficScanner::ScanSessions() {
  const size_t end_count = summary_.session_count + kStepSize;
  while (summary_.session_count < end_count && next_partition_ < Node::kSessionPartitionCount) {
    for (SessionMetrics& session : node_.ListSessions(next_partition_++, 1)) {
      ++summary_.session_count;
      summary_.stalled_session_count += session.is_stalled ? 1 : 0;
      summary_.busiest.sessions.push_back(std::move(session));
    }
  }
  KeepLargest(summary_.busiest.sessions, [](const SessionMetrics& session) {
    return std::pair(session.is_stalled, session.stream_count);
  });
  return next_partition_ == Node::kSessionPartitionCount;
}

void TrafficScanner::ScanStreams() {
  std::vector<StreamInfo>& streams = summary_.busiest.streams;
  streams = node_.GetStreams().ListStreams(kMaxExaminedStreamCount);
  std::erase_if(streams,
                [](const StreamInfo& stream) { return IsInternalService(stream.service); });
  KeepLargest(streams,
              [](const StreamInfo& stream) { return stream.written_bytes + stream.read_bytes; });
}

}  // namespace vantage
