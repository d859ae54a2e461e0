#include "storage/shard_file.h"

#include <sqlite3.h>

#include <deque>
#include <filesystem>
#include <thread>

#include "common/probe.h"
#include "simulator/io/file_system.h"
#include "storage/execution/dropped_trees.h"
#include "storage/execution/hidden_index.h"
#include "storage/execution/schema_steps.h"
#include "storage/execution/sqlite_connection.h"
#include "storage/pages/checksum_sums.h"
#include "types/hash.h"
#include "unit/storage/shard_file_support.h"
#include "unit/storage/test_support.h"

namespace kintsugi::storage {
namespace {

class ShardFileTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(shard_.Open());
    ASSERT_OK(CommitRound(shard_, 0));
  }

  simulator::Disk disk_;
  Node node_{&disk_};
  ShardFile& shard_ = node_.shard;
};

TEST_F(ShardFileTest, UnwrittenShardHasNoFile) {
  ShardFile other(node_.directory, 2);
  ASSERT_OK(other.Open());
  EXPECT_EQ(other.state(), "");
  EXPECT_EQ(other.GetUncheckpointedBytes(), 0);
  ASSERT_OK(other.Checkpoint());
  EXPECT_EQ(disk_.FindFile("/shards/2.db"), nullptr);
}

TEST_F(ShardFileTest, CloseKeepsCommitsAndDropsTheRest) {
  Query(shard_.database(), "DELETE FROM t");
  EXPECT_GT(shard_.GetUncommittedBytes(), 30000);
  shard_.Close();
  EXPECT_GT(shard_.GetUncheckpointedBytes(), 0);
  ASSERT_OK(shard_.Open());
  EXPECT_TRUE(HoldsRound(shard_.database(), 0));
  shard_.Close();
  ASSERT_OK(shard_.Checkpoint());
  EXPECT_EQ(shard_.GetUncheckpointedBytes(), 0);
  EXPECT_EQ(node_.directory->GetPoolUsedBytes(), 0);

  Node restarted(&disk_);
  EXPECT_EQ(restarted.directory->initial_shard_ids(), std::vector<ShardId>{1});
  ASSERT_OK(restarted.shard.Open());
  EXPECT_EQ(restarted.shard.GetSizeBytes(), shard_.GetSizeBytes());
  EXPECT_EQ(restarted.shard.state(), "0");
  EXPECT_TRUE(HoldsRound(restarted.shard.database(), 0));
}

TEST_F(ShardFileTest, RollbackAndSavepointsUndoChangesLargerThanTheCache) {
  const std::string large_insert =
      "INSERT INTO t SELECT 1000 + i, 9, zeroblob(3000) FROM " + GenerateSeries(3000);
  Database& database = shard_.database();
  ASSERT_EQ(Query(database, large_insert), "");
  ASSERT_OK(shard_.Commit("large"));
  ASSERT_EQ(Query(database, "UPDATE t SET v = 5, padding = zeroblob(3001)"), "");
  ASSERT_OK(shard_.Rollback());
  ASSERT_EQ(Query(database, "DELETE FROM t WHERE v = 9"), "");
  ASSERT_OK(database.PushSavepoint());
  ASSERT_EQ(Query(database, large_insert + " UNION ALL SELECT 9999, 9, zeroblob(9000000)"), "");
  ASSERT_OK(database.RollBackSavepoint());
  ASSERT_OK(shard_.Commit("0"));
  ASSERT_OK(shard_.Checkpoint());
  EXPECT_EQ(node_.directory->GetPoolUsedBytes(), 0);
  EXPECT_TRUE(HoldsRound(database, 0));
  ShardFile copy(node_.directory, 2);
  ASSERT_OK(copy.Install(CopyImage(*shard_.CreateSnapshot(), *node_.directory)));
}

// Covers the reuse of freed pages, whose cached content differs from the committed one.
TEST_F(ShardFileTest, RandomRollbacksAndOldSnapshotsMatchTheirCommits) {
  const auto summarize = [](Database& database) {
    return Query(database, "PRAGMA integrity_check") +
           Query(database, "SELECT count(*), sum(k * v), sum(length(padding)) FROM t NOT INDEXED");
  };
  simulator::Random random(1);
  Database& database = shard_.database();
  const auto change_rows = [&] {
    const int64_t first_key = random.DrawBetween(0, 300);
    ASSERT_OK(database
                  .ExecuteScript(fmt::format(
                      "REPLACE INTO t SELECT {0} + i, {0}, printf('%.*c', {1}, 'x') FROM {2};"
                      "DELETE FROM t WHERE k - {3} BETWEEN 0 AND 80",
                      first_key, random.DrawBetween(1, 6000), GenerateSeries(60),
                      first_key + random.DrawBetween(0, 90)))
                  .status);
  };
  std::deque<std::pair<std::shared_ptr<const ShardSnapshot>, std::string>> commits;
  for (int round = 0; round < 200; ++round) {
    database.connection().SetCacheLimit(round % 20 < 10 ? 64 << 10 : 64 << 20);
    change_rows();
    ASSERT_OK(shard_.Commit(""));
    commits.emplace_back(shard_.CreateSnapshot(), summarize(database));
    ASSERT_TRUE(commits.back().second.starts_with("ok"));
    change_rows();
    const std::string summary_at_savepoint = summarize(database);
    ASSERT_OK(database.PushSavepoint());
    change_rows();
    if (random.DrawPercent(30)) {
      ASSERT_OK(shard_.Checkpoint());
    }
    ASSERT_OK(database.RollBackSavepoint());
    ASSERT_EQ(summarize(database), summary_at_savepoint);
    ASSERT_OK(shard_.Rollback());
    ASSERT_EQ(summarize(database), commits.back().second);
    ASSERT_EQ(summarize(*Unwrap(commits.front().first->OpenReader())), commits.front().second);
    if (commits.size() > 8) commits.pop_front();
  }
}

