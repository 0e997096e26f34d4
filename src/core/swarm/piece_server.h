#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "swarm/frame_channel.h"
#include "swarm/upload_limiter.h"

namespace vantage::swarm {

// Supplies the content of one swarm's pieces.
class PieceStore {
 public:
  // The payload is empty if the store can no longer supply the piece, and absent if it may later.
  using Callback = std::function<void(std::optional<Bytes> payload)>;

  virtual ~PieceStore() = default;
  // `selection` is untrusted. `callback` runs at most once, after this call has returned.
  virtual void ReadPiece(PieceIndex index, Bytes selection, Callback callback) = 0;
};

// Sends pieces to the readers of every swarm of this node.
class PieceServer final : private StreamListener, private StreamHandler {
 public:
  // A grant is valid until a member has heard of this much later a time from the origin. So grants
  // expire while the origin renews them, and never while it is down.
  static constexpr Duration kMaxGrantAge = 5min;

  using ReaderCheck = std::function<bool(const Certificate& reader)>;

  struct Offer {
    std::shared_ptr<PieceStore> store;
    // At a peer, the pieces that it has. At the origin, those that a reader has requested.
    PieceSet pieces;
    // Set at the origin, which needs no grant and obeys no OwnerLimits.
    ReaderCheck is_reader_allowed;
    // At a peer, from the tracker's latest reply. Readers wait for the first one.
    std::optional<VerifyingKey> origin_key;
    WallTime origin_time;
    // See TrackerReply. The readers of that swarm wait for its offer.
    std::optional<SwarmId> version_swarm;
    // Runs when a reader has been admitted.
    std::function<void()> reader_callback;
  };

  PieceServer(Runtime& runtime, StreamHost& streams, UploadLimiter& limiter);
  PieceServer(const PieceServer&) = delete;
  PieceServer& operator=(const PieceServer&) = delete;
  ~PieceServer() override;

  // Both end the streams of the swarm's previous offer.
  void AddOffer(const SwarmId& swarm, Offer offer);
  void RemoveOffer(const SwarmId& swarm);
  // Returns null if there is none.
  const Offer* FindOffer(const SwarmId& swarm) const;
  // These three do nothing without an offer.
  void AddPiece(const SwarmId& swarm, PieceIndex index);
  void SetOriginState(const SwarmId& swarm, const TrackerReply& reply);
  void AddDenial(const Denial& denial);
  // Ends the streams of the readers that are no longer allowed.
  void RecheckReaders();

  size_t CountReaders(const SwarmId& swarm) const;
  // Payload bytes since the start.
  uint64_t GetServedSize() const { return served_size_; }

 private:
  struct Reader;
  struct OfferState : Offer {
    // True if a grant of `issue_time` is too old.
    bool HasExpired(WallTime issue_time) const;
    void AddDenial(NodeId reader, WallTime time);

    uint64_t generation = 0;
    size_t running_read_count = 0;
    // When a read last ended, or began with no other running.
    Instant read_time;
    // Denial::origin_time by reader, until its earlier grants have expired.
    std::map<NodeId, WallTime> denial_times;
  };

  // Its denials also apply to the later offers that accept its grants.
  struct EndedOffer {
    SwarmId swarm;
    std::optional<SwarmId> version_swarm;
    std::optional<VerifyingKey> origin_key;
    std::map<NodeId, WallTime> denial_times;
  };

  // One grant is valid for a version and its manifest, so each gets the other's denials.
  void MergeDenials(const SwarmId& swarm, OfferState& offer);
  void HandleIncomingStream(const IncomingStream& stream) override;
  void HandleStreamEvents(StreamHandle handle, StreamEvents events) override;
  Result<> HandleFrame(Reader& reader, FrameType type, ByteView payload);
  Result<> AddRequest(Reader& reader, const PieceMessage& request, bool is_first_only);
  // Returns false if the reader has to wait for the origin's key.
  Result<bool> Authorize(Reader& reader, OfferState& offer);
  Result<> Advance(Reader& reader);
  void AdvanceReaders();
  void StartReads(Reader& reader, OfferState& offer);
  void FinishRead(const SwarmId& swarm, uint64_t generation, StreamHandle handle, PieceIndex index,
                  std::optional<Bytes> result);
  void WriteOutput(Reader& reader, const OfferState& offer);
  void ReportStalls();

  Runtime& runtime_;
  StreamHost& streams_;
  UploadLimiter& limiter_;
  std::map<SwarmId, OfferState> offers_;
  // The latest ones that had a denial.
  std::deque<EndedOffer> ended_offers_;
  std::map<StreamHandle, std::unique_ptr<Reader>> readers_;
  uint64_t next_generation_ = 0;
  uint64_t served_size_ = 0;
  // AdvanceReaders() starts after this reader, so that scarce reads and bytes go round.
  StreamHandle last_served_handle_{};
  Timer timer_{runtime_, [this] { AdvanceReaders(); }};
  Timer stall_timer_{runtime_, [this] { ReportStalls(); }};
  // Expires with the server, which a store's callback can outlive.
  std::shared_ptr<PieceServer*> self_ = std::make_shared<PieceServer*>(this);
};

}  // namespace vantage::swarm
