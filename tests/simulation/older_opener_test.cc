// A starting node awaits its listeners for an opener of release 0.2.0, which does not retry.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "directory/directory.h"
#include "directory_test_support.h"
#include "stream/stream_host.h"

namespace vantage::testbed {
namespace {

// Returns true if a stream from 0.2.0 reaches a listener of office-0 that returns a second later.
bool ReachesLateListener(bool is_replicated) {
  struct Listener final : StreamListener {
    void HandleIncomingStream(const IncomingStream& /*stream*/) override { has_stream = true; }
    bool has_stream = false;
  } listener;
  std::map<std::string, Identity> identities;
  const Scenario scenario = MakeMesh(1, 2);
  Simulator simulator(scenario, {.configure =
                                     [&](NodeIndex, NodeConfig& config) {
                                       config.service_names.assign(is_replicated ? 1 : 0, "late");
                                     },
                                 .adjust_identity =
                                     [&](NodeIndex, Identity& identity) {
                                       identities.emplace(identity.certificate.name, identity);
                                     }});
  const NodeIndex home = GetIndex(simulator, "home-0");
  const NodeIndex office = GetIndex(simulator, "office-0");
  simulator.RunUntil(0s);
  simulator.Restart(office);
  EXPECT_TRUE(simulator.RunUntil([&] { return IsReady(GetNode(simulator, "office-0")); }, 1s));
  simulator.RunFor(500ms);

  // Only the office's store gets this record, so that the home does not replace it.
  RecordContent content = *WakeRouter(simulator, "home-0").GetDirectory().GetOwnRecord().Get();
  ++content.version;
  content.software_version = "0.2.0";
  EXPECT_TRUE(WakeRouter(simulator, "office-0")
                  .GetContext()
                  .members.InsertRecord(MemberRecord::Sign(identities.at("home-0"), content)));

  EXPECT_TRUE(simulator.WakeNode(home)->GetStreams().Open(simulator.GetId(office), "late", {}));
  const auto has_arrived = [&] {
    return GetNode(simulator, "office-0").GetStatus().stream_count > 0;
  };
  simulator.RunUntil(has_arrived, 500ms);
  // So it cannot retry.
  simulator.Pause(home);
  simulator.RunFor(500ms);
  EXPECT_TRUE(simulator.WakeNode(office)->GetStreams().Listen("late", listener));
  simulator.RunFor(100ms);
  return listener.has_stream;
}

TEST(OlderOpenerRestartTest, StreamWaitsForTheOnlyListenerOfItsService) {
  EXPECT_TRUE(ReachesLateListener(/*is_replicated=*/false));
}

// A known issue, which journal/bug_older_sender_lost_closed_messages.md explains.
TEST(OlderOpenerRestartTest, StreamWaitsForTheListenerOfAReplicatedService) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(ReachesLateListener(/*is_replicated=*/true)),
                          "ReachesLateListener");
}

// So is this. Release 0.2.0 fails a stream to SERVICE.any at once if no record lists the service.
TEST(OlderOpenerRestartTest, RecordListsAServiceWhileItsOnlyListenerMayReturn) {
  std::map<NodeIndex, NodeConfig> configs;
  const Scenario scenario = MakeMesh(1, 1);
  Simulator simulator(scenario, {.configure = [&](NodeIndex node, NodeConfig& config) {
                        configs[node] = config;
                        config.service_names = {"late"};
                      }});
  const auto is_listed = [&] {
    return std::ranges::count(
               GetNode(simulator, "home-0").GetMembers().FindRecord("office-0")->services,
               "late") == 1;
  };
  const NodeIndex office = GetIndex(simulator, "office-0");
  simulator.RunUntil(0s);
  ASSERT_TRUE(is_listed());
  simulator.Restart(office);
  // After its first turn, a daemon publishes only the services that have a listener.
  configs.at(office).service_names.clear();
  simulator.WakeNode(office)->Reconfigure(configs.at(office));
  simulator.RunFor(1900ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_listed()), "is_listed");
}

}  // namespace
}  // namespace vantage::testbed
