#include "replication/shard_state.h"

#include <gtest/gtest.h>

namespace kintsugi::replication {
namespace {

rpc::LogEntry MakeWrite(Epoch epoch, uint64_t sequence, uint64_t sequence_floor) {
  rpc::LogEntry entry;
  entry.set_kind(rpc::LogEntry::WRITE);
  entry.set_epoch(epoch);
  entry.set_origin(7);
  entry.set_sequence(sequence);
  entry.set_sequence_floor(sequence_floor);
  return entry;
}

rpc::LogEntry MakeFragment(uint32_t index, uint32_t count, const std::string& bytes) {
  rpc::LogEntry entry;
  entry.set_kind(rpc::LogEntry::FRAGMENT);
  entry.set_epoch(1);
  entry.set_fragment_index(index);
  entry.set_fragment_count(count);
  entry.set_fragment(bytes);
  return entry;
}

TEST(ShardStateTest, KeepsResultsAcrossSerializationUntilTheFloorPassesThem) {
  ShardState original;
  original.Record(1, MakeWrite(1, 10, 10), {"row", 1, 3});
  Result<ShardState> state = ShardState::Parse(*original.Serialize());
  ASSERT_TRUE(state.ok());
  ASSERT_NE(state->FindResult(7, 10), nullptr);
  EXPECT_EQ(state->FindResult(7, 10)->rows, "row");
  EXPECT_EQ(state->FindResult(7, 10)->changed_row_count, 3U);
  EXPECT_EQ(state->FindResult(8, 10), nullptr);

  state->Record(2, MakeWrite(1, 12, 11), {});
  EXPECT_EQ(state->FindResult(7, 10), nullptr);
  EXPECT_TRUE(state->IsBelowFloor(7, 10));
  EXPECT_FALSE(state->IsBelowFloor(7, 11));
}

TEST(ShardStateTest, RemembersALargeResultWithoutItsRows) {
  ShardState original;
  original.Record(1, MakeWrite(1, 10, 10), {std::string(2 << 20, 'x'), 1, 1});
  const std::string bytes = *original.Serialize();
  EXPECT_LT(bytes.size(), 100U);
  const Result<ShardState> state = ShardState::Parse(bytes);
  ASSERT_NE(state->FindResult(7, 10), nullptr);
  EXPECT_TRUE(state->FindResult(7, 10)->has_lost_rows);
}

TEST(ShardStateTest, KnowsTheEpochOfEachAppliedEntry) {
  ShardState state;
  state.Record(1, MakeWrite(1, 1, 1), {});
  state.Record(2, MakeWrite(1, 2, 1), {});
  // The leader records a fragmented entry once, at its last LSN.
  state.Record(6, MakeWrite(4, 3, 1), {});
  EXPECT_EQ(state.GetEpochAt(2), 1U);
  EXPECT_EQ(state.GetEpochAt(3), 4U);
  EXPECT_EQ(state.GetEpochAt(7), std::nullopt);
}

TEST(ShardStateTest, DropsFragmentsThatAFailoverCutShort) {
  ShardState state;
  const auto pool = std::make_shared<storage::PagePool>(nullptr, "", 0);
  EXPECT_EQ(*state.RecordFragment(1, MakeFragment(0, 3, "lost"), pool), nullptr);
  EXPECT_TRUE(state.has_fragments());
  EXPECT_EQ(*state.RecordFragment(2, MakeFragment(0, 2, "who"), pool), nullptr);
  const auto whole_entry = *state.RecordFragment(3, MakeFragment(1, 2, "le"), pool);
  std::string bytes;
  ASSERT_TRUE(whole_entry->Read(0, whole_entry->size_bytes(), &bytes).ok());
  EXPECT_EQ(bytes, "whole");
  EXPECT_FALSE(state.has_fragments());
}

TEST(ShardStateTest, RefusesAnUnknownFormatVersion) {
  rpc::ShardStateRecord record;
  record.set_format_version(99);
  EXPECT_TRUE(
      ShardState::Parse(record.SerializeAsString()).status().HasCode(sqlstate::kDataCorrupted));
}

TEST(ShardStateTest, DropsTheOldestRowsWhileTheFloorStands) {
  ShardState state;
  for (Lsn lsn = 1; lsn <= 40; ++lsn) {
    rpc::LogEntry entry = MakeWrite(1, lsn + 1, /*sequence_floor=*/1);
    entry.set_origin(lsn <= 20 ? 8 : 7);
    state.Record(lsn, entry, {std::string(1'000'000, 'x'), 1, 1});
    if (lsn % 10 == 0) state = *ShardState::Parse(*state.Serialize());
  }
  EXPECT_LT(state.Serialize()->size(), 17'000'000U);
  for (Lsn lsn = 1; lsn <= 40; ++lsn) {
    const WriteResult* result = state.FindResult(lsn <= 20 ? 8 : 7, lsn + 1);
    ASSERT_NE(result, nullptr);
    EXPECT_EQ(result->has_lost_rows, lsn <= 24) << lsn;
  }
}

TEST(ShardStateTest, BoundsTheResultCountWithoutForgettingARequest) {
  constexpr Lsn kWriteCount = 300'000;
  ShardState state;
  for (Lsn lsn = 1; lsn <= kWriteCount; ++lsn) {
    state.Record(lsn, MakeWrite(1, lsn + 1, /*sequence_floor=*/1), {});
  }
  const std::string bytes = *state.Serialize();
  EXPECT_LT(bytes.size(), 1'000'000U);
  state = *ShardState::Parse(bytes);
  for (uint64_t sequence = 2; sequence <= kWriteCount + 1; ++sequence) {
    ASSERT_TRUE(state.FindResult(7, sequence) != nullptr || state.IsBelowFloor(7, sequence));
  }
  EXPECT_FALSE(state.IsBelowFloor(7, 1)) << "the write that holds the floor may still run";
  EXPECT_FALSE(state.IsBelowFloor(7, kWriteCount + 2));
}

}  // namespace
}  // namespace kintsugi::replication
