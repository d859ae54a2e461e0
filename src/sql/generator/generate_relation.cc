#include <fmt/format.h>

#include <algorithm>

#include "sql/generator/access_paths.h"
#include "sql/generator/hoist_subqueries.h"
#include "sql/generator/sql_generator.h"
#include "sql/parser.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;

constexpr size_t kMaxRepeatedTextBytes = 200;
// SQLite merges subqueries by copying expressions, which can grow them exponentially.
constexpr uint64_t kMaxMergedWeight = 10'000;
// A full join generates each side twice, so nested ones grow exponentially.
constexpr size_t kMaxOperatorCount = 20'000;
constexpr size_t kMaxCompoundTermCount = 500;

// Returns the key of whose order `relation` needs only the first rows, or null.
ExpressionPtr FindLimitingKey(const Relation& relation) {
  if (relation.limit != nullptr && !relation.order_keys.empty())
    return relation.order_keys[0].expression;
  if (relation.kind != Kind::kAggregate || !relation.keys.empty() ||
      relation.definitions.size() != 1) {
    return nullptr;
  }
  const Expression& aggregate = *relation.definitions[0].expression;
  const types::Function* function = aggregate.call.function;
  const bool is_extreme =
      function != nullptr && (function->name == "min" || function->name == "max");
  return is_extreme ? aggregate.arguments[0] : nullptr;
}

bool MaySkipChildren(const Relation& relation) {
  return relation.limit != nullptr ||
         std::ranges::any_of(relation.conditions, [](const ExpressionPtr& condition) {
           return GetFreeVariables(*condition).empty();
         });
}

std::string_view GetSetOperator(const Relation& operation) {
  if (operation.kind == Kind::kIntersect) return " INTERSECT ";
  if (operation.kind == Kind::kExcept) return " EXCEPT ";
  return operation.keeps_duplicates ? " UNION ALL " : " UNION ";
}

// Returns the members of `values` at the positions of the used variables of `relation`.
template <typename T>
std::vector<T> SelectUsed(const Relation& relation, const std::vector<T>& values) {
  std::vector<T> used;
  for (size_t i = 0; i < values.size(); ++i) {
    if (relation.used_variables.contains(relation.variables[i])) used.push_back(values[i]);
  }
  return used;
}

// Returns the aggregate `call` with `condition` added to its FILTER.
ExpressionPtr AddFilter(const Expression& call, const ExpressionPtr& condition) {
  Expression filtered = call;
  const auto position = filtered.arguments.begin() + call.clauses.argument_count;
  if (std::exchange(filtered.clauses.has_filter, true)) {
    *position = MakeAnd({condition, *position});
  } else {
    filtered.arguments.insert(position, condition);
  }
  return MakeExpression(std::move(filtered));
}

// SQLite accepts a work table only in the FROM clause of the recursive term itself.
Status MakeNestedRecursionError() {
  return MakeUnsupportedError("a recursive term that groups, sorts or nests its reference");
}

bool ReadsOuterWorkTable(const Relation& relation) {
  return ContainsRelation(relation, [&](const Relation& node) {
    return node.kind == Kind::kWorkTable && GetFreeVariables(relation).contains(node.recursion_id);
  });
}

}  // namespace

void SqlGenerator::Fail(const Status& status) {
  if (status_.ok()) status_ = status;
}

Result<std::string> SqlGenerator::Finish(std::string sql) const {
  RETURN_IF_ERROR(status_);
  return sql;
}

std::vector<std::string> SqlGenerator::GetTexts(const std::vector<VariableId>& variables) {
  std::vector<std::string> texts;
  for (const VariableId variable : variables) {
    const auto binding = bindings_.find(variable);
    if (binding == bindings_.end())
      Fail(MakeError(sqlstate::kInternalError, "variable {} is not in scope", variable));
    texts.push_back(binding == bindings_.end() ? "NULL" : binding->second.sql);
  }
  return texts;
}

