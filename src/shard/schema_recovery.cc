#include "shard/schema_recovery.h"

#include <fmt/format.h>

#include "replication/migration_script.h"
#include "storage/execution/schema_reversal.h"
#include "storage/execution/schema_steps.h"

namespace kintsugi::shard {
namespace {

using rpc::SchemaStep;

constexpr std::string_view kSuspendedPrefix = "suspended_";

std::string GetSuspendedName(const std::string& name) {
  return std::string(kSuspendedPrefix) + name;
}

Status RenameTable(storage::Database& database, const std::string& old_name,
                   const std::string& new_name, rpc::SchemaSteps& applied_steps) {
  rpc::SchemaSteps steps;
  AddSchemaStep(steps, SchemaStep::RENAME_TABLE, old_name,
                fmt::format("ALTER TABLE {} RENAME TO {}", old_name, new_name));
  applied_steps.MergeFrom(steps);
  return storage::ApplySchemaSteps(database, steps);
}

// The steps are joined, so that a later DROP cancels a step of the reversal that fails on the rows.
void PrependReversal(const rpc::SchemaSteps& reversal, rpc::SchemaSteps& steps) {
  std::vector<const SchemaStep*> all_steps;
  for (const SchemaStep& step : reversal) all_steps.push_back(&step);
  for (const SchemaStep& step : steps) all_steps.push_back(&step);
  steps = replication::JoinMigrations(std::move(all_steps));
}

Result<bool> HasInvalidRow(storage::Database& database, const rpc::RowCheck& check) {
  ASSIGN_OR_RETURN(const bool is_present, storage::HasTable(database, check.table_name()));
  if (!is_present) return false;
  rpc::Statement query;
  query.set_sql(check.sql());
  const storage::ExecuteResult result = database.Execute(query, {.is_read_only = true});
  if (result.outcome == storage::ExecuteOutcome::kUserError) return true;
  RETURN_IF_ERROR(result.status);
  return !result.rows.empty();
}

}  // namespace

Status ApplyMigration(storage::Database& database,
                      const std::optional<rpc::SchemaSteps>& reversal_history,
                      const std::map<std::string, rpc::RowCheck>& row_checks,
                      rpc::SchemaSteps& steps) {
  rpc::SchemaSteps applied_steps;
  ASSIGN_OR_RETURN(std::set<std::string> suspended_names,
                   storage::ListTablesWithPrefix(database, kSuspendedPrefix));
  for (const std::string& name : suspended_names) {
    RETURN_IF_ERROR(RenameTable(database, GetSuspendedName(name), name, applied_steps));
  }
  if (reversal_history) {
    ASSIGN_OR_RETURN(storage::SchemaReversal reversal,
                     storage::PlanSchemaReversal(database, *reversal_history));
    PrependReversal(reversal.steps, steps);
    suspended_names.merge(reversal.recreated_table_names);
  }
  RETURN_IF_ERROR(storage::ApplySchemaSteps(database, steps));
  for (SchemaStep& step : steps) {
    if (step.kind() == SchemaStep::DROP_TABLE) suspended_names.erase(step.name());
    applied_steps.Add(std::move(step));
  }
  for (const auto& [name, check] : row_checks) {
    if (suspended_names.contains(name) ? !check.ends_suspension() : !reversal_history) continue;
    ASSIGN_OR_RETURN(const bool has_invalid_row, HasInvalidRow(database, check));
    suspended_names.erase(name);
    if (has_invalid_row) suspended_names.insert(name);
  }
  for (const std::string& name : suspended_names) {
    RETURN_IF_ERROR(RenameTable(database, name, GetSuspendedName(name), applied_steps));
  }
  steps = std::move(applied_steps);
  return {};
}

}  // namespace kintsugi::shard
