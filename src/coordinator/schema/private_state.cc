#include "coordinator/schema/private_state.h"

#include <algorithm>

#include "coordinator/schema/schema_service.h"
#include "sql/ddl/editor.h"
#include "sql/ddl/staged_tables.h"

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

std::string SerializeRowDefinition(catalog::Table table) {
  table.clear_is_unwritten();
  table.clear_access();
  table.clear_comment();
  sql::ddl::RemoveIf(table.mutable_indexes(), std::not_fn(&catalog::Index::is_unique));
  for (catalog::Column& column : *table.mutable_columns()) column.clear_comment();
  for (catalog::Index& index : *table.mutable_indexes()) index.clear_comment();
  for (catalog::Constraint& constraint : *table.mutable_constraints()) constraint.clear_comment();
  return table.SerializeAsString();
}

bool IsInForeignKeyCycle(const catalog::Catalog& catalog, TableId table_id) {
  std::set<TableId> visited_ids;
  for (std::vector<TableId> pending_ids = {table_id}; !pending_ids.empty();) {
    const TableId id = pending_ids.back();
    pending_ids.pop_back();
    for (const catalog::TableConstraint& entry : catalog.GetReferencingConstraints(id)) {
      if (visited_ids.insert(entry.table->id()).second) pending_ids.push_back(entry.table->id());
    }
  }
  return visited_ids.contains(table_id);
}

}  // namespace

catalog::Definitions MakeEditBase(const catalog::Catalog& published_catalog, uint64_t job_id) {
  catalog::Definitions data = published_catalog.definitions();
  RemoveJob(job_id, &data);
  sql::ddl::RemoveUnusedGroups(&data);
  return data;
}

bool EditedCatalog::IsRedefined(TableId table_id) const {
  const catalog::Table* old_table = base->FindTable(table_id);
  const catalog::Table* new_table = result->FindTable(table_id);
  return old_table == nullptr || new_table == nullptr || draft.conversions.contains(table_id) ||
         draft.required_empty_tables.contains(table_id) ||
         SerializeRowDefinition(*old_table) != SerializeRowDefinition(*new_table);
}

bool EditedCatalog::NeedsLock(TableId table_id) const {
  if (base->FindTable(table_id) == nullptr) return false;
  if (draft.altered_table_ids.contains(table_id) || IsRedefined(table_id)) return true;
  const auto get_constraint_id = [](const catalog::TableConstraint& entry) {
    return entry.constraint->id();
  };
  return !std::ranges::equal(base->FindTable(table_id)->indexes(),
                             result->FindTable(table_id)->indexes(), {}, &catalog::Index::id,
                             &catalog::Index::id) ||
         !std::ranges::equal(base->GetReferencingConstraints(table_id),
                             result->GetReferencingConstraints(table_id), {}, get_constraint_id,
                             get_constraint_id);
}

bool EditedCatalog::CanTruncateByDelete(TableId table_id) const {
  return !IsInForeignKeyCycle(*result, table_id) &&
         std::ranges::none_of(sql::ddl::FindConnectedTables(*base, *result, {table_id}),
                              [this](TableId id) { return IsRedefined(id); });
}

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

catalog::CatalogPtr PrivateState::GetPrivateCatalog() const {
  return edited_catalog == nullptr || edited_catalog->HasOnlyTruncations() ? nullptr
                                                                           : edited_catalog->result;
}

bool PrivateState::IsPrivateSequence(catalog::ObjectId sequence_id) const {
  if (edited_catalog == nullptr) return false;
  const EditedCatalog& edited = *edited_catalog;
  const auto found = sequences.find(sequence_id);
  return edited.result->FindSequence(sequence_id) != nullptr &&
         (edited.draft.sequence_restarts.contains(sequence_id) ||
          (found != sequences.end() && found->second->used_id != 0));
}

}  // namespace kintsugi::coordinator
