#include <fmt/format.h>

#include <algorithm>

#include "common/work_meter.h"
#include "sql/generator/added_columns.h"
#include "sql/generator/sql_generator.h"
#include "sql/tree/table_layout.h"
#include "types/index_functions.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;

constexpr size_t kMaxOperandsPerLevel = 64;
constexpr size_t kMaxNestedCallCount = 6;
constexpr size_t kMaxRepeatedConditionBytes = 1 << 20;

// An explicit COLLATE inside an expression becomes the collation of the whole expression, and of a
// subquery's column. This restores that of the expression's own type.
std::string RestoreCollation(std::string sql, types::Oid type) {
  const types::TypeInfo& info = types::GetTypeInfo(type);
  if (info.storage_class != types::StorageClass::kText ||
      sql.find("COLLATE") == std::string::npos) {
    return sql;
  }
  return fmt::format("({} COLLATE {})", sql, info.collation.empty() ? "BINARY" : info.collation);
}

bool CanFail(const ExpressionPtr& expression) {
  return ContainsNode(*expression, [](const Expression& node) {
    return (node.kind == Kind::kCall && node.call.function->comparison.empty()) ||
           node.kind == Kind::kCast || node.relation != nullptr;
  });
}

// Returns the AND or OR of `operands` as a value. It evaluates each at most once, and none after
// the first that decides the result.
std::string RenderLazyValue(std::span<const std::string> operands, bool is_and) {
  if (operands.size() == 1) return operands[0];
  const size_t first_count = (operands.size() + 1) / 2;
  return fmt::format("CASE {0} WHEN {2} THEN {2} WHEN {3} THEN {1} ELSE (NULL {4} {1}) END",
                     RenderLazyValue(operands.first(first_count), is_and),
                     RenderLazyValue(operands.subspan(first_count), is_and), is_and ? 0 : 1,
                     is_and ? 1 : 0, is_and ? "AND" : "OR");
}

bool IsChainLink(const Expression& expression) {
  return expression.kind == Kind::kCall && expression.arguments.size() == 2 &&
         expression.call.function->is_operator && expression.call.function->comparison.empty();
}

std::string RenderFrameBound(int options, int preceding, int following, int64_t offset) {
  if ((options & (preceding | following)) == 0) return "CURRENT ROW";
  return fmt::format("{} {}", offset, (options & preceding) != 0 ? "PRECEDING" : "FOLLOWING");
}

std::string RenderFrame(const CallClauses& clauses) {
  using namespace frame_option;  // NOLINT(google-build-using-namespace)
  const int options = clauses.frame_options;
  if (options == 0) return "";
  std::string_view unit = (options & kRows) != 0 ? "ROWS" : "GROUPS";
  if ((options & kRange) != 0) unit = "RANGE";
  std::string sql = fmt::format(" {} BETWEEN {} AND {}", unit,
                                (options & kStartUnboundedPreceding) != 0
                                    ? "UNBOUNDED PRECEDING"
                                    : RenderFrameBound(options, kStartOffsetPreceding,
                                                       kStartOffsetFollowing, clauses.start_offset),
                                (options & kEndUnboundedFollowing) != 0
                                    ? "UNBOUNDED FOLLOWING"
                                    : RenderFrameBound(options, kEndOffsetPreceding,
                                                       kEndOffsetFollowing, clauses.end_offset));
  if ((options & kExcludeCurrentRow) != 0) sql += " EXCLUDE CURRENT ROW";
  if ((options & kExcludeGroup) != 0) sql += " EXCLUDE GROUP";
  if ((options & kExcludeTies) != 0) sql += " EXCLUDE TIES";
  return sql;
}

bool IsUsedInIndex(const catalog::Table& table, uint32_t column_id, bool is_predicate) {
  const auto uses_column = [&](const catalog::Expression& expression) {
    const auto& ids = expression.column_ids();
    return std::find(ids.begin(), ids.end(), column_id) != ids.end();
  };
  for (const catalog::Index& index : table.indexes()) {
    if (is_predicate && uses_column(index.predicate())) return true;
    for (const catalog::IndexKey& key : index.keys()) {
      if (!is_predicate && uses_column(key.expression())) return true;
    }
  }
  return false;
}

}  // namespace

std::string AddCollation(const std::string& sql, types::Oid type) {
  const std::string_view collation = types::GetCollation(type);
  return collation.empty() ? sql : fmt::format("{} COLLATE {}", sql, collation);
}

