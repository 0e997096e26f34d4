#include "checker/checker.h"

#include <gtest/gtest.h>

#include <set>

#include "checker/payload.h"

namespace vantage::checker {
namespace {

using enum EventType;
using enum Side;

constexpr uint64_t kStream = 77;

// Builds the history of one stream from node 0 to node 1, which has written 300 bytes.
class CheckerTest : public testing::Test {
 protected:
  CheckerTest() {
    Add(kOpener, kOpen, 1);
    Add(kOpener, kWrite, 300);
  }

  void Add(Side side, EventType type, uint64_t value = 0) {
    history_.push_back({now_, side == kOpener ? 0U : 1U, type, kStream, side, value});
  }
  void AddRead(uint64_t offset, size_t size, uint64_t stream = kStream) {
    Bytes bytes(size);
    GeneratePayload(stream, kOpener, offset, bytes);
    Add(kAcceptor, kRead, size);
    history_.back().checksum = ComputeChecksum(bytes);
  }
  void AddError(Side side, const std::string& name, bool peer_may_have_data = true) {
    Add(side, kError, peer_may_have_data ? 1 : 0);
    history_.back().error = name;
  }
  void AddFault(EventType type, Duration duration, uint32_t node = 1) {
    history_.push_back({.time = now_,
                        .node = node,
                        .type = type,
                        .value = static_cast<uint64_t>(duration.count())});
  }
  void AddClose() {
    Add(kAcceptor, kClose);
    Add(kOpener, kClose);
  }
  // Leaves the stream established, with 100 bytes read.
  void AddEstablishment() {
    Add(kAcceptor, kAccept);
    now_ += 2s;
    AddRead(0, 100);
  }

  void ExpectViolations(const std::set<std::string_view>& expected, const Limits& limits = {}) {
    std::set<std::string_view> actual;
    for (const Violation& violation : CheckHistory(history_, limits).violations) {
      actual.insert(GetPropertyName(violation.property));
    }
    EXPECT_EQ(actual, expected);
  }

