#pragma once

#include <memory>

#include "mirror/publication_history.h"
#include "transfer/share_server.h"

namespace vantage::transfer {

// Returns what orders the snapshots that a ShareServer sends to mirrors ahead of their scanners. At
// an origin they get a time of the share's ScanClock, and from a copy the time of its record.
SequencerFactory CreateSequencerFactory(std::shared_ptr<PublicationHistory> history,
                                        std::filesystem::path state_directory);

}  // namespace vantage::transfer
