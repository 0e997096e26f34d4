#include "transactions/simulation.h"

#include <algorithm>
#include <semaphore>
#include <thread>

#include "transfer/file_operations.h"
#include "transfer/history.h"
#include "transfer/marker.h"
#include "transfer/result_macros.h"
#include "transfer/transaction_directory.h"

namespace vantage::transfer {
namespace {

constexpr int kMaxAttemptCount = 100;
constexpr FileTime kSourceTime{1'000'000, 0};

uint16_t GetMode(const std::string& path, const std::string& content) {
  if (content != kDirectoryContent) {
    return 0644;
  }
  return GetFileName(path) == "readonly" ? 0555 : 0755;
}

// Every source has one time, and most of its files have one size, so stamps tell little.
Result<> FillManifest(const Tree& tree, const std::string& root_path, Manifest& manifest) {
  for (const auto& [path, content] : tree) {
    Entry entry{.path = GetRelativePath(path, root_path).value(),
                .type = EntryType::kDirectory,
                .mode = GetMode(path, content),
                .time_s = kSourceTime.seconds};
    if (content.starts_with(kSymlinkPrefix)) {
      entry.type = EntryType::kSymlink;
      entry.text = content.substr(kSymlinkPrefix.size());
    } else if (content != kDirectoryContent) {
      entry.type = EntryType::kFile;
      entry.size = content.size();
      entry.digest = ComputeSha256(AsBytes(content));
    }
    RETURN_IF_ERROR(manifest.PutEntry(entry));
  }
  return {};
}

Result<Sha256Digest> HashFile(const Directory& root, const std::string& path) {
  return ReadFile(root, path).map([](const Bytes& content) { return ComputeSha256(content); });
}

using Stamps = std::map<std::string, Snapshot>;

Result<> ReadEntry(MemoryFileSystem& file_system, const Directory& parent, const std::string& path,
                   Tree& tree, Stamps& stamps) {
  const std::string name = GetFileName(path);
  ASSIGN_OR_RETURN(const FileStatus status, parent.GetChildStatus(name));
  stamps[path] = Snapshot::FromStatus(status, parent.GetVolumeTraits());
  if (status.type == FileType::kSymlink) {
    return parent.ReadSymlink(name).map([&](const std::string& target) {
      tree[path] = fmt::format("{}{}", kSymlinkPrefix, target);
    });
  }
  if (status.type == FileType::kFile) {
    return ReadFile(parent, name).map([&](const Bytes& content) { tree[path] = AsText(content); });
  }
  tree[path] = kDirectoryContent;
  ASSIGN_OR_RETURN(const DirectoryPointer directory, parent.OpenDirectory(name));
  ASSIGN_OR_RETURN(auto children,
                   file_system.GetDisk().planted_fault == PlantedFault::kReadersIgnoreMarkers
                       ? AllowMissing(directory->ListChildren())
                       : ListSourceDirectory(file_system, *directory));
  if (!children) {
    tree.erase(path);
    stamps.erase(path);
    return tree.empty() ? MakePlaceholderError(file_system, *directory) : Result<>();
  }
  std::erase_if(*children, [](const DirectoryEntry& child) { return IsReservedName(child.name); });
  for (const DirectoryEntry& child : *children) {
    RETURN_IF_ERROR(ReadEntry(file_system, *directory, JoinPath(path, child.name), tree, stamps));
  }
  return {};
}

// Follows the sender's rules for reading one version.
Result<Tree> ReadTree(MemoryFileSystem& file_system, const Directory& root,
                      const std::string& path) {
  std::array<Tree, 2> trees;
  std::array<Stamps, 2> stamps;
  for (size_t index = 0; index < 2; ++index) {
    ASSIGN_OR_RETURN(const DirectoryPointer parent, root.OpenDirectory(GetParentPath(path)));
    RETURN_IF_ERROR(ReadEntry(file_system, *parent, path, trees[index], stamps[index]));
    if (trees[index].at(path) == kDirectoryContent) {
      ASSIGN_OR_RETURN(const DirectoryPointer directory, root.OpenDirectory(path));
      RETURN_IF_ERROR(CheckEnclosingTrees(file_system, *directory));
    }
  }
  return stamps[0] == stamps[1] ? Result<Tree>(trees[0])
                                : MakeError(ErrorCode::kIo, "the source has changed");
}

Result<> StageFile(Transaction& transaction, const Entry& entry, Client& client) {
  const Request& request = client.operation.request;
  const std::string& content = request.source.at(JoinPath(request.path, entry.path));
  ASSIGN_OR_RETURN(const FilePointer file, transaction.OpenStagedFile(entry));
  Bytes partial_data(content.size() + 1);
  ASSIGN_OR_RETURN(const size_t size, file->Read(0, partial_data));
  if (AsText(partial_data).substr(0, size) != content) {
    RETURN_IF_ERROR(file->Truncate(0));
    Result<> result = file->Write(0, AsBytes(content));
    while (HasFileError(result, FileError::kNoSpace) && transaction.FreeSpace()) {
      result = file->Write(0, AsBytes(content));
    }
    RETURN_IF_ERROR(result);
    client.transferred_size += content.size();
  }
  return transaction.FinishStagedFile(entry, *file);
}

// Passes the turn among threads.
class Scheduler {
 public:
  Scheduler(MemoryDisk& disk, size_t thread_count) : disk_(disk), threads_(thread_count + 1) {
    threads_.back().wake_time = FileSystem::Time::max();
  }

