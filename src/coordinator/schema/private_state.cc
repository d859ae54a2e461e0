#include "coordinator/schema/private_state.h"

#include <algorithm>

#include "sql/ddl/change_plan.h"
#include "sql/ddl/sqlite_text.h"

namespace kintsugi::coordinator {
namespace {

sql::Plan MakeDeletePlan(const catalog::Table& table) {
  sql::Plan plan;
  plan.command = sql::Command::kDelete;
  plan.tables.push_back({.table_id = table.id()});
  plan.counted_step = 0;
  sql::Step& step = plan.steps.emplace_back();
  step.route = table.kind() == catalog::TABLE_REFERENCE ? sql::Route::kReferenceWrite
               : table.kind() == catalog::TABLE_PLAIN   ? sql::Route::kPlainShard
                                                        : sql::Route::kAllShards;
  step.sql = "DELETE FROM " + catalog::GetPhysicalTableName(table.id());
  step.colocation_id = table.colocation_id();
  step.written_table_id = table.id();
  return plan;
}

void AddDeletePlans(const catalog::Catalog& catalog, TableId table_id,
                    std::set<TableId>* visited_ids, std::vector<sql::Plan>* plans) {
  if (!visited_ids->insert(table_id).second) return;
  for (const catalog::TableConstraint& entry : catalog.GetReferencingConstraints(table_id)) {
    AddDeletePlans(catalog, entry.table->id(), visited_ids, plans);
  }
  const catalog::Table& table = *catalog.FindTable(table_id);
  if (table.kind() == catalog::TABLE_REFERENCE || !table.is_unwritten()) {
    plans->push_back(MakeDeletePlan(table));
  }
}

}  // namespace

bool EditedCatalog::HasOnlyTruncations() const {
  return draft.sequence_restarts.empty() &&
         std::all_of(edits.begin(), edits.end(),
                     [](const SchemaEdit& edit) { return edit.IsTruncation(); });
}

Status EditedCatalog::CheckAccess(const sql::Plan& plan) const {
  for (const sql::TableAccess& access : plan.tables)
    RETURN_IF_ERROR(CheckTableAccess(access.table_id));
  for (const sql::Step& step : plan.steps) {
    if (step.route != sql::Route::kNextSequenceValue) continue;
    if (base->FindSequence(step.sequence_id) == nullptr ||
        draft.sequence_restarts.contains(step.sequence_id)) {
      return sql::MakeUnsupportedError(
          "using a sequence in the transaction that creates or restarts it");
    }
  }
  return {};
}

Status EditedCatalog::CheckTableAccess(TableId table_id) const {
  const catalog::Table* old_table = base->FindTable(table_id);
  const catalog::Table* table = result->FindTable(table_id);
  if (table == nullptr) return {};
  bool is_ready = false;
  if (table->kind() != catalog::TABLE_REFERENCE) {
    is_ready =
        old_table != nullptr && old_table->kind() == table->kind() &&
        old_table->last_column_id() == table->last_column_id() &&
        sql::ddl::GetPrimaryKeyColumnIds(*old_table) == sql::ddl::GetPrimaryKeyColumnIds(*table);
  } else if (old_table == nullptr) {
    is_ready = !sql::ddl::HasNewInitialValues({}, *table);
  } else {
    is_ready = (old_table->kind() == catalog::TABLE_REFERENCE || old_table->is_unwritten()) &&
               !sql::ddl::HasNewInitialValues(*old_table, *table);
  }
  if (is_ready && !draft.truncated_table_ids.contains(table_id) &&
      !draft.required_empty_tables.contains(table_id)) {
    return {};
  }
  return sql::MakeUnsupportedError(fmt::format(
      "using table \"{}\" in the transaction that creates or changes it", table->name()));
}

std::vector<sql::Plan> EditedCatalog::MakeTruncationPlans() const {
  std::set<TableId> visited_ids;
  std::vector<sql::Plan> plans;
  for (TableId id : draft.truncated_table_ids) AddDeletePlans(*base, id, &visited_ids, &plans);
  return plans;
}

}  // namespace kintsugi::coordinator
