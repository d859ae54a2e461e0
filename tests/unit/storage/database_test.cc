#include <fmt/format.h>

#include <map>

#include "simulator/io/file_system.h"
#include "storage/execution/sqlite_connection.h"
#include "storage/pages/page_pool.h"
#include "unit/storage/test_support.h"

namespace kintsugi::storage {
namespace {

void AddReferenceRow(TableId table_id, uint64_t row_id, const std::vector<Value>& values,
                     rpc::ReferenceChange* change) {
  rpc::ReferenceRow* row = change->add_upserted_rows();
  row->set_table_id(table_id);
  row->set_row_id(row_id);
  row->set_values(EncodeRow(values));
}

std::shared_ptr<const ReferenceSnapshot> CreateDepots(int depot_count) {
  rpc::ReferenceChange change;
  for (int id = 1; id <= depot_count; ++id) {
    AddReferenceRow(7, id, {Value::Integer(id * 10), Value::Text(fmt::format("d{}", id))}, &change);
  }
  change.mutable_upserted_rows(2)->set_is_retiring(true);
  return ReferenceSnapshot().Apply(change.SerializeAsString());
}

class DatabaseTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(database_
                  ->ExecuteScript("CREATE TABLE t(k INTEGER, v, UNIQUE (k));"
                                  "INSERT INTO t VALUES (1, 'a'), (2, 'b');")
                  .status);
  }
  std::string Run(std::string sql, const ExecuteOptions& options = {}) {
    return Query(*database_, std::move(sql), options);
  }

  std::unique_ptr<Database> database_ = Unwrap(Database::OpenLocal());
};

TEST_F(DatabaseTest, BindsParametersAndCountsRows) {
  const ExecuteResult result = database_->Execute(MakeStatement(
      "UPDATE t SET v = ?2 WHERE k >= ?1 RETURNING v", {Value::Integer(1), Value::Text("x")}));
  EXPECT_EQ(FormatResult(result), "x x");
  EXPECT_EQ(result.row_count, 2);
  EXPECT_EQ(result.changed_row_count, 2);
  EXPECT_EQ(database_->Execute(MakeStatement("CREATE TABLE u(a)")).changed_row_count, 0);
}

TEST_F(DatabaseTest, RefusesMalformedStatements) {
  EXPECT_EQ(Run("SELECT ?1"), "XX000");
  EXPECT_EQ(Run(""), "XX000");
  EXPECT_EQ(Run("SELECT 1; DELETE FROM t"), "XX000");
  EXPECT_EQ(Run("SELECT * FROM kintsugi_rows(-1)"), "XX000");
  EXPECT_EQ(Run("DELETE FROM t", {.is_read_only = true}), "25006");
  EXPECT_EQ(Run("SELECT count(*) FROM t"), "2");
}

TEST_F(DatabaseTest, FailedStatementChangesNothing) {
  const ExecuteResult duplicate =
      database_->Execute(MakeStatement("INSERT INTO t VALUES (3, 'c'), (1, 'd')"));
  EXPECT_EQ(duplicate.outcome, ExecuteOutcome::kUserError);
  EXPECT_EQ(duplicate.status.error().sqlstate, "23505");
  EXPECT_EQ(duplicate.status.error().detail, "UNIQUE constraint failed: t.k");
  EXPECT_EQ(Run("UPDATE t SET v = CASE k WHEN 2 THEN kintsugi_raise('22012', 'm') END"), "22012");
  const ExecuteResult too_large = database_->Execute(
      MakeStatement("DELETE FROM t RETURNING zeroblob(100)"), {.max_result_bytes = 150});
  EXPECT_EQ(too_large.outcome, ExecuteOutcome::kResultTooLarge);
  EXPECT_FALSE(database_->ExecuteScript("DELETE FROM t; DROP TABLE missing").ok());
  EXPECT_EQ(Run("SELECT * FROM t"), "1 a 2 b");
}

