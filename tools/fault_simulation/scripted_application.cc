#include "fault_simulation/scripted_application.h"

#include <algorithm>

namespace vantage::testbed {
namespace {

class HostIo final : public checker::StreamIo {
 public:
  HostIo(StreamHost& host, StreamHandle handle) : host_(host), handle_(handle) {}

  Result<size_t> Write(ByteView data) override { return host_.Write(handle_, data); }
  void ShutdownWrite() override { host_.ShutdownWrite(handle_); }
  Result<ReadResult> Read(MutableByteView buffer) override {
    return host_.Peek(handle_).map([&](const ReadableData& data) {
      const size_t size = std::min(buffer.size(), data.bytes.size());
      const ReadResult result{.size = size, .is_end = data.is_end && data.bytes.empty()};
      std::copy_n(data.bytes.begin(), size, buffer.begin());
      host_.Consume(handle_, size);
      return result;
    });
  }
  bool SupportsCommit() const override { return true; }
  void Commit(uint64_t offset) override { std::ignore = host_.Commit(handle_, offset); }
  Result<bool> IsCommitted(uint64_t offset) override {
    const PeerCommit commit = host_.GetPeerCommit(handle_);
    if (commit.offset < offset && commit.is_final) {
      return tl::unexpected(host_.GetError(handle_).value_or(
          Error{ErrorCode::kReset, "closed without a commit", /*peer_may_have_data=*/true}));
    }
    return commit.offset >= offset;
  }
  void Close() override { host_.Close(handle_); }
  void Reset() override { host_.Reset(handle_); }

 private:
  StreamHost& host_;
  StreamHandle handle_;
};

}  // namespace

// Advances one stream on its events, and erases itself when the stream has finished.
class ScriptedApplication::Entry final : public StreamHandler {
 public:
  explicit Entry(ScriptedApplication& application)
      : application_(application), idle_timer_(application.runtime_, [this] { Advance(); }) {}

  void HandleStreamEvents(StreamHandle /*stream*/, StreamEvents /*events*/) override { Advance(); }

  void Advance() {
    stream->Advance();
    const Duration now = application_.recorder_.get_time();
    if (stream->IsFinished()) {
      application_.entries_.erase(position);
    } else if (const Duration deadline = stream->GetIdleDeadline().value_or(now); deadline > now) {
      idle_timer_.ArmAfter(deadline - now + 1us);
    }
  }

  std::optional<checker::ScriptedStream> stream;
  std::list<Entry>::iterator position;

 private:
  ScriptedApplication& application_;
  Timer idle_timer_;
};

ScriptedApplication::ScriptedApplication(const ProcessContext& context, checker::Recorder recorder,
                                         ConnectShim shim)
    : host_(context.node.GetStreams()),
      runtime_(context.runtime),
      recorder_(std::move(recorder)),
      shim_(std::move(shim)) {
  CheckInvariant(host_.Listen(kService, *this).has_value(), "the service has no other listener");
}

ScriptedApplication::~ScriptedApplication() {
  for (Entry& entry : entries_) {
    entry.stream->RecordCrash();
  }
}

ScriptedApplication::Entry& ScriptedApplication::AddEntry() {
  Entry& entry = entries_.emplace_front(*this);
  entry.position = entries_.begin();
  return entry;
}

void ScriptedApplication::OpenStream(const checker::Script& script, NodeIndex destination,
                                     NodeId destination_id) {
  Entry& entry = AddEntry();
  const auto connect = [&](ByteView early_data) -> Result<std::unique_ptr<checker::StreamIo>> {
    const Result<StreamHandle> handle = host_.Open(destination_id, kService, {.handler = &entry});
    if (!handle) {
      return tl::unexpected(handle.error());
    }
    CheckInvariant(host_.Write(*handle, early_data).value_or(0) == early_data.size(),
                   "a new stream takes its early data");
    return std::make_unique<HostIo>(host_, *handle);
  };
  entry.stream.emplace(recorder_, script, destination, [&](ByteView early_data) {
    return shim_ ? shim_(connect, early_data) : connect(early_data);
  });
  entry.Advance();
}

void ScriptedApplication::HandleIncomingStream(const IncomingStream& stream) {
  Entry& entry = AddEntry();
  entry.stream.emplace(recorder_, std::make_unique<HostIo>(host_, stream.handle));
  host_.Accept(stream.handle, {.handler = &entry});
}

void ScriptedApplication::AdvanceStreams() {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    (entry++)->Advance();
  }
}

size_t ScriptedApplication::GetOpenBulkCount() const {
  return std::ranges::count_if(entries_,
                               [](const Entry& entry) { return entry.stream->IsOpenBulk(); });
}

}  // namespace vantage::testbed
