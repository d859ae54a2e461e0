#include "storage/log/log_index.h"

#include <gtest/gtest.h>

namespace kintsugi::storage {
namespace {

RecordHeader MakeHeader(RecordType type, Lsn lsn, Epoch epoch) {
  return {.payload_size_bytes = 300'000, .type = type, .shard_id = 1, .lsn = lsn, .epoch = epoch};
}

TEST(LogIndexTest, OffsetsSurviveTheWraparoundOfTheirStoredBits) {
  constexpr LogOffset kBoundary = uint64_t{1} << 50;
  LogIndex index;
  index.ApplyRecord(MakeHeader(RecordType::kAppend, 1, 1), kBoundary - 100);
  index.ApplyRecord(MakeHeader(RecordType::kAppend, 2, 1), kBoundary + 100);
  EXPECT_EQ(index.GetEntry(1, 1).offset, kBoundary - 100);
  EXPECT_EQ(index.GetEntry(1, 2).offset, kBoundary + 100);
  EXPECT_EQ(index.GetEntry(1, 2).payload_size_bytes, 300'000);
}

TEST(LogIndexTest, EpochsFollowTruncationAndTrimming) {
  LogIndex index;
  for (Lsn lsn = 5; lsn <= 8; ++lsn)
    index.ApplyRecord(MakeHeader(RecordType::kAppend, lsn, uint64_t{lsn}), lsn);
  EXPECT_EQ(index.GetEpoch(1, 4), std::nullopt);
  index.ApplyRecord(MakeHeader(RecordType::kTruncate, 7, 7), 9);
  index.ApplyRecord(MakeHeader(RecordType::kAppend, 8, 7), 10);
  index.DropRecords(0, 7);
  EXPECT_EQ(index.GetEpoch(1, 5), std::nullopt);
  EXPECT_EQ(index.GetEpoch(1, 6), 6);
  EXPECT_EQ(index.GetEpoch(1, 8), 7);
}

}  // namespace
}  // namespace kintsugi::storage