std::string SqlGenerator::RenderSelect(const Block& block,
                                       const std::vector<std::string>& columns) {
  std::string sql = fmt::format("SELECT {}", fmt::join(columns, ", "));
  if (columns.empty()) sql += block.is_grouped ? "count(*)" : "NULL";
  if (!block.from.empty()) sql += " FROM " + block.from;
  if (!block.conditions.empty()) sql += " WHERE " + JoinOperands(block.conditions, "AND");
  if (!block.group_by.empty()) sql += " GROUP BY " + block.group_by;
  if (!block.order_by.empty()) sql += " ORDER BY " + block.order_by;
  if (!block.limit.empty()) sql += " LIMIT " + block.limit;
  return sql;
}

SqlGenerator::Block SqlGenerator::BuildSelect(const Relation& relation,
                                              const std::vector<VariableId>& columns) {
  const Block block = Build(relation);
  const VariableSet distinct(columns.begin(), columns.end());
  return block.is_volatile && distinct.size() < columns.size() ? Wrap(block, distinct) : block;
}

std::string SqlGenerator::RenderSelect(const Relation& relation,
                                       const std::vector<VariableId>& columns) {
  const Block block = BuildSelect(relation, columns);
  return RenderSelect(block, GetTexts(columns));
}

std::string SqlGenerator::RenderWithClause() const {
  if (with_entries_.back().empty()) return "";
  return fmt::format("WITH {} ", fmt::join(with_entries_.back(), ", "));
}

std::string SqlGenerator::RenderSubquery(const std::function<std::string()>& render_select) {
  std::map<VariableId, Binding> outer_bindings = bindings_;
  with_entries_.emplace_back();
  ++conditional_depth_;
  const std::string select = render_select();
  --conditional_depth_;
  std::string sql = fmt::format("({}{})", RenderWithClause(), select);
  with_entries_.pop_back();
  bindings_ = std::move(outer_bindings);
  return sql;
}

// SQLite runs a subquery once unless its text reads an outer column. The text may lack the unused
// ones, and SQLite removes those in `column IS NULL` if they are declared NOT NULL.
std::string SqlGenerator::RenderSubquery(const Relation& rows,
                                         const std::function<std::string()>& render_select) {
  std::vector<std::string> tests;
  for (const VariableId outer : IsVolatile(rows) ? GetFreeVariables(rows) : VariableSet()) {
    const auto binding = bindings_.find(outer);
    if (binding != bindings_.end())
      tests.push_back(fmt::format("(typeof({}) <> '')", binding->second.sql));
  }
  std::string outer_test =
      std::exchange(correlation_test_, tests.empty() ? "" : JoinOperands(std::move(tests), "AND"));
  std::string sql = RenderSubquery(render_select);
  correlation_test_ = std::move(outer_test);
  return sql;
}

std::string SqlGenerator::AddWithEntry(const std::string& select, size_t column_count,
                                       std::string name, std::string_view materialization) {
  if (name.empty()) name = fmt::format("w{}", ++name_count_);
  std::string columns = "c1";
  for (size_t i = 2; i <= column_count; ++i) columns += fmt::format(", c{}", i);
  with_entries_.back().push_back(
      fmt::format("{}({}) AS {}({})", name, columns, materialization, select));
  return name;
}

std::string SqlGenerator::AddStatementEntry(const std::function<std::string()>& add_entry) {
  std::vector<std::vector<std::string>> inner(with_entries_.begin() + 1, with_entries_.end());
  with_entries_.resize(1);
  std::string test = std::exchange(correlation_test_, "");
  std::string name = add_entry();
  correlation_test_ = std::move(test);
  with_entries_.insert(with_entries_.end(), inner.begin(), inner.end());
  return name;
}

SqlGenerator::Block SqlGenerator::BindColumns(const std::string& table,
                                              const std::vector<VariableId>& columns) {
  const std::string alias = fmt::format("r{}", ++name_count_);
  for (size_t i = 0; i < columns.size(); ++i) {
    bindings_[columns[i]] = {fmt::format("{}.c{}", alias, i + 1)};
  }
  return {.from = fmt::format("{} AS {}", table, alias), .table_count = 1};
}

void SqlGenerator::AddFence(std::string* limit) {
  if (limit->empty()) *limit = "-1";
  if (limit->find(" OFFSET ") == std::string::npos) *limit += " OFFSET 0";
}