TEST_F(ShardFileTest, StatementThatMissesAPageChangesNothing) {
  ShardFile expected_shard(node_.directory, 2);
  ASSERT_OK(expected_shard.Open());
  ASSERT_OK(CommitRound(expected_shard, 0));
  simulator::Random random(1);
  int miss_count = 0;
  for (int round = 0; round < 3000; ++round) {
    const int64_t key = random.DrawBetween(0, 3000);
    std::string sql = fmt::format("REPLACE INTO t VALUES ({0}, {1}, printf('{1}%.*c', {0}, 'x'))",
                                  key, random.DrawBetween(0, 3000));
    if (round % 4 == 0) sql = fmt::format("DELETE FROM t WHERE k BETWEEN {0} AND {0} + 5", key);
    if (round == 0) sql = "CREATE INDEX deep_index ON t(padding)";
    ExecuteResult result;
    do {
      result = shard_.database().Execute(MakeStatement(sql), {.avoids_disk_reads = true});
      ASSERT_FALSE(result.is_transaction_rolled_back);
      miss_count += result.missing_page_number != 0 ? 1 : 0;
    } while (result.outcome == ExecuteOutcome::kPageNotInMemory && random.DrawPercent(98));
    if (!result.ok()) result = shard_.database().Execute(MakeStatement(sql));
    ASSERT_OK(result.status);
    ASSERT_EQ(result.effect_digest,
              expected_shard.database().Execute(MakeStatement(sql)).effect_digest);
    if (round % 5 != 0) continue;
    ASSERT_OK(shard_.Commit(""));
    ASSERT_OK(shard_.Checkpoint());
  }
  EXPECT_GT(miss_count, 3000);
  EXPECT_EQ(Query(shard_.database(), "PRAGMA integrity_check"), "ok");
  EXPECT_EQ(Query(shard_.database(), "SELECT k, v FROM t"),
            Query(expected_shard.database(), "SELECT k, v FROM t"));
}

TEST_F(ShardFileTest, OnlyTriggersWithoutEffectMayBeSkipped) {
  Database& database = shard_.database();
  ASSERT_OK(database
                .ExecuteScript("CREATE TRIGGER a AFTER INSERT ON t BEGIN "
                               "SELECT kintsugi_raise('23514', 'negative') WHERE NEW.v < 0;"
                               "DELETE FROM t WHERE k = NEW.v; END")
                .status);
  const auto may_skip_triggers = [&](const char* sql) {
    return database.Execute(MakeStatement(sql)).may_skip_triggers;
  };
  EXPECT_TRUE(may_skip_triggers("INSERT INTO t(v) VALUES (0), (0)"));
  EXPECT_TRUE(may_skip_triggers("UPDATE t SET v = 1 WHERE k = 1"));
  EXPECT_FALSE(may_skip_triggers("INSERT INTO t(v) VALUES (7)"));
  EXPECT_FALSE(may_skip_triggers("UPDATE t SET v = 2"));

  const std::string invalid_insert = "INSERT INTO t(v) VALUES (-1)";
  for (int i = 0; i < 1000; ++i) Query(database, invalid_insert, {.may_skip_triggers = true});
  EXPECT_EQ(Query(database, invalid_insert, {.may_skip_triggers = true}), "");
  EXPECT_EQ(Query(database, invalid_insert), "23514");
}

TEST_F(ShardFileTest, WriteOverBudgetReportsTheLostTransaction) {
  Query(shard_.database(), "DELETE FROM t WHERE k = 1");
  const ExecuteResult result = shard_.database().Execute(
      MakeStatement("INSERT INTO t(v) SELECT i FROM " + GenerateSeries(100000)),
      {.work_budget = 20000});
  EXPECT_EQ(result.outcome, ExecuteOutcome::kBudgetExceeded);
  EXPECT_TRUE(result.is_transaction_rolled_back);
  EXPECT_TRUE(HoldsRound(shard_.database(), 0));
  ASSERT_OK(CommitRound(shard_, 1));
  EXPECT_TRUE(HoldsRound(*Unwrap(shard_.CreateSnapshot()->OpenReader()), 1));
}

