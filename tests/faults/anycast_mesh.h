#pragma once

#include <string>
#include <vector>

#include "relayed_mesh.h"

namespace vantage::testbed {

using checker::kAnyNode;

// Every node offers the service. kOtherHome is the nearest one to kHome.
inline constexpr NodeIndex kNear = 0;
inline constexpr NodeIndex kMiddle = 1;
inline constexpr NodeIndex kFar = 2;
inline constexpr NodeIndex kHome = 3;
inline constexpr NodeIndex kOtherHome = 4;
inline constexpr std::array<Duration, 3> kOfficeRtts = {40ms, 80ms, 200ms};
// 10 KB at 20 Mbit/s.
inline constexpr Duration kSerializationTime = 4ms;

struct MeshOptions {
  // One for each office. With more than three, the homes follow them in place of kHome.
  std::vector<Duration> rtts{kOfficeRtts.begin(), kOfficeRtts.end()};
  size_t home_count = 2;
  double loss_percent = 0;
  std::string_view far_name = "office-2";
};

inline std::string MakeScenario(const MeshOptions& options = {}) {
  constexpr std::string_view kLinkKeys = "up_mbit = 20\ndown_mbit = 20\nbuffer_ms = 300\n";
  std::string text = fmt::format(
      "name = \"anycast\"\nsettle_s = 15\nduration_s = 1\n"
      "[[path]]\nbetween = [\"*\", \"*\"]\nrtt_ms = 180\nloss_percent = {}\n",
      options.loss_percent);
  for (NodeIndex office = 0; office < options.rtts.size(); ++office) {
    text += fmt::format(
        "[[node]]\nname = \"{0}\"\nrole = \"office\"\nsite = \"s{1}\"\n{2}"
        "[[path]]\nbetween = [\"city\", \"s{1}\"]\nrtt_ms = {3}\n",
        office == kFar ? std::string(options.far_name) : fmt::format("office-{}", office), office,
        kLinkKeys, ToMilliseconds(options.rtts.at(office)));
  }
  return text +
         fmt::format("[[node]]\nname = \"home\"\ncount = {}\nrole = \"home\"\nsite = \"city\"\n{}",
                     options.home_count, kLinkKeys);
}

struct StreamOutcome {
  // kAnyNode if no application accepted the stream.
  NodeIndex acceptor = kAnyNode;
  // Until the response had ended, or the error.
  Duration duration = kNever;
  std::string error;
  bool is_retry_safe = false;
};

inline StreamOutcome GetOutcome(const FaultHarness& harness, uint64_t stream) {
  StreamOutcome outcome;
  Duration open_time{};
  for (const checker::Event& event : harness.GetHistory()) {
    if (event.stream != stream) {
      continue;
    }
    if (event.type == checker::EventType::kOpen) {
      open_time = event.time;
    } else if (event.type == checker::EventType::kAccept) {
      outcome.acceptor = event.node;
    } else if (event.side == checker::Side::kOpener && (event.type == checker::EventType::kEnd ||
                                                        event.type == checker::EventType::kError)) {
      outcome = {outcome.acceptor, event.time - open_time, event.error, event.value == 0};
    }
  }
  return outcome;
}

// Opens `count` streams from `source`, one each `interval`, and lets them end.
inline std::vector<StreamOutcome> RunLookups(FaultHarness& harness, NodeIndex destination,
                                             size_t count, Duration interval = 20ms,
                                             NodeIndex source = kHome) {
  std::vector<uint64_t> streams(count);
  for (uint64_t& stream : streams) {
    stream = harness.OpenStream(source, destination, kLookup);
    harness.GetSimulator().RunFor(interval);
  }
  harness.GetSimulator().RunFor(3s);
  std::vector<StreamOutcome> outcomes(count);
  std::ranges::transform(streams, outcomes.begin(),
                         [&](uint64_t stream) { return GetOutcome(harness, stream); });
  return outcomes;
}

inline StreamOutcome RunLookup(FaultHarness& harness, NodeIndex source = kHome) {
  return RunLookups(harness, kAnyNode, 1, 20ms, source).front();
}

inline void ExpectLatencyOfOffice(const StreamOutcome& outcome, NodeIndex office) {
  ASSERT_EQ(outcome.error, "");
  EXPECT_LT(ToMilliseconds(outcome.duration),
            1.5 * ToMilliseconds(kOfficeRtts.at(office) + kSerializationTime));
}

inline void ExpectOneRoundTrip(const StreamOutcome& outcome, NodeIndex office) {
  ASSERT_EQ(outcome.acceptor, office) << outcome.error;
  ExpectLatencyOfOffice(outcome, office);
}

inline void SetStreamLimit(FaultHarness& harness, NodeIndex node, size_t max_streams) {
  harness.GetSimulator().WakeNode(node)->GetStreams().SetLimits({.max_streams = max_streams});
  harness.DeclareOverload(node);
}

}  // namespace vantage::testbed
