#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <memory>

#include "cli/commands.h"
#include "cli/doctor.h"
#include "cli/report_format.h"
#include "io/durable_file.h"
#include "io/system.h"
#include "local_api/control.h"

namespace vantage {
namespace {

namespace json = boost::json;

struct BundleOptions {
  std::string node;
  std::string output_path;
};

Result<json::object> FetchBundle(const Config& config, const std::string& node) {
  json::object request{{"bundle", true}};
  if (!node.empty()) {
    request["node"] = node;
  }
  return CallDaemon(config.socket_path, "inspect", request).map([](json::object bundle) {
    bundle["doctor"] = ListStatusChecks(bundle.at("status"));
    return bundle;
  });
}

// The default path has no text from the inspected node.
Result<> SaveBundle(const json::object& bundle, const BundleOptions& options, bool is_json) {
  const std::filesystem::path path = std::filesystem::absolute(
      !options.output_path.empty()
          ? options.output_path
          : fmt::format("vantage-support-{}{}{}.json", options.node,
                        options.node.empty() ? "" : "-", ReadWallClock().time_since_epoch() / 1s));
  return WriteDurableFile(path, AsBytes(json::serialize(bundle) + "\n"), ExistingFile::kRefuse)
      .map([&] {
        if (is_json) {
          PrintJson({{"file", path.string()}});
        } else {
          fmt::print("Wrote {}\n", path.string());
        }
      });
}

void PrintOffers(const json::object& report) {
  std::vector<std::vector<std::string>> rows = {{"ADDRESS", "KIND"}};
  for (const json::value& service : report.at("services").as_array()) {
    rows.push_back({fmt::format("{}.{}", GetText(service, "name"), GetText(service, "node")),
                    fmt::format("{} service", GetText(service, "protocol"))});
  }
  for (const json::value& share : report.at("shares").as_array()) {
    const std::string_view access = share.at("write") != true  ? "read"
                                    : share.at("read") == true ? "read and write"
                                                               : "write";
    rows.push_back({fmt::format("{}:{}", GetText(share, "node"), GetText(share, "name")),
                    fmt::format("share, {}", access)});
  }
  const std::string silent_nodes = JoinTexts(report.at("no_answer"));
  std::string note = silent_nodes.empty() ? "" : "; no answer from " + silent_nodes;
  if (note.empty() && report.at("complete") != true) {
    note = "; this node has not caught up with the mesh yet";
  }
  fmt::print("{} service(s) and {} share(s){}\n", report.at("services").as_array().size(),
             report.at("shares").as_array().size(), note);
  PrintTable(rows);
}

}  // namespace

void AddSupportCommands(Command root) {
  Command services =
      root.AddSubcommand("services", "List the services and shares that this member may use");
  services.SetConfigAction([is_json = AddJsonFlag(services)](const Config& config) {
    return CallDaemon(config.socket_path, "services").map(*is_json ? PrintJson : PrintOffers);
  });

  const auto options = std::make_shared<BundleOptions>();
  Command bundle = root.AddSubcommand(
      "support-bundle", "Save a node's status, settings and recent log, without secrets");
  AddNodeOption(bundle, options->node);
  bundle.AddOption("--out", options->output_path, "The new file; by default in this directory")
      .SetConfigAction([options, is_json = AddJsonFlag(bundle)](const Config& config) -> Result<> {
        if (!options->node.empty()) {
          const Result<std::string> node = ParseNodeName(options->node);
          if (!node) {
            return tl::unexpected(node.error());
          }
          options->node = *node;
        }
        return FetchBundle(config, options->node).and_then([&](const json::object& report) {
          return SaveBundle(report, *options, *is_json);
        });
      });
}

}  // namespace vantage
