#include "transfer/record_age.h"

#include <algorithm>
#include <charconv>
#include <vector>

#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr std::string_view kCheckpointPrefix = "age";
// Each boot has its own, because several machines can use one directory at the same time.
constexpr size_t kMaxCheckpointCount = 4;
// No sweep follows a download, so most boots see it once or never. The first checkpoint of a boot
// therefore counts the uptime before it. The limit is for a disk that has come from another
// machine.
constexpr uint64_t kMaxUnobservedTimeMs = 24h / 1ms;
// 140 years. The sum of two such times fits a Duration.
constexpr uint64_t kMaxTimeMs = uint64_t{1} << 42;

Result<std::vector<AgeCheckpoint>> ListCheckpoints(const Directory& directory) {
  ASSIGN_OR_RETURN(const auto children, directory.ListChildren());
  std::vector<AgeCheckpoint> checkpoints;
  for (const DirectoryEntry& child : children) {
    if (const auto checkpoint = AgeCheckpoint::Parse(child.name)) {
      checkpoints.push_back(*checkpoint);
    }
  }
  return checkpoints;
}

AgeCheckpoint ComputeCheckpoint(const TransactionRecord& record,
                                std::vector<AgeCheckpoint> checkpoints, UptimeReading now) {
  AgeCheckpoint current{record.write_uptime.milliseconds, 0, now};
  checkpoints.push_back({current.record_key, 0, record.write_uptime});
  for (const auto& [record_key, age_ms, uptime] : checkpoints) {
    if (record_key == current.record_key) {
      const bool is_earlier_in_boot =
          uptime.boot_key == now.boot_key && uptime.milliseconds <= now.milliseconds;
      current.age_ms =
          std::max(current.age_ms,
                   age_ms + (is_earlier_in_boot ? now.milliseconds - uptime.milliseconds : 0));
    }
  }
  if (!record.is_upload && !record.lock_scope.empty() &&
      std::ranges::none_of(checkpoints, [&](const AgeCheckpoint& checkpoint) {
        return checkpoint.record_key == current.record_key &&
               checkpoint.uptime.boot_key == now.boot_key;
      })) {
    current.age_ms += std::min(now.milliseconds, kMaxUnobservedTimeMs);
  }
  current.age_ms = std::min(current.age_ms, kMaxTimeMs);
  return current;
}

}  // namespace

UptimeReading ReadUptime(FileSystem& file_system) {
  return {ComputeFingerprint(AsBytes(file_system.GetBootId())),
          static_cast<uint64_t>(file_system.GetUptime() / 1ms)};
}

std::optional<AgeCheckpoint> AgeCheckpoint::Parse(std::string_view name) {
  if (!name.starts_with(kCheckpointPrefix)) {
    return std::nullopt;
  }
  AgeCheckpoint checkpoint;
  const char* position = name.data() + kCheckpointPrefix.size();
  const char* end = name.data() + name.size();
  for (uint64_t* field : {&checkpoint.record_key, &checkpoint.age_ms, &checkpoint.uptime.boot_key,
                          &checkpoint.uptime.milliseconds}) {
    position = position == end ? end : std::from_chars(position + 1, end, *field).ptr;
  }
  return checkpoint.age_ms <= kMaxTimeMs && checkpoint.ToString() == name
             ? std::optional(checkpoint)
             : std::nullopt;
}

std::string AgeCheckpoint::ToString() const {
  return fmt::format("{}-{}-{}-{}-{}", kCheckpointPrefix, record_key, age_ms, uptime.boot_key,
                     uptime.milliseconds);
}

Result<Duration> ComputeRecordAge(FileSystem& file_system, const Directory& directory,
                                  const TransactionRecord& record) {
  ASSIGN_OR_RETURN(const auto checkpoints, ListCheckpoints(directory));
  return std::chrono::milliseconds(
      ComputeCheckpoint(record, checkpoints, ReadUptime(file_system)).age_ms);
}

Result<> SaveRecordAge(FileSystem& file_system, const Directory& directory,
                       const TransactionRecord& record) {
  ASSIGN_OR_RETURN(const auto checkpoints, ListCheckpoints(directory));
  const AgeCheckpoint current = ComputeCheckpoint(record, checkpoints, ReadUptime(file_system));
  auto replaced = std::ranges::find_if(checkpoints, [&](const AgeCheckpoint& checkpoint) {
    return checkpoint.record_key != current.record_key ||
           checkpoint.uptime.boot_key == current.uptime.boot_key;
  });
  if (replaced == checkpoints.end() && checkpoints.size() >= kMaxCheckpointCount) {
    replaced = std::ranges::min_element(checkpoints, {}, &AgeCheckpoint::age_ms);
  }
  return replaced != checkpoints.end()
             ? directory.Rename(replaced->ToString(), directory, current.ToString(),
                                RenameMode::kReplace)
             : directory.OpenFile(current.ToString(), OpenMode::kCreate).map([](const auto&) {});
}

}  // namespace vantage::transfer
