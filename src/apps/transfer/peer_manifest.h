#pragma once

#include "transfer/peer_socket.h"

namespace vantage::transfer {

// Fetches the messages of a manifest from its swarm, and leaves them to the daemon for other
// readers. Returns them verified, in a file. `chunks` is Header::manifest_chunks.
Result<FilePointer> FetchManifestFromPeers(PeerOptions& options, const std::vector<Chunk>& chunks);

}  // namespace vantage::transfer
