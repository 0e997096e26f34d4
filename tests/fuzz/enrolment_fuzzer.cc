#include "base/memory_state_store.h"
#include "enrolment/invitation_store.h"
#include "enrolment/join_token.h"
#include "enrolment/messages.h"
#include "fuzz/fuzz_target.h"
#include "membership/test_authority.h"

// Gives the input to the parsers of tokens, enrolment datagrams and saved invitations.
namespace vantage::fuzz {

std::vector<Bytes> ListSeedInputs() {
  const Identity identity = TestAuthority().CreateIdentity("home");
  const JoinToken token{.office = "london", .addresses = {{"london.example.com", 7400}}};
  MemoryStateStore store;
  std::ignore = InvitationStore(store).AddInvitation(
      {.terms = {.groups = {"artists"}}, .certificates = {identity.certificate}}, {});
  return {CopyBytes(AsBytes(token.ToString())),
          store.GetDisk()["invitations"],
          JoinRequest::Create("london", {}, "home", {}).EncodeDatagram(),
          RenewalRequest::Create(identity).EncodeDatagram(),
          CertificateReply{.certificate = identity.certificate}.EncodeDatagram(),
          CertificateReply{.certificate = MakeError(ErrorCode::kDenied, "no")}.EncodeDatagram()};
}

void RunInput(ByteView input) {
  if (const Result<JoinToken> token = JoinToken::Parse(AsText(input))) {
    CheckInvariant(JoinToken::Parse(token->ToString()).has_value(), "a token formats again");
  }
  if (const std::optional<SetupDatagram> datagram = ParseEnrolmentDatagram(input)) {
    if (const auto request = JoinRequest::Parse(datagram->body)) {
      CheckInvariant(!request->IsAuthentic({1}), "a request needs the invitation's secret");
    }
    if (const auto request = RenewalRequest::Parse(datagram->body)) {
      CheckInvariant(!request->IsAuthentic() || request->certificate.name == "home",
                     "only a signed renewal is authentic");
    }
    CertificateReply::Parse(datagram->body);
  }
  MemoryStateStore store;
  store.GetDisk()["invitations"] = CopyBytes(input);
  InvitationStore(store).ListCertificates("home");
}

}  // namespace vantage::fuzz
