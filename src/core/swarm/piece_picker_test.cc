#include "swarm/piece_picker.h"

#include <gtest/gtest.h>

namespace vantage::swarm {
namespace {

TEST(PiecePickerTest, PicksTheRarestPieceThatTheSourceHas) {
  constexpr size_t kPieceCount = 200;
  SeededRandom random(1);
  PiecePicker picker(kPieceCount, random);
  PieceSet source(kPieceCount);
  for (PieceIndex index = 0; index < kPieceCount; ++index) {
    picker.GetUnassigned().Insert(index);
    picker.AddSource(index);
    picker.AddSource(index);
    source.Insert(index);
  }
  for (const PieceIndex index : {7, 7, 130}) {
    picker.RemoveSource(index);
  }
  source.Erase(7);
  EXPECT_EQ(picker.PickPiece(nullptr, nullptr), 7);
  EXPECT_EQ(picker.PickPiece(&source, nullptr), 130);
  EXPECT_EQ(picker.PickPiece(nullptr, &source), 7);
  picker.GetUnassigned().Erase(7);
  EXPECT_EQ(picker.PickPiece(nullptr, &source), std::nullopt);
}

}  // namespace
}  // namespace vantage::swarm
