// Runs scripted applications against the local daemon and records their history. It opens streams
// between SIGUSR1 and SIGUSR2, accepts them at all times, and exits at SIGTERM.

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <fstream>
#include <list>
#include <thread>
#include <utility>

#include "checker/workload.h"
#include "scripted_load/interface.h"

namespace vantage::checker {
namespace {

// Polling costs latency that is negligible beside the limits checked, which are seconds.
constexpr Duration kPollInterval = 5ms;

std::atomic<int> last_signal = 0;

struct Options {
  uint32_t node = 0;
  uint32_t node_count = Workload::kMaxNodeCount;
  uint64_t seed = 1;
  uint16_t listen_port = 0;
  std::filesystem::path socket_path;
  std::filesystem::path history_file;
  std::vector<Destination> destinations;
  WorkloadOptions workload;
};

Duration GetTime() { return std::chrono::steady_clock::now().time_since_epoch(); }

void RunApplications(const Options& options, std::span<std::unique_ptr<MeshInterface>> interfaces,
                     std::ostream& history) {
  history << kHistoryHeader << '\n';
  const Recorder recorder{options.node, GetTime,
                          [&](const Event& event) { history << FormatEvent(event) << '\n'; }};
  Workload workload(options.workload, options.node % Workload::kMaxNodeCount,
                    options.seed + (options.node / Workload::kMaxNodeCount));
  uint32_t next_sequence = options.node;
  std::list<ScriptedStream> streams;
  while (last_signal != SIGTERM) {
    for (const auto& interface : interfaces) {
      while (std::unique_ptr<StreamIo> io = interface->Accept()) {
        streams.emplace_back(recorder, std::move(io));
      }
    }
    while (last_signal == SIGUSR1 && !options.destinations.empty()) {
      std::optional<Script> script =
          workload.Poll(GetTime(), std::ranges::count_if(streams, &ScriptedStream::IsOpenBulk));
      if (!script) {
        break;
      }
      script->sequence = std::exchange(next_sequence, next_sequence + options.node_count);
      MeshInterface& interface = *interfaces[workload.GetRandom()() % interfaces.size()];
      const Destination& destination =
          options.destinations[workload.GetRandom()() % options.destinations.size()];
      streams.emplace_back(recorder, *script, destination.node, [&](ByteView early_data) {
        return interface.Connect(destination, early_data);
      });
    }
    std::ranges::for_each(streams, &ScriptedStream::Advance);
    streams.remove_if(std::mem_fn(&ScriptedStream::IsFinished));
    history.flush();
    std::this_thread::sleep_for(kPollInterval);
  }
}

int RunMain(int argc, char** argv) {
  Options options;
  std::vector<std::tuple<uint32_t, std::string, uint16_t>> destinations;
  CLI::App app("Runs scripted applications against the local daemon and records their history.");
  app.add_option("--node", options.node, "This node's index in the history");
  app.add_option("--node-count", options.node_count,
                 "Exceeds every node's index; keeps the nodes' stream IDs distinct");
  app.add_option("--seed", options.seed);
  app.add_option("--listen-port", options.listen_port)->required();
  app.add_option("--socket", options.socket_path, "Without it, only forwards are used");
  app.add_option("--history", options.history_file)->required();
  app.add_option("--destination", destinations, "Node index, node name and forward port");
  app.add_option("--requests-per-second", options.workload.requests_per_second)
      ->check(CLI::PositiveNumber);
  app.add_option("--bulk-streams", options.workload.bulk_stream_count);
  app.add_option("--max-bulk-size", options.workload.max_bulk_size)
      ->check(CLI::Range(uint64_t{100'000}, Script::kMaxSize));
  CLI11_PARSE(app, argc, argv);
  if (options.node >= options.node_count) {
    fmt::print(stderr, "--node={} is not below --node-count={}\n", options.node,
               options.node_count);
    return 1;
  }
  for (const auto& [node, name, port] : destinations) {
    options.destinations.push_back({node, name, port});
  }
  for (const int signal_number : {SIGUSR1, SIGUSR2, SIGTERM}) {
    std::signal(signal_number, [](int number) { last_signal = number; });
  }

  Result<std::unique_ptr<MeshInterface>> tcp = CreateTcpInterface(options.listen_port);
  if (!tcp) {
    fmt::print(stderr, "{}\n", tcp.error().ToString());
    return 1;
  }
  std::vector<std::unique_ptr<MeshInterface>> interfaces;
  interfaces.push_back(*std::move(tcp));
  if (!options.socket_path.empty()) {
    interfaces.push_back(CreateLibraryInterface(options.socket_path));
  }
  std::ofstream history;
  history.exceptions(std::ios::failbit | std::ios::badbit);
  history.open(options.history_file);
  RunApplications(options, interfaces, history);
  return 0;
}

}  // namespace
}  // namespace vantage::checker

int main(int argc, char** argv) { return vantage::checker::RunMain(argc, argv); }
