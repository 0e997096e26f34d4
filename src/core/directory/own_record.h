#pragma once

#include <functional>
#include <string>
#include <vector>

#include "directory/control_context.h"
#include "membership/setup_key_ring.h"

namespace vantage {

// Signs this node's record whenever its content changes, and rotates the setup keys.
class OwnRecord {
 public:
  // Bounds the load that one member, or two clones of it, can put on the offices.
  static constexpr Duration kMinSigningInterval = 1s;

  // `change_callback` runs after each new version.
  OwnRecord(const ControlContext& context, SetupKeyRing& setup_keys,
            std::function<void()> change_callback);

  // Signs the first version, above any that the MemberStore holds.
  void Start();
  // Null before Start().
  const MemberRecordPtr& Get() const { return record_; }

  // Includes the names that Get() omits for lack of room, or because they are not signed yet.
  const std::vector<std::string>& GetServices() const { return content_.services; }

  // When the oldest change that Get() lacks was made, or kDistantFuture.
  Instant GetUnsignedChangeTime() const { return unsigned_change_time_; }

  // True while another process keeps publishing records with this node's key.
  bool IsCloned() const;

  // Changes are coalesced into one version.
  void SetAddresses(std::vector<SocketAddress> addresses);
  void SetRendezvousOffices(std::vector<NodeId> offices);
  void SetOffers(std::vector<std::string> services, bool relay_enabled);
  void SetHostTableDigest(std::optional<HostTableDigest> digest);
  void SetTcpPort(uint16_t port);
  void SetCertificate(const Certificate& certificate);

 private:
  template <typename T>
  void SetField(T& field, T value);
  void HandleForeignRecord(const MemberRecord& foreign);
  void ScheduleSigning();
  void Sign();
  void RotateKeysIfDue();

  const ControlContext& context_;
  SetupKeyRing& setup_keys_;
  std::function<void()> change_callback_;
  RecordContent content_;
  MemberRecordPtr record_;
  // The earliest time of the next version.
  Instant next_signing_time_ = kDistantPast;
  Instant unsigned_change_time_ = kDistantFuture;
  // Counts the records of other processes that replaced this one, without a long pause.
  size_t conflict_count_ = 0;
  Instant conflict_time_ = kDistantPast;
  Timer signing_timer_;
  Timer rotation_timer_;
};

}  // namespace vantage
