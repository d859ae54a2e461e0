#include "sql/planner/key_search.h"

#include "catalog/catalog.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;

VariableId GetKeyVariable(const catalog::Table& table, const std::vector<VariableId>& columns) {
  return columns[GetColumnIndex(table, table.distribution_column_id())];
}

}  // namespace

VariableId FindLockedKey(const Relation& relation) {
  const Relation& scan = relation.kind == Kind::kFilter ? *relation.children[0] : relation;
  const bool has_key = scan.kind == Kind::kTable && scan.is_locked &&
                       scan.table->kind() == catalog::TABLE_DISTRIBUTED;
  return has_key ? GetKeyVariable(*scan.table, scan.variables) : 0;
}

std::optional<SearchedRows> FindSearchedRows(const Relation& step) {
  const Location& location = step.write ? step.write->location : step.location;
  if (location.kind != Location::Kind::kShards || location.is_plain || !location.keys.empty()) {
    return std::nullopt;
  }
  const Relation* rows = step.write ? step.children[0].get() : &step;
  while (rows->kind == Kind::kCompute || rows->kind == Kind::kOrder || rows->is_lock_filter) {
    rows = rows->children[0].get();
  }
  VariableId key = 0;
  if (!step.write) {
    key = FindLockedKey(*rows);
  } else if (step.write->command != Command::kInsert && step.write->partitioned_rows == nullptr) {
    key = GetKeyVariable(*step.table, step.write->target_variables);
  }
  if (!rows->used_variables.contains(key) || IsVolatile(*rows)) {
    return std::nullopt;
  }
  return SearchedRows{rows, key};
}

}  // namespace kintsugi::sql
