#include "simulator/costly_workload.h"

#include <fmt/format.h>

namespace kintsugi::simulator {
namespace {

constexpr int kRowCount = 3;
constexpr int kCostlyTermCount = 10;

// A condition that is true if `count` is positive.
std::string MakeCostlyCondition(std::string_view count) {
  std::string sum = "0";
  for (int index = 0; index < kCostlyTermCount; ++index) {
    sum += fmt::format(" + octet_length(repeat('x', {} + {}))", 1'000'000 + index, count);
  }
  return sum + " > 0";
}

}  // namespace

std::vector<std::string> CostlyWorkload::ListSetupStatements() const {
  return {"CREATE TABLE costly (id bigint PRIMARY KEY, version integer, padding text)",
          "SELECT create_distributed_table('costly', 'id', colocate_with => 'lists')",
          fmt::format("INSERT INTO costly SELECT n, 1 FROM generate_series(1, {}) AS n "
                      "ON CONFLICT DO NOTHING",
                      kRowCount)};
}

std::vector<WorkloadOperation> CostlyWorkload::ListOperations() {
  return {{[this](Session& session) { return RunCostlyStatement(session); }, 2}};
}

// Every update changes all rows, so their versions stay equal.
bool CostlyWorkload::AuditData(Session& session) {
  const std::string sql = "SELECT count(*) FROM costly GROUP BY version";
  const QueryResult result = session.QueryBlocking(sql);
  CheckResult(result, sql);
  return result.ok();
}

void CostlyWorkload::ReadOwnLongWrites(Session& session) const {
  for (const int size_bytes : {1'100'000, 1'100'001, 1'100'002, 1'100'003, 1'100'004, 0}) {
    const std::string update =
        fmt::format("UPDATE costly SET padding = repeat('x', {}) WHERE id = 1 AND {}", size_bytes,
                    MakeCostlyCondition("version"));
    if (!session.QueryBlocking(update).ok()) return;
    const std::string query = fmt::format(
        "SELECT FROM costly WHERE id = 1 AND length(padding) IS DISTINCT FROM {}", size_bytes);
    if (!session.QueryBlocking(query).rows.empty()) {
      return context_.verdict->ReportViolation(fmt::format("stale read: {}", query));
    }
  }
}

Task<> CostlyWorkload::RunCostlyStatement(Session& session) {
  const std::string condition = MakeCostlyCondition("version");
  const std::vector<std::string> statements = {
      "SELECT count(*) FROM costly WHERE " + condition + " GROUP BY version",
      "SELECT count(*) FROM costly WHERE " + MakeCostlyCondition("1"),
      fmt::format("SELECT count(*) FROM generate_series(1, {}) AS version WHERE {}", kRowCount,
                  condition),
      fmt::format("WITH changed AS (UPDATE costly SET version = version + 1 WHERE {} "
                  "RETURNING version) SELECT count(*) FROM changed GROUP BY version",
                  condition)};
  const std::string& sql = statements[context_.random->DrawBetween(0, std::ssize(statements) - 1)];
  const QueryResult result = co_await session.Query(sql);
  CheckResult(result, sql);
}

void CostlyWorkload::CheckResult(const QueryResult& result, std::string_view sql) const {
  if (result.ok() && (result.rows.size() != 1 || result.rows[0][0] != std::to_string(kRowCount))) {
    context_.verdict->ReportViolation(fmt::format("wrong row count: {}", sql));
  }
}

}  // namespace kintsugi::simulator
