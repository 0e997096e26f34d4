#pragma once

// A file system in memory, for one thread at a time. It never follows a symlink.

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/random.h"
#include "file_system/file_system.h"

namespace vantage::transfer {

struct VolumeOptions {
  VolumeTraits traits{.is_native = true};
  bool ignores_case = false;
  bool supports_exchange = true;
};

// Defects that the simulation's checkers must detect.
enum class PlantedFault : uint8_t {
  kNone,
  kSyncHasNoEffect,
  kExchangeDestroysOldEntry,
  // A path through a lock reaches that lock after it has been revoked.
  kRevocationDoesNotFence,
  // Each process has locks under a name of its own.
  kLocksAreNotShared,
  kReadersIgnoreMarkers,
  kUptimeFollowsClock,
};

struct MemoryNode {
  // What a sync of a file makes durable.
  struct Data {
    FileStatus status;
    // Of a file or symlink.
    std::string content;
  };

  Data data;
  Data durable_data;
  VolumeOptions volume;
  // These three are for a directory.
  std::map<std::string, std::shared_ptr<MemoryNode>> children;
  std::weak_ptr<MemoryNode> parent;
  std::weak_ptr<const void> lock_holder;
  int lock_process = -1;
};
using NodePointer = std::shared_ptr<MemoryNode>;

// The state that all processes share.
class MemoryDisk {
 public:
  // Sets, or without `node` removes, one directory entry.
  struct Link {
    NodePointer directory;
    std::string name;
    NodePointer node;
  };

  MemoryDisk(uint64_t seed, VolumeOptions volume);

  NodePointer CreateNode(const MemoryNode& parent, FileType type, uint16_t mode);
  // Makes the empty directory `node` the root of another file system.
  void Mount(MemoryNode& node, VolumeOptions volume);
  // Applies `links` atomically.
  void ChangeLinks(std::vector<Link> links);
  void Sync(const NodePointer& node, SyncScope scope);
  // Loses a random part of what has not been synced. Each change of entries survives or not by
  // itself, unless it depends on an earlier one: a real journal keeps more order.
  void LosePower();
  // One byte for each entry, and the content of files.
  uint64_t ComputeUsedSize() const;
  // Also advances the clock, so that no two changes have one time.
  FileTime GetNextTime();

  const NodePointer root;
  SeededRandom random;
  FileSystem::Time time{std::chrono::hours(500'000)};
  FileSystem::Time boot_time = time;
  // Of the processes' wall clock.
  std::chrono::nanoseconds clock_offset{};
  uint64_t capacity = UINT64_MAX;
  PlantedFault planted_fault = PlantedFault::kNone;
  int boot_count = 0;
  int process_count = 0;
  std::set<int> dead_processes;

 private:
  struct Update {
    std::vector<Link> links;
    std::vector<NodePointer> old_nodes;
    bool is_durable = false;

    bool DependsOn(const Update& earlier) const;
  };

  // Makes the updates that `is_selected` selects durable, with those on which they depend.
  void Persist(const std::function<bool(const Update& update)>& is_selected);

  std::vector<Update> journal_;
  uint64_t inode_count_ = 1;
};

// One unprivileged process's view of a MemoryDisk. Its user owns every file.
class MemoryFileSystem final : public FileSystem {
 public:
  explicit MemoryFileSystem(MemoryDisk& disk) : disk_(disk), process_(disk.process_count++) {}

  Result<DirectoryPointer> OpenRoot(const std::string& path, std::string display_path,
                                    Confinement confinement) override;
  uint32_t GetUserId() const override { return 0; }
  std::string GetBootId() const override { return std::to_string(disk_.boot_count); }
  Time GetTime() override { return disk_.time + disk_.clock_offset; }
  std::chrono::nanoseconds GetUptime() override {
    const bool follows_clock = disk_.planted_fault == PlantedFault::kUptimeFollowsClock;
    return follows_clock ? GetTime().time_since_epoch() : disk_.time - disk_.boot_time;
  }
  void Sleep(std::chrono::nanoseconds duration) override;
  uint64_t DrawRandom() override { return disk_.random(); }

  // Every later call fails without effect, and its locks are released.
  void Crash() { disk_.dead_processes.insert(process_); }
  bool HasCrashed() const { return disk_.dead_processes.contains(process_); }
  MemoryDisk& GetDisk() const { return disk_; }
  int GetProcess() const { return process_; }
  // Starts each call of a handle.
  Result<> BeginCall(bool is_write);

  // Runs before each call. Its error fails that call.
  std::function<Result<>(bool is_write)> on_call;
  // Replaces the advance of the clock.
  std::function<void(std::chrono::nanoseconds duration)> on_sleep;

 private:
  MemoryDisk& disk_;
  const int process_;
};

// Visits `node` and everything in it, parents first.
void VisitNodes(const NodePointer& node, const std::string& path,
                const std::function<void(const std::string& path, MemoryNode& node)>& visit);

}  // namespace vantage::transfer
