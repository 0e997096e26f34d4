#pragma once

// The Vantage client library, installed as <vantage/client.h>. See docs/client-libraries.md.
//
// Every method may be called from any thread, concurrently with any other method except the
// object's destructor and move operations. A call whose `timeout` expires returns kTimeout and
// leaves the object usable; a zero `timeout` never blocks.

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace vantage::client {

class Connection;
struct Channel;

using Timeout = std::chrono::nanoseconds;
inline constexpr Timeout kNoTimeout = Timeout::max();

// The numeric values appear in the local protocol.
enum class TrafficClass : uint8_t { kAuto = 0, kInteractive = 1, kBulk = 2 };

// The authenticated identity of the member that opened a stream.
struct Peer {
  std::string name;
  std::vector<std::string> groups;
};

// An ordered, reliable, bidirectional byte stream. A moved-from stream may only be destroyed or
// assigned to.
class Stream {
 public:
  Stream(Stream&& other) noexcept = default;
  Stream& operator=(Stream&& other) noexcept;
  // Equals Close() after ShutdownWrite(), and Reset() otherwise, so an early return on an error
  // path never gives the peer a clean end of stream.
  ~Stream();

  // Returns the number of bytes read, at least 1, or 0 at the peer's clean end of stream.
  // `buffer` must not be empty.
  Result<size_t> Read(MutableByteView buffer, Timeout timeout = kNoTimeout);
  // Queues all of `data`. After an error, GetWriteOffset() says how much was queued.
  Result<> Write(ByteView data, Timeout timeout = kNoTimeout);
  // Ends the sending direction after the data written so far.
  void ShutdownWrite();

  // Tells the peer that the bytes below `offset` are durably handled. Fails if `offset` exceeds
  // GetReadOffset().
  Result<> Commit(uint64_t offset);
  // Succeeds once the peer's application has committed `offset` or more: the only evidence that
  // data is saved. An `offset` of 0 does not wait, and reports only a refusal that has arrived.
  Result<> WaitCommitted(uint64_t offset, Timeout timeout = kNoTimeout);

  // Orderly release: written data, a clean end of stream and the last commit are still delivered,
  // also after this process exits. Unread data is discarded. Blocked and later calls fail.
  // Waits until the daemon's socket has taken the data, never for the peer. Fails with kTimeout if
  // the daemon reads nothing for 10 s; the data then stays queued while the client is open. Fails
  // with kReset if the daemon has gone, unless the data is committed or the peer's end has arrived.
  Result<> Close();
  // For a server that is about to write `error` in its own protocol. This node's access log then
  // shows its code, however the stream ends. Does nothing for a stream from Connect().
  void SetAccessError(const Error& error);
  // Abortive release: the peer's stream fails with kReset and `reason`. Blocked and later calls
  // fail.
  void Reset(std::string_view reason = "reset by the peer's application");

  // The numbers of bytes read and written so far. Early data counts as written.
  uint64_t GetReadOffset() const;
  uint64_t GetWriteOffset() const;
  // What Write() can queue without waiting.
  size_t GetWriteCredit() const;
  // Empty for a stream from Connect().
  const Peer& GetPeer() const;
  // Returns why reading, or else writing, has failed. Distinguishes a stream that failed with
  // kTimeout from a call whose `timeout` expired.
  std::optional<Error> GetError() const;

  // For serving many streams from few threads: `callback` runs on the library's I/O thread after
  // each change that can unblock a call. It may use any stream with a zero timeout. Changes before
  // this call are not reported, and one last invocation may overlap the stream's release.
  void SetEventCallback(std::function<void()> callback);

 private:
  friend class Client;
  friend class Listener;
  Stream(std::shared_ptr<Connection> connection, std::shared_ptr<Channel> channel);

  std::shared_ptr<Connection> connection_;
  std::shared_ptr<Channel> channel_;
};

// A service offered to the mesh until Close() or destruction.
class Listener {
 public:
  Listener(Listener&& other) noexcept = default;
  Listener& operator=(Listener&& other) noexcept;
  ~Listener();

  Result<Stream> Accept(Timeout timeout = kNoTimeout);
  // Refuses the streams not yet accepted, and fails blocked and later Accept() calls.
  void Close();
  // As Stream::SetEventCallback().
  void SetEventCallback(std::function<void()> callback);

 private:
  friend class Client;
  Listener(std::shared_ptr<Connection> connection, std::shared_ptr<Channel> channel);

  std::shared_ptr<Connection> connection_;
  std::shared_ptr<Channel> channel_;
};

// One socket to the local daemon, shared by any number of streams and listeners. Copies share it.
// It closes when the last client, stream and listener is destroyed, which must not happen inside an
// event callback.
class Client {
 public:
  // `socket_path` is STATE_DIR/vantage.sock by default. Fails with kUnreachable if no daemon
  // listens there.
  static Result<Client> Open(const std::filesystem::path& socket_path);

  // Opens a stream to "SERVICE.NODE" without waiting for the daemon or the peer; a refusal is
  // returned by the stream's calls. `early_data`, at most kMaxEarlyDataSize bytes, leaves with the
  // open and is delivered at most once.
  Result<Stream> Connect(std::string_view address, ByteView early_data = {},
                         TrafficClass traffic_class = TrafficClass::kAuto);
  // Offers `service` to the members that match `allow`: "*", "group:GROUP" or "node:NODE". If the
  // configuration has a [[service]] of that name, its `allow` list must match too, and `allow` may
  // be empty.
  Result<Listener> Listen(std::string_view service, const std::vector<std::string>& allow,
                          TrafficClass traffic_class = TrafficClass::kAuto,
                          Timeout timeout = kNoTimeout);
  // Runs a control command, such as "status". The request and the response are JSON objects.
  Result<std::string> Call(std::string_view command, std::string_view request_json = "{}",
                           Timeout timeout = kNoTimeout);

  static constexpr size_t kMaxEarlyDataSize = size_t{128} << 10;

 private:
  explicit Client(std::shared_ptr<Connection> connection) : connection_(std::move(connection)) {}

  std::shared_ptr<Connection> connection_;
};

}  // namespace vantage::client
