#include <unistd.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/json.hpp>
#include <iostream>

#include "loadgen/commands.h"
#include "loadgen/load_client.h"
#include "loadgen/load_server.h"
#include "network/json_codec.h"

namespace vantage::testbed {

BOOST_DESCRIBE_STRUCT(PlannedRequest, (),
                      (start, spec_index, client, server, request_bytes, response_bytes))
BOOST_DESCRIBE_STRUCT(PlannedStream, (), (start, stop, spec_index, client, server))
BOOST_DESCRIBE_STRUCT(NodeWorkload, (),
                      (requests, bulk, idle, library_idle, served_cross_traffic,
                       serves_library_streams))

namespace {

namespace asio = boost::asio;
namespace json = boost::json;
using json::value_to;

json::value ReadMessage() {
  std::string line;
  std::getline(std::cin, line);
  return json::parse(line);
}

void WriteMessage(const json::object& message) { std::cout << message << std::endl; }

TcpEndpoint ParseEndpoint(const json::value& fields) {
  return {asio::ip::make_address(value_to<std::string>(fields.at("address"))),
          value_to<uint16_t>(fields.at("port"))};
}

ChannelMap ParseChannels(const json::array& rows) {
  ChannelMap channels;
  for (const json::value& row : rows) {
    channels[{value_to<NodeIndex>(row.at("server")), value_to<std::string>(row.at("name"))}] =
        ParseEndpoint(row);
  }
  return channels;
}

json::object DescribeCounts(const StreamCounts& counts) {
  return {{"reset", counts.reset},       {"truncated", counts.truncated},
          {"corrupt", counts.corrupt},   {"duplicated", counts.duplicated},
          {"idle_tcp", counts.idle_tcp}, {"idle_library", counts.idle_library}};
}

}  // namespace

void PrintWorkloads(const Scenario& scenario) {
  const json::value request = ReadMessage();
  const auto max_tcp_idle_count = value_to<size_t>(request.at("max_tcp_idle_count"));
  const WorkloadPlan plan = PlanWorkload(scenario);
  json::array workloads;
  for (const NodeIndex node : value_to<std::vector<NodeIndex>>(request.at("nodes"))) {
    workloads.push_back(EncodeJson(SelectNodeWorkload(scenario, plan, node, max_tcp_idle_count)));
  }
  WriteMessage({{"workloads", workloads}});
}

void RunLoad(const Scenario& scenario) {
  const json::object config = ReadMessage().as_object();
  const auto socket_path = value_to<std::string>(config.at("socket_path"));
  NodeWorkload workload;
  DecodeJson(config.at("workload"), workload);
  LoadContext context{.scenario = scenario};

  LoadServer server(context, ParseEndpoint(config), workload.served_cross_traffic, socket_path);
  context.SpawnTask(server.AcceptTcpStreams());
  if (workload.serves_library_streams) {
    context.SpawnTask(server.AcceptLibraryStreams());
  }
  LoadClient client(context, std::move(workload), ParseChannels(config.at("channels").as_array()),
                    socket_path);
  WriteMessage({{"state", "listening"}});

  context.origin = Instant(Duration(ReadMessage().at("origin_ns").as_int64()));
  client.Start([] { WriteMessage({{"state", "finished"}}); });
  asio::posix::stream_descriptor input(context.io, STDIN_FILENO);
  input.async_wait(asio::posix::descriptor_base::wait_read,
                   [&](boost::system::error_code) { context.io.stop(); });
  context.io.run();
  WriteMessage({{"results", json::parse(SerializeRawResults(context.results))},
                {"counts", DescribeCounts(context.counts)}});
}

}  // namespace vantage::testbed
