#include <fmt/format.h>

#include <algorithm>

#include "sql/generator/sql_generator.h"
#include "sql/parser.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;

// SQLite's limit on the tables of one FROM clause is 64.
constexpr size_t kMaxMergedTableCount = 60;

// Whether `relation` is at most one table and conditions. SQLite has no LATERAL, so only such a
// relation can refer to the tables before it.
bool IsFilteredTable(const Relation& relation) {
  if (relation.kind == Kind::kFilter) {
    const Relation& child = *relation.children[0];
    return child.kind == Kind::kTable || child.kind == Kind::kFunction || child.IsStep() ||
           child.kind == Kind::kInput;
  }
  return relation.kind == Kind::kFunction;
}

bool NeedsPacking(const Relation& relation, const VariableSet& preceding_variables) {
  return !IsFilteredTable(relation) && Intersects(GetFreeVariables(relation), preceding_variables);
}

}  // namespace

// A correlated subquery packs the rows into one value, and a table-valued function unpacks them.
SqlGenerator::Block SqlGenerator::BuildLateral(const Relation& relation) {
  const std::vector<VariableId> columns(relation.used_variables.begin(),
                                        relation.used_variables.end());
  if (columns.size() > types::kMaxPackedColumns) {
    Fail(MakeUnsupportedError(
        fmt::format("a LATERAL subquery of more than {} columns", types::kMaxPackedColumns)));
    return {};
  }
  const std::string packed = RenderSubquery([&] {
    Block rows = Build(relation);
    if (IsVolatile(relation)) {
      // The rows are computed anew for each outer row, even if no result depends on it.
      for (const VariableId outer : GetFreeVariables(relation)) {
        const auto binding = bindings_.find(outer);
        if (binding == bindings_.end()) continue;
        rows.conditions.push_back(fmt::format("(typeof({}) <> '')", binding->second.sql));
      }
    }
    rows = Wrap(rows, relation.used_variables);
    std::vector<std::string> texts = GetTexts(columns);
    if (texts.empty()) texts.emplace_back("NULL");
    return RenderSelect(rows, {types::RenderPackRows(texts)});
  });
  return BindColumns(types::RenderUnpackRows(packed), columns);
}

SqlGenerator::Block SqlGenerator::BuildInnerJoin(const Relation& join) {
  Block result;
  VariableSet preceding_variables;
  for (const RelationPtr& child : join.children) {
    Block block =
        NeedsPacking(*child, preceding_variables) ? BuildLateral(*child) : BuildOpen(*child);
    if (block.table_count > 1 && result.table_count + block.table_count > kMaxMergedTableCount) {
      block = Wrap(block, child->used_variables);
    }
    if (!result.from.empty() && !block.from.empty()) {
      const Relation& rows = child->kind == Kind::kFilter ? *child->children[0] : *child;
      // SQLite does not reorder a CROSS JOIN.
      result.from += rows.is_inner_loop ? " CROSS JOIN " : ", ";
    }
    result.from += block.from;
    result.conditions.insert(result.conditions.end(), block.conditions.begin(),
                             block.conditions.end());
    result.table_count += block.table_count;
    result.has_computed |= block.has_computed;
    result.has_work_table |= block.has_work_table;
    preceding_variables.insert(child->used_variables.begin(), child->used_variables.end());
  }
  AddConditions(join.conditions, &result.conditions);
  return result;
}

SqlGenerator::Block SqlGenerator::BuildLeftJoin(const Relation& left, const Relation& right,
                                                const ExpressionList& conditions) {
  Block result = BuildOpen(left);
  if (result.from.empty()) result = Wrap(result, left.used_variables);
  Block nullable =
      NeedsPacking(right, left.used_variables) ? BuildLateral(right) : BuildOpen(right);
  if (nullable.table_count != 1 || nullable.has_computed) {
    nullable = Wrap(nullable, right.used_variables);
  }
  AddConditions(conditions, &nullable.conditions);
  for (const VariableId variable : right.used_variables) bindings_[variable].is_not_null = false;
  result.from += fmt::format(" LEFT JOIN {} ON {}", nullable.from,
                             JoinOperands(std::move(nullable.conditions), "AND"));
  result.scan = nullptr;
  ++result.table_count;
  return result;
}

// SQLite 3.40 gives wrong rows for some RIGHT and FULL joins. So this is the left join, followed by
// the right rows that have no match.
SqlGenerator::Block SqlGenerator::BuildFullJoin(const Relation& join) {
  const Relation& left = *join.children[0];
  const Relation& right = *join.children[1];
  const std::vector<VariableId> columns(join.used_variables.begin(), join.used_variables.end());
  const Block matched = BuildLeftJoin(left, right, join.conditions);
  const std::string first = RenderSelect(matched, GetTexts(columns));

  Block unmatched = BuildOpen(right);
  unmatched.conditions.push_back("NOT EXISTS " + RenderSubquery([&] {
                                   Block candidates = BuildOpen(left);
                                   AddConditions(join.conditions, &candidates.conditions);
                                   return RenderSelect(candidates, {});
                                 }));
  for (const VariableId variable : left.used_variables) bindings_[variable] = {"NULL"};
  const std::string second = RenderSelect(unmatched, GetTexts(columns));
  return BindColumns(
      AddWithEntry(first + " UNION ALL " + second, columns.size(), "", "MATERIALIZED "), columns);
}

}  // namespace kintsugi::sql
