#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "network/exchange.h"
#include "network/raw_results.h"
#include "network/workload.h"
#include "simulator/packet_tracer.h"
#include "simulator/release_application.h"
#include "simulator/simulator.h"
#include "stream/stream_host.h"

namespace vantage::testbed {

struct ErrorSummary {
  size_t count = 0;
  Duration first_time{};
  std::string first_message;
};

// What the applications of all nodes share.
struct WorkloadContext {
  const Simulator& simulator;
  const WorkloadPlan& plan;
  PacketTracer& tracer;
  RawResults results;
  std::map<ErrorCode, ErrorSummary> errors;
  // Present if the scenario has a release.
  std::optional<ReleaseLayout> release_layout;
};

// The services that accept streams of each PinnedClass: named ones, and anycast ones.
using ServiceNames = std::array<std::string_view, 3>;
inline constexpr ServiceNames kServiceNames = {"load", "load-interactive", "load-bulk"};
inline constexpr ServiceNames kAnycastServiceNames = {"any", "any-interactive", "any-bulk"};

// The workload's client and server in one process. It verifies every byte that it receives.
class WorkloadApplication final : public Application, StreamListener, StreamHandler {
 public:
  WorkloadApplication(WorkloadContext& context, const ProcessContext& process);
  WorkloadApplication(const WorkloadApplication&) = delete;
  WorkloadApplication& operator=(const WorkloadApplication&) = delete;
  ~WorkloadApplication() override;

  // Each index is into the corresponding list of the plan.
  // Opens the missing streams of the pool that serves a persistent request.
  void FillPool(uint32_t request_index);
  void StartRequest(uint32_t index);
  void StartBulk(uint32_t index);
  void StopBulk(uint32_t index);
  void OpenIdle(uint32_t index);
  void FinishIdle(uint32_t index);
  void StartFetch(uint32_t /*index*/) { release_->StartFetch(); }
  // Requires a scenario with a release.
  ReleaseApplication& GetRelease() { return *release_; }

 private:
  struct Pool {
    uint32_t stream_count = 0;
    std::deque<StreamHandle> free_streams;
    std::deque<uint32_t> waiting_requests;
  };
  struct Stream {
    bool is_client = false;
    // Empty on a client between exchanges.
    std::optional<ExchangeEndpoint> endpoint;
    Pool* pool = nullptr;
    // Offsets in the sending direction.
    uint64_t written_bytes = 0;
    uint64_t exchange_offset = 0;
    uint64_t transmitted_bytes = 0;
  };

  void HandleIncomingStream(const IncomingStream& stream) override;
  void HandleStreamEvents(StreamHandle handle, StreamEvents events) override;
  void HandleTransmission(StreamHandle handle, uint64_t offset, size_t size);

  Result<StreamHandle> Open(NodeIndex server, const TrafficSpec& traffic);
  void StartExchange(Result<StreamHandle> handle, const Exchange& exchange);
  Exchange MakeRequestExchange(uint32_t index) const;
  void ServePool(Pool& pool);
  // Returns true at the clean end of the stream. kInvalidArgument means corrupt data.
  Result<bool> ReadInput(StreamHandle handle, Stream& stream);
  Result<> WriteOutput(StreamHandle handle, Stream& stream);
  void Advance(StreamHandle handle);
  void CompleteExchange(StreamHandle handle, Stream& stream);
  void FailStream(StreamHandle handle, const Error& error);
  void RecordFailure(const Exchange& exchange, const Error& error);
  void RecordOutcome(const Exchange& exchange, Outcome outcome);

  WorkloadContext& context_;
  const Scenario& scenario_;
  StreamHost& host_;
  boost::unordered_flat_map<StreamHandle, std::unique_ptr<Stream>> streams_;
  std::map<std::pair<uint32_t, NodeIndex>, Pool> pools_;  // By spec index and server.
  std::map<uint32_t, StreamHandle> bulk_streams_;
  std::map<uint32_t, Result<StreamHandle>> idle_streams_;
  std::unique_ptr<ReleaseApplication> release_;
};

}  // namespace vantage::testbed
