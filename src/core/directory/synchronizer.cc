#include "directory/synchronizer.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Up to this many fingerprints (2 KB) are sent whole, which saves the round trip for the digests.
constexpr size_t kMaxUnbucketedCount = 256;
constexpr size_t kItemsPerBucket = 16;
constexpr size_t kMaxBucketCount = 16384;
constexpr size_t kMaxResponseItemCount = 2048;
// The receiver of a request verifies its items at once, which takes about 0.1 ms each.
constexpr size_t kMaxRequestItemCount = 32;
// The items of a response are verified in batches, between which the node serves its traffic.
constexpr size_t kImportBatchSize = 8;
constexpr Duration kImportBatchInterval = 2ms;
// Ends a synchronization whose items keep failing verification, and so keep differing.
constexpr size_t kMaxRoundCount = 128;
constexpr Duration kCallTimeout = 15s;

Result<> CheckBucketCount(size_t bucket_count) {
  if (bucket_count == 0 || bucket_count > kMaxBucketCount) {
    return MakeError(ErrorCode::kInvalidArgument, "bucket_count={}: expected 1 to {}", bucket_count,
                     kMaxBucketCount);
  }
  return {};
}

bool IsSelected(const Bytes& bucket_mask, uint64_t fingerprint) {
  return bucket_mask[fingerprint % bucket_mask.size()] != 0;
}

std::vector<uint64_t> SortFingerprints(std::vector<uint64_t> fingerprints) {
  std::ranges::sort(fingerprints);
  return fingerprints;
}

}  // namespace

Synchronizer::Synchronizer(const ControlContext& context, Replica& replica, Rpc& rpc,
                           CatchUpMonitor& catch_up, RevocationImporter& importer)
    : context_(context),
      replica_(replica),
      rpc_(rpc),
      catch_up_(catch_up),
      importer_(importer),
      import_timer_(context.runtime, [this] { ImportBatch(); }) {}

void Synchronizer::Synchronize(NodeId peer, DirectoryScope scope) {
  job_ = Job{.peer = peer, .scope = scope};
  StartRound();
}

template <typename Response>
void Synchronizer::CallPeer(const DirectoryMessage& request,
                            std::function<void(Response)> callback) {
  CallDirectory<Response>(rpc_, job_->peer, request, kCallTimeout,
                          [this, callback = std::move(callback)](std::optional<Response> response) {
                            if (response) {
                              callback(std::move(*response));
                            } else {
                              job_.reset();
                            }
                          });
}

void Synchronizer::StartRound() {
  const size_t item_count = replica_.ListFingerprints(job_->scope).size();
  if (item_count <= kMaxUnbucketedCount) {
    RequestDifference({1});
    return;
  }
  const size_t bucket_count = std::min(item_count / kItemsPerBucket, kMaxBucketCount);
  const BucketDigests own{job_->scope, ComputeDigests(job_->scope, bucket_count)};
  CallPeer<BucketDigests>(own, [this, own](BucketDigests remote) {
    remote.digests.resize(own.digests.size());
    Bytes bucket_mask;
    std::ranges::transform(own.digests, remote.digests, std::back_inserter(bucket_mask),
                           std::not_equal_to());
    RequestDifference(std::move(bucket_mask));
  });
}

void Synchronizer::RequestDifference(Bytes bucket_mask) {
  DifferenceRequest request{job_->scope, std::move(bucket_mask),
                            replica_.ListFingerprints(job_->scope)};
  std::erase_if(request.fingerprints, [&](uint64_t fingerprint) {
    return !IsSelected(request.bucket_mask, fingerprint);
  });
  CallPeer<DifferenceResponse>(request, [this](DifferenceResponse response) {
    job_->difference = std::move(response);
    job_->imported_count = 0;
    job_->refused_removals.clear();
    ImportBatch();
  });
}

// An item that fails verification is skipped: the peer's clock or revocations may differ.
void Synchronizer::ImportItem(size_t index) {
  const DirectoryItems& items = job_->difference.items;
  if (index < items.revocations.size()) {
    std::ignore =
        importer_.AddRevocation(items.revocations[index],
                                context_.IsOffice(job_->peer) ? RevocationSet::Source::kOfficeOrDisk
                                                              : RevocationSet::Source::kAnyMember,
                                job_->refused_removals);
  } else {
    std::ignore = context_.members.AddRecord(items.records[index - items.revocations.size()],
                                             context_.runtime.GetWallTime());
  }
}

