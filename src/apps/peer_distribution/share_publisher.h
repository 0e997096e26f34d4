#pragma once

#include <map>
#include <memory>
#include <set>

#include "peer_distribution/file_piece_store.h"
#include "swarm/swarm_host.h"
#include "transfer/share_server.h"

namespace vantage {

// Makes this node the origin of the versions that its shares send, and of their manifests.
class SharePublisher {
 public:
  // The references must outlive it, and `mailbox` must be closed before its end.
  SharePublisher(swarm::SwarmHost& host, NodeId own_id, const Config& config,
                 std::shared_ptr<LoopMailbox> mailbox);

  // The result may run on any other thread, also after this object's end.
  transfer::SnapshotPublisher GetCallback();

 private:
  using PublishedPointer = std::shared_ptr<const transfer::PublishedSnapshot>;
  using StoreLoader = Result<std::shared_ptr<FilePieceStore>> (*)(
      const transfer::PublishedSnapshot& published, const std::shared_ptr<LoopMailbox>& mailbox);

  // Returns null unless `reader` may fetch the share `name` from peers.
  const ShareConfig* FindAllowedShare(const std::string& name, const Certificate& reader) const;
  // Returns `published`, or an equal one that other readers still hold.
  PublishedPointer PublishSnapshot(PublishedPointer published, NodeId reader,
                                   transfer::Header& header);
  swarm::MemberCounts PublishSwarm(const PublishedPointer& published, const Sha256Digest& digest,
                                   NodeId reader, StoreLoader load_store,
                                   const std::optional<swarm::SwarmId>& version_swarm);
  void LoadContent(const swarm::SwarmId& swarm, PublishedPointer published, StoreLoader load_store);

  swarm::SwarmHost& host_;
  const NodeId own_id_;
  const Config& config_;
  const std::shared_ptr<LoopMailbox> mailbox_;
  // A snapshot belongs to one source of one share.
  std::map<const transfer::SharedSnapshot*, std::weak_ptr<const transfer::PublishedSnapshot>>
      published_;
  // Those whose store a thread is preparing.
  std::set<swarm::SwarmId> loading_swarms_;
};

}  // namespace vantage