  Duration now_{};
  History history_;
};

TEST_F(CheckerTest, AcceptsCompleteStream) {
  AddEstablishment();
  Add(kOpener, kShutdown);
  AddRead(100, 200);
  Add(kAcceptor, kEnd);
  Add(kAcceptor, kCommit, 300);
  Add(kOpener, kCommitted, 300);
  AddClose();
  ExpectViolations({});
  EXPECT_EQ(
      CheckHistory(history_).FormatSummary(),
      "violations=0 streams=1 completed=1 verified_bytes=300 commits=1 longest_stall_ms=2000");
  EXPECT_EQ(ParseHistory(FormatHistory(history_)).value(), history_);
}

TEST_F(CheckerTest, CatchesEachKindOfWrongByte) {
  AddEstablishment();
  const History prefix = history_;
  const std::vector<std::function<void()>> planted_bugs = {
      [&] { AddRead(200, 100), AddRead(100, 100); },           // Reordered.
      [&] { AddRead(0, 100); },                                // Duplicated.
      [&] { AddRead(101, 100); },                              // Lost.
      [&] { AddRead(100, 100), ++history_.back().checksum; },  // Corrupted.
      [&] { AddRead(100, 100, kStream + 1); },                 // Of another stream.
      [&] { AddRead(100, 201); },                              // Never written.
      [&] { Add(kAcceptor, kAccept), history_.back().stream = 5; }};
  for (const auto& plant_bug : planted_bugs) {
    history_ = prefix;
    plant_bug();
    AddClose();
    ExpectViolations({"integrity"});
  }
}

TEST_F(CheckerTest, CatchesCleanEndOfTruncatedStream) {
  AddEstablishment();
  Add(kOpener, kShutdown);
  Add(kAcceptor, kEnd);
  AddClose();
  ExpectViolations({"clean_end"});
}

TEST_F(CheckerTest, CatchesCleanEndAfterReset) {
  AddEstablishment();
  AddRead(100, 200);
  Add(kOpener, kReset);
  Add(kAcceptor, kEnd);
  Add(kAcceptor, kClose);
  ExpectViolations({"clean_end"});
}

TEST_F(CheckerTest, CatchesCommitAheadOfReceiver) {
  AddEstablishment();
  Add(kOpener, kCommitted, 100);
  now_ += 1ms;
  Add(kAcceptor, kCommit, 100);
  AddClose();
  ExpectViolations({"commit"});
}

TEST_F(CheckerTest, CatchesSecondDelivery) {
  AddEstablishment();
  Add(kAcceptor, kAccept);
  AddClose();
  ExpectViolations({"at_most_once"});
}

TEST_F(CheckerTest, CatchesDeliveryAfterErrorThatPermitsRetry) {
  AddFault(kCut, 1s);
  AddError(kOpener, "unreachable", /*peer_may_have_data=*/false);
  ExpectViolations({});
  now_ += 60s;
  Add(kAcceptor, kAccept);
  AddError(kAcceptor, "reset");
  ExpectViolations({"safe_retry"});
}

TEST_F(CheckerTest, CatchesSideThatNeverEnds) {
  AddEstablishment();
  Add(kOpener, kClose);
  ExpectViolations({"termination"});
}

TEST_F(CheckerTest, CatchesErrorThatNoCrashExplains) {
  AddFault(kCrash, 1s);
  AddError(kOpener, "unknown_service");
  ExpectViolations({"availability"});
}

TEST_F(CheckerTest, CatchesTimeoutOfNewStreamInShortOutage) {
  AddFault(kCut, 1s);
  AddError(kOpener, "timeout");
  ExpectViolations({"availability"});
}

TEST_F(CheckerTest, CatchesStallBeforeExcusedFailure) {
  now_ += 4s;
  AddFault(kCrash, 1s);
  AddError(kOpener, "unreachable");
  ExpectViolations({"resume_time"});
}

TEST_F(CheckerTest, CatchesUndocumentedError) {
  AddFault(kCrash, 1s);
  AddError(kOpener, "io");
  ExpectViolations({"termination"});
}

TEST_F(CheckerTest, CatchesUnknownOutcomeOfStreamThatSentNothing) {
  AddFault(kCrash, 1s);
  AddError(kOpener, "outcome_unknown", /*peer_may_have_data=*/false);
  ExpectViolations({"termination"});
  history_.back().value = 1;
  ExpectViolations({});
}

TEST_F(CheckerTest, CatchesFailureWhileRouteExists) {
  AddFault(kCrash, 60s, /*node=*/2);
  AddError(kOpener, "timeout");
  ExpectViolations({"availability"});
}

TEST_F(CheckerTest, LackOfAReadyOfficeExcusesOnlyRefusalsBetweenHomes) {
  AddFault(kNoReadyOffice, 20s, /*node=*/0);
  AddFault(kNoReadyOffice, 20s, /*node=*/1);
  const size_t fault_index = history_.size() - 1;
  now_ += 2500ms;
  AddError(kOpener, "unreachable", /*peer_may_have_data=*/false);
  ExpectViolations({});
  const History refusal = history_;
  const std::vector<std::function<void()>> planted_bugs = {
      [&] { history_.back().value = 1; },           // Not safe to retry.
      [&] { history_.back().error = "timeout"; },   // No refusal.
      [&] { history_[fault_index].node = 2; },      // The acceptor is an office.
      [&] { history_[fault_index].time = 1ms; },    // Held since before the fault.
      [&] { history_.back().time = 2s; },           // Refused too early.
      [&] { history_[fault_index].time = -21s; }};  // Opened after the fault.
  for (const auto& plant_bug : planted_bugs) {
    history_ = refusal;
    plant_bug();
    ExpectViolations({"availability"});
  }
  history_ = refusal;
  history_.back().time = 3s;
  ExpectViolations({"resume_time"});
  // A stream may arrive just after the end of the acceptor's lease. The hold and P2 leave it 0.5 s.
  for (const Duration lease_end : {400ms, 500ms}) {
    history_ = refusal;
    history_[fault_index].time = lease_end;
    history_.back().time = lease_end + 2500ms;
    if (lease_end < 500ms) {
      ExpectViolations({});
    } else {
      ExpectViolations({"resume_time"});
    }
  }
}

TEST_F(CheckerTest, EstablishedStreamMayFailOnlyInLongOutage) {
  AddEstablishment();
  AddFault(kCut, 5s);
  const size_t fault_index = history_.size() - 1;
  now_ += 4s;
  AddError(kOpener, "timeout");
  AddError(kAcceptor, "timeout");
  ExpectViolations({"availability"});
  history_[fault_index].value = Duration(20s).count();
  ExpectViolations({});
}

TEST_F(CheckerTest, CatchesStallUnlessApplicationIsIdle) {
  AddEstablishment();
  now_ += 3s;
  AddRead(100, 100);
  AddClose();
  ExpectViolations({"resume_time"});
  now_ -= 3s;
  Add(kOpener, kIdle, Duration(1s).count());
  ExpectViolations({});
}

TEST_F(CheckerTest, CatchesSlowResumeAfterOutage) {
  AddEstablishment();
  AddFault(kPause, 5s);
  now_ += 8s;
  AddClose();
  ExpectViolations({"resume_time"});
  ExpectViolations({}, {.resume_time = 3100ms});
}

TEST_F(CheckerTest, CatchesLateTimeout) {
  AddEstablishment();
  AddFault(kCut, 60s);
  AddError(kAcceptor, "timeout");
  now_ += 14s;
  AddError(kOpener, "timeout");
  ExpectViolations({"failure_time"});
}

TEST_F(CheckerTest, CatchesSlowFailureOfOpenWithoutRoute) {
  AddFault(kCut, 60s);
  now_ += 4s;
  AddError(kOpener, "unreachable");
  ExpectViolations({"failure_time"});
}

TEST_F(CheckerTest, CatchesSlowRefusal) {
  AddFault(kOverload, 60s);
  now_ += 200ms;
  AddError(kOpener, "overloaded", /*peer_may_have_data=*/false);
  ExpectViolations({}, {.refusal_time = 200ms});
  ExpectViolations({"refusal_time"}, {.refusal_time = 199ms});
}

// Builds the history of failed anycast streams from node 0 in a mesh whose offices are nodes 1
// and 2.
class AnycastCheckerTest : public CheckerTest {
 protected:
  AnycastCheckerTest() {
    history_.clear();
    AddFault(kOffer, 0s, 1);
    AddFault(kOffer, 0s, 2);
  }

