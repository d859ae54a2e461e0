#include <filesystem>
#include <thread>

#include "simulator/io/file_system.h"
#include "unit/storage/shard_file_support.h"
#include "unit/storage/test_support.h"

namespace kintsugi::storage {
namespace {

constexpr int kRowCount = 40'000;

void LoadRows(ShardFile& shard) {
  ASSERT_OK(shard.Open());
  ASSERT_OK(shard.database()
                .ExecuteScript(fmt::format(
                    "CREATE TABLE t(k INT PRIMARY KEY, content) WITHOUT ROWID;"
                    "INSERT INTO t SELECT i * 7919 % {0} * 1000, printf('%x%x%x%x', i * i * i, "
                    "i * i * 7717, i * 1000000007, i * i * 998244353) FROM {1}",
                    kRowCount, GenerateSeries(kRowCount)))
                .status);
  ASSERT_OK(shard.Commit(""));
  ASSERT_OK(shard.Checkpoint());
}

void InsertRows(ShardFile& shard, simulator::Random& random, int row_count) {
  for (int count = 0; count < row_count; ++count) {
    ASSERT_EQ(Query(shard.database(), fmt::format("REPLACE INTO t VALUES ({}, 'new')",
                                                  random.DrawBetween(0, kRowCount * 1000))),
              "");
  }
  ASSERT_OK(shard.Commit(""));
}

std::string ReadWholeImage(const ShardSnapshot& snapshot) {
  return Unwrap(snapshot.ReadImage(0, snapshot.GetSizeBytes()));
}

TEST(PageDeltasTest, AnOldSnapshotRetainsAFractionOfEachChangedPage) {
  simulator::Disk disk;
  Node node(&disk);
  LoadRows(node.shard);
  const auto snapshot = node.shard.CreateSnapshot();
  const std::string image = ReadWholeImage(*snapshot);
  simulator::Random random(1);
  for (int round = 0; round < 10; ++round) {
    InsertRows(node.shard, random, /*row_count=*/150);
    ASSERT_TRUE(ReadWholeImage(*snapshot) == image);
    ASSERT_OK(node.shard.Checkpoint());
    ASSERT_TRUE(ReadWholeImage(*snapshot) == image);
  }
  // Nearly every page has changed.
  EXPECT_LT(snapshot->GetRetainedBytes(), image.size() / 3);
}

TEST(PageDeltasTest, AFileIsRewoundToASnapshotWithDeltasAndWholePages) {
  simulator::Disk disk;
  std::string image;
  {
    Node node(&disk);
    LoadRows(node.shard);
    const auto snapshot = node.shard.CreateSnapshot();
    image = ReadWholeImage(*snapshot);
    simulator::Random random(1);
    InsertRows(node.shard, random, /*row_count=*/2000);
    ASSERT_OK(node.shard.Checkpoint());
    InsertRows(node.shard, random, /*row_count=*/50);
    ASSERT_OK(node.shard.Rewind(*snapshot));
    EXPECT_TRUE(ReadWholeImage(*snapshot) == image);
  }
  Node node(&disk);
  ASSERT_OK(node.shard.Open());
  EXPECT_TRUE(ReadWholeImage(*node.shard.CreateSnapshot()) == image);
}

TEST(PageDeltasTest, AFileIsRewoundToASnapshotFromBeforeItsCompaction) {
  simulator::Disk disk;
  std::string image;
  {
    Node node(&disk);
    LoadRows(node.shard);
    const auto snapshot = node.shard.CreateSnapshot();
    image = ReadWholeImage(*snapshot);
    ASSERT_OK(node.shard.database().ExecuteScript("DROP TABLE t").status);
    ASSERT_OK(node.shard.Commit(""));
    ASSERT_OK(node.shard.Compact());
    ASSERT_OK(node.shard.Checkpoint());
    ASSERT_LT(node.shard.GetSizeBytes(), image.size() / 2);
    ASSERT_OK(node.shard.Rewind(*snapshot));
  }
  Node node(&disk);
  ASSERT_OK(node.shard.Open());
  EXPECT_TRUE(ReadWholeImage(*node.shard.CreateSnapshot()) == image);
}

// As in a large shard, most inserts change pages that no other insert changes.
TEST(PageDeltasTest, AnInsertRetainsMuchLessThanItsPages) {
  constexpr int kInsertCount = 100;
  simulator::Disk disk;
  Node node(&disk);
  LoadRows(node.shard);
  ASSERT_EQ(Query(node.shard.database(), "CREATE INDEX i ON t(k * 7 % 1000003, content)"), "");
  simulator::Random random(1);
  InsertRows(node.shard, random, /*row_count=*/4000);  // Splits the index's full pages.
  const auto snapshot = node.shard.CreateSnapshot();
  InsertRows(node.shard, random, kInsertCount);
  const uint64_t page_bytes = snapshot->GetRetainedBytes();
  ASSERT_OK(node.shard.Checkpoint());
  RecordProperty("page_bytes_per_insert", static_cast<int>(page_bytes / kInsertCount));
  RecordProperty("delta_bytes_per_insert",
                 static_cast<int>(snapshot->GetRetainedBytes() / kInsertCount));
  EXPECT_LT(snapshot->GetRetainedBytes(), page_bytes / 4);
}

TEST(PageDeltasTest, AnOldSnapshotIsUnchangedBesideCommitsAndCheckpoints) {
  std::string path = testing::TempDir() + "page_deltas_test.XXXXXX";
  ASSERT_NE(mkdtemp(path.data()), nullptr);
  ShardFile shard(Unwrap(ShardDirectory::Open(&GetPosixFileSystem(), path, {})), 1);
  LoadRows(shard);
  const auto snapshot = shard.CreateSnapshot();
  const std::string image = ReadWholeImage(*snapshot);
  std::atomic<bool> is_done = false;
  std::thread checkpointer([&] {
    while (!is_done) ASSERT_OK(shard.Checkpoint());
  });
  std::thread reader([&] {
    while (!is_done) {
      ASSERT_TRUE(ReadWholeImage(*snapshot) == image);
      ASSERT_EQ(Query(*Unwrap(snapshot->OpenReader()), "SELECT count(*) FROM t"),
                std::to_string(kRowCount));
    }
  });
  simulator::Random random(1);
  for (int round = 0; round < 200; ++round) InsertRows(shard, random, /*row_count=*/30);
  is_done = true;
  checkpointer.join();
  reader.join();
  EXPECT_TRUE(ReadWholeImage(*snapshot) == image);
  std::filesystem::remove_all(path);
}

}  // namespace
}  // namespace kintsugi::storage