std::string JoinOperands(std::vector<std::string> operands, std::string_view keyword) {
  if (operands.empty()) return "1";
  const std::string separator = fmt::format(" {} ", keyword);
  while (operands.size() > kMaxOperandsPerLevel) {
    std::vector<std::string> groups;
    for (size_t start = 0; start < operands.size(); start += kMaxOperandsPerLevel) {
      const size_t end = std::min(operands.size(), start + kMaxOperandsPerLevel);
      groups.push_back(fmt::format(
          "({})", fmt::join(operands.begin() + start, operands.begin() + end, separator)));
    }
    operands = std::move(groups);
  }
  return fmt::format("{}", fmt::join(operands, separator));
}

std::string RenderRaise(std::string_view sqlstate, std::string_view message) {
  return fmt::format("kintsugi_raise({}, {})",
                     types::RenderLiteral(types::ValueView::Text(sqlstate)),
                     types::RenderLiteral(types::ValueView::Text(message)));
}

std::string RenderErrorGuard(const std::string& sql, size_t error_parameter) {
  if (error_parameter == 0) return sql;
  return fmt::format("CASE WHEN ?{0} IS NULL THEN {3} ELSE kintsugi_raise(?{0}, ?{1}, ?{2}) END",
                     error_parameter, error_parameter + 1, error_parameter + 2, sql);
}

std::string AvoidColumnPosition(const std::string& sql) {
  return sql.find_first_not_of("()+-0123456789 ") == std::string::npos ? "NULL" : sql;
}

// SQLite uses a partial or expression index only if the query has the same literals as the index.
// So in a condition they are inlined if they may be part of an index's predicate or key.
bool SqlGenerator::MayMatchIndexDefinition(const Expression& expression) const {
  if (!is_in_condition_ || inlines_literals_ ||
      (expression.kind != Kind::kCall && expression.kind != Kind::kIn))
    return false;
  const bool is_predicate =
      expression.kind == Kind::kIn || !expression.call.function->comparison.empty();
  return !ContainsSubquery(expression) && ContainsNode(expression, [&](const Expression& node) {
    const auto binding = bindings_.find(node.kind == Kind::kVariable ? node.id : 0);
    return binding != bindings_.end() && binding->second.scan != nullptr &&
           IsUsedInIndex(*binding->second.scan->table, context_->GetVariable(node.id).column_id,
                         is_predicate);
  });
}

// Only the columns of a shard's own tables declare their type's collation.
bool SqlGenerator::LacksCollation(const Expression& operand) const {
  if (operand.kind == Kind::kCast) return LacksCollation(*operand.arguments[0]);
  const auto binding = bindings_.find(operand.kind == Kind::kVariable ? operand.id : 0);
  if (environment_ == nullptr || binding == bindings_.end()) return false;
  const Relation* scan = binding->second.scan;
  return scan == nullptr || scan->table->kind() == catalog::TABLE_REFERENCE;
}

std::vector<std::string> SqlGenerator::RenderList(const ExpressionList& expressions, size_t first) {
  std::vector<std::string> texts;
  for (size_t i = first; i < expressions.size(); ++i) texts.push_back(Render(expressions[i]));
  return texts;
}

std::string SqlGenerator::RenderCollated(const ExpressionPtr& expression) {
  return AddCollation(Render(expression), expression->type.oid);
}

std::string SqlGenerator::HideAddedColumn(const Expression& key, const std::string& sql) {
  const VariableSet variables = GetFreeVariables(key);
  if (root_ == nullptr || variables.size() != 1 || sql.find('(') != std::string::npos) return sql;
  // Without a scan it is a subquery's column, which SQLite may merge with any table's.
  const Relation* scan = bindings_[*variables.begin()].scan;
  if (scan != nullptr && !MayFollowShortRecord(*scan, *variables.begin())) return sql;
  if (!may_search_key_list_) may_search_key_list_ = MaySearchKeyList(*root_);
  return *may_search_key_list_ || restricted_key_ != 0 ? fmt::format("(+{})", sql) : sql;
}

std::string SqlGenerator::RenderSortTerm(const ExpressionPtr& expression, SortOrder order) {
  std::string sql = AvoidColumnPosition(Render(expression));
  // SQLite sorts NULL lowest, and uses an index best in that order.
  const bool is_not_null =
      expression->kind == Kind::kVariable && bindings_[expression->id].is_not_null;
  const bool moves_nulls = !is_not_null && order.are_nulls_first == order.is_descending;
  sql = AddCollation(moves_nulls ? HideAddedColumn(*expression, sql) : sql, expression->type.oid);
  if (order.is_descending) sql += " DESC";
  if (!moves_nulls) return sql;
  return sql + (order.are_nulls_first ? " NULLS FIRST" : " NULLS LAST");
}

