#pragma once

#include "directory/rpc.h"
#include "member_log/member_log.h"

namespace vantage {

// Carries the membership log over internal streams, which relays carry where offices have no link.
class RpcLogTransport final : public LogTransport {
 public:
  RpcLogTransport(const ControlContext& context, Rpc& rpc) : context_(context), rpc_(rpc) {}

  // Passes the requests of other offices to `log`, which must use this transport.
  void Serve(MemberLog& log);

  void Call(NodeId office, Bytes request, Duration timeout, Callback callback) override;
  bool HasLink(NodeId office) const override { return context_.FindLink(office).has_value(); }

 private:
  const ControlContext& context_;
  Rpc& rpc_;
};

}  // namespace vantage
