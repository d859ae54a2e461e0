#include <fmt/format.h>

#include <algorithm>

#include "sql/generator/access_paths.h"
#include "sql/generator/sql_generator.h"
#include "sql/parser.h"
#include "sql/tree/table_layout.h"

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
    for (const ExpressionPtr& condition : relation.conditions) {
      if (IsSamplingCondition(relation, *condition)) return false;
    }
    return child.kind == Kind::kTable || child.kind == Kind::kFunction || child.IsStep() ||
           child.kind == Kind::kInput;
  }
  return relation.kind == Kind::kFunction;
}

bool NeedsPacking(const Relation& relation, const VariableSet& preceding_variables) {
  return !IsFilteredTable(relation) && Intersects(GetFreeVariables(relation), preceding_variables);
}

bool IsInnerLoop(const Relation& relation) {
  return (relation.kind == Kind::kFilter ? *relation.children[0] : relation).is_inner_loop;
}

bool IsUnlimitedSort(const Relation& relation) {
  if (relation.kind == Kind::kCompute) return IsUnlimitedSort(*relation.children[0]);
  return relation.kind == Kind::kOrder && !relation.order_keys.empty() && !relation.limit &&
         !relation.offset;
}

// Whether `join` applies the set-returning calls of a select list to a sorted subquery.
bool HasSortedSetInput(const Relation& join) {
  return IsUnlimitedSort(*join.children[0]) &&
         std::all_of(join.children.begin() + 1, join.children.end(),
                     [](const RelationPtr& child) { return IsInnerLoop(*child); });
}

// Counts the calls down to the first operator that has other operands.
size_t CountWindowCalls(const Relation& relation) {
  if (relation.common_table != nullptr) return CountWindowCalls(*relation.common_table->body);
  if (relation.children.size() != 1 || relation.IsStep()) return 0;
  return (relation.kind == Kind::kWindow ? relation.definitions.size() : 0) +
         CountWindowCalls(*relation.children[0]);
}

// An index serves a comparison with a table's column only if its key has the same affinity.
std::string AddAffinity(const std::string& sql, types::Oid type) {
  const types::StorageClass storage_class = types::GetTypeInfo(type).storage_class;
  if (storage_class == types::StorageClass::kInteger)
    return fmt::format("CAST({} AS INTEGER)", sql);
  return storage_class == types::StorageClass::kText ? fmt::format("CAST({} AS TEXT)", sql) : sql;
}

// Returns a query with the rows of `select`, for which SQLite estimates 1,000 more. The OFFSET
// keeps SQLite from merging it into its parent.
std::string RaiseRowEstimate(const std::string& select, size_t column_count) {
  const std::vector<std::string_view> nulls(column_count, "NULL");
  return fmt::format("{} UNION ALL SELECT {} FROM {} WHERE 0 LIMIT -1 OFFSET 0", select,
                     fmt::join(nulls, ", "), RenderRowSet(0, 1));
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
  const std::string packed = RenderSubquery(relation, [&] {
    const Block rows = Wrap(Build(relation), relation.used_variables);
    std::vector<std::string> texts = GetTexts(columns);
    if (texts.empty()) texts.emplace_back("NULL");
    return RenderSelect(rows, {types::RenderPackRows(texts)});
  });
  return BindColumns(types::RenderUnpackRows(packed), columns);
}

