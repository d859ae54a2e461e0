#include "shard/schema_recovery.h"

#include <fmt/format.h>

#include "common/log.h"
#include "common/probe.h"
#include "replication/migration_script.h"
#include "storage/execution/schema_reversal.h"
#include "storage/execution/schema_steps.h"

namespace kintsugi::shard {
namespace {

using rpc::SchemaStep;

// A suspended table's name is kSuspendedPrefix, the first of these reasons that applies, "_" and
// its own name.
constexpr std::string_view kSuspendedPrefix = "suspended_";
// A lost TRUNCATE may have emptied only some of its shards. Ends by RowCheck.accepts_data_loss.
constexpr std::string_view kTruncatedReason = "truncated";
// Its rows violate the catalog's types, NOT NULL or generation expressions. Ends when an
// rpc::RowCheck passes.
constexpr std::string_view kInvalidReason = "invalid";
// An index has failed on its rows. Ends when that index's placeholder is dropped.
constexpr std::string_view kUnindexedReason = "unindexed";

using SuspensionReasons = std::map<std::string, std::string>;  // By the table's own name.

std::string GetSuspendedName(std::string_view name, std::string_view reason) {
  return fmt::format("{}{}_{}", kSuspendedPrefix, reason, name);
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

Result<SuspensionReasons> RestoreTableNames(storage::Database& database,
                                            rpc::SchemaSteps& applied_steps) {
  ASSIGN_OR_RETURN(const auto suffixes, storage::ListTablesWithPrefix(database, kSuspendedPrefix));
  SuspensionReasons reasons;
  for (const std::string& suffix : suffixes) {
    const size_t separator_index = suffix.find('_');
    reasons[suffix.substr(separator_index + 1)] = suffix.substr(0, separator_index);
  }
  for (const auto& [name, reason] : reasons) {
    RETURN_IF_ERROR(RenameTable(database, GetSuspendedName(name, reason), name, applied_steps));
  }
  return reasons;
}

// Keeps the old rows of a rebuild as a lost table, whose later steps are skipped.
SchemaStep MakeRebuildCancellation(const std::string& name) {
  rpc::SchemaSteps steps;
  return AddSchemaStep(steps, SchemaStep::RENAME_TABLE, name,
                       fmt::format("DROP TABLE {0}; ALTER TABLE {0}_old RENAME TO {1}", name,
                                   storage::GetLostTableName(name)));
}

// Replaces each of `steps` that creates an index or copies a table, and fails on the rows. Returns
// whether there was one.
Result<bool> ApplyStepsWithPlaceholders(storage::Database& database, bool has_prepared_transactions,
                                        rpc::SchemaSteps& steps) {
  std::map<const SchemaStep*, SchemaStep> placeholders;
  const auto create_placeholder = [&](const SchemaStep& step, const Status& status) {
    const std::string& code = status.error().sqlstate;
    const bool is_index =
        step.kind() == SchemaStep::CREATE_INDEX || step.kind() == SchemaStep::PUBLISH_INDEX;
    if (has_prepared_transactions || (!is_index && step.kind() != SchemaStep::COPY_ROWS) ||
        (!code.starts_with("22") && !code.starts_with("23"))) {
      return false;
    }
    KINTSUGI_PROBE("leader.migration_failed");
    if (is_index) {
      LOG_ERROR("a table is not served until this index is dropped", "index", step.name(), "reason",
                status.ToString());
    } else {
      LOG_ERROR("a table is not served until it is truncated", "table", step.name(), "reason",
                status.ToString());
    }
    rpc::SchemaSteps replacement;
    *replacement.Add() = placeholders[&step] =
        is_index ? storage::MakePlaceholderIndexStep(step) : MakeRebuildCancellation(step.name());
    return storage::ApplySchemaSteps(database, replacement).ok();
  };
  RETURN_IF_ERROR(storage::ApplySchemaSteps(database, steps, create_placeholder));
  for (SchemaStep& step : steps) {
    if (placeholders.contains(&step)) step = placeholders[&step];
  }
  return !placeholders.empty();
}

Status RunRowCheck(storage::Database& database, const rpc::RowCheck& check, bool has_reversal,
                   SuspensionReasons& reasons) {
  bool is_due = has_reversal;
  if (const auto found = reasons.find(check.table_name()); found != reasons.end()) {
    is_due = found->second == kTruncatedReason ? check.accepts_data_loss()
                                               : has_reversal || check.ends_suspension();
  }
  if (!is_due) return {};
  ASSIGN_OR_RETURN(const bool has_invalid_row, HasInvalidRow(database, check));
  reasons.erase(check.table_name());
  if (has_invalid_row) reasons[check.table_name()] = kInvalidReason;
  return {};
}

}  // namespace

Status ApplyMigration(storage::Database& database,
                      const std::optional<rpc::SchemaSteps>& reversal_history,
                      const std::map<std::string, rpc::RowCheck>& row_checks,
                      bool has_prepared_transactions, rpc::SchemaSteps& steps) {
  rpc::SchemaSteps applied_steps;
  ASSIGN_OR_RETURN(SuspensionReasons reasons, RestoreTableNames(database, applied_steps));
  if (reversal_history) {
    std::set<std::string> dropped_names;
    for (const SchemaStep& step : steps) {
      if (step.kind() == SchemaStep::DROP_TABLE) dropped_names.insert(step.name());
    }
    ASSIGN_OR_RETURN(const storage::SchemaReversal reversal,
                     storage::PlanSchemaReversal(database, *reversal_history, dropped_names));
    PrependReversal(reversal.steps, steps);
    for (const std::string& name : reversal.recreated_table_names) reasons[name] = kTruncatedReason;
  }
  ASSIGN_OR_RETURN(const bool has_placeholders,
                   ApplyStepsWithPlaceholders(database, has_prepared_transactions, steps));
  if (reasons.empty() && !reversal_history && !has_placeholders) return {};
  for (SchemaStep& step : steps) {
    if (step.kind() == SchemaStep::DROP_TABLE) reasons.erase(step.name());
    applied_steps.Add(std::move(step));
  }
  for (const auto& [name, check] : row_checks) {
    RETURN_IF_ERROR(RunRowCheck(database, check, reversal_history.has_value(), reasons));
  }
  std::erase_if(reasons, [](const auto& entry) { return entry.second == kUnindexedReason; });
  ASSIGN_OR_RETURN(const auto unindexed_names, storage::ListTablesWithPlaceholderIndex(database));
  for (const std::string& name : unindexed_names) reasons.try_emplace(name, kUnindexedReason);
  for (const auto& [name, reason] : reasons) {
    RETURN_IF_ERROR(RenameTable(database, name, GetSuspendedName(name, reason), applied_steps));
  }
  steps = std::move(applied_steps);
  return {};
}

}  // namespace kintsugi::shard