std::string SqlGenerator::RenderParameter(const ExpressionPtr& expression) {
  const Result<size_t> number = environment_->AddParameter(expression);
  Fail(number.status());
  if (!number.ok()) return "NULL";
  return RenderErrorGuard(fmt::format("?{}", *number),
                          environment_->AddErrorParameters(expression));
}

std::string SqlGenerator::RenderCast(const Expression& cast) {
  const ExpressionPtr& argument = cast.arguments[0];
  const std::string operand = Render(argument);
  // Without a modifier the context changes nothing, and equal casts should have equal text.
  const std::string sql =
      types::RenderCast(operand, argument->type, cast.type,
                        cast.type.typmod < 0 ? types::CoercionContext::kImplicit : cast.coercion,
                        is_index_definition_);
  // SQLite's planner confuses the comparisons of one column under two collations.
  const bool changes_only_collation =
      environment_ != nullptr && sql == operand &&
      types::GetCollation(argument->type.oid) != types::GetCollation(cast.type.oid);
  return changes_only_collation ? fmt::format("(+{})", sql) : sql;
}

// An index or check on an ordinary JSON path keeps its text, so that an upgrade leaves it alone.
types::ResolvedCall SqlGenerator::SelectRevision(const Expression& call) {
  if (!(root_ == nullptr || inlines_literals_) || !types::TakesJsonPath(*call.call.function)) {
    return call.call;
  }
  std::vector<types::ValueView> path;
  for (const ExpressionPtr& argument : call.arguments) {
    if (argument->type.oid == types::oid::kJson || argument->type.oid == types::oid::kJsonb)
      continue;
    if (argument->kind != Kind::kConstant) return call.call;
    path.push_back(context_->ReadConstant(*argument));
  }
  return types::SelectPathRevision(call.call, path);
}

std::string SqlGenerator::RenderCall(const ExpressionPtr& expression) {
  // An index keeps the zone's rules as of its creation. A condition matches it only while this
  // machine has the same ones.
  if ((is_index_definition_ || inlines_literals_) &&
      types::TakesZoneName(*expression->call.function) &&
      expression->arguments[0]->kind == Kind::kConstant) {
    const types::ValueView zone_name = context_->ReadConstant(*expression->arguments[0]);
    const std::vector<std::string> arguments = RenderList(expression->arguments);
    return types::RenderCallWithZoneRules(*expression->call.function, zone_name.bytes(),
                                          arguments[1])
        .value_or(types::RenderCall(expression->call, arguments));
  }
  const auto is_rounded = [&](const Expression& call) {
    return is_index_definition_ && types::IsMachineDependent(*call.call.function);
  };
  if (is_rounded(*expression)) {
    return types::RenderCorrectlyRoundedCall(*expression->call.function,
                                             RenderList(expression->arguments));
  }
  std::vector<const Expression*> links;
  for (const Expression* link = expression.get(); IsChainLink(*link) && !is_rounded(*link);
       link = link->arguments[0].get()) {
    links.push_back(link);
  }
  if (links.size() <= kMaxNestedCallCount) {
    std::vector<std::string> operands = RenderList(expression->arguments);
    // SQLite turns `x = column OR y = column` into an IN that has only the column's collation.
    if (IsNativeEquality(*expression) && LacksCollation(*expression->arguments[1])) {
      operands[1] = AddCollation(operands[1], expression->arguments[1]->type.oid);
    }
    return types::RenderCall(SelectRevision(*expression), operands);
  }
  std::vector<types::ResolvedCall> calls;
  std::vector<std::string> operands = {Render(links.back()->arguments[0])};
  for (auto link = links.rbegin(); link != links.rend(); ++link) {
    calls.push_back((*link)->call);
    operands.push_back(Render((*link)->arguments[1]));
  }
  return types::RenderCallChain(calls, operands);
}

