#include "sql/ddl/table_copy.h"

#include <map>
#include <utility>

#include "sql/ddl/editor.h"
#include "sql/ddl/shard_schema.h"
#include "sql/ddl/sqlite_text.h"

namespace kintsugi::sql::ddl {
namespace {

class IdMapping {
 public:
  IdMapping(TableId table_id, catalog::Definitions* data) {
    const auto add = [&](catalog::ObjectId id) {
      data->header.set_last_object_id(new_ids_[id] = data->header.last_object_id() + 1);
    };
    add(table_id);
    for (const catalog::Table& table : data->tables) {
      for (const catalog::Index& index : table.indexes()) {
        if (table.id() == table_id) add(index.id());
      }
      for (const catalog::Constraint& constraint : table.constraints()) {
        if (table.id() == table_id || constraint.referenced_table_id() == table_id)
          add(constraint.id());
      }
    }
  }

  catalog::ObjectId Map(catalog::ObjectId id) const {
    const auto found = new_ids_.find(id);
    return found != new_ids_.end() ? found->second : id;
  }

  void ApplyTo(catalog::Table& table) const {
    table.set_id(Map(table.id()));
    for (catalog::Index& index : *table.mutable_indexes()) {
      index.set_id(Map(index.id()));
      index.set_constraint_id(Map(index.constraint_id()));
      if (!index.has_global()) continue;
      index.mutable_global()->set_entry_table_id(Map(index.global().entry_table_id()));
    }
    for (catalog::Constraint& constraint : *table.mutable_constraints()) {
      constraint.set_id(Map(constraint.id()));
      constraint.set_index_id(Map(constraint.index_id()));
      constraint.set_referenced_table_id(Map(constraint.referenced_table_id()));
    }
    SortById(table.mutable_constraints());
    if (!table.has_query() && !table.has_materialized_query()) return;
    catalog::ViewQuery& query =
        table.has_query() ? *table.mutable_query() : *table.mutable_materialized_query();
    for (catalog::ViewSource& source : *query.mutable_sources()) {
      source.set_relation_id(Map(source.relation_id()));
    }
    for (uint32_t& id : *query.mutable_constraint_ids()) id = Map(id);
  }

 private:
  std::map<catalog::ObjectId, catalog::ObjectId> new_ids_;
};

}  // namespace

void RenumberTable(TableId table_id, Draft* draft) {
  const IdMapping mapping(table_id, &draft->catalog);
  for (catalog::Table* table : draft->catalog.tables.EditAll()) {
    if (table->id() == table_id) table->set_is_unwritten(!table->is_entry_table());
    mapping.ApplyTo(*table);
  }
  draft->catalog.tables.SortById();
  for (catalog::Table* view : draft->catalog.views.EditAll()) mapping.ApplyTo(*view);
  for (catalog::Sequence* sequence : draft->catalog.sequences.EditAll()) {
    sequence->set_owner_table_id(mapping.Map(sequence->owner_table_id()));
  }
  for (auto& [id, context] : std::exchange(draft->check_contexts, {})) {
    draft->check_contexts[mapping.Map(id)] = std::move(context);
  }
  draft->conversions.erase(table_id);
  draft->truncated_table_ids.erase(table_id);
  draft->required_empty_tables.erase(table_id);
}

catalog::Table MakeCopyTarget(catalog::Table table) {
  table.clear_constraints();
  RemoveIf(table.mutable_indexes(),
           [](const catalog::Index& index) { return !index.is_primary(); });
  return table;
}

catalog::Table AddDroppedColumns(catalog::Table table, const Draft& draft) {
  const auto [begin, end] = draft.dropped_columns.equal_range(table.id());
  for (auto entry = begin; entry != end; ++entry) *table.add_columns() = entry->second;
  SortById(table.mutable_columns());
  return table;
}

std::string RenderConvertedRows(const catalog::Table& stored_table, const catalog::Table& table,
                                const Draft& draft, const Conversions& conversions,
                                const std::vector<std::string>& passed_values) {
  catalog::Table source_table = stored_table;
  const catalog::Table full_table = AddDroppedColumns(table, draft);
  for (const catalog::Column& column : full_table.columns()) {
    if (column.id() > stored_table.last_column_id()) *source_table.add_columns() = column;
  }
  std::string outputs = RenderConvertedColumns(table, conversions);
  std::string inputs = RenderProjection(source_table, stored_table.last_column_id(), "");
  for (size_t i = 0; i < passed_values.size(); ++i) {
    outputs += fmt::format(", p{}", i);
    inputs += fmt::format(", {} AS p{}", passed_values[i], i);
  }
  return fmt::format("SELECT {} FROM (SELECT {} FROM {})", outputs, inputs,
                     catalog::GetPhysicalTableName(table.id()));
}

std::string ApplyConversions(const std::string& sql, const catalog::Table& table,
                             const Conversions& conversions) {
  Replacements replacements;
  for (const catalog::Column& column : table.columns()) {
    if (!IsConverted(conversions, table.id(), column.id())) continue;
    replacements[catalog::GetPhysicalColumnName(column.id())] = fmt::format(
        "(({}){})", conversions.at(table.id()).at(column.id()), RenderCollation(column.type_oid()));
  }
  return ReplaceIdentifiers(sql, replacements);
}

std::string RenderAllColumnIds(const catalog::Table& table, const std::string& query) {
  std::vector<std::string> values(table.last_column_id(), "NULL");
  for (const catalog::ColumnId id : GetColumnIds(table)) {
    values[id - 1] = catalog::GetPhysicalColumnName(id);
  }
  return fmt::format("SELECT {} FROM ({})", Join(values), query);
}

}  // namespace kintsugi::sql::ddl
