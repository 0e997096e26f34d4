#include "transfer/remote_path.h"

#include "base/text.h"
#include "transfer/office_selection.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr size_t kMaxListingSize = size_t{512} << 20;

// Collects the messages of `type` that answer `operation`.
template <typename Item>
Result<std::vector<Item>> ReceiveListing(const std::filesystem::path& socket_path,
                                         const RemotePath& remote, Operation operation,
                                         MessageType type, Result<Item> (*decode)(ByteView)) {
  std::vector<Item> items;
  const auto receive_items = [&](MessageStream& messages) -> Result<> {
    for (size_t listing_size = 0; listing_size <= kMaxListingSize;) {
      ASSIGN_OR_RETURN(const Message message, messages.Receive());
      if (message.type != type) {
        return message.type == MessageType::kEnd
                   ? Result<>()
                   : MakeProtocolError("unexpected message in a listing");
      }
      ASSIGN_OR_RETURN(items.emplace_back(), decode(message.payload));
      listing_size += sizeof(Item) + message.payload.size();
    }
    return MakeError(ErrorCode::kIo, "the listing exceeds max_size={}", kMaxListingSize);
  };
  ASSIGN_OR_RETURN(client::Client client, client::Client::Open(socket_path));
  ASSIGN_OR_RETURN(const std::vector<std::string> nodes, ListSourceNodes(client, remote));
  std::optional<Error> first_error;
  for (const std::string& node : nodes) {
    items.clear();
    const Result<> status =
        RunRequest(client, node, {operation, remote.share, remote.path},
                   nodes.size() > 1 ? kFailoverTimeout : kMinStallTimeout, receive_items);
    if (status) {
      return items;
    }
    first_error = first_error.value_or(status.error());
  }
  return tl::unexpected(*first_error);
}

}  // namespace

Result<> CheckNamedNode(const RemotePath& remote) {
  if (remote.IsAnycast()) {
    return MakeError(ErrorCode::kInvalidArgument, "this command needs the name of one node, not {}",
                     QuoteText(remote.node));
  }
  return {};
}

Result<> RunRequest(client::Client& client, const std::string& node, const Request& request,
                    client::Timeout stall_timeout,
                    const std::function<Result<>(MessageStream& messages)>& exchange_messages,
                    std::string_view service) {
  ASSIGN_OR_RETURN(client::Stream stream, client.Connect(fmt::format("{}.{}", service, node)));
  MessageStream messages(stream, stall_timeout);
  // Flushing now overlaps the rest of the setup with the first round trip.
  Result<> status = messages.Send(MessageType::kRequest, request.Encode())
                        .and_then([&] { return messages.Flush(); })
                        .and_then([&] { return exchange_messages(messages); });
  if (status) {
    stream.Close();
  } else if (status.error().code == ErrorCode::kUnknownService) {
    status.error().message = fmt::format("node {} offers no share", QuoteText(node));
  }
  return status;
}

Result<std::vector<Entry>> ListRemotePath(const std::filesystem::path& socket_path,
                                          const RemotePath& remote) {
  return ReceiveListing<Entry>(socket_path, remote, Operation::kList, MessageType::kEntry,
                               [](ByteView payload) {
                                 return ListedEntry::Decode(payload).map(
                                     [](ListedEntry listed) { return std::move(listed.entry); });
                               });
}

Result<std::vector<HistoryEntry>> ListRemoteHistory(const std::filesystem::path& socket_path,
                                                    const RemotePath& remote) {
  RETURN_IF_ERROR(CheckNamedNode(remote));
  return ReceiveListing(socket_path, remote, Operation::kHistory, MessageType::kCommit,
                        DecodeHistoryEntry);
}

}  // namespace vantage::transfer