TEST_F(ShardFileTest, WriteThatChecksItsWorkUndoesOnlyItself) {
  Query(shard_.database(), "CREATE TABLE u AS SELECT i FROM " + GenerateSeries(100000));
  const ExecuteResult result = shard_.database().Execute(
      MakeStatement("DELETE FROM u WHERE kintsugi_check_work() AND i % 100 = 1"),
      {.work_budget = 20000});
  EXPECT_EQ(result.outcome, ExecuteOutcome::kBudgetExceeded);
  EXPECT_FALSE(result.is_transaction_rolled_back);
  EXPECT_EQ(Query(shard_.database(), "SELECT count(*) FROM u"), "100000");
}

TEST_F(ShardFileTest, BudgetStopsACountOfManyPages) {
  Query(shard_.database(), "CREATE TABLE u AS SELECT zeroblob(2000) FROM " + GenerateSeries(2000));
  const ExecuteResult result =
      shard_.database().Execute(MakeStatement("SELECT count(*) FROM u"), {.work_budget = 5000});
  EXPECT_EQ(result.outcome, ExecuteOutcome::kBudgetExceeded);
  EXPECT_FALSE(result.is_transaction_rolled_back);
  EXPECT_EQ(Query(shard_.database(), "SELECT count(*) FROM u"), "2000");
}

TEST_F(ShardFileTest, DigestsIgnoreRowOrderButNotValues) {
  std::vector<uint64_t> effects;
  std::vector<uint64_t> contents;
  ShardId shard_id = 2;
  for (const std::string rows :
       {"(1, 'a'), (2, 'b')", "(2, 'b'), (1, 'a')", "(1, 'b'), (2, 'a')"}) {
    ShardFile shard(node_.directory, ++shard_id);
    ASSERT_OK(shard.Open());
    Query(shard.database(), "CREATE TABLE u(a, b)");
    effects.push_back(
        shard.database().Execute(MakeStatement("INSERT INTO u VALUES " + rows)).effect_digest);
    ASSERT_OK(shard.Commit(rows));
    contents.push_back(Unwrap(shard.CreateSnapshot()->ComputeContentDigest()));
  }
  EXPECT_EQ(effects[0], effects[1]);
  EXPECT_NE(effects[0], effects[2]);
  EXPECT_EQ(contents[0], contents[1]);
  EXPECT_NE(contents[0], contents[2]);
}

TEST_F(ShardFileTest, SnapshotSurvivesCheckpointsReopeningAndDeletion) {
  ASSERT_OK(shard_.Checkpoint());
  const auto durable_snapshot = shard_.CreateSnapshot();
  ASSERT_OK(CommitRound(shard_, 1));
  const auto snapshot = shard_.CreateSnapshot();
  for (int round = 2; round < 6; ++round) {
    ASSERT_OK(shard_.Checkpoint());
    shard_.Close();
    ASSERT_OK(shard_.Open());
    ASSERT_OK(CommitRound(shard_, round));
  }
  shard_.Close();
  ASSERT_OK(shard_.Delete());
  EXPECT_TRUE(HoldsRound(*Unwrap(durable_snapshot->OpenReader()), 0));
  ASSERT_OK(shard_.Open());
  EXPECT_EQ(shard_.state(), "");
  shard_.Close();
  ASSERT_OK(shard_.Install(CopyImage(*snapshot, *node_.directory)));
  ASSERT_OK(shard_.Open());
  EXPECT_EQ(shard_.state(), "1");
  EXPECT_TRUE(HoldsRound(shard_.database(), 1));
}

class PendingTriggerTest : public ShardFileTest {
 protected:
  void AddTrigger(std::string_view name, int forbidden_value) {
    rpc::SchemaSteps steps;
    AddSchemaStep(steps, rpc::SchemaStep::CREATE_TRIGGER, std::string(name),
                  fmt::format("CREATE TRIGGER {} BEFORE INSERT ON t WHEN NEW.v = {} BEGIN "
                              "SELECT kintsugi_raise('23514', 'a; END; b'); END",
                              name, forbidden_value));
    ASSERT_OK(ApplySchemaSteps(shard_.database(), steps));
  }

  bool IsRefused(int value) {
    return shard_.database()
        .Execute(MakeStatement(fmt::format("INSERT INTO t(v) VALUES ({})", value)))
        .status.HasCode("23514");
  }

  uint64_t CommitAndComputeDigest() {
    EXPECT_TRUE(shard_.Commit("").ok());
    return Unwrap(shard_.CreateSnapshot()->ComputeContentDigest());
  }
};

TEST_F(PendingTriggerTest, FirstWriteCreatesTheTriggersWithoutChangingTheDigest) {
  AddTrigger("a", 1);
  const uint64_t digest = CommitAndComputeDigest();
  shard_.Close();
  ASSERT_OK(shard_.Open());
  const ExecuteResult version =
      shard_.database().Execute(MakeStatement("PRAGMA user_version"), {.is_read_only = true});
  EXPECT_EQ(FormatResult(version), "2");
  EXPECT_TRUE(IsRefused(1));
  EXPECT_EQ(Query(shard_.database(), "PRAGMA user_version"), "1");
  EXPECT_EQ(CommitAndComputeDigest(), digest);
}

