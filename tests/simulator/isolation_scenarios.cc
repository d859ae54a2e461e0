// Scripted episodes in which one rule must fail a transaction. See scenarios.cc.

#include <fmt/format.h>

#include <optional>
#include <string>

#include "simulator/simulation_driver.h"

namespace kintsugi::simulator {
namespace {

// A transaction block on one coordinator. It sends nothing after an error.
class ScriptedTransaction {
 public:
  ScriptedTransaction(Cluster* cluster, Verdict* verdict, const Machine& coordinator,
                      std::string_view isolation_level)
      : session_(cluster, verdict, "script") {
    session_.PinCoordinator(&coordinator);
    is_usable_ =
        session_.QueryBlocking(fmt::format("BEGIN ISOLATION LEVEL {}", isolation_level)).ok();
  }

  // Returns whether this statement and all earlier ones have succeeded.
  bool RunStatement(const std::string& sql) {
    return is_usable_ = is_usable_ && (last_result_ = session_.QueryBlocking(sql)).ok();
  }
  const QueryResult& last_result() const { return last_result_; }
  void StartStatement(std::string sql, std::vector<std::string_view> allowed_sqlstates = {}) {
    tasks_.Spawn(SendStatement(std::move(sql), std::move(allowed_sqlstates)));
  }
  void StartCommit() { StartStatement("COMMIT"); }

 private:
  Task<> SendStatement(std::string sql, std::vector<std::string_view> allowed_sqlstates) {
    auto query = session_.QueryAllowingErrors(std::move(sql), std::move(allowed_sqlstates));
    co_await query;
  }

