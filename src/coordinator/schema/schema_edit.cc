#include "coordinator/schema/schema_edit.h"

#include <algorithm>

namespace kintsugi::coordinator {

Result<std::vector<Error>> SchemaEdit::ApplyTo(sql::ddl::Draft* draft,
                                               std::vector<AllocatedIds>* ids) const {
  catalog::CatalogData& data = draft->catalog;
  const AllocatedIds counters{data.last_object_id(), data.last_colocation_id()};
  const bool is_pinned = pinned_ids->has_value();
  AllocatedIds& allocated = ids->emplace_back(is_pinned ? **pinned_ids : counters);
  data.set_last_object_id(allocated.previous_object_id);
  data.set_last_colocation_id(allocated.previous_colocation_id);
  const size_t old_group_count = draft->created_colocation_ids.size();

  std::vector<Error> notices;
  if (adjustment) {
    adjustment(draft);
  } else {
    ASSIGN_OR_RETURN(notices, statement.has_value()
                                  ? sql::ddl::ApplyStatement(*statement, context, draft)
                                  : sql::ddl::ApplyDistribution(distribution, context, draft));
  }
  allocated.object_count = data.last_object_id() - allocated.previous_object_id;
  allocated.group_count = draft->created_colocation_ids.size() - old_group_count;
  if (!is_pinned) return notices;

  if (allocated != **pinned_ids) return MakeConcurrentSchemaChangeError();
  data.set_last_object_id(std::max(data.last_object_id(), counters.previous_object_id));
  data.set_last_colocation_id(std::max(data.last_colocation_id(), counters.previous_colocation_id));
  sql::ddl::SortById(data.mutable_tables());
  for (catalog::Table& table : *data.mutable_tables()) {
    sql::ddl::SortById(table.mutable_indexes());
    sql::ddl::SortById(table.mutable_constraints());
  }
  sql::ddl::SortById(data.mutable_sequences());
  sql::ddl::SortById(data.mutable_views());
  sql::ddl::SortById(data.mutable_roles());
  sql::ddl::SortById(data.mutable_groups());
  return notices;
}

Result<std::vector<AllocatedIds>> ReplayEdits(std::span<const SchemaEdit> edits,
                                              sql::ddl::Draft* draft) {
  std::vector<AllocatedIds> ids;
  for (const SchemaEdit& edit : edits) RETURN_IF_ERROR(edit.ApplyTo(draft, &ids).status());
  return ids;
}

Status MakeConcurrentSchemaChangeError() {
  return MakeError(sqlstate::kSerializationFailure,
                   "could not serialize access due to a concurrent schema change");
}

}  // namespace kintsugi::coordinator
