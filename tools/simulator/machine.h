#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/test_executor.h"
#include "network/batch_tracker.h"
#include "network/fast_random.h"
#include "simulator/cpu_model.h"
#include "simulator/moderated_socket.h"
#include "simulator/nat.h"
#include "simulator/node_clock.h"
#include "simulator/simulator.h"

namespace vantage::testbed {

// One simulated computer: its clocks, disk, address, UDP socket and, unless killed, its process.
class Simulator::Machine final : public DatagramSink,
                                 public MemoryStateStore,
                                 public BackgroundExecutor {
 public:
  static constexpr uint16_t kPort = 7400;

  Machine(Simulator& simulator, NodeIndex index, Identity identity);
  Machine(const Machine&) = delete;
  Machine& operator=(const Machine&) = delete;
  ~Machine() override = default;

  static uint64_t PackAddresses(UdpEndpoint source, uint16_t destination_port);

  void Start();
  void Kill();
  void SetPaused(bool is_paused);
  Node* Wake();
  // Handles an entry of Simulator::wakeups_, which may be obsolete.
  void HandleWakeup();
  void Receive(NetworkPacket packet);
  void ClearNatMappings();
  // Gives the process its current configuration, now or when it resumes.
  void Reconfigure();

  Node* GetNode() const { return node_.get(); }
  Application* GetApplication() const { return application_.get(); }
  Duration GetCpuTime() const { return cpu_.GetTotalCost(); }
  SocketAddress GetLocalAddress() const;
  NodeClock& GetClock() { return clock_; }

  MutableByteView GetBuffer() override { return simulator_.send_buffer_; }
  void SendDatagram(const AddressPair& address, size_t size) override;
  void EndGsoBatch() override { batches_.FinishBatch(); }
  void FinishBurst() override;
  Result<> WriteValue(std::string_view name, ByteView value) override;
  void Submit(std::function<void()> work, std::function<void()> completion) override;

 private:
  enum class CoreState : uint8_t { kSleeping, kQueued, kRunning };

  bool IsRunning() const { return node_ && !is_paused_; }
  void UpdateClock();
  // Advances the process's clock by the CPU time that its current work has taken.
  void ApplyPendingCost();
  Duration DrawWakeupLatency();
  // Makes the process run at `time` unless it will earlier.
  void RequestRun(Duration time);
  // One turn of the event loop: reads datagrams, and polls the node once that work has ended.
  void Run();
  void ReadDatagrams();
  // Joins the run queue of the shared cores, and runs one turn when it gets a core.
  void RequestSharedCore();
  void ReleaseSharedCore();

  Simulator& simulator_;
  NodeIndex index_;
  Identity identity_;
  FastRandom random_;
  NodeClock clock_;
  std::optional<Nat> nat_;
  CpuModel cpu_;
  StallModel stalls_;
  BatchTracker batches_;
  uint32_t last_batch_id_ = 0;
  CoreState core_state_ = CoreState::kSleeping;
  Duration slice_end_time_{};

  bool is_paused_ = false;
  bool needs_reconfiguration_ = false;
  bool has_read_datagrams_ = false;
  std::vector<NetworkPacket> receive_queue_;
  // Runs ahead of the simulator's time while the CpuModel charges for the packets of one turn.
  Duration process_time_ = -kNever;
  Duration run_time_ = kNever;
  // The earliest entry in Simulator::wakeups_. It is not moved when `run_time_` becomes later.
  Duration wakeup_time_ = kNever;
  SeededRandom process_random_;  // Continues across restarts, so each process has new keys.
  std::optional<Runtime> runtime_;
  // Only on shared cores.
  std::optional<ModeratedSocket> socket_;
  std::unique_ptr<Node> node_;
  std::optional<TestExecutor> executor_;
  std::unique_ptr<Application> application_;
};

}  // namespace vantage::testbed
