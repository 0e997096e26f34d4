#include "io/mesh_socket.h"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/token_bucket.h"
#include "io/mesh_port.h"
#include "io/socket_address.h"
#include "io/socket_primitives.h"
#include "wire/link_packet.h"

namespace vantage {
namespace {

// A backlog is read five times per turn. The node must finish the resulting work within that turn,
// so that an overload queues in the socket, where LoadMonitor measures it.
constexpr int kMaxBatchesPerRead = 2;

bool BindMeshSocket(int socket, const SocketAddress& address) {
  SetMeshOptions(socket, GetFamily(address));
  return BindSocket(socket, address);
}

}  // namespace

Result<Descriptor> MeshSocket::Bind(const SocketAddress& address) {
  SocketAddress bind_address =
      IsUnspecified(address) ? SocketAddress{.port = address.port} : address;
  Descriptor result = CreateSocket(GetFamily(bind_address), SOCK_DGRAM);
  if (!result.IsOpen() && address.IsIpv4()) {
    // The kernel has no IPv6.
    bind_address = address;
    result = CreateSocket(AF_INET, SOCK_DGRAM);
  }
  if (result.IsOpen() && BindMeshSocket(result.Get(), bind_address)) {
    return result;
  }
  const int error_number = errno;
  return MakeSystemError("cannot listen on UDP " + address.ToString(), error_number);
}

MeshSocket::MeshSocket(EventLoop& loop, Descriptor socket, Receiver receiver)
    : loop_(loop),
      receiver_(std::move(receiver)),
      socket_(loop, std::move(socket), [this](Readiness) { HandleReadable(); }),
      bulk_socket_(loop, OpenBulkSocket(socket_.Get()), [this](Readiness) { ReceiveDatagrams(); }),
      sender_(loop, socket_.Get(), GetFamily(GetAddress())),
      reader_(socket_.Get()),
      bulk_reader_(bulk_socket_.Get()),
      read_timer_(loop.GetRuntime(), [this] { ReceiveDatagrams(); }),
      early_read_timer_(loop.GetRuntime(), [this] { ReceiveDatagrams(); }) {
  timestamp_converter_.UpdateOffset();
  timestamp_converter_.ForgetEarlierOffsets();
  ScheduleRead(std::nullopt);
}

void MeshSocket::SendDatagram(const AddressPair& address, size_t size) {
  if (IsBulkData(GetBuffer().first(size))) {
    moderator_.HandleBulkSent(loop_.GetRuntime().GetNow(), size);
  }
  sender_.SendDatagram(address, size);
}

void MeshSocket::SendRun(const AddressPair& address, const std::shared_ptr<const PacketRun>& run) {
  moderator_.HandleBulkSent(loop_.GetRuntime().GetNow(),
                            run->GetPacketCount() * run->GetPacketSize());
  sender_.SendRun(address, run);
}

// Sending wakes other threads, which may preempt this one. A busy loop needs the larger batches.
void MeshSocket::FinishBurst() {
  if (!loop_.IsBusy() && !loop_.IsBatching()) {
    sender_.Flush();
  } else {
    sender_.FlushIfHalfFull();
  }
  loop_.UpdateTime();
}

SocketAddress MeshSocket::GetAddress() const { return GetLocalAddress(socket_.Get()); }

MeshSocketStatistics MeshSocket::GetStatistics() const {
  const ReceiveBufferStatistics buffer = ReadReceiveBufferStatistics(socket_.Get());
  return {.receive_buffer_size = buffer.size,
          .receive_drop_count =
              buffer.drop_count + ReadReceiveBufferStatistics(bulk_socket_.Get()).drop_count,
          .send_drop_count = sender_.GetDropCount()};
}

void MeshSocket::HandleReadable() {
  is_readable_ = true;
  ReceiveDatagrams();
}

// A turn of the event loop sends more than one batch holds. If it also read only one, a busy node
// would drop acknowledgments and then spend its time on needless retransmissions.
void MeshSocket::ReceiveDatagrams() {
  int batch_count = 0;
  while (ReceiveBatch() && ++batch_count < kMaxBatchesPerRead) {
  }
}

bool MeshSocket::ReceiveBatch() {
  // A link reports a gap in its sequence numbers as loss, so no datagram may overtake one in the
  // other socket. That holds once a read finds nothing new since the other socket's last read.
  if (std::exchange(is_readable_, false) || reader_.HasBacklog()) {
    reader_.ReadMessages();
  }
  while (bulk_reader_.ReadMessages() && reader_.ReadMessages()) {
  }
  timestamp_converter_.UpdateOffset();
  loop_.UpdateTime();
  const Instant now = loop_.GetRuntime().GetNow();
  size_t bulk_size = 0;
  bool is_mid_reply = false;
  while (DatagramReader* reader = SelectReader()) {
    is_mid_reply = reader == &bulk_reader_ && IsReplyFragment(reader->GetFront().data);
    bulk_size += reader == &bulk_reader_ && !is_mid_reply ? reader->GetFront().data.size() : 0;
    batching_policy_.AddSource(reader->GetFront().address.remote);
    DeliverMessage(reader->GetFront());
    reader->PopFront();
  }
  loop_.SetBatchInterval(batching_policy_.UpdateInterval(now), now + BatchingPolicy::kWindow);
  std::optional<Instant> read_time =
      moderator_.HandleRead(now, bulk_size, loop_.GetRuntime().GetBatchGrid());
  if (is_mid_reply && !read_time) {
    read_time = now + ReadModerator::kMaxInterval;
  }
  const bool has_backlog = reader_.HasBacklog() || bulk_reader_.HasBacklog();
  if (!has_backlog) {
    timestamp_converter_.ForgetEarlierOffsets();
  }
  // With a deadline of `now`, a flood would keep Runtime::RunExpiredTimers() from returning.
  ScheduleRead(has_backlog ? std::optional(now + 1ns) : read_time);
  return reader_.HasBacklog();
}

DatagramReader* MeshSocket::SelectReader() {
  if (reader_.IsEmpty()) {
    return reader_.HasBacklog() || bulk_reader_.IsEmpty() ? nullptr : &bulk_reader_;
  }
  if (bulk_reader_.IsEmpty()) {
    return bulk_reader_.HasBacklog() ? nullptr : &reader_;
  }
  return bulk_reader_.GetFront().timestamp < reader_.GetFront().timestamp ? &bulk_reader_
                                                                          : &reader_;
}

void MeshSocket::DeliverMessage(const ReceivedMessage& message) {
  const Instant now = loop_.GetRuntime().GetNow();
  last_receive_time_ =
      message.timestamp
          ? std::clamp(timestamp_converter_.Convert(*message.timestamp), last_receive_time_, now)
          : now;
  if (ByteReader reader(message.data);
      loop_.GetRuntime().GetBatchGrid().IsActive() && ReadLinkHeader(reader).is_large_message) {
    moderator_.HandleLargeMessageRead(now);
  }
  MutableByteView remainder = message.data;
  do {
    const size_t size = std::min(remainder.size(), message.segment_size);
    receiver_(last_receive_time_, message.address, remainder.first(size));
    remainder = remainder.subspan(size);
  } while (!remainder.empty());
}

void MeshSocket::ScheduleRead(std::optional<Instant> read_time) {
  socket_.Wait(Readiness::kReadable);
  read_timer_.ArmAt(read_time.value_or(kDistantFuture));
  // More frequent reads would split the bursts, whose first packets cost the most.
  const Runtime& runtime = loop_.GetRuntime();
  const Instant early_time =
      runtime.GetBatchGrid().RoundUpToTick(RoundUpToTick(runtime.GetNow() + 1ns));
  early_read_timer_.ArmLazilyAt(read_time > early_time ? early_time : kDistantFuture);
  if (read_time) {
    bulk_socket_.CancelWaits();
  } else if (bulk_socket_.Get() >= 0) {
    bulk_socket_.Wait(Readiness::kReadable);
  }
}

}  // namespace vantage
