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
  // What the tracker asks of other nodes, only if the publications alone do not decide.
  struct Queries {
    // Returns all nodes of the source.
    std::function<std::vector<std::string>()> list_nodes;
    // True if a node is known to offer the share no longer.
    std::function<bool(const std::string& node)> has_retired;
    // Returns the latest publications of the other offices, by node.
    std::function<std::map<std::string, Publication>()> get_other_offers;
    // Returns the manifest of a version at the offering node.
    std::function<Result<Manifest>(const Version& version)> fetch_manifest;
  };

  // `mirror` and `copy` must outlive it.
  PublicationTracker(const MirrorConfig& mirror, std::filesystem::path state_directory,
                     LocalCopy& copy)
      : mirror_(mirror), state_directory_(std::move(state_directory)), copy_(copy) {}

  // Call it before the other methods. If the record is missing or from a backup, an `any:` mirror
  // hashes its copy.
  Result<> Load();

  // Returns what to record if the copy gets `offered`, or why it must not.
  Result<Publication> SelectSuccessor(const std::string& node, const Publication& offered,
                                      const Queries& queries);

  bool IsOrigin(const std::string& node) const {
    return record_.publication && record_.publication->origin_node == node;
  }
  // Notes that the origin of the copy still publishes the path. It is stored hourly, and by
  // StoreContactTime().
  void RecordContact();
  void StoreContactTime();

  // These take a result of SelectSuccessor().
  Result<> BeginUpdate(const Publication& next);
  Result<> RecordCopy(const Publication& next);
  // Records `next` if the copy has its identity already.
  Result<> RecordRepetition(const Publication& next);

  // Returns the version that the update may get without a new scan position. It is zero, which no
  // source has, if the copy is ahead of the last offer.
  Version GetAnnouncedVersion(const Publication& next) const {
    return is_ahead_of_offer_ ? Version{} : next.identity.version;
  }
  // Makes the version of `header` that of the running update. Fails unless its position is known
  // to follow the announced one.
  Result<> AdvanceUpdate(const Header& header);

  // True if the last result of SelectSuccessor() has needed a check of its entries.
  bool HasDivergedUpdate() const { return has_diverged_update_; }

  // Ends an update that has committed `identity`. With `has_failures`, it may have changed nothing.
  Result<> RecordCommit(const SourceIdentity& identity, const Manifest& manifest,
                        bool has_failures);
  // Forgets an update that has not changed the copy. Otherwise an office that fails while it sends
  // the newest build would bar the second newest.
  Result<> DiscardUnappliedUpdate();

 private:
  struct EntryCheck {
    SourceIdentity identity;
    ChangeList changes;
    uint64_t time_ns = 0;
    Result<> status;
    Instant expiry_time = kDistantPast;
  };

  // Fails if an update to `offered` would change an entry that `node` has from before `time_ns`.
  Result<> CheckEntries(const std::string& node, const Publication& offered, uint64_t time_ns,
                        const Queries& queries);
  // True if the latest offer of each of `nodes` was `version`.
  bool IsUnanimous(const Version& version, const std::vector<std::string>& nodes) const;
  Result<> StoreRecord(const PublicationRecord& record);

  const MirrorConfig& mirror_;
  const std::filesystem::path state_directory_;
  LocalCopy& copy_;
  const std::string source_path_ = JoinPath(mirror_.from.share, NormalizePath(mirror_.from.path));
  PublicationRecord record_;
  bool has_diverged_update_ = false;
  bool is_ahead_of_offer_ = false;
  // As OrderContext::origin_contact_time_ns, and as its file has it.
  uint64_t contact_time_ns_ = 0;
  uint64_t stored_contact_time_ns_ = 0;
  // That of an update which has got a later version. Until its next scan, the node announces it or
  // a successor, without lagging.
  std::optional<Publication> overtaken_update_;
  // By node.
  std::map<std::string, Version> offered_versions_;
  std::map<std::string, EntryCheck> entry_checks_;
};

}  // namespace vantage::transfer