// SQLite builds no automatic index on a WITHOUT ROWID table, a virtual table or an expression.
SqlGenerator::Block SqlGenerator::BuildTemporaryIndex(const Relation& relation,
                                                      ExpressionList* join_conditions) {
  const bool is_filter = relation.kind == Kind::kFilter;
  const Relation& source = is_filter ? *relation.children[0] : relation;
  const VariableSet& variables = source.used_variables;
  Relation local_filter{.kind = Kind::kFilter, .children = relation.children};
  ExpressionList correlated_conditions;
  VariableSet outputs = relation.used_variables;
  for (const ExpressionPtr& condition : is_filter ? relation.conditions : ExpressionList()) {
    const bool is_local = Includes(variables, GetFreeVariables(*condition));
    (is_local ? local_filter.conditions : correlated_conditions).push_back(condition);
    if (!is_local) outputs = variables;
  }
  const bool has_column_affinities =
      source.kind == Kind::kTable && source.table->kind() != catalog::TABLE_REFERENCE;
  std::vector<Definition> keys;
  std::vector<VariableId> columns(outputs.begin(), outputs.end());
  for (ExpressionList* conditions : {join_conditions, &correlated_conditions}) {
    for (ExpressionPtr& condition : *conditions) {
      const std::optional<size_t> key_index = FindLookupKey(*condition, variables);
      if (!key_index) continue;
      ExpressionList operands = condition->arguments;
      ExpressionPtr& key = operands[*key_index];
      if (key->kind == Expression::Kind::kVariable && has_column_affinities) continue;
      columns.push_back(context_->AddDefinition(key, &keys));
      key = context_->MakeReference(columns.back());
      condition = ReplaceArguments(condition, std::move(operands));
    }
  }
  const std::string name = AddStatementEntry([&] {
    Block rows = is_filter ? BuildFilter(local_filter) : BuildOpen(source);
    for (const auto& [variable, key] : keys) {
      AddComputed(variable, key, &rows);
      bindings_[variable].sql = AddAffinity(bindings_[variable].sql, key->type.oid);
    }
    // After an equality filter, SQLite would expect too few rows to index them.
    const std::string select =
        RaiseRowEstimate(RenderSelect(rows, GetTexts(columns)), columns.size());
    return AddWithEntry(select, columns.size(), "", "MATERIALIZED ");
  });
  Block scan = BindColumns(name, columns);
  if (checks_work_) scan.conditions.emplace_back("kintsugi_check_work()");
  AddConditions(correlated_conditions, &scan.conditions);
  return scan;
}

// SQLite may not know that a subquery is repeated, as in UPDATE's SET. An outer loop of one row
// makes it expect many searches.
SqlGenerator::Block SqlGenerator::BuildRepeatedSearch(const Relation& filter) {
  ExpressionList no_join_conditions;
  Block block = BuildTemporaryIndex(filter, &no_join_conditions);
  const std::string row = AddStatementEntry(
      [&] { return AddWithEntry(RaiseRowEstimate("SELECT NULL", 1), 1, "", "MATERIALIZED "); });
  block.from = fmt::format("{} CROSS JOIN {}", row, block.from);
  ++block.table_count;
  return block;
}

// Each window lowers SQLite's estimate of the rows, until it indexes no table that they search.
SqlGenerator::Block SqlGenerator::BuildLoop(const Relation& operand) {
  const Block block = BuildOpen(operand);
  if (block.has_work_table || CountWindowCalls(operand) < 2) return block;
  const std::vector<VariableId> columns(operand.used_variables.begin(),
                                        operand.used_variables.end());
  const std::string select =
      RaiseRowEstimate(RenderSelect(block, GetTexts(columns)), std::max<size_t>(columns.size(), 1));
  return BindColumns(AddWithEntry(select, columns.size()), columns);
}

SqlGenerator::Block SqlGenerator::BuildJoinOperand(const Relation& operand,
                                                   const VariableSet& preceding_variables,
                                                   bool needs_index,
                                                   ExpressionList* join_conditions) {
  if (NeedsPacking(operand, preceding_variables)) return BuildLateral(operand);
  if (needs_index) {
    const RelationPtr filtered = AddImpliedFilter(operand, *join_conditions, column_constants_);
    return BuildTemporaryIndex(filtered ? *filtered : operand, join_conditions);
  }
  planned_relations_.insert(&operand);
  return BuildLoop(operand);
}

