#include "coordinator/schema/private_state.h"

#include <algorithm>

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
                    std::set<TableId>* remaining_ids, std::vector<sql::Plan>* plans) {
  if (remaining_ids->erase(table_id) == 0 || catalog.FindTable(table_id) == nullptr) return;
  for (const catalog::TableConstraint& entry : catalog.GetReferencingConstraints(table_id)) {
    AddDeletePlans(catalog, entry.table->id(), remaining_ids, plans);
  }
  plans->push_back(MakeDeletePlan(*catalog.FindTable(table_id)));
}

}  // namespace

bool EditedCatalog::HasOnlyTruncations() const {
  return draft.sequence_restarts.empty() &&
         std::all_of(edits.begin(), edits.end(),
                     [](const SchemaEdit& edit) { return edit.IsTruncation(); });
}

std::vector<sql::Plan> EditedCatalog::MakeTruncationPlans() const {
  std::set<TableId> remaining_ids = draft.truncated_table_ids;
  std::vector<sql::Plan> plans;
  for (TableId id : draft.truncated_table_ids) AddDeletePlans(*result, id, &remaining_ids, &plans);
  return plans;
}

bool EditedCatalog::AreIdsPinned() const {
  return std::ranges::all_of(edits, [](const auto& edit) { return edit.pinned_ids->has_value(); });
}

void EditedCatalog::PinIds() const {
  for (size_t i = 0; i < edits.size(); ++i) *edits[i].pinned_ids = allocated_ids.at(i);
}

}  // namespace kintsugi::coordinator
