#pragma once

#include "local_api/local_api_server.h"
#include "mirror/mirror_service.h"
#include "transfer/transfer_log.h"

namespace vantage {

class Node;

// Adds "offices", "mirror_copies", "transfers" and "report_transfer". The arguments must outlive
// `server`.
void AddTransferControlCommands(LocalApiServer& server, Node& node, transfer::TransferLog& log,
                                const transfer::MirrorService& mirrors);

}  // namespace vantage
