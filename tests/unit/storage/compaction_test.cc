#include "storage/pages/compaction.h"

#include "simulator/io/file_system.h"
#include "storage/execution/schema_steps.h"
#include "storage/pages/tree_scan.h"
#include "storage/shard_file.h"
#include "unit/storage/test_support.h"

namespace kintsugi::storage {
namespace {

struct Process {
  explicit Process(simulator::Disk* disk, uint64_t seed = 1)
      : file_system(disk, seed),
        shard(Unwrap(ShardDirectory::Open(&file_system, "/shards", {})), 1) {}

  void Run(const std::string& sql) {
    ASSERT_OK(shard.Open());
    ASSERT_OK(shard.database().ExecuteScript(sql).status);
    ASSERT_OK(shard.Commit("state"));
  }

  // Creates trees of every kind, with overflow pages, between and after the pages of `dropped`.
  void CreateTables(int row_count) {
    Run("CREATE TABLE dropped(v)");
    for (int index = 0; index < 12; ++index) {
      Run(fmt::format(
          "INSERT INTO dropped SELECT zeroblob(i * 7919 % 9000) FROM {1};"
          "CREATE TABLE t{0}(k PRIMARY KEY, v DEFAULT '{3}') {2}; CREATE INDEX i{0} ON t{0}(v);"
          "INSERT INTO t{0} SELECT i, printf('%.*c', i * 104729 % (1 << ({0} + 3)), 'v') FROM {1};"
          "DELETE FROM t{0} WHERE k % 5 = 0",
          index, GenerateSeries(row_count), index % 2 == 0 ? "WITHOUT ROWID" : "",
          std::string(size_t{500} * index, 'd')));
    }
  }

  void Drop(rpc::SchemaStep::Kind kind, const std::string& name) {
    rpc::SchemaSteps steps;
    rpc::AddSchemaStep(steps, kind, name, "a large tree needs no SQL");
    ASSERT_OK(ApplySchemaSteps(shard.database(), steps));
    ASSERT_OK(shard.Commit("state"));
  }

  uint64_t ComputeDigest() { return Unwrap(shard.CreateSnapshot()->ComputeContentDigest()); }

