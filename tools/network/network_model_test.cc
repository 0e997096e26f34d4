#include "network/network_model.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "network/batch_tracker.h"
#include "network/event_schedule.h"
#include "network/test_scenarios.h"

namespace vantage::testbed {
namespace {

using Times = std::vector<Duration>;

// A 1,000-byte packet takes 1 ms on the uplink, 10 ms in the core and 2 ms on the downlink.
Scenario MakePair(std::string_view receiver_extra = "buffer_ms = 100",
                  std::string_view path_extra = "", const std::string& events = "") {
  return MakeTestScenario(FormatNode("a", 8, 8) + FormatNode("b", 8, 4, receiver_extra) +
                          FormatPath("a", "b", 20, path_extra) + events);
}

// Sends `count` packets from node 0 to node 1, tagged with their index, and returns the deliveries.
std::vector<NetworkPacket> Transfer(NetworkModel& model, size_t count, Duration interval = 0s,
                                    Duration start = 0s) {
  std::vector<NetworkPacket> delivered;
  const auto poll = [&](Duration now) {
    while (auto packet = model.Poll(now)) {
      delivered.push_back(*packet);
    }
  };
  for (size_t index = 0; index < count; ++index) {
    const Duration now = start + (static_cast<int64_t>(index) * interval);
    poll(now);
    model.Send({.source = 0, .destination = 1, .size = 1000, .tag = index}, now);
  }
  poll(24h);
  return delivered;
}

std::vector<NetworkPacket> Transfer(const Scenario& scenario, size_t count,
                                    Duration interval = 0s) {
  NetworkModel model(scenario);
  return Transfer(model, count, interval);
}

Times GetTimes(const std::vector<NetworkPacket>& packets) {
  Times times;
  for (const NetworkPacket& packet : packets) {
    times.push_back(std::chrono::round<std::chrono::microseconds>(packet.time));
  }
  return times;
}

TEST(NetworkModelTest, AddsSerializationPropagationAndQueueing) {
  const auto packets = Transfer(MakePair("buffer_ms = 100\naccess_delay_ms = 3"), 3);
  EXPECT_EQ(GetTimes(packets), (Times{16ms, 18ms, 20ms}));
  EXPECT_NEAR(ToMilliseconds(packets[2].queue_delay), 4, 1e-3);
}

TEST(NetworkModelTest, FullFifoDropsTheTail) {
  // The buffer holds 2,600 bytes. The backlog grows by 500 per arrival, and the fifth makes 3,000.
  const auto packets = Transfer(MakePair("buffer_ms = 5.2"), 6);
  ASSERT_EQ(packets.size(), 5);
  EXPECT_EQ(packets[4].tag, 5);
}

TEST(NetworkModelTest, CoreBottleneckQueues) {
  EXPECT_EQ(GetTimes(Transfer(MakePair("buffer_ms = 100", "rate_mbit = 1"), 2)),
            (Times{21ms, 29ms}));
}

TEST(NetworkModelTest, RateChangeSlowsPacketsAlreadyQueued) {
  // At 14 ms half of the second packet is out; the rest takes 4 ms at 1 Mbit/s.
  const Scenario scenario =
      MakePair("buffer_ms = 100", "", FormatEvent(0.014, "set_rate", "node = 'b'\ndown_mbit = 1"));
  EXPECT_EQ(GetTimes(Transfer(scenario, 3)), (Times{13ms, 18ms, 26ms}));
}

TEST(NetworkModelTest, ZeroRateHoldsPacketsUntilCapacityReturns) {
  Scenario scenario = MakePair();
  scenario.nodes[1].downlink.trace = {{.time = 12ms},
                                      {.time = 100ms, .rate = Bandwidth::FromMbps(4)}};
  EXPECT_EQ(GetTimes(Transfer(scenario, 2)), (Times{101ms, 103ms}));
}

TEST(NetworkModelTest, TokenBucketPassesBurstThenShapesOrPolices) {
  // 2,100 bytes of tokens and 500 more per millisecond cover three packets and 600 bytes of the
  // fourth. A packet with tokens takes 8 us at 1 Gbit/s.
  EXPECT_EQ(GetTimes(Transfer(MakePair("buffer_ms = 100\nburst_kb = 2.1"), 5)),
            (Times{11008us, 12008us, 13008us, 14800us, 16800us}));
  EXPECT_EQ(GetTimes(Transfer(MakePair("buffer_ms = 0\nburst_kb = 2.1"), 5)),
            (Times{11008us, 12008us, 13008us, 15008us}));
}

TEST(NetworkModelTest, JitterIsBoundedAndKeepsOrder) {
  const auto packets = Transfer(MakePair("buffer_ms = 100\njitter_ms = 6"), 1000, 2ms);
  EXPECT_TRUE(std::ranges::is_sorted(packets, {}, &NetworkPacket::tag));
  Times extra_delays;
  for (const NetworkPacket& packet : packets) {
    extra_delays.push_back(packet.time - (static_cast<int64_t>(packet.tag) * 2ms) - 13ms);
  }
  EXPECT_NEAR(ToMilliseconds(std::ranges::min(extra_delays)), 0.25, 0.25);
  EXPECT_NEAR(ToMilliseconds(std::ranges::max(extra_delays)), 5.9, 0.1);
}

TEST(NetworkModelTest, ReorderingJitterIsIndependentPerPacket) {
  const auto packets =
      Transfer(MakePair("buffer_ms = 100\njitter_ms = 10\njitter_reorders = true"), 5000, 2ms);
  EXPECT_FALSE(std::ranges::is_sorted(packets, {}, &NetworkPacket::tag));
  Duration total_jitter{};
  for (const NetworkPacket& packet : packets) {
    total_jitter += packet.time - (static_cast<int64_t>(packet.tag) * 2ms) - 13ms;
  }
  EXPECT_NEAR(ToMilliseconds(total_jitter) / 5000, 5, 0.15);
}

TEST(NetworkModelTest, WifiDirectionsShareTheSaturationRate) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("a", 1000, 1000) +
      FormatNode("b", 1000, 1000, "buffer_ms = 100\nwifi = {phy_mbit = 48, access_wait_ms = 2}") +
      FormatPath("a", "b", 20));
  EXPECT_NEAR(GetSaturationRate(scenario.nodes[1].wifi.value()).ToMbps(), 32, 1e-6);
  for (const NodeIndex sender_count : {1U, 2U}) {
    NetworkModel model(scenario);
    std::array<double, 2> delivered_bytes{};
    for (Duration now{}; now < 20s; now += 200us) {
      while (const auto packet = model.Poll(now)) {
        delivered_bytes.at(packet->source) += packet->size;
      }
      for (NodeIndex source = 0; source < sender_count; ++source) {
        model.Send({.source = source, .destination = 1 - source, .size = 1500}, now);
      }
    }
    for (NodeIndex source = 0; source < sender_count; ++source) {
      EXPECT_NEAR(Bandwidth::FromBytes(delivered_bytes.at(source), 20s).ToMbps(),
                  32.0 / sender_count, 1);
    }
  }
}

