#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "directory/directory.h"
#include "enrolment/adoption_timer.h"
#include "enrolment/command_barrier.h"

namespace vantage {

// Changes the groups of members, at an office with an intermediate key. The log orders the changes,
// and the directory spreads them with the revocations. Performs no I/O.
class GroupEditor {
 public:
  static constexpr size_t kMaxGroupCount = 64;

  // Gets the committed change, which this node may not have published yet.
  using Callback = std::function<void(Result<Revocation> change)>;

  // `identity.issuer` is set. All references must outlive the editor, and the directory's log must
  // not run a callback after its destruction.
  GroupEditor(Runtime& runtime, const Identity& identity, MemberStore& members,
              Directory& directory);

  // `member` and `group` are normalized. Repeating a change of this office adds no further one.
  void ChangeMembership(std::string member, std::string group, bool is_addition,
                        ClientCheck has_client, Callback callback);

 private:
  void CommitUnknownRemoval(const std::string& member, const std::string& group, Error error,
                            const Callback& callback);
  Result<ChangeGroup> CreateChange(const std::string& member, const std::string& group,
                                   bool is_addition) const;
  Result<uint32_t> GetMaxChangeCount(const Certificate& holder, const std::string& group) const;
  WallTime GetLatestLostIssueTime() const;
  bool NeedsOwnSignature(const Revocation& change) const;
  Result<Revocation> SignSuccessor(Revocation change) const;
  void AdoptRetiredAdditions();

  Runtime& runtime_;
  const Identity& identity_;
  const MemberStore& members_;
  Directory& directory_;
  MemberLog& log_;
  size_t adoption_count_ = 0;
  AdoptionTimer adoption_timer_;
};

// The members of each group, from an office's registry.
std::map<std::string, std::set<std::string>> ListGroups(const Registry& registry,
                                                        const MemberStore& members, WallTime now);

}  // namespace vantage
