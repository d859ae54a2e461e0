#include "simulator/migration_workload.h"

#include <fmt/format.h>

namespace kintsugi::simulator {
namespace {

constexpr int kRowCount = 8;
constexpr int kCarrierCount = 3;
// These bound the size of the catalog.
constexpr int kMaxVersion = 40;
constexpr int kMaxSequenceCount = 100;

}  // namespace

std::vector<std::string> MigrationWorkload::ListSetupStatements() const {
  return {
      "CREATE TABLE applied_migrations (version int); CREATE TABLE migration_notes (version int);"
      "CREATE TABLE migrated_rows (key int PRIMARY KEY, value int NOT NULL "
      "CONSTRAINT positive CHECK (value > 0));"
      "SELECT create_reference_table('migration_notes');"
      "SELECT create_distributed_table('migrated_rows', 'key', shard_count => 2)",
      fmt::format("INSERT INTO migrated_rows SELECT generate_series(1, {}), 1", kRowCount),
      "CREATE TABLE carriers (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY);"
      "CREATE TABLE order_lines (id int REFERENCES orders INITIALLY DEFERRED, "
      "carrier_id int REFERENCES carriers INITIALLY DEFERRED);"
      "SELECT create_reference_table('carriers');"
      "SELECT create_distributed_table('orders', 'id', colocate_with => 'migrated_rows');"
      "SELECT create_distributed_table('order_lines', 'id', colocate_with => 'orders')"};
}

std::vector<WorkloadOperation> MigrationWorkload::ListOperations() {
  const int schema_weight = context_.has_schema_changes ? 1 : 0;
  return {{std::bind_front(&MigrationWorkload::RunMigration, this), 30 * schema_weight},
          {std::bind_front(&MigrationWorkload::CreateSequence, this), 10 * schema_weight},
          {std::bind_front(&MigrationWorkload::WriteRow, this), 30},
          {std::bind_front(&MigrationWorkload::ReadVersions, this), 30},
          {std::bind_front(&MigrationWorkload::ReadVersionsRepeatably, this), 20},
          {std::bind_front(&MigrationWorkload::DeferForeignKeys, this), 20},
          {std::bind_front(&MigrationWorkload::ReplaceCarrier, this), 5}};
}

bool MigrationWorkload::AuditData(Session& session) {
  std::vector<std::pair<std::string, std::string_view>> checks = {
      {kPartialVersionsQuery, "migration is partly visible"},
      {"SELECT id FROM order_lines WHERE id NOT IN (TABLE orders) OR "
       "(carrier_id > 0 AND carrier_id NOT IN (TABLE carriers))",
       "dangling foreign key"},
      {fmt::format("SELECT unnest('{{{}}}'::int[]) EXCEPT TABLE applied_migrations",
                   fmt::join(committed_versions_, ",")),
       "lost write"},
      {fmt::format("SELECT unnest('{{{}}}'::int[]) INTERSECT TABLE applied_migrations",
                   fmt::join(refused_versions_, ",")),
       "refused write is present"},
      {fmt::format("SELECT unnest('{{{}}}'::name[]) EXCEPT SELECT relname FROM pg_class",
                   fmt::join(sequence_names_, ",")),
       "stale schema"}};
  for (const int version : committed_versions_) {
    checks.emplace_back(
        fmt::format("SELECT {0} FROM migrated_rows JOIN migration_{0} USING (key, filled_{0}) "
                    "WHERE filled_{0} = {0} HAVING count(*) <> {1}",
                    version, kRowCount),
        "migration is partly visible");
  }
  return std::ranges::all_of(checks, [&](const auto& check) {
    return RequireNoRows(session.QueryBlocking(check.first), check.second);
  });
}

Task<QueryResult> MigrationWorkload::RunTransaction(Session& session,
                                                    std::vector<std::string> statements,
                                                    std::string_view allowed_sqlstate) {
  const std::vector<std::string_view> allowed_sqlstates = {allowed_sqlstate};
  QueryResult result;
  for (const std::string& statement : statements) {
    auto query = session.QueryAllowingErrors(statement, allowed_sqlstates);
    result = co_await query;
    if (!result.ok()) break;
  }
  if (!result.ok()) {
    auto rollback = session.Query("ROLLBACK");
    co_await rollback;
  }
  co_return result;
}

std::vector<std::string> MigrationWorkload::DrawMigration(int version, bool leaves_null) {
  std::vector<std::string> statements;
  const auto add = [&](int percent, std::string_view pattern) {
    if (random_.DrawPercent(percent))
      statements.push_back(fmt::format(fmt::runtime(pattern), version));
  };
  add(50, "UPDATE migrated_rows SET value = value + 1 WHERE key = 1");
  add(100, "ALTER TABLE migrated_rows DROP CONSTRAINT positive, ALTER value DROP NOT NULL");
  add(20,
      "SAVEPOINT s; ALTER TABLE migrated_rows ADD undone text DEFAULT 'x';"
      "UPDATE migrated_rows SET value = 0; ROLLBACK TO s");
  add(100, "ALTER TABLE migrated_rows ADD filled_{0} int DEFAULT 0");
  add(15, "ALTER TABLE migrated_rows ALTER value TYPE int USING value + 1");
  add(100, "UPDATE migrated_rows SET filled_{0} = {0}");
  add(leaves_null ? 100 : 0, "UPDATE migrated_rows SET value = NULL WHERE key = 2");
  add(100,
      "ALTER TABLE migrated_rows ADD CONSTRAINT positive CHECK (value > 0), ALTER value SET NOT "
      "NULL");
  add(50, "UPDATE migrated_rows SET value = 1 WHERE key = 3");
  // This index cannot be computed for the rows from before the transaction.
  add(70, "DROP INDEX IF EXISTS inverse; CREATE INDEX inverse ON migrated_rows ((1 / filled_{0}))");
  add(100,
      "CREATE TABLE migration_{0} (id serial PRIMARY KEY, key int, filled_{0} int);"
      "INSERT INTO migration_{0} (key, filled_{0}) SELECT key, filled_{0} FROM migrated_rows");
  add(20, "CREATE UNIQUE INDEX ON migration_{0} (key)");
  add(15, "ALTER TABLE migrated_rows ALTER value TYPE int USING value / filled_{0} + 1");
  for (const std::string_view table : {"applied_migrations", "migration_notes"}) {
    statements.insert(statements.begin() + random_.DrawBetween(0, std::ssize(statements)),
                      fmt::format("INSERT INTO {} VALUES ({})", table, version));
  }
  statements.insert(statements.begin(), "BEGIN");
  return statements;
}

Task<> MigrationWorkload::RunMigration(Session& session) {
  if (last_version_ == kMaxVersion || running_migration_count_ > (random_.DrawPercent(2) ? 1 : 0))
    co_return;
  ++running_migration_count_;
  const int version = ++last_version_;
  const bool leaves_null = random_.DrawPercent(10);
  const bool commits = random_.DrawPercent(85);
  std::vector<std::string> statements = DrawMigration(version, leaves_null);
  statements.emplace_back(commits ? "COMMIT" : "ROLLBACK");
  auto transaction =
      RunTransaction(session, statements, leaves_null ? sqlstate::kNotNullViolation : "");
  const QueryResult result = co_await transaction;
  if (commits && result.ok()) {
    committed_versions_.insert(version);
    if (leaves_null)
      context_.verdict->ReportViolation(fmt::format("violated constraint: migration {}", version));
  } else if (!commits || !result.is_outcome_unknown()) {
    refused_versions_.insert(version);
  }
  co_await Sleep(context_.cluster->client_loop(), random_.DrawLogarithmic(10'000, 500'000));
  --running_migration_count_;
}

Task<> MigrationWorkload::WriteRow(Session& session) {
  const int64_t value = random_.DrawBetween(0, 1);
  auto query =
      session.QueryAllowingErrors(fmt::format("UPDATE migrated_rows SET value = {} WHERE key = {}",
                                              value, random_.DrawBetween(1, kRowCount)),
                                  {sqlstate::kCheckViolation});
  const QueryResult result = co_await query;
  if (result.ok() && value == 0) context_.verdict->ReportViolation("violated constraint: positive");
}

Task<> MigrationWorkload::CreateSequence(Session& session) {
  if (last_sequence_number_ == kMaxSequenceCount) co_return;
  const std::string name = fmt::format("beside_migration_{}", ++last_sequence_number_);
  auto query = session.Query("CREATE SEQUENCE " + name);
  const QueryResult result = co_await query;
  if (result.ok()) sequence_names_.push_back(name);
}

Task<> MigrationWorkload::ReadVersions(Session& session) {
  auto query = session.Query(kPartialVersionsQuery);
  const QueryResult result = co_await query;
  RequireNoRows(result, "migration is partly visible");
}

Task<> MigrationWorkload::ReadVersionsRepeatably(Session& session) {
  auto query = session.Query(
      "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM orders WHERE id = 0;"
      "SELECT version FROM (TABLE applied_migrations UNION ALL TABLE migration_notes) AS v "
      "GROUP BY version HAVING count(*) <> 2");
  const QueryResult result = co_await query;
  RequireNoRows(result, "migration is partly visible");
  auto end = session.Query("ROLLBACK");
  co_await end;
}

Task<> MigrationWorkload::DeferForeignKeys(Session& session) {
  const int id = last_order_id_ += 2;
  const bool leaves_orphan = random_.DrawPercent(20);
  const std::vector<std::string> statements = {
      "BEGIN",
      fmt::format("INSERT INTO order_lines VALUES ({0} - 1, NULL), ({0}, {1})", id,
                  random_.DrawBetween(1, kCarrierCount)),
      fmt::format("INSERT INTO orders VALUES ({} - 1), ({})", id, leaves_orphan ? -id : id),
      "COMMIT"};
  auto transaction = RunTransaction(session, statements, sqlstate::kForeignKeyViolation);
  const QueryResult result = co_await transaction;
  if (result.ok() && leaves_orphan)
    context_.verdict->ReportViolation(fmt::format("dangling foreign key: order {}", id));
}

Task<> MigrationWorkload::ReplaceCarrier(Session& session) {
  auto check = session.Query(
      "SELECT id FROM order_lines WHERE carrier_id > 0 AND carrier_id NOT IN (TABLE carriers)");
  const QueryResult result = co_await check;
  RequireNoRows(result, "dangling foreign key");
  const int64_t id = random_.DrawBetween(1, kCarrierCount);
  std::vector<std::string> statements = {
      fmt::format("INSERT INTO carriers VALUES ({}) ON CONFLICT DO NOTHING",
                  id % kCarrierCount + 1),
      fmt::format("DELETE FROM order_lines WHERE carrier_id = {}", id),
      fmt::format("DELETE FROM carriers WHERE id = {}", id)};
  if (context_.has_schema_changes && random_.DrawPercent(50)) {
    statements = {"BEGIN", statements[0], statements[2], statements[1], "COMMIT"};
  }
  auto transaction = RunTransaction(session, statements, sqlstate::kForeignKeyViolation);
  co_await transaction;
}

bool MigrationWorkload::RequireNoRows(const QueryResult& result, std::string_view violation) const {
  if (result.ok() && !result.rows.empty()) {
    context_.verdict->ReportViolation(fmt::format("{}: {}", violation, result.rows[0][0]));
  }
  return result.ok();
}

}  // namespace kintsugi::simulator
