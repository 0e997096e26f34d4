#include "client/client.h"

#include <algorithm>

#include "client/connection.h"

namespace vantage::client {
namespace {

using local_protocol::FrameType;
using Lock = Connection::Lock;

static_assert(Client::kMaxEarlyDataSize == local_protocol::kWindowSize);
static_assert(local_protocol::kWindowSize <= local_protocol::kMaxRequestPayloadSize);

constexpr size_t kMaxResetReasonSize = 1024;

// The end of one call's timeout, which may span several waits.
class Deadline {
 public:
  explicit Deadline(Timeout timeout)
      : timeout_(timeout),
        time_(std::chrono::steady_clock::now() +
              std::min<Timeout>(timeout, std::chrono::years(100))) {}

  // Blocks until `is_ready()`. A state that is ready takes precedence over `error`.
  template <typename Predicate>
  Result<> WaitUntil(Lock& lock, Channel& channel, const std::optional<Error>& error,
                     Predicate is_ready) const {
    const auto can_return = [&] { return is_ready() || error; };
    if (!can_return() &&
        (timeout_.count() <= 0 || !channel.changed.wait_until(lock, time_, can_return))) {
      return tl::unexpected(
          Error{ErrorCode::kTimeout,
                fmt::format("the call timed out: timeout_ms={}", timeout_.count() / 1'000'000),
                /*peer_may_have_data=*/true});
    }
    return is_ready() ? Result<>() : tl::unexpected(*error);
  }