std::string SqlGenerator::RenderLogical(const ExpressionPtr& expression, Usage usage) {
  const ExpressionList& arguments = expression->arguments;
  std::vector<std::string> operands;
  // For a value SQLite evaluates every operand, but `x <> 0 AND 1 / x > 0` must not fail.
  const bool is_lazy =
      usage == Usage::kValue && std::any_of(arguments.begin() + 1, arguments.end(), CanFail);
  // That form evaluates the operands twice.
  const bool needs_jump = is_lazy && !IsVolatile(*expression);
  for (const ExpressionPtr& argument : arguments) {
    operands.push_back(Render(argument, needs_jump ? Usage::kJump : usage));
    // SQLite's parser turns `0 AND x` into 0, which is a column's position in ORDER BY.
    if (operands.back() == "0") operands.back() = "(+0)";
  }
  const bool is_and = expression->kind == Kind::kAnd;
  std::string sql = fmt::format("({})", JoinOperands(operands, is_and ? "AND" : "OR"));
  if (!is_lazy) return sql;
  // RenderLazyValue repeats an operand at most as often as there are operands.
  if (sql.size() * (needs_jump ? 1 : operands.size()) > kMaxRepeatedConditionBytes) {
    Fail(MakeError(sqlstate::kStatementTooComplex, "boolean expression is too large"));
    return "NULL";
  }
  if (!needs_jump) return RenderLazyValue(operands, is_and);
  return fmt::format("CASE WHEN {0} THEN 1 WHEN NOT {0} THEN 0 END", sql);
}

std::string SqlGenerator::RenderCase(const Expression& expression) {
  const ExpressionList& arguments = expression.arguments;
  const bool has_operand = expression.kind == Kind::kSimpleCase;
  std::string sql = has_operand ? "CASE " + RenderCollated(arguments[0]) : "CASE";
  for (size_t i = has_operand ? 1 : 0; i + 1 < arguments.size(); i += 2) {
    sql += " WHEN " + Render(arguments[i], has_operand ? Usage::kValue : Usage::kFilter);
    sql += " THEN " + Render(arguments[i + 1]);
  }
  return fmt::format("{} ELSE {} END", sql, Render(arguments.back()));
}

std::string SqlGenerator::RenderCoalesce(const Expression& expression) {
  std::vector<std::string> texts = RenderList(expression.arguments);
  while (texts.size() > 1) {
    const auto first =
        texts.end() - static_cast<ptrdiff_t>(std::min(texts.size(), kMaxOperandsPerLevel));
    *first = fmt::format("coalesce({})", fmt::join(first, texts.end(), ", "));
    texts.erase(first + 1, texts.end());
  }
  return texts[0];
}

std::string SqlGenerator::RenderArrayComparison(const Expression& expression, Usage usage) {
  const ExpressionPtr& array = expression.arguments[1];
  const bool is_any = expression.kind == Kind::kAnyElement;
  const bool is_filter = is_any && usage == Usage::kFilter;
  const bool is_fixed = GetFreeVariables(*array).empty() && !ContainsSubquery(*array);
  const bool uses_set = expression.call.function->comparison == (is_any ? "=" : "<>") &&
                        (is_filter || is_fixed) && !IsVolatile(*array) && environment_ != nullptr;
  // SQLite would run a subquery that reads no column only once.
  if (!uses_set && IsVolatile(expression) && environment_ != nullptr) {
    return types::RenderElementComparison(expression.call, is_any,
                                          RenderList(expression.arguments));
  }
  const ExpressionPtr unnest = MakeFunctionCall("unnest", {array});
  const auto render_elements = [&](const std::string& array_sql) {
    return types::RenderCall(unnest->call, {&array_sql, 1});
  };
  const std::string name = fmt::format("r{}", ++name_count_);
  if (uses_set) {
    const std::string left = RenderCollated(expression.arguments[0]);
    const std::string elements = Render(array);
    const std::string sql = fmt::format(
        "({} {}IN (SELECT {} FROM {} AS {}))", left, is_any ? "" : "NOT ",
        RenderSetMember(name + ".c1", {unnest->type.oid}), render_elements(elements), name);
    if (is_filter) return sql;
    // A volatile operand is evaluated even if the array is NULL.
    return fmt::format("CASE WHEN {} IS NOT NULL THEN {}{} END", elements, sql,
                       IsVolatile(expression) ? fmt::format(" ELSE {} = NULL", left) : "");
  }
  // With false = 0, NULL = 1 and true = 2, ANY is the maximum and ALL the minimum.
  const std::string operands[] = {"tested", name + ".c1"};
  const std::vector<std::string> texts = RenderList(expression.arguments);
  return fmt::format(
      "(SELECT CASE WHEN elements IS NOT NULL THEN (SELECT nullif(coalesce({}(coalesce(2 * {}, "
      "1)), "
      "{}), 1) / 2 FROM {} AS {}) END FROM (SELECT {} AS tested, {} AS elements))",
      is_any ? "max" : "min", types::RenderCall(expression.call, operands), is_any ? 0 : 2,
      render_elements("elements"), name, texts[0], texts[1]);
}