void Synchronizer::ImportBatch() {
  const DifferenceResponse& difference = job_->difference;
  const size_t item_count = difference.items.GetCount();
  const size_t revocation_count = difference.items.revocations.size();
  const size_t end = std::min(job_->imported_count + kImportBatchSize, item_count);
  while (job_->imported_count < end) {
    ImportItem(job_->imported_count++);
  }
  // Revocations come first, so a response with another item has all of them.
  if (end >= revocation_count && (!difference.is_truncated || item_count > revocation_count) &&
      !std::exchange(job_->has_all_revocations, true)) {
    if (job_->refused_removals.empty()) {
      catch_up_.HandleComparison(job_->peer, difference.health);
    } else {
      importer_.SetUnconfirmedRemovals(job_->refused_removals);
    }
  }
  if (end < item_count) {
    import_timer_.ArmAfter(kImportBatchInterval);
    return;
  }
  ExportMissingItems();
}

void Synchronizer::ExportMissingItems() {
  const std::vector<uint64_t> missing = SortFingerprints(job_->difference.missing_fingerprints);
  const DirectoryItems items = replica_.CollectItems(
      job_->scope,
      [&](uint64_t fingerprint) { return std::ranges::binary_search(missing, fingerprint); },
      kMaxRequestItemCount);
  // The peer fetches a large number of records itself, but it may have no other source of
  // revocations.
  const bool has_more =
      job_->difference.is_truncated || items.revocations.size() == kMaxRequestItemCount;
  if (items.GetCount() == 0) {
    FinishRound(has_more);
    return;
  }
  CallPeer<DirectoryItems>(items, [this, has_more](DirectoryItems newer) {
    newer.records.resize(std::min(newer.records.size(), kMaxRequestItemCount));
    for (const Bytes& record : newer.records) {
      std::ignore = context_.members.AddRecord(record, context_.runtime.GetWallTime());
    }
    FinishRound(has_more);
  });
}

void Synchronizer::FinishRound(bool has_more) {
  if (has_more && ++job_->round_count < kMaxRoundCount) {
    StartRound();
  } else {
    job_.reset();
  }
}

std::vector<uint64_t> Synchronizer::ComputeDigests(DirectoryScope scope,
                                                   size_t bucket_count) const {
  std::vector<uint64_t> digests(bucket_count);
  for (const uint64_t fingerprint : replica_.ListFingerprints(scope)) {
    digests[fingerprint % bucket_count] ^= fingerprint;
  }
  return digests;
}

Result<BucketDigests> Synchronizer::Respond(const BucketDigests& request) const {
  return CheckBucketCount(request.digests.size()).map([&] {
    return BucketDigests{request.scope, ComputeDigests(request.scope, request.digests.size())};
  });
}

Result<DifferenceResponse> Synchronizer::Respond(const DifferenceRequest& request) const {
  return CheckBucketCount(request.bucket_mask.size()).map([&] {
    const std::vector<uint64_t> remote = SortFingerprints(request.fingerprints);
    DifferenceResponse response{.health = catch_up_.GetHealth()};
    response.items = replica_.CollectItems(
        request.scope,
        [&](uint64_t fingerprint) {
          return IsSelected(request.bucket_mask, fingerprint) &&
                 !std::ranges::binary_search(remote, fingerprint);
        },
        kMaxResponseItemCount);
    response.is_truncated = response.items.GetCount() == kMaxResponseItemCount;
    std::ranges::set_difference(remote, SortFingerprints(replica_.ListFingerprints(request.scope)),
                                std::back_inserter(response.missing_fingerprints));
    return response;
  });
}

Result<DirectoryItems> Synchronizer::Respond(const DirectoryItems& request) {
  if (request.GetCount() > kMaxRequestItemCount) {
    return MakeError(ErrorCode::kInvalidArgument, "item_count={}: expected at most {}",
                     request.GetCount(), kMaxRequestItemCount);
  }
  Result<> result;
  RevocationImporter::RemovalMap refused_removals;
  for (const Bytes& revocation : request.revocations) {
    if (const Result<bool> added = importer_.AddRevocation(
            revocation, RevocationSet::Source::kAnyMember, refused_removals);
        !added) {
      result = tl::unexpected(added.error());
    }
  }
  DirectoryItems newer;
  for (const Bytes& encoded : request.records) {
    const Result<MemberRecordPtr> record =
        context_.members.VerifyRecord(encoded, context_.runtime.GetWallTime());
    const Result<bool> is_new = record.and_then([this](const MemberRecordPtr& verified) {
      return context_.members.InsertRecord(verified);
    });
    if (is_new.value_or(false)) {
      catch_up_.HandleReportedRecord(**record);
    } else if (is_new) {
      newer.records.push_back(
          CopyBytes(context_.members.FindRecord((*record)->GetId())->GetEncoded()));
    }
  }
  if (result && !request.revocations.empty()) {
    result = replica_.SaveRevocations().map(std::bind_front(&Rpc::HoldResponse, &rpc_));
  }
  return result.map([&] { return newer; });
}

}  // namespace vantage
