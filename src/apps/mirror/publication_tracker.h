#pragma once

#include <functional>
#include <map>

#include "mirror/local_copy.h"
#include "mirror/publication_record.h"

namespace vantage::transfer {

// Keeps the PublicationRecord of a mirror at least as recent as its copy, and refuses the
// publications that may be older. It belongs to the mirror's thread.
class PublicationTracker {
 public:
  using NodeLister = std::function<std::vector<std::string>()>;

  // `mirror` and `copy` must outlive it.
  PublicationTracker(const MirrorConfig& mirror, std::filesystem::path state_directory,
                     LocalCopy& copy)
      : mirror_(mirror), state_directory_(std::move(state_directory)), copy_(copy) {}

  // Call it before the other methods. If the record is missing or from a backup, an `any:` mirror
  // hashes its copy.
  Result<> Load();

  // Returns what to record if the copy gets `offered`, or why it must not. `list_nodes` returns all
  // nodes of the source.
  Result<Publication> SelectSuccessor(const std::string& node, const Publication& offered,
                                      const NodeLister& list_nodes);

  // These take a result of SelectSuccessor().
  Result<> BeginUpdate(const Publication& next);
  Result<> RecordCopy(const Publication& next);
  // Records `next` if the copy has its identity already.
  Result<> RecordRepetition(const Publication& next);

  // Ends an update that has committed. With `has_failures`, it may have changed nothing.
  Result<> RecordCommit(bool has_failures);
  // Forgets an update that has not changed the copy. Otherwise an office that fails while it sends
  // the newest build would bar the second newest.
  Result<> DiscardUnappliedUpdate();

 private:
  // True if the latest offer of each of `nodes` was `version`.
  bool IsUnanimous(const Version& version, const std::vector<std::string>& nodes) const;
  Result<> StoreRecord(const PublicationRecord& record);

  const MirrorConfig& mirror_;
  const std::filesystem::path state_directory_;
  LocalCopy& copy_;
  const std::string source_path_ = JoinPath(mirror_.from.share, NormalizePath(mirror_.from.path));
  PublicationRecord record_;
  // By node.
  std::map<std::string, Version> offered_versions_;
};

}  // namespace vantage::transfer
