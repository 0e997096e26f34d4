#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/error.h"
#include "base/node_id.h"
#include "membership/certificate.h"
#include "membership/name.h"
#include "wire/stream_class.h"
#include "wire/stream_frames.h"

namespace vantage {

// Names a stream on one StreamHost. Never reused; the default value names no stream.
enum class StreamHandle : uint64_t {};

// True for the services that the overlay itself uses, such as "_directory". No user can name one.
constexpr bool IsInternalService(std::string_view name) { return name.starts_with('_'); }

// True for file transfers, which send requests on their bulk stream too, but need only throughput.
constexpr bool IsBuiltInService(std::string_view name) { return name.starts_with("vantage-"); }

// True for a service whose streams wait in a bounded queue of its own, because their openers only
// retry after a refusal. That of the shares gets a stream from every member at once in a release.
constexpr bool IsQueuedService(std::string_view name) { return name == "vantage-share"; }

// Such a stream is neither refused for an overload nor counted as demand.
constexpr bool BypassesAdmission(std::string_view name) {
  return IsInternalService(name) || IsQueuedService(name);
}

// What changed since the last callback. Events are edge-triggered and coalesced.
struct StreamEvents {
  // The peer's application accepted the stream. Openers only.
  bool accepted = false;
  // Peek() has new data, the end of the stream, or an error.
  bool readable = false;
  // A write that was cut short can continue, or writing now fails.
  bool writable = false;
  // ReceiveDatagram() has a datagram.
  bool datagram = false;
  // GetPeerCommit() changed.
  bool committed = false;
  // The stream was refused, reset or lost; GetError() says why. Comes with `readable` and
  // `writable`. The handle stays valid until the application releases it.
  bool failed = false;
};

class StreamHandler {
 public:
  virtual ~StreamHandler() = default;
  virtual void HandleStreamEvents(StreamHandle stream, StreamEvents events) = 0;
};

struct IncomingStream {
  StreamHandle handle{};
  std::string service;
  NodeId peer{};
  std::shared_ptr<const Certificate> peer_certificate;
  // The port that the opener named, or zero.
  uint16_t port = 0;
};

class StreamListener {
 public:
  virtual ~StreamListener() = default;
  // The listener owns the handle, and calls Accept() or Refuse() now or later.
  virtual void HandleIncomingStream(const IncomingStream& stream) = 0;
};

using TransmitObserver = std::function<void(StreamHandle stream, uint64_t offset, size_t size)>;

struct StreamOptions {
  // Must outlive the handle. Null discards events.
  StreamHandler* handler = nullptr;
  // A class other than kAuto pins both directions. The acceptor's pin overrides the opener's.
  StreamClass stream_class = StreamClass::kAuto;
  // For Open(): tells the acceptor that the stream carries one HTTP/1.1 request and its response.
  bool is_http_exchange = false;
  // For Open(): the application consumes all data as it arrives, and bounds it by its own requests.
  // The stream then has a large window, which needs few updates.
  bool reads_eagerly = false;
};

struct ReadableData {
  // The next contiguous bytes; more may follow after Consume(). Valid until the next Consume(),
  // StopReading() or release of this stream, or the next input to the node.
  ByteView bytes;
  // True if the peer's clean end of stream follows `bytes`, which may be empty.
  bool is_end = false;
  // True if further bytes have already arrived.
  bool has_more = false;
};

struct PeerCommit {
  // The peer's application has durably handled the bytes below this offset.
  uint64_t offset = 0;
  // True once `offset` can no longer grow: the peer stopped reading or closed, or the stream
  // failed.
  bool is_final = false;
};

struct StreamInfo {
  StreamHandle handle{};
  NodeId peer{};
  std::string service;
  bool is_opener = false;
  bool is_accepted = false;
  // The current class of the sending direction.
  bool is_bulk = false;
  // True if data waits because the peer's application does not read: the peer has received
  // everything that its credit allows, so no lost packet holds it back.
  bool is_flow_blocked = false;
  uint64_t written_bytes = 0;
  // Received by the peer's transport, which does not mean saved.
  uint64_t acknowledged_bytes = 0;
  uint64_t read_bytes = 0;
  // Ready for the application, unlike the buffered bytes behind a lost packet.
  uint64_t unread_bytes = 0;
  uint64_t receive_window = 0;
  uint64_t buffer_bytes = 0;
};

// What the opener of an incoming stream has asked for.
struct StreamRequest {
  std::string_view service;
  // Zero if it named none.
  uint16_t port = 0;
  // It named a host that no longer leads to `service` at that port.
  bool has_stale_host = false;
};

// An incoming stream that has ended, failed or been refused.
struct StreamAccess {
  // The opener's name.
  std::string_view member;
  // Chosen by the opener, so any bytes.
  std::string_view service;
  bool is_accepted = false;
  // Null if the stream ended cleanly.
  const Error* error = nullptr;
  // Payload, with datagrams. Reliable data counts as sent once it is acknowledged.
  uint64_t received_bytes = 0;
  uint64_t sent_bytes = 0;
};

using AccessObserver = std::function<void(const StreamAccess& access)>;
using RequesterCheck = std::function<Result<>(NodeId peer, const Certificate& requester)>;
// Returns the current groups of a member.
using GroupResolver = std::function<std::vector<std::string>(const Certificate& member)>;
// Returns the local service for the name in a stream's open.
using ServiceResolver = std::function<ServiceRequest(std::string_view name)>;
using ClosedFailureObserver = std::function<void(const StreamInfo& stream, const Error& error)>;

struct StreamLimits {
  // Streams to services whose name does not start with "_".
  size_t max_streams = 131'072;
  // Streams to services whose name starts with "_".
  size_t max_internal_streams = 32'768;
  // All send and receive buffers of the node.
  size_t max_buffer_bytes = size_t{512} << 20;
  // The part of `max_buffer_bytes` that bulk windows never grow into.
  size_t interactive_reserve_bytes = size_t{64} << 20;
  // The buffers of the streams to and from one peer.
  size_t max_peer_buffer_bytes = size_t{256} << 20;
  // By the name of a local service: replaces the session's stall timeout at both ends.
  std::map<std::string, Duration> service_stall_timeouts;
};

struct StreamStatistics {
  // Includes closed streams that still deliver their data.
  size_t stream_count = 0;
  size_t internal_stream_count = 0;
  size_t buffer_bytes = 0;
  // Totals since the start. `overloaded_count` counts refusals by a limit of this node, and
  // `evicted_count` resets under memory pressure.
  uint64_t opened_count = 0;
  uint64_t accepted_count = 0;
  uint64_t overloaded_count = 0;
  uint64_t evicted_count = 0;
  // Streams that waited for a peer, or went to another after a refusal.
  uint64_t moved_count = 0;
  uint64_t dropped_datagram_count = 0;
};

}  // namespace vantage