TEST_F(PendingTriggerTest, FirstFailureAfterCreatingThemReportsASchemaReset) {
  AddTrigger("a", 1);
  ASSERT_OK(shard_.Commit(""));
  const rpc::Statement insert = MakeStatement("INSERT INTO t(v) VALUES (1)");
  EXPECT_TRUE(shard_.database().Execute(insert).has_reset_schema);
  ASSERT_OK(shard_.Commit(""));
  EXPECT_FALSE(shard_.database().Execute(insert).has_reset_schema);
}

TEST_F(PendingTriggerTest, LargeShardCreatesThemInTheMigration) {
  ASSERT_OK(shard_.database().ExecuteScript("INSERT INTO t(v) VALUES (zeroblob(5000000))").status);
  AddTrigger("a", 1);
  EXPECT_EQ(FormatResult(shard_.database().Execute(MakeStatement("PRAGMA user_version"),
                                                   {.is_read_only = true})),
            "1");
  EXPECT_TRUE(IsRefused(1));
}

TEST_F(PendingTriggerTest, TriggersSurviveEveryKindOfRollback) {
  AddTrigger("a", 1);
  ASSERT_OK(shard_.Commit(""));
  Database& database = shard_.database();
  ASSERT_OK(database.PushSavepoint());
  EXPECT_TRUE(IsRefused(1));
  ASSERT_OK(database.RollBackSavepoint());
  EXPECT_TRUE(IsRefused(1));
  ASSERT_OK(shard_.Rollback());
  EXPECT_TRUE(IsRefused(1));
  const std::string long_insert = "INSERT INTO t(v) SELECT 0 FROM " + GenerateSeries(10'000);
  ASSERT_TRUE(database.Execute(MakeStatement(long_insert), {.work_budget = 2000})
                  .is_transaction_rolled_back);
  EXPECT_TRUE(IsRefused(1));
  ASSERT_OK(shard_.Rollback());
  EXPECT_TRUE(database.ExecuteScript("INSERT INTO t(v) VALUES (1)").status.HasCode("23514"));
  EXPECT_TRUE(IsRefused(1));
}

TEST_F(PendingTriggerTest, PendingAndCreatedTriggersAreDroppedAlike) {
  AddTrigger("a", 1);
  EXPECT_TRUE(IsRefused(1));
  AddTrigger("b", 2);
  AddTrigger("c", 3);
  rpc::SchemaSteps drops;
  for (const char* name : {"a", "b", "absent"}) AddTriggerDrop(drops, name);
  ASSERT_OK(ApplySchemaSteps(shard_.database(), drops));
  EXPECT_FALSE(IsRefused(1));
  EXPECT_FALSE(IsRefused(2));
  EXPECT_TRUE(IsRefused(3));
  AddTrigger("d", 4);
  ASSERT_OK(shard_.database().ExecuteScript("DROP TABLE t; CREATE TABLE t(v)").status);
  EXPECT_FALSE(IsRefused(4));
}

TEST_F(PendingTriggerTest, InsertChecksReplaceOnlyTheTriggersThatTheyName) {
  AddTrigger("a", 1);
  const std::string definition =
      Query(shard_.database(), "SELECT sql FROM sqlite_schema WHERE name = 'a'");
  rpc::Statement insert = MakeStatement("INSERT INTO t(v) SELECT 1 FROM kintsugi_rows(-1)");
  insert.add_inputs()->set_row_count(kMinLargeInputRowCount);
  rpc::InsertChecks& checks = *insert.mutable_insert_checks();
  checks.set_table_name("t");
  checks.set_trigger_digest(
      types::HashValue(types::oid::kText, types::ValueView::Text(definition)));
  EXPECT_TRUE(shard_.database().Execute(insert).ok());
  EXPECT_TRUE(IsRefused(1));

  checks.add_not_null_column_names("padding");
  EXPECT_TRUE(shard_.database().Execute(insert).status.HasCode("23514"));
  checks.clear_not_null_column_names();
  AddTrigger("b", 2);
  EXPECT_TRUE(shard_.database().Execute(insert).status.HasCode("23514"));
}

TEST_F(ShardFileTest, DamagedPageIsNeitherReadNorCopied) {
  shard_.Close();
  ASSERT_OK(shard_.Checkpoint());
  disk_.FindFile("/shards/1.db")->FlipBit((6 * kPageSize + 3000) * 8);
  ASSERT_OK(shard_.Open());
  EXPECT_TRUE(shard_.CreateSnapshot()->ReadImage(0, 1 << 20).status().HasCode("XX001"));
  const ExecuteResult result = shard_.database().Execute(MakeStatement("SELECT * FROM t"));
  EXPECT_EQ(result.outcome, ExecuteOutcome::kStorageFault);
  EXPECT_EQ(FormatResult(result), "XX001");
  EXPECT_TRUE(shard_.Commit("1").HasCode("XX001"));
  shard_.Close();
  ASSERT_OK(shard_.Quarantine());
  EXPECT_EQ(disk_.ListDirectory("/shards"), std::vector<std::string>{"1.quarantined"});
}

TEST_F(ShardFileTest, ScrubFindsDamageUnderACachedPage) {
  ASSERT_OK(shard_.Checkpoint());
  const auto snapshot = shard_.CreateSnapshot();
  ASSERT_OK(snapshot->Scrub(0, 1 << 20));
  disk_.FindFile("/shards/1.db")->DamageUnderCache(6 * kPageSize + 3000);
  ASSERT_OK(snapshot->ReadImage(0, 1 << 20).status());
  EXPECT_TRUE(snapshot->Scrub(0, 1 << 20).HasCode("XX001"));
}

TEST_F(ShardFileTest, DamagedOrShortImageIsRefused) {
  std::string pages = Unwrap(shard_.CreateSnapshot()->ReadImage(0, 2 * kPageSize));
  auto image = Unwrap(node_.directory->CreateImageWriter());
  ASSERT_OK(image->Append(pages));
  EXPECT_TRUE(image->Append(pages).HasCode("XX001"));
  EXPECT_TRUE(ShardFile(node_.directory, 2).Install(std::move(image)).HasCode("XX001"));
  EXPECT_TRUE(disk_.files().empty());
}

TEST_F(ShardFileTest, CheckpointIsRetriedAfterAFullDisk) {
  ASSERT_OK(shard_.Checkpoint());
  ASSERT_OK(CommitRound(shard_, 1));
  node_.file_system.set_is_full(true);
  EXPECT_TRUE(shard_.Checkpoint().HasCode("53100"));
  node_.file_system.set_is_full(false);
  ASSERT_OK(CommitRound(shard_, 2));
  ASSERT_OK(shard_.Checkpoint());
  Node restarted(&disk_);
  ASSERT_OK(restarted.shard.Open());
  EXPECT_TRUE(HoldsRound(restarted.shard.database(), 2));
}

// After each attempt, a power loss must leave a whole commit that includes the last checkpoint.
TEST_F(ShardFileTest, InstallAbandonsAnUnfinishedCheckpoint) {
  const auto snapshot = shard_.CreateSnapshot();
  for (const int64_t step_size_bytes : {1 << 20, 7 << 20}) {
    PrepareLargeCheckpoint(shard_, 1500);
    ASSERT_FALSE(Unwrap(shard_.RunCheckpointStep(step_size_bytes, /*is_first=*/true)));
    shard_.Close();
    ASSERT_OK(shard_.Install(CopyImage(*snapshot, *node_.directory)));
    EXPECT_EQ(disk_.FindFile("/shards/1.tmp"), nullptr);
    EXPECT_EQ(disk_.FindFile("/shards/1.redo"), nullptr);
    ASSERT_OK(shard_.Open());
    EXPECT_TRUE(HoldsRound(shard_.database(), 0));
  }
}

TEST_F(ShardFileTest, InstallKeepsAnUnreadableFileUntilTheImageIsDurable) {
  ASSERT_OK(shard_.Checkpoint());
  auto image = CopyImage(*shard_.CreateSnapshot(), *node_.directory);
  shard_.Close();
  ASSERT_OK(node_.file_system.Open("/shards/1.redo", OpenMode::kCreate).status());
  // One read of the old file fails, and from then on each access to the image's checksums.
  bool has_failed = false;
  node_.file_system.set_wait_observer([&](const std::string& path) {
    const bool fails = path == "/shards/1.db" ? !std::exchange(has_failed, true)
                                              : has_failed && path.ends_with(".tmp-checksums");
    node_.file_system.set_error_percent(fails ? 100 : 0);
  });
  std::ignore = shard_.Install(std::move(image));
  node_.file_system.set_wait_observer(nullptr);
  node_.file_system.set_error_percent(0);
  ASSERT_TRUE(has_failed);
  ASSERT_OK(shard_.Open());
  EXPECT_TRUE(HoldsRound(shard_.database(), 0));
}

// With SQLite's WAL, a checkpoint that races a commit can lose a row, a partial one leaves half a
// transaction in the file, and closing a second descriptor drops the locks.
TEST(ShardThreadTest, CommitsCheckpointsAndReadersRunConcurrently) {
  std::string path = testing::TempDir() + "shard_file_test.XXXXXX";
  ASSERT_NE(mkdtemp(path.data()), nullptr);
  const auto directory =
      Unwrap(ShardDirectory::Open(&GetPosixFileSystem(), path, {.cache_bytes = 64 << 10}));
  ShardFile shard(directory, 1);
  ASSERT_OK(shard.Open());
  ASSERT_OK(CommitRound(shard, 0));
  std::atomic<bool> is_done = false;
  std::thread checkpointer([&] {
    while (!is_done) ASSERT_OK(shard.Checkpoint());
  });
  std::thread reader([&] {
    while (!is_done) {
      const auto snapshot = shard.CreateSnapshot();
      ShardFile copy(directory, 2);
      ASSERT_OK(copy.Install(CopyImage(*snapshot, *directory)));
      ASSERT_OK(copy.Open());
      EXPECT_TRUE(HoldsRound(copy.database(), std::stoi(snapshot->state())));
      EXPECT_TRUE(HoldsRound(*Unwrap(snapshot->OpenReader()), std::stoi(snapshot->state())));
    }
  });
  constexpr int kLastRound = 300;
  for (int round = 1; round <= kLastRound; ++round) EXPECT_TRUE(CommitRound(shard, round).ok());
  is_done = true;
  checkpointer.join();
  reader.join();
  shard.Close();
  ASSERT_OK(shard.Checkpoint());
  ASSERT_OK(shard.Open());
  EXPECT_TRUE(HoldsRound(shard.database(), kLastRound));

  // An operator can inspect the file with stock SQLite.
  sqlite3* stock = nullptr;
  sqlite3_open_v2((path + "/1.db").c_str(), &stock, SQLITE_OPEN_READONLY, nullptr);
  EXPECT_EQ(sqlite3_exec(stock, "SELECT max(v) FROM t", nullptr, nullptr, nullptr), SQLITE_OK);
  sqlite3_close(stock);
  std::filesystem::remove_all(path);
}

TEST_F(ShardFileTest, ContentDigestCoversIndexEntries) {
  const uint64_t digest = Unwrap(shard_.CreateSnapshot()->ComputeContentDigest());
  ASSERT_EQ(AddIndexEntries(shard_.database().connection().handle(), "i",
                            EncodeRow({Value::Integer(7), Value::Integer(1), Value::Integer(1)})),
            SQLITE_OK);
  ASSERT_OK(shard_.Commit("0"));
  EXPECT_NE(Unwrap(shard_.CreateSnapshot()->ComputeContentDigest()), digest);
}

TEST_F(ShardFileTest, AnotherShardsFilesAreRefused) {
  shard_.Close();
  ASSERT_OK(shard_.Checkpoint());
  ASSERT_OK(node_.file_system.Rename("/shards/1.db", "/shards/2.db"));
  ASSERT_OK(node_.file_system.Rename("/shards/1.db-checksums", "/shards/2.db-checksums"));
  EXPECT_TRUE(ShardFile(node_.directory, 2).Open().HasCode("XX001"));
}

TEST_F(ShardFileTest, RevertedPageOfAnInstalledImageIsNeitherReadNorCopied) {
  constexpr uint64_t kOffset = 6 * kPageSize;
  const std::string old_page = Unwrap(shard_.CreateSnapshot()->ReadImage(kOffset, kPageSize));
  ASSERT_OK(CommitRound(shard_, 1));
  ShardFile copy(node_.directory, 2);
  ASSERT_OK(copy.Install(CopyImage(*shard_.CreateSnapshot(), *node_.directory)));
  const auto file = Unwrap(node_.file_system.Open("/shards/2.db", OpenMode::kReadWrite));
  ASSERT_OK(file->Write(kOffset, old_page));
  ASSERT_OK(copy.Open());
  EXPECT_TRUE(copy.CreateSnapshot()->ReadImage(0, 1 << 20).status().HasCode("XX001"));
  EXPECT_EQ(Query(copy.database(), "SELECT sum(v + 0) FROM t NOT INDEXED"), "XX001");
}

TEST_F(ShardFileTest, ChecksumBackfillBetweenCheckpointStepsCoversEveryPage) {
  ASSERT_OK(shard_.database().ExecuteScript("CREATE TABLE u AS SELECT * FROM t").status);
  ASSERT_OK(shard_.Commit("0"));
  ASSERT_OK(shard_.Checkpoint());
  shard_.Close();
  // Versions 0.3 and 0.4 wrote neither.
  ASSERT_OK(node_.file_system.Remove("/shards/1.db-checksums"));
  ASSERT_OK(WriteDigest(*Unwrap(node_.file_system.Open("/shards/1.db", OpenMode::kReadWrite)), 0));
  ASSERT_OK(shard_.Open());
  ASSERT_EQ(node_.directory->FindIncompleteChecksumFile(0), 1);
  bool is_finished = true;
  for (int round = 1; node_.directory->CountIncompleteChecksumFiles() != 0; ++round) {
    if (round < 4) ASSERT_OK(CommitRound(shard_, round));
    is_finished = Unwrap(shard_.RunCheckpointStep(kPageSize, is_finished));
    ASSERT_OK(shard_.BackfillChecksums(3 * kPageSize));
  }
  ASSERT_OK(shard_.Checkpoint());
  shard_.Close();
  ASSERT_OK(shard_.Open());
  EXPECT_EQ(node_.directory->CountIncompleteChecksumFiles(), 0);
  const auto snapshot = shard_.CreateSnapshot();
  const auto file = Unwrap(node_.file_system.Open("/shards/1.db", OpenMode::kReadWrite));
  for (uint64_t offset = 0; offset < snapshot->GetSizeBytes(); offset += kPageSize) {
    std::string page = Unwrap(snapshot->ReadImage(offset, kPageSize));
    ++page[2000];
    SetPageChecksum(offset / kPageSize + 1, page.data());
    ASSERT_OK(file->Write(offset, page));
    EXPECT_TRUE(snapshot->ReadImage(offset, kPageSize).status().HasCode("XX001")) << offset;
  }
}

TEST_F(ShardFileTest, FileThatACopyReplacesIsQuarantinedWithItsLastCommit) {
  auto image = CopyImage(*shard_.CreateSnapshot(), *node_.directory);
  ASSERT_OK(shard_.Checkpoint());
  ASSERT_OK(CommitRound(shard_, 1));
  shard_.Close();
  ASSERT_OK(shard_.Install(std::move(image), /*quarantines=*/true));
  ASSERT_OK(shard_.Delete());
  ASSERT_OK(node_.file_system.Rename("/shards/1.quarantined", "/shards/1.db"));
  ShardFile old_file(node_.directory, 1);
  ASSERT_OK(old_file.Open());
  EXPECT_TRUE(HoldsRound(old_file.database(), 1));
}

TEST_F(ShardFileTest, ImageWithLostPagesAwaitsTheCheckpointOfTheOldFile) {
  std::string pages = Unwrap(shard_.CreateSnapshot()->ReadImage(0, shard_.GetSizeBytes()));
  MarkPageAsLost(7, &pages[GetPageOffset(7)]);
  const auto make_image = [&] {
    auto image = Unwrap(node_.directory->CreateImageWriter());
    EXPECT_TRUE(image->Append(pages).ok());
    return image;
  };
  ASSERT_OK(shard_.Checkpoint());
  ASSERT_OK(CommitRound(shard_, 1));
  shard_.Close();
  auto image = make_image();
  node_.file_system.set_wait_observer([&](const std::string& path) {
    node_.file_system.set_error_percent(path == "/shards/1.tmp" ? 100 : 0);
  });
  EXPECT_FALSE(shard_.Install(std::move(image)).ok());
  node_.file_system.set_wait_observer(nullptr);
  node_.file_system.set_error_percent(0);
  EXPECT_FALSE(node_.directory->HasLostPages(1));
  ASSERT_OK(shard_.Install(make_image()));
  EXPECT_TRUE(Node(&disk_).directory->HasLostPages(1));
  ASSERT_OK(shard_.Delete());
  EXPECT_FALSE(Node(&disk_).directory->HasLostPages(1));
  ASSERT_OK(node_.file_system.Rename("/shards/1.original", "/shards/1.db"));
  ASSERT_OK(shard_.Open());
  EXPECT_TRUE(HoldsRound(shard_.database(), 1));
}

class RevertedPageTest : public ShardFileTest {
 protected:
  static constexpr PageNumber kPageNumber = 7;

  void SetUp() override {
    ShardFileTest::SetUp();
    ASSERT_OK(shard_.Checkpoint());
    old_page_ = Unwrap(shard_.CreateSnapshot()->ReadImage(GetPageOffset(kPageNumber), kPageSize));
    ASSERT_OK(CommitRound(shard_, 1));
    ASSERT_OK(shard_.Checkpoint());
  }
  void RevertEntry() {
    ASSERT_OK(Unwrap(ChecksumFile::Open(&node_.file_system, "/shards/1.db", OpenMode::kCreate))
                  .Store(kPageNumber, old_page_));
  }
  void RevertPage() {
    ASSERT_OK(Unwrap(node_.file_system.Open("/shards/1.db", OpenMode::kReadWrite))
                  ->Write(GetPageOffset(kPageNumber), old_page_));
  }
  Status ReadPage(PageNumber page_number) {
    return shard_.CreateSnapshot()->ReadImage(GetPageOffset(page_number), kPageSize).status();
  }

  std::string old_page_;
};

TEST_F(RevertedPageTest, PageThatIsRevertedWithItsEntryIsNotRead) {
  ASSERT_OK(shard_.Commit("2"));
  RevertEntry();
  RevertPage();
  EXPECT_TRUE(ReadPage(kPageNumber).HasCode("XX001"));
  // A later checkpoint does not adopt it.
  ASSERT_OK(shard_.Checkpoint());
  EXPECT_TRUE(ReadPage(kPageNumber).HasCode("XX001"));
  shard_.Close();
  EXPECT_TRUE(shard_.Open().HasCode("XX001"));
}

TEST_F(RevertedPageTest, WrongEntryLeavesTheOtherPagesReadable) {
  RevertEntry();
  ASSERT_OK(shard_.Commit("2"));
  ASSERT_OK(shard_.Checkpoint());
  shard_.Close();
  ASSERT_OK(shard_.Open());
  EXPECT_TRUE(ReadPage(kPageNumber).HasCode("XX001"));
  ASSERT_OK(ReadPage(kPageNumber + 1));
}

TEST_F(RevertedPageTest, MissingChecksumFileIsWrittenOnlyForCurrentPages) {
  shard_.Close();
  ASSERT_OK(node_.file_system.Remove("/shards/1.db-checksums"));
  ASSERT_OK(shard_.Open());
  EXPECT_EQ(node_.directory->CountIncompleteChecksumFiles(), 0);
  EXPECT_TRUE(HoldsRound(shard_.database(), 1));
  shard_.Close();
  ASSERT_OK(node_.file_system.Remove("/shards/1.db-checksums"));
  RevertPage();
  EXPECT_TRUE(shard_.Open().HasCode("XX001"));
}

TEST_F(ShardFileTest, EveryPageOutsideATableIsRecovered) {
  ASSERT_OK(shard_.database()
                .ExecuteScript("CREATE TABLE w(k TEXT PRIMARY KEY, v) WITHOUT ROWID;"
                               "INSERT INTO w SELECT k, k || hex(zeroblob(900)) FROM t LIMIT 12;"
                               "CREATE UNIQUE INDEX overflowing ON w(v DESC);"
                               "CREATE INDEX partial ON t(hex(padding) || k) WHERE k % 3 = 0;"
                               "CREATE INDEX dropped ON t(padding);"
                               "CREATE TABLE freed AS SELECT * FROM t; DROP TABLE freed")
                .status);
  ASSERT_EQ(DetachTrees(shard_.database().connection().handle(), "dropped"), SQLITE_OK);
  ASSERT_OK(shard_.Commit("state"));
  const auto snapshot = shard_.CreateSnapshot();
  const uint64_t digest = Unwrap(snapshot->ComputeContentDigest());
  // The first two pages hold the schema and the state.
  for (PageNumber number = 3; GetPageOffset(number) < snapshot->GetSizeBytes(); ++number) {
    SCOPED_TRACE(number);
    ShardFile copy(node_.directory, 2);
    ASSERT_OK(copy.Install(CopyImage(*snapshot, *node_.directory)));
    const auto file = Unwrap(node_.file_system.Open("/shards/2.db", OpenMode::kReadWrite));
    ASSERT_OK(file->Write(GetPageOffset(number), "damage"));
    const auto scrub = [&] {
      RETURN_IF_ERROR(copy.Open());
      return copy.CreateSnapshot()->Scrub(0, 1 << 30);
    };
    ASSERT_TRUE(scrub().HasCode("XX001") && copy.NeedsPageRecovery());
    copy.Close();
    const bool is_in_table =
        Query(shard_.database(), fmt::format("SELECT count(*) FROM dbstat JOIN sqlite_schema USING "
                                             "(name) WHERE type = 'table' AND pageno = {}",
                                             number)) == "1";
    ASSERT_EQ(copy.RecoverPages().ok(), !is_in_table);
    EXPECT_EQ(copy.GetUncheckpointedBytes() == 0, is_in_table);
    ASSERT_OK(copy.Checkpoint());
    EXPECT_EQ(scrub().ok(), !is_in_table);
    EXPECT_FALSE(copy.NeedsPageRecovery());
    if (is_in_table) continue;
    EXPECT_EQ(copy.state(), "state");
    EXPECT_EQ(Query(copy.database(), "PRAGMA integrity_check"), "ok");
    EXPECT_EQ(Unwrap(copy.CreateSnapshot()->ComputeContentDigest()), digest);
  }
}

TEST_F(ShardFileTest, SmallWritesAreRefusedOnlyWhileTheLogOutgrowsAFullDisk) {
  const auto directory = Unwrap(ShardDirectory::Open(
      &node_.file_system, "/full", {.disk_limits = {.min_free_disk_bytes = 1 << 20}}));
  ShardFile shard(directory, 1);
  ASSERT_OK(shard.Open());
  ASSERT_OK(CommitRound(shard, 0));
  rpc::Statement update = MakeStatement("UPDATE t SET v = 1 - v WHERE k = 1");
  update.mutable_context();
  DiskBudget& budget = directory->pool()->disk_budget();
  budget.SetLogExcessBytes(1 << 30);
  ASSERT_OK(shard.database().Execute(update).status);
  node_.file_system.set_is_full(true);
  budget.Refresh();
  EXPECT_TRUE(shard.database().Execute(update).status.HasCode("53100"));
  ASSERT_OK(shard.database().Execute(update, {.is_replay = true}).status);
  const ExecuteOptions full_follower{.follower_available_disk_bytes = budget.GetReportedBytes()};
  budget.SetLogExcessBytes(0);
  ASSERT_OK(shard.database().Execute(update).status);
  EXPECT_TRUE(shard.database().Execute(update, full_follower).status.HasCode("53100"));
  ASSERT_OK(shard.database()
                .Execute(update, {.follower_available_disk_bytes = budget.GetReportedBytes()})
                .status);
}

}  // namespace
}  // namespace kintsugi::storage