SqlGenerator::Block SqlGenerator::BuildInnerJoin(const Relation& join) {
  Block result;
  VariableSet preceding_variables;
  ExpressionList conditions = join.conditions;
  std::erase_if(conditions, [&](const ExpressionPtr& condition) {
    return IsSamplingCondition(join, *condition);
  });
  for (const RelationPtr& child : join.children)
    column_constants_.merge(FindColumnConstants(*child));
  Relation filtered_join = join;
  for (RelationPtr& child : filtered_join.children) {
    if (RelationPtr filtered = AddImpliedFilter(*child, conditions, column_constants_))
      child = std::move(filtered);
  }
  std::vector<JoinLoop> loops = ChooseJoinOrder(filtered_join, fixed_variables_);
  std::vector<std::string> from_items;
  bool has_fixed_order = false;
  for (size_t i = 0; i < join.children.size(); ++i) {
    const RelationPtr& child = join.children[i];
    const bool needs_index =
        std::ranges::find(loops, i, &JoinLoop::child_index)->path == AccessPath::kTemporaryIndex;
    has_fixed_order |=
        IsInnerLoop(*child) || Intersects(GetFreeVariables(*child), preceding_variables);
    Block block;
    if (i == 0 && HasSortedSetInput(join)) {
      // SQLite would sort after the calls, also for the rows that no parent reads.
      block = Build(*child);
      AddFence(&block.limit);
      block = Wrap(block, child->used_variables);
    } else {
      block = BuildJoinOperand(*child, preceding_variables, needs_index, &conditions);
    }
    if (block.table_count > 1 && result.table_count + block.table_count > kMaxMergedTableCount) {
      block = Wrap(block, child->used_variables);
    }
    from_items.push_back(block.from);

    result.conditions.insert(result.conditions.end(), block.conditions.begin(),
                             block.conditions.end());
    result.table_count += block.table_count;
    result.has_computed |= block.has_computed;
    result.has_work_table |= block.has_work_table;
    preceding_variables.insert(child->used_variables.begin(), child->used_variables.end());
  }
  if (has_fixed_order || std::ranges::none_of(loops, &JoinLoop::is_order_forced)) {
    std::ranges::sort(loops, {}, &JoinLoop::child_index);
  }
  for (const auto& [index, path, is_order_forced] : loops) {
    if (!result.from.empty() && !from_items[index].empty()) {
      // SQLite does not reorder a CROSS JOIN.
      const bool is_inner_loop =
          (is_order_forced && !has_fixed_order) || IsInnerLoop(*join.children[index]);
      result.from += is_inner_loop ? " CROSS JOIN " : ", ";
    }
    result.from += from_items[index];
  }
  AddConditions(conditions, &result.conditions);
  AddSamplingConditions(join, &result);
  return result;
}

SqlGenerator::Block SqlGenerator::BuildLeftJoin(const Relation& left, const Relation& right,
                                                ExpressionList conditions) {
  Block result = BuildLoop(left);
  if (result.from.empty()) result = Wrap(result, left.used_variables);
  const RelationPtr filtered = AddImpliedFilter(right, conditions, column_constants_);
  Block nullable = BuildJoinOperand(
      right, left.used_variables,
      NeedsTemporaryIndex(filtered ? *filtered : right, conditions, fixed_variables_), &conditions);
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
  // A filter that one side implies for the other holds only for the matched rows.
  const ColumnConstants outer_constants = column_constants_;
  const Block matched = BuildLeftJoin(left, right, join.conditions);
  column_constants_ = outer_constants;
  const std::string first = RenderSelect(matched, GetTexts(columns));

  Block unmatched = BuildOpen(right);
  unmatched.conditions.push_back(
      "NOT EXISTS " + RenderSubquery([&] {
        ExpressionList conditions = join.conditions;
        Block candidates = BuildJoinOperand(
            left, {}, NeedsTemporaryIndex(left, conditions, fixed_variables_), &conditions);
        AddConditions(conditions, &candidates.conditions);
        return RenderSelect(candidates, {});
      }));
  column_constants_ = outer_constants;
  for (const VariableId variable : left.used_variables) bindings_[variable] = {"NULL"};
  const std::string second = RenderSelect(unmatched, GetTexts(columns));
  return BindColumns(
      AddWithEntry(first + " UNION ALL " + second, columns.size(), "", "MATERIALIZED "), columns);
}

}  // namespace kintsugi::sql
