#pragma once

#include <cstdint>
#include <optional>

#include "base/address.h"
#include "base/bytes.h"
#include "base/units.h"

namespace vantage {

// A tunnel has one TCP connection for each lane, so a lost segment of bulk never delays a request.
enum class Lane : uint8_t { kInteractive = 0, kBulk = 1 };

// Carries datagrams over TCP. A call for a tunnel that has closed does nothing, and no call runs a
// method of the TunnelHandler.
class TunnelSockets {
 public:
  virtual ~TunnelSockets() = default;

  // Returns 0 if no socket can be opened.
  virtual TunnelId OpenTunnel(const SocketAddress& address) = 0;
  virtual void CloseTunnel(TunnelId tunnel) = 0;
  // An accepted tunnel closes soon, and carries little, unless this is called now and then.
  virtual void ConfirmMember(TunnelId tunnel) = 0;

  // If the lane has no room, returns when to ask again.
  virtual std::optional<Instant> GetBlockedUntil(TunnelId tunnel, Lane lane) const = 0;
  // Takes a datagram even if the lane has no room, but drops it beyond a larger limit.
  virtual void SendDatagram(TunnelId tunnel, Lane lane, ByteView datagram) = 0;
  virtual void Flush() = 0;
};

// For the tunnels of OpenTunnel().
class TunnelHandler {
 public:
  virtual ~TunnelHandler() = default;

  virtual void HandleTunnelReady(TunnelId tunnel) = 0;
  virtual void HandleTunnelClosed(TunnelId tunnel) = 0;
};

}  // namespace vantage
