#pragma once

// Runs the production transactions on a MemoryDisk, and records what their clients see.

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "transactions/history_checker.h"
#include "transactions/memory_file_system.h"

namespace vantage::transfer {

inline constexpr Duration kRetention = 7 * 24h;
inline const Retention kShareRetention{"share", kRetention};
// The distance between the calls that get a fault. The sanitizers make a run seven times as slow.
inline constexpr int kCallStride = VANTAGE_CALL_STRIDE;

Result<TransactionOptions> MakeOptions(const Request& request, FileSystem& file_system);

// One command. It retries as the client does, and its server's process may crash.
struct Client {
  Operation operation;
  // Applies to each process of this client.
  std::function<Result<>(MemoryFileSystem& process, bool is_write)> on_call;
  std::function<void(Duration duration)> on_sleep;
  // When the command started, if that was before its first attempt.
  std::optional<FileSystem::Time> start_time;
  // If not zero, the request shows no age, and the header with the age follows after this time.
  Duration header_interval{};
  std::string transaction_id;
  std::optional<Summary> summary;
  uint64_t transferred_size = 0;
  bool has_crashed = false;
};

class Simulation {
 public:
  // Directories named "readonly" have mode 0555, and those
  // named "mount" are mount points.
  Simulation(uint64_t seed, VolumeOptions volume, const Tree& initial);

  MemoryDisk& GetDisk() { return disk_; }
  // A process without faults, which is valid until a power loss.
  MemoryFileSystem& StartProcess();

  Client& AddClient(Request request);
  // Runs it until it has a result, or until its process crashes. A second call resumes an upload.
  void RunClient(Client& client);
  const Operation& Run(Request request);
  // Gives each client a thread, of which one runs at a time. The seed decides before each file
  // system call which runs next, and whether it is suspended for longer than any timeout.
  void RunConcurrently(const std::vector<Client*>& clients);
  bool HasObserved() const { return !clients_.back().transaction_id.empty(); }
  // Unconfirmed writes can vanish, so the reads so far no longer count.
  void LosePower();

  // These two bypass the interface, and omit reserved names unless `includes_reserved`.
  Tree DumpTree(bool includes_reserved = false) const;
  // Returns what `vantage history` and `get --before` deliver, newest first.
  Result<std::vector<Tree>> ReadHistory();

  // Reads every directory, also after a power loss, and returns the violated guarantees.
  std::string CheckGuarantees(bool expects_retention = true);
  // Runs `request`, which replaces the whole tree. Returns what is wrong afterwards.
  std::string CheckRepair(const Request& request);
  std::string DescribeHistory() const;

 private:
  Result<> RunAttempt(Client& client, MemoryFileSystem& process,
                      std::unique_ptr<Transaction>& transaction);
  void ReadDirectories();

  MemoryDisk disk_;
  const Tree initial_;
  std::deque<MemoryFileSystem> processes_;
  std::deque<Client> clients_;
  uint64_t logical_time_ = 0;
};

// Adds the directories above its entries, as far as `root_path`.
Tree AddDirectories(const Tree& files, const std::string& root_path = "tree");
// Replaces or creates a file as another program would, by a rename.
Result<> WriteExternally(FileSystem& file_system, const std::string& path,
                         const std::string& content);

}  // namespace vantage::transfer
