#include "daemon/offer_service.h"

#include <algorithm>
#include <deque>
#include <map>
#include <utility>

#include "daemon/json_values.h"
#include "daemon/remote_json.h"
#include "gateway/gateway.h"
#include "node/node.h"
#include "routing/router.h"

namespace vantage {
namespace {

namespace json = boost::json;

// The request is one byte, which is ignored. The response is JSON.
constexpr std::string_view kOfferService = "_offers";
// Each call may open a session.
constexpr size_t kMaxCallCount = 64;
constexpr Duration kCallTimeout = 4s;
// No further call starts after this time.
constexpr Duration kJobTimeout = 15s;

// Appends the elements of the array `key` of `offers`, each with the key "node".
void AppendOffers(const std::string& node, const json::object& offers, std::string_view key,
                  json::array& output) {
  if (const json::value* list = offers.if_contains(key); list != nullptr && list->is_array()) {
    for (const json::value& offer : list->get_array()) {
      if (offer.is_object() && IsNormalizedName(GetString(offer.get_object(), "name"))) {
        output.emplace_back(offer).get_object()["node"] = node;
      }
    }
  }
}

}  // namespace

struct OfferService::Job {
  ControlReply reply;
  Instant deadline;
  // Offices come first.
  std::deque<std::string> remaining_nodes;
  size_t call_count = 0;
  // Keyed by the node. Empty for one that has not answered.
  std::map<std::string, std::optional<json::object>> offers;

  json::object Describe(bool is_ready) const {
    json::array services;
    json::array shares;
    json::array silent_nodes;
    for (const auto& [node, response] : offers) {
      if (response) {
        AppendOffers(node, *response, "services", services);
        AppendOffers(node, *response, "shares", shares);
      } else {
        silent_nodes.emplace_back(node);
      }
    }
    return {{"complete", is_ready && silent_nodes.empty()},
            {"services", std::move(services)},
            {"shares", std::move(shares)},
            {"no_answer", std::move(silent_nodes)}};
  }
};

OfferService::OfferService(const DaemonView& daemon, const ServiceRegistry& services,
                           LocalApiServer& server)
    : daemon_(daemon), services_(services), rpc_(daemon.node.GetRouter().GetContext()) {
  rpc_.ServeDeferred(std::string(kOfferService), [this](const IncomingStream& stream, ByteView,
                                                        const Rpc::ResponseCallback& respond) {
    respond(daemon_.node.GetRouter().CheckRequester(stream.peer).map([&] {
      return EncodeJson(DescribeOffers(*stream.peer_certificate));
    }));
  });
  server.AddCommand("services",
                    [this](const json::object&, const ControlReply& reply) { ListOffers(reply); });
}

json::object OfferService::DescribeOffers(const Certificate& member) const {
  const std::vector<ServiceConfig>& configured = daemon_.gateway.GetServices();
  json::array services;
  for (const std::string& name : services_.ListAllowedNames(member)) {
    const auto service = std::ranges::find(configured, name, &ServiceConfig::name);
    const bool is_udp = service != configured.end() && service->protocol == Protocol::kUdp;
    if (!name.starts_with(kReservedServicePrefix)) {
      services.push_back(json::object{{"name", name}, {"protocol", is_udp ? "udp" : "tcp"}});
    }
  }
  json::array shares;
  for (const ShareConfig& share : daemon_.config.shares) {
    const bool may_read = IsAllowed(share.allow, member);
    const bool may_write = IsAllowed(share.allow_write, member);
    if (may_read || may_write) {
      shares.push_back(
          json::object{{"name", share.name}, {"read", may_read}, {"write", may_write}});
    }
  }
  return {{"services", std::move(services)}, {"shares", std::move(shares)}};
}

void OfferService::ListOffers(const ControlReply& reply) {
  const auto job = std::make_shared<Job>(Job{reply, daemon_.runtime.GetNow() + kJobTimeout});
  const MemberStore& members = daemon_.node.GetMembers();
  Certificate own = daemon_.identity.certificate;
  own.groups = members.GetRevocations().GetGroups(own);
  job->offers[own.name] = DescribeOffers(own);
  for (const auto& [id, record] : members.GetRecords()) {
    if (record->HasServices() && job->offers.try_emplace(record->GetName()).second) {
      job->remaining_nodes.insert(
          record->IsOffice() ? job->remaining_nodes.begin() : job->remaining_nodes.end(),
          record->GetName());
    }
  }
  AdvanceJob(job);
}

void OfferService::AdvanceJob(const std::shared_ptr<Job>& job) {
  while (job->call_count < kMaxCallCount && !job->remaining_nodes.empty() &&
         daemon_.runtime.GetNow() < job->deadline) {
    const std::string node = std::move(job->remaining_nodes.front());
    job->remaining_nodes.pop_front();
    ++job->call_count;
    rpc_.Call(GetNodeId(node), kOfferService, Bytes(1), kCallTimeout,
              [this, job, node](const Result<Bytes>& response) {
                DecodeRemoteJson(response).map(
                    [&](json::object offers) { job->offers[node] = std::move(offers); });
                --job->call_count;
                AdvanceJob(job);
              });
  }
  if (job->call_count == 0) {
    job->reply(job->Describe(daemon_.node.GetRouter().IsReady()));
  }
}

}  // namespace vantage
