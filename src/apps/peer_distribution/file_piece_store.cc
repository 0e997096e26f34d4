#include "peer_distribution/file_piece_store.h"

namespace vantage {

bool LoopMailbox::Post(EventLoop::Task task) {
  const std::lock_guard lock(mutex_);
  if (loop_ != nullptr) {
    loop_->Post(std::move(task));
  }
  return loop_ != nullptr;
}

void LoopMailbox::Close() {
  const std::lock_guard lock(mutex_);
  loop_ = nullptr;
}

transfer::FilePointer PassedFiles::AddFile(uint32_t index, transfer::FilePointer file) {
  const std::lock_guard lock(mutex_);
  return std::exchange(files_[index], std::move(file));
}

Result<transfer::FilePointer> PassedFiles::FindFile(uint32_t index) const {
  const std::lock_guard lock(mutex_);
  const auto file = files_.find(index);
  if (file == files_.end()) {
    return MakeError(ErrorCode::kIo, "no descriptor has file_index={}", index);
  }
  return file->second;
}

size_t PassedFiles::GetFileCount() const {
  const std::lock_guard lock(mutex_);
  return files_.size();
}

void PassedFiles::VisitFiles(
    const std::function<void(uint32_t index, const transfer::File& file)>& visit) const {
  for (uint64_t index = 0; index <= UINT32_MAX; ++index) {
    std::unique_lock lock(mutex_);
    const auto entry = files_.lower_bound(static_cast<uint32_t>(index));
    if (entry == files_.end()) {
      return;
    }
    index = entry->first;
    const transfer::FilePointer file = entry->second;
    lock.unlock();
    visit(static_cast<uint32_t>(index), *file);
  }
}

void PassedFiles::CloseDeletedFiles() {
  VisitFiles([this](uint32_t index, const transfer::File& file) {
    if (const auto status = file.GetStatus(); !status || status->link_count == 0) {
      const std::lock_guard lock(mutex_);
      files_.erase(index);
    }
  });
}

FilePieceStore::FilePieceStore(std::shared_ptr<LoopMailbox> mailbox, transfer::PieceLayout layout,
                               transfer::PieceLayout::FileOpener open_file)
    : state_(new State{std::move(mailbox), std::move(layout), std::move(open_file)}) {}

FilePieceStore::~FilePieceStore() {
  RunDetached([state = std::shared_ptr(std::move(state_))] {});
}

void FilePieceStore::ReadPiece(swarm::PieceIndex index, Bytes selection, Callback callback) {
  const transfer::ThreadPool::Reservation reservation = state_->pool.ReserveThread();
  if (!reservation) {
    state_->mailbox->Post([callback = std::move(callback)] { callback(std::nullopt); });
    return;
  }
  ++read_count_;
  state_->pool.AddTask([&state = *state_, index, selection = std::move(selection),
                        callback = std::move(callback)] {
    state.mailbox->Post(
        [callback, payload = state.layout.ReadPiece(index, selection, state.open_file)]() mutable {
          callback(std::move(payload));
        });
  });
}

void RunDetached(std::function<void()> task) {
  // Never destroyed, because that would wait for tasks that a stalled file system blocks.
  static auto* const kPool = new transfer::ThreadPool(SIZE_MAX);
  kPool->AddTask(std::move(task));
}

}  // namespace vantage
