#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "base/node_id.h"

namespace vantage {

// The streams that their application replaces by one to another peer if they stall, and whose data
// a known node, the origin, can send instead. A session with only such streams keeps one route: it
// has no standby, races no routes, adds none for bulk, and its only relays are offices other than
// the origin. The uplink of the origin, or of a home, would carry the same bytes without the peer.
// It prefers the direct path to any relay, and closes soon after its last stream. A session
// that another application has used is exempt for the rest of its life.
class ReplaceableStreams {
 public:
  struct Entry {
    // Must have static storage duration.
    std::string_view service;
    NodeId origin{};
  };

  // Registers one stream for its own lifetime, which must begin before the stream is opened.
  class Registration {
   public:
    Registration(ReplaceableStreams& streams, NodeId peer, const Entry& entry)
        : streams_(streams), entry_(streams.entries_.emplace(peer, entry)) {}
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration() { streams_.entries_.erase(entry_); }

   private:
    ReplaceableStreams& streams_;
    std::multimap<NodeId, Entry>::iterator entry_;
  };

  std::vector<Entry> ListEntries(NodeId peer) const {
    std::vector<Entry> entries;
    for (auto [entry, end] = entries_.equal_range(peer); entry != end; ++entry) {
      entries.push_back(entry->second);
    }
    return entries;
  }

 private:
  std::multimap<NodeId, Entry> entries_;
};

}  // namespace vantage
