#include "transport/repair_decoder.h"

#include <iterator>
#include <utility>

#include "fec/erasure_code.h"

namespace vantage {
namespace {

// Packets are kept while they are within this many numbers of the newest, which allows for a block
// and as much reordering again.
constexpr uint64_t kRetainedPacketCount = 2 * (kMaxSourceCount + kMaxRepairCount);

}  // namespace

std::vector<RepairDecoder::RecoveredPacket> RepairDecoder::AddSource(
    uint64_t number, ByteView plaintext, const ReceivedPackets& received) {
  EraseOldPackets(received);
  sources_.emplace(number, CopyBytes(plaintext));
  // A block is already known only if this packet was overtaken by one of its repair packets.
  const auto next_block = blocks_.upper_bound(number);
  if (next_block == blocks_.begin()) {
    return {};
  }
  const auto block = std::prev(next_block);
  if (number >= block->first + block->second.source_count) {
    return {};
  }
  return DecodeBlock(block, received);
}

std::vector<RepairDecoder::RecoveredPacket> RepairDecoder::AddRepair(
    const RepairFrame& repair, const ReceivedPackets& received) {
  EraseOldPackets(received);
  if (repair.source_count > kMaxSourceCount || repair.index >= kMaxRepairCount) {
    return {};
  }
  const auto block = blocks_.try_emplace(repair.first_packet_number, repair.source_count).first;
  block->second.symbols.emplace(repair.index, CopyBytes(repair.symbol));
  return DecodeBlock(block, received);
}

std::vector<RepairDecoder::RecoveredPacket> RepairDecoder::DecodeBlock(
    BlockMap::iterator block, const ReceivedPackets& received) {
  const uint64_t first = block->first;
  const uint64_t end = first + block->second.source_count;
  std::vector<std::optional<ByteView>> sources;
  size_t absent_count = 0;
  const bool is_complete = received.HasAll(first, block->second.source_count);
  for (uint64_t number = first; number < end; ++number) {
    const auto source = sources_.find(number);
    sources.push_back(source != sources_.end() ? std::optional<ByteView>(source->second)
                                               : std::nullopt);
    absent_count += source == sources_.end() ? 1 : 0;
  }
  if (!is_complete && absent_count > block->second.symbols.size()) {
    return {};
  }

  std::vector<RecoveredPacket> packets;
  if (!is_complete) {
    std::vector<RepairSymbolView> repairs;
    repairs.reserve(block->second.symbols.size());
    for (const auto& [index, symbol] : block->second.symbols) {
      repairs.push_back({index, symbol});
    }
    for (RecoveredSource& source :
         RecoverSources(sources, repairs).value_or(std::vector<RecoveredSource>())) {
      packets.push_back({first + source.index, std::move(source.data)});
    }
  }
  sources_.erase(sources_.lower_bound(first), sources_.lower_bound(end));
  blocks_.erase(block);
  return packets;
}

void RepairDecoder::EraseOldPackets(const ReceivedPackets& received) {
  if (received.GetNextExpected() > kRetainedPacketCount) {
    const uint64_t oldest = received.GetNextExpected() - kRetainedPacketCount;
    sources_.erase(sources_.begin(), sources_.lower_bound(oldest));
    blocks_.erase(blocks_.begin(), blocks_.lower_bound(oldest));
  }
}

}  // namespace vantage
