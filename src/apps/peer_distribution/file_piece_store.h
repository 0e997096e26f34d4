#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "io/event_loop.h"
#include "swarm/piece_server.h"
#include "transfer/piece_layout.h"
#include "transfer/thread_pool.h"

namespace vantage {

// Lets a thread post to an event loop that it may outlive, as when a file system has stalled.
class LoopMailbox {
 public:
  explicit LoopMailbox(EventLoop& loop) : loop_(&loop) {}

  // After Close(), discards `task` and returns false.
  bool Post(EventLoop::Task task);
  void Close();

 private:
  std::mutex mutex_;
  EventLoop* loop_;
};

// Files that a command has opened for the daemon, by PieceChunk::file_index. Thread-safe.
class PassedFiles {
 public:
  // Returns the file that it replaces, or null.
  transfer::FilePointer AddFile(uint32_t index, transfer::FilePointer file);
  Result<transfer::FilePointer> FindFile(uint32_t index) const;
  size_t GetFileCount() const;
  // Holds no lock while `visit` runs.
  void VisitFiles(
      const std::function<void(uint32_t index, const transfer::File& file)>& visit) const;
  // Frees their disk space. May block.
  void CloseDeletedFiles();

 private:
  mutable std::mutex mutex_;
  std::map<uint32_t, transfer::FilePointer> files_;
};

// Reads and verifies pieces on threads of its own. No method blocks, the destructor included.
class FilePieceStore final : public swarm::PieceStore {
 public:
  FilePieceStore(std::shared_ptr<LoopMailbox> mailbox, transfer::PieceLayout layout,
                 transfer::PieceLayout::FileOpener open_file);
  FilePieceStore(const FilePieceStore&) = delete;
  FilePieceStore& operator=(const FilePieceStore&) = delete;
  ~FilePieceStore() override;

  void ReadPiece(swarm::PieceIndex index, Bytes selection, Callback callback) override;
  const transfer::PieceLayout& GetLayout() const { return state_->layout; }
  uint64_t GetReadCount() const { return read_count_; }

 private:
  struct State {
    std::shared_ptr<LoopMailbox> mailbox;
    transfer::PieceLayout layout;
    transfer::PieceLayout::FileOpener open_file;
    // Last, so that its tasks end first.
    transfer::ThreadPool pool;
  };

  std::unique_ptr<State> state_;
  uint64_t read_count_ = 0;
};

// Runs and destroys `task` on another thread, which nothing waits for. At the thread limit, `task`
// waits for the thread of an earlier or a later one.
void RunDetached(std::function<void()> task);

}  // namespace vantage
