#include "directory/own_record.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// A full setup table moves the rotation deadline without notice.
constexpr Duration kRotationCheckInterval = 10s;
// A process that has ended can outrank this one once or twice, but only a running one keeps doing
// so.
constexpr size_t kMinCloneConflictCount = 3;
// Exceeds the longest interval between a home's status exchanges.
constexpr Duration kConflictLifetime = 1min;

}  // namespace

OwnRecord::OwnRecord(const ControlContext& context, SetupKeyRing& setup_keys,
                     std::function<void()> change_callback)
    : context_(context),
      setup_keys_(setup_keys),
      change_callback_(std::move(change_callback)),
      signing_timer_(context.runtime,
                     [this] {
                       next_signing_time_ = context_.GetNow() + kMinSigningInterval;
                       Sign();
                     }),
      rotation_timer_(context.runtime, [this] { RotateKeysIfDue(); }) {
  content_.software_version = VANTAGE_VERSION;
  if (setup_keys.GetIdentity().issuer) {
    content_.features |= GetFeatureMask(Feature::kSignsCertificates);
  }
}

void OwnRecord::Start() {
  const int64_t seconds = context_.runtime.GetWallTime().time_since_epoch().count();
  content_.version =
      static_cast<uint64_t>(std::max<int64_t>(seconds, 0)) * RecordContent::kVersionsPerSecond;
  content_.incarnation = context_.runtime.GetRandom()();
  Sign();
  // The mesh holds a record of an earlier process with a higher version.
  context_.members.AddRecordCallback([this](const MemberRecordPtr&, const MemberRecordPtr& stored) {
    if (stored && stored->GetId() == context_.self && stored != record_) {
      HandleForeignRecord(*stored);
    }
  });
  RotateKeysIfDue();
}

template <typename T>
void OwnRecord::SetField(T& field, T value) {
  if (field != value) {
    field = std::move(value);
    ScheduleSigning();
  }
}

void OwnRecord::SetAddresses(std::vector<SocketAddress> addresses) {
  SetField(content_.addresses, std::move(addresses));
}

void OwnRecord::SetRendezvousOffices(std::vector<NodeId> offices) {
  SetField(content_.rendezvous_offices, std::move(offices));
}

void OwnRecord::SetOffers(std::vector<std::string> services, bool relay_enabled) {
  SetField(content_.services, std::move(services));
  SetField(content_.relay_enabled, relay_enabled);
}

void OwnRecord::SetHostTableDigest(std::optional<HostTableDigest> digest) {
  SetField(content_.host_table_digest, digest);
}

void OwnRecord::SetTcpPort(uint16_t port) { SetField(content_.tcp_port, port); }

void OwnRecord::SetCertificate(const Certificate& certificate) {
  setup_keys_.SetCertificate(certificate);
  ScheduleSigning();
}

bool OwnRecord::IsCloned() const {
  return conflict_count_ >= kMinCloneConflictCount &&
         context_.GetNow() < conflict_time_ + kConflictLifetime;
}

void OwnRecord::HandleForeignRecord(const MemberRecord& foreign) {
  if (foreign.GetCertificate().key == record_->GetCertificate().key && !signing_timer_.IsArmed()) {
    conflict_count_ =
        context_.GetNow() < conflict_time_ + kConflictLifetime ? conflict_count_ + 1 : 1;
    conflict_time_ = context_.GetNow();
  }
  ScheduleSigning();
}

void OwnRecord::ScheduleSigning() {
  if (record_) {
    unsigned_change_time_ = std::min(unsigned_change_time_, context_.GetNow());
    signing_timer_.ArmNoLaterThan(std::max(context_.GetNow(), next_signing_time_));
  }
}

void OwnRecord::Sign() {
  if (const MemberRecordPtr stored = context_.members.FindRecord(context_.self)) {
    content_.version = std::max(content_.version, stored->version);
  }
  ++content_.version;
  unsigned_change_time_ = kDistantFuture;
  content_.setup_key = setup_keys_.GetCurrentKey().GetPublicKey();
  content_.next_setup_key = setup_keys_.GetNextKey().GetPublicKey();
  record_ = MemberRecord::Sign(setup_keys_.GetIdentity(), content_);
  // Insertion fails if this node is revoked, and then no peer accepts the record either.
  if (context_.members.InsertRecord(record_).value_or(false)) {
    change_callback_();
  }
}

void OwnRecord::RotateKeysIfDue() {
  if (setup_keys_.GetRotationDeadline() <= context_.GetNow()) {
    setup_keys_.RotateKeys(context_.GetNow());
    Sign();
  }
  rotation_timer_.ArmAfter(context_.DrawInterval(kRotationCheckInterval));
}

}  // namespace vantage
