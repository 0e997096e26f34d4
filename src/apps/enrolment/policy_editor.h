#pragma once

#include <functional>
#include <string>

#include "directory/directory.h"
#include "enrolment/adoption_timer.h"
#include "enrolment/command_barrier.h"

namespace vantage {

// Signs and commits the mesh's policy, at an office with an intermediate key. Performs no I/O.
class PolicyEditor {
 public:
  using Callback = std::function<void(Result<SignedPolicy> policy)>;

  // All references must outlive the editor, and the directory's log must not run a callback after
  // its destruction.
  PolicyEditor(Runtime& runtime, const Identity& identity, MemberStore& members,
               Directory& directory);

  // `document` is valid. Repeating the latest one, if this office signed it, adds no version.
  void CommitDocument(std::string document, ClientCheck has_client, Callback callback);

 private:
  void CommitSuccessor(std::string document, const Callback& callback,
                       std::optional<FormerSigner> former_signer = {},
                       MemberLog::Precondition precondition = {});
  void AdoptRetiredPolicy();

  Runtime& runtime_;
  const Identity& identity_;
  const RevocationSet& revocations_;
  Directory& directory_;
  bool is_adopting_ = false;
  AdoptionTimer adoption_timer_;
};

}  // namespace vantage
