#include "mirror/scan_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/copy_detection.h"
#include "mirror/source_state.h"
#include "transfer/field_codec.h"

namespace vantage::transfer {
namespace {

Bytes EncodeTimes(uint64_t committed_time_ns, uint64_t restore_time_ns, uint64_t backup_time_ns) {
  constexpr uint8_t kFormatVersion = 1;
  return EncodeFields(
      kFormatVersion, committed_time_ns, restore_time_ns, backup_time_ns,
      ComputeFingerprint(EncodeFields(committed_time_ns, restore_time_ns, backup_time_ns)));
}

}  // namespace

ScanClock::ScanClock(std::filesystem::path path) : path_(std::move(path)) {
  const bool is_missing = IsMissingPath(path_);
  const TracedFile file = ReadTracedFile(path_, kMaxPathSize).value_or(TracedFile());
  ByteReader reader(file.content);
  reader.ReadU8();
  committed_time_ns_ = reader.ReadU64();
  restore_time_ns_ = reader.ReadU64();
  backup_time_ns_ = reader.ReadU64();
  const bool is_intact =
      file.content == EncodeTimes(committed_time_ns_, restore_time_ns_, backup_time_ns_);
  if (!is_intact || file.origin != FileOrigin::kOriginal) {
    backup_time_ns_ = is_intact ? committed_time_ns_ : 0;
    committed_time_ns_ = std::max(ReadWallClockNs(), is_intact ? committed_time_ns_ + 1 : 0);
    restore_time_ns_ = is_missing ? 0 : committed_time_ns_;
    StoreTimes();
  }
  reserved_time_ns_ = committed_time_ns_;
}

uint64_t ScanClock::ReserveTime() {
  const std::lock_guard lock(mutex_);
  return ++reserved_time_ns_;
}

void ScanClock::CommitTime(uint64_t time_ns) {
  const std::lock_guard lock(mutex_);
  if (time_ns > committed_time_ns_) {
    committed_time_ns_ = time_ns;
    reserved_time_ns_ = std::max(reserved_time_ns_, time_ns);
    StoreTimes();
  }
}

uint64_t ScanClock::GetCommittedTime() const {
  const std::lock_guard lock(mutex_);
  return committed_time_ns_;
}

void ScanClock::StoreTimes() const {
  // Mirrors still get the publications. After a restart, a changed one has the wall clock's time.
  if (const Result<> status = WriteTracedFile(
          path_, EncodeTimes(committed_time_ns_, restore_time_ns_, backup_time_ns_));
      !status) {
    spdlog::warn("cannot record a scan time: {}", status.error().message);
  }
}

}  // namespace vantage::transfer