  void AddFailure(Duration open_time, const std::string& name, bool peer_may_have_data = true) {
    const uint64_t stream = history_.size();
    history_.push_back({open_time, 0, kOpen, stream, kOpener, kAnyNode});
    history_.push_back(
        {open_time + 2s, 0, kError, stream, kOpener, peer_may_have_data ? 1U : 0U, 0, name});
  }
};

TEST_F(AnycastCheckerTest, CatchesFailureOneSecondAfterReportedOutage) {
  AddFault(kCut, 60s);
  AddFailure(900ms, "unreachable");
  ExpectViolations({});
  AddFailure(1s, "unreachable");
  ExpectViolations({"availability"});
}

TEST_F(AnycastCheckerTest, CatchesFailureOneSecondAfterFirstFailureInUnreportedOutage) {
  AddFault(kCutLarge, 60s);
  AddFailure(5s, "unreachable");
  AddFailure(5900ms, "unreachable");
  ExpectViolations({});
  AddFailure(6s, "unreachable");
  ExpectViolations({"availability"});
}

TEST_F(AnycastCheckerTest, CatchesFailureOfStreamThatCouldHaveMoved) {
  AddFault(kCrash, 60s);
  AddFailure(0s, "unreachable", /*peer_may_have_data=*/false);
  ExpectViolations({"availability"});
}

TEST_F(AnycastCheckerTest, CatchesLateFailure) {
  AddFault(kCut, 60s);
  AddFailure(0s, "unreachable");
  history_.back().time = 3300ms;
  ExpectViolations({"failure_time"});
}

TEST_F(AnycastCheckerTest, HistoryWithoutOfficesExcusesNothing) {
  history_.clear();
  AddFailure(0s, "unreachable");
  ExpectViolations({"availability"});
}

TEST_F(AnycastCheckerTest, CatchesRefusalUnlessEveryOfficeIsUnavailable) {
  AddFault(kOverload, 60s);
  AddFault(kCut, 60s, /*node=*/3);
  AddFailure(0s, "overloaded", /*peer_may_have_data=*/false);
  ExpectViolations({"availability"});
  AddFault(kCut, 60s, /*node=*/2);
  ExpectViolations({});
}

TEST(HistoryTest, NamesMalformedLine) {
  EXPECT_EQ(ParseHistory("vantage-history 2\n").error().message,
            "line 1: expected \"vantage-history 1\"");
  EXPECT_EQ(ParseHistory("vantage-history 1\n1 0 open 1 opener 1 0 -\n1 0 jump 1 opener 1 0 -\n")
                .error()
                .message,
            "line 3: malformed event");
}

}  // namespace
}  // namespace vantage::checker
