#pragma once

#include <map>
#include <string_view>

#include "directory/control_context.h"

namespace vantage {

// Returns every byte that it receives.
inline constexpr std::string_view kEchoService = "_echo";
// Sends zeros as fast as the stream allows.
inline constexpr std::string_view kLoadService = "_load";

// Serves the streams of other members' pings, each for a limited time.
class PingServer final : private StreamListener, private StreamHandler {
 public:
  explicit PingServer(const ControlContext& context) : context_(context) {}

  void Start();

 private:
  struct ServedStream {
    ServedStream(PingServer& server, StreamHandle handle, bool sends_load);

    bool is_load;
    Timer expiry_timer;
  };

  void HandleIncomingStream(const IncomingStream& stream) override;
  void HandleStreamEvents(StreamHandle stream, StreamEvents events) override;
  // Both return false when the stream should end.
  bool Echo(StreamHandle stream);
  bool SendLoad(StreamHandle stream);
  void Release(StreamHandle stream);

  const ControlContext& context_;
  std::map<StreamHandle, ServedStream> streams_;
};

}  // namespace vantage