std::string SqlGenerator::RenderOnlyRow(const Relation& rows,
                                        const std::vector<VariableId>& columns) {
  if (HasAtMostOneRow(rows)) return RenderSelect(rows, columns);
  Block block = Build(rows);
  if (!block.limit.empty()) block = Wrap(block, rows.used_variables);
  block.limit = "2";
  block = Wrap(block, {columns.begin(), columns.end()});
  const std::string failure =
      RenderRaise(sqlstate::kCardinalityViolation,
                  "more than one row returned by a subquery used as an expression");
  std::vector<std::string> texts = GetTexts(columns);
  texts[0] = fmt::format("CASE WHEN count(*) > 1 THEN {} ELSE {} END", failure, texts[0]);
  return RenderSelect(block, texts);
}

// Each field selects from the same text, which SQLite plans alike, so all get the same row.
std::string SqlGenerator::RenderRowField(const Expression& field) {
  const Relation& rows = *field.relation;
  const std::vector<VariableId> columns(field.outputs.begin() + 1, field.outputs.end());
  const VariableSet outer_variables = GetFreeVariables(rows);
  std::vector<std::string> outer_texts;
  for (const VariableId variable : outer_variables) {
    const auto binding = bindings_.find(variable);
    if (binding != bindings_.end()) outer_texts.push_back(binding->second.sql);
  }
  std::string& row = row_subquery_texts_[{&rows, std::move(outer_texts)}];
  if (row.empty()) {
    row = RenderSubquery(rows, [&] {
      Block block =
          BindColumns(AddWithEntry(RenderOnlyRow(rows, columns), columns.size()), columns);
      std::vector<std::string> texts = GetTexts(columns);
      for (size_t i = 0; i < texts.size(); ++i) texts[i] += fmt::format(" AS c{}", i + 1);
      AddFence(&block.limit);
      return RenderSelect(block, texts);
    });
  }
  const auto index = std::ranges::find(columns, field.outputs[0]) - columns.begin();
  return fmt::format("(SELECT r{0}.c{1} FROM {2} AS r{0})", ++name_count_, index + 1, row);
}

std::string SqlGenerator::RenderAggregate(const Expression& call) {
  if (call.kind == Kind::kFirstValue) return fmt::format("max({})", Render(call.arguments[0]));
  const CallClauses& layout = call.clauses;
  const ExpressionList arguments(call.arguments.begin(),
                                 call.arguments.begin() + layout.argument_count);
  std::vector<std::string> texts = RenderList(arguments);
  if (call.call.function->name == "min") texts[0] = HideAddedColumn(*arguments[0], texts[0]);
  types::AggregateClauses clauses{.is_distinct = layout.is_distinct};
  if (layout.has_filter)
    clauses.filter = Render(call.arguments[layout.argument_count], Usage::kFilter);
  if (call.kind == Kind::kAggregate) {
    for (size_t i = 0; i < layout.sort_orders.size(); ++i) {
      const ExpressionPtr& key = call.arguments[layout.GetSortIndex() + i];
      clauses.order_by.push_back({Render(key), key->type.oid, layout.sort_orders[i].is_descending,
                                  layout.sort_orders[i].are_nulls_first});
    }
    return RestoreCollation(types::RenderAggregate(call.call, texts, clauses), call.type.oid);
  }

  std::vector<std::string> partition_terms;
  for (size_t i = layout.GetPartitionIndex(); i < layout.GetSortIndex(); ++i) {
    const ExpressionPtr& key = call.arguments[i];
    partition_terms.push_back(AddCollation(AvoidColumnPosition(Render(key)), key->type.oid));
  }
  std::vector<std::string> sort_terms;
  for (size_t i = 0; i < layout.sort_orders.size(); ++i) {
    sort_terms.push_back(
        RenderSortTerm(call.arguments[layout.GetSortIndex() + i], layout.sort_orders[i]));
  }
  std::string window;
  if (!partition_terms.empty())
    window = fmt::format("PARTITION BY {}", fmt::join(partition_terms, ", "));
  if (!sort_terms.empty()) window += fmt::format(" ORDER BY {}", fmt::join(sort_terms, ", "));
  clauses.window = window + RenderFrame(layout);
  clauses.is_cumulative = layout.frame_options == 0 ||
                          (layout.frame_options & frame_option::kStartUnboundedPreceding) != 0;
  return RestoreCollation(types::RenderAggregate(call.call, texts, clauses), call.type.oid);
}