TEST_F(DatabaseTest, BudgetAndCancelStopAReadAndKeepTheTransaction) {
  ASSERT_OK(database_->PushSavepoint());
  Run("DELETE FROM t WHERE k = 1");
  const rpc::Statement long_read = MakeStatement("SELECT max(i) FROM " + GenerateSeries(100000));
  const ExecuteResult result = database_->Execute(long_read, {.work_budget = 10000});
  EXPECT_EQ(result.outcome, ExecuteOutcome::kBudgetExceeded);
  EXPECT_FALSE(result.is_transaction_rolled_back);
  const std::atomic<bool> is_cancelled = true;
  EXPECT_EQ(database_->Execute(long_read, {.is_cancelled = &is_cancelled}).outcome,
            ExecuteOutcome::kCancelled);
  EXPECT_EQ(FormatResult(database_->Execute(long_read)), "100000");
  EXPECT_EQ(Run("SELECT k FROM t"), "2");
  ASSERT_OK(database_->RollBackSavepoint());
  EXPECT_EQ(Run("SELECT k FROM t"), "1 2");
}

TEST_F(DatabaseTest, ShortStatementNeverExceedsASmallBudget) {
  for (int i = 0; i < 2000; ++i) {
    ASSERT_EQ(Run("SELECT v FROM t WHERE k = 1", {.work_budget = 500}), "a");
  }
}

TEST_F(DatabaseTest, DeferredStatementsRunAfterTheStatementAndFailIt) {
  ASSERT_OK(
      database_
          ->ExecuteScript("CREATE TABLE log(n); CREATE TRIGGER r AFTER INSERT ON t BEGIN SELECT "
                          "kintsugi_defer('INSERT INTO log SELECT CASE WHEN ?1 = 9 THEN "
                          "kintsugi_raise(''23503'', ''m'') ELSE count(*) END FROM t', NEW.k); END")
          .status);
  EXPECT_EQ(database_->Execute(MakeStatement("INSERT INTO t(k) VALUES (3), (4)")).changed_row_count,
            2);
  EXPECT_EQ(Run("INSERT INTO t(k) VALUES (8), (9)"), "23503");
  EXPECT_EQ(Run("SELECT n FROM log"), "4 4");
  EXPECT_EQ(Run("SELECT count(*) FROM t"), "4");
}

TEST_F(DatabaseTest, NestedQueryFailsTheStatementAtOnce) {
  ASSERT_OK(
      database_
          ->ExecuteScript("CREATE TRIGGER r BEFORE INSERT ON t BEGIN SELECT kintsugi_execute("
                          "'SELECT kintsugi_raise(?2, ''m'') WHERE ?1 = 1', NEW.k, '23502'); END")
          .status);
  EXPECT_EQ(Run("INSERT INTO t(k) VALUES (3), (1)"), "23502");
  EXPECT_EQ(Run("INSERT INTO t(k) VALUES (3) RETURNING k"), "3");
  EXPECT_EQ(Run("SELECT kintsugi_execute('DELETE FROM t RETURNING k')"), "XX000");
  EXPECT_EQ(Run("SELECT count(*) FROM t"), "3");
}

TEST_F(DatabaseTest, InterleavedCursorsKeepTheirOwnInputs) {
  std::vector<std::unique_ptr<Cursor>> cursors;
  for (const int base : {10, 20}) {
    rpc::Statement statement = MakeStatement("SELECT rowid, c1, c2 FROM kintsugi_wide_rows(-1)");
    rpc::RowSet* input = statement.add_inputs();
    input->set_column_count(1);
    input->set_row_count(2);
    input->set_rows(EncodeRow({Value::Integer(base), Value::Integer(base + 1)}));
    cursors.push_back(database_->OpenCursor(statement));
  }
  EXPECT_EQ(FormatResult(cursors[0]->Fetch(1)), "1 10 NULL");
  EXPECT_EQ(FormatResult(cursors[1]->Fetch(1000, 1)), "1 20 NULL");
  EXPECT_EQ(Run("SELECT count(*) FROM t"), "2");
  const ExecuteResult rest = cursors[0]->Fetch(1000);
  EXPECT_EQ(FormatResult(rest), "2 11 NULL");
  EXPECT_FALSE(rest.has_more_rows);
  EXPECT_EQ(FormatResult(cursors[1]->Fetch(1000)), "2 21 NULL");
}

