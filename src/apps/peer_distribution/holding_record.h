#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "peer_distribution/file_piece_store.h"

namespace vantage {

// What a daemon needs to serve a version again after a restart.
struct HoldingRecord {
  struct File {
    // See PieceChunk::file_index.
    uint32_t index = 0;
    // Absolute, and without symlinks.
    std::string path;
    uint64_t inode = 0;
    // A later file can have the same inode number.
    transfer::FileTime change_time;

    bool operator==(const File&) const = default;
  };

  swarm::SwarmId swarm{};
  NodeId origin{};
  uint64_t total_size = 0;
  // From transfer::EncodeChunks().
  Bytes chunks;
  std::vector<File> files;

  static Result<HoldingRecord> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const HoldingRecord&) const = default;
};

// The file of one HoldingRecord. Destruction deletes it, unless Keep() was called.
class HoldingFile {
 public:
  explicit HoldingFile(std::filesystem::path path) : path_(std::move(path)) {}
  HoldingFile(const HoldingFile&) = delete;
  HoldingFile& operator=(const HoldingFile&) = delete;
  ~HoldingFile();

  // Completes `record` from `layout` and `files`. Blocks. A failure only ends serving at a restart.
  void Write(HoldingRecord record, const transfer::PieceLayout& layout,
             const PassedFiles& files) const;
  void Keep() { is_kept_ = true; }

 private:
  const std::filesystem::path path_;
  std::atomic<bool> is_kept_ = false;
};

struct RestoredHolding {
  swarm::SwarmId swarm{};
  NodeId origin{};
  transfer::PieceLayout layout;
  std::shared_ptr<PassedFiles> files;
  // Those whose files are all open.
  std::vector<swarm::PieceIndex> pieces;
  std::filesystem::path record_path;
};

// Opens the files of the records at `paths` with the daemon's own rights, newest record first, and
// at most `max_file_count` in all. Accepts only the unchanged files that commands have passed.
// Deletes the records that are older than `max_age` or have no file left. Blocks.
void RestoreHoldings(std::vector<std::filesystem::path> paths, Duration max_age,
                     size_t max_file_count,
                     const std::function<void(std::shared_ptr<RestoredHolding> holding)>& visit);

}  // namespace vantage
