#include "directory/log_transport.h"

#include <string>
#include <utility>

namespace vantage {
namespace {

constexpr std::string_view kLogService = "_log";

}  // namespace

void RpcLogTransport::Serve(MemberLog& log) {
  rpc_.Serve(std::string(kLogService),
             [this, &log](NodeId peer, ByteView request) -> Result<Bytes> {
               if (!context_.IsOffice(peer)) {
                 return MakeError(ErrorCode::kDenied, "only offices exchange the membership log");
               }
               return log.HandleRequest(peer, request).map([this](LogReply reply) {
                 rpc_.HoldResponse(std::move(reply.receipt));
                 return std::move(reply.response);
               });
             });
}

// A name may have passed from an office to a home.
void RpcLogTransport::Call(NodeId office, Bytes request, Duration timeout, Callback callback) {
  rpc_.Call(office, kLogService, std::move(request), timeout,
            [this, office, callback = std::move(callback)](Result<Bytes> response) {
              callback(context_.IsOffice(office)
                           ? std::move(response)
                           : MakeError(ErrorCode::kUnreachable, "{} is not known as an office",
                                       context_.GetName(office)));
            });
}

}  // namespace vantage
