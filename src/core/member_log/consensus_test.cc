#include "member_log/consensus.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstring>
#include <vector>

// A model check: it runs Vote, Round and Electorate through every order of requests, lost
// responses, restarts and rollbacks within given bounds. A late response needs no step of its own,
// because it equals a prompt one to a proposer that then pauses.

namespace vantage {
namespace {

constexpr size_t kMaxVoters = 5;
constexpr size_t kMaxRounds = 3;
// Entry 0 is committed at the start, and has confirmed every voter.
constexpr size_t kMaxEntries = 3;

// Each removes one rule, by altering what the real classes are told.
enum class Defect : uint8_t {
  kNone,
  kTrustsRestartedVoter,
  kConfirmsByCatchingUp,
  kRespondsBeforeSaving,
  kHidesLostDisk,
  kIgnoresAcceptedValue,
  kIgnoresPromise,
  kReusesBallot,
  kCountsOnlyValidVoters,
};

struct Bounds {
  size_t voter_count = 3;
  size_t round_count = 2;
  // The entries after entry 0.
  size_t entry_count = 1;
  uint8_t restart_count = 0;
  // The first voters can be restored from a backup of any earlier moment, once each.
  size_t rollback_count = 0;
  uint8_t disk_loss_count = 0;
  // The last round knows that this many of the last voters are revoked. They go on voting.
  size_t revoked_count = 0;
  Defect defect = Defect::kNone;
};

struct Disk {
  // Of the entry that it votes on.
  uint8_t index = 1;
  uint8_t vote = 0;
  bool is_lost = false;
};

enum class Backup : uint8_t { kAbsent, kTaken, kRestored };

struct VoterState {
  Disk disk;
  Disk backup_disk;
  Backup backup = Backup::kAbsent;
  bool is_confirmed = true;
  // Stands for the nonce of the process.
  uint8_t start_count = 0;
};

// Votes and rounds are indexes into tables. It has no padding.
struct State {
  std::array<uint16_t, kMaxRounds> rounds{};
  std::array<VoterState, kMaxVoters> voters;
  // Of the entry that each round is for, or 0 before its first request.
  std::array<uint8_t, kMaxRounds> round_indexes{};
  uint8_t restart_count = 0;
  uint8_t disk_loss_count = 0;

  bool operator==(const State& other) const {
    return std::memcmp(this, &other, sizeof(State)) == 0;
  }
  friend size_t hash_value(const State& state) {
    return std::hash<std::string_view>()({reinterpret_cast<const char*>(&state), sizeof(State)});
  }
};
static_assert(std::has_unique_object_representations_v<State>);

template <typename T>
class Table {
 public:
  size_t Insert(const T& value) {
    const auto [entry, is_new] = indexes_.try_emplace(value, values_.size());
    if (is_new) {
      values_.push_back(&entry->first);
    }
    return entry->second;
  }
  const T& Get(size_t index) const { return *values_[index]; }

 private:
  std::map<T, size_t> indexes_;
  std::vector<const T*> values_;
};

struct Report {
  size_t state_count = 0;
  bool has_conflict = false;
  // Some execution used every fault, and chose a value in every round.
  bool has_progress = false;
};

class Explorer {
 public:
  explicit Explorer(const Bounds& bounds) : bounds_(bounds) {}

  Report Explore() {
    votes_.Insert(Vote());
    State initial;
    for (size_t round = 0; round < bounds_.round_count; ++round) {
      const uint64_t nonce = bounds_.defect == Defect::kReusesBallot ? 0 : round;
      initial.rounds[round] = rounds_.Insert(Round({1, nonce}));
    }
    AddState(initial);
    while (!pending_.empty() && !report_.has_conflict) {
      const State state = pending_.back();
      pending_.pop_back();
      Expand(state);
    }
    report_.state_count = visited_.size();
    return report_;
  }

 private:
  // Indexed by the entry. A value is its round, and then the start count of each voter.
  using ChosenValues = std::array<const Bytes*, kMaxEntries + 1>;

