// Any two transactions that the row locks admit together must commute. Otherwise the replay of the
// second one's commit fails on every placement, or leaves a violated foreign key.

#include <gtest/gtest.h>

#include <array>
#include <random>

#include "common/probe.h"
#include "sql/lock_rules.h"
#include "storage/execution/lock_collector.h"
#include "storage/execution/logged_write.h"
#include "unit/sql/plan_runner.h"

namespace kintsugi::sql {
namespace {

constexpr std::string_view kSchema = R"(
  CREATE TABLE parents (tenant int, id int, code numeric, name text, is_live bool, amount int,
                        PRIMARY KEY (id, tenant), UNIQUE (code, tenant));
  CREATE UNIQUE INDEX ON parents (tenant, lower(name));
  CREATE UNIQUE INDEX ON parents (tenant, amount) WHERE is_live;
  CREATE TABLE children (tenant int, id int, parent_id bigint, sibling_id int, label bpchar,
                         PRIMARY KEY (tenant, id), UNIQUE (tenant, label));
  CREATE TABLE notes (tenant int, code numeric, span interval, UNIQUE (tenant, span));
  ALTER TABLE children ADD FOREIGN KEY (tenant, parent_id) REFERENCES parents (tenant, id)
    ON DELETE CASCADE;
  ALTER TABLE children ADD FOREIGN KEY (tenant, sibling_id) REFERENCES children;
  ALTER TABLE notes ADD FOREIGN KEY (tenant, code) REFERENCES parents (tenant, code))";

// Each # becomes a random small number.
constexpr std::array kWrites = {
    "INSERT INTO parents VALUES (1, #, #, 'n#', # > 3, #)",
    "INSERT INTO parents VALUES (1, #, #.00, 'N#', true, #) ON CONFLICT DO NOTHING",
    "INSERT INTO parents (tenant, id) VALUES (1, #) ON CONFLICT (tenant, id) DO UPDATE SET code = "
    "#.0",
    "UPDATE parents SET code = #.000 WHERE tenant = 1 AND id = #",
    "UPDATE parents SET name = 'N#' WHERE tenant = 1 AND id = #",
    "UPDATE parents SET is_live = NOT is_live WHERE tenant = 1 AND amount = #",
    "UPDATE parents SET amount = # WHERE tenant = 1 AND id IN (#, #)",
    "UPDATE parents SET id = # WHERE tenant = 1 AND id = #",
    "DELETE FROM parents WHERE tenant = 1 AND id = #",
    "DELETE FROM parents WHERE tenant = 1 AND code IN (#, #)",
    "INSERT INTO children VALUES (1, #, #, NULL, '# ')",
    "INSERT INTO children VALUES (1, #, NULL, #, '#'), (1, #, #, NULL, NULL)",
    "UPDATE children SET parent_id = # WHERE tenant = 1 AND id = #",
    "UPDATE children SET sibling_id = nullif(#, 1) WHERE tenant = 1 AND id = #",
    "DELETE FROM children WHERE tenant = 1 AND id >= #",
    "INSERT INTO notes VALUES (1, #, '# days')",
    "INSERT INTO notes VALUES (1, #, NULL)",
    "UPDATE notes SET span = # * interval '24 hours' WHERE tenant = 1 AND code = #",
    "UPDATE notes SET code = # WHERE tenant = 1 AND code = #",
    "DELETE FROM notes WHERE tenant = 1 AND code <= #"};

constexpr std::array kOrphanQueries = {
    "SELECT id FROM children c WHERE parent_id NOT IN (SELECT id FROM parents WHERE tenant = "
    "c.tenant) AND parent_id > 0",
    "SELECT id FROM children c WHERE sibling_id NOT IN (SELECT id FROM children WHERE tenant = "
    "c.tenant) AND sibling_id > 0",
    "SELECT code FROM notes n WHERE NOT EXISTS (SELECT FROM parents WHERE tenant = n.tenant AND "
    "code = n.code)"};

struct Transaction {
  std::string description;
  std::vector<rpc::LoggedStatement> statements;
  std::vector<ShardLock> locks;
};

bool MustWait(const Transaction& requester, const Transaction& holder) {
  storage::LockMap held_locks;
  for (const ShardLock& lock : holder.locks) held_locks[lock.tag] |= lock.modes;
  return std::ranges::any_of(
      requester.locks, [&](ShardLock lock) { return storage::HasConflict(held_locks, lock); });
}

// Runs pairs of random transactions on the one shard that has all rows.
class CommutationChecker {
 public:
  CommutationChecker(bool is_distributed, size_t max_value_count)
      : runner_(kSchema, is_distributed ? Distribution{{"parents", "tenant"},
                                                       {"children", "tenant"},
                                                       {"notes", "tenant"}}
                                        : Distribution()),
        max_value_count_(max_value_count) {
    runner_.set_write_executor(std::bind_front(&CommutationChecker::ExecuteWrite, this));
    KINTSUGI_CHECK(runner_.RunQuery("DELETE FROM notes WHERE tenant = 1") == "count 0");
  }

  // Returns a description of the first pair that does not commute, or "".
  std::string FindViolation(int pair_count) {
    for (int index = 0; index < pair_count; ++index) {
      const Transaction first = RunAndUndoTransaction();
      const Transaction second = RunAndUndoTransaction();
      if (!first.statements.empty() && !second.statements.empty() && !MustWait(second, first)) {
        ++admitted_pair_count_;
        const Result<std::string> rows = CommitAndUndo(first, second);
        const Result<std::string> swapped_rows = CommitAndUndo(second, first);
        if (!rows.ok() || !swapped_rows.ok() || *rows != *swapped_rows) {
          return fmt::format("{}beside {}: {}, {}", first.description, second.description,
                             rows.status().ToString(), swapped_rows.status().ToString());
        }
      }
      KINTSUGI_CHECK(ReplayTransaction(first).ok());
    }
    return "";
  }

