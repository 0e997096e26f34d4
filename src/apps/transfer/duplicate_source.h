#pragma once

#include <vector>

#include "transfer/chunk_source.h"

namespace vantage::transfer {

// Takes each chunk that an earlier request of this transfer has, so that no content is sent twice.
class DuplicateSource final : public ChunkSource {
 public:
  explicit DuplicateSource(const Transaction& transaction) : transaction_(transaction) {}

  // Offers the chunks of a file that is already staged.
  Result<> AddStagedSegment(const LocatedSegment& located);
  Result<> FetchChunks(ChunkRequest& request) override;
  // Copies them from the staged files, after all other sources have finished. A chunk whose first
  // copy has failed stays missing until the next plan.
  Result<> CopyChunks();

 private:
  // Returns the mask of those that have an earlier position.
  Result<uint64_t> AddChunks(const LocatedSegment& located);

  const Transaction& transaction_;
  // The first position of each chunk.
  Database database_ =
      Database::CreateTemporary("CREATE TABLE chunks(key INTEGER PRIMARY KEY, path, position)");
  std::vector<ChunkRequest> requests_;
};

}  // namespace vantage::transfer
