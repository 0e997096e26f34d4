#pragma once

#include <functional>

#include "base/state_store.h"
#include "base/timer.h"
#include "membership/identity.h"
#include "membership/member_store.h"

namespace vantage {

// Carries the log's requests between offices.
class LogTransport {
 public:
  static constexpr size_t kMaxRequestSize = size_t{2} << 20;

  using Callback = std::function<void(Result<Bytes> response)>;

  virtual ~LogTransport() = default;

  // `callback` runs exactly once, after this call has returned.
  virtual void Call(NodeId office, Bytes request, Duration timeout, Callback callback) = 0;
  // True if `office` is known to be up. Call() may succeed even if it is not.
  virtual bool HasLink(NodeId office) const = 0;
};

struct LogReply {
  Bytes response;
  // If set, `response` must not leave before it is true.
  SaveReceipt receipt;
};

// What every part of an office's MemberLog uses.
struct LogContext {
  Runtime& runtime;
  const Identity& identity;
  const MemberStore& members;
  StateStore& state_store;
  LogTransport& transport;

  Instant GetNow() const { return runtime.GetNow(); }
  NodeId GetSelf() const { return identity.certificate.GetId(); }
};

}  // namespace vantage
