#include "storage/execution/logged_write.h"

#include "simulator/io/file_system.h"
#include "storage/execution/row_identity.h"
#include "storage/shard_file.h"
#include "unit/storage/test_support.h"

namespace kintsugi::storage {
namespace {

using Statements = std::vector<rpc::LoggedStatement>;

class LoggedWriteTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(leader_.Open());
    ASSERT_OK(follower_.Open());
  }

  void RunOnBoth(const std::string& script) {
    ASSERT_OK(leader_.database().ExecuteScript(script).status);
    ASSERT_OK(follower_.database().ExecuteScript(script).status);
  }

  Statements RunOnLeader(std::string sql, bool is_replay_safe = false) {
    rpc::Request request;
    *request.mutable_statement() = MakeStatement(std::move(sql));
    request.mutable_statement()->set_is_replay_safe(is_replay_safe);
    ExecuteResult result = leader_.database().Execute(
        request.statement(), {.is_logged = true, .last_row_id = &last_row_id_});
    EXPECT_EQ(result.status.ToString(), "OK");
    const LoggedWrite write = TakeLoggedWrite(request, result, /*is_long=*/false);
    Statements statements(write.head.begin(), write.head.end());
    if (!write.tail) return statements;
    for (const auto extent : write.tail->extents)
      statements.push_back(Unwrap(write.tail->Read(extent)));
    return statements;
  }

  static Status ReplayAll(ShardFile& shard, const Statements& statements) {
    for (const auto& logged : statements) RETURN_IF_ERROR(shard.database().Replay(logged).status);
    return {};
  }

  void Replicate(std::string sql) { ASSERT_OK(ReplayAll(follower_, RunOnLeader(std::move(sql)))); }

  void ExpectRows(const std::string& sql, const std::string& expected) {
    EXPECT_EQ(Query(leader_.database(), sql), expected);
    EXPECT_EQ(Query(follower_.database(), sql), expected);
  }

  simulator::Disk disk_;
  simulator::SimulatedFileSystem file_system_{&disk_, 1};
  std::shared_ptr<ShardDirectory> directory_ =
      Unwrap(ShardDirectory::Open(&file_system_, "/shards", {.pool_bytes = 128 << 10}));
  ShardFile leader_{directory_, 1};
  ShardFile follower_{directory_, 2};
  std::atomic<int64_t> last_row_id_ = 0;
};

TEST_F(LoggedWriteTest, ResolvedWriteEvaluatesNoExpression) {
  RunOnBoth("CREATE TABLE t(v, a, b, PRIMARY KEY (b, a)) WITHOUT ROWID");
  Replicate("INSERT INTO t SELECT random(), i, i % 3 FROM " + GenerateSeries(50));
  Replicate("UPDATE t SET v = random(), a = a + 100 WHERE random() > 0");
  Replicate("DELETE FROM t WHERE random() > 0");
  Replicate("INSERT INTO t SELECT random(), i, i % 3 FROM " + GenerateSeries(50) +
            " WHERE 1 ON CONFLICT DO UPDATE SET v = random()");
  ExpectRows("SELECT * FROM t", Query(leader_.database(), "SELECT * FROM t"));
}

TEST_F(LoggedWriteTest, BudgetThatEndsInTheRowHookIsNoUserError) {
  for (uint64_t budget = 1000; budget < 30000; budget += 1000) {
    ShardFile shard(directory_, 100 + budget);
    ASSERT_OK(shard.Open());
    ASSERT_OK(shard.database()
                  .ExecuteScript("CREATE TABLE t(k, v); INSERT INTO t SELECT i, 0 FROM " +
                                 GenerateSeries(20000))
                  .status);
    const ExecuteResult result = shard.database().Execute(
        MakeStatement("UPDATE t SET v = random()"),
        {.is_logged = true, .last_row_id = &last_row_id_, .work_budget = budget});
    EXPECT_EQ(result.outcome, ExecuteOutcome::kBudgetExceeded) << result.status.ToString();
  }
}

TEST_F(LoggedWriteTest, ChangesPassUniqueIndexesInTheirOriginalOrder) {
  RunOnBoth(
      "CREATE TABLE t(k PRIMARY KEY, u UNIQUE) WITHOUT ROWID; INSERT INTO t VALUES (1, 1), (2, 2)");
  Replicate(
      "INSERT INTO t VALUES (1, 0), (2, 1), (1, 2) ON CONFLICT (k) DO UPDATE SET u = excluded.u");
  ExpectRows("SELECT * FROM t ORDER BY k", "1 2 2 1");
}

TEST_F(LoggedWriteTest, AddedColumnKeepsItsDefaultOrBecomesNull) {
  for (const char* definition : {"(k PRIMARY KEY, v) WITHOUT ROWID", "(k, v)"}) {
    RunOnBoth(
        fmt::format("DROP TABLE IF EXISTS t; CREATE TABLE t{};"
                    "INSERT INTO t VALUES (1, 0), (2, 0), (3, 0);"
                    "ALTER TABLE t ADD COLUMN c DEFAULT 7",
                    definition));
    Replicate("UPDATE t SET v = 1 WHERE k = 1");
    Replicate("UPDATE t SET c = NULL WHERE k = 2");
    Replicate("DELETE FROM t WHERE k = 3");
    Replicate("UPDATE t SET v = v WHERE k = 1");
    ExpectRows("SELECT * FROM t", "1 1 7 2 0 NULL");
  }
}

