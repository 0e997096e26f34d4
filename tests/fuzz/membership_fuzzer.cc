#include "base/text.h"
#include "fuzz/fuzz_target.h"
#include "membership/access_rule.h"
#include "membership/member_record.h"
#include "membership/revocation.h"
#include "membership/signed_policy.h"
#include "membership/stored_items.h"
#include "membership/test_authority.h"

// Gives the input to every membership decoder, binary and text.
namespace vantage::fuzz {
namespace {

TestAuthority& GetAuthority() {
  static TestAuthority authority;
  return authority;
}

const Identity& GetMember() {
  static const Identity kMember = GetAuthority().CreateIdentity("home-1", Role::kHome, {"artists"});
  return kMember;
}

void CheckTextParsers(std::string_view text) {
  if (const auto address = ServiceAddress::Parse(text)) {
    // ToString() names the service for messages, without its port.
    ServiceAddress parsed = ServiceAddress::Parse(address->ToString()).value();
    parsed.SetPort(ServiceRequest::Parse(address->service).port);
    CheckInvariant(parsed == *address, "a service address survives a round trip");
  }
  if (const auto rule = AccessRule::Parse(text)) {
    CheckInvariant(AccessRule::Parse(rule->ToString()).value() == *rule,
                   "an access rule survives a round trip");
  }
  CheckInvariant(std::ranges::all_of(QuoteText(text), IsPrintableAscii),
                 "quoted text is printable");
}

}  // namespace

std::vector<Bytes> ListSeedInputs() {
  const Identity& member = GetMember();
  const Issuer intermediate = GetAuthority().CreateIntermediate("london", {{100, Bytes(2)}});
  const RecordContent content = {.version = 7,
                                 .addresses = {SocketAddress::FromIpv4(0x7f000001, 7400)},
                                 .rendezvous_offices = {GetNodeId("london")},
                                 .services = {"assets"},
                                 .software_version = "1.0",
                                 .features = 1,
                                 .unknown_extensions = {{100, Bytes(2)}}};
  return {member.certificate.Encode(),
          IssueCertificate(intermediate, member.certificate).value().Encode(),
          Credential::Create(member, {}).Encode(),
          CopyBytes(MemberRecord::Sign(member, content)->GetEncoded()),
          Revocation::Sign(intermediate, "home-2", {}).value().Encode(),
          Revocation::Sign(intermediate, {.name = "home-2", .group_change = {{"leads", 1, true}}})
              .value()
              .Encode(),
          Revocation::Sign(intermediate, {.name = "home-2",
                                          .group_change = {{"leads", 1, true}},
                                          .former_signer = FormerSigner()})
              .value()
              .Encode(),
          SignedPolicy::Sign(intermediate, 7, {}, "", FormerSigner()).value().Encode(),
          SignedPolicy::Sign(intermediate, 7, {}, "rule = []").value().Encode(),
          StoredItems{.revocations = {Bytes(3)}, .records = {Bytes(2)}}.Encode(),
          CopyBytes(AsBytes("assets.london.vantage")),
          CopyBytes(AsBytes("group:artists"))};
}

void RunInput(ByteView input) {
  VerificationCache cache;
  const VerifyingKey& ca_key = GetMember().ca_key;
  if (const auto certificate = Certificate::Decode(input)) {
    CheckInvariant(Certificate::Decode(certificate->Encode()).value() == *certificate,
                   "a certificate survives a round trip");
    std::ignore = certificate->CheckExpiry(WallTime(std::chrono::years(60)));
    CheckInvariant(!certificate->VerifyChain(ca_key, cache) || certificate->name == "home-1",
                   "only an issued certificate verifies");
  }
  if (const auto credential = Credential::Decode(input)) {
    std::ignore = credential->VerifySignatures(ca_key, {}, cache);
  }
  if (const auto record = MemberRecord::Verify(input, ca_key, cache)) {
    CheckInvariant((*record)->version == 7, "only a signed record verifies");
  }
  if (const auto revocation = Revocation::Verify(input, ca_key, cache)) {
    CheckInvariant(revocation->name == "home-2", "only a signed revocation verifies");
  }
  if (const auto revocation = Revocation::Decode(input)) {
    CheckInvariant(Revocation::Decode(revocation->Encode()).value() == *revocation,
                   "a revocation or a change of a group survives a round trip");
  }
  if (const auto policy = SignedPolicy::Decode(input)) {
    CheckInvariant(!policy->VerifyChain(ca_key, cache) || policy->version == 7,
                   "only a signed policy verifies");
  }
  if (const auto items = StoredItems::Decode(input)) {
    CheckInvariant(StoredItems::Decode(items->Encode()).value() == *items,
                   "stored items survive a round trip");
  }
  CheckTextParsers(AsText(input));
}

}  // namespace vantage::fuzz