// Row i of 100 is (i % 7, 'row i'), in batches of 10.
class GeneratedBatches : public InputBatches {
 public:
  size_t GetBatchCount() const override { return 10; }
  uint32_t GetColumnCount() const override { return 2; }
  Result<rpc::RowSet> ReadBatch(size_t index) const override {
    if (index == unreadable_index) return MakeError(sqlstate::kIoError, "unreadable");
    rpc::RowSet batch;
    batch.set_column_count(2);
    batch.set_row_count(10);
    for (size_t i = 10 * index + 1; i <= 10 * index + 10; ++i) {
      batch.mutable_rows()->append(
          EncodeRow({Value::Integer(i % 7), Value::Text(fmt::format("row {}", i))}));
    }
    return batch;
  }

  size_t unreadable_index = SIZE_MAX;
};

TEST_F(DatabaseTest, BatchedInputIsScannedAndJoined) {
  GeneratedBatches batches;
  const std::vector<const InputBatches*> inputs = {&batches};
  const ExecuteOptions options{.batched_inputs = inputs};
  EXPECT_EQ(Run("SELECT count(*), min(c2), max(rowid) FROM kintsugi_rows(-1)", options),
            "100 row 1 100");
  EXPECT_EQ(Run("SELECT c2 FROM kintsugi_rows(-1) WHERE rowid = 57", options), "row 57");
  EXPECT_EQ(
      Run("SELECT count(*) FROM kintsugi_rows(-1) a JOIN kintsugi_rows(-1) b USING (c1)", options),
      std::to_string(5 * 14 * 14 + 2 * 15 * 15));
  batches.unreadable_index = 4;
  EXPECT_EQ(Run("SELECT count(*) FROM kintsugi_rows(-1)", options), "58030");
}

TEST_F(DatabaseTest, ReferenceLookupFollowsSqlEquality) {
  const auto depots = CreateDepots(100);
  const ExecuteOptions options{.reference_snapshot = depots.get()};
  EXPECT_EQ(Run("SELECT c2, is_retiring FROM kintsugi_rows(7) WHERE c1 = 30.0", options), "d3 1");
  EXPECT_EQ(Run("SELECT c1 FROM kintsugi_rows(7) WHERE c2 = 'D4' COLLATE NOCASE", options), "40");
  EXPECT_EQ(Run("SELECT c2 FROM kintsugi_rows(7) WHERE c1 = 50 AND c2 = 'd5'", options), "d5");
  EXPECT_EQ(Run("SELECT c2 FROM kintsugi_rows(7) WHERE rowid IN (9, 6) ORDER BY rowid", options),
            "d6 d9");
  EXPECT_EQ(Run("SELECT count(*) FROM kintsugi_rows(7) WHERE c1 = NULL", options), "0");
  EXPECT_EQ(Run("SELECT count(*) FROM kintsugi_rows(8)", options), "0");
}

TEST_F(DatabaseTest, ReplayOnRecordedRowsGivesTheSameAnswer) {
  const auto depots = CreateDepots(100);
  const std::map<std::string, int> recorded_row_counts = {
      {"SELECT d.c2 FROM t JOIN kintsugi_rows(7) d ON d.c1 = t.k * 10", 2},
      {"SELECT c2 FROM kintsugi_rows(7) WHERE c1 > 45 LIMIT 2", 6},
      {"SELECT NOT EXISTS (SELECT 1 FROM kintsugi_rows(7) WHERE c1 = 15)", 0},
      {"SELECT (SELECT c2 FROM kintsugi_rows(7) WHERE c1 = 900), c1 FROM kintsugi_rows(7) LIMIT 1",
       2},
      {"SELECT sum(c1), sum(is_retiring) FROM kintsugi_rows(7)", 100}};
  for (const auto& [sql, row_count] : recorded_row_counts) {
    const ExecuteResult original = database_->Execute(
        MakeStatement(sql), {.reference_snapshot = depots.get(), .records_reference_rows = true});
    ASSERT_OK(original.status);
    EXPECT_EQ(original.reference_rows.size(), row_count) << sql;
    EXPECT_EQ(Run(sql, {.recorded_reference_rows = &original.reference_rows}),
              FormatResult(original));
  }
}

