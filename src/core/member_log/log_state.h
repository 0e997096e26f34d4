#pragma once

#include <map>
#include <string>
#include <vector>

#include "member_log/consensus.h"
#include "member_log/log_entry.h"

namespace vantage {

// The latest ConfirmSetting of one setting.
struct Confirmation {
  // Setting::GetFingerprint().
  uint64_t setting = 0;
  // Of its entry.
  uint64_t index = 0;
};

// The result of a log's entries. It depends on nothing else: not on revocations, clocks or the
// node.
struct LogState {
  static constexpr size_t kMaxOfficeCount = 4096;
  static constexpr size_t kMaxConfirmationCount = 1024;

  // Of the last entry. A genesis has no signature.
  SignedHead signed_head;
  // They decide the next entry. Empty without a log.
  std::vector<Voter> voters;
  // The offices that have submitted a batch, and so may become voters.
  std::vector<Voter> offices;
  // That of the latest batch of each of `offices`, by index. An office draws a random incarnation
  // at each start that cannot prove its disk to be current.
  std::vector<uint64_t> incarnations;
  // Release 0.2 stored a join at a majority of the offices, so no name is given until the founders
  // that have not finished their import are a minority or a half. This is then empty.
  std::vector<std::string> importing_founders;
  // Zero after a FinishImport with `is_unshared`.
  uint32_t founder_count = 0;
  // The oldest is first. Once there are kMaxConfirmationCount, it stands for every setting.
  std::vector<Confirmation> confirmations;
  Registry registry;

  // The same `founders`, in any order, yield the same head.
  static LogState CreateGenesis(uint64_t epoch, std::vector<Voter> founders);

  const LogHead& GetHead() const { return signed_head.head; }
  bool HasLog() const { return !voters.empty(); }
  bool HasIncarnation(std::string_view office, uint64_t incarnation) const;
  Electorate GetElectorate(const RevocationSet& revocations, WallTime now) const;

  // Keyed by the nonce of a batch: the result of each of its operations.
  using Outcomes = std::map<uint64_t, std::vector<Result<>>>;
  // `entry` is verified, and follows GetHead(). Appends each fact that it adds to `added_facts`.
  Outcomes ApplyEntry(const LogEntry& entry, std::vector<Fact>& added_facts);
};

}  // namespace vantage