  Session session_;
  bool is_usable_ = false;
  QueryResult last_result_;
  TaskScope tasks_;
};

// The names of new tables with one row each. The sharded one is on the cast's shard.
struct CounterTables {
  std::string sharded;
  std::string plain;
  std::string reference;
};

std::optional<CounterTables> CreateCounters(Session& session, int64_t suffix) {
  const CounterTables tables{fmt::format("sharded_{}", suffix), fmt::format("plain_{}", suffix),
                             fmt::format("reference_{}", suffix)};
  for (const std::string& table : {tables.sharded, tables.plain, tables.reference}) {
    std::string sql = fmt::format("CREATE TABLE {} (key bigint PRIMARY KEY, value int)", table);
    if (table == tables.sharded) {
      sql += fmt::format("; SELECT create_distributed_table('{}', 'key', colocate_with => 'lists')",
                         table);
    } else if (table == tables.reference) {
      sql += fmt::format("; SELECT create_reference_table('{}')", table);
    }
    if (!session.QueryBlocking(sql).ok() ||
        !session.QueryBlocking(fmt::format("INSERT INTO {} VALUES (0, 0)", table)).ok()) {
      return std::nullopt;
    }
  }
  return tables;
}

std::string MakeRead(const std::string& table) {
  return fmt::format("SELECT value FROM {} WHERE key = 0", table);
}

std::string MakeIncrement(const std::string& table) {
  return fmt::format("UPDATE {} SET value = value + 1 WHERE key = 0", table);
}

}  // namespace

// The new leader does not have the locks of a write that followed the transaction's snapshot.
void Simulation::FailOverAfterConflictingWrite(const Cast& cast) {
  const auto tables = CreateCounters(operator_session_, scheduler_.now_us());
  if (!tables) return;
  ScriptedTransaction transaction(&cluster_, &verdict_, cast.secondary, "REPEATABLE READ");
  if (!transaction.RunStatement(MakeRead(tables->sharded)) ||
      !operator_session_.QueryBlocking(MakeIncrement(tables->sharded)).ok()) {
    return;
  }
  Impose("crash", cast.leader);
  if (transaction.RunStatement(MakeIncrement(tables->sharded))) {
    verdict_.ReportViolation(
        "dependency cycle: a row was updated after a write that it had missed");
  }
}

// A transaction of many writes must see each row that another session has inserted meanwhile.
void Simulation::InterleaveLongTransaction(const Cast& cast) {
  constexpr int kWriteCount = 70;
  constexpr int kInsertCount = 4;
  const auto tables = CreateCounters(operator_session_, scheduler_.now_us());
  if (!tables) return;
  ScriptedTransaction transaction(&cluster_, &verdict_, cast.secondary, "READ COMMITTED");
  for (int count = 0; count < kWriteCount; ++count)
    transaction.RunStatement(MakeIncrement(tables->plain));
  for (int key = 1; key <= kInsertCount; ++key) {
    const std::string insert = fmt::format("INSERT INTO {} VALUES ({}, 1)", tables->plain, key);
    if (!operator_session_.QueryBlocking(insert).ok() ||
        !transaction.RunStatement(fmt::format("SELECT sum(value) FROM {}", tables->plain))) {
      return;
    }
    if (transaction.last_result().rows.at(0).at(0) != std::to_string(kWriteCount + key))
      return verdict_.ReportViolation("stale read: a long transaction has missed an insert");
  }
  transaction.RunStatement("COMMIT");
}

// Each of two transactions writes a row that the other has read. The first is decided, so its reads
// of the plain shard are no longer locked, but its write of the cast's shard is only prepared.
void Simulation::ValidateBesidePreparedWrite(const Cast& cast) {
  workload_.set_suspended(true);
  RunFor(kSecondUs);
  const auto tables = CreateCounters(operator_session_, scheduler_.now_us());
  if (!tables) return;
  ScriptedTransaction first(&cluster_, &verdict_, cast.secondary, "SERIALIZABLE");
  ScriptedTransaction second(&cluster_, &verdict_, cast.primary, "SERIALIZABLE");
  // The shard with the shorter statements decides.
  if (!second.RunStatement(MakeRead(tables->sharded)) ||
      !first.RunStatement(MakeRead(tables->plain)) ||
      !first.RunStatement(fmt::format("INSERT INTO {} VALUES (1, 0)", tables->plain)) ||
      !first.RunStatement(fmt::format("{} AND value::text <> '{}'", MakeIncrement(tables->sharded),
                                      std::string(500, 'x')))) {
    return;
  }
  first.StartCommit();
  if (!WaitForProbe("coordinator.two_phase_commit_decided", cast.secondary, kSecondUs)) return;
  IsolateMachine(cast.secondary, {});
  const bool has_committed =
      second.RunStatement(MakeIncrement(tables->plain)) && second.RunStatement("COMMIT");
  Heal();
  RequireHealth();
  // Another client's commit may have hit the probe.
  if (has_committed &&
      !operator_session_.QueryBlocking(MakeRead(tables->sharded) + " AND value = 1").rows.empty()) {
    verdict_.ReportViolation("dependency cycle: a commit missed a prepared write");
  }
}

// An observer sees a reference write, and not the write of a transaction that has missed it.
void Simulation::OverwriteValidatedReferenceRow(const Cast& cast) {
  const auto tables = CreateCounters(operator_session_, scheduler_.now_us());
  if (!tables) return;
  ScriptedTransaction writer(&cluster_, &verdict_, cast.secondary, "SERIALIZABLE");
  ScriptedTransaction observer(&cluster_, &verdict_, cast.primary, "SERIALIZABLE");
  if (writer.RunStatement(MakeRead(tables->reference)) &&
      operator_session_.QueryBlocking(MakeIncrement(tables->reference)).ok() &&
      observer.RunStatement(MakeRead(tables->reference)) &&
      observer.RunStatement(MakeRead(tables->sharded)) && observer.RunStatement("COMMIT") &&
      writer.RunStatement(MakeIncrement(tables->sharded)) && writer.RunStatement("COMMIT")) {
    verdict_.ReportViolation("dependency cycle: a commit missed a reference write");
  }
}

// A transaction is prepared on the cast's shard when that fails over, and is still undecided when
// another one asks the new leader for its row.
void Simulation::FailOverWhilePrepared(const Cast& cast) {
  workload_.set_suspended(true);
  RunFor(kSecondUs);
  const auto tables = CreateCounters(operator_session_, scheduler_.now_us());
  if (!tables) return;
  ScriptedTransaction first(&cluster_, &verdict_, cast.secondary, "READ COMMITTED");
  ScriptedTransaction second(&cluster_, &verdict_, cast.primary, "READ COMMITTED");
  if (!first.RunStatement(MakeIncrement(tables->plain)) ||
      !first.RunStatement(fmt::format("{} AND value::text <> '{}'", MakeIncrement(tables->sharded),
                                      std::string(500, 'x')))) {
    return;
  }
  first.StartCommit();
  if (!WaitForProbe("coordinator.two_phase_commit_prepared", cast.secondary, kSecondUs)) return;
  CutLinks(cast.secondary, cluster_.workers());
  Impose("crash", cast.leader);
  const bool has_committed = second.RunStatement("SET lock_timeout = 600") &&
                             second.RunStatement(MakeIncrement(tables->sharded)) &&
                             second.RunStatement("COMMIT");
  Heal();
  RequireHealth();
  const QueryResult result = operator_session_.QueryBlocking(
      fmt::format("SELECT FROM {} s, {} p WHERE p.key = s.key AND s.value <> p.value + 1",
                  tables->sharded, tables->plain));
  if (has_committed && !result.rows.empty()) {
    verdict_.ReportViolation("lost write: two transactions have updated one version of a row");
  }
}

// A transaction is decided, but only prepared on the cast's shard. A client that has seen its write
// of the other shard then updates the row by a condition that only the new version meets.
void Simulation::WriteBesideDecidedCommit(const Cast& cast) {
  workload_.set_suspended(true);
  RunFor(kSecondUs);
  const auto tables = CreateCounters(operator_session_, scheduler_.now_us());
  if (!tables) return;
  ScriptedTransaction first(&cluster_, &verdict_, cast.secondary, "READ COMMITTED");
  ScriptedTransaction second(&cluster_, &verdict_, cast.primary, "READ COMMITTED");
  if (!first.RunStatement(MakeIncrement(tables->plain)) ||
      !first.RunStatement(fmt::format("{} AND value::text <> '{}'", MakeIncrement(tables->sharded),
                                      std::string(500, 'x')))) {
    return;
  }
  first.StartCommit();
  if (!WaitForProbe("coordinator.two_phase_commit_decided", cast.secondary, kSecondUs)) return;
  IsolateMachine(cast.secondary, {});
  if (second.RunStatement(MakeRead(tables->plain) + " AND value = 1") &&
      !second.last_result().rows.empty() &&
      second.RunStatement(MakeIncrement(tables->sharded) + " AND value = 1") &&
      second.last_result().command_tag != "UPDATE 1") {
    verdict_.ReportViolation("stale read: a write missed a part of a commit that it had seen");
  }
}

// Two transactions insert one value while only the shards know of the unique index on it.
void Simulation::InsertDuplicatesDuringIndexBuild(const Cast& cast) {
  workload_.set_suspended(true);
  RunFor(kSecondUs);
  const std::string table = fmt::format("labels_{}", scheduler_.now_us());
  const std::string create_table = fmt::format(
      "CREATE TABLE {0} (key bigint, id int, label int, PRIMARY KEY (key, id)); "
      "SELECT create_distributed_table('{0}', 'key', colocate_with => 'lists')",
      table);
  const auto make_insert = [&table](int id) {
    return fmt::format("INSERT INTO {} VALUES (0, {}, 1)", table, id);
  };
  // The index of a table that was never written is built at once.
  if (!operator_session_.QueryBlocking(create_table).ok() ||
      !operator_session_.QueryBlocking(fmt::format("INSERT INTO {} VALUES (0, 0, 0)", table)).ok())
    return;
  ScriptedTransaction builder(&cluster_, &verdict_, cast.secondary, "READ COMMITTED");
  ScriptedTransaction first(&cluster_, &verdict_, cast.primary, "READ COMMITTED");
  ScriptedTransaction second(&cluster_, &verdict_, cast.primary, "READ COMMITTED");
  if (!builder.RunStatement("COMMIT")) return;
  builder.StartStatement(fmt::format("CREATE UNIQUE INDEX ON {} (key, label)", table),
                         {sqlstate::kUniqueViolation});
  if (!WaitForProbe("schema.validated", cast.secondary, 2 * kSecondUs)) return;
  IsolateMachine(cast.secondary, {});
  if (first.RunStatement(make_insert(1)) && second.RunStatement("SET lock_timeout = 300") &&
      second.RunStatement(make_insert(2)) && first.RunStatement("COMMIT")) {
    second.RunStatement("COMMIT");
  }
  Heal();
  RequireHealth();
  const QueryResult result = operator_session_.QueryBlocking(
      fmt::format("SELECT FROM pg_indexes WHERE indexname = '{0}_key_label_idx' AND "
                  "(SELECT sum(label) FROM {0}) > 1",
                  table));
  if (!result.rows.empty()) verdict_.ReportViolation("wrong answer: a unique index has duplicates");
}

}  // namespace kintsugi::simulator