  void WaitForTurn(size_t index) { threads_[index].turn.acquire(); }
  // The last index is that of the thread which waits for all others.
  void Sleep(size_t index, Duration duration) {
    threads_[index].wake_time = disk_.time + duration;
    PassTurn();
    WaitForTurn(index);
  }
  void Exit(size_t index) {
    threads_[index].has_exited = true;
    PassTurn();
  }
  void PassTurn() {
    Thread& next = *std::ranges::min_element(threads_, {}, [](const Thread& thread) {
      return std::pair(thread.has_exited, thread.wake_time);
    });
    disk_.time = &next == &threads_.back() ? disk_.time : std::max(disk_.time, next.wake_time);
    next.turn.release();
  }

 private:
  struct Thread {
    std::binary_semaphore turn{0};
    FileSystem::Time wake_time;
    bool has_exited = false;
  };

  MemoryDisk& disk_;
  std::vector<Thread> threads_;
};

}  // namespace

Result<TransactionOptions> MakeOptions(const Request& request, FileSystem& file_system) {
  ASSIGN_OR_RETURN(DirectoryPointer share, file_system.OpenRoot("", "", Confinement::kBeneath));
  TransactionOptions options{
      .file_system = file_system,
      .base = std::move(share),
      .path = request.path,
      .source_name = GetFileName(request.path),
      .is_tree = request.source.at(request.path) == kDirectoryContent,
      .deletes_extra_entries = request.deletes_extra_entries,
      .precondition = request.precondition,
      .retention = request.is_download ? std::nullopt : std::optional(kShareRetention),
      .member = "home",
      .hash_file = [](const Directory& root, const std::string& path, const auto&) {
        return HashFile(root, path);
      }};
  if (request.precondition == Precondition::kVersion) {
    Manifest manifest;
    RETURN_IF_ERROR(FillManifest(request.expected, request.path, manifest));
    ASSIGN_OR_RETURN(options.expected_version, manifest.ComputeVersion());
  }
  return options;
}

Tree AddDirectories(const Tree& files, const std::string& root_path) {
  Tree tree = files;
  for (const auto& [path, content] : files) {
    for (std::string parent = path; parent != root_path;) {
      parent = GetParentPath(parent);
      tree.emplace(parent, kDirectoryContent);
    }
  }
  return tree;
}

Result<> WriteExternally(FileSystem& file_system, const std::string& path,
                         const std::string& content) {
  ASSIGN_OR_RETURN(const auto parent,
                   file_system.OpenRoot(GetParentPath(path), "", Confinement::kNone));
  return WriteFile(*parent, GetFileName(path), AsBytes(content));
}

Simulation::Simulation(uint64_t seed, VolumeOptions volume, const Tree& initial)
    : disk_(seed, volume), initial_(initial) {
  std::map<std::string, NodePointer> nodes = {{"", disk_.root}};
  for (const auto& [path, content] : initial) {
    const NodePointer& parent = nodes.at(GetParentPath(path));
    const bool is_symlink = content.starts_with(kSymlinkPrefix);
    const FileType type = is_symlink ? FileType::kSymlink : FileType::kFile;
    const NodePointer node =
        disk_.CreateNode(*parent, content == kDirectoryContent ? FileType::kDirectory : type,
                         GetMode(path, content));
    if (content != kDirectoryContent) {
      node->data.content = content.substr(is_symlink ? kSymlinkPrefix.size() : 0);
    } else if (GetFileName(path) == "mount") {
      disk_.Mount(*node, volume);
    }
    node->data.status.size = node->data.content.size();
    node->data.status.modification_time = kSourceTime;
    node->durable_data = node->data;
    node->parent = parent;
    parent->children[GetFileName(path)] = nodes[path] = node;
  }
  StartProcess();
}

MemoryFileSystem& Simulation::StartProcess() { return processes_.emplace_back(disk_); }

Client& Simulation::AddClient(Request request) {
  return clients_.emplace_back(Client{.operation{.request = std::move(request)}});
}

const Operation& Simulation::Run(Request request) {
  Client& client = AddClient(std::move(request));
  RunClient(client);
  return client.operation;
}

void Simulation::RunClient(Client& client) {
  Operation& operation = client.operation;
  operation.start_time = operation.start_time == 0 ? ++logical_time_ : operation.start_time;
  MemoryFileSystem& process = StartProcess();
  process.on_sleep = client.on_sleep;
  if (client.on_call) {
    process.on_call = [&](bool is_write) { return client.on_call(process, is_write); };
  }
  std::unique_ptr<Transaction> transaction;
  Result<> result;
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    result = RunAttempt(client, process, transaction);
    if (result || result.error().code != ErrorCode::kOverloaded) {
      break;
    }
    operation.error = result.error().ToString();
    // The server keeps no object between the attempts of an upload.
    transaction = operation.request.is_download ? std::move(transaction) : nullptr;
    process.Sleep(200ms);
  }
  if (!result && transaction) {
    transaction->Abort();
  }
  transaction = nullptr;
  client.has_crashed = process.HasCrashed();
  const bool is_write = !operation.request.source.empty();
  if (client.has_crashed) {
    operation.error = "crashed";
    operation.outcome = is_write ? Outcome::kUnknown : Outcome::kFailed;
    return;
  }
  if (!result) {
    // A client that has lost an attempt's reply knows only what a successful resumption tells it.
    const bool is_unknown =
        result.error().code == ErrorCode::kOutcomeUnknown ||
        (is_write && !operation.error.empty() && result.error().code != ErrorCode::kConflict);
    operation.error = result.error().ToString();
    operation.outcome = is_unknown ? Outcome::kUnknown : Outcome::kFailed;
  } else {
    operation.outcome = Outcome::kSucceeded;
  }
  operation.end_time = ++logical_time_;
}

