#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "transport/loopback_session.h"
#include "transport/opener_session.h"
#include "transport/responder_session.h"
#include "transport/setup_history.h"

namespace vantage {

// The sessions that end at this node. Dispatches their packets, accepts each setup at most once,
// and rejects the rest with a signed statement that lets the opener decide whether to retry.
class SessionTable {
 public:
  SessionTable(LinkContext& link_context, LinkTable& links, HandshakeService& handshakes,
               MemberStore& members, StreamHost& streams, StateStore& state_store);
  ~SessionTable();

  // Must precede every other call.
  void SetRoutePolicy(RoutePolicy& policy) { context_.policy = &policy; }
  void SetTimeouts(const StreamTimeouts& timeouts) { context_.timeouts = timeouts; }
  // Refuses every new stream.
  void StartDrain();
  // Refuses every new session, and saves the accepted setups for the next process.
  void SaveSetups() { setup_history_.SaveSetups(context_.handshakes.GetSetupKeys()); }

  // Returns the multiplexer for a new stream to `destination`, opening a session if necessary.
  Result<StreamMultiplexer*> AcquireMultiplexer(NodeId destination);
  // Takes one lookup, sends nothing and opens no session.
  PeerAvailability GetPeerAvailability(NodeId peer) const;

  // Returns false if the packet is invalid. `body` follows `header` in `payload`.
  bool HandlePacket(Neighbor& from, const IncomingPayload& payload, const CircuitHeader& header,
                    MutableByteView body);
  void HandleNotice(const Neighbor& from, const CircuitNotice& notice);
  // Refuses an early `setup` without its handshake. Returns the circuit packet that says so, unless
  // the refusal would not be final or a copy of the setup was just answered. `hello_source` is
  // the opener's address if its link was refused too.
  std::optional<Bytes> RefuseSession(CircuitId id, const CircuitSetup& setup,
                                     const std::optional<SocketAddress>& hello_source);

  // Appends the sessions of one of 256 partitions, over which they are spread evenly.
  void ListSessions(uint8_t partition, std::vector<SessionMetrics>& sessions) const;
  // Counts the resets and refusals that reachable peers have not acknowledged. Visits every
  // session.
  size_t CountAborts() const;
  void PrefetchCircuit(CircuitId id) const;

 private:
  struct HeldPacket;
  struct ClosedSession {
    Instant time;
    // Of the rejection that answers its packets.
    ErrorCode code{};
  };

  // Returns null unless the circuit exists, is open and leads to `from`.
  const SessionContext::CircuitEntry* FindCircuit(const Neighbor& from, CircuitId id) const;
  void HandleHeldPacket(const HeldPacket& packet);
  // Returns the session that the early `setup` names. If there is none, returns null, and handles
  // the packet again once its handshake has been accepted.
  ResponderSession* FindEarlySession(Neighbor& from, const IncomingPayload& payload, CircuitId id,
                                     const CircuitSetup& setup);
  // Returns the session that the token of `setup` names, or sends a rejection and returns null.
  ResponderSession* FindSession(Neighbor& from, CircuitId id, const CircuitSetup& setup);
  // Returns true if it created the session. Otherwise it may send a rejection.
  bool AcceptSession(Neighbor& from, CircuitId id, const CircuitSetup& setup,
                     const Result<HandshakeService::Acceptance>& acceptance);
  void CloseReplacedSessions(const ResponderSession& session);
  void SendRejection(Neighbor& to, CircuitId id, const CircuitSetup& setup, const Error& error,
                     Duration unusable_duration);
  // Returns nothing if the budget for signatures is spent.
  std::optional<Bytes> BuildRejection(CircuitId id, const CircuitSetup& setup, const Error& error,
                                      Duration unusable_duration, Duration retry_delay = {});

  void CheckAuthorizations();
  void ScheduleExpiryCheck(const Certificate& certificate);
  void RetireSession(Session& session);
  void RememberClosedSession(const SessionToken& token, ErrorCode code);
  void AnnounceClosedSessions();
  std::vector<Session*> ListOpenSessions() const;

  SessionContext context_;
  Runtime& runtime_;

  LoopbackSession loopback_;
  std::map<NodeId, std::unique_ptr<OpenerSession>> openers_;
  std::map<SessionToken, std::unique_ptr<ResponderSession>> responders_;
  std::map<Sha256Digest, ResponderSession*> responders_by_initiation_;
  std::multimap<NodeId, ResponderSession*> responders_by_peer_;

  // The recently closed sessions. `forgotten_session_` stands for any other unknown session.
  std::map<SessionToken, ClosedSession> closed_sessions_;
  std::deque<SessionToken> close_order_;
  ClosedSession forgotten_session_;
  // When a session last closed whose opener may lack the handshake's reply. Until then it accepted
  // early data, even if its setup key had been retired.
  Instant early_close_time_ = kDistantPast;
  SetupHistory setup_history_;
  // The setups that RefuseSession() has just answered. The budget for signatures bounds them.
  std::set<Sha256Digest> rejected_setups_;
  std::deque<std::pair<Instant, Sha256Digest>> rejection_expiries_;

  std::vector<std::unique_ptr<Session>> retired_sessions_;
  // Retired sessions whose end the policy has not been told yet.
  std::vector<OpenerSession*> unannounced_openers_;
  Timer retirement_timer_;
  Timer authorization_timer_;
};

}  // namespace vantage
