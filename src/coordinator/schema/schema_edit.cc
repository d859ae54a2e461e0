#include "coordinator/schema/schema_edit.h"

#include <algorithm>
#include <utility>

#include "coordinator/schema/catalog_diff.h"

namespace kintsugi::coordinator {
namespace {

using sql::ddl::Draft;

Result<std::vector<AllocatedIds>> ApplyEdits(std::span<const SchemaEdit> edits, Draft* draft) {
  std::vector<AllocatedIds> ids;
  for (const SchemaEdit& edit : edits) RETURN_IF_ERROR(edit.ApplyTo(draft, &ids).status());
  return ids;
}

// Removes the fields that change without a schema change, or whose values no statement depends on.
catalog::CatalogData RemoveBookkeeping(const catalog::Definitions& definitions) {
  catalog::CatalogData data = definitions.ToData();
  data.clear_version();
  data.clear_last_object_id();
  data.clear_last_colocation_id();
  data.clear_schema_jobs();
  for (catalog::Table& table : *data.mutable_tables()) {
    table.clear_is_unwritten();
    table.clear_last_column_id();
  }
  return data;
}

// Makes edits of `*old_base` draw the ids that they draw on `new_base`.
void CopyIdCounters(const catalog::Definitions& new_base, catalog::Definitions* old_base) {
  old_base->header.set_last_object_id(new_base.header.last_object_id());
  old_base->header.set_last_colocation_id(new_base.header.last_colocation_id());
  for (const catalog::Table& table : new_base.tables) {
    sql::ddl::ReserveColumnIds(table.id(), table.last_column_id(), old_base);
  }
}

bool HaveSameRowEffects(const Draft& left, const Draft& right) {
  return left.truncated_table_ids == right.truncated_table_ids &&
         left.required_empty_tables == right.required_empty_tables &&
         left.conversions == right.conversions &&
         left.dependency_table_ids == right.dependency_table_ids &&
         left.sequence_restarts == right.sequence_restarts;
}

// Whether `new_draft`, the result of `edits` on `new_base`, has every change that they make to
// `old_base`, and no other change of theirs.
bool HasSameEffect(std::span<const SchemaEdit> edits, catalog::Definitions old_base,
                   const catalog::Definitions& new_base, const Draft& new_draft) {
  if (RemoveBookkeeping(old_base).SerializeAsString() ==
      RemoveBookkeeping(new_base).SerializeAsString()) {
    return true;
  }
  CopyIdCounters(new_base, &old_base);
  Draft old_draft{.catalog = old_base,
                  .reserved_colocation_ids = new_draft.reserved_colocation_ids};
  if (!ApplyEdits(edits, &old_draft).ok() || !HaveSameRowEffects(old_draft, new_draft)) {
    return false;
  }
  // Until shards have a table, any default group with the requested shards is equivalent.
  const bool may_be_staged = edits.front().pinned_ids->has_value();
  const auto normalize = [may_be_staged](const catalog::Definitions& original) {
    catalog::CatalogData data = RemoveBookkeeping(original);
    data.clear_groups();
    for (catalog::Table& table : *data.mutable_tables()) {
      if (!may_be_staged) table.clear_colocation_id();
    }
    return data;
  };
  const catalog::CatalogData old_result = normalize(old_draft.catalog);
  const catalog::CatalogData new_result = normalize(new_draft.catalog);
  const CatalogDiff old_changes = DiffCatalogs(normalize(old_base), old_result);
  const CatalogDiff new_changes = DiffCatalogs(normalize(new_base), new_result);
  // Another session may have set a field to the same value, but only one can drop an object.
  const auto is_dropped_by_other = [&](const auto& change) {
    return !change.second.has_value() && !new_changes.contains(change.first);
  };
  return std::ranges::includes(old_changes, new_changes) &&
         std::ranges::none_of(old_changes, is_dropped_by_other) &&
         !HaveOverlappingPaths(old_changes, DiffCatalogs(old_result, new_result));
}

}  // namespace

Result<std::vector<Error>> SchemaEdit::ApplyTo(sql::ddl::Draft* draft,
                                               std::vector<AllocatedIds>* ids) const {
  catalog::Definitions& data = draft->catalog;
  const AllocatedIds counters{data.header.last_object_id(), data.header.last_colocation_id()};
  const bool is_pinned = pinned_ids->has_value();
  AllocatedIds& allocated = ids->emplace_back(is_pinned ? **pinned_ids : counters);
  data.header.set_last_object_id(allocated.previous_object_id);
  data.header.set_last_colocation_id(allocated.previous_colocation_id);
  const size_t old_group_count = draft->created_colocation_ids.size();

  std::vector<Error> notices;
  if (adjustment) {
    adjustment(draft);
  } else {
    ASSIGN_OR_RETURN(notices, statement.has_value()
                                  ? sql::ddl::ApplyStatement(*statement, context, draft)
                                  : sql::ddl::ApplyDistribution(distribution, context, draft));
  }
  allocated.object_count = data.header.last_object_id() - allocated.previous_object_id;
  allocated.group_count = draft->created_colocation_ids.size() - old_group_count;
  if (!is_pinned) return notices;

  if (allocated != **pinned_ids) return MakeConcurrentSchemaChangeError();
  data.header.set_last_object_id(
      std::max(data.header.last_object_id(), counters.previous_object_id));
  data.header.set_last_colocation_id(
      std::max(data.header.last_colocation_id(), counters.previous_colocation_id));
  data.tables.SortById();
  const auto is_unsorted = [](const catalog::Table& table) {
    return !std::ranges::is_sorted(table.indexes(), {}, &catalog::Index::id) ||
           !std::ranges::is_sorted(table.constraints(), {}, &catalog::Constraint::id);
  };
  for (catalog::Table* table : data.tables.EditIf(is_unsorted)) {
    sql::ddl::SortById(table->mutable_indexes());
    sql::ddl::SortById(table->mutable_constraints());
  }
  data.sequences.SortById();
  data.views.SortById();
  sql::ddl::SortById(data.header.mutable_roles());
  sql::ddl::SortById(data.header.mutable_functions());
  sql::ddl::SortById(data.header.mutable_groups());
  return notices;
}

Result<std::vector<AllocatedIds>> ReplayEdits(std::span<const SchemaEdit> edits,
                                              catalog::Definitions old_base,
                                              sql::ddl::Draft* draft) {
  // A statement outside a transaction block has returned nothing yet.
  const bool is_observed = std::ranges::any_of(edits, [](const SchemaEdit& edit) {
    return edit.context.is_in_transaction_block || edit.pinned_ids->has_value();
  });
  if (!is_observed) return ApplyEdits(edits, draft);
  const catalog::Definitions new_base = draft->catalog;
  ASSIGN_OR_RETURN(std::vector<AllocatedIds> ids, ApplyEdits(edits, draft));
  if (HasSameEffect(edits, std::move(old_base), new_base, *draft)) return ids;
  return MakeConcurrentSchemaChangeError();
}

std::optional<CommutingEdits> ApplyCommutingEdits(std::span<const SchemaEdit> edits,
                                                  catalog::Definitions base,
                                                  catalog::Definitions successor) {
  for (catalog::Definitions* data : {&base, &successor}) {
    data->header.set_last_object_id(
        std::max(base.header.last_object_id(), successor.header.last_object_id()));
    data->header.set_last_colocation_id(
        std::max(base.header.last_colocation_id(), successor.header.last_colocation_id()));
    sql::ddl::RemoveUnusedGroups(data);
  }
  Draft draft{.catalog = base};
  Draft later_draft{.catalog = successor};
  if (!ApplyEdits(edits, &draft).ok() || !ApplyEdits(edits, &later_draft).ok() ||
      !HaveSameRowEffects(draft, later_draft)) {
    return std::nullopt;
  }
  sql::ddl::RemoveUnusedGroups(&draft.catalog);
  sql::ddl::RemoveUnusedGroups(&later_draft.catalog);
  const auto diff = [](const catalog::Definitions& left, const catalog::Definitions& right) {
    return DiffCatalogs(RemoveBookkeeping(left), RemoveBookkeeping(right));
  };
  const CatalogDiff changes = diff(base, draft.catalog);
  if (changes != diff(successor, later_draft.catalog) ||
      HaveOverlappingPaths(changes, diff(base, successor))) {
    return std::nullopt;
  }
  return CommutingEdits{std::move(draft), std::move(later_draft.catalog)};
}

Status MakeConcurrentSchemaChangeError() {
  return MakeError(sqlstate::kSerializationFailure,
                   "could not serialize access due to a concurrent schema change");
}

}  // namespace kintsugi::coordinator