TEST(CapacityCurveTest, VariationIsGradualAveragesOneAndScalesARateChange) {
  const Scenario scenario =
      MakePair("buffer_ms = 100\nvariation = {period_s = 0.3, rate_percent = 60}");
  CapacityCurve curve(scenario.nodes[1].downlink);
  std::vector<double> mbit;
  for (Duration time{}; time < 10s; time += 5ms) {
    mbit.push_back(curve.GetRate(time).ToMbps());
    EXPECT_NEAR(curve.GetRate(time + 5ms).ToMbps(), mbit.back(), 0.2);
  }
  EXPECT_NEAR(std::ranges::min(mbit), 1.6, 0.6);
  EXPECT_NEAR(std::ranges::max(mbit), 6.4, 0.6);
  EXPECT_NEAR(curve.GetCumulativeBytes(10s) - curve.GetCumulativeBytes(0s), 5e6, 1);
  curve.SetRate(0s, Bandwidth::FromMbps(8));
  EXPECT_NEAR(curve.GetRate(5s).ToMbps(), 2 * mbit[1000], 1e-6);
}

TEST(NetworkModelTest, LossHasTheConfiguredRateAndBurstLength) {
  for (const double burst_length : {1.0, 3.0}) {
    const auto packets =
        Transfer(MakePair("buffer_ms = 100",
                          fmt::format("loss_percent = 2\nburst_length = {}", burst_length)),
                 200'000, 2ms);
    double burst_count = 0;
    for (size_t index = 1; index < packets.size(); ++index) {
      burst_count += packets[index].tag != packets[index - 1].tag + 1 ? 1 : 0;
    }
    const double lost_count = 200'000 - static_cast<double>(packets.size());
    EXPECT_NEAR(lost_count, 4000, 400);
    EXPECT_NEAR(lost_count / burst_count, burst_length, 0.2);
  }
}

TEST(NetworkModelTest, BatchLossDropsWholeBatchesAtTheConfiguredRate) {
  const Scenario scenario = MakePair("buffer_ms = 100", "loss_percent = 10\nbatch_loss = true");
  NetworkModel model(scenario);
  std::map<uint64_t, int> drop_counts;
  model.SetDropHandler([&](const NetworkPacket& packet, DropReason) { ++drop_counts[packet.tag]; });
  BatchTracker batches;
  for (uint32_t index = 0; index < 5000; ++index) {
    for (const uint32_t size : {1000U, 1000U, 400U}) {
      NetworkPacket packet{.source = 0, .destination = 1, .size = size, .tag = index};
      packet.batch_id = batches.AddPacket(packet);
      model.Send(packet, index * 10ms);
    }
  }
  EXPECT_NEAR(static_cast<double>(drop_counts.size()), 500, 70);
  for (const auto& [index, count] : drop_counts) {
    EXPECT_EQ(count, 3) << "index=" << index;
  }
}

TEST(NetworkModelTest, ReordersDuplicatesAndCorrupts) {
  const auto packets =
      Transfer(MakePair("buffer_ms = 100",
                        "reorder_percent = 100\nduplicate_percent = 100\ncorrupt_percent = 100"),
               1);
  ASSERT_EQ(GetTimes(packets), (Times{23ms, 25ms}));
  EXPECT_NE(packets[0].corruption, 0);
}

TEST(NetworkModelTest, EventsIsolateOneDirectionLimitSizeAndChangeThePath) {
  const Scenario scenario =
      MakePair("buffer_ms = 100", "",
               FormatEvent(1, "isolate", "node = 'b'\ndirection = 'outbound'") +
                   FormatEvent(2, "isolate", "node = 'b'\ndirection = 'inbound'") +
                   FormatEvent(3, "heal", "node = 'b'") +
                   FormatEvent(4, "set_path", "between = ['b', 'a']\nrtt_ms = 40") +
                   FormatEvent(5, "set_mtu", "node = 'b'\nmtu = 999"));
  NetworkModel model(scenario);
  std::vector<DropReason> drops;
  model.SetDropHandler([&](const NetworkPacket&, DropReason reason) { drops.push_back(reason); });
  std::vector<Times> deliveries;
  for (const EventSpec& event : scenario.events) {
    model.ApplyEvent(event);
    deliveries.push_back(GetTimes(Transfer(model, 1, 0s, event.time)));
  }
  EXPECT_EQ(deliveries, (std::vector<Times>{{1013ms}, {}, {3013ms}, {4023ms}, {}}));
  EXPECT_EQ(drops, (std::vector{DropReason::kIsolated, DropReason::kTooLarge}));
}

TEST(NetworkModelTest, PathEventsReplaceAndRemoveTheBottleneck) {
  const auto format_change = [](double at_s, const std::string& keys) {
    return FormatEvent(at_s, "set_path", "between = ['a', 'b']\n" + keys);
  };
  const Scenario scenario =
      MakePair("buffer_ms = 100", "",
               format_change(1, "rate_mbit = 0.08\nbuffer_ms = 450") +
                   format_change(3, "rate_mbit = 0.08\nbuffer_ms = 0\nburst_kb = 7") +
                   format_change(5, "unlimited = true"));
  NetworkModel model(scenario);
  std::vector<std::pair<size_t, int64_t>> deliveries;  // The count, and the last one's delay in ms.
  for (const EventSpec& event : scenario.events) {
    model.ApplyEvent(event);
    const Times times = GetTimes(Transfer(model, 20, 0s, event.time));
    deliveries.emplace_back(times.size(), (times.back() - event.time) / 1ms);
  }
  EXPECT_EQ(deliveries, (decltype(deliveries){{4, 413}, {7, 25}, {20, 51}}));
}

TEST(NetworkModelTest, SplitModelsEqualOneModel) {
  const Scenario scenario =
      MakePair("buffer_ms = 20\njitter_ms = 2", "loss_percent = 5\nrate_mbit = 6");
  NetworkModel sender(scenario, {true, false});
  NetworkModel receiver(scenario, {false, true});
  for (const NetworkPacket& packet : Transfer(sender, 500, 1500us)) {
    receiver.Receive(packet);
  }
  EXPECT_EQ(GetTimes(Transfer(receiver, 0)), GetTimes(Transfer(scenario, 500, 1500us)));
}

TEST(EventScheduleTest, ResolvesRelaysFromTheLastTwoSeconds) {
  const Scenario scenario = MakeTestScenario(FormatNode("home", 1, 1) + FormatNode("office", 1, 1) +
                                             FormatNode("relay", 1, 1, "buffer_ms = 1\ncount = 2") +
                                             FormatTraffic("bulk", "home", "office") +
                                             FormatEvent(5, "kill", "node = 'busiest-relay'") +
                                             FormatEvent(5, "restart", "node = 'previous'") +
                                             FormatEvent(5, "pause", "node = 'active-relays'"));
  std::vector<NodeCounters> counters(4);
  EventSchedule schedule(scenario, [&](NodeIndex node) { return counters[node]; });
  counters[2].uplink.byte_count = 9'000'000;
  ASSERT_EQ(schedule.GetNextDeadline(), 3s);
  EXPECT_FALSE(schedule.Poll(3s));
  counters[1].uplink.byte_count = 5'000'000;
  counters[3].uplink.byte_count = counters[3].downlink.byte_count = 1'000'000;
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(schedule.Poll(5s).value().nodes, std::vector<NodeIndex>{3});
  }
  EXPECT_EQ(schedule.GetNextDeadline(), kNever);
}

}  // namespace
}  // namespace vantage::testbed
