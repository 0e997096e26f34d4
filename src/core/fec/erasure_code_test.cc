#include "fec/erasure_code.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "base/random.h"

namespace vantage {
namespace {

using SourceViews = std::vector<std::optional<ByteView>>;
using RepairViews = std::vector<RepairSymbolView>;

struct Block {
  Block(size_t source_count, size_t repair_count, size_t max_size, RandomSource& random)
      : sources(source_count) {
    for (Bytes& source : sources) {
      source.resize(random() % (max_size + 1));
      random.Fill(source);
    }
    repairs = EncodeRepairSymbols(GetViews(), repair_count);
  }

  std::vector<ByteView> GetViews() const { return {sources.begin(), sources.end()}; }

  // Indices from sources.size() upwards denote repair symbols.
  void ExpectRecoveryFrom(std::span<const size_t> received_indices) const {
    SourceViews source_views(sources.size());
    RepairViews repair_views;
    std::vector<Bytes> decoded(sources.size(), Bytes{0xff});
    for (const size_t index : received_indices) {
      if (index < sources.size()) {
        source_views[index] = sources[index];
        decoded[index] = sources[index];
      } else {
        repair_views.push_back({index - sources.size(), repairs[index - sources.size()]});
      }
    }
    const auto recovered = RecoverSources(source_views, repair_views);
    ASSERT_TRUE(recovered) << recovered.error().message;
    for (const RecoveredSource& source : *recovered) {
      decoded[source.index] = source.data;
    }
    EXPECT_EQ(decoded, sources);
  }

  std::vector<Bytes> sources;
  std::vector<Bytes> repairs;
};

TEST(ErasureCodeTest, RecoversFromRandomSubsets) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE(seed);
    SeededRandom random(seed);
    const size_t source_count = 1 + (random() % kMaxSourceCount);
    const size_t repair_count = random() % (kMaxRepairCount + 1);
    const Block block(source_count, repair_count, random() % (seed % 2 == 0 ? 70 : 1500), random);
    std::vector<size_t> indices(source_count + repair_count);
    std::iota(indices.begin(), indices.end(), 0);
    std::ranges::shuffle(indices, random);
    indices.resize(source_count + (seed % 3 == 0 ? random() % (repair_count + 1) : 0));
    block.ExpectRecoveryFrom(indices);
  }
}

TEST(ErasureCodeTest, RecoversFromEverySubsetOfSourceCountSymbols) {
  SeededRandom random(1);
  const Block block(6, 6, 100, random);
  for (unsigned mask = 0; mask < (1U << 12); ++mask) {
    std::vector<size_t> indices;
    for (size_t index = 0; index < 12; ++index) {
      if (((mask >> index) & 1) != 0) {
        indices.push_back(index);
      }
    }
    if (indices.size() == 6) {
      block.ExpectRecoveryFrom(indices);
    }
  }
}

TEST(ErasureCodeTest, RepairSymbolIsIndependentOfTheRepairCount) {
  SeededRandom random(1);
  const Block block(5, kMaxRepairCount, 300, random);
  EXPECT_EQ(EncodeRepairSymbols(block.GetViews(), 1, 17).at(0), block.repairs[17]);
  EXPECT_EQ(block.repairs[0].size(),
            std::ranges::max(block.sources, {}, &Bytes::size).size() + kRepairOverhead);
}

TEST(ErasureCodeTest, RejectsMalformedBlocks) {
  const Bytes source(100, 1);
  const std::vector<Bytes> repairs = EncodeRepairSymbols(std::vector<ByteView>(2, source), 2);
  const ByteView symbol = repairs[0];
  const SourceViews both_missing(2);
  const SourceViews one_missing = {source, std::nullopt};
  EXPECT_TRUE(RecoverSources(one_missing, RepairViews{{0, symbol}}));

  EXPECT_FALSE(RecoverSources(both_missing, RepairViews{{0, symbol}}));
  EXPECT_FALSE(RecoverSources(both_missing, RepairViews{{0, symbol}, {0, symbol}}));
  EXPECT_FALSE(RecoverSources(both_missing, RepairViews{{1, repairs[1]}, {0, symbol.first(50)}}));
  EXPECT_FALSE(RecoverSources(one_missing, RepairViews{{kMaxRepairCount, symbol}}));
  EXPECT_FALSE(RecoverSources(one_missing, RepairViews{{0, symbol.first(101)}}));
  EXPECT_FALSE(RecoverSources(SourceViews(1), RepairViews{{0, symbol.first(1)}}));
  EXPECT_FALSE(RecoverSources(SourceViews(1), RepairViews{{0, Bytes(10, 0xff)}}));
  SourceViews oversized(kMaxSourceCount + 1, source);
  oversized[0].reset();
  EXPECT_FALSE(RecoverSources(oversized, RepairViews{{0, symbol}}));
}

}  // namespace
}  // namespace vantage
