#include "simulator/global_index_workload.h"

#include <fmt/format.h>

namespace kintsugi::simulator {
namespace {

// The codes -1 and -2 always have exactly one row. The rows of the others come and go.
constexpr int kPermanentCodeCount = 2;
constexpr int kRowCount = 24;

constexpr const char* kDuplicateSearch =
    "SELECT code FROM tracked GROUP BY code HAVING count(code) > 1";
constexpr const char* kVerification =
    "SELECT shard_id FROM kintsugi.verify_placements() WHERE NOT is_consistent";

}  // namespace

std::vector<std::string> GlobalIndexWorkload::ListSetupStatements() const {
  return {"CREATE TABLE tracked (id bigint PRIMARY KEY, code int UNIQUE, value int)",
          "SELECT create_distributed_table('tracked', 'id', shard_count => 4)",
          fmt::format("INSERT INTO tracked SELECT n, n, 0 FROM generate_series(-{}, {}) AS n",
                      kPermanentCodeCount, kRowCount - 1)};
}

std::vector<WorkloadOperation> GlobalIndexWorkload::ListOperations() {
  return {{std::bind_front(&GlobalIndexWorkload::RunWrite, this), 60},
          {[this](Session& session) {
             return RunTransaction(session, {DrawWrite(), DrawWrite()}, /*max_idle_us=*/300'000);
           },
           40},
          {std::bind_front(&GlobalIndexWorkload::MovePermanentCode, this), 60},
          {std::bind_front(&GlobalIndexWorkload::FindPermanentCode, this), 120},
          {std::bind_front(&GlobalIndexWorkload::RebuildIndex, this),
           context_.has_schema_changes ? 30 : 0}};
}

bool GlobalIndexWorkload::AuditData(Session& session) {
  return ExpectNoRows(session.QueryBlocking(kDuplicateSearch), "global index has a duplicate") &&
         ExpectNoRows(session.QueryBlocking(kVerification), "global index differs from its table");
}

std::string GlobalIndexWorkload::DrawWrite() {
  const int64_t id = random_.DrawBetween(0, kRowCount - 1);
  const int64_t code = random_.DrawBetween(0, kRowCount - 1);
  const int64_t value = random_.DrawBetween(0, 9);
  return random_.DrawElement<std::string>(
      {fmt::format("INSERT INTO tracked VALUES ({}, {}, {})", id, code, value),
       fmt::format("INSERT INTO tracked VALUES ({}, {}, {}) ON CONFLICT DO NOTHING", id, code,
                   value),
       fmt::format("INSERT INTO tracked VALUES ({}, {}, {}) ON CONFLICT (code) DO UPDATE SET value "
                   "= excluded.value",
                   id, code, value),
       fmt::format("UPDATE tracked SET code = {} WHERE id = {}", code, id),
       fmt::format("UPDATE tracked SET value = {} WHERE code = {}", value, code),
       fmt::format("UPDATE tracked SET value = {} WHERE id = {}", value, id),
       fmt::format("DELETE FROM tracked WHERE code = {}", code)});
}

Task<> GlobalIndexWorkload::RunWrite(Session& session) {
  auto query = session.QueryAllowingErrors(DrawWrite(), {sqlstate::kUniqueViolation});
  co_await query;
}

Task<> GlobalIndexWorkload::RunTransaction(Session& session, std::vector<std::string> statements,
                                           int64_t max_idle_us) {
  statements.insert(statements.begin(), "BEGIN");
  bool is_active = true;
  for (size_t index = 0; index < statements.size() && is_active; ++index) {
    auto query = session.QueryAllowingErrors(statements[index], {sqlstate::kUniqueViolation});
    const QueryResult result = co_await query;
    is_active = result.ok();
  }
  co_await Sleep(context_.cluster->client_loop(), random_.DrawLogarithmic(100, max_idle_us));
  auto end = session.Query(is_active && random_.DrawPercent(85) ? "COMMIT" : "ROLLBACK");
  co_await end;
}

Task<> GlobalIndexWorkload::MovePermanentCode(Session& session) {
  const int64_t code = -random_.DrawBetween(1, kPermanentCodeCount);
  return RunTransaction(session,
                        {fmt::format("DELETE FROM tracked WHERE code = {}", code),
                         fmt::format("INSERT INTO tracked VALUES ({}, {}, 0)", ++last_id_, code)},
                        /*max_idle_us=*/1000);
}

Task<> GlobalIndexWorkload::FindPermanentCode(Session& session) {
  const int64_t code = -random_.DrawBetween(1, kPermanentCodeCount);
  auto query =
      session.Query(random_.DrawPercent(80) ? "SELECT id FROM tracked WHERE code = $1"
                                            : "SELECT id FROM tracked WHERE code IN ($1, -9)",
                    code);
  const QueryResult result = co_await query;
  if (result.ok() && result.rows.size() != 1) {
    context_.verdict->ReportViolation(
        fmt::format("global index finds {} rows of code {}", result.rows.size(), code));
  }
}

// In a block, the commit builds the index while writes wait.
Task<> GlobalIndexWorkload::RebuildIndex(Session& session) {
  if (std::exchange(is_rebuilding_, true)) co_return;
  auto drop = session.Query("DROP INDEX IF EXISTS by_value");
  co_await drop;
  // Lets transactions begin, since the drop has waited for all earlier ones.
  co_await Sleep(context_.cluster->client_loop(), random_.DrawLogarithmic(10'000, 300'000));
  auto creation = session.Query(
      fmt::format("CREATE INDEX IF NOT EXISTS by_value ON tracked (value) WITH (global = true){}",
                  random_.DrawPercent(40) ? "; SELECT 1" : ""));
  co_await creation;
  auto verification = session.Query(kVerification);
  ExpectNoRows(co_await verification, "global index differs from its table");
  is_rebuilding_ = false;
}

bool GlobalIndexWorkload::ExpectNoRows(const QueryResult& result,
                                       std::string_view violation) const {
  if (result.ok() && !result.rows.empty()) {
    context_.verdict->ReportViolation(fmt::format("{}: {}", violation, result.rows[0][0]));
  }
  return result.ok();
}

}  // namespace kintsugi::simulator