  void AddState(const State& state) {
    if (visited_.insert(state).second) {
      pending_.push_back(state);
    }
  }

  ChosenValues CheckChosenValues(const State& state) {
    static const Bytes kFirstValue(1 + kMaxVoters);
    ChosenValues chosen = {&kFirstValue};
    size_t chosen_count = 0;
    for (size_t index = 0; index < bounds_.round_count; ++index) {
      if (const Round& round = rounds_.Get(state.rounds[index]);
          round.GetPhase() == Round::Phase::kChosen) {
        const Bytes*& value = chosen[state.round_indexes[index]];
        report_.has_conflict |= value != nullptr && *value != round.GetRequest().value;
        value = &round.GetRequest().value;
        ++chosen_count;
      }
    }
    report_.has_progress |=
        chosen_count == bounds_.round_count && state.restart_count == bounds_.restart_count &&
        state.disk_loss_count == bounds_.disk_loss_count &&
        std::cmp_equal(std::ranges::count(state.voters, Backup::kRestored, &VoterState::backup),
                       bounds_.rollback_count);
    return chosen;
  }

  void Expand(const State& state) {
    const ChosenValues chosen = CheckChosenValues(state);
    for (size_t voter = 0; voter < bounds_.voter_count; ++voter) {
      const uint8_t index = state.voters[voter].disk.index;
      if (chosen[index] != nullptr && index < bounds_.entry_count) {
        LearnEntry(state, voter, *chosen[index]);
      }
      for (size_t round = 0; round < bounds_.round_count && index > 0; ++round) {
        if (state.round_indexes[round] == 0 || state.round_indexes[round] == index) {
          DeliverRequest(state, round, voter);
        }
      }
      InjectFaults(state, voter);
    }
  }

  void LearnEntry(State state, size_t index, const Bytes& value) {
    VoterState& voter = state.voters[index];
    voter.is_confirmed |=
        value[1 + index] == voter.start_count || bounds_.defect == Defect::kConfirmsByCatchingUp;
    voter.disk = {.index = static_cast<uint8_t>(voter.disk.index + 1),
                  .is_lost = voter.disk.is_lost && !voter.is_confirmed};
    AddState(state);
  }

  void DeliverRequest(State state, size_t round_index, size_t voter_index) {
    VoterState& voter = state.voters[voter_index];
    Round round = rounds_.Get(state.rounds[round_index]);
    Vote vote = votes_.Get(voter.disk.vote);
    if (round.GetPhase() == Round::Phase::kChosen) {
      return;
    }
    if (bounds_.defect == Defect::kIgnoresPromise) {
      vote.promised = {};
    }
    Vote response = vote.HandleRequest(round.GetRequest());
    voter.disk.vote = votes_.Insert(vote);
    state.round_indexes[round_index] = voter.disk.index;
    // The response is lost.
    AddState(state);

    if (bounds_.defect == Defect::kIgnoresAcceptedValue) {
      response.value.clear();
    }
    round.HandleVote(NodeId{voter_index}, response,
                     voter.is_confirmed   ? DiskTrust::kConfirmed
                     : voter.disk.is_lost ? DiskTrust::kLost
                                          : DiskTrust::kRestarted);
    round.CountVotes(GetElectorate(round_index));
    if (round.GetPhase() == Round::Phase::kNeedsValue) {
      Bytes value = {static_cast<uint8_t>(round_index)};
      std::ranges::transform(state.voters, std::back_inserter(value), &VoterState::start_count);
      round.ProposeValue(value);
    }
    if (round.GetPhase() != Round::Phase::kPreempted) {
      state.rounds[round_index] = rounds_.Insert(round);
      AddState(state);
    }
  }

  Electorate GetElectorate(size_t round_index) const {
    const size_t valid_count =
        bounds_.voter_count - (round_index + 1 == bounds_.round_count ? bounds_.revoked_count : 0);
    Electorate electorate{.voter_count = bounds_.defect == Defect::kCountsOnlyValidVoters
                                             ? valid_count
                                             : bounds_.voter_count};
    for (size_t voter = 0; voter < valid_count; ++voter) {
      electorate.valid_voters.insert(NodeId{voter});
    }
    return electorate;
  }

