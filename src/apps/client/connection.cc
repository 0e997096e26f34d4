#include "client/connection.h"

#include <unordered_set>

#include "io/fork_handlers.h"
#include "io/local_socket.h"

namespace vantage::client {
namespace {

using local_protocol::AppendFrame;
using local_protocol::Frame;
using local_protocol::FrameType;

constexpr size_t kSocketBufferSize = size_t{256} << 10;
// Expires only if the daemon is paused.
constexpr std::chrono::seconds kDrainTimeout{10};
// Another thread may send the awaited frames and fill the socket again, which ends no wait.
constexpr std::chrono::milliseconds kDrainPollInterval{2};

struct ConnectionRegistry {
  std::mutex mutex;
  std::unordered_set<Connection*> connections;
};

// Never destroyed, because a static object may own a client.
ConnectionRegistry& GetRegistry() {
  static auto* registry = new ConnectionRegistry;
  return *registry;
}

}  // namespace

void Channel::Fail(uint8_t failed_operations, const Error& error) {
  const auto latch = [&](uint8_t operation, std::optional<Error>& latched_error) {
    if ((failed_operations & operation) != 0 && !latched_error) {
      latched_error = error;
    }
  };
  latch(local_protocol::kReadFailed, read_error);
  latch(local_protocol::kWriteFailed, write_error);
  latch(local_protocol::kWaitCommittedFailed, wait_committed_error);
}

Result<std::shared_ptr<Connection>> Connection::Open(const std::filesystem::path& socket_path) {
  Descriptor wakeup = CreateWakeupEvent();
  if (!wakeup.IsOpen()) {
    return MakeSystemError("cannot create an event", errno);
  }
  try {
    return ConnectLocalSocket(socket_path).map([&](Descriptor socket) {
      return std::make_shared<Connection>(std::move(socket), std::move(wakeup));
    });
  } catch (const std::system_error& error) {
    return MakeError(ErrorCode::kOverloaded, "cannot start the I/O thread: {}", error.what());
  }
}

Connection::Connection(Descriptor socket, Descriptor wakeup)
    : socket_(std::move(socket)),
      wakeup_(std::move(wakeup)),
      output_(kSocketBufferSize),
      decoder_(local_protocol::kMaxResponsePayloadSize) {
  Bytes hello;
  ByteWriter writer(hello);
  writer.WriteU32(local_protocol::kMagic);
  writer.WriteU16(local_protocol::kVersion);
  AppendFrame({FrameType::kHello, local_protocol::kConnectionChannel, hello}, output_);
  static std::once_flag fork_handler_flag;
  std::call_once(fork_handler_flag, RegisterForkHandlers);
  const std::lock_guard registry_lock(GetRegistry().mutex);
  io_thread_ = std::thread(&Connection::RunIoThread, this);
  GetRegistry().connections.insert(this);
}

Connection::~Connection() {
  {
    Lock lock = AcquireLock();
    std::ignore = DrainOutput(lock);
  }
  if (io_thread_.joinable()) {
    ShutdownSocket(socket_.Get());
    io_thread_.join();
  }
  const std::lock_guard registry_lock(GetRegistry().mutex);
  GetRegistry().connections.erase(this);
}

void Connection::RegisterForkHandlers() {
  static constexpr auto kLockAll = [] {
    GetRegistry().mutex.lock();
    for (Connection* connection : GetRegistry().connections) {
      connection->mutex_.lock();
    }
  };
  static constexpr auto kUnlockAll = [] {
    for (Connection* connection : GetRegistry().connections) {
      connection->mutex_.unlock();
    }
    GetRegistry().mutex.unlock();
  };
  AddForkHandlers(kLockAll, kUnlockAll, [] {
    for (Connection* connection : GetRegistry().connections) {
      connection->CloseAfterFork();
    }
    kUnlockAll();
  });
}

void Connection::CloseAfterFork() {
  FailAllChannels(
      {ErrorCode::kReset, "the client belongs to the parent process; open a new one after fork()"});
  // The parent's other threads do not exist here, so the objects that refer to them start anew.
  std::construct_at(&io_thread_);
  for (const auto& [id, channel] : channels_) {
    std::construct_at(&channel->changed);
    channel->received.Clear();
    channel->has_received_end = false;
  }
  socket_ = {};
  wakeup_ = {};
}

Result<std::shared_ptr<Channel>> Connection::OpenChannel(FrameType type, ByteView payload) {
  if (error_) {
    return MakeError(error_->code == ErrorCode::kReset ? ErrorCode::kUnreachable : error_->code,
                     "{}", error_->message);
  }
  if (payload.size() > local_protocol::kMaxRequestPayloadSize) {
    return MakeError(ErrorCode::kInvalidArgument, "request is too large: size={}, max_size={}",
                     payload.size(), local_protocol::kMaxRequestPayloadSize);
  }
  auto channel = std::make_shared<Channel>();
  channel->id = std::exchange(next_channel_id_, next_channel_id_ + 2);
  channels_.emplace(channel->id, channel);
  QueueFrame(type, *channel, payload);
  return channel;
}

void Connection::QueueFrame(FrameType type, const Channel& channel, ByteView payload) {
  if (!error_ && !channel.is_released) {
    AppendFrame({type, channel.id, payload}, output_);
  }
}

void Connection::ReleaseChannel(Channel& channel, FrameType type, ByteView payload) {
  // The daemon refuses a listener's backlog when the listener closes.
  for (const std::shared_ptr<Channel>& stream : std::exchange(channel.backlog, {})) {
    channels_.erase(stream->id);
  }
  QueueFrame(type, channel, payload);
  channel.is_released = true;
  channel.received.Clear();
  channel.has_received_end = false;
  channel.Fail(local_protocol::kAllFailed,
               {ErrorCode::kInvalidArgument, "the stream or listener is closed", true});
  channel.changed.notify_all();
  channels_.erase(channel.id);
}

void Connection::Flush() {
  if (is_output_blocked_) {
    return;
  }
  SendOutput();
  if (!output_.IsEmpty()) {
    is_output_blocked_ = true;
    last_send_time_ = std::chrono::steady_clock::now();
    SignalWakeupEvent(wakeup_);
  }
}

Result<> Connection::DrainOutput(Lock& lock) {
  const uint64_t target_size = sent_size_ + output_.GetSize();
  SendOutput();
  while (sent_size_ < target_size && !error_) {
    if (std::chrono::steady_clock::now() >= last_send_time_ + kDrainTimeout) {
      return tl::unexpected(
          Error{ErrorCode::kTimeout,
                fmt::format("the local daemon is not reading: unsent_bytes={}, timeout_s={}",
                            target_size - sent_size_, kDrainTimeout.count()),
                /*peer_may_have_data=*/true});
    }
    // This thread sends, because the I/O thread may be inside an event callback.
    lock.unlock();
    WaitForSocket(socket_.Get(), {.is_writable = true}, kDrainPollInterval);
    lock.lock();
    SendOutput();
  }
  return {};
}

Result<> Connection::CloseStream(Channel& channel, Lock& lock) {
  const bool depends_on_close =
      !channel.is_released &&
      channel.write_offset > std::max(channel.answered_offset, channel.peer_commit_offset);
  ReleaseChannel(channel, FrameType::kClose);
  const uint64_t required_size = error_ ? UINT64_MAX : sent_size_ + output_.GetSize();
  Flush();
  return DrainOutput(lock).and_then([&]() -> Result<> {
    if (depends_on_close && required_size > std::min(sent_size_, final_size_)) {
      return tl::unexpected(Error{ErrorCode::kReset,
                                  "the connection to the local daemon was lost before the close",
                                  /*peer_may_have_data=*/true});
    }
    return {};
  });
}

void Connection::SendOutput() {
  const size_t queued_size = output_.GetSize();
  if (!SendQueuedBytes(socket_.Get(), output_)) {
    final_size_ = std::min(final_size_, sent_size_);
  }
  if (output_.GetSize() != queued_size) {
    sent_size_ += queued_size - output_.GetSize();
    last_send_time_ = std::chrono::steady_clock::now();
  }
}

void Connection::RunIoThread() {
  Bytes buffer(kSocketBufferSize);
  Result<> status;
  while (status) {
    SocketEvents awaited{.is_readable = true};
    if (const Lock lock = AcquireLock(); is_output_blocked_) {
      SendOutput();
      is_output_blocked_ = !output_.IsEmpty();
      awaited.is_writable = is_output_blocked_;
    }
    if (WaitForSocket(socket_.Get(), awaited, /*timeout=*/std::nullopt, wakeup_).is_readable) {
      status = ReceiveFrames(buffer);
    }
    if (!status) {
      const Lock lock = AcquireLock();
      FailAllChannels(status.error());
    }
    NotifyChangedChannels();
  }
}

Result<> Connection::ReceiveFrames(MutableByteView buffer) {
  const ssize_t size = ReceiveBytes(socket_.Get(), buffer.data(), buffer.size());
  if (size < 0 && errno == EAGAIN) {
    return {};
  }
  if (size <= 0) {
    return MakeError(ErrorCode::kReset, "the connection to the local daemon was lost");
  }
  const Lock lock = AcquireLock();
  return decoder_.Decode(buffer.first(size),
                         [this](const Frame& frame) { return HandleFrame(frame); });
}

Result<> Connection::HandleFrame(const Frame& frame) {
  ByteReader reader(frame.payload);
  if (frame.channel == local_protocol::kConnectionChannel && frame.type == FrameType::kFailure) {
    reader.ReadU8();
    return tl::unexpected(local_protocol::ReadError(reader));
  }
  const auto entry = channels_.find(frame.channel);
  if (entry == channels_.end()) {
    return {};  // The frame crossed the channel's release.
  }
  if (changed_channels_.empty() || changed_channels_.back() != entry->second) {
    changed_channels_.push_back(entry->second);
  }
  Channel& channel = *entry->second;
  switch (frame.type) {
    case FrameType::kResult:
      channel.result = AsText(reader.ReadRemaining());
      break;
    case FrameType::kIncoming:
      AddIncomingStream(channel, reader);
      break;
    case FrameType::kData:
      channel.received.Append(reader.ReadRemaining());
      break;
    case FrameType::kEnd:
      channel.has_received_end = true;
      // An opener's end, which even IDs receive, says nothing about the reply.
      channel.answered_offset = channel.id % 2 == 1 ? channel.write_offset : 0;
      break;
    case FrameType::kCredit:
      channel.write_credit += reader.ReadU64();
      break;
    case FrameType::kCommit:
      channel.peer_commit_offset = reader.ReadU64();
      break;
    case FrameType::kFailure: {
      const uint8_t failed_operations = reader.ReadU8();
      channel.Fail(failed_operations, local_protocol::ReadError(reader));
      break;
    }
    default:
      reader.Invalidate();
  }
  return reader.IsComplete() ? Result<>() : MakeFrameError(frame);
}

void Connection::AddIncomingStream(Channel& listener, ByteReader& reader) {
  auto stream = std::make_shared<Channel>();
  stream->id = reader.ReadU64();
  stream->peer.name = reader.ReadText();
  stream->peer.groups = local_protocol::ReadTextList(reader);
  channels_.emplace(stream->id, stream);
  listener.backlog.push_back(std::move(stream));
}

void Connection::FailAllChannels(Error error) {
  // A daemon that has too many clients reads no frame of this one.
  error.peer_may_have_data = error.code != ErrorCode::kOverloaded;
  for (const auto& [id, channel] : channels_) {
    channel->Fail(local_protocol::kAllFailed, error);
    changed_channels_.push_back(channel);
  }
  error_ = std::move(error);
  output_.Clear();
  is_output_blocked_ = false;
}

void Connection::NotifyChangedChannels() {
  for (const std::shared_ptr<Channel>& channel : changed_channels_) {
    Lock lock = AcquireLock();
    const auto callback = channel->is_released ? nullptr : channel->event_callback;
    lock.unlock();
    channel->changed.notify_all();
    if (callback) {
      (*callback)();
    }
  }
  changed_channels_.clear();
}

}  // namespace vantage::client