Result<> Simulation::RunAttempt(Client& client, MemoryFileSystem& process,
                                std::unique_ptr<Transaction>& transaction) {
  Operation& operation = client.operation;
  const Request& request = operation.request;
  if (request.source.empty()) {
    ASSIGN_OR_RETURN(const auto share, process.OpenRoot("", "", Confinement::kBeneath));
    return ReadTree(process, *share, request.path).map([&](Tree tree) {
      operation.read_result = std::move(tree);
    });
  }
  ASSIGN_OR_RETURN(TransactionOptions options, MakeOptions(request, process));
  if (client.transaction_id.empty() || (request.is_download && !transaction)) {
    ASSIGN_OR_RETURN(transaction, Transaction::Begin(std::move(options)));
    if (client.start_time) {
      transaction->ReportCommandAge(
          client.header_interval > 0s ? 0s : process.GetTime() - *client.start_time);
    }
    RETURN_IF_ERROR(transaction->Register(0755, [](const std::string&) { return Result<>(); }));
    client.transaction_id = transaction->GetId();
    operation.observation_time = ++logical_time_;
    if (client.start_time) {
      disk_.time += client.header_interval;
      transaction->ReportCommandAge(process.GetTime() - *client.start_time);
    }
  } else if (!transaction) {
    ASSIGN_OR_RETURN(transaction, Transaction::Resume(std::move(options), client.transaction_id));
  }
  if (request.has_unreadable_source) {
    return MakeError(ErrorCode::kIo, "the source is unreadable");
  }
  Manifest manifest;
  RETURN_IF_ERROR(FillManifest(request.source, request.path, manifest));
  while (!transaction->GetResult()) {
    std::vector<Entry> missing_files;
    RETURN_IF_ERROR(transaction->Plan(manifest, [&](const Entry& entry) {
      missing_files.push_back(entry);
      return Result<>();
    }));
    for (const Entry& entry : missing_files) {
      RETURN_IF_ERROR(StageFile(*transaction, entry, client));
    }
    RETURN_IF_ERROR(transaction->Commit());
  }
  client.summary = transaction->GetResult();
  return {};
}