  void InjectFaults(const State& state, size_t index) {
    const VoterState& voter = state.voters[index];
    const auto restart = [&](State next, Disk disk) {
      next.voters[index].disk = disk;
      next.voters[index].is_confirmed = bounds_.defect == Defect::kTrustsRestartedVoter;
      ++next.voters[index].start_count;
      AddState(next);
    };
    if (State next = state; next.restart_count++ < bounds_.restart_count) {
      restart(next, bounds_.defect == Defect::kRespondsBeforeSaving ? Disk{voter.disk.index}
                                                                    : voter.disk);
    }
    if (State next = state; next.disk_loss_count++ < bounds_.disk_loss_count) {
      restart(next, {.index = 0, .is_lost = bounds_.defect != Defect::kHidesLostDisk});
    }
    if (State next = state; index < bounds_.rollback_count && voter.backup == Backup::kAbsent) {
      next.voters[index].backup = Backup::kTaken;
      next.voters[index].backup_disk = voter.disk;
      AddState(next);
    }
    if (State next = state; voter.backup == Backup::kTaken) {
      next.voters[index].backup = Backup::kRestored;
      next.voters[index].backup_disk = {};
      restart(next, voter.backup_disk);
    }
  }

  Bounds bounds_;
  Table<Vote> votes_;
  Table<Round> rounds_;
  boost::unordered_flat_set<State> visited_;
  std::vector<State> pending_;
  Report report_;
};

void ExpectAgreement(const Bounds& bounds) {
  const Report report = Explorer(bounds).Explore();
  testing::Test::RecordProperty("state_count", static_cast<int>(report.state_count));
  EXPECT_FALSE(report.has_conflict);
  EXPECT_TRUE(report.has_progress);
}

bool HasConflict(const Bounds& bounds) { return Explorer(bounds).Explore().has_conflict; }

TEST(ConsensusModelTest, ThreeProposersAgree) { ExpectAgreement({.round_count = 3}); }

TEST(ConsensusModelTest, AgreesIfEveryVoterRestarts) { ExpectAgreement({.restart_count = 3}); }

TEST(ConsensusModelTest, AgreesIfOneOfThreeIsRolledBack) {
  ExpectAgreement({.restart_count = 1, .rollback_count = 1});
}

TEST(ConsensusModelTest, AgreesIfOneOfFourIsRolledBack) {
  ExpectAgreement({.voter_count = 4, .rollback_count = 1});
}

TEST(ConsensusModelTest, AgreesIfTwoOfThreeLoseTheirDisks) {
  ExpectAgreement({.disk_loss_count = 2});
}

TEST(ConsensusModelTest, AgreesOnTheEntryAfterAConfirmation) {
  ExpectAgreement({.voter_count = 2, .round_count = 3, .entry_count = 2, .rollback_count = 1});
}

TEST(ConsensusModelTest, AgreesIfOneProposerExcludesARevokedVoter) {
  ExpectAgreement({.restart_count = 2, .revoked_count = 1});
}

TEST(ConsensusModelTest, AgreesIfOneProposerExcludesHalfOfTheVoters) {
  ExpectAgreement({.voter_count = 2, .restart_count = 2, .revoked_count = 1});
  ExpectAgreement({.voter_count = 4, .restart_count = 1, .revoked_count = 2});
}

TEST(ConsensusModelTest, AgreesIfOneOfFourIsRevokedAndAnotherIsRolledBack) {
  const Bounds bounds{.voter_count = 4, .rollback_count = 1, .revoked_count = 1};
  ExpectAgreement(bounds);
  // Two of the three valid voters would be a quorum.
  Bounds defective = bounds;
  defective.defect = Defect::kCountsOnlyValidVoters;
  EXPECT_TRUE(HasConflict(defective));
}

TEST(ConsensusModelTest, AProposerThatExcludesMostVotersChoosesNothing) {
  EXPECT_FALSE(HasConflict({.restart_count = 1, .revoked_count = 2}));
  EXPECT_TRUE(HasConflict({.revoked_count = 2, .defect = Defect::kCountsOnlyValidVoters}));
}

// These are too slow for the sanitizers. All but the first take minutes and gigabytes.
TEST(ConsensusModelTest, DISABLED_ThreeVotersAgreeOnTheEntryAfterAConfirmation) {
  ExpectAgreement({.round_count = 3, .entry_count = 2, .rollback_count = 1});
}

TEST(ConsensusModelTest, DISABLED_AgreesIfOneOfFourIsRolledBackAndTheOthersRestart) {
  ExpectAgreement({.voter_count = 4, .restart_count = 3, .rollback_count = 1});
}

TEST(ConsensusModelTest, DISABLED_AgreesIfTwoOfFourLoseTheirDisks) {
  ExpectAgreement({.voter_count = 4, .restart_count = 1, .disk_loss_count = 2});
}

TEST(ConsensusModelTest, DISABLED_AgreesIfTwoOfFiveAreRolledBack) {
  ExpectAgreement({.voter_count = 5, .rollback_count = 2});
}

TEST(ConsensusModelTest, FindsAConflictWithoutEachRule) {
  EXPECT_TRUE(HasConflict({.rollback_count = 1, .defect = Defect::kTrustsRestartedVoter}));
  EXPECT_TRUE(HasConflict({.disk_loss_count = 1, .defect = Defect::kConfirmsByCatchingUp}));
  EXPECT_TRUE(HasConflict({.restart_count = 2, .defect = Defect::kRespondsBeforeSaving}));
  EXPECT_TRUE(HasConflict({.disk_loss_count = 2, .defect = Defect::kHidesLostDisk}));
  EXPECT_TRUE(HasConflict({.defect = Defect::kIgnoresAcceptedValue}));
  EXPECT_TRUE(HasConflict({.defect = Defect::kIgnoresPromise}));
  EXPECT_TRUE(HasConflict({.defect = Defect::kReusesBallot}));
}

// No protocol excludes this: every trace of the first value is gone.
TEST(ConsensusModelTest, FindsAConflictIfHalfOfTheVotersAreRolledBack) {
  EXPECT_TRUE(HasConflict({.rollback_count = 2}));
  EXPECT_TRUE(HasConflict({.voter_count = 4, .rollback_count = 2}));
}

// A revocation discards a voter's votes as a rollback does, until an entry removes it.
// journal/office_removal.md shows that any protocol that recovers from lost voters has both.
TEST(ConsensusModelTest, FindsAConflictIfHalfOfTheVotersAreRolledBackOrRevoked) {
  EXPECT_TRUE(HasConflict({.rollback_count = 1, .revoked_count = 1}));
  EXPECT_TRUE(HasConflict({.voter_count = 4, .rollback_count = 1, .revoked_count = 2}));
}

TEST(ElectorateTest, RemainingMinorityNeedsAnOverride) {
  EXPECT_FALSE((Electorate{3, {NodeId{0}}}.IsQuorum({{NodeId{0}, DiskTrust::kConfirmed}})));
  EXPECT_TRUE((Electorate{3, {NodeId{0}}}.IsQuorum({{NodeId{0}, DiskTrust::kForced}})));
  EXPECT_TRUE((Electorate{2, {NodeId{0}}}.IsQuorum({{NodeId{0}, DiskTrust::kConfirmed}})));
}

TEST(ElectorateTest, AnOverrideStillNeedsAMajority) {
  const Electorate electorate{3, {NodeId{0}, NodeId{1}, NodeId{2}}};
  EXPECT_FALSE(electorate.IsQuorum({{NodeId{0}, DiskTrust::kForced}}));
  EXPECT_FALSE(
      electorate.IsQuorum({{NodeId{0}, DiskTrust::kForced}, {NodeId{7}, DiskTrust::kConfirmed}}));
  EXPECT_TRUE(
      electorate.IsQuorum({{NodeId{0}, DiskTrust::kForced}, {NodeId{1}, DiskTrust::kLost}}));
}

}  // namespace
}  // namespace vantage
