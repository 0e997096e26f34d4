#include "transfer/request_handler.h"

#include "transfer/receiver.h"
#include "transfer/result_macros.h"
#include "transfer/sender.h"

namespace vantage::transfer {
namespace {

// If a symlink changes before this call, a later attempt finds another version and fails.
std::string ResolveSymlinks(const std::filesystem::path& share_path, const std::string& path) {
  std::error_code error;
  const std::string resolved_path = std::filesystem::relative(share_path / path, share_path, error);
  return error || resolved_path.size() > kMaxPathSize ? path : resolved_path;
}

Result<Summary> HandleGet(MessageStream& messages, const AuthorizedRequest& authorized,
                          const Directory& share, TransferCache& cache, Progress& progress) {
  const Request& request = authorized.request;
  ASSIGN_OR_RETURN(const Source source,
                   Source::Open(share, request.path, ExcludeList(request.exclude_patterns)));
  Header header = source.GetHeader();
  if (request.is_resumed && header.version != request.version) {
    return MakeChangedFileError(source.GetDisplayPath());
  }
  header.resolved_path = ResolveSymlinks(authorized.share_path, request.path);
  progress.SetTotals(header);
  RETURN_IF_ERROR(messages.Send(MessageType::kHeader, header.Encode()));
  RETURN_IF_ERROR(SendSource(messages, source, request.is_destination_empty, cache, progress));
  return messages.ReceivePayload(MessageType::kDone).and_then(Summary::Decode);
}

Result<Summary> HandlePut(MessageStream& messages, const AuthorizedRequest& authorized,
                          const Directory& share, TransferCache& cache, Progress& progress) {
  const Request& request = authorized.request;
  ASSIGN_OR_RETURN(const Header header,
                   messages.ReceivePayload(MessageType::kHeader).and_then(Header::Decode));
  progress.SetTotals(header);
  const auto acknowledge = [&](const Summary& summary) {
    return AcknowledgeTransfer(messages, summary).map([&] { return summary; });
  };
  // The receipt repeats a lost kDone. Without it, Destination::Open() refuses a finished upload.
  const Sha256Digest receipt_key = ComputeSha256({AsBytes("receipt "), AsBytes(request.transfer_id),
                                                  AsBytes(messages.GetStream().GetPeer().name)});
  if (const std::optional<Bytes> receipt = cache.FindValue(receipt_key)) {
    return Summary::Decode(*receipt).and_then(acknowledge);
  }
  const DestinationOptions options{.base = share,
                                   .path = request.path,
                                   .source_name = request.source_name,
                                   .excludes = ExcludeList(request.exclude_patterns),
                                   .deletes_extra_entries = request.deletes_extra_entries,
                                   .upload_id = request.transfer_id,
                                   .is_resumed_upload = request.is_resumed,
                                   .may_disclose_content = authorized.may_read};
  ASSIGN_OR_RETURN(const auto destination, Destination::Open(options, header.root));
  const bool is_empty = destination->WasEmpty();
  RETURN_IF_ERROR(messages.Send(MessageType::kAccept, std::array{static_cast<uint8_t>(is_empty)}));
  // The client does not retry after kIo, so the staging directory need not stay for this upload.
  const auto release_ownership = [&](const Error& error) {
    if (error.code == ErrorCode::kIo) {
      static_cast<void>(RevokeStagingOwner(destination->GetStaging().GetDirectory(), ""));
    }
  };
  ASSIGN_OR_RETURN(Summary summary,
                   ReceiveSource(messages, header, *destination, is_empty, cache, progress)
                       .or_else(release_ownership));
  if (!authorized.may_read) {
    summary.extra_paths.items.clear();
  }
  cache.StoreValue(receipt_key, summary.Encode());
  return acknowledge(summary);
}

}  // namespace

Result<Summary> HandleRequest(MessageStream& messages, const AuthorizedRequest& authorized,
                              TransferCache& cache, Progress& progress) {
  const Request& request = authorized.request;
  ASSIGN_OR_RETURN(const Directory share, Directory::OpenRoot(authorized.share_path, request.share,
                                                              Confinement::kBeneath));
  if (request.operation == Operation::kList) {
    return SendListing(messages, share, request.path).map([] { return Summary{}; });
  }
  return (request.operation == Operation::kGet ? HandleGet : HandlePut)(messages, authorized, share,
                                                                        cache, progress);
}

}  // namespace vantage::transfer
