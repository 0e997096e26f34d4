#include "daemon/support_service.h"

#include <spdlog/spdlog.h>

#include <boost/json/parse.hpp>
#include <thread>
#include <utility>

#include "daemon/background_log.h"
#include "daemon/json_values.h"
#include "daemon/policy_service.h"
#include "daemon/remote_json.h"
#include "enrolment/signer_check.h"
#include "io/host_info.h"
#include "node/node.h"
#include "routing/router.h"

namespace vantage {
namespace {

namespace json = boost::json;

// A request is 1 for a bundle or 0 for a status, and then the requester's intermediate certificate.
// The response is JSON.
constexpr std::string_view kSupportService = "_support";
constexpr Duration kCallTimeout = 20s;

json::object DescribeSystem() {
  const KernelDescription kernel = DescribeKernel();
  return {{"kernel", kernel.release},
          {"machine", kernel.machine},
          {"cpu_count", std::thread::hardware_concurrency()}};
}

}  // namespace

SupportService::SupportService(const DaemonView& daemon, const PolicyService& policy,
                               StatusSource request_status, LocalApiServer& server)
    : daemon_(daemon),
      policy_(policy),
      request_status_(std::move(request_status)),
      rpc_(daemon.node.GetRouter().GetContext()) {
  rpc_.ServeDeferred(std::string(kSupportService),
                     std::bind_front(&SupportService::ServeRequest, this));
  server.AddCommand("inspect", std::bind_front(&SupportService::InspectNode, this),
                    Privilege::kAdministrator);
}

void SupportService::InspectNode(const json::object& request, const ControlReply& reply) {
  const std::string& own_name = daemon_.identity.certificate.name;
  const Result<std::string> node =
      request.contains("node") ? ParseNodeName(GetString(request, "node")) : own_name;
  const bool is_bundle = request.contains("bundle") && request.at("bundle") == true;
  const auto finish = [reply](const Result<Bytes>& response) { reply(DecodeRemoteJson(response)); };
  if (node == own_name) {
    CreateReport(is_bundle, finish);
    return;
  }
  const Result<> status = node.and_then([this](const std::string&) {
    return CheckSigner(daemon_.identity, daemon_.node.GetMembers().GetRevocations());
  });
  if (!status) {
    reply(tl::unexpected(status.error()));
    return;
  }
  Bytes encoded;
  ByteWriter writer(encoded);
  writer.WriteU8(is_bundle ? 1 : 0);
  daemon_.identity.issuer.value().intermediate.value().Write(writer);
  rpc_.Call(GetNodeId(*node), kSupportService, std::move(encoded), kCallTimeout,
            [finish, name = *node](const Result<Bytes>& response) {
              finish(response.map_error([&](const Error& error) {
                return Error{error.code, fmt::format("node {}: {}", name, error.message)};
              }));
            });
}

void SupportService::ServeRequest(const IncomingStream& stream, ByteView request,
                                  Rpc::ResponseCallback respond) {
  ByteReader reader(request);
  const bool is_bundle = reader.ReadBoundedU8(1) != 0;
  const IntermediateCertificate intermediate = IntermediateCertificate::Read(reader);
  const Result<> status =
      reader.IsComplete() ? CheckRemoteSigner(stream.peer, intermediate, daemon_.node.GetMembers(),
                                              daemon_.runtime.GetWallTime())
                          : MakeError(ErrorCode::kInvalidArgument, "malformed request");
  if (!status) {
    respond(tl::unexpected(status.error()));
    return;
  }
  spdlog::info("office {} reads this node's {}", intermediate.name,
               is_bundle ? "support bundle" : "status");
  CreateReport(is_bundle, std::move(respond));
}

void SupportService::CreateReport(bool is_bundle, Rpc::ResponseCallback callback) {
  request_status_([this, is_bundle, callback = std::move(callback)](json::object status) {
    callback(EncodeJson(is_bundle ? CreateBundle(std::move(status)) : status));
  });
}

// It reads no file, so it cannot contain a key, a token or a comment of the configuration.
json::object SupportService::CreateBundle(json::object status) const {
  const Certificate& certificate = daemon_.identity.certificate;
  json::error_code error;
  return {
      {"name", certificate.name},
      {"time", FormatWallTime(daemon_.runtime.GetWallTime())},
      {"groups", ToJsonArray(daemon_.node.GetMembers().GetRevocations().GetGroups(certificate))},
      {"system", DescribeSystem()},
      {"configuration", json::parse(daemon_.config.settings_json, error)},
      {"policy", policy_.DescribePolicy()},
      {"status", std::move(status)},
      {"log", ToJsonArray(BackgroundLog::ListRecentMessages())}};
}

}  // namespace vantage
