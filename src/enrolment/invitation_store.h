#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/state_store.h"
#include "membership/certificate.h"

namespace vantage {

struct InvitationTerms {
  std::vector<std::string> groups;
  // Empty admits any free name.
  std::string name;
  WallTime expires_at;
  uint32_t max_use_count = 1;
};

struct Invitation {
  Secret secret{};
  InvitationTerms terms;
  // The certificates issued so far. They answer repeated requests, and reserve their names until
  // the new members have published records.
  std::vector<Certificate> certificates;
};

// An office's invitations. A change is durable before it takes effect.
class InvitationStore {
 public:
  explicit InvitationStore(StateStore& state_store);

  // If false, the store is empty and every change fails.
  bool IsReadable() const;

  // Also forgets invitations that expired long ago.
  Result<> AddInvitation(Invitation invitation, WallTime now);
  Result<> AddCertificate(uint64_t invitation_id, const Certificate& certificate);

  const Invitation* FindInvitation(uint64_t id) const;
  std::vector<Certificate> ListCertificates(std::string_view name) const;

 private:
  Result<> Save() const;

  StateStore& state_store_;
  std::map<uint64_t, Invitation> invitations_;
};

}  // namespace vantage