 private:
  Timeout timeout_;
  std::chrono::steady_clock::time_point time_;
};

// For a bad call on an existing stream, whose data may have arrived.
tl::unexpected<Error> MakeUsageError(std::string message) {
  return tl::unexpected(
      Error{ErrorCode::kInvalidArgument, std::move(message), /*peer_may_have_data=*/true});
}

// `data` must not exceed the channel's credit.
void QueueData(Connection& connection, Channel& channel, ByteView data) {
  if (!data.empty()) {
    connection.QueueFrame(FrameType::kData, channel, data);
    channel.write_credit -= data.size();
    channel.write_offset += data.size();
  }
}

void ReleaseAndFlush(Connection& connection, Channel& channel, FrameType type,
                     ByteView payload = {}) {
  // Declared first, so that its captures are destroyed after the lock is released.
  std::shared_ptr<std::function<void()>> callback;
  const Lock lock = connection.AcquireLock();
  callback.swap(channel.event_callback);
  connection.ReleaseChannel(channel, type, payload);
  connection.Flush();
}

void SetCallback(Connection& connection, Channel& channel, std::function<void()> function) {
  auto callback = function ? std::make_shared<std::function<void()>>(std::move(function)) : nullptr;
  const Lock lock = connection.AcquireLock();
  callback.swap(channel.event_callback);
}

// Opens a channel and waits for its kResult frame. Releases the channel on failure.
Result<std::shared_ptr<Channel>> SendRequest(Connection& connection, FrameType type,
                                             ByteView payload, Timeout timeout) {
  Lock lock = connection.AcquireLock();
  Result<std::shared_ptr<Channel>> opened = connection.OpenChannel(type, payload);
  if (!opened) {
    return opened;
  }
  connection.Flush();
  Channel& channel = **opened;
  const Result<> status = Deadline(timeout).WaitUntil(lock, channel, channel.read_error,
                                                      [&] { return channel.result.has_value(); });
  lock.unlock();
  if (!status) {
    ReleaseAndFlush(connection, channel, FrameType::kClose);
    return tl::unexpected(status.error());
  }
  return opened;
}

}  // namespace

Stream::Stream(std::shared_ptr<Connection> connection, std::shared_ptr<Channel> channel)
    : connection_(std::move(connection)), channel_(std::move(channel)) {}

Stream& Stream::operator=(Stream&& other) noexcept {
  Stream previous(std::move(other));
  connection_.swap(previous.connection_);
  channel_.swap(previous.channel_);
  return *this;
}

Stream::~Stream() {
  if (!channel_) {
    return;
  }
  Lock lock = connection_->AcquireLock();
  const bool should_close = channel_->has_sent_end && !channel_->is_released;
  lock.unlock();
  if (should_close) {
    std::ignore = Close();
  } else {
    Reset();
  }
}

Result<size_t> Stream::Read(MutableByteView buffer, Timeout timeout) {
  if (buffer.empty()) {
    return MakeUsageError("the read buffer is empty");
  }
  Channel& channel = *channel_;
  Lock lock = connection_->AcquireLock();
  const Result<> status = Deadline(timeout).WaitUntil(lock, channel, channel.read_error, [&] {
    return !channel.received.IsEmpty() || channel.has_received_end;
  });
  if (!status) {
    return tl::unexpected(status.error());
  }
  const size_t size = std::min(buffer.size(), channel.received.GetSize());
  std::ranges::copy(channel.received.Peek().first(size), buffer.begin());
  channel.received.Consume(size);
  channel.read_offset += size;
  if (const uint64_t credit = channel.read_credit.AddConsumedBytes(size); credit != 0) {
    connection_->QueueFrame(FrameType::kCredit, channel, local_protocol::EncodeNumber(credit));
    connection_->Flush();
  }
  return size;
}

Result<> Stream::Write(ByteView data, Timeout timeout) {
  const Deadline deadline(timeout);
  Channel& channel = *channel_;
  Lock lock = connection_->AcquireLock();
  while (!data.empty()) {
    Result<> status = deadline.WaitUntil(lock, channel, channel.write_error, [&] {
      return channel.has_sent_end || (!channel.write_error && channel.write_credit != 0);
    });
    if (!status) {
      return status;
    }
    if (channel.has_sent_end) {
      return MakeUsageError("write after ShutdownWrite()");
    }
    const size_t size = std::min(data.size(), channel.write_credit);
    QueueData(*connection_, channel, data.first(size));
    connection_->Flush();
    data = data.subspan(size);
  }
  return {};
}

void Stream::ShutdownWrite() {
  const Lock lock = connection_->AcquireLock();
  if (!std::exchange(channel_->has_sent_end, true)) {
    connection_->QueueFrame(FrameType::kEnd, *channel_);
    connection_->Flush();
    channel_->changed.notify_all();
  }
}

Result<> Stream::Commit(uint64_t offset) {
  const Lock lock = connection_->AcquireLock();
  if (offset > channel_->read_offset) {
    return MakeUsageError(fmt::format("cannot commit unread data: offset={}, read_offset={}",
                                      offset, channel_->read_offset));
  }
  if (channel_->read_error) {
    return tl::unexpected(*channel_->read_error);
  }
  connection_->QueueFrame(FrameType::kCommit, *channel_, local_protocol::EncodeNumber(offset));
  connection_->Flush();
  return {};
}

Result<> Stream::WaitCommitted(uint64_t offset, Timeout timeout) {
  Lock lock = connection_->AcquireLock();
  const std::optional<Error>& error = channel_->wait_committed_error;
  return Deadline(timeout).WaitUntil(lock, *channel_, error, [&] {
    const bool is_refused = error && !error->peer_may_have_data;
    return channel_->peer_commit_offset >= offset && !is_refused;
  });
}

Result<> Stream::Close() {
  SetCallback(*connection_, *channel_, nullptr);
  Lock lock = connection_->AcquireLock();
  return connection_->CloseStream(*channel_, lock);
}

void Stream::SetAccessError(const Error& error) {
  if (channel_->peer.name.empty()) {
    return;
  }
  Bytes payload;
  ByteWriter writer(payload);
  local_protocol::WriteError({error.code, error.message.substr(0, kMaxResetReasonSize)}, writer);
  const Lock lock = connection_->AcquireLock();
  connection_->QueueFrame(FrameType::kAccessError, *channel_, payload);
  connection_->Flush();
}

void Stream::Reset(std::string_view reason) {
  ReleaseAndFlush(*connection_, *channel_, FrameType::kReset,
                  AsBytes(reason.substr(0, kMaxResetReasonSize)));
}

uint64_t Stream::GetReadOffset() const {
  const Lock lock = connection_->AcquireLock();
  return channel_->read_offset;
}

uint64_t Stream::GetWriteOffset() const {
  const Lock lock = connection_->AcquireLock();
  return channel_->write_offset;
}

size_t Stream::GetWriteCredit() const {
  const Lock lock = connection_->AcquireLock();
  return channel_->write_credit;
}

const Peer& Stream::GetPeer() const { return channel_->peer; }

std::optional<Error> Stream::GetError() const {
  const Lock lock = connection_->AcquireLock();
  return channel_->read_error ? channel_->read_error : channel_->write_error;
}

void Stream::SetEventCallback(std::function<void()> callback) {
  SetCallback(*connection_, *channel_, std::move(callback));
}

Listener::Listener(std::shared_ptr<Connection> connection, std::shared_ptr<Channel> channel)
    : connection_(std::move(connection)), channel_(std::move(channel)) {}

Listener& Listener::operator=(Listener&& other) noexcept {
  Listener previous(std::move(other));
  connection_.swap(previous.connection_);
  channel_.swap(previous.channel_);
  return *this;
}

Listener::~Listener() {
  if (channel_) {
    Close();
  }
}

Result<Stream> Listener::Accept(Timeout timeout) {
  Lock lock = connection_->AcquireLock();
  const Result<> status = Deadline(timeout).WaitUntil(lock, *channel_, channel_->read_error, [&] {
    return !channel_->read_error && !channel_->backlog.empty();
  });
  if (!status) {
    return tl::unexpected(status.error());
  }
  std::shared_ptr<Channel> stream = std::move(channel_->backlog.front());
  channel_->backlog.pop_front();
  connection_->QueueFrame(FrameType::kAccept, *stream);
  connection_->Flush();
  lock.unlock();
  return Stream(connection_, std::move(stream));
}

void Listener::Close() { ReleaseAndFlush(*connection_, *channel_, FrameType::kClose); }

void Listener::SetEventCallback(std::function<void()> callback) {
  SetCallback(*connection_, *channel_, std::move(callback));
}

Result<Client> Client::Open(const std::filesystem::path& socket_path) {
  return Connection::Open(socket_path).map([](std::shared_ptr<Connection> connection) {
    return Client(std::move(connection));
  });
}

Result<Stream> Client::Connect(std::string_view address, ByteView early_data,
                               TrafficClass traffic_class) {
  if (early_data.size() > kMaxEarlyDataSize) {
    return MakeError(ErrorCode::kInvalidArgument, "early_data is too large: size={}, max_size={}",
                     early_data.size(), kMaxEarlyDataSize);
  }
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteU8(static_cast<uint8_t>(traffic_class));
  writer.WriteText(address);
  Lock lock = connection_->AcquireLock();
  Result<std::shared_ptr<Channel>> channel = connection_->OpenChannel(FrameType::kConnect, payload);
  if (!channel) {
    return tl::unexpected(channel.error());
  }
  QueueData(*connection_, **channel, early_data);
  connection_->Flush();
  lock.unlock();
  return Stream(connection_, std::move(*channel));
}

Result<Listener> Client::Listen(std::string_view service, const std::vector<std::string>& allow,
                                TrafficClass traffic_class, Timeout timeout) {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteU8(static_cast<uint8_t>(traffic_class));
  writer.WriteText(service);
  local_protocol::WriteTextList(allow, writer);
  return SendRequest(*connection_, FrameType::kListen, payload, timeout)
      .map([this](std::shared_ptr<Channel> channel) {
        return Listener(connection_, std::move(channel));
      });
}

Result<std::string> Client::Call(std::string_view command, std::string_view request_json,
                                 Timeout timeout) {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteText(command);
  writer.WriteText(request_json);
  return SendRequest(*connection_, FrameType::kCall, payload, timeout)
      .map([this](const std::shared_ptr<Channel>& channel) {
        ReleaseAndFlush(*connection_, *channel, FrameType::kClose);
        return std::move(*channel->result);
      });
}

}  // namespace vantage::client