std::string SqlGenerator::RenderNode(const ExpressionPtr& expression, Usage usage) {
  const ExpressionList& arguments = expression->arguments;
  const auto render_pair = [&](std::string_view format) {
    const std::string left = RenderCollated(arguments[0]);
    return fmt::format(fmt::runtime(format), left, fmt::join(RenderList(arguments, 1), ", "));
  };
  switch (expression->kind) {
    case Kind::kCall:
      return RenderCall(expression);
    case Kind::kCast:
      return RenderCast(*expression);
    case Kind::kHostCall:
      return types::RenderHostCall(expression->text, RenderList(arguments));
    case Kind::kAnd:
    case Kind::kOr:
      return RenderLogical(expression, usage);
    case Kind::kNot:
      return fmt::format("(NOT {})",
                         Render(arguments[0], usage == Usage::kValue ? usage : Usage::kJump));
    case Kind::kIsNull:
      return fmt::format("({} IS NULL)", Render(arguments[0]));
    case Kind::kNotDistinct:
      return render_pair("({} IS {})");
    case Kind::kIn: {
      const std::string left = RenderCollated(arguments[0]);
      std::vector<std::string> members = RenderList(arguments, 1);
      for (std::string& member : members)
        member = RenderSetMember(member, {arguments[0]->type.oid});
      return fmt::format("({} IN ({}))", left, fmt::join(members, ", "));
    }
    case Kind::kNullIf:
      return render_pair("nullif({}, {})");
    case Kind::kSimpleCase:
    case Kind::kCase:
      return RenderCase(*expression);
    case Kind::kCoalesce:
      return RenderCoalesce(*expression);
    case Kind::kAnyElement:
    case Kind::kAllElements:
      return RenderArrayComparison(*expression, usage);
    case Kind::kScalarSubquery:
      if (expression->outputs.size() > 1) return RenderRowField(*expression);
      return RenderSubquery(*expression->relation, [&] {
        return RenderOnlyRow(*expression->relation, expression->outputs);
      });
    case Kind::kExists:
      return "EXISTS " + RenderSubquery(*expression->relation,
                                        [&] { return RenderSelect(*expression->relation, {}); });
    case Kind::kInSubquery:
      return RenderInSubquery(*expression, usage);
    case Kind::kStoredSql:
      if (arguments.empty()) return expression->text;
      return fmt::format("kintsugi_execute({}, {})",
                         types::RenderLiteral(types::ValueView::Text(expression->text)),
                         fmt::join(RenderList(arguments), ", "));
    case Kind::kSqliteCall:
      return fmt::format("{}({})", expression->text, fmt::join(RenderList(arguments), ", "));
    case Kind::kRaise:
      return RenderRaise(arguments[0]->value.bytes(), arguments[1]->value.bytes());
    default:
      return RenderParameter(expression);
  }
}

std::string SqlGenerator::Render(const ExpressionPtr& expression, Usage usage) {
  constexpr uint64_t kWorkPerNode = 10;
  CheckWork(kWorkPerNode);
  if (!status_.ok()) return "NULL";
  if (expression->kind == Kind::kVariable) return GetTexts({expression->id})[0];
  if (expression->kind != Kind::kConstant) {
    const bool inlined_literals = inlines_literals_;
    inlines_literals_ |= MayMatchIndexDefinition(*expression);
    std::string sql = RenderNode(expression, usage);
    inlines_literals_ = inlined_literals;
    return RestoreCollation(std::move(sql), expression->type.oid);
  }
  if (expression->DependsOnLiteral() && !inlines_literals_) return RenderParameter(expression);
  return types::RenderLiteral(context_->ReadConstant(*expression));
}

Result<std::string> SqlGenerator::GenerateExpression(
    const ExpressionPtr& expression, const std::map<VariableId, std::string>& columns) {
  for (const auto& column : columns) bindings_[column.first] = {column.second};
  return Finish(Render(expression, Usage::kJump));
}

}  // namespace kintsugi::sql