  int admitted_pair_count() const { return admitted_pair_count_; }

 private:
  using Distribution = std::map<std::string, std::string>;

  Transaction RunAndUndoTransaction() {
    transaction_ = {};
    KINTSUGI_CHECK(database_->PushSavepoint().ok());
    for (size_t count = 1 + random_() % 3; count > 0; --count) {
      std::string sql = kWrites[random_() % kWrites.size()];
      for (char& byte : sql) byte = byte == '#' ? static_cast<char>('1' + random_() % 6) : byte;
      const std::string outcome = runner_.RunQuery(sql);
      EXPECT_TRUE(outcome.starts_with("count") || outcome.starts_with("error 23"))
          << sql << outcome;
      transaction_.description += sql + "; ";
    }
    KINTSUGI_CHECK(database_->RollBackSavepoint().ok());
    return std::move(transaction_);
  }

  storage::ExecuteResult ExecuteWrite(const Step& step, rpc::Statement statement,
                                      storage::Database& database) {
    database_ = &database;
    rpc::Request request;
    *request.mutable_statement() = std::move(statement);
    request.mutable_statement()->set_is_replay_safe(step.is_replay_safe);
    std::vector<TableId> table_ids = step.cascade_table_ids;
    table_ids.push_back(step.written_table_id);
    const catalog::Catalog& catalog = runner_.GetCatalogs().user;
    for (const TableId id : table_ids) {
      request.mutable_write()->mutable_lock_rules()->append(
          CompileLockRules(catalog, *catalog.FindTable(id)).value_or(""));
    }
    storage::LockCollector collector(request, max_value_count_);
    storage::ExecuteResult result = database.Execute(
        request.statement(),
        {.is_logged = true, .lock_collector = &collector, .last_row_id = &last_row_id_});
    EXPECT_TRUE(collector.is_complete());
    if (!result.ok()) return result;
    collector.AppendLocks(&transaction_.locks);
    const storage::LoggedWrite write = storage::TakeLoggedWrite(request, result, /*is_long=*/false);
    transaction_.statements.insert(transaction_.statements.end(), write.head.begin(),
                                   write.head.end());
    return result;
  }

  Status ReplayTransaction(const Transaction& transaction) {
    for (const rpc::LoggedStatement& logged : transaction.statements) {
      // A local database computes a digest only if something consumes the changes.
      storage::LockCollector consumer(rpc::Request::default_instance(), 0);
      const storage::ExecuteResult result =
          database_->Replay(logged, {.lock_collector = &consumer});
      RETURN_IF_ERROR(result.status);
      if (result.effect_digest != logged.effect_digest())
        return MakeError(sqlstate::kDataCorrupted, "the effect differs");
    }
    return {};
  }

  Result<std::string> CommitAndUndo(const Transaction& first, const Transaction& second) {
    KINTSUGI_CHECK(database_->PushSavepoint().ok());
    Status status = ReplayTransaction(first);
    if (status.ok()) status = ReplayTransaction(second);
    for (const char* query : kOrphanQueries) {
      if (!runner_.RunQuery(query).empty())
        status = MakeError(sqlstate::kForeignKeyViolation, "{}", query);
    }
    std::string rows;
    for (const char* table : {"parents", "children", "notes"}) {
      rows += runner_.RunQuery(fmt::format("SELECT * FROM {} ORDER BY 2, 3", table));
    }
    KINTSUGI_CHECK(database_->RollBackSavepoint().ok());
    RETURN_IF_ERROR(status);
    return rows;
  }

  PlanRunner runner_;
  const size_t max_value_count_;
  std::mt19937 random_{1};
  storage::Database* database_ = nullptr;
  std::atomic<int64_t> last_row_id_ = 0;
  Transaction transaction_;
  int admitted_pair_count_ = 0;
};

constexpr int kPairCount = 1000;

TEST(CommutationTest, TransactionsWithoutALockConflictCommute) {
  for (const bool is_distributed : {false, true}) {
    CommutationChecker checker(is_distributed, /*max_value_count=*/1000);
    EXPECT_EQ(checker.FindViolation(kPairCount), "");
    EXPECT_GT(checker.admitted_pair_count(), kPairCount / 20);
  }
}

TEST(CommutationTest, CatchesTheRemovalOfEachKindOfLock) {
  for (const char* name : {"lock_changed_rows", "lock_new_unique_values", "lock_referenced_rows"}) {
    GetSafetyRules().at(name)->set_enabled(false);
    EXPECT_NE(CommutationChecker(/*is_distributed=*/false, /*max_value_count=*/1000)
                  .FindViolation(kPairCount),
              "")
        << name;
    GetSafetyRules().at(name)->set_enabled(true);
  }
}

TEST(CommutationTest, EscalatedLocksCoverTheirRows) {
  CommutationChecker checker(/*is_distributed=*/true, /*max_value_count=*/3);
  EXPECT_EQ(checker.FindViolation(kPairCount), "");
  EXPECT_GT(checker.admitted_pair_count(), kPairCount / 50);
}

}  // namespace
}  // namespace kintsugi::sql
