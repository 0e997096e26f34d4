#include "daemon/enrolment_service.h"

#include <spdlog/spdlog.h>

#include <boost/json/value_to.hpp>
#include <set>

#include "daemon/json_values.h"
#include "daemon/seed_list.h"
#include "enrolment/join_token.h"
#include "identity/state_directory.h"
#include "io/socket_address.h"
#include "node/node.h"
#include "routing/router.h"

namespace vantage {
namespace {

namespace json = boost::json;

constexpr size_t kMaxTokenSeedCount = 4;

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
    if (result.terms.max_use_count == 0 || result.addresses.size() > JoinToken::kMaxAddressCount) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "an invitation needs at least 1 use and at most {} addresses",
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
      renewer_(
          daemon.runtime, identity, daemon.node.GetMembers(),
          [this](ByteView datagram) { SendRenewalRequest(datagram); },
          [this](const Result<Certificate>& certificate) { HandleRenewalResult(certificate); }) {
  if (identity.issuer) {
    signer_.emplace(daemon.runtime, identity, daemon.node.GetMembers(), daemon.state_store);
  }
  server.AddCommand("invite", [this](const json::object& request, const ControlReply& reply) {
    reply(CreateInvitation(request));
  });
}

void EnrolmentService::HandleDatagram(const AddressPair& address, const SetupDatagram& datagram) {
  if (datagram.type == SetupType::kCertificateReply) {
    if (const std::optional<CertificateReply> reply = CertificateReply::Parse(datagram.body)) {
      renewer_.HandleReply(*reply);
    }
    return;
  }
  // Until the node is ready it may lack a revocation. Requesters retransmit.
  if (!signer_ || !daemon_.node.GetRouter().IsReady()) {
    return;
  }
  if (const std::optional<CertificateReply> reply = signer_->HandleRequest(datagram)) {
    sink_.SendCopy(address, reply->EncodeDatagram());
    if (reply->certificate) {
      spdlog::info("{} {} at {}", datagram.type == SetupType::kJoinRequest ? "enrolled" : "renewed",
                   reply->certificate->name, address.remote.ToString());
    }
  }
}

void EnrolmentService::SendRenewalRequest(ByteView datagram) {
  if (identity_.certificate.role == Role::kOffice) {
    // No intermediate but its own may sign an office.
    if (!signer_) {
      spdlog::warn("this office's certificate expires at {} and only the root key can replace it",
                   FormatWallTime(identity_.certificate.expires_at));
    } else if (const auto reply =
                   signer_->HandleRequest(ParseEnrolmentDatagram(datagram).value())) {
      renewer_.HandleReply(*reply);
    }
    return;
  }
  const std::vector<SocketAddress> seeds = daemon_.seeds.GetAddresses();
  std::set<SocketAddress> addresses(seeds.begin(), seeds.end());
  for (const auto& [id, record] : daemon_.node.GetMembers().GetRecords()) {
    if (record->IsOffice()) {
      addresses.insert(record->addresses.begin(), record->addresses.end());
    }
  }
  for (const SocketAddress& address : addresses) {
    sink_.SendCopy({.remote = address}, datagram);
  }
}

void EnrolmentService::HandleRenewalResult(const Result<Certificate>& certificate) {
  Identity renewed = identity_;
  const Result<> result = certificate.and_then([&](const Certificate& value) {
    renewed.certificate = value;
    return UpdateIdentity(daemon_.config.state_directory, renewed);
  });
  if (!result) {
    spdlog::error("certificate renewal failed: {}", result.error().message);
    return;
  }
  identity_ = std::move(renewed);
  daemon_.node.RenewIdentity(identity_);
  spdlog::info("certificate renewed until {}", FormatWallTime(identity_.certificate.expires_at));
}

Result<json::object> EnrolmentService::CreateInvitation(const json::object& request) {
  if (!signer_) {
    return MakeError(
        ErrorCode::kDenied,
        "{} holds no intermediate key; invite on an office that does, or give this one "
        "a key with \"vantage ca delegate\" and restart it",
        identity_.certificate.name);
  }
  return ParseInvitationRequest(request, daemon_.runtime.GetWallTime())
      .and_then([this](const InvitationRequest& parsed) {
        return signer_->CreateInvitation(parsed.terms).map([&](const Secret& secret) {
          const JoinToken token{
              .ca_key = identity_.ca_key,
              .secret = secret,
              .office = identity_.certificate.name,
              .name = parsed.terms.name,
              .addresses = parsed.addresses.empty() ? ListDefaultAddresses() : parsed.addresses};
          return json::object{{"token", token.ToString()},
                              {"expires", FormatWallTime(parsed.terms.expires_at)},
                              {"uses", parsed.terms.max_use_count},
                              {"addresses", ToJsonArray(token.addresses, &HostPort::ToString)}};
        });
      });
}

// The seeds come first: they usually include this office's public name.
std::vector<HostPort> EnrolmentService::ListDefaultAddresses() const {
  std::vector<HostPort> addresses = daemon_.config.seeds;
  addresses.resize(std::min(addresses.size(), kMaxTokenSeedCount));
  for (const std::vector<SocketAddress>& list :
       {daemon_.node.GetRouter().GetDiagnostics().observed_addresses,
        ListLocalAddresses(daemon_.config.listen)}) {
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