SqlGenerator::Block SqlGenerator::Wrap(const Block& block, const VariableSet& variables) {
  if (block.has_work_table) Fail(MakeNestedRecursionError());
  const std::vector<VariableId> columns(variables.begin(), variables.end());
  Block inner = block;
  // A merged expression is evaluated at each of its uses.
  if (block.is_volatile || block.KeepsFirstRows()) AddFence(&inner.limit);
  const std::string select = RenderSelect(inner, GetTexts(columns));
  std::vector<Binding> inner_bindings;
  inner_bindings.reserve(columns.size());
  for (const VariableId column : columns) inner_bindings.push_back(bindings_[column]);
  Block scan = BindColumns(AddWithEntry(select, columns.size()), columns);
  for (size_t i = 0; i < columns.size() && !block.is_volatile && !block.is_closed; ++i) {
    Binding& binding = bindings_[columns[i]];
    binding.weight = inner_bindings[i].weight;
    binding.has_correlated_subquery = inner_bindings[i].has_correlated_subquery;
    if (binding.has_correlated_subquery) binding.sql = ExposeSubquery(binding.sql);
  }
  return scan;
}

SqlGenerator::Block SqlGenerator::BuildOpen(const Relation& relation) {
  Block block = Build(relation);
  const bool needs_wrap = block.is_closed || block.IsOrdered() || block.is_volatile ||
                          (block.is_expensive && !block.has_work_table);
  return needs_wrap ? Wrap(block, relation.used_variables) : block;
}

SqlGenerator::Block SqlGenerator::BuildScan(const Relation& scan) {
  const catalog::Table& table = *scan.table;
  environment_->AddScan(scan);
  const bool is_target = write_ != nullptr && write_->target_variables == scan.variables;
  const std::string name = table.kind() == catalog::TABLE_REFERENCE && !is_target
                               ? RenderRowSet(table.id(), table.last_column_id())
                               : catalog::GetPhysicalTableName(table.id());
  const std::string alias = fmt::format("r{}", ++name_count_);
  for (size_t i = 0; i < scan.variables.size(); ++i) {
    if (!scan.used_variables.contains(scan.variables[i])) continue;
    bindings_[scan.variables[i]] = {fmt::format("{}.{}", alias, GetPhysicalName(table, i)),
                                    !IsNullable(table, i), &scan};
  }
  Block block{.from = fmt::format("{} AS {}", name, alias), .table_count = 1, .scan = &scan};
  if (checks_work_ && table.kind() != catalog::TABLE_REFERENCE) {
    block.conditions.emplace_back("kintsugi_check_work()");
  }
  if (scan.used_variables.contains(restricted_key_)) {
    block.conditions.push_back(
        fmt::format("{} IN (SELECT {} FROM {})", bindings_[restricted_key_].sql,
                    RenderSetMember("c1", {context_->GetVariable(restricted_key_).type.oid}),
                    RenderRowSet(fmt::format("-{}", key_input_number_), 1)));
  }
  return block;
}

SqlGenerator::Block SqlGenerator::BuildInput(const Relation& relation) {
  const Result<SqlEnvironment::Input> input = conditional_depth_ > 0
                                                  ? environment_->AddConditionalInput(relation)
                                                  : environment_->AddInput(relation);
  Fail(input.status());
  if (!input.ok()) return {};
  const std::string number =
      RenderErrorGuard(fmt::format("-{}", input->number), input->error_parameter);
  return BindColumns(RenderRowSet(number, input->columns.size()), input->columns);
}