TEST_F(DatabaseTest, DerivedReferenceSnapshotsMatchAModel) {
  simulator::Random random(1);
  auto snapshot = std::make_shared<const ReferenceSnapshot>();
  std::map<uint64_t, int64_t> model;
  for (int version = 0; version < 1500; ++version) {
    rpc::ReferenceChange change;
    const uint64_t row_id = random.DrawBetween(1, 300);
    if (random.DrawPercent(30)) {
      change.add_deleted_rows()->set_table_id(1);
      change.mutable_deleted_rows(0)->set_row_id(row_id);
      model.erase(row_id);
    } else {
      model[row_id] = random.DrawBetween(0, 9);
      AddReferenceRow(1, row_id, {Value::Integer(model[row_id])}, &change);
    }
    const auto previous = snapshot;
    const std::string previous_content = previous->Export();
    snapshot = snapshot->Apply(change.SerializeAsString());
    ASSERT_EQ(previous->Export(), previous_content);
    std::vector<uint64_t> expected_ids;
    for (const auto& [id, value] : model) {
      if (value == 3) expected_ids.push_back(id);
    }
    ASSERT_EQ(Run("SELECT rowid FROM kintsugi_rows(1) WHERE c1 = 3",
                  {.reference_snapshot = snapshot.get()}),
              fmt::format("{}", fmt::join(expected_ids, " ")));
    ASSERT_EQ(snapshot->GetRowCount(1), model.size());
    ASSERT_EQ(snapshot->GetMaxRowId(1), model.empty() ? 0 : model.rbegin()->first);
  }
}

