#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "member_log/test_offices.h"

// States in which the log could stop although a majority of the offices is up.

namespace vantage {
namespace {

ChangePolicy CreateLargePolicy(const TestOffices& offices, char filler) {
  return {{std::make_shared<const SignedPolicy>(
      SignedPolicy::Sign(offices.GetSigner(), 1, TestOffices::kStartTime,
                         std::string(SignedPolicy::kMaxDocumentSize, filler))
          .value())}};
}

bool IsVoter(TestOffices& offices, size_t observer, std::string_view name) {
  return std::ranges::count(offices.GetLog(observer).GetState().voters, name, &Voter::name) > 0;
}

// One of the two submitters is the coordinator, and the other has sent it the batch.
TEST(LogProgressTest, CancelsARequestWhosePreconditionARevocationFalsifies) {
  for (const size_t submitter : {0, 1}) {
    for (const bool stays_valid : {false, true}) {
      TestOffices offices(4);
      ASSERT_TRUE(offices.StartAll());
      ASSERT_TRUE(offices.RunUntil([&] { return offices.GetLog(0).GetVoters().size() == 4; }));
      ASSERT_TRUE(offices.Settle());
      offices.Crash(2);
      offices.Crash(3);
      std::optional<Result<>> result;
      offices.GetLog(submitter).Submit(
          CreateLargePolicy(offices, 'a'), [&](const Result<>& value) { result = value; },
          [&] { return stays_valid || offices.GetMembers().GetRevocations().GetSize() == 0; });
      offices.RunFor(1s);
      offices.Revoke(2);
      offices.Revoke(3);
      offices.GetLog(0).RecheckPreconditions();
      offices.GetLog(1).RecheckPreconditions();
      offices.RunFor(10s);
      EXPECT_EQ(result.value().has_value(), stays_valid);
      EXPECT_TRUE(offices.Submit(submitter, std::nullopt));
      EXPECT_EQ(offices.GetLog(submitter).GetRegistry().FindPolicy() != nullptr, stays_valid);
    }
  }
}

TEST(LogProgressTest, OneOfManyLargePoliciesWins) {
  for (const size_t office_count : {2, 40}) {
    TestOffices offices(office_count);
    ASSERT_TRUE(offices.StartAll());
    int success_count = 0;
    for (char filler = 0; filler < 80; ++filler) {
      offices.GetLog(filler % office_count)
          .Submit(CreateLargePolicy(offices, filler),
                  [&](const Result<>& result) { success_count += result ? 1 : 0; });
    }
    offices.RunFor(2 * MemberLog::kSubmitTimeout);
    EXPECT_EQ(success_count, 1);
    EXPECT_TRUE(offices.Submit(1, std::nullopt));
  }
}

TEST(LogProgressTest, StoredVoteThatNoVoterCanReceiveIsDropped) {
  TestOffices offices(2);
  ASSERT_TRUE(offices.StartAll());
  offices.RunFor(2s);
  const Identity& identity = offices.GetIdentity(0);
  const Bytes entry = LogEntry::Sign(
      identity,
      {.previous = offices.GetLog(0).GetHead(),
       .batches = {{.office = identity.certificate,
                    .operations = std::vector<Operation>(48, CreateLargePolicy(offices, '#'))}}});
  offices.Crash(0);
  Bytes& value = offices.GetDisk(0).at(std::string(kLogStateName));
  StoredLog stored = StoredLog::Decode(value).value();
  stored.vote = {.promised = {1, 1}, .accepted = {1, 1}, .value = entry};
  value = stored.Encode();
  offices.Start(0);
  EXPECT_TRUE(offices.Settle());
  EXPECT_FALSE(offices.HasForked());
}

TEST(LogProgressTest, FailedVoterIsReplacedWhileTheFirstCannotReadItsLog) {
  TestOffices offices(7);
  ASSERT_TRUE(offices.StartAll());
  const std::vector<Voter> voters = offices.GetLog(0).GetVoters();
  const auto get_index = [&](size_t voter) { return size_t(voters[voter].name.back() - '0'); };
  offices.Crash(get_index(0));
  offices.GetDisk(get_index(0)).at(std::string(kLogStateName)).back() ^= 1;
  offices.Start(get_index(0));
  offices.Crash(get_index(1));
  offices.RunFor(VoterSelector::kReplacementDelay + 15s);
  EXPECT_FALSE(IsVoter(offices, get_index(2), voters[1].name));
}

TEST(LogProgressTest, VoterIsRemovedBeforeARevocationThatWouldEndTheMajority) {
  for (size_t revoked = 0; revoked < 4; ++revoked) {
    TestOffices offices(4);
    ASSERT_TRUE(offices.StartAll());
    const Certificate& certificate = offices.GetIdentity(revoked).certificate;
    const size_t survivor = (revoked + 2) % 4;
    offices.Crash((revoked + 1) % 4);
    offices.RunFor(10s);
    for (const size_t office : {revoked, survivor, (revoked + 3) % 4}) {
      EXPECT_TRUE(offices.GetLog(office).RemoveVoter(certificate.GetId()));
    }
    offices.RunFor(3s);
    EXPECT_FALSE(IsVoter(offices, survivor, certificate.name));
    EXPECT_FALSE(offices.GetLog(survivor).RemoveVoter(certificate.GetId()));
    offices.Revoke(revoked);
    offices.Crash(revoked);
    EXPECT_TRUE(offices.Submit(survivor, std::nullopt));
    EXPECT_FALSE(offices.HasForked());
  }
}

}  // namespace
}  // namespace vantage
