#pragma once

#include "base/action_budget.h"
#include "directory/catch_up_monitor.h"
#include "directory/own_record.h"
#include "directory/revocation_importer.h"

namespace vantage {

// Lets a node that is not ready, or one that must renew its lease, compare its revocations with
// an office to which it has no path. A neighbour forwards its request to an office, and the
// office's signed answer back. The signature covers a nonce of the requester, so the neighbour can
// neither forge nor replay it. The revocations themselves arrive through the neighbour's own
// replica.
class AttestationExchange {
 public:
  AttestationExchange(const ControlContext& context, const SetupKeyRing& setup_keys,
                      const OwnRecord& own_record, const Replica& replica, CatchUpMonitor& catch_up,
                      RevocationImporter& importer, std::function<void(NodeId)> request_status)
      : context_(context),
        setup_keys_(setup_keys),
        own_record_(own_record),
        replica_(replica),
        catch_up_(catch_up),
        importer_(importer),
        request_status_(std::move(request_status)) {}

  void RequestAttestation(NodeId neighbor);
  // Keeps requesting attestations, and the status of the linked offices, while this node is a home
  // without a confirmed link, or an office with an old lease.
  void ScheduleLeaseRenewal();

  void Handle(NodeId peer, const AttestationRequest& request);
  void Handle(NodeId peer, const Attestation& attestation);

 private:
  AttestationRequest CreateRequest() const;
  // Returns kDistantFuture while the lease needs no renewal.
  Instant GetRenewalTime() const;
  std::vector<NodeId> SelectForwarders() const;
  void RenewLease();

  const ControlContext& context_;
  const SetupKeyRing& setup_keys_;
  const OwnRecord& own_record_;
  const Replica& replica_;
  CatchUpMonitor& catch_up_;
  RevocationImporter& importer_;
  std::function<void(NodeId)> request_status_;
  // Thousands of homes may connect to an office that has just started.
  ActionBudget request_budget_{100ms, 8};
  // Bounds the signature operations and the forwarded requests.
  ActionBudget budget_{10ms, 32};
  // The nonce is the incarnation plus this count. No attestation for it is older than
  // `nonce_time_`.
  uint64_t renewal_count_ = 0;
  Instant nonce_time_ = context_.GetNow();
  bool is_nonce_answered_ = false;
  // The neighbour that was the first to return an attestation for the latest answered nonce.
  std::optional<NodeId> forwarder_;
  Timer renewal_timer_{context_.runtime, [this] { RenewLease(); }};
};

}  // namespace vantage
