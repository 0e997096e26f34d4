#include "peer_distribution/share_publisher.h"

#include <algorithm>
#include <future>

#include "file_system/posix_file_system.h"
#include "transfer/result_macros.h"

namespace vantage {
namespace {

// A wait for the event loop checks this often whether that has stopped.
constexpr Duration kStopPollInterval = 100ms;

Result<std::shared_ptr<FilePieceStore>> LoadVersion(const transfer::PublishedSnapshot& published,
                                                    const std::shared_ptr<LoopMailbox>& mailbox) {
  ASSIGN_OR_RETURN(transfer::IndexedLayout indexed,
                   transfer::IndexedLayout::Build(published.snapshot->snapshot));
  return std::make_shared<FilePieceStore>(
      mailbox, std::move(indexed.layout),
      [source = published.source, paths = std::move(indexed.paths)](uint32_t index) {
        return source.OpenFile(paths[index]);
      });
}

Result<std::shared_ptr<FilePieceStore>> LoadManifest(const transfer::PublishedSnapshot& published,
                                                     const std::shared_ptr<LoopMailbox>& mailbox) {
  ASSIGN_OR_RETURN(transfer::PieceLayout layout,
                   transfer::BuildManifestLayout(published.snapshot->manifest_chunks));
  ASSIGN_OR_RETURN(const transfer::FilePointer file, transfer::CreateMemoryFile());
  for (uint64_t offset = 0; const Bytes& batch : published.snapshot->manifest_batches) {
    RETURN_IF_ERROR(file->Write(std::exchange(offset, offset + batch.size()), batch));
  }
  return std::make_shared<FilePieceStore>(
      mailbox, std::move(layout), [file](uint32_t) { return Result<transfer::FilePointer>(file); });
}

}  // namespace

SharePublisher::SharePublisher(swarm::SwarmHost& host, NodeId own_id, const Config& config,
                               std::shared_ptr<LoopMailbox> mailbox)
    : host_(host), own_id_(own_id), config_(config), mailbox_(std::move(mailbox)) {
  host_.SetShareCheck([this](const std::string& share, const Certificate& reader) {
    return FindAllowedShare(share, reader) != nullptr;
  });
}

const ShareConfig* SharePublisher::FindAllowedShare(const std::string& name,
                                                    const Certificate& reader) const {
  const auto share = std::ranges::find(config_.shares, name, &ShareConfig::name);
  return share != config_.shares.end() && share->allows_peers && IsAllowed(share->allow, reader)
             ? &*share
             : nullptr;
}

transfer::SnapshotPublisher SharePublisher::GetCallback() {
  return [this, mailbox = mailbox_](transfer::PublishedSnapshot snapshot,
                                    const std::string& reader) -> transfer::HeaderCompleter {
    if (!snapshot.share.allows_peers ||
        !transfer::PieceLayout::IsDistributable(snapshot.snapshot->snapshot.header)) {
      return nullptr;
    }
    const auto promise =
        std::make_shared<std::promise<std::pair<PublishedPointer, transfer::Header>>>();
    const auto publish =
        [this, promise, reader_id = GetNodeId(reader),
         own = std::make_shared<const transfer::PublishedSnapshot>(std::move(snapshot))] {
          transfer::Header header = own->snapshot->snapshot.header;
          PublishedPointer shared = PublishSnapshot(own, reader_id, header);
          promise->set_value({std::move(shared), std::move(header)});
        };
    // It holds `promise` too, which a mailbox that closes would otherwise break. It has no timeout,
    // because a late loop could not send the header anyway, and its readers need peers most.
    const auto complete_header =
        [promise, mailbox, future = promise->get_future().share()](transfer::Header& header) {
          while (future.wait_for(kStopPollInterval) != std::future_status::ready) {
            if (!mailbox->Post([] {})) {
              return;
            }
          }
          header = future.get().second;
        };
    return mailbox->Post(publish) ? complete_header : transfer::HeaderCompleter();
  };
}

SharePublisher::PublishedPointer SharePublisher::PublishSnapshot(PublishedPointer published,
                                                                 NodeId reader,
                                                                 transfer::Header& header) {
  std::erase_if(published_, [](const auto& entry) { return entry.second.expired(); });
  const transfer::SharedSnapshot& snapshot = *published->snapshot;
  if (const PublishedPointer earlier = published_[&snapshot].lock();
      earlier && earlier->share == published->share) {
    published = earlier;
  }
  published_[&snapshot] = published;
  const swarm::MemberCounts counts =
      PublishSwarm(published, header.version, reader, LoadVersion, std::nullopt);
  header.allows_peers = true;
  header.reader_count = counts.reader_count;
  header.holder_count = counts.holder_count;
  if (swarm::IsManifestDistributed(snapshot.manifest_size, counts.reader_count) &&
      !snapshot.manifest_chunks.empty()) {
    header.manifest_chunks = snapshot.manifest_chunks;
    PublishSwarm(published, snapshot.manifest_digest, reader, LoadManifest,
                 swarm::ComputeSwarmId(own_id_, published->share.name, header.version));
  }
  return published;
}

swarm::MemberCounts SharePublisher::PublishSwarm(
    const PublishedPointer& published, const Sha256Digest& digest, NodeId reader,
    StoreLoader load_store, const std::optional<swarm::SwarmId>& version_swarm) {
  const swarm::SwarmId swarm = swarm::ComputeSwarmId(own_id_, published->share.name, digest);
  const auto is_reader_allowed = [this, name = published->share.name,
                                  path = published->share.path](const Certificate& member) {
    const ShareConfig* share = FindAllowedShare(name, member);
    return share != nullptr && share->path == path;
  };
  return host_.Publish(
      swarm, reader, is_reader_allowed,
      [this, swarm, load_store, weak = std::weak_ptr(published)] {
        if (PublishedPointer strong = weak.lock(); strong && loading_swarms_.insert(swarm).second) {
          LoadContent(swarm, std::move(strong), load_store);
        }
      },
      version_swarm);
}

void SharePublisher::LoadContent(const swarm::SwarmId& swarm, PublishedPointer published,
                                 StoreLoader load_store) {
  RunDetached([this, swarm, load_store, published = std::move(published), mailbox = mailbox_] {
    mailbox->Post([this, swarm, store = load_store(*published, mailbox).value_or(nullptr)] {
      loading_swarms_.erase(swarm);
      if (store) {
        host_.AddContent(swarm, store, store->GetLayout().GetPieceCount());
      }
    });
  });
}

}  // namespace vantage