void SqlGenerator::AddComputed(VariableId variable, const ExpressionPtr& expression, Block* block) {
  Binding binding{Render(expression)};
  // If SQLite 3.40 merges a subquery into a LEFT JOIN, a result that is an outer query's column is
  // not NULL in unmatched rows. It is right for any other expression.
  if (with_entries_.size() > 1 && binding.sql.find_first_of("('?") == std::string::npos &&
      !GetFreeVariables(*expression).empty()) {
    binding.sql = fmt::format("(+{})", binding.sql);
  }
  // On the NULL side of an outer join, SQLite 3.40 overwrites the cached result of a subquery with
  // NULL for all later rows. The call makes it overwrite a copy.
  if (ContainsSubquery(*expression)) binding.sql = fmt::format("coalesce({}, NULL)", binding.sql);
  binding.has_correlated_subquery = HasCorrelatedSubquery(*expression);
  block->has_computed = true;
  block->is_expensive |=
      binding.sql.size() > kMaxRepeatedTextBytes || ContainsSubquery(*expression);
  for (const VariableId read : GetFreeVariables(*expression)) {
    binding.weight = std::max(binding.weight, bindings_[read].weight);
  }
  // An upper bound: every node is a reference to the heaviest variable.
  binding.weight = std::min(binding.weight * expression->weight, kMaxMergedWeight);
  block->is_volatile |= IsVolatile(*expression) || binding.weight == kMaxMergedWeight;
  bindings_[variable] = std::move(binding);
}

SqlGenerator::Block SqlGenerator::BuildValues(const Relation& values) {
  const std::vector<VariableId> columns = SelectUsed(values, values.variables);
  if (values.rows.size() == 1) {
    Block block;
    const ExpressionList row = SelectUsed(values, values.rows[0]);
    for (size_t i = 0; i < columns.size(); ++i) AddComputed(columns[i], row[i], &block);
    return block;
  }
  std::vector<std::string> rows;
  for (const ExpressionList& row : values.rows) {
    std::vector<std::string> texts = RenderList(SelectUsed(values, row));
    if (rows.empty() && !texts.empty() && !correlation_test_.empty() && IsVolatile(values))
      texts[0] = fmt::format("CASE WHEN {} THEN {} END", correlation_test_, texts[0]);
    rows.push_back(texts.empty() ? "(NULL)" : fmt::format("({})", fmt::join(texts, ", ")));
  }
  return BindColumns(AddWithEntry(fmt::format("VALUES {}", fmt::join(rows, ", ")), columns.size(),
                                  "", "MATERIALIZED "),
                     columns);
}

SqlGenerator::Block SqlGenerator::BuildCommonTable(const Relation& reference) {
  const CommonTable& table = *reference.common_table;
  if (!work_table_names_.empty() && ReadsOuterWorkTable(*table.body))
    Fail(MakeNestedRecursionError());
  std::vector<VariableId> outputs;
  std::vector<VariableId> columns;
  for (size_t i = 0; i < table.outputs.size(); ++i) {
    if (!table.body->used_variables.contains(table.outputs[i])) continue;
    outputs.push_back(table.outputs[i]);
    columns.push_back(reference.variables[i]);
  }
  const auto add_entry = [&] {
    Block block = BuildSelect(*table.body, outputs);
    if (block.KeepsFirstRows() || (IsMaterialized(table) && !environment_->IsInput(*table.body)))
      AddFence(&block.limit);
    return AddWithEntry(RenderSelect(block, GetTexts(outputs)), outputs.size(), "",
                        table.is_streamed ? "" : "MATERIALIZED ");
  };
  if (IsCorrelated(*table.body)) return BindColumns(add_entry(), columns);
  std::string& name = common_table_names_[&table];
  if (name.empty()) name = AddStatementEntry(add_entry);
  return BindColumns(name, columns);
}

SqlGenerator::Block SqlGenerator::BuildCompute(const Relation& compute) {
  const Relation& child = *compute.children[0];
  Block block = Build(child);
  const VariableSet& child_variables = child.used_variables;
  bool reads_child = false;
  bool is_used = false;
  bool may_fail = false;
  for (const Definition& definition : compute.definitions) {
    if (!compute.used_variables.contains(definition.variable)) continue;
    is_used = true;
    may_fail |= definition.expression->depth > 1;
    reads_child |= Intersects(GetFreeVariables(*definition.expression), child_variables);
  }
  const bool repeats_cost = block.is_volatile || (block.is_expensive && !block.has_work_table);
  // SQLite evaluates a select list before it sorts, also for the rows that no parent reads.
  const bool follows_sort = may_fail && !block.order_by.empty();
  if (follows_sort) AddFence(&block.limit);
  if ((is_used && block.is_closed) || (reads_child && repeats_cost) || follows_sort) {
    block = Wrap(block, child_variables);
  }
  for (const Definition& definition : compute.definitions) {
    if (!compute.used_variables.contains(definition.variable)) continue;
    const Expression& value = *definition.expression;
    if (value.kind == Expression::Kind::kVariable && child_variables.contains(value.id)) {
      bindings_[definition.variable] = bindings_[value.id];
    } else {
      AddComputed(definition.variable, definition.expression, &block);
    }
  }
  return block;
}