TEST_F(LoggedWriteTest, ReplayRunsNoTriggerAndCascadesAreResolved) {
  RunOnBoth(
      "CREATE TABLE parent(k PRIMARY KEY) WITHOUT ROWID; INSERT INTO parent VALUES (1), (2);"
      "CREATE TABLE child(k, n, PRIMARY KEY (k, n)) WITHOUT ROWID;"
      "INSERT INTO child VALUES (1, 1), (1, 2), (2, 1)");
  ASSERT_OK(leader_.database()
                .ExecuteScript("CREATE TRIGGER r AFTER DELETE ON parent BEGIN SELECT "
                               "kintsugi_defer('DELETE FROM child WHERE k = ?1', OLD.k); END")
                .status);
  ASSERT_OK(follower_.database()
                .ExecuteScript("CREATE TRIGGER r BEFORE DELETE ON parent WHEN "
                               "kintsugi_raise('23514', 'condition') BEGIN SELECT 1; END;"
                               "CREATE TRIGGER s AFTER DELETE ON child BEGIN "
                               "SELECT kintsugi_raise('23503', 'body'); END")
                .status);
  const std::string sql = "DELETE FROM parent WHERE k = 1";
  EXPECT_EQ(Query(follower_.database(), sql), "23514");

  const Statements statements = RunOnLeader(sql, /*is_replay_safe=*/true);
  ASSERT_EQ(statements.size(), 2);
  EXPECT_EQ(statements[0].statement().sql(), sql);
  EXPECT_TRUE(statements[1].has_resolved());
  ASSERT_OK(ReplayAll(follower_, statements));
  ExpectRows("SELECT * FROM parent, child", "2 2 1");
  EXPECT_EQ(Query(follower_.database(), "DELETE FROM child"), "23503");
}

TEST_F(LoggedWriteTest, RowIdsSurviveAnEviction) {
  RunOnBoth("CREATE TABLE t(v)");
  const std::string insert = "INSERT INTO t (v, rowid) VALUES (1, kintsugi_next_row_id())";
  for (const bool is_replay_safe : {false, true}) {
    ASSERT_OK(leader_.database().PushSavepoint());
    const Statements evicted = RunOnLeader(insert, is_replay_safe);
    const int64_t row_id = last_row_id_;
    ASSERT_GE(row_id, kFirstReplicatedRowId);
    ASSERT_OK(leader_.database().RollBackSavepoint());
    Replicate("INSERT INTO t (v, rowid) VALUES (2, kintsugi_next_row_id())");
    ASSERT_OK(ReplayAll(leader_, evicted));
    ASSERT_OK(ReplayAll(follower_, evicted));
    Replicate(fmt::format("DELETE FROM t WHERE rowid = {}", row_id));
  }
  ExpectRows("SELECT v FROM t", "2 2");
}

TEST_F(LoggedWriteTest, RowsWithUnreplicatedRowIdsAreFoundByContent) {
  RunOnBoth("CREATE TABLE t(v)");
  EXPECT_EQ(Query(leader_.database(), "INSERT INTO t VALUES (1), (2), (2), (3)"), "");
  EXPECT_EQ(Query(follower_.database(), "INSERT INTO t VALUES (2), (3), (1), (2)"), "");
  Replicate("UPDATE t SET v = v + 1");
  Replicate("DELETE FROM t WHERE rowid = 2");
  ExpectRows("SELECT v FROM t ORDER BY v", "2 3 4");
}

TEST_F(LoggedWriteTest, MassWriteIsSpooledInBoundedParts) {
  RunOnBoth("CREATE TABLE t(k PRIMARY KEY, v) WITHOUT ROWID");
  const Statements statements =
      RunOnLeader("INSERT INTO t SELECT i, randomblob(100) FROM " + GenerateSeries(20'000));
  EXPECT_GT(statements.size(), 7);
  for (const rpc::LoggedStatement& part : statements) {
    EXPECT_LT(part.ByteSizeLong(), 257 << 10);
    EXPECT_TRUE(part.is_long());
  }
  ASSERT_OK(ReplayAll(follower_, statements));
  ExpectRows("SELECT count(*), hex(max(v)) FROM t",
             "20000 " + Query(leader_.database(), "SELECT hex(max(v)) FROM t"));
}

TEST_F(LoggedWriteTest, ReplayDetectsADifferentRowOrARebuiltTable) {
  RunOnBoth("CREATE TABLE t(k PRIMARY KEY, v) WITHOUT ROWID; INSERT INTO t VALUES (1, 1)");
  EXPECT_EQ(Query(follower_.database(), "UPDATE t SET v = 5"), "");
  EXPECT_TRUE(
      ReplayAll(follower_, RunOnLeader("UPDATE t SET v = 2")).HasCode(sqlstate::kDataCorrupted));
  ASSERT_OK(follower_.database().ExecuteScript("DROP TABLE t; CREATE TABLE t(k, v)").status);
  for (const bool is_replay_safe : {false, true}) {
    const std::string sql = fmt::format("INSERT INTO t VALUES ({}, 0)", is_replay_safe ? 2 : 3);
    EXPECT_TRUE(
        ReplayAll(follower_, RunOnLeader(sql, is_replay_safe)).HasCode(sqlstate::kDataCorrupted));
  }
}

}  // namespace
}  // namespace kintsugi::storage
