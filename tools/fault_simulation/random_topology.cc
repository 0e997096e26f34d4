#include "fault_simulation/random_topology.h"

#include <array>

namespace vantage::testbed {
namespace {

class TopologyWriter {
 public:
  TopologyWriter(uint64_t seed, double min_rtt_ms, RandomSource& random)
      : random_(random),
        text_(fmt::format("name = \"faults\"\nseed = {}\nsettle_s = 8\nduration_s = 1\n"
                          "warmup_s = 0\n",
                          seed)),
        // Of a whole route, which has two paths.
        max_rtt_ms_(DrawLogUniform(random, min_rtt_ms, 250)),
        max_loss_percent_(DrawChance(0.15) ? 0 : DrawLogUniform(random, 0.5, 3)) {}

  // Each node has a site of its own, named after its index.
  NodeIndex AddNode(std::string_view prefix, bool is_office, double mbit, bool may_have_nat) {
    static constexpr std::array<std::string_view, 4> kNatKinds = {"none", "none", "port-restricted",
                                                                  "symmetric"};
    const std::string_view nat = kNatKinds[may_have_nat ? random_() % kNatKinds.size() : 0];
    const double buffer_ms = DrawLogUniform(random_, 50, 1000);
    const double jitter_ms = DrawChance(0.3) ? DrawLogUniform(random_, 0.5, 8) : 0;
    text_ += fmt::format(
        "[[node]]\nname = \"{0}-{1}\"\nrole = \"{2}\"\nsite = \"s{1}\"\nup_mbit = {3:.1f}\n"
        "down_mbit = {3:.1f}\nbuffer_ms = {4:.0f}\njitter_ms = {5:.1f}\nnat = \"{6}\"\n",
        prefix, node_count_, is_office ? "office" : "home", mbit, buffer_ms, jitter_ms, nat);
    return node_count_++;
  }

  // `length` scales the round trip and the loss.
  void AddPath(NodeIndex from, NodeIndex to, double length) {
    text_ += fmt::format("[[path]]\nbetween = [\"s{}\", \"s{}\"]\n", from, to);
    AddKey("rtt_ms", length * max_rtt_ms_ * DrawLogUniform(random_, 0.6, 1));
    AddKey("loss_percent", length * max_loss_percent_ * DrawLogUniform(random_, 0.5, 1));
    AddKey("burst_length", DrawChance(0.2) ? 2 : 1);
    AddKey("reorder_percent", DrawChance(0.3) ? DrawLogUniform(random_, 0.5, 10) : 0);
    AddKey("duplicate_percent", DrawChance(0.3) ? DrawLogUniform(random_, 0.5, 10) : 0);
    AddKey("corrupt_percent", DrawChance(0.3) ? DrawLogUniform(random_, 0.1, 1) : 0);
  }

  bool DrawChance(double probability) { return random_.DrawFraction() < probability; }
  const std::string& GetText() const { return text_; }

 private:
  void AddKey(std::string_view key, double value) {
    text_ += fmt::format("{} = {:.2f}\n", key, value);
  }

  RandomSource& random_;
  std::string text_;
  double max_rtt_ms_;
  double max_loss_percent_;
  NodeIndex node_count_ = 0;
};

}  // namespace

double DrawLogUniform(RandomSource& random, double low, double high) {
  return Range{low, high}.InterpolateLogarithmic(random.DrawFraction());
}

RandomTopology DrawTopology(uint64_t seed, double min_rtt_ms, RandomSource& random) {
  TopologyWriter writer(seed, min_rtt_ms, random);
  RandomTopology topology;
  // The links are at the slow end of the supported range, so saturating them costs little CPU.
  for (uint64_t count = 1 + (random() % 2); count > 0; --count) {
    topology.clients.push_back(writer.AddNode("client", false, DrawLogUniform(random, 5, 8), true));
  }
  const bool is_server_office = writer.DrawChance(0.7);
  topology.servers.push_back(
      writer.AddNode("server", is_server_office, DrawLogUniform(random, 5, 10), !is_server_office));
  for (uint64_t count = 2 + (random() % 3); count > 0; --count) {
    topology.relays.push_back(writer.AddNode("relay", true, DrawLogUniform(random, 5, 20), false));
  }

  const bool has_direct_paths = writer.DrawChance(0.4);
  for (const NodeIndex client : topology.clients) {
    if (has_direct_paths) {
      writer.AddPath(client, topology.servers[0], 1);
    }
  }
  for (const NodeIndex relay : topology.relays) {
    for (NodeIndex node = 0; node < relay; ++node) {
      writer.AddPath(node, relay, 0.5);
    }
  }
  topology.scenario_text = writer.GetText();
  return topology;
}

}  // namespace vantage::testbed
