#pragma once

#include <array>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <unordered_map>
#include <vector>

#include "client/byte_queue.h"
#include "client/client.h"
#include "client/local_protocol.h"
#include "io/descriptor.h"

namespace vantage::client {

// The state of one stream, listener or call. Guarded by its connection's mutex.
struct Channel {
  // Sets the errors that `failed_operations` selects, unless they are set already.
  void Fail(uint8_t failed_operations, const Error& error);

  local_protocol::ChannelId id = 0;
  std::condition_variable changed;
  std::shared_ptr<std::function<void()>> event_callback;
  bool is_released = false;

  ByteQueue received;
  bool has_received_end = false;
  uint64_t read_offset = 0;
  local_protocol::CreditBatcher read_credit;
  std::optional<Error> read_error;

  size_t write_credit = local_protocol::kWindowSize;
  uint64_t write_offset = 0;
  bool has_sent_end = false;
  std::optional<Error> write_error;

  // Of an opened stream: the bytes that were written before the peer's end arrived.
  uint64_t answered_offset = 0;
  uint64_t peer_commit_offset = 0;
  std::optional<Error> wait_committed_error;

  Peer peer;
  // The payload of the kResult frame of a call or listener.
  std::optional<std::string> result;
  // A listener's streams that are not yet accepted.
  std::list<std::shared_ptr<Channel>> backlog;
};

// The socket to the daemon and the thread that reads it. Callers send from their own thread without
// blocking; the I/O thread sends only what the socket did not take. Credit bounds that remainder.
class Connection {
 public:
  using Lock = std::unique_lock<std::mutex>;

  static Result<std::shared_ptr<Connection>> Open(const std::filesystem::path& socket_path);
  // `wakeup` is from CreateWakeupEvent().
  Connection(Descriptor socket, Descriptor wakeup);
  // Waits, for a bounded time, until the socket has taken the queued frames.
  ~Connection();

  // Every other method requires this lock.
  Lock AcquireLock() { return Lock(mutex_); }

  // Queues the first frame of a new channel. Fails if the connection is lost.
  Result<std::shared_ptr<Channel>> OpenChannel(local_protocol::FrameType type, ByteView payload);
  void QueueFrame(local_protocol::FrameType type, const Channel& channel, ByteView payload = {});
  // Queues a last frame, forgets the channel and fails its blocked and later calls.
  void ReleaseChannel(Channel& channel, local_protocol::FrameType type, ByteView payload = {});
  void Flush();
  // Blocks until the socket has taken the frames queued so far, which then survive this process, or
  // the connection is lost. Fails with kTimeout once the socket has taken nothing for 10 s.
  Result<> DrainOutput(Lock& lock);
  // Releases a stream in an orderly way, and drains. Also fails if the daemon has gone without the
  // close, unless the stream's data is committed or has been answered to the end.
  Result<> CloseStream(Channel& channel, Lock& lock);

 private:
  // Makes fork() close the child's copy of every connection.
  static void RegisterForkHandlers();
  // Fails a child process's copy, with no effect on the parent.
  void CloseAfterFork();
  void SendOutput();
  void RunIoThread();
  // Returns an error once the connection has ended.
  Result<> ReceiveFrames(MutableByteView buffer);
  Result<> HandleFrame(const local_protocol::Frame& frame);
  void AddIncomingStream(Channel& listener, ByteReader& reader);
  void FailAllChannels(Error error);
  // Takes the lock itself.
  void NotifyChangedChannels();

  Descriptor socket_;
  Descriptor wakeup_;
  std::mutex mutex_;
  ByteQueue output_;
  // True if the I/O thread waits for the socket to become writable.
  bool is_output_blocked_ = false;
  uint64_t sent_size_ = 0;
  // The value of `sent_size_` at which the daemon stopped taking frames.
  uint64_t final_size_ = UINT64_MAX;
  std::chrono::steady_clock::time_point last_send_time_;
  local_protocol::FrameDecoder decoder_;
  local_protocol::ChannelId next_channel_id_ = 1;
  std::unordered_map<local_protocol::ChannelId, std::shared_ptr<Channel>> channels_;
  std::optional<Error> error_;
  // Used by the I/O thread only.
  std::vector<std::shared_ptr<Channel>> changed_channels_;
  std::thread io_thread_;
};

}  // namespace vantage::client