// Builds an aggregation or a window relation.
SqlGenerator::Block SqlGenerator::BuildAggregation(const Relation& relation) {
  const Relation& child = *relation.children[0];
  Block block = BuildOpen(child);
  // SQLite assigns an aggregate whose text names only outer columns to the outer query.
  bool needs_wrap = (block.has_computed && with_entries_.size() > 1) || block.has_work_table;
  VariableSet inputs = child.used_variables;
  std::vector<Definition> keys = relation.keys;
  for (Definition& key : keys) {
    // SQLite does not resolve an outer query's columns in GROUP BY.
    if (Includes(inputs, GetFreeVariables(*key.expression))) continue;
    const VariableId input = context_->AddVariable(key.expression->type);
    AddComputed(input, key.expression, &block);
    key.expression = context_->MakeReference(input);
    inputs.insert(input);
    needs_wrap = true;
  }
  // Constant folding and unused columns may leave a call no column of this query. A FILTER on a
  // column that is always true gives it one.
  std::vector<Definition> calls = relation.definitions;
  VariableId true_column = 0;
  for (Definition& call : calls) {
    if (call.expression->kind != Expression::Kind::kAggregate ||
        !relation.used_variables.contains(call.variable) ||
        Includes(inputs, GetFreeVariables(*call.expression))) {
      continue;
    }
    if (true_column == 0) {
      true_column = context_->AddVariable(types::oid::kBool);
      AddComputed(true_column, MakeBoolean(true), &block);
      inputs.insert(true_column);
      needs_wrap = true;
    }
    call.expression = AddFilter(*call.expression, context_->MakeReference(true_column));
  }
  if (needs_wrap) block = Wrap(block, inputs);
  std::vector<std::pair<VariableId, Binding>> results;
  std::vector<std::string> terms;
  for (size_t i = 0; i < relation.keys.size(); ++i) {
    const Definition& key = keys[i];
    const std::string sql = Render(key.expression);
    results.emplace_back(key.variable, Binding{sql});
    if (i + relation.dependent_key_count >= relation.keys.size()) continue;
    terms.push_back(AddCollation(AvoidColumnPosition(sql), key.expression->type.oid));
  }
  for (const Definition& call : calls) {
    if (!relation.used_variables.contains(call.variable)) continue;
    results.emplace_back(call.variable, Binding{RenderAggregate(*call.expression)});
  }
  for (auto& result : results) bindings_[result.first] = std::move(result.second);
  block.group_by = fmt::format("{}", fmt::join(terms, ", "));
  block.is_grouped = relation.kind == Kind::kAggregate;
  block.is_closed = true;
  return block;
}

