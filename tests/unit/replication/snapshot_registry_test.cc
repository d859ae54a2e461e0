#include "replication/snapshot_registry.h"

#include <gtest/gtest.h>

namespace kintsugi::replication {
namespace {

using State = SnapshotRegistry::State;

constexpr uint64_t kRetentionBytes = 1000;
constexpr SnapshotRegistry::Key kFirstKey = {1, 1};
constexpr SnapshotRegistry::Key kSecondKey = {2, 1};

class SnapshotRegistryTest : public testing::Test {
 protected:
  void AddReferenceVersion(uint64_t version, uint64_t size_bytes = 0) {
    registry_.AddReferenceVersion(version, std::make_shared<storage::ReferenceSnapshot>(),
                                  size_bytes);
  }

  SnapshotRegistry registry_{kRetentionBytes};
};

TEST_F(SnapshotRegistryTest, OpeningGivesRisingTimestampsAndLeavesTheClock) {
  registry_.RaiseClock({5, 7});
  const LogicalTime first_timestamp = registry_.Open(kFirstKey, {});
  EXPECT_GT(first_timestamp, registry_.clock());
  EXPECT_GT(registry_.Open(kSecondKey, {}), first_timestamp);
  EXPECT_EQ(registry_.clock(), (LogicalTime{5, 7}));
}

TEST_F(SnapshotRegistryTest, RepeatedOpeningPutsLaterWritesAboveTheSnapshot) {
  const LogicalTime timestamp = registry_.Open(kFirstKey, {});
  EXPECT_LE(registry_.min_write_timestamp(), timestamp);
  EXPECT_EQ(registry_.Open(kFirstKey, timestamp.GetSuccessor()), timestamp);
  EXPECT_GT(registry_.min_write_timestamp(), timestamp);
}

TEST_F(SnapshotRegistryTest, SnapshotThatWasOpenedAfterItsTimestampIsUnknown) {
  registry_.NoteMetadataIndex(5);
  registry_.Open(kFirstKey, {});
  EXPECT_EQ(registry_.Use(kFirstKey, {4, 100}), State::kUnknown);
  EXPECT_EQ(registry_.Use(kSecondKey, {6, 0}), State::kUnknown);
}

TEST_F(SnapshotRegistryTest, EachSnapshotKeepsTheCommitThatPrecededIt) {
  constexpr ShardId kShardId = 7;
  auto file_token = std::make_shared<char>();
  const auto first_commit = std::make_shared<PinnedCommit>(PinnedCommit{.file_token = file_token});
  const auto second_commit = std::make_shared<PinnedCommit>(*first_commit);
  registry_.Open(kFirstKey, {});
  const uint64_t number = registry_.Retain(kShardId, first_commit, /*number=*/0);
  EXPECT_FALSE(registry_.HasSnapshotAfter(number));
  registry_.Open(kSecondKey, {});
  EXPECT_TRUE(registry_.HasSnapshotAfter(number));
  registry_.Retain(kShardId, second_commit, number);
  EXPECT_EQ(registry_.FindCommit(kFirstKey, kShardId), first_commit);
  EXPECT_EQ(registry_.FindCommit(kSecondKey, kShardId), second_commit);

  registry_.Release(kFirstKey);
  EXPECT_EQ(first_commit.use_count(), 1);
  file_token.reset();
  EXPECT_EQ(registry_.FindCommit(kSecondKey, kShardId), nullptr);
}

TEST_F(SnapshotRegistryTest, OnlyRenewedSnapshotsOutliveTheLease) {
  registry_.Open(kFirstKey, {});
  registry_.Open(kSecondKey, {});
  registry_.Poll(SnapshotRegistry::kLeaseUs, /*log_size_bytes=*/0);
  registry_.Renew(kSecondKey);
  registry_.Poll(SnapshotRegistry::kLeaseUs + 1, /*log_size_bytes=*/0);
  EXPECT_FALSE(registry_.Contains(kFirstKey));
  EXPECT_TRUE(registry_.Contains(kSecondKey));
}

TEST_F(SnapshotRegistryTest, ReferenceVersionsAreKeptUpToTheRetentionLimit) {
  AddReferenceVersion(1);
  AddReferenceVersion(2);
  const LogicalTime timestamp = registry_.Open(kFirstKey, {});
  AddReferenceVersion(3, kRetentionBytes);
  registry_.Poll(/*now_us=*/0, /*log_size_bytes=*/0);
  EXPECT_EQ(registry_.FindReferences(1), nullptr);
  EXPECT_NE(registry_.FindReferences(2), nullptr);

  AddReferenceVersion(4, /*size_bytes=*/1);
  registry_.Poll(/*now_us=*/0, /*log_size_bytes=*/0);
  EXPECT_EQ(registry_.Use(kFirstKey, timestamp), State::kTooOld);
  EXPECT_EQ(registry_.FindReferences(3), nullptr);
  EXPECT_NE(registry_.FindReferences(4), nullptr);
}

}  // namespace
}  // namespace kintsugi::replication
