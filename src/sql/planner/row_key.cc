#include "sql/planner/row_key.h"

#include <algorithm>

#include "sql/planner/key_restriction.h"
#include "sql/planner/location.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;

const catalog::Column* FindKeyColumn(const catalog::Table& table) {
  const catalog::Index* index = catalog::FindClusteringKey(table);
  return index == nullptr ? nullptr : catalog::FindColumn(table, index->keys(0).column_id());
}

// Returns null if `relation` reads anything but one child.
const Relation* FindOnlyOperand(const Relation& relation) {
  return relation.children.size() == 1 && GetOperands(relation).size() == 1
             ? relation.children[0].get()
             : nullptr;
}

ExpressionPtr FindFilteredKey(const Relation* relation) {
  while (relation != nullptr && !relation->IsStep()) {
    const Relation* child = FindOnlyOperand(*relation);
    if (relation->kind == Kind::kFilter && child != nullptr && child->kind == Kind::kTable) {
      const catalog::Column* column = FindKeyColumn(*child->table);
      if (column == nullptr) return nullptr;
      Location location{.kind = Location::Kind::kShards, .key_type = GetColumnType(*column)};
      location.key_variables[child->variables[GetColumnIndex(*child->table, column->id())]] = true;
      RestrictKeys(*relation, &location);
      return location.IsSingleShard() ? location.keys[0].value : nullptr;
    }
    relation = child;
  }
  return nullptr;
}

// Returns the definition of `variable` if `source` is one row that reads no table.
ExpressionPtr FindInsertedValue(const Relation* source, VariableId variable) {
  ExpressionPtr value;
  const auto follow_definition = [&](VariableId defined, const ExpressionPtr& expression) {
    if (defined != variable) return;
    value = StripHashPreservingCasts(expression);
    variable = GetHashedVariable(value);
  };
  for (; source != nullptr && source->kind == Kind::kCompute; source = FindOnlyOperand(*source)) {
    for (const Definition& item : source->definitions)
      follow_definition(item.variable, item.expression);
  }
  if (source == nullptr || source->kind != Kind::kValues || source->rows.size() != 1 ||
      !GetOperands(*source).empty()) {
    return nullptr;
  }
  for (size_t i = 0; i < source->variables.size(); ++i) {
    follow_definition(source->variables[i], source->rows[0][i]);
  }
  return value;
}

bool AssignsUniqueColumn(const Relation& update) {
  return std::ranges::any_of(update.table->indexes(), [&](const catalog::Index& index) {
    return (index.is_primary() || index.is_unique()) &&
           std::ranges::any_of(index.keys(), [&](const catalog::IndexKey& key) {
             return update.write->values.contains(key.column_id());
           });
  });
}

ExpressionPtr FindWrittenKey(const Relation& write) {
  const WriteAction& action = *write.write;
  if (action.command == Command::kUpdate && !AssignsUniqueColumn(write)) {
    return FindFilteredKey(FindOnlyOperand(write));
  }
  // ON CONFLICT depends on other rows, through the other unique indexes.
  const catalog::Column* column = FindKeyColumn(*write.table);
  if (action.command != Command::kInsert || action.conflict || column == nullptr ||
      !action.values.contains(column->id())) {
    return nullptr;
  }
  const ExpressionPtr key =
      FindInsertedValue(FindOnlyOperand(write), action.values.at(column->id()));
  return key != nullptr && AreKeyTypesCompatible(key->type.oid, column->type_oid()) ? key : nullptr;
}

}  // namespace

ExpressionPtr FindRowKey(const Relation& relation) {
  const ExpressionPtr key =
      relation.kind == Kind::kWrite ? FindWrittenKey(relation) : FindFilteredKey(&relation);
  const bool is_known = key != nullptr && (key->kind == Expression::Kind::kParameter ||
                                           key->kind == Expression::Kind::kConstant);
  return is_known ? key : nullptr;
}

}  // namespace kintsugi::sql
