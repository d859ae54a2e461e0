#include "simulator/index_workload.h"

#include <fmt/format.h>

namespace kintsugi::simulator {
namespace {

constexpr int kKeyCount = 8;
constexpr int kRowsPerKey = 6;

// Returns the rows that an index and a scan do not both find exactly once.
constexpr const char* kComparison =
    "SELECT key, value FROM (SELECT key, value, 1 AS sign FROM indexed_rows WHERE value > 0 "
    "UNION ALL SELECT key, value, -1 FROM indexed_rows WHERE value + 0 * length(note) > 0) AS r "
    "GROUP BY key, value HAVING sum(sign) <> 0";

}  // namespace

IndexWorkload::IndexWorkload(const WorkloadContext& context)
    : context_(context),
      random_(*context.random),
      has_primary_key_(random_.DrawPercent(60)),
      has_copied_rows_(!has_primary_key_ && random_.DrawPercent(50)) {}

std::vector<std::string> IndexWorkload::ListSetupStatements() const {
  std::vector<std::string> statements = {
      fmt::format("CREATE TABLE indexed_rows (key int, id int, value bigint, note text{})",
                  has_primary_key_ || has_copied_rows_ ? ", PRIMARY KEY (key, id)" : ""),
      "SELECT create_distributed_table('indexed_rows', 'key', shard_count => 2)",
      fmt::format("INSERT INTO indexed_rows SELECT n % {0}, n / {0}, n + 1, '' "
                  "FROM generate_series(0, {1}) AS n",
                  kKeyCount, kKeyCount * kRowsPerKey - 1)};
  if (has_copied_rows_) {
    statements.emplace_back("ALTER TABLE indexed_rows DROP CONSTRAINT indexed_rows_pkey");
  }
  return statements;
}

std::vector<WorkloadOperation> IndexWorkload::ListOperations() {
  return {
      {std::bind_front(&IndexWorkload::RunWrite, this), 80},
      {[this](Session& session) {
         return RunTransaction(session, {DrawWrite()}, /*min_idle_us=*/100);
       },
       30},
      {std::bind_front(&IndexWorkload::InsertAndDeleteViolation, this),
       random_.DrawElement<int>({0, 10, 60})},
      {std::bind_front(&IndexWorkload::ReadThroughIndex, this), 10},
      {std::bind_front(&IndexWorkload::RebuildIndex, this), context_.has_schema_changes ? 40 : 0}};
}

bool IndexWorkload::AuditData(Session& session) {
  const QueryResult result = session.QueryBlocking(kComparison);
  CheckComparison(result);
  return result.ok();
}

std::string IndexWorkload::DrawWrite() {
  const int64_t key = random_.DrawBetween(0, kKeyCount - 1);
  const int64_t id = random_.DrawBetween(1, kRowsPerKey - 1);
  const std::string row = fmt::format("key = {} AND id = {}", key, id);
  const std::string value = random_.DrawPercent(10) ? "NULL" : std::to_string(++last_value_);
  return random_.DrawElement<std::string>(
      {fmt::format("UPDATE indexed_rows SET value = {} WHERE {}", value, row),
       fmt::format("UPDATE indexed_rows SET note = '{}' WHERE {}", value, row),
       fmt::format("DELETE FROM indexed_rows WHERE {}", row),
       fmt::format("INSERT INTO indexed_rows SELECT {}, {}, {}::bigint, '' WHERE NOT EXISTS "
                   "(SELECT FROM indexed_rows WHERE {})",
                   key, id, value, row)});
}

Task<> IndexWorkload::RunWrite(Session& session) {
  auto query = session.QueryAllowingErrors(DrawWrite(), {sqlstate::kUniqueViolation});
  co_await query;
}

// It adds a write, which is often on the other shard.
Task<> IndexWorkload::RunTransaction(Session& session, std::vector<std::string> statements,
                                     int64_t min_idle_us) {
  statements.insert(statements.begin(), {"BEGIN", DrawWrite()});
  bool is_active = true;
  for (size_t index = 0; index < statements.size() && is_active; ++index) {
    auto query = session.QueryAllowingErrors(
        statements[index], {sqlstate::kUniqueViolation, sqlstate::kDivisionByZero});
    const QueryResult result = co_await query;
    is_active = result.ok();
  }
  co_await Sleep(context_.cluster->client_loop(), random_.DrawLogarithmic(min_idle_us, 400'000));
  auto end = session.Query(is_active && random_.DrawPercent(85) ? "COMMIT" : "ROLLBACK");
  co_await end;
}

// No other write changes a row with id 0, whose value is its key plus 1.
Task<> IndexWorkload::InsertAndDeleteViolation(Session& session) {
  if (std::exchange(has_violation_row_, true)) co_return;
  const int64_t key = random_.DrawBetween(0, kKeyCount - 1);
  Task<> insert = RunTransaction(session,
                                 {fmt::format("INSERT INTO indexed_rows VALUES ({}, -1, {}, '')",
                                              key, random_.DrawPercent(50) ? 0 : key + 1)},
                                 /*min_idle_us=*/50'000);
  co_await insert;
  co_await Sleep(context_.cluster->client_loop(), random_.DrawLogarithmic(20'000, 200'000));
  auto deletion = session.Query("DELETE FROM indexed_rows WHERE key = $1 AND id = -1", key);
  co_await deletion;
  has_violation_row_ = false;
}

Task<> IndexWorkload::RebuildIndex(Session& session) {
  if (std::exchange(is_rebuilding_, true)) co_return;
  if (!index_names_.empty()) {
    auto drop =
        session.Query(fmt::format("DROP INDEX IF EXISTS {}", fmt::join(index_names_, ", ")));
    const QueryResult result = co_await drop;
    if (result.ok()) index_names_.clear();
  }
  // Lets transactions begin, since the drop has waited for all earlier ones.
  co_await Sleep(context_.cluster->client_loop(), random_.DrawLogarithmic(10'000, 300'000));
  const bool sets_timeout = random_.DrawPercent(15);
  if (sets_timeout) {
    auto set =
        session.Query(fmt::format("SET statement_timeout = {}", random_.DrawLogarithmic(5, 200)));
    co_await set;
  }
  co_await CreateAndCheckIndex(session);
  if (sets_timeout) session.Disconnect();
  is_rebuilding_ = false;
}

Task<> IndexWorkload::CreateAndCheckIndex(Session& session) {
  const bool is_unique = random_.DrawPercent(50);
  const auto definition = random_.DrawElement<std::string_view>(
      {"(value, key)", "(value DESC, key) WHERE value > 0", "(value, key, (1000 / value))"});
  index_names_.push_back(fmt::format("by_value_{}", ++index_count_));
  auto creation = session.QueryAllowingErrors(
      fmt::format("CREATE {} INDEX {} ON indexed_rows {}", is_unique ? "UNIQUE" : "",
                  index_names_.back(), definition),
      {sqlstate::kUniqueViolation, sqlstate::kDivisionByZero});
  QueryResult result = co_await creation;
  if (result.ok() && is_unique) {
    auto duplicates = session.Query(
        "SELECT key FROM indexed_rows WHERE value + 0 > 0 GROUP BY key, value + 0 "
        "HAVING count(note) > 1");
    result = co_await duplicates;
    if (result.ok() && !result.rows.empty()) {
      context_.verdict->ReportViolation("unique index has a duplicate: key " + result.rows[0][0]);
    }
  }
  co_await ReadThroughIndex(session);
}

Task<> IndexWorkload::ReadThroughIndex(Session& session) {
  auto query = session.Query(kComparison);
  const QueryResult result = co_await query;
  CheckComparison(result);
}

void IndexWorkload::CheckComparison(const QueryResult& result) const {
  if (!result.ok() || result.rows.empty()) return;
  context_.verdict->ReportViolation(fmt::format("index differs from its table: key {}, value {}",
                                                result.rows[0][0], result.rows[0][1]));
}

}  // namespace kintsugi::simulator
