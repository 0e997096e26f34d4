#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/error.h"
#include "stream/message_admission.h"
#include "stream/stream.h"

namespace vantage {

// By service, for all sessions of a node. The sessions own them.
using UplinkAdmissions = std::map<std::string, std::weak_ptr<MessageAdmission>, std::less<>>;

// Counts the large messages that a session's streams wait to send, and refuses new streams to a
// service whose messages overload the session's route or the node's uplink.
class MessageBacklog {
 public:
  // The open streams of the session, and those to the service in all sessions.
  struct StreamCounts {
    size_t session_count = 0;
    size_t node_count = 0;
  };

  // `uplink_admissions` must outlive this object.
  explicit MessageBacklog(UplinkAdmissions& uplink_admissions)
      : uplink_admissions_(uplink_admissions) {}

  // Call after the stream has been scheduled.
  void UpdateStream(Instant now, Stream& stream);
  void RemoveStream(Instant now, Stream& stream) {
    RemoveMessage(now, stream, /*has_ended=*/false);
  }
  // Call when `size` new bytes are sent.
  void HandleSend(Instant now, const Stream& stream, uint64_t size);

  // Call once for each new stream.
  Result<> AdmitStream(Instant now, std::string_view name, const MessageAdmission::Path& path,
                       StreamCounts counts);
  // See MessageAdmission::NeedsPriority(), for the stream's service.
  bool NeedsPriority(Instant now, const Stream& stream) const;

 private:
  struct Service {
    void ReplaceEntry(Instant now, MessageAdmission::Entry previous, MessageAdmission::Entry entry);

    MessageAdmission route;
    std::shared_ptr<MessageAdmission> uplink;
    MessageAdmission::Share uplink_share;
  };

  struct Message {
    uint64_t start_offset = 0;
    MessageAdmission::Entry entry;
  };

  Service& GetService(Instant now, const std::string& name);
  void RemoveMessage(Instant now, Stream& stream, bool has_ended);

  UplinkAdmissions& uplink_admissions_;
  // Those with recent messages.
  std::map<std::string, Service, std::less<>> services_;
  // Few streams have one, so it is no field of each. It is never iterated.
  boost::unordered_flat_map<const Stream*, Message> messages_;
};

}  // namespace vantage
