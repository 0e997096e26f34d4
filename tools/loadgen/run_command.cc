#include <unistd.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/json.hpp>
#include <iostream>
#include <limits>

#include "loadgen/commands.h"
#include "loadgen/load_client.h"
#include "loadgen/load_server.h"

namespace vantage::testbed {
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

void RunLoad(const Scenario& scenario) {
  const json::object config = ReadMessage().as_object();
  std::string socket_path;
  size_t max_tcp_idle_count = std::numeric_limits<size_t>::max();
  if (const json::value* library = config.if_contains("library")) {
    socket_path = value_to<std::string>(library->at("socket_path"));
    max_tcp_idle_count = value_to<size_t>(library->at("max_tcp_idle_count"));
  }
  LoadContext context{.scenario = scenario};
  NodeWorkload workload = SelectNodeWorkload(
      scenario, PlanWorkload(scenario), value_to<NodeIndex>(config.at("node")), max_tcp_idle_count);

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
