#include "simulator/constraint_race_workload.h"

#include <array>
#include <functional>

namespace kintsugi::simulator {
namespace {

constexpr std::array<std::string_view, 2> kPrefixes = {"tenant", "plain"};
// The arguments are the tables' prefix and two small numbers.
constexpr std::array<std::string_view, 8> kWrites = {
    "INSERT INTO {0}_owners VALUES ({1}, 1, {2})",
    "INSERT INTO {0}_owners VALUES ({1}, 1, {2}.0) ON CONFLICT DO NOTHING",
    "UPDATE {0}_owners SET code = {2}.00 WHERE tenant = 1 AND id = {1}",
    "DELETE FROM {0}_owners WHERE tenant = 1 AND id = {1}",
    "DELETE FROM {0}_owners WHERE code IN ({1}, {2})",
    "INSERT INTO {0}_pets VALUES (1, {1})",
    "UPDATE {0}_pets SET owner_id = {2} WHERE tenant = 1 AND owner_id = {1}",
    "DELETE FROM {0}_pets WHERE tenant = 1 AND owner_id <> {1}"};
constexpr const char* kOrphanQuery =
    "SELECT owner_id FROM tenant_pets WHERE owner_id NOT IN (SELECT id FROM tenant_owners) UNION "
    "ALL SELECT owner_id FROM plain_pets WHERE owner_id NOT IN (SELECT id FROM plain_owners)";

}  // namespace

std::vector<std::string> ConstraintRaceWorkload::ListSetupStatements() const {
  std::vector<std::string> statements;
  for (const std::string_view prefix : kPrefixes) {
    statements.push_back(fmt::format(
        "CREATE TABLE {0}_owners (id int, tenant bigint, code numeric, PRIMARY KEY (id, tenant), "
        "UNIQUE (tenant, code)); CREATE TABLE {0}_pets (tenant bigint, owner_id int, FOREIGN KEY "
        "(owner_id, tenant) REFERENCES {0}_owners)",
        prefix));
    if (prefix != "tenant") continue;
    statements.back() +=
        "; SELECT create_distributed_table('tenant_owners', 'tenant', colocate_with => 'lists')"
        "; SELECT create_distributed_table('tenant_pets', 'tenant', colocate_with => 'lists')";
  }
  return statements;
}

std::vector<WorkloadOperation> ConstraintRaceWorkload::ListOperations() {
  return {{std::bind_front(&ConstraintRaceWorkload::WriteRows, this), 60},
          {std::bind_front(&ConstraintRaceWorkload::SearchOrphans, this), 10}};
}

bool ConstraintRaceWorkload::AuditData(Session& session) {
  const QueryResult result = session.QueryBlocking(kOrphanQuery);
  CheckOrphans(result);
  return result.ok();
}

std::string ConstraintRaceWorkload::DrawWrite(std::string_view prefix) const {
  Random& random = *context_.random;
  const std::string_view write = kWrites[random.DrawBetween(0, std::ssize(kWrites) - 1)];
  const int64_t first_number = random.DrawBetween(1, 4);
  return fmt::format(fmt::runtime(write), prefix, first_number, random.DrawBetween(1, 4));
}

Task<> ConstraintRaceWorkload::WriteRows(Session& session) {
  const int64_t first_index = context_.random->DrawBetween(0, 1);
  const int64_t end_index = first_index + context_.random->DrawBetween(1, 4);
  std::string sql;
  for (int64_t index = first_index; index < end_index; ++index)
    sql += DrawWrite(kPrefixes[index % 2]) + ";";
  std::vector<std::string_view> allowed_sqlstates(1, sqlstate::kUniqueViolation);
  allowed_sqlstates.push_back(sqlstate::kForeignKeyViolation);
  auto write = session.QueryAllowingErrors(std::move(sql), std::move(allowed_sqlstates));
  std::ignore = co_await write;
}

Task<> ConstraintRaceWorkload::SearchOrphans(Session& session) {
  auto search = session.Query(kOrphanQuery);
  CheckOrphans(co_await search);
}

void ConstraintRaceWorkload::CheckOrphans(const QueryResult& result) const {
  if (!result.ok() || result.rows.empty()) return;
  context_.verdict->ReportViolation(
      fmt::format("constraint: a pet references the missing owner {}", result.rows[0][0]));
}

}  // namespace kintsugi::simulator
