#include "base/memory_state_store.h"
#include "directory/office_state.h"
#include "enrolment/join_token.h"
#include "enrolment/messages.h"
#include "enrolment/state_migration.h"
#include "fuzz/fuzz_target.h"
#include "member_log/log_format.h"
#include "membership/stored_value.h"
#include "membership/test_authority.h"

// Gives the input to the parsers of tokens, enrolment messages, invitations and an office's
// state. Encryption and checksums are applied to it here, so that mutations reach the parsers.
namespace vantage::fuzz {
namespace {

const Identity& GetOffice() {
  static const Identity kOffice = [] {
    TestAuthority authority;
    Identity office = authority.CreateIdentity("london", Role::kOffice);
    office.issuer = authority.CreateIntermediate("london");
    return office;
  }();
  return kOffice;
}

Bytes EncodePlaintext(const EnrolmentMessage& message) {
  MeshCipher cipher(GetOffice().ca_key);
  const Bytes datagram = SealEnrolmentMessage(cipher, message);
  const SetupDatagram setup = ParseEnrolmentDatagram(datagram).value();
  return cipher.Open(setup.type, setup.body).value();
}

void CheckMessageParser(SetupType type, ByteView plaintext) {
  MeshCipher cipher(GetOffice().ca_key);
  CheckInvariant(!cipher.Open(type, plaintext), "only a sealed body opens");
  const auto message =
      OpenEnrolmentMessage(cipher, {.type = type, .body = cipher.Seal(type, plaintext)});
  if (const auto* join = message ? std::get_if<JoinRequest>(&*message) : nullptr) {
    CheckInvariant(!join->IsSignedBy(GetOffice().ca_key), "a request needs the invitation's key");
  }
  if (const auto* renewal = message ? std::get_if<RenewalRequest>(&*message) : nullptr) {
    CheckInvariant(!renewal->IsAuthentic() || renewal->certificate.name == "london",
                   "only a signed renewal is authentic");
  }
}

}  // namespace

std::vector<Bytes> ListSeedInputs() {
  const Identity& office = GetOffice();
  const JoinToken token{.office = "london", .addresses = {{"london.example.com", 7400}}};
  // An invitation of format 1 with a zero secret, empty terms and one certificate.
  Bytes unsigned_invitation(46);
  unsigned_invitation.push_back(1);
  ByteWriter(unsigned_invitation).WriteBytes(office.certificate.Encode());
  return {CopyBytes(AsBytes(token.ToString())),
          unsigned_invitation,
          Invitation::Sign(office.issuer.value(),
                           {.terms = {.groups = {"artists"}}, .office = "london"})
              .Encode(),
          EncodePlaintext(JoinRequest::Sign({}, {.name = "home"})),
          EncodePlaintext(RenewalRequest::Sign(office, {{100, Bytes(2)}})),
          EncodePlaintext(CertificateReply{.certificate = office.certificate}),
          EncodePlaintext(CertificateReply{.certificate = MakeError(ErrorCode::kDenied, "no")})};
}

void RunInput(ByteView input) {
  if (const Result<JoinToken> token = JoinToken::Parse(AsText(input))) {
    CheckInvariant(JoinToken::Parse(token->ToString()).has_value(), "a token formats again");
  }
  for (const SetupType type :
       {SetupType::kJoinRequest, SetupType::kRenewalRequest, SetupType::kCertificateReply}) {
    CheckMessageParser(type, input);
  }
  if (const Result<Invitation> invitation = Invitation::Decode(input)) {
    CheckInvariant(Invitation::Decode(invitation->Encode()).value() == *invitation,
                   "an invitation survives a round trip");
  }
  const Bytes value = EncodeStoredValue(1, input);
  std::ignore = OfficeState::Decode(value, NodeId());
  std::ignore = OfficeState::Decode(EncodeStoredValue(2, input), NodeId());
  MemoryStateStore store;
  store.GetDisk().emplace(kLogStateName, value);
  CheckInvariant(MigrateInvitations(GetOffice(), store).has_value(),
                 "a migration fails only to save");
}

}  // namespace vantage::fuzz