void Simulation::RunConcurrently(const std::vector<Client*>& clients) {
  Scheduler scheduler(disk_, clients.size());
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < clients.size(); ++index) {
    Client& client = *clients[index];
    const auto inject_fault = client.on_call;
    client.on_sleep = [&, index](Duration duration) { scheduler.Sleep(index, duration); };
    client.on_call = [&, index, inject_fault](MemoryFileSystem& process, bool is_write) {
      // A suspension makes later transactions stop waiting, so that the commits overlap.
      const uint64_t draw = disk_.random() % (is_write ? 60 : 600);
      if (draw < 30) {
        scheduler.Sleep(index, draw == 0 ? 11s : disk_.random.DrawInterval(20ms, 1));
      }
      return inject_fault ? inject_fault(process, is_write) : Result<>();
    };
    threads.emplace_back([&, index] {
      scheduler.WaitForTurn(index);
      scheduler.Sleep(index, disk_.random.DrawInterval(
                                 client.operation.request.source.empty() ? 15s : 100ms, 1));
      RunClient(client);
      scheduler.Exit(index);
    });
  }
  scheduler.PassTurn();
  scheduler.WaitForTurn(clients.size());
  for (Client* client : clients) {
    client->on_call = nullptr;
    client->on_sleep = nullptr;
  }
}

void Simulation::LosePower() {
  disk_.LosePower();
  for (Client& client : clients_) {
    if (client.operation.request.source.empty()) {
      client.operation.outcome = Outcome::kFailed;
    }
  }
}

Tree Simulation::DumpTree(bool includes_reserved) const {
  Tree tree;
  VisitNodes(disk_.root, "", [&](const std::string& path, const MemoryNode& node) {
    const FileType type = node.data.status.type;
    if (!path.empty() && (includes_reserved || path.find(kReservedPrefix) == std::string::npos)) {
      tree[path] = type == FileType::kDirectory
                       ? kDirectoryContent
                       : fmt::format("{}{}", type == FileType::kSymlink ? kSymlinkPrefix : "",
                                     node.data.content);
    }
  });
  return tree;
}

Result<std::vector<Tree>> Simulation::ReadHistory() {
  MemoryFileSystem& process = StartProcess();
  ASSIGN_OR_RETURN(const auto share, process.OpenRoot("", "", Confinement::kBeneath));
  ASSIGN_OR_RETURN(const auto commits, ListHistory(process, *share, "", kShareRetention));
  std::vector<Tree> trees;
  for (const HistoryEntry& commit : commits) {
    const auto entry = OpenRetainedEntry(process, *share, commit.path, kShareRetention, commit.id);
    ASSIGN_OR_RETURN(trees.emplace_back(),
                     entry ? ReadTree(process, *entry->root, entry->path) : Tree());
  }
  return trees;
}

void Simulation::ReadDirectories() {
  disk_.time += kProgressTimeout + 1s;
  for (const auto& [path, content] : DumpTree()) {
    if (content == kDirectoryContent) {
      Run({.path = path});
    }
  }
}

std::string Simulation::CheckGuarantees(bool expects_retention) {
  const auto list_operations = [this] {
    std::vector<Operation> operations;
    std::ranges::transform(clients_, std::back_inserter(operations), &Client::operation);
    return operations;
  };
  for (const bool loses_power : {false, true}) {
    if (loses_power) {
      LosePower();
    }
    ReadDirectories();
    const std::vector<Operation> operations = list_operations();
    if (!IsLinearizable(initial_, operations)) {
      return "not linearizable\n" + DescribeHistory();
    }
    Result<std::vector<Tree>> accessible = ReadHistory();
    if (!accessible) {
      return fmt::format("no history: {}\n{}", accessible.error().message, DescribeHistory());
    }
    accessible->push_back(DumpTree());
    if (const auto lost = FindLostFile(initial_, operations, *accessible);
        lost && expects_retention) {
      return fmt::format("lost {}\n{}", *lost, DescribeHistory());
    }
  }
  return "";
}

std::string Simulation::CheckRepair(const Request& request) {
  const Operation& repair = Run(request);
  const Operation& read = Run({.path = request.path});
  if (repair.outcome != Outcome::kSucceeded || read.read_result != request.source) {
    return "not repaired\n" + DescribeHistory();
  }
  return "";
}

std::string Simulation::DescribeHistory() const {
  std::string text = fmt::format("initial {}\n", FormatTree(initial_));
  for (const Client& client : clients_) {
    const Operation& operation = client.operation;
    const bool is_read = operation.request.source.empty();
    text += fmt::format(
        "{}-{} {} {} precondition={} delete={} outcome={} {} {}\n", operation.start_time,
        static_cast<int64_t>(operation.end_time), is_read ? "read" : client.transaction_id,
        operation.request.path, static_cast<int>(operation.request.precondition),
        operation.request.deletes_extra_entries, static_cast<int>(operation.outcome),
        operation.error, FormatTree(is_read ? operation.read_result : operation.request.source));
  }
  for (const auto& [path, content] : DumpTree(/*includes_reserved=*/true)) {
    text += fmt::format("  {} {}\n", path, content.size() < 8 ? content : "");
  }
  return text;
}

}  // namespace vantage::transfer
