#include <fmt/format.h>

#include <algorithm>

#include "sql/generator/access_paths.h"
#include "sql/generator/sql_generator.h"
#include "sql/parser.h"

// Conditions, in the forms that SQLite 3.40 plans correctly. See journal/sqlite-planner.md.
namespace kintsugi::sql {
namespace {

bool IsRowMembership(const Expression& condition) {
  return condition.kind == Expression::Kind::kInSubquery && condition.arguments.size() > 1;
}

// Whether `membership` lists the distribution values of a global index's entries. The shard's own
// index ends with that column, so SQLite would search it for each pair of a key and such a value.
bool IsEntryMembership(const Expression& membership) {
  const auto defines_output = [&](const Relation& node) {
    return node.kind == Relation::Kind::kTable && node.table->is_entry_table() &&
           std::ranges::count(node.variables, membership.outputs[0]) != 0;
  };
  return ContainsRelation(*membership.relation, defines_output, /*enters_steps=*/true);
}

// Whether a subquery is reached through operands that never get COLLATE.
bool HasUncollatedSubquery(const ExpressionPtr& value) {
  if (types::GetTypeInfo(value->type.oid).storage_class == types::StorageClass::kText) return false;
  const bool is_call =
      value->kind == Expression::Kind::kCall || value->kind == Expression::Kind::kCast;
  return value->relation != nullptr ||
         (is_call && std::ranges::any_of(value->arguments, HasUncollatedSubquery));
}

}  // namespace

bool SqlGenerator::HasCorrelatedSubquery(const Expression& expression) const {
  return ContainsNode(expression, [&](const Expression& node) {
    if (node.relation != nullptr) return IsCorrelated(*node.relation);
    const auto binding = bindings_.find(node.kind == Expression::Kind::kVariable ? node.id : 0);
    return binding != bindings_.end() && binding->second.has_correlated_subquery;
  });
}

// SQLite copies the other conditions into each index search of an OR, which is wrong for a
// correlated subquery. It overlooks one that is below COLLATE, or in a merged subquery's column.
std::string ExposeSubquery(const std::string& sql) {
  return fmt::format("coalesce({}, (SELECT NULL))", sql);
}

void SqlGenerator::AddConditions(const ExpressionList& conditions,
                                 std::vector<std::string>* texts) {
  for (const ExpressionPtr& condition : conditions) {
    const bool was_in_condition = std::exchange(is_in_condition_, true);
    std::string sql = Render(environment_->SimplifyCondition(condition), Usage::kFilter);
    is_in_condition_ = was_in_condition;
    // SQLite would evaluate a volatile operand once, as the key of an index search.
    if (IsVolatile(*condition)) sql = fmt::format("CASE WHEN {} THEN 1 END", sql);
    if (sql.find("COLLATE") != std::string::npos && !HasUncollatedSubquery(condition) &&
        HasCorrelatedSubquery(*condition)) {
      sql = ExposeSubquery(fmt::format("CASE WHEN {} THEN 1 END", sql));
    }
    texts->push_back(std::move(sql));
  }
}

bool IsSamplingCondition(const Relation& relation, const Expression& condition) {
  return IsVolatile(condition) &&
         !Intersects(GetFreeVariables(condition), GetOutputVariables(relation));
}

// SQLite tests such a condition in the outermost loop of its SELECT, so that has only one.
void SqlGenerator::AddSamplingConditions(const Relation& relation, Block* block) {
  ExpressionList conditions = relation.conditions;
  std::erase_if(conditions, [&](const ExpressionPtr& condition) {
    return !IsSamplingCondition(relation, *condition);
  });
  if (conditions.empty()) return;
  if (!block->has_work_table) {
    block->is_volatile = true;
    if (block->scan == nullptr) *block = Wrap(*block, relation.used_variables);
    AddConditions(conditions, &block->conditions);
    block->is_volatile = true;
    return;
  }
  // A work table cannot be wrapped, so the condition reads a column of each table instead.
  std::vector<std::string> tests;
  for (const RelationPtr& child : relation.children) {
    if (child->used_variables.empty()) continue;
    const VariableId column = *child->used_variables.begin();
    tests.push_back(fmt::format("typeof({}) <> ''", GetTexts({column})[0]));
  }
  if (block->table_count > std::max<size_t>(tests.size(), 1)) {
    Fail(
        MakeUnsupportedError("a volatile condition of no column on this join of a recursive term"));
  }
  AddConditions(conditions, &tests);
  block->conditions.push_back(
      fmt::format("CASE WHEN {} THEN 1 END", JoinOperands(std::move(tests), "AND")));
}

std::string SqlGenerator::RenderInSubquery(const Expression& expression, Usage usage) {
  std::vector<std::string> left;
  for (const ExpressionPtr& argument : expression.arguments) {
    left.push_back(RenderCollated(argument));
  }
  const bool is_row = IsRowMembership(expression);
  const bool is_row_lookup = is_row && !IsCorrelated(*expression.relation);
  const auto is_repeatable = [this](const ExpressionPtr& item) {
    return !ContainsSubquery(*item) && !HasCorrelatedSubquery(*item);
  };
  if (is_row_lookup && usage != Usage::kFilter && !IsVolatile(expression) &&
      std::ranges::all_of(expression.arguments, is_repeatable)) {
    return RenderRowLookup(expression, left);
  }
  const std::string rows = RenderSubquery(*expression.relation, [&] {
    Block block = BuildSelect(*expression.relation, expression.outputs);
    // Without WHERE, SQLite probes an index of the table. It misses the NULLs of a descending
    // index, and confuses columns that the index has in another order.
    const bool may_probe_index =
        !is_row && (usage == Usage::kFilter || bindings_[expression.outputs[0]].is_not_null);
    if (block.conditions.empty() && !may_probe_index) block.conditions = {"1"};
    std::vector<std::string> texts = GetTexts(expression.outputs);
    texts[0] = RenderSetMember(texts[0], context_->GetVariable(expression.outputs[0]).type);
    return RenderSelect(block, texts);
  });
  const std::string sql = fmt::format("(({}) IN {})", fmt::join(left, ", "), rows);
  // Both keep SQLite from searching an index for each row of the subquery, which loses rows.
  if (is_row_lookup && usage == Usage::kFilter) return fmt::format("CASE WHEN {} THEN 1 END", sql);
  return is_row || IsEntryMembership(expression) ? fmt::format("(+{})", sql) : sql;
}

// To tell false from NULL, SQLite scans the whole set after each miss. For a row without NULLs,
// this scans only the members that have one.
std::string SqlGenerator::RenderRowLookup(const Expression& membership,
                                          const std::vector<std::string>& row) {
  const std::vector<VariableId>& outputs = membership.outputs;
  const std::string name = AddStatementEntry([&] {
    const std::string rows =
        RenderSubquery([&] { return RenderSelect(*membership.relation, outputs); });
    return AddWithEntry(rows.substr(1, rows.size() - 2), outputs.size(), "", "MATERIALIZED ");
  });
  std::vector<std::string> columns;
  std::vector<std::string> null_members;
  std::vector<std::string> null_fields;
  for (size_t i = 0; i < row.size(); ++i) {
    columns.push_back(fmt::format("{}.c{}", name, i + 1));
    null_members.push_back(columns[i] + " IS NULL");
    null_fields.push_back(fmt::format("({}) IS NULL", row[i]));
  }
  columns[0] = RenderSetMember(columns[0], context_->GetVariable(outputs[0]).type);
  return fmt::format("CASE WHEN {0} 1) THEN 1 WHEN {1} THEN {0} 1) ELSE {0} {2}) END",
                     fmt::format("({}) IN (SELECT {} FROM {} WHERE", fmt::join(row, ", "),
                                 fmt::join(columns, ", "), name),
                     JoinOperands(std::move(null_fields), "OR"),
                     JoinOperands(std::move(null_members), "OR"));
}

// Lets an index of `block` serve a row's IN: joins the distinct rows of the subquery.
void SqlGenerator::JoinSubqueryRows(const Expression& membership, Block* block) {
  const std::vector<VariableId>& outputs = membership.outputs;
  const std::string rows = RenderSubquery([&] {
    Block distinct = Wrap(Build(*membership.relation), {outputs.begin(), outputs.end()});
    std::vector<std::string> columns = GetTexts(outputs);
    std::vector<std::string> terms;
    for (size_t i = 0; i < columns.size(); ++i) {
      terms.push_back(AddCollation(columns[i], membership.arguments[i]->type.oid));
      columns[i] += fmt::format(" AS c{}", i + 1);
    }
    distinct.group_by = fmt::format("{}", fmt::join(terms, ", "));
    return RenderSelect(distinct, columns);
  });
  const std::string alias = fmt::format("r{}", ++name_count_);
  block->from += fmt::format(", {} AS {}", rows, alias);
  ++block->table_count;
  block->scan = nullptr;
  for (size_t i = 0; i < outputs.size(); ++i) {
    block->conditions.push_back(
        fmt::format("({} = {}.c{})", RenderCollated(membership.arguments[i]), alias, i + 1));
  }
}

SqlGenerator::Block SqlGenerator::BuildLockFilter(const Relation& filter) {
  Block block = Build(*filter.children[0]);
  if (!block.has_work_table) {
    block.is_volatile = true;
    block = Wrap(block, filter.children[0]->used_variables);
  }
  AddConditions(filter.conditions, &block.conditions);
  if (block.has_work_table) return block;
  // SQLite must not test the conditions of an enclosing query first.
  block.is_volatile = true;
  return Wrap(block, filter.used_variables);
}

SqlGenerator::Block SqlGenerator::BuildFilter(const Relation& filter) {
  if (filter.is_lock_filter) return BuildLockFilter(filter);
  column_constants_.merge(FindColumnConstants(filter));
  if (IsUniqueLookup(filter, fixed_variables_)) {
    const VariableSet& columns = filter.children[0]->used_variables;
    fixed_variables_.insert(columns.begin(), columns.end());
  } else if (!planned_relations_.contains(&filter)) {
    const RelationPtr filtered = AddImpliedFilter(filter, {}, column_constants_);
    const Relation& rows = filtered ? *filtered : filter;
    if (NeedsTemporaryIndex(rows, {}, fixed_variables_)) return BuildRepeatedSearch(rows);
  }
  const Relation& child = *filter.children[0];
  Block block = BuildOpen(child);
  if (child.kind == Relation::Kind::kTable) JoinSearchResults(filter, &block);
  for (const ExpressionPtr& condition : filter.conditions) {
    if (IsSamplingCondition(filter, *condition)) continue;
    const auto contains_subquery = [](const ExpressionPtr& item) {
      return ContainsSubquery(*item);
    };
    const auto is_searchable = [&](const ExpressionPtr& item) {
      return IsSearchable(filter, item) && !column_constants_.contains(GetHashedVariable(item));
    };
    if (IsRowMembership(*condition) && child.kind == Relation::Kind::kTable &&
        std::ranges::any_of(condition->arguments, is_searchable) && !IsCorrelated(filter) &&
        !IsCorrelated(*condition->relation) && !IsVolatile(*condition) &&
        std::ranges::none_of(condition->arguments, contains_subquery)) {
      JoinSubqueryRows(*condition, &block);
    } else {
      AddConditions({condition}, &block.conditions);
    }
  }
  AddSamplingConditions(filter, &block);
  return block;
}

}  // namespace kintsugi::sql
