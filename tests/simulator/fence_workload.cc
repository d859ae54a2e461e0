#include "simulator/fence_workload.h"

#include <fmt/ranges.h>

#include <array>
#include <functional>

namespace kintsugi::simulator {
namespace {

constexpr int64_t kKeyCount = 6;
constexpr int64_t kZoneCount = 3;
// The arguments are a key and a zone. A change of `crates.grade` cascades to `labels`.
constexpr std::array<std::string_view, 6> kWrites = {
    "INSERT INTO crates VALUES ({0}, 1, {1}) ON CONFLICT DO NOTHING",
    "UPDATE crates SET zone_id = {1}, version = version + 1 WHERE key = {0}",
    "UPDATE crates SET version = version + 1 WHERE key = {0}",
    "UPDATE crates SET grade = 0 WHERE key = {0}",
    "INSERT INTO labels SELECT key, grade FROM crates WHERE key = {0} ON CONFLICT DO NOTHING",
    "INSERT INTO labels VALUES ({0}, 1) ON CONFLICT DO NOTHING"};
constexpr const char* kOrphanQuery =
    "SELECT key FROM crates WHERE zone_id > 0 AND zone_id NOT IN (TABLE zones) UNION ALL "
    "SELECT key FROM labels WHERE (key, grade) NOT IN (SELECT key, grade FROM crates)";
constexpr std::string_view kOrphanViolation = "dangling foreign key";

}  // namespace

std::vector<std::string> FenceWorkload::ListSetupStatements() const {
  return {"CREATE TABLE zones (zone_id int PRIMARY KEY); SELECT create_reference_table('zones')",
          "CREATE TABLE crates (key bigint PRIMARY KEY, grade int, zone_id int REFERENCES zones ON "
          "DELETE CASCADE, version int DEFAULT 0, UNIQUE (key, grade)); "
          "SELECT create_distributed_table('crates', 'key', colocate_with => 'lists')",
          "CREATE TABLE labels (key bigint PRIMARY KEY, grade int, FOREIGN KEY (key, grade) "
          "REFERENCES crates (key, grade) ON DELETE CASCADE ON UPDATE CASCADE); "
          "SELECT create_distributed_table('labels', 'key', colocate_with => 'lists')",
          fmt::format("INSERT INTO zones SELECT generate_series(1, {})", kZoneCount)};
}

std::vector<WorkloadOperation> FenceWorkload::ListOperations() {
  return {{std::bind_front(&FenceWorkload::WriteRows, this), 120},
          {std::bind_front(&FenceWorkload::WriteTable, this), 30},
          {std::bind_front(&FenceWorkload::ReplaceZone, this), 10},
          {std::bind_front(&FenceWorkload::ValidateConstraint, this),
           context_.has_schema_changes ? 20 : 0},
          {std::bind_front(&FenceWorkload::SearchOrphans, this), 20}};
}

bool FenceWorkload::AuditData(Session& session) {
  const QueryResult result = session.QueryBlocking(kOrphanQuery);
  if (!result.rows.empty()) {
    context_.verdict->ReportViolation(fmt::format("{}: finally {}", kOrphanViolation, result.rows));
  }
  return result.ok();
}

Task<> FenceWorkload::WriteRows(Session& session) {
  Random& random = *context_.random;
  const std::string_view write = kWrites[random.DrawBetween(0, std::ssize(kWrites) - 1)];
  const int64_t key = random.DrawBetween(1, kKeyCount);
  const std::string sql = fmt::format(fmt::runtime(write), key, random.DrawBetween(1, kZoneCount));
  const bool is_slow = random.DrawPercent(50);
  Task<bool> statement = RunStatement(session, is_slow ? "BEGIN; " + sql : sql);
  const bool is_written = co_await statement;
  if (!is_slow) co_return;
  if (is_written)
    co_await Sleep(context_.cluster->client_loop(), random.DrawLogarithmic(1000, 300'000));
  Task<bool> commit = RunStatement(session, is_written ? "COMMIT" : "ROLLBACK");
  co_await commit;
}

// The volatile condition makes it lock the table on all shards before its snapshot, and `key + 0`
// makes it read the table in two steps.
Task<> FenceWorkload::WriteTable(Session& session) {
  Task<bool> statement = RunStatement(
      session,
      context_.random->DrawPercent(50)
          ? "UPDATE crates SET version = version WHERE random() < 2 AND (key + 0, version) NOT IN "
            "(SELECT key + 0, version FROM crates) RETURNING *"
          : "UPDATE crates SET grade = 1, version = version + 1 WHERE random() < 2",
      "write mixes two snapshots");
  co_await statement;
}

Task<> FenceWorkload::ReplaceZone(Session& session) {
  const int64_t zone_id = context_.random->DrawBetween(1, kZoneCount);
  Task<bool> deletion =
      RunStatement(session, fmt::format("DELETE FROM zones WHERE zone_id = {}", zone_id));
  if (co_await deletion) {
    co_await Sleep(context_.cluster->client_loop(), 300'000);
    Task<> search = SearchOrphans(session);
    co_await search;
  }
  Task<bool> insert = RunStatement(
      session, fmt::format("INSERT INTO zones VALUES ({}) ON CONFLICT DO NOTHING", zone_id));
  co_await insert;
}

// Each constraint has its own name, so a drop whose outcome is unknown cannot remove a later one.
Task<> FenceWorkload::ValidateConstraint(Session& session) {
  if (std::exchange(is_validating_, true)) co_return;
  Task<bool> repair = RunStatement(session, "UPDATE crates SET grade = 1 WHERE grade = 0");
  co_await repair;
  Task<bool> change = RunStatement(
      session, fmt::format("ALTER TABLE labels ADD CONSTRAINT graded_{} CHECK (grade > 0)",
                           ++last_constraint_number_));
  if (co_await change) {
    Task<bool> search =
        RunStatement(session, "SELECT * FROM labels WHERE grade <= 0", "violated constraint");
    co_await search;
  }
  Task<> cascade = CascadeIntoNewConstraint(session);
  co_await cascade;
  for (; first_constraint_number_ <= last_constraint_number_; ++first_constraint_number_) {
    Task<bool> drop =
        RunStatement(session, fmt::format("ALTER TABLE labels DROP CONSTRAINT IF EXISTS graded_{}",
                                          first_constraint_number_));
    if (!co_await drop) break;
  }
  is_validating_ = false;
}

// Such a constraint needs no fence, so only the cascade itself can make its shard migrate.
Task<> FenceWorkload::CascadeIntoNewConstraint(Session& session) {
  const int64_t key = kKeyCount + ++last_constraint_number_;
  const std::vector<std::string> statements = {
      fmt::format("INSERT INTO crates VALUES ({0}, 1); INSERT INTO labels VALUES ({0}, 1)", key),
      fmt::format("ALTER TABLE labels ADD CONSTRAINT graded_{} CHECK (grade < 2) NOT VALID",
                  last_constraint_number_),
      fmt::format("UPDATE crates SET grade = 2 WHERE key = {} RETURNING key", key)};
  for (const std::string& sql : statements) {
    Task<bool> statement = RunStatement(session, sql, "violated constraint");
    if (!co_await statement) break;
  }
}

Task<> FenceWorkload::SearchOrphans(Session& session) {
  Task<bool> search = RunStatement(session, kOrphanQuery, kOrphanViolation);
  co_await search;
}

Task<bool> FenceWorkload::RunStatement(Session& session, std::string sql,
                                       std::string_view violation) {
  const std::vector<std::string_view> allowed_sqlstates = {sqlstate::kForeignKeyViolation,
                                                           sqlstate::kCheckViolation};
  auto query = session.QueryAllowingErrors(sql, allowed_sqlstates);
  const QueryResult result = co_await query;
  if (result.ok() && !result.rows.empty()) {
    context_.verdict->ReportViolation(
        fmt::format("{}: {} returned {}", violation, sql, result.rows));
  }
  co_return result.ok();
}

}  // namespace kintsugi::simulator
