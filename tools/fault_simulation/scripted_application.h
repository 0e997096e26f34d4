#pragma once

#include <functional>
#include <list>
#include <memory>

#include "checker/scripted_stream.h"
#include "fault_simulation/idle_streams.h"
#include "simulator/simulator.h"
#include "stream/stream_host.h"

namespace vantage::testbed {

// Runs ScriptedStreams on one simulated process, as opener and as acceptor.
class ScriptedApplication final : public Application, private StreamListener {
 public:
  static constexpr std::string_view kService = "scripted";

  // Stands between an opener and the stream API, to plant a bug there.
  using ConnectShim = std::function<Result<std::unique_ptr<checker::StreamIo>>(
      const checker::ScriptedStream::IoFactory& connect, ByteView early_data)>;

  ScriptedApplication(const ProcessContext& context, checker::Recorder recorder, ConnectShim shim);
  // Records that the unfinished streams died with the process.
  ~ScriptedApplication() override;

  // The node must be awake for these two.
  void OpenStream(const checker::Script& script, NodeIndex destination, NodeId destination_id);
  // Needed only with a shim that withholds events.
  void AdvanceStreams();

  size_t GetOpenBulkCount() const;
  IdleStreams& GetIdleStreams() { return idle_streams_; }
  // By the node's own clock.
  Instant GetNow() const { return runtime_.GetNow(); }

 private:
  class Entry;

  void HandleIncomingStream(const IncomingStream& stream) override;
  Entry& AddEntry();

  StreamHost& host_;
  IdleStreams idle_streams_{host_};
  Runtime& runtime_;
  checker::Recorder recorder_;
  ConnectShim shim_;
  std::list<Entry> entries_;
};

}  // namespace vantage::testbed
