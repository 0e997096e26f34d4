#include "fec/erasure_code.h"
#include "fuzz/fuzz_target.h"
#include "wire/byte_io.h"

// The input is a list of blobs, each after a tag: a present source, a missing source, or the index
// of a repair symbol.
namespace vantage::fuzz {
namespace {

constexpr uint8_t kPresentSource = 0xff;
constexpr uint8_t kMissingSource = 0xfe;

}  // namespace

std::vector<Bytes> ListSeedInputs() {
  Bytes input;
  ByteWriter writer(input);
  for (const uint8_t tag : {kPresentSource, kMissingSource, kMissingSource, uint8_t{0}}) {
    writer.WriteU8(tag);
    writer.WriteText("source packet");
  }
  return {input};
}

void RunInput(ByteView input) {
  std::vector<ByteView> originals;
  std::vector<std::optional<ByteView>> sources;
  std::vector<RepairSymbolView> repairs;
  for (ByteReader reader(input); !reader.IsEmpty();) {
    const uint8_t tag = reader.ReadU8();
    const ByteView blob = reader.ReadBlob();
    if (tag >= kMissingSource) {
      originals.push_back(blob);
      sources.push_back(tag == kPresentSource ? std::optional(blob) : std::nullopt);
    } else {
      repairs.push_back({tag, blob});
    }
  }
  std::ignore = RecoverSources(sources, repairs);

  const size_t missing_count = std::ranges::count_if(sources, std::logical_not());
  if (sources.size() > kMaxSourceCount || missing_count == 0 || missing_count > kMaxRepairCount) {
    return;
  }
  const std::vector<Bytes> symbols = EncodeRepairSymbols(originals, missing_count);
  repairs.clear();
  for (const Bytes& symbol : symbols) {
    repairs.push_back({repairs.size(), symbol});
  }
  const std::vector<RecoveredSource> recovered = RecoverSources(sources, repairs).value();
  CheckInvariant(recovered.size() == missing_count, "genuine repairs recover every source");
  for (const RecoveredSource& source : recovered) {
    CheckInvariant(std::ranges::equal(source.data, originals[source.index]), "recovery is exact");
  }
}

}  // namespace vantage::fuzz
