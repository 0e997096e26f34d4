#pragma once

// Requests to the shares of another node.

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "transfer/message_stream.h"

namespace vantage::transfer {

// Outlasts a slow sync or a change of route.
inline constexpr Duration kMinStallTimeout = 30s;

// Fails for kAnycastName. Commits and their IDs belong to one node.
Result<> CheckNamedNode(const RemotePath& remote);

// Sends `request` to `node` on a new stream, on which `exchange_messages` then continues.
Result<> RunRequest(client::Client& client, const std::string& node, const Request& request,
                    client::Timeout stall_timeout,
                    const std::function<Result<>(MessageStream& messages)>& exchange_messages,
                    std::string_view service = kServiceName);

// Returns the children of a remote directory sorted by name, or the entry of a remote file. Each
// Entry::path is a name.
Result<std::vector<Entry>> ListRemotePath(const std::filesystem::path& socket_path,
                                          const RemotePath& remote);
// See ListHistory().
Result<std::vector<HistoryEntry>> ListRemoteHistory(const std::filesystem::path& socket_path,
                                                    const RemotePath& remote);

}  // namespace vantage::transfer
