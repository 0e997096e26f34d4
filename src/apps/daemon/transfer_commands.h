#pragma once

#include "local_api/local_api_server.h"
#include "transfer/transfer_log.h"

namespace vantage {

class Node;

// Adds "offices", "transfers" and "report_transfer". The arguments must outlive `server`.
void AddTransferControlCommands(LocalApiServer& server, Node& node, transfer::TransferLog& log);

}  // namespace vantage
