#include "fuzz/fuzz_target.h"
#include "member_log/released_ledger.h"
#include "member_log/test_offices.h"
#include "membership/stored_value.h"

// Gives the input to each decoder of the membership log, and as a request to a running voter.
namespace vantage::fuzz {
namespace {

// Every instance reaches the same head, so the seed inputs concern its next entry.
class RunningOffices : public TestOffices {
 public:
  RunningOffices() : TestOffices(2) { CheckInvariant(StartAll(), "the offices start"); }
};

}  // namespace

std::vector<Bytes> ListSeedInputs() {
  RunningOffices offices;
  const LogHead head = offices.GetLog(0).GetHead();
  const Identity& peer = offices.GetIdentity(1);
  const Invitation invitation = offices.CreateInvitation(2);
  const ClaimName claim = offices.CreateClaim(invitation, "home-1");
  const GroupFact change{
      Revocation::Sign(offices.GetSigner(), {.name = "home-1", .group_change = {{"leads", 1}}})
          .value()};
  const Batch batch{
      1,
      peer.certificate,
      {CertificateFact{claim.certificate}, InvitationFact{invitation, 1}, change},
      {AddInvitation{invitation}, claim, FinishImport{"office-1"}, ChangeGroup{change},
       ChangePolicy{{std::make_shared<const SignedPolicy>(
           SignedPolicy::Sign(offices.GetSigner(), 1, {}, "rule = []").value())}}}};
  const Bytes entry =
      LogEntry::Sign(peer, {head, {}, {batch}, {Voter::FromCertificate(peer.certificate)}});
  const Bytes snapshot = EncodeSnapshot(offices.GetLog(0).GetState());
  const Vote vote{{1, 1}, {1, 1}, entry};
  const Bytes stored = StoredLog{snapshot, vote, batch.facts}.Encode();
  Bytes released_entry = claim.certificate.Encode();
  released_entry.insert(released_entry.begin(), 0);
  Bytes released = {1};
  ByteWriter(released).WriteBlob(released_entry);
  return {entry,
          snapshot,
          released,
          CopyBytes(ByteView(stored).subspan(EncodeStoredValue(0, {}).size())),
          EncodeLogMessage(LogRequest{{}, FetchRequest()}),
          EncodeLogMessage(LogRequest{head, batch}),
          EncodeLogMessage(LogRequest{head, VoteRequest{{1, 1}, entry}}),
          EncodeLogMessage(LogResponse{.head = head, .entries = {entry}, .snapshot = snapshot})};
}

void RunInput(ByteView input) {
  std::ignore = DecodeLogMessage<LogResponse>(input);
  std::ignore = ReleasedLedger::Decode(EncodeStoredValue(kLastLedgerVersion, input));
  if (const Result<LogState> state = DecodeSnapshot(input)) {
    CheckInvariant(DecodeSnapshot(EncodeSnapshot(*state)).value().registry.ListFacts() ==
                       state->registry.ListFacts(),
                   "a snapshot survives a round trip");
  }
  const Bytes stored = EncodeStoredValue(kLastLedgerVersion + 1, input);
  if (!DecodeLogMessage<LogRequest>(input) && !DecodeLogMessage<EncodedEntry>(input)) {
    std::ignore = StoredLog::Decode(stored);
    return;
  }
  RunningOffices offices;
  MemberLog& log = offices.GetLog(0);
  std::ignore = LogEntry::Verify(input, offices.GetMembers());
  std::ignore = log.HandleRequest(offices.GetIdentity(1).certificate.GetId(), input);
  std::ignore = offices.Submit(0, std::nullopt);
  for (const Fact& fact : log.GetRegistry().ListFacts()) {
    CheckInvariant(VerifyFact(fact, offices.GetMembers()).has_value(),
                   "only signed facts enter the log");
  }
  offices.Crash(1);
  offices.GetDisk(1).begin()->second = stored;
  offices.Start(1);
  offices.RunFor(1s);
}

}  // namespace vantage::fuzz
