#include "sql/generator/added_columns.h"

#include <algorithm>

#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

// Returns none for a table that is not stored by its primary key.
std::vector<size_t> ListKeyIndexes(const Relation& scan) {
  const catalog::Index* primary_key = catalog::FindClusteringKey(*scan.table);
  if (primary_key == nullptr) return {};
  std::vector<size_t> indexes;
  for (const catalog::IndexKey& key : primary_key->keys()) {
    indexes.push_back(GetColumnIndex(*scan.table, key.column_id()));
  }
  return indexes;
}

// SQLite also turns an OR of equalities into IN.
bool IsList(const Expression& node) {
  return node.kind == Expression::Kind::kIn || node.kind == Expression::Kind::kInSubquery ||
         node.kind == Expression::Kind::kAnyElement || node.kind == Expression::Kind::kOr;
}

}  // namespace

bool MayFollowShortRecord(const Relation& scan, VariableId variable) {
  const std::vector<size_t> indexes = ListKeyIndexes(scan);
  return !indexes.empty() && std::ranges::max(indexes) + 1 == indexes.size() &&
         scan.variables[indexes.size()] == variable;
}

bool MaySearchKeyList(const Relation& root) {
  VariableSet other_columns;
  VariableSet listed_variables;
  const auto collect = [&](const Relation& node) {
    if (node.kind == Relation::Kind::kTable) {
      other_columns.insert(node.variables.begin(), node.variables.end());
      for (const size_t index : ListKeyIndexes(node)) other_columns.erase(node.variables[index]);
    }
    for (const ExpressionPtr& condition : node.conditions) {
      ContainsNode(*condition, [&](const Expression& part) {
        if (IsList(part)) listed_variables.merge(GetFreeVariables(part));
        return false;
      });
    }
    return false;
  };
  // A write is a step, so the search would not enter it.
  for (const Relation* operand : GetOperands(root)) ContainsRelation(*operand, collect);
  collect(root);
  // Any other variable may be another name of a key column.
  return !Includes(other_columns, listed_variables);
}

}  // namespace kintsugi::sql