  simulator::SimulatedFileSystem file_system;
  ShardFile shard;
};

uint64_t GetFileBytes(simulator::Disk& disk) {
  return disk.FindFile("/shards/1.db")->content().size();
}

TEST(CompactionTest, RemovesAllFreePagesAndKeepsRows) {
  for (const int row_count : {20, 77, 400}) {
    simulator::Disk disk;
    Process process(&disk);
    ShardFile& shard = process.shard;
    process.CreateTables(row_count);
    if (row_count != 77) ASSERT_OK(shard.Checkpoint());
    process.Run("DROP TABLE dropped");
    ASSERT_TRUE(shard.needs_compaction());
    const uint64_t digest = process.ComputeDigest();
    const uint64_t expected_bytes =
        shard.GetSizeBytes() -
        std::stoul(Query(shard.database(), "PRAGMA freelist_count")) * kPageSize;
    ASSERT_OK(shard.Compact());
    ASSERT_OK(shard.Checkpoint());
    EXPECT_EQ(GetFileBytes(disk), expected_bytes);
    EXPECT_EQ(Query(shard.database(), "PRAGMA integrity_check"), "ok");
    EXPECT_EQ(Query(shard.database(), "SELECT count(*) FROM t1 WHERE rowid <> k"), "0");
    EXPECT_EQ(process.ComputeDigest(), digest);
    EXPECT_EQ(shard.state(), "state");
  }
}

TEST(CompactionTest, DroppedTreesAreFreedBesideWritesAndLaterDrops) {
  simulator::Disk disk;
  Process process(&disk);
  ShardFile& shard = process.shard;
  process.CreateTables(200);
  const std::string free_count = Query(shard.database(), "PRAGMA freelist_count");
  process.Drop(rpc::SchemaStep::DROP_TABLE, "t10");
  process.Drop(rpc::SchemaStep::DROP_INDEX, "i11");
  EXPECT_LE(std::stoi(Query(shard.database(), "PRAGMA freelist_count")), std::stoi(free_count) + 4);
  int step_count = 0;
  int scan_count = 0;
  for (; shard.has_dropped_trees(); ++scan_count) {
    EXPECT_FALSE(shard.needs_compaction());
    std::unique_ptr<TreeScan> scan;
    while (!scan || !scan->is_complete()) {
      ASSERT_OK(shard.CreateSnapshot()->ScanDroppedTrees(scan, 100));
      process.Run(fmt::format("INSERT INTO t11 VALUES (-{}, zeroblob(9000))", ++step_count));
      if (step_count == 2) process.Drop(rpc::SchemaStep::DROP_TABLE, "dropped");
      if (step_count == 3) ASSERT_OK(shard.Checkpoint());
    }
    const uint64_t digest = process.ComputeDigest();
    ASSERT_OK(shard.FreeDroppedTrees(*scan));
    EXPECT_EQ(process.ComputeDigest(), digest);
  }
  EXPECT_EQ(scan_count, 2);
  EXPECT_TRUE(shard.needs_compaction());
  // The check also reports each page that is neither free nor in a tree.
  EXPECT_EQ(Query(shard.database(), "PRAGMA integrity_check"), "ok");
  EXPECT_EQ(Query(shard.database(), "SELECT count(*) FROM sqlite_schema WHERE name GLOB '*10*'"),
            "0");
}

TEST(CompactionTest, CancelledRoundChangesNothing) {
  simulator::Disk disk;
  Process process(&disk);
  process.CreateTables(20);
  process.Run("DROP TABLE dropped");
  const uint64_t size_bytes = process.shard.GetSizeBytes();
  EXPECT_TRUE(process.shard.RunCompactionRound(1000, /*is_cancelled=*/true)
                  .status()
                  .HasCode(sqlstate::kQueryCanceled));
  EXPECT_EQ(process.shard.GetSizeBytes(), size_bytes);
  EXPECT_EQ(Query(process.shard.database(), "PRAGMA integrity_check"), "ok");
}

TEST(CompactionTest, EachPartialRoundLeavesAValidDatabase) {
  simulator::Disk disk;
  const auto check_database = [&](const std::string& sql) {
    Process process(&disk);
    if (!sql.empty()) process.CreateTables(200);
    process.Run(sql);
    EXPECT_TRUE(process.shard.Checkpoint().ok());
    EXPECT_EQ(Query(process.shard.database(), "PRAGMA integrity_check"), "ok");
    return process.ComputeDigest();
  };
  const uint64_t digest = check_database("DROP TABLE dropped");
  int round_count = 0;
  for (auto outcome = CompactionOutcome::kPartial; outcome != CompactionOutcome::kComplete;
       ++round_count) {
    simulator::SimulatedFileSystem file_system(&disk, 1);
    const auto store = Unwrap(PageStore::Open(&file_system, ShardPaths("/shards/1"),
                                              std::make_shared<PagePool>(nullptr, "", 0)));
    PageWriter writer(store);
    outcome = Unwrap(CompactPages(writer, 500, /*may_scan_leaves=*/true));
    ASSERT_NE(outcome, CompactionOutcome::kSkipped);
    ASSERT_OK(writer.Commit(/*needs_checkpoint=*/true));
    ASSERT_OK(store->BeginCheckpoint());
    while (store->is_checkpointing()) ASSERT_OK(store->ContinueCheckpoint(1 << 20));
    ASSERT_EQ(check_database(""), digest);
  }
  EXPECT_GT(round_count, 2);
}

TEST(CompactionTest, SnapshotOutlivesShrinkingAndRegrowth) {
  for (const bool is_checkpointed : {false, true}) {
    simulator::Disk disk;
    Process process(&disk);
    ShardFile& shard = process.shard;
    process.CreateTables(50);
    ASSERT_OK(is_checkpointed ? shard.Checkpoint() : shard.RunCheckpointStep(1, true).status());
    process.Run("INSERT INTO dropped SELECT * FROM dropped");
    auto snapshot = shard.CreateSnapshot();
    const uint64_t digest = process.ComputeDigest();
    process.Run("DROP TABLE dropped");
    ASSERT_OK(shard.Compact());
    ASSERT_OK(shard.Checkpoint());
    process.Run("INSERT INTO t0 VALUES (0, zeroblob(300000))");
    ASSERT_OK(shard.Checkpoint());
    EXPECT_EQ(shard.GetFileExcess(), FileExcess::kPinned);
    EXPECT_EQ(Unwrap(snapshot->ComputeContentDigest()), digest);
    snapshot.reset();
    EXPECT_EQ(shard.GetFileExcess(), FileExcess::kReleasable);
    ASSERT_OK(shard.Checkpoint());
    EXPECT_EQ(GetFileBytes(disk), shard.GetSizeBytes());
  }
}

TEST(CompactionTest, CrashAtAnyStepKeepsTheRows) {
  bool has_crashed = true;
  for (int change_count = 0; std::exchange(has_crashed, false); ++change_count) {
    simulator::Disk disk;
    uint64_t digest = 0;
    {
      Process process(&disk, change_count);
      process.CreateTables(20);
      process.Run("DROP TABLE dropped");
      ASSERT_OK(process.shard.Checkpoint());
      digest = process.ComputeDigest();
      process.file_system.CrashAfterChanges(change_count, [&] { has_crashed = true; });
      const bool is_finished = process.shard.Compact().ok() && process.shard.Checkpoint().ok();
      EXPECT_NE(is_finished, has_crashed);
    }
    simulator::Random random(change_count);
    disk.LosePower(random);
    Process process(&disk);
    ASSERT_OK(process.shard.Open());
    EXPECT_EQ(Query(process.shard.database(), "PRAGMA integrity_check"), "ok");
    EXPECT_EQ(process.ComputeDigest(), digest);
    EXPECT_EQ(GetFileBytes(disk), process.shard.GetSizeBytes());
  }
}

}  // namespace
}  // namespace kintsugi::storage
