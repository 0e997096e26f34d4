#include "io/windows/pipe.h"

#include <algorithm>
#include <limits>
#include <map>
#include <utility>

namespace vantage {
namespace {

constexpr size_t kMaxOperationSize = 128 << 10;

struct PipeTable {
  std::mutex mutex;
  std::map<int, std::shared_ptr<Pipe>> pipes;
  int last_descriptor = static_cast<int>(DescriptorKind::kPipe);
};

// Never destroyed, because a static object may own a pipe.
PipeTable& GetPipeTable() {
  static auto* const kTable = new PipeTable;
  return *kTable;
}

}  // namespace

Descriptor Pipe::Register(Descriptor handle, InstanceFactory create_instance) {
  return BindCompletions(handle) ? RegisterBound(std::move(handle), std::move(create_instance))
                                 : Descriptor();
}

// Without a completion port, the end of a thread would cancel the operations that it started.
bool Pipe::BindCompletions(const Descriptor& handle) {
  return handle.IsOpen() &&
         CheckWin32Call(BindIoCompletionCallback(ToHandle(handle), HandleCompletion, 0)) &&
         CheckWin32Call(SetFileCompletionNotificationModes(ToHandle(handle),
                                                           FILE_SKIP_COMPLETION_PORT_ON_SUCCESS));
}

Descriptor Pipe::RegisterBound(Descriptor handle, InstanceFactory create_instance) {
  const auto pipe = std::make_shared<Pipe>(std::move(handle), std::move(create_instance));
  PipeTable& table = GetPipeTable();
  const std::scoped_lock lock(table.mutex, pipe->mutex_);
  pipe->StartInput();
  do {
    table.last_descriptor =
        static_cast<int>((table.last_descriptor + int64_t{kDescriptorKindMask + 1}) &
                         std::numeric_limits<int>::max());
  } while (!table.pipes.try_emplace(table.last_descriptor, pipe).second);
  return Descriptor(table.last_descriptor);
}

std::shared_ptr<Pipe> Pipe::Find(int descriptor) {
  if (GetDescriptorKind(descriptor) != DescriptorKind::kPipe) {
    return nullptr;
  }
  const std::scoped_lock lock(GetPipeTable().mutex);
  return GetPipeTable().pipes.at(descriptor);
}

void Pipe::Unregister(int descriptor) {
  Find(descriptor)->Close();
  const std::scoped_lock lock(GetPipeTable().mutex);
  GetPipeTable().pipes.erase(descriptor);
}

Pipe::Pipe(Descriptor handle, InstanceFactory create_instance)
    : create_instance_(std::move(create_instance)), handle_(std::move(handle)) {}

// The next instance exists before this one can close, so no other process can take the name.
Descriptor Pipe::Accept() {
  std::unique_lock lock(mutex_);
  if (input_.owner) {
    errno = EAGAIN;
    return {};
  }
  Descriptor instance = create_instance_();
  if (!BindCompletions(instance)) {
    return {};
  }
  std::swap(handle_, instance);
  StartInput();
  lock.unlock();
  return RegisterBound(std::move(instance), {});
}

ssize_t Pipe::Receive(MutableByteView buffer) {
  const std::scoped_lock lock(mutex_);
  if (!handle_.IsOpen()) {
    return 0;
  }
  size_t total_size = 0;
  while (!input_.owner && !input_.has_failed && total_size < buffer.size()) {
    const size_t size = std::min(buffer.size() - total_size, input_.end - input_.begin);
    std::copy_n(&input_.buffer[input_.begin], size, &buffer[total_size]);
    input_.begin += size;
    total_size += size;
    if (input_.begin == input_.end) {
      StartInput();
    }
  }
  return total_size == 0 && input_.owner ? SetErrorNumber(WSAEWOULDBLOCK)
                                         : static_cast<ssize_t>(total_size);
}

ssize_t Pipe::Send(ByteView data) {
  const std::scoped_lock lock(mutex_);
  if (handle_.IsOpen() && !output_.owner && !output_.has_failed && output_.end == 0) {
    output_.buffer.assign(data.begin(), data.begin() + std::min(data.size(), kMaxOperationSize));
    output_.Prepare(shared_from_this());
    output_.RecordStart(WriteFile(ToHandle(handle_), output_.buffer.data(), output_.buffer.size(),
                                  nullptr, &output_));
  }
  if (!handle_.IsOpen() || output_.has_failed) {
    return SetErrorNumber(WSAECONNRESET);
  }
  return output_.owner ? SetErrorNumber(WSAEWOULDBLOCK)
                       : static_cast<ssize_t>(std::exchange(output_.end, 0));
}

// The other end can still read what has been sent.
void Pipe::Close() {
  const std::scoped_lock lock(mutex_);
  if (const Descriptor handle = std::move(handle_); handle.IsOpen()) {
    CancelIoEx(ToHandle(handle), nullptr);
  }
  NotifyObservers();
}

bool Pipe::ImpersonateClient() {
  const std::scoped_lock lock(mutex_);
  return handle_.IsOpen() && CheckWin32Call(ImpersonateNamedPipeClient(ToHandle(handle_)));
}

SocketEvents Pipe::GetEvents() {
  const std::scoped_lock lock(mutex_);
  return {.is_readable = !handle_.IsOpen() || !input_.owner,
          .is_writable = !handle_.IsOpen() || !output_.owner};
}

void Pipe::AddObserver(HANDLE event) {
  const std::scoped_lock lock(mutex_);
  observers_.push_back(event);
}

void Pipe::RemoveObserver(HANDLE event) {
  const std::scoped_lock lock(mutex_);
  std::erase(observers_, event);
}

void Pipe::StartInput() {
  input_.Prepare(shared_from_this());
  if (create_instance_) {
    // It also fails if a client has come already.
    input_.RecordStart(ConnectNamedPipe(ToHandle(handle_), &input_));
    return;
  }
  input_.buffer.resize(kMaxOperationSize);
  input_.RecordStart(
      ReadFile(ToHandle(handle_), input_.buffer.data(), input_.buffer.size(), nullptr, &input_));
}

void Pipe::Operation::Prepare(std::shared_ptr<Pipe> pipe) {
  static_cast<OVERLAPPED&>(*this) = {};
  owner = std::move(pipe);
  begin = end = 0;
}

void Pipe::Operation::RecordStart(BOOL has_completed) {
  if (has_completed != FALSE || GetLastError() != ERROR_IO_PENDING) {
    owner = nullptr;
    has_failed = has_completed == FALSE;
    end = has_failed ? 0 : InternalHigh;
  }
}

void CALLBACK Pipe::HandleCompletion(DWORD error, DWORD size, OVERLAPPED* overlapped) {
  auto& operation = static_cast<Operation&>(*overlapped);
  const std::shared_ptr<Pipe> pipe = operation.owner;
  const std::scoped_lock lock(pipe->mutex_);
  operation.owner = nullptr;
  operation.end = size;
  operation.has_failed = error != ERROR_SUCCESS;
  pipe->NotifyObservers();
}

void Pipe::NotifyObservers() { std::ranges::for_each(observers_, SetEvent); }

}  // namespace vantage
