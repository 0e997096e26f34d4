#include <algorithm>
#include <array>

#include "checker/payload.h"
#include "checker/stream_checks.h"

namespace vantage::checker {
namespace {

constexpr std::array<std::string_view, 10> kStreamErrorNames = {
    "overloaded",         "unreachable", "unknown_node", "unknown_service", "denied",
    "connection_refused", "reset",       "timeout",      "peer_restarted",  "outcome_unknown"};

// No application reads more at once. Bounds the checker's memory.
constexpr uint64_t kMaxReadSize = 1 << 20;

void CheckDirection(const StreamRecord& stream, Side writer) {
  uint64_t written_size = 0;
  uint64_t read_size = 0;
  bool is_shut_down = false;
  Bytes expected;
  for (const Event* event : stream.GetEvents()) {
    if (event->side == writer) {
      written_size += event->type == EventType::kWrite ? event->value : 0;
      is_shut_down |= event->type == EventType::kShutdown || event->type == EventType::kClose;
    } else if (event->type == EventType::kRead) {
      if (event->value > std::min(written_size - read_size, kMaxReadSize)) {
        stream.AddViolation(Property::kIntegrity, event->time,
                            fmt::format("{} read {} bytes of {} written", GetSideName(event->side),
                                        read_size + event->value, written_size));
        return;
      }
      expected.resize(event->value);
      GeneratePayload(event->stream, writer, read_size, expected);
      if (ComputeChecksum(expected) != event->checksum) {
        stream.AddViolation(Property::kIntegrity, event->time,
                            fmt::format("{} read wrong bytes: offset={}, size={}",
                                        GetSideName(event->side), read_size, event->value));
        return;
      }
      read_size += event->value;
    } else if (event->type == EventType::kEnd && (!is_shut_down || read_size != written_size)) {
      stream.AddViolation(
          Property::kCleanEnd, event->time,
          fmt::format("{} saw a clean end: read_size={}, written_size={}, is_shut_down={}",
                      GetSideName(event->side), read_size, written_size, is_shut_down));
    }
  }
  stream.GetVerdict().verified_bytes += read_size;
}

void CheckCommits(const StreamRecord& stream) {
  uint64_t commit_offset = 0;
  for (const Event* event : stream.GetEvents()) {
    if (event->type == EventType::kCommit) {
      commit_offset = std::max(commit_offset, event->value);
    } else if (event->type == EventType::kCommitted) {
      ++stream.GetVerdict().committed_count;
      if (event->value > commit_offset) {
        stream.AddViolation(Property::kCommit, event->time,
                            fmt::format("sender saw offset={} but the receiver committed offset={}",
                                        event->value, commit_offset));
      }
    }
  }
}

void CheckDelivery(const StreamRecord& stream) {
  const Event* accept = stream.FindFirst(EventType::kAccept);
  for (const Event* event : stream.GetEvents()) {
    if (event->type != EventType::kAccept) {
      continue;
    }
    if (event != accept) {
      stream.AddViolation(Property::kAtMostOnce, event->time,
                          fmt::format("node={} accepted what node={} had accepted at {:.3f}s",
                                      event->node, accept->node, ToSeconds(accept->time)));
    }
    if (!stream.IsAnycast() && event->node != stream.GetNode(Side::kAcceptor)) {
      stream.AddViolation(Property::kIntegrity, event->time,
                          fmt::format("accepted by node={}, expected node={}", event->node,
                                      stream.GetNode(Side::kAcceptor)));
    }
  }
  const Event* error = stream.FindFirst(EventType::kError, Side::kOpener);
  if (accept != nullptr && error != nullptr && error->value == 0) {
    stream.AddViolation(Property::kSafeRetry, error->time,
                        fmt::format("error={} permits a retry, but data was delivered at {:.3f}s",
                                    error->error, ToSeconds(accept->time)));
  }
}

void CheckTermination(const StreamRecord& stream, Side side) {
  const Event* last = stream.FindLast(side);
  if (last == nullptr) {
    return;
  }
  if (last->type < EventType::kClose) {
    stream.AddViolation(Property::kTermination, last->time,
                        fmt::format("{} neither completed nor failed", GetSideName(side)));
  } else if (last->type == EventType::kError &&
             std::ranges::find(kStreamErrorNames, last->error) == kStreamErrorNames.end()) {
    stream.AddViolation(
        Property::kTermination, last->time,
        fmt::format("{} got undocumented error={}", GetSideName(side), last->error));
  } else if (last->error == "outcome_unknown" && last->value == 0) {
    stream.AddViolation(Property::kTermination, last->time,
                        "error=outcome_unknown although the stream sent no data");
  }
  if (side == Side::kOpener && last->type == EventType::kClose) {
    ++stream.GetVerdict().completed_count;
  } else if (side == Side::kOpener && last->type == EventType::kError) {
    ++stream.GetVerdict().opener_error_counts[last->error];
  }
}

}  // namespace

void CheckSafety(const StreamRecord& stream) {
  CheckDelivery(stream);
  CheckCommits(stream);
  for (const Side side : {Side::kOpener, Side::kAcceptor}) {
    CheckDirection(stream, side);
    CheckTermination(stream, side);
  }
}

}  // namespace vantage::checker