TEST_F(DatabaseTest, VersionsShareAReferenceIndexThatNoBudgetedStatementBuilds) {
  const auto apply = [](const ReferenceSnapshot& snapshot, uint64_t id_step, int64_t key_factor) {
    rpc::ReferenceChange change;
    for (uint64_t id = id_step; id <= 100'000; id += id_step) {
      AddReferenceRow(1, id, {Value::Integer(id * key_factor), Value::Integer(id_step)}, &change);
    }
    return snapshot.Apply(change.SerializeAsString());
  };
  const auto find = [this](const auto& snapshot, int key, uint64_t work_budget) {
    return Run(fmt::format("SELECT rowid, c2 FROM kintsugi_rows(1) WHERE c1 = {}", key),
               {.reference_snapshot = snapshot.get(), .work_budget = work_budget});
  };
  const auto loaded = apply(ReferenceSnapshot(), 1, 1);
  EXPECT_EQ(find(loaded, 50'000, 10'000), "54W01");
  const auto updated = apply(*loaded, 2, 1);
  const auto rekeyed = apply(*updated, 1000, -1);
  EXPECT_EQ(find(rekeyed, -50'000, 0), "50000 1000");
  EXPECT_EQ(find(rekeyed, 50'000, 10'000), "");
  EXPECT_EQ(find(updated, 50'000, 10'000), "50000 2");
  EXPECT_EQ(find(loaded, 50'000, 10'000), "50000 1");
  EXPECT_EQ(find(apply(*rekeyed, 1, 5), 50'000, 0), "10000 1");

  rpc::ReferenceChange exported;
  ASSERT_TRUE(exported.ParseFromString(rekeyed->Export()));
  EXPECT_EQ(find(ReferenceSnapshot().Apply(exported.SerializeAsString()), -1000, 0), "1000 1000");
}

TEST(LocalDatabaseTest, LargeSortSpillsInBoundedMemory) {
  simulator::Disk disk;
  disk.CreateDirectories("/d");
  simulator::SimulatedFileSystem file_system(&disk, 1);
  const auto pool = std::make_shared<PagePool>(&file_system, "/d/spill", 1 << 20);
  const auto database = Unwrap(Database::OpenLocal(pool));
  const std::string sql = "SELECT i, zeroblob(200) FROM " + GenerateSeries(100000) + " ORDER BY -i";
  auto cursor = database->OpenCursor(MakeStatement(sql));
  EXPECT_EQ(Unwrap(types::DecodeValues(cursor->Fetch(1).rows))[0].integer(), 100000);
  EXPECT_LE(pool->GetMemoryBytes(), 1 << 20);
  EXPECT_EQ(cursor->Fetch(UINT64_MAX).row_count, 99999);
  file_system.set_is_full(true);
  EXPECT_EQ(Query(*database, sql), "53100");
  EXPECT_EQ(Query(*database, "SELECT 1"), "1");
}

// SQLite 3.40's Bloom filters hash text without regard to its collation.
TEST_F(DatabaseTest, JoinUnderACollationUsesNoBloomFilter) {
  ASSERT_OK(database_
                ->ExecuteScript(
                    "CREATE TABLE a(x TEXT COLLATE RTRIM); CREATE TABLE b(y TEXT COLLATE RTRIM);"
                    "INSERT INTO a VALUES ('k '); INSERT INTO b VALUES ('k');")
                .status);
  const std::string join = "SELECT count(*) FROM a, b WHERE x = y";
  EXPECT_EQ(Run(join), "1");
  EXPECT_EQ(Run("EXPLAIN " + join).find("Filter"), std::string::npos);
  sqlite3_test_control(SQLITE_TESTCTRL_OPTIMIZATIONS, database_->connection().handle(), 0);
  EXPECT_NE(Run("EXPLAIN  " + join).find("Filter"), std::string::npos);
}

TEST_F(DatabaseTest, OnlyStatementsOfVersion03KeepItsWrongPlans) {
  ASSERT_OK(database_
                ->ExecuteScript("CREATE TABLE p(id PRIMARY KEY) WITHOUT ROWID;"
                                "CREATE TABLE c(k PRIMARY KEY, p) WITHOUT ROWID;"
                                "CREATE TABLE o(k, id, PRIMARY KEY (k, id)) WITHOUT ROWID;"
                                "INSERT INTO c VALUES (1, 1); INSERT INTO o VALUES (1, 1), (1, 3);")
                .status);
  const std::string query =
      "SELECT o.id FROM c LEFT JOIN p ON p.id = c.p, o WHERE o.k = c.k AND c.k = 1 "
      "ORDER BY o.id DESC LIMIT 1";
  EXPECT_EQ(Run(query), "3");
  EXPECT_EQ(Run(query, {.is_replay = true}), "1");
  EXPECT_EQ(Run(query), "3");
}

TEST_F(DatabaseTest, OverridesDebianDefaultsAndKeepsPlansStable) {
  EXPECT_EQ(Run("PRAGMA secure_delete"), "0");
  int is_stable = 0;
  sqlite3_db_config(database_->connection().handle(), SQLITE_DBCONFIG_ENABLE_QPSG, -1, &is_stable);
  EXPECT_EQ(is_stable, 1);
  EXPECT_EQ(Run("ATTACH 'other' AS other"), "54001");
}

TEST_F(DatabaseTest, ParserOverflowIsAUserError) {
  std::string sql = "1";
  for (int depth = 0; depth < 100; ++depth) sql = fmt::format("(SELECT {})", sql);
  EXPECT_EQ(Run("SELECT " + sql), "54001");
}

}  // namespace
}  // namespace kintsugi::storage
