#include "daemon/enrolment_service.h"

#include <spdlog/spdlog.h>

#include <boost/json/value_to.hpp>
#include <set>

#include "daemon/json_values.h"
#include "daemon/seed_list.h"
#include "enrolment/join_token.h"
#include "identity/state_directory.h"
#include "io/interface_addresses.h"
#include "node/node.h"
#include "routing/router.h"

namespace vantage {
namespace {

namespace json = boost::json;

constexpr size_t kMaxTokenSeedCount = 4;
// Referrals are not signed, so this bounds the datagrams that a forged one causes.
constexpr size_t kMaxReferralCount = 8;
constexpr std::string_view kRenewalService = "_renewal";
constexpr Duration kRenewalCallTimeout = 5s;
constexpr size_t kMaxRenewalCallCount = 2;

struct InvitationRequest {
  InvitationTerms terms;
  std::vector<HostPort> addresses;
};

Result<InvitationRequest> ParseInvitationRequest(const json::object& request, WallTime now) {
  using Texts = std::vector<std::string>;
  try {
    const std::chrono::seconds lifetime(json::value_to<uint32_t>(request.at("lifetime_s")));
    InvitationRequest result{
        .terms = {.groups = json::value_to<Texts>(request.at("groups")),
                  .name = json::value_to<std::string>(request.at("name")),
                  .expires_at = now + lifetime,
                  .max_use_count = json::value_to<uint32_t>(request.at("uses"))}};
    for (const std::string& text : json::value_to<Texts>(request.at("addresses"))) {
      Result<HostPort> address = HostPort::Parse(text);
      if (!address) {
        return tl::unexpected(address.error());
      }
      result.addresses.push_back(std::move(*address));
    }
    if (result.addresses.size() > JoinToken::kMaxAddressCount) {
      return MakeError(ErrorCode::kInvalidArgument, "an invitation has at most {} addresses",
                       JoinToken::kMaxAddressCount);
    }
    return result;
  } catch (const std::exception& error) {
    return MakeError(ErrorCode::kInvalidArgument, "malformed invite request: {}", error.what());
  }
}

}  // namespace

EnrolmentService::EnrolmentService(const DaemonView& daemon, Identity& identity, DatagramSink& sink,
                                   LocalApiServer& server)
    : daemon_(daemon),
      identity_(identity),
      sink_(sink),
      cipher_(identity.ca_key),
      renewer_(
          daemon.runtime, identity, daemon.node.GetMembers(),
          [this](const RenewalRequest& request) { SendRenewalRequest(request); },
          [this](const Result<Certificate>& certificate) { HandleRenewalResult(certificate); }),
      rpc_(daemon.node.GetRouter().GetContext()) {
  if (identity.issuer) {
    Router& router = daemon.node.GetRouter();
    server_.emplace(daemon.runtime, identity, daemon.node.GetMembers(), router.GetDirectory());
    takeover_adopter_.emplace(daemon.runtime, identity, router.GetContext().members,
                              router.GetDirectory());
    rpc_.Serve(std::string(kRenewalService),
               [this](NodeId, ByteView datagram) { return ServeRenewal(datagram); });
  }
  server.AddCommand("invite", std::bind_front(&EnrolmentService::CreateInvitation, this),
                    Privilege::kAdministrator);
  server.AddCommand("cancel", std::bind_front(&EnrolmentService::CancelInvitation, this),
                    Privilege::kAdministrator);
}

void EnrolmentService::HandleDatagram(const AddressPair& address, const SetupDatagram& datagram) {
  const std::optional<EnrolmentMessage> message = OpenEnrolmentMessage(cipher_, datagram);
  if (!message) {
    return;
  }
  if (const auto* reply = std::get_if<CertificateReply>(&*message)) {
    if (reply->referrals.empty()) {
      renewer_.HandleReply(*reply);
    } else if (reply->key == identity_.certificate.key && referrals_.size() < kMaxReferralCount) {
      referrals_.insert(reply->referrals.begin(), reply->referrals.end());
    }
  } else if (const auto* join = std::get_if<JoinRequest>(&*message); join != nullptr && server_) {
    if (server_->IsRetired()) {
      SendReferral(address, join->key, ListSignerAddresses());
    }
    server_->HandleRequest(
        *join, std::bind_front(&EnrolmentService::SendReply, this, address, "enrolled"));
  } else if (join != nullptr) {
    if (join->accepts_any_office && identity_.certificate.role == Role::kOffice) {
      SendReferral(address, join->key, ListFallbackAddresses(join->office));
    }
  } else if (const auto* renewal = std::get_if<RenewalRequest>(&*message)) {
    if (server_ && !server_->IsRetired()) {
      server_->HandleRequest(
          *renewal, std::bind_front(&EnrolmentService::SendReply, this, address, "renewed"));
    } else if (identity_.certificate.role == Role::kOffice &&
               !renewal->certificate.CheckExpiry(daemon_.runtime.GetWallTime())) {
      // An expired home gets no link over which it could learn the signers' records.
      SendReferral(address, renewal->certificate.key, ListSignerAddresses());
    }
  }
}

void EnrolmentService::SendReferral(const AddressPair& address, const VerifyingKey& key,
                                    std::vector<SocketAddress> referrals) {
  CertificateReply reply{
      .key = key,
      .certificate = MakeError(ErrorCode::kUnreachable, "office {} signs no certificates",
                               identity_.certificate.name),
      .referrals = std::move(referrals)};
  daemon_.node.GetRouter().GetContext().KeepRandom(reply.referrals,
                                                   CertificateReply::kMaxReferralCount);
  if (!reply.referrals.empty()) {
    sink_.SendCopy(address, SealEnrolmentMessage(cipher_, reply));
  }
}

void EnrolmentService::SendReply(const AddressPair& address, std::string_view action,
                                 const CertificateReply& reply) {
  sink_.SendCopy(address, SealEnrolmentMessage(cipher_, reply));
  if (reply.certificate) {
    spdlog::info("{} {} at {}", action, reply.certificate->name, address.remote.ToString());
  }
}

void EnrolmentService::SendRenewalRequest(const RenewalRequest& request) {
  if (identity_.certificate.role == Role::kOffice) {
    // No intermediate but its own may sign an office.
    if (server_) {
      server_->HandleRequest(
          request, [this](const CertificateReply& reply) { renewer_.HandleReply(reply); });
    } else {
      spdlog::warn("this office's certificate expires at {} and only the root key can replace it",
                   FormatWallTime(identity_.certificate.expires_at));
    }
    return;
  }
  const Bytes datagram = SealEnrolmentMessage(cipher_, request);
  const std::vector<SocketAddress> seeds = daemon_.seeds.GetAddresses();
  followed_referrals_ = std::exchange(referrals_, {});
  std::set<SocketAddress> addresses = followed_referrals_;
  addresses.insert(seeds.begin(), seeds.end());
  for (const auto& [id, record] : daemon_.node.GetMembers().GetRecords()) {
    if (record->IsOffice()) {
      addresses.insert(record->addresses.begin(), record->addresses.end());
    }
  }
  for (const SocketAddress& address : addresses) {
    sink_.SendCopy({.remote = address}, datagram);
  }
  CallUnlinkedSigners(datagram);
}

template <typename Message>
std::optional<Message> EnrolmentService::OpenDatagram(ByteView datagram) {
  const std::optional<SetupDatagram> setup =
      datagram.empty() ? std::nullopt : ParseEnrolmentDatagram(datagram);
  const std::optional<EnrolmentMessage> message =
      setup ? OpenEnrolmentMessage(cipher_, *setup) : std::nullopt;
  if (!message || !std::holds_alternative<Message>(*message)) {
    return std::nullopt;
  }
  return std::get<Message>(*message);
}

void EnrolmentService::CallUnlinkedSigners(const Bytes& datagram) {
  Router& router = daemon_.node.GetRouter();
  const ControlContext& context = router.GetContext();
  std::vector<NodeId> signers;
  std::ranges::copy_if(
      router.GetDirectory().GetReplica().GetOffices(), std::back_inserter(signers),
      [&](NodeId office) {
        return !context.FindLink(office) &&
               context.members.FindRecord(office)->HasFeature(Feature::kSignsCertificates);
      });
  context.KeepRandom(signers, kMaxRenewalCallCount);
  for (const NodeId signer : signers) {
    rpc_.Call(signer, kRenewalService, datagram, kRenewalCallTimeout,
              [this](const Result<Bytes>& response) {
                if (const auto reply = OpenDatagram<CertificateReply>(response.value_or(Bytes()))) {
                  renewer_.HandleReply(*reply);
                }
              });
  }
}

Result<Bytes> EnrolmentService::ServeRenewal(ByteView datagram) {
  // If the reply waits for the log, the home's next request gets one at once.
  const auto response = std::make_shared<Result<Bytes>>(
      MakeError(ErrorCode::kUnreachable, "the renewal request was not served"));
  if (const auto request = OpenDatagram<RenewalRequest>(datagram); request && server_) {
    server_->HandleRequest(*request, [this, response](const CertificateReply& reply) {
      *response = SealEnrolmentMessage(cipher_, reply);
    });
  }
  return *response;
}

void EnrolmentService::HandleRenewalResult(const Result<Certificate>& certificate) {
  Identity renewed = identity_;
  const Result<> result = certificate.and_then([&](const Certificate& value) {
    renewed.certificate = value;
    Result<> saved = UpdateIdentity(daemon_.config.state_directory, renewed);
    daemon_.state_store.RecordSaveResult("identity.key", saved);
    return saved;
  });
  if (!result) {
    spdlog::error("certificate renewal failed: {}", result.error().message);
    return;
  }
  identity_ = std::move(renewed);
  daemon_.node.RenewIdentity(identity_);
  spdlog::info("certificate renewed until {}", FormatWallTime(identity_.certificate.expires_at));
}

Result<EnrolmentServer*> EnrolmentService::GetServer() {
  if (!server_) {
    return MakeError(ErrorCode::kDenied,
                     "{} holds no intermediate key; use an office that does, or give this one "
                     "a key with \"vantage ca delegate\" and restart it",
                     identity_.certificate.name);
  }
  return &*server_;
}

void EnrolmentService::CreateInvitation(const json::object& request, const ControlReply& reply) {
  const Result<EnrolmentServer*> server = GetServer();
  const Result<InvitationRequest> parsed = server.and_then([&](const EnrolmentServer*) {
    return ParseInvitationRequest(request, daemon_.runtime.GetWallTime());
  });
  if (!parsed) {
    reply(tl::unexpected(parsed.error()));
    return;
  }
  const auto describe = [this, invitation = *parsed](const Secret& secret) {
    const JoinToken token{
        .ca_key = identity_.ca_key,
        .secret = secret,
        .office = identity_.certificate.name,
        .name = invitation.terms.name,
        .addresses = invitation.addresses.empty() ? ListDefaultAddresses() : invitation.addresses,
        .tcp_port = daemon_.config.listen_tcp.value_or(SocketAddress()).port};
    const std::string id = FormatInvitationId(GetInvitationId(secret));
    spdlog::info("created invitation {}", id);
    return json::object{{"token", token.ToString()},
                        {"id", id},
                        {"expires", FormatWallTime(invitation.terms.expires_at)},
                        {"uses", invitation.terms.max_use_count},
                        {"addresses", ToJsonArray(token.addresses, &HostPort::ToString)}};
  };
  (*server)->CreateInvitation(parsed->terms, [reply, describe](const Result<Secret>& secret) {
    reply(secret.map(describe));
  });
}

void EnrolmentService::CancelInvitation(const json::object& request, const ControlReply& reply) {
  const Result<EnrolmentServer*> server = GetServer();
  const Result<uint64_t> id = server.and_then(
      [&](const EnrolmentServer*) { return ParseInvitationId(GetString(request, "id")); });
  if (!id) {
    reply(tl::unexpected(id.error()));
    return;
  }
  (*server)->CancelInvitation(*id, [this, reply, id = *id](const Result<>& committed) {
    reply(committed.map([&] {
      spdlog::info("cancelled invitation {}", FormatInvitationId(id));
      return json::object{{"stored", json::array(1, json::string(identity_.certificate.name))},
                          {"not_stored", json::array()}};
    }));
  });
}

std::vector<SocketAddress> EnrolmentService::ListSignerAddresses() const {
  std::vector<SocketAddress> addresses;
  for (const NodeId office : daemon_.node.GetRouter().GetDirectory().GetReplica().GetOffices()) {
    const std::optional<LinkMetrics> link = daemon_.node.GetNeighbors().GetLinkMetrics(office);
    if (link &&
        daemon_.node.GetMembers().FindRecord(office)->HasFeature(Feature::kSignsCertificates)) {
      addresses.push_back(link->address.remote);
    }
  }
  return addresses;
}

// Every office names the same signers, because each further one would repeat the whole join.
std::vector<SocketAddress> EnrolmentService::ListFallbackAddresses(NodeId token_office) const {
  const Replica& replica = daemon_.node.GetRouter().GetDirectory().GetReplica();
  std::vector<SocketAddress> addresses;
  // A link's address can be a private one.
  std::vector<SocketAddress> other_addresses;
  for (const NodeId office : replica.GetOffices()) {
    const std::optional<LinkMetrics> link = daemon_.node.GetRouter().GetContext().FindLink(office);
    if (link && office != token_office && replica.IsSigner(office)) {
      addresses.push_back(link->address.remote);
      std::ranges::remove_copy(daemon_.node.GetMembers().FindRecord(office)->addresses,
                               std::back_inserter(other_addresses), link->address.remote);
    }
  }
  addresses.insert(addresses.end(), other_addresses.begin(), other_addresses.end());
  addresses.resize(std::min(addresses.size(), CertificateReply::kMaxReferralCount));
  return addresses;
}

// The seeds come first: they usually include this office's public name. The other signing offices
// come last.
std::vector<HostPort> EnrolmentService::ListDefaultAddresses() const {
  std::vector<HostPort> addresses = daemon_.config.seeds;
  addresses.resize(std::min(addresses.size(), kMaxTokenSeedCount));
  for (const std::vector<SocketAddress>& list :
       {daemon_.node.GetRouter().GetDiagnostics().observed_addresses,
        ListLocalAddresses(daemon_.config.listen), ListSignerAddresses()}) {
    for (const SocketAddress& element : list) {
      const Result<HostPort> address = HostPort::Parse(element.ToString());
      if (address && addresses.size() < JoinToken::kMaxAddressCount &&
          std::ranges::find(addresses, *address) == addresses.end()) {
        addresses.push_back(*address);
      }
    }
  }
  if (addresses.empty()) {
    addresses.push_back({"127.0.0.1", daemon_.config.listen.port});
  }
  return addresses;
}

}  // namespace vantage
