#pragma once

#include <map>
#include <vector>

#include "transport/received_packets.h"

namespace vantage {

// Recovers lost interactive packets of one circuit from its repair packets.
class RepairDecoder {
 public:
  struct RecoveredPacket {
    uint64_t number = 0;
    Bytes plaintext;
  };

  // Both take a packet that `received` already holds, and return the packets that it completes.
  std::vector<RecoveredPacket> AddSource(uint64_t number, ByteView plaintext,
                                         const ReceivedPackets& received);
  std::vector<RecoveredPacket> AddRepair(const RepairFrame& repair,
                                         const ReceivedPackets& received);

 private:
  struct Block {
    size_t source_count = 0;
    std::map<size_t, Bytes> symbols;
  };
  using BlockMap = std::map<uint64_t, Block>;

  // Erases the block unless it still needs packets.
  std::vector<RecoveredPacket> DecodeBlock(BlockMap::iterator block,
                                           const ReceivedPackets& received);
  void EraseOldPackets(const ReceivedPackets& received);

  std::map<uint64_t, Bytes> sources_;
  // By first packet number.
  BlockMap blocks_;
};

}  // namespace vantage
