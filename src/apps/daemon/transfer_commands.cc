#include "daemon/transfer_commands.h"

#include "daemon/json_values.h"
#include "directory/directory.h"
#include "node/node.h"
#include "routing/router.h"

namespace vantage {

void AddTransferControlCommands(LocalApiServer& server, Node& node, transfer::TransferLog& log,
                                const transfer::MirrorService& mirrors) {
  namespace json = boost::json;
  server.AddCommand("offices", [&node](const json::object& request, const ControlReply& reply) {
    const auto get_name = [&](NodeId office) { return node.GetRouter().GetMemberName(office); };
    reply(NormalizeName(GetString(request, "service")).map([&](const std::string& service) {
      const OfficeRanking ranking = node.RankOffices(service);
      json::object response{
          {"offices", ToJsonArray(ranking.offices, get_name)},
          {"known_offices",
           ToJsonArray(node.GetRouter().GetDirectory().GetReplica().GetOffices(), get_name)}};
      if (!ranking.absence_status) {
        response["problem"] = ranking.absence_status.error().message;
      }
      return response;
    }));
  });
  server.AddCommand(std::string(transfer::kCopyLayoutsCommand),
                    [&mirrors](const json::object& request, const ControlReply& reply) {
                      reply(transfer::AnswerCopyLayoutsCommand(request, mirrors.ListCopyLayouts()));
                    });
  server.AddCommand("transfers", [&log](const json::object&, const ControlReply& reply) {
    reply(log.ListTransfers());
  });
  server.AddCommand("report_transfer",
                    [&log](const json::object& request, const ControlReply& reply) {
                      reply(log.HandleCommandReport(request).map([] { return json::object(); }));
                    });
}

}  // namespace vantage
