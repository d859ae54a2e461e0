#include "sql/planner/row_changes.h"

#include <algorithm>

#include "sql/binder/write_order.h"
#include "sql/ddl/sqlite_text.h"
#include "sql/planner/key_restriction.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;

constexpr size_t kMaxValueCount = 10'000;

const Relation* FindTargetFilter(const Relation& write) {
  const std::vector<VariableId>& target_variables = write.write->target_variables;
  for (const Relation* filter : ListRelations(write.children[0].get())) {
    if (filter->kind != Kind::kFilter || filter->children[0]->kind != Kind::kTable) continue;
    if (std::ranges::count(target_variables, filter->children[0]->variables[0]) > 0) return filter;
  }
  return nullptr;
}

bool IsKnownBeforeExecution(const ShardKey& key) {
  return key.value->kind == Expression::Kind::kParameter ||
         key.value->kind == Expression::Kind::kConstant;
}

// Returns the expressions that define `variable` in the rows of `source`, or none.
std::vector<ShardKey> FindDefinitions(const Relation& source, VariableId variable) {
  constexpr size_t kMaxRowCount = 100;
  if (source.kind == Kind::kCompute) {
    const auto definition = std::ranges::find(source.definitions, variable, &Definition::variable);
    if (definition == source.definitions.end())
      return FindDefinitions(*source.children[0], variable);
    const ExpressionPtr value = StripHashPreservingCasts(definition->expression);
    if (value->kind != Expression::Kind::kVariable) return {{.value = value}};
    return FindDefinitions(*source.children[0], value->id);
  }
  const auto column = std::ranges::find(source.variables, variable);
  if (source.kind != Kind::kValues || source.rows.size() > kMaxRowCount ||
      column == source.variables.end()) {
    return {};
  }
  std::vector<ShardKey> values;
  values.reserve(source.rows.size());
  for (const ExpressionList& row : source.rows)
    values.push_back({.value = StripHashPreservingCasts(row[column - source.variables.begin()])});
  return values;
}

bool AssignsIndexColumn(const Relation& write, const catalog::Index& index) {
  std::vector<catalog::ColumnId> ids(index.predicate().column_ids().begin(),
                                     index.predicate().column_ids().end());
  for (const catalog::IndexKey& key : index.keys()) {
    ids.push_back(key.column_id());
    ids.insert(ids.end(), key.expression().column_ids().begin(),
               key.expression().column_ids().end());
  }
  return AssignsAny(write, ids);
}

}  // namespace

std::vector<const catalog::Index*> ListCheckedIndexes(const Relation& write) {
  std::vector<const catalog::Index*> indexes;
  for (const catalog::Index& index : write.table->indexes()) {
    if (index.is_unique() &&
        (write.write->command == Command::kInsert || AssignsIndexColumn(write, index))) {
      indexes.push_back(&index);
    }
  }
  return indexes;
}

std::map<uint32_t, std::vector<ShardKey>> FindWrittenValues(const Relation& write,
                                                            const catalog::Index& index) {
  const WriteAction& action = *write.write;
  std::map<uint32_t, std::vector<ShardKey>> values;
  if (action.conflict && AssignsIndexColumn(write, index)) return values;
  for (const catalog::IndexKey& key : index.keys()) {
    const auto variable = action.values.find(key.column_id());
    if (variable == action.values.end()) continue;
    std::vector<ShardKey> definitions = FindDefinitions(*write.children[0], variable->second);
    if (!definitions.empty()) values[key.column_id()] = std::move(definitions);
  }
  return values;
}

std::vector<LockedScan> ListLockedScans(Relation* query, const std::vector<VariableId>& columns) {
  std::vector<LockedScan> scans;
  for (const Relation* scan : ListRelations(query)) {
    if (scan->kind != Kind::kTable || !scan->is_locked) continue;
    scans.push_back({.table_id = scan->table->id()});
    for (int i = 0; i < scan->table->columns_size(); ++i) {
      const auto column = std::ranges::find(columns, scan->variables[i]);
      if (column == columns.end()) continue;
      scans.back().result_indexes[scan->table->columns(i).id()] = column - columns.begin();
    }
  }
  return scans;
}

void AddForeignKeyScans(const Relation& write, const catalog::Catalog& catalog,
                        std::vector<LockedScan>* scans) {
  const auto add_scan = [&](TableId id) {
    if (std::ranges::count(*scans, id, &LockedScan::table_id) == 0) scans->push_back({id});
  };
  const WriteAction& action = *write.write;
  for (const catalog::Constraint& key : write.table->constraints()) {
    if (key.kind() == catalog::CONSTRAINT_FOREIGN_KEY &&
        (action.command == Command::kInsert || AssignsAny(write, ddl::GetSpan(key.column_ids())))) {
      add_scan(key.referenced_table_id());
    }
  }
  for (const auto [child, key] : catalog.GetReferencingConstraints(write.table->id())) {
    if (action.command == Command::kDelete ||
        AssignsAny(write, ddl::GetSpan(key->referenced_column_ids()))) {
      add_scan(child->id());
    }
  }
  for (const catalog::Table* table : action.cascade_targets) {
    for (const auto [child, key] : catalog.GetReferencingConstraints(table->id()))
      add_scan(child->id());
  }
}

std::map<uint32_t, std::vector<ShardKey>> FindChangedValues(const Relation& write) {
  return FindListedValues(FindTargetFilter(write));
}

std::map<uint32_t, std::vector<ShardKey>> FindListedValues(const Relation* filter) {
  std::map<uint32_t, std::vector<ShardKey>> values;
  if (filter == nullptr) return values;
  const catalog::Table& table = *filter->children[0]->table;
  VariableSet tested_variables;
  for (const ExpressionPtr& condition : filter->conditions) {
    tested_variables.merge(GetFreeVariables(*condition));
  }
  for (int i = 0; i < table.columns_size(); ++i) {
    const VariableId variable = filter->children[0]->variables[i];
    if (!tested_variables.contains(variable)) continue;
    const catalog::Column& column = table.columns(i);
    Location location{.kind = Location::Kind::kShards,
                      .key_type = GetColumnType(column),
                      .key_variables = {{variable, true}}};
    RestrictKeys(*filter, &location);
    if (!location.keys.empty() && location.keys.size() <= kMaxValueCount &&
        std::ranges::all_of(location.keys, IsKnownBeforeExecution)) {
      values[column.id()] = std::move(location.keys);
    }
  }
  return values;
}

}  // namespace kintsugi::sql
