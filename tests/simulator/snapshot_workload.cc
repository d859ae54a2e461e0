#include "simulator/snapshot_workload.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <numeric>

namespace kintsugi::simulator {
namespace {

// The keys of the distributed tables. They share no lock with the keys of `lists`.
constexpr int64_t kFirstKey = 100;
constexpr int64_t kLastKey = 107;
// One more account and counter is in a plain table, and one more counter in a reference table.
constexpr int64_t kPlainKey = kLastKey + 1;
constexpr int64_t kReferenceKey = kLastKey + 2;
constexpr int64_t kCounterCount = kReferenceKey - kFirstKey + 1;

// The balances sum to zero.
constexpr std::string_view kAllAccounts =
    "(SELECT * FROM accounts UNION ALL SELECT * FROM plain_accounts) a";

std::string_view GetTablePrefix(int64_t key) {
  if (key == kReferenceKey) return "reference_";
  return key == kPlainKey ? "plain_" : "";
}

}  // namespace

std::string SnapshotWorkload::MakeTotalCheck(int64_t expected_total) {
  return fmt::format(
      "SELECT sum(value), count(*) FROM {} HAVING sum(value) <> {} OR count(*) <> {}", kAllAccounts,
      expected_total, kPlainKey - kFirstKey + 1);
}

std::vector<std::string> SnapshotWorkload::ListSetupStatements() const {
  std::vector<std::string> statements;
  const auto add_table = [&](std::string_view suffix, int64_t first_key, int64_t last_key) {
    const std::string name = fmt::format("{}{}", GetTablePrefix(first_key), suffix);
    statements.push_back(
        fmt::format("CREATE TABLE {} (key bigint PRIMARY KEY, value bigint NOT NULL)", name));
    if (first_key == kReferenceKey) {
      statements.push_back(fmt::format("SELECT create_reference_table('{}')", name));
    } else if (first_key == kFirstKey) {
      statements.push_back(fmt::format(
          "SELECT create_distributed_table('{}', 'key', colocate_with => 'lists')", name));
    }
    statements.push_back(
        fmt::format("INSERT INTO {} SELECT generate_series({}, {}), 0", name, first_key, last_key));
  };
  for (const std::string_view suffix : {"accounts", "counters"}) {
    add_table(suffix, kFirstKey, kLastKey);
    add_table(suffix, kPlainKey, kPlainKey);
  }
  add_table("counters", kReferenceKey, kReferenceKey);
  statements.insert(
      statements.end(),
      {"CREATE TABLE tariffs (tariff_id bigint PRIMARY KEY)",
       "SELECT create_reference_table('tariffs')",
       "CREATE TABLE charges (key bigint, charge_id bigint, tariff_id bigint)",
       "SELECT create_distributed_table('charges', 'key', colocate_with => 'lists')",
       ("ALTER TABLE charges ADD FOREIGN KEY (tariff_id) REFERENCES tariffs ON DELETE CASCADE "
        "ON UPDATE CASCADE"),
       "INSERT INTO charges VALUES (100, 0, NULL)"});
  return statements;
}

std::vector<WorkloadOperation> SnapshotWorkload::ListOperations() {
  const auto bind = [this](Operation operation) { return std::bind_front(operation, this); };
  return {{bind(&SnapshotWorkload::Transfer), 25},
          {bind(&SnapshotWorkload::IncrementNextCounter), 15},
          {bind(&SnapshotWorkload::RunCascade), 1},
          {bind(&SnapshotWorkload::CheckTotal), 10},
          {bind(&SnapshotWorkload::CheckSelfJoin), 5},
          {bind(&SnapshotWorkload::CheckReadsOfWrite), 4},
          {bind(&SnapshotWorkload::CheckOwnWrites), 4},
          {bind(&SnapshotWorkload::CheckWriteOrder), 8},
          {bind(&SnapshotWorkload::CheckCascades), 3},
          {bind(&SnapshotWorkload::CheckRepeatableRead), 4}};
}

bool SnapshotWorkload::AuditData(Session& session) {
  const QueryResult result = session.QueryBlocking(MakeTotalCheck(0));
  if (!result.rows.empty()) {
    verdict_->ReportViolation(fmt::format("total is not conserved: finally {}", result.rows));
  }
  return result.ok();
}

void SnapshotWorkload::StartBurst() {
  struct Invariant {
    Operation write;
    int writer_count;
    std::vector<Operation> checks;
  };
  static const std::vector<Invariant> invariants = {
      {&SnapshotWorkload::Transfer, 4, {&SnapshotWorkload::CheckTotal}},
      {&SnapshotWorkload::Transfer,
       3,
       {&SnapshotWorkload::CheckSelfJoin, &SnapshotWorkload::CheckReadsOfWrite,
        &SnapshotWorkload::CheckOwnWrites, &SnapshotWorkload::CheckRepeatableRead}},
      {&SnapshotWorkload::IncrementNextCounter, 1, {&SnapshotWorkload::CheckWriteOrder}},
      {&SnapshotWorkload::RunCascade, 1, {&SnapshotWorkload::CheckCascades}}};
  const Invariant& invariant = random_.DrawElement(invariants);
  is_burst_stopping_ = false;
  for (int index = 0; index < invariant.writer_count; ++index) {
    burst_clients_.Spawn(RunBurstClient({invariant.write}, nullptr));
  }
  for (const Machine* coordinator : cluster_->coordinators()) {
    burst_clients_.Spawn(RunBurstClient(invariant.checks, coordinator));
  }
}

Task<> SnapshotWorkload::RunBurstClient(std::vector<Operation> operations,
                                        const Machine* coordinator) {
  Session session(cluster_, verdict_, "burst");
  session.PinCoordinator(coordinator);
  while (!is_burst_stopping_) {
    co_await Sleep(cluster_->client_loop(), random_.DrawLogarithmic(300, 5000));
    co_await session.EnsureConnected();
    Task<> operation = (this->*random_.DrawElement(operations))(session);
    co_await operation;
  }
}

Task<> SnapshotWorkload::Transfer(Session& session) {
  const int64_t first_key = random_.DrawBetween(kFirstKey, kLastKey);
  const int64_t second_key = random_.DrawBetween(first_key + 1, kPlainKey);
  auto query = session.Query(
      fmt::format("UPDATE accounts SET value = value - {0} WHERE key = {1}; "
                  "UPDATE {2}accounts SET value = value + {0} WHERE key = {3}",
                  random_.DrawBetween(1, 1000), first_key, GetTablePrefix(second_key), second_key));
  co_await query;
}

Task<> SnapshotWorkload::IncrementNextCounter(Session&) {
  if (std::exchange(is_incrementing_, true)) co_return;
  const int64_t key = kFirstKey + acknowledged_increment_count_ % kCounterCount;
  // An earlier attempt with an unknown outcome may be applied at any later time.
  std::string sql =
      fmt::format("UPDATE {0}counters SET value = {2} WHERE key = {1} AND value < {2}",
                  GetTablePrefix(key), key, acknowledged_increment_count_ / kCounterCount + 1);
  if (!has_seen_increments_) {
    // A new connection is another session, whose writes follow only what it has read.
    co_await counter_session_.EnsureConnected();
    sql = "SELECT * FROM counters UNION ALL SELECT * FROM plain_counters";
  }
  auto query = counter_session_.Query(sql);
  const QueryResult result = co_await query;
  if (result.ok() && has_seen_increments_) ++acknowledged_increment_count_;
  has_seen_increments_ = result.ok();
  is_incrementing_ = false;
}

// Each key gets a charge of the tariff, and a marker with the negated id that the cascade leaves.
Task<> SnapshotWorkload::RunCascade(Session& session) {
  const int64_t tariff_id = ++last_tariff_id_;
  const std::vector<std::string> statements = {
      fmt::format("INSERT INTO tariffs VALUES ({})", tariff_id),
      fmt::format("INSERT INTO charges SELECT key, id, nullif(id, -{0}) "
                  "FROM generate_series({1}, {2}) key, (VALUES ({0}), (-{0})) v (id)",
                  tariff_id, kFirstKey, kLastKey),
      fmt::format("DELETE FROM tariffs WHERE tariff_id = {}", tariff_id)};
  for (const std::string& sql : statements) {
    auto query = session.Query(sql);
    const QueryResult result = co_await query;
    if (!result.ok()) break;
  }
}

Task<> SnapshotWorkload::CheckTotal(Session& session) {
  return RequireNoRows(session, MakeTotalCheck(0), "total is not conserved");
}

Task<> SnapshotWorkload::CheckOwnWrites(Session& session) {
  auto write =
      session.Query(fmt::format("BEGIN; UPDATE accounts SET value = value + 1 WHERE key = {}",
                                random_.DrawBetween(kFirstKey, kLastKey)));
  const QueryResult result = co_await write;
  if (result.ok()) {
    Task<> check = RequireNoRows(session, MakeTotalCheck(1), "total is not conserved");
    co_await check;
  }
  auto end = session.Query("ROLLBACK");
  co_await end;
}

// `key + 0` makes the planner read the table in two steps.
Task<> SnapshotWorkload::CheckSelfJoin(Session& session) {
  return RequireNoRows(session,
                       "SELECT * FROM accounts "
                       "WHERE (key + 0, value) NOT IN (SELECT key + 0, value FROM accounts)",
                       "table does not join with itself");
}

Task<> SnapshotWorkload::CheckReadsOfWrite(Session& session) {
  const int64_t key = random_.DrawBetween(kFirstKey, kLastKey);
  const std::vector<std::string> conditions = {
      "true", fmt::format("key = {}", key),
      fmt::format("key = (SELECT max(key) FROM accounts WHERE key <= {})", key),
      "key = (SELECT key FROM accounts ORDER BY random() LIMIT 1)"};
  return RequireNoRows(
      session,
      fmt::format("UPDATE accounts SET value = value WHERE {} AND "
                  "(key + 0, value) NOT IN (SELECT key + 0, value FROM accounts) RETURNING *",
                  random_.DrawElement(conditions)),
      "write mixes two snapshots");
}

Task<> SnapshotWorkload::CheckCascades(Session& session) {
  const int64_t key = random_.DrawBetween(kFirstKey, kLastKey);
  return RequireNoRows(
      session,
      fmt::format("SELECT m.key, t.tariff_id FROM charges m JOIN tariffs t "
                  "ON t.tariff_id = -m.charge_id WHERE {} AND NOT EXISTS "
                  "(SELECT FROM charges c WHERE c.key = m.key AND c.tariff_id = t.tariff_id)",
                  random_.DrawPercent(50) ? fmt::format("m.key = {}", key) : "true"),
      "cascade is partly visible");
}

Task<> SnapshotWorkload::CheckWriteOrder(Session& session) {
  const int64_t min_increment_count = acknowledged_increment_count_;
  // With the join, a worker reads the reference table instead of the coordinator.
  auto query = session.Query(
      fmt::format("SELECT * FROM counters UNION ALL SELECT * FROM plain_counters "
                  "UNION ALL SELECT r.* FROM reference_counters r{} ORDER BY key",
                  random_.DrawPercent(50) ? ", plain_counters p WHERE p.key < r.key" : ""));
  const QueryResult result = co_await query;
  if (!result.ok()) co_return;
  std::vector<int64_t> values;
  values.reserve(result.rows.size());
  for (const std::vector<std::string>& row : result.rows) values.push_back(std::stoll(row[1]));
  if (std::ssize(values) != kCounterCount || !std::ranges::is_sorted(values, std::greater()) ||
      values.front() - values.back() > 1) {
    verdict_->ReportViolation(fmt::format("writes are out of order: counters are {}", values));
  } else if (std::reduce(values.begin(), values.end()) < min_increment_count) {
    verdict_->ReportViolation(fmt::format("stale read: counters are {} after {} increments", values,
                                          min_increment_count));
  }
}

// Reads the accounts one statement at a time, and then all at once.
Task<> SnapshotWorkload::CheckRepeatableRead(Session& session) {
  auto begin = session.Query(fmt::format("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY{}",
                                         random_.DrawPercent(50) ? " DEFERRABLE" : ""));
  QueryResult result = co_await begin;
  std::vector<std::vector<std::string>> rows;
  for (int64_t key = kFirstKey; key <= kPlainKey && result.ok(); ++key) {
    auto query = session.Query(
        fmt::format("SELECT * FROM {}accounts WHERE key = $1", GetTablePrefix(key)), key);
    result = co_await query;
    rows.insert(rows.end(), result.rows.begin(), result.rows.end());
    co_await Sleep(cluster_->client_loop(), random_.DrawLogarithmic(10, 50'000));
  }
  if (result.ok()) {
    auto query = session.Query(fmt::format("SELECT * FROM {} ORDER BY key", kAllAccounts));
    result = co_await query;
  }
  int64_t total = 0;
  for (const std::vector<std::string>& row : rows) total += std::stoll(row[1]);
  if (result.ok() && result.rows != rows) {
    verdict_->ReportViolation(
        fmt::format("read is not repeatable: {}, then {}", rows, result.rows));
  } else if (result.ok() && total != 0) {
    verdict_->ReportViolation(fmt::format("total is not conserved: accounts are {}", rows));
  }
  auto end = session.Query("ROLLBACK");
  co_await end;
}

Task<> SnapshotWorkload::RequireNoRows(Session& session, std::string sql,
                                       std::string_view violation) {
  auto query = session.Query(sql);
  const QueryResult result = co_await query;
  if (result.ok() && !result.rows.empty()) {
    verdict_->ReportViolation(fmt::format("{}: {} returned {}", violation, sql, result.rows));
  }
}

}  // namespace kintsugi::simulator