SqlGenerator::Block SqlGenerator::BuildSetOperation(const Relation& operation) {
  if (operation.children.size() > kMaxCompoundTermCount) {
    Fail(MakeError(sqlstate::kStatementTooComplex, "a UNION can have at most {} queries",
                   kMaxCompoundTermCount));
  }
  const std::string name = fmt::format("w{}", ++name_count_);
  if (!work_table_names_.empty() && ReadsOuterWorkTable(operation))
    Fail(MakeNestedRecursionError());
  if (operation.kind == Kind::kRecursiveUnion) work_table_names_[operation.recursion_id] = name;
  const std::vector<VariableId> columns = SelectUsed(operation, operation.variables);
  const bool needs_second_column = columns.size() == 1 && !operation.keeps_duplicates &&
                                   MayDamageTemporaryIndex(context_->GetVariable(columns[0]).type);
  std::vector<std::string> selects;
  VariableSet subquery_columns;
  for (size_t i = 0; i < operation.children.size(); ++i) {
    const Relation& child = *operation.children[i];
    Block block = Build(child);
    if (block.IsOrdered() || (block.is_volatile && !block.has_work_table)) {
      block = Wrap(block, child.used_variables);
    }
    const std::vector<VariableId> outputs = SelectUsed(operation, operation.child_outputs[i]);
    std::vector<std::string> texts = GetTexts(outputs);
    for (size_t j = 0; j < outputs.size(); ++j) {
      if (bindings_[outputs[j]].has_correlated_subquery) subquery_columns.insert(columns[j]);
    }
    for (size_t j = 0; j < texts.size() && !operation.keeps_duplicates; ++j) {
      texts[j] = AddCollation(texts[j], context_->GetVariable(columns[j]).type.oid);
    }
    if (needs_second_column) texts.emplace_back("0");
    selects.push_back(RenderSelect(block, texts));
  }
  const std::string select = fmt::format("{}", fmt::join(selects, GetSetOperator(operation)));
  Block scan =
      BindColumns(AddWithEntry(select, columns.size() + needs_second_column, name), columns);
  for (const VariableId column : subquery_columns) {
    bindings_[column] = {.sql = ExposeSubquery(bindings_[column].sql),
                         .has_correlated_subquery = true};
  }
  return scan;
}

SqlGenerator::Block SqlGenerator::Build(const Relation& relation) {
  if (++operator_count_ > kMaxOperatorCount) {
    Fail(MakeError(sqlstate::kStatementTooComplex, "statement has more than {} operators",
                   kMaxOperatorCount));
  }
  if (!status_.ok()) return {};
  if (environment_->IsInput(relation)) return BuildInput(relation);
  if (const ExpressionPtr key = FindLimitingKey(relation)) {
    // Such a scan stops at its first matches, where a temporary index would return all.
    planned_relations_.insert(FindOrderedScan(*relation.children[0], key));
  }
  const size_t outer_depth = conditional_depth_;
  if (MaySkipChildren(relation)) ++conditional_depth_;
  Block block = BuildOperator(relation);
  conditional_depth_ = outer_depth;
  if (!correlation_test_.empty() && std::ranges::count(block.conditions, correlation_test_) == 0 &&
      IsVolatile(relation)) {
    block.conditions.push_back(correlation_test_);
  }
  return block;
}

SqlGenerator::Block SqlGenerator::BuildOperator(const Relation& relation) {
  switch (relation.kind) {
    case Kind::kTable:
      return BuildScan(relation);
    case Kind::kValues:
      return BuildValues(relation);
    case Kind::kFunction: {
      const Expression& call = *relation.function;
      Block block =
          BindColumns(types::RenderCall(call.call, RenderList(call.arguments)), relation.variables);
      Binding& ordinality = bindings_[relation.variables.back()];
      ordinality.sql = ordinality.sql.substr(0, ordinality.sql.find('.')) + ".ordinality";
      return block;
    }
    case Kind::kCommonTable:
      return BuildCommonTable(relation);
    case Kind::kWorkTable: {
      Block block = BindColumns(work_table_names_.at(relation.recursion_id), relation.variables);
      block.has_work_table = true;
      return block;
    }
    case Kind::kFilter:
      return BuildFilter(relation);
    case Kind::kCompute:
      return BuildCompute(relation);
    case Kind::kWindow:
    case Kind::kAggregate:
      return ShouldAggregateByHash(relation) ? BuildHashAggregation(relation)
                                             : BuildAggregation(relation);
    case Kind::kOrder:
      return BuildOrder(relation);
    case Kind::kInnerJoin:
      return BuildInnerJoin(relation);
    case Kind::kLeftJoin:
      return BuildLeftJoin(*relation.children[0], *relation.children[1], relation.conditions);
    case Kind::kFullJoin:
      return BuildFullJoin(relation);
    default:
      return BuildSetOperation(relation);
  }
}

Result<std::string> SqlGenerator::GenerateQuery(const Relation& relation,
                                                const std::vector<VariableId>& columns) {
  root_ = &relation;
  const std::string select = RenderSelect(relation, columns);
  return Finish(HoistDeepSubqueries(RenderWithClause() + select, name_count_));
}

}  // namespace kintsugi::sql
