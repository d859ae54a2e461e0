#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/binder/citext_recorder.h"
#include "sql/binder/regex_pattern.h"
#include "sql/binder/view_recorder.h"
#include "sql/citext_members.h"
#include "sql/stored_names.h"
#include "sql/tree/collation.h"
#include "types/array.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;
using pg_query::Node;
namespace oid = types::oid;

// Bounds the depth of the expression that an ordering comparison of rows becomes.
constexpr size_t kMaxOrderedRowSize = 32;

// `recorder` may be null.
Result<std::string> GetOperatorSymbol(const NodeList& name, int location,
                                      const catalog::NameResolver& resolver,
                                      ViewRecorder* recorder) {
  const std::vector<std::string> names = GetNames(name);
  if (names.size() == 1 || names[0] == "pg_catalog" ||
      ParseStoredName(names[0]).GetExtensionName() == kCitextExtension) {
    return names.back();
  }
  if (!resolver.HasExtension(names[0], kCitextExtension)) {
    return MakeError(sqlstate::kUndefinedFunction, "operator does not exist: {}.{}", names[0],
                     names.back());
  }
  if (recorder != nullptr) recorder->RecordOperatorSchema(location, FormatCitextMember(""));
  return names.back();
}

Status CheckRowSizes(const ExpressionList& left, const ExpressionList& right) {
  if (left.size() == right.size()) return {};
  return MakeError(sqlstate::kSyntaxError, "unequal number of entries in row expressions");
}

Status CheckSameShape(const Node& left, const Node& right) {
  if (left.has_row_expr() == right.has_row_expr()) return {};
  return MakeUnsupportedError("comparing a row constructor with another kind of expression");
}

// Returns the presence and the fields of a record variable, or nothing for any other `node`.
ExpressionList ListRecordValues(const Node& node, const Scope& scope) {
  const ScopeItem* record = FindRecordVariable(node, scope);
  if (record == nullptr) return {};
  ExpressionList values = {record->presence};
  for (const NamedValue& field : record->columns) values.push_back(field.value);
  return values;
}

// Returns left IN (right...) for comparisons that differ only in their right operands, or null.
ExpressionPtr MergeEqualities(const ExpressionList& comparisons) {
  ExpressionList arguments = {comparisons[0]->arguments[0]};
  for (const ExpressionPtr& comparison : comparisons) {
    if (!IsNativeEquality(*comparison) ||
        comparison->call.function != comparisons[0]->call.function) {
      return nullptr;
    }
    arguments.push_back(comparison->arguments[1]);
  }
  return MakeExpression(Kind::kIn, oid::kBool, std::move(arguments));
}

// Whether separate evaluations of `query`, one for each field, may read different rows.
bool MayMixRows(const BoundQuery& query) {
  return query.outputs.size() > 1 &&
         (IsVolatile(*query.relation) || DependsOnRowOrder(*query.relation));
}

// Returns a scalar subquery for each output of `query`.
ExpressionList MakeSubqueryFields(const BoundQuery& query) {
  VariableSet row;
  if (MayMixRows(query)) {
    for (const NamedValue& output : query.outputs) row.insert(output.value->id);
  }
  ExpressionList fields;
  for (const NamedValue& output : query.outputs) {
    Expression field{.kind = Kind::kScalarSubquery,
                     .type = output.value->type,
                     .relation = query.relation,
                     .outputs = {output.value->id}};
    field.outputs.insert(field.outputs.end(), row.begin(), row.end());
    fields.push_back(MakeExpression(std::move(field)));
  }
  return fields;
}

}  // namespace

Result<ExpressionList> Binder::BindRowFields(const NodeList& nodes, const Clause& clause) {
  ExpressionList fields;
  for (const Node& node : nodes) {
    if (!IsStar(node)) {
      ASSIGN_OR_RETURN(fields.emplace_back(), BindExpression(node, clause));
      continue;
    }
    std::vector<NamedValue> columns;
    RETURN_IF_ERROR(ExpandStar(node.column_ref(), *clause.scope, &columns));
    for (const NamedValue& column : columns) fields.push_back(column.value);
    RETURN_IF_ERROR(CheckListSize(fields.size(), "fields in one row"));
  }
  if (fields.empty()) return MakeUnsupportedError("a row of no fields");
  return fields;
}

Result<ExpressionList> Binder::BindRow(const Node& node, const Clause& clause) {
  if (node.has_row_expr()) {
    return BindRowFields(node.row_expr().args(), clause);
  }
  ASSIGN_OR_RETURN(ExpressionPtr value, BindExpression(node, clause));
  return ExpressionList(1, value);
}

Result<BoundQuery> Binder::BindRowSubquery(const pg_query::SubLink& node, const Clause& clause) {
  ASSIGN_OR_RETURN(BoundQuery query,
                   ResolveOutputs(BindSelect(node.subselect().select_stmt(), clause.scope)));
  if (MayMixRows(query) && !IsCorrelated(*query.relation)) {
    query.relation = MakeRelation({.kind = Relation::Kind::kGather, .children = {query.relation}});
  }
  return query;
}

Result<ExpressionList> Binder::BindSubqueryRow(const pg_query::SubLink& node,
                                               const Clause& clause) {
  ASSIGN_OR_RETURN(const BoundQuery query, BindRowSubquery(node, clause));
  if (query.outputs.size() > 1 && IsVolatile(*query.relation)) {
    return MakeUnsupportedError("assigning several columns from a volatile, correlated subquery");
  }
  return MakeSubqueryFields(query);
}

Result<ExpressionPtr> Binder::CompareWithSubqueryRow(std::string_view symbol,
                                                     const ExpressionList& left,
                                                     const pg_query::SubLink& node,
                                                     const Clause& clause) {
  ASSIGN_OR_RETURN(BoundQuery query, BindRowSubquery(node, clause));
  ExpressionList right;
  for (const NamedValue& output : query.outputs) right.push_back(output.value);
  if (GetViewRecorder() != nullptr)
    options_.citext_recorder->RecordRowComparison(node, left, right);
  if (!MayMixRows(query)) return CompareRows(symbol, left, MakeSubqueryFields(query));
  // The planner would separate the comparisons of the fields, so the subquery makes them itself.
  ASSIGN_OR_RETURN(ExpressionPtr test, CompareRows(symbol, left, right));
  clause.scope->moved_operands.insert(left.begin(), left.end());
  MaterializeValues({&test}, &query.relation);
  return MakeSubqueryFields({query.relation, {{"", test}}})[0];
}

Result<ExpressionPtr> Binder::ApplyOperator(std::string_view symbol, ExpressionList arguments) {
  Result<ExpressionPtr> call = ApplyOverload(types::ResolveOperator, symbol, std::move(arguments));
  const bool may_compare_trigrams =
      symbol.find('%') != std::string_view::npos ||
      (symbol.starts_with('<') && symbol.find("->") != std::string_view::npos);
  if (call.status().HasCode(sqlstate::kUndefinedFunction) && may_compare_trigrams &&
      options_.names.FindExtension("pg_trgm") != nullptr) {
    return MakeUnsupportedError(fmt::format("the operator {} of pg_trgm", symbol));
  }
  return call;
}

Result<ExpressionPtr> Binder::CompareRows(std::string_view symbol, const ExpressionList& left,
                                          const ExpressionList& right) {
  RETURN_IF_ERROR(CheckRowSizes(left, right));
  if (left.size() == 1) return ApplyOperator(symbol, {left[0], right[0]});
  if (symbol == "=" || symbol == "<>") {
    ExpressionList comparisons;
    for (size_t i = 0; i < left.size(); ++i) {
      ASSIGN_OR_RETURN(comparisons.emplace_back(), ApplyOperator(symbol, {left[i], right[i]}));
    }
    return symbol == "=" ? MakeAnd(std::move(comparisons)) : MakeOr(std::move(comparisons));
  }
  if (symbol != "<" && symbol != "<=" && symbol != ">" && symbol != ">=") {
    return MakeUnsupportedError(fmt::format("the operator {} on rows", symbol));
  }
  if (left.size() > kMaxOrderedRowSize) {
    return MakeUnsupportedError(fmt::format("ordering rows of over {} fields", kMaxOrderedRowSize));
  }
  // (a, b) < (x, y) becomes a <= x AND (a < x OR b < y), whose first term can use an index.
  const std::string strict(symbol.substr(0, 1));
  ASSIGN_OR_RETURN(ExpressionPtr result, ApplyOperator(symbol, {left.back(), right.back()}));
  for (size_t i = left.size() - 1; i-- > 0;) {
    ASSIGN_OR_RETURN(ExpressionPtr bound, ApplyOperator(strict + "=", {left[i], right[i]}));
    ASSIGN_OR_RETURN(ExpressionPtr decided, ApplyOperator(strict, {left[i], right[i]}));
    if (IsVolatile(*bound)) return MakeUnsupportedError("ordering rows with volatile fields");
    result = MakeAnd({std::move(bound), MakeOr({std::move(decided), result})});
  }
  return result;
}

Result<ExpressionPtr> Binder::BindOperator(const pg_query::A_Expr& node, const Clause& clause) {
  ASSIGN_OR_RETURN(const std::string symbol, GetOperatorSymbol(node.name(), node.location(),
                                                               options_.names, GetViewRecorder()));
  switch (node.kind()) {
    case pg_query::AEXPR_OP_ANY:
    case pg_query::AEXPR_OP_ALL:
      return BindArrayComparison(node, symbol, clause);
    case pg_query::AEXPR_DISTINCT:
    case pg_query::AEXPR_NOT_DISTINCT:
      return BindDistinct(node, clause);
    case pg_query::AEXPR_NULLIF:
      return BindNullIf(node, clause);
    case pg_query::AEXPR_IN:
      return BindIn(node, symbol, clause);
    case pg_query::AEXPR_BETWEEN:
    case pg_query::AEXPR_NOT_BETWEEN:
    case pg_query::AEXPR_BETWEEN_SYM:
    case pg_query::AEXPR_NOT_BETWEEN_SYM:
      return BindBetween(node, clause);
    default:
      break;
  }
  if (!node.has_lexpr()) {
    ASSIGN_OR_RETURN(ExpressionPtr operand, BindExpression(node.rexpr(), clause));
    return ApplyOperator(symbol, {std::move(operand)});
  }
  const bool has_row_subquery = node.lexpr().has_row_expr() && options_.catalog != nullptr &&
                                node.rexpr().sub_link().sub_link_type() == pg_query::EXPR_SUBLINK;
  if (has_row_subquery) {
    return BindComparableSubquery(node, clause, [&]() -> Result<ExpressionPtr> {
      ASSIGN_OR_RETURN(const ExpressionList row, BindRow(node.lexpr(), clause));
      return CompareWithSubqueryRow(symbol, row, node.rexpr().sub_link(), clause);
    });
  }
  RETURN_IF_ERROR(CheckSameShape(node.lexpr(), node.rexpr()));
  ASSIGN_OR_RETURN(ExpressionList left, BindRow(node.lexpr(), clause));
  ASSIGN_OR_RETURN(ExpressionList right, BindRow(node.rexpr(), clause));
  for (ExpressionPtr& field : left) HideCitextMembers(node.name(), &field);
  for (ExpressionPtr& field : right) HideCitextMembers(node.name(), &field);
  return CompareRows(symbol, left, right);
}

Result<ExpressionPtr> Binder::BindDistinct(const pg_query::A_Expr& node, const Clause& clause) {
  ExpressionList left = ListRecordValues(node.lexpr(), *clause.scope);
  ExpressionList right = ListRecordValues(node.rexpr(), *clause.scope);
  if (left.empty() || right.empty()) {
    RETURN_IF_ERROR(CheckSameShape(node.lexpr(), node.rexpr()));
    ASSIGN_OR_RETURN(left, BindRow(node.lexpr(), clause));
    ASSIGN_OR_RETURN(right, BindRow(node.rexpr(), clause));
  }
  RETURN_IF_ERROR(CheckRowSizes(left, right));
  ExpressionList tests;
  for (size_t i = 0; i < left.size(); ++i) {
    if (node.lexpr().a_const().isnull() || node.rexpr().a_const().isnull()) {
      tests.push_back(MakeIsNull(node.lexpr().a_const().isnull() ? right[i] : left[i]));
      continue;
    }
    ASSIGN_OR_RETURN(const ExpressionPtr equality, ApplyOperator("=", {left[i], right[i]}));
    const ExpressionList& operands = equality->arguments;
    if (IsNativeEquality(*equality)) {
      tests.push_back(MakeNotDistinct(operands[0], operands[1]));
    } else {
      const ExpressionPtr are_null = MakeAnd({MakeIsNull(operands[0]), MakeIsNull(operands[1])});
      tests.push_back(MakeExpression(Kind::kCoalesce, oid::kBool, {equality, are_null}));
    }
  }
  const ExpressionPtr are_same = MakeAnd(std::move(tests));
  return node.kind() == pg_query::AEXPR_DISTINCT ? MakeNot(are_same) : are_same;
}

Result<ExpressionPtr> Binder::BindNullIf(const pg_query::A_Expr& node, const Clause& clause) {
  ASSIGN_OR_RETURN(ExpressionPtr left, BindExpression(node.lexpr(), clause));
  ASSIGN_OR_RETURN(ExpressionPtr right, BindExpression(node.rexpr(), clause));
  ASSIGN_OR_RETURN(const ExpressionPtr equality, ApplyOperator("=", {left, right}));
  // PostgreSQL compares dates and timestamps without a cast, so the first keeps its type.
  if (types::GetTypeInfo(left->type.oid).category != types::Category::kDateTime ||
      left->type.oid == oid::kTime) {
    left = equality->arguments[0];
  }
  if (IsNativeEquality(*equality) && left->type.oid == equality->arguments[0]->type.oid) {
    return MakeExpression(Kind::kNullIf, left->type, equality->arguments);
  }
  if (!IsVolatile(*left))
    return MakeExpression(Kind::kCase, left->type, {equality, MakeNull(left->type), left});
  if (!IsNativeEquality(*equality) || IsVolatile(*right))
    return MakeUnsupportedError("NULLIF of volatile values of different types");
  // The first argument must be evaluated once, so the second is converted to its type, if a value
  // of that type equals it.
  right = equality->arguments[1];
  const ExpressionPtr converted =
      MakeCast(right, left->type.oid, types::CoercionContext::kExplicit);
  ASSIGN_OR_RETURN(const ExpressionPtr is_exact, ApplyOperator("=", {converted, right}));
  return MakeExpression(Kind::kNullIf, left->type,
                        {left, MakeExpression(Kind::kCase, converted->type,
                                              {is_exact, converted, MakeNull(converted->type)})});
}

Result<ExpressionPtr> Binder::BindIn(const pg_query::A_Expr& node, std::string_view symbol,
                                     const Clause& clause) {
  ASSIGN_OR_RETURN(ExpressionList left, BindRow(node.lexpr(), clause));
  std::vector<ExpressionList> items;
  for (const Node& item : node.rexpr().list().items()) {
    RETURN_IF_ERROR(CheckSameShape(node.lexpr(), item));
    ASSIGN_OR_RETURN(items.emplace_back(), BindRow(item, clause));
  }
  // As in PostgreSQL, the items that name no column take one type if there is one.
  std::vector<ExpressionPtr*> constants;
  std::vector<types::Oid> oids = {left[0]->type.oid};
  for (ExpressionList& item : items) {
    if (node.lexpr().has_row_expr() || !GetFreeVariables(*item[0]).empty()) continue;
    constants.push_back(item.data());
    oids.push_back(item[0]->type.oid);
  }
  const Result<types::Oid> common = types::SelectCommonType(oids, "IN");
  if (constants.size() > 1 && common.ok() &&
      std::all_of(oids.begin(), oids.end(), [&](types::Oid type) {
        return types::CanCoerce(type, *common, types::CoercionContext::kImplicit);
      })) {
    for (ExpressionPtr* constant : constants) {
      ASSIGN_OR_RETURN(*constant, Coerce(*constant, *common));
    }
  }
  ExpressionList comparisons;
  for (const ExpressionList& item : items) {
    ASSIGN_OR_RETURN(comparisons.emplace_back(), CompareRows("=", left, item));
  }
  ExpressionPtr result = comparisons.size() > 1 ? MergeEqualities(comparisons) : nullptr;
  if (result == nullptr) result = MakeOr(std::move(comparisons));
  return symbol == "=" ? result : MakeNot(result);
}

Result<ExpressionPtr> Binder::BindBetween(const pg_query::A_Expr& node, const Clause& clause) {
  const bool is_negated =
      node.kind() == pg_query::AEXPR_NOT_BETWEEN || node.kind() == pg_query::AEXPR_NOT_BETWEEN_SYM;
  const bool is_symmetric =
      node.kind() == pg_query::AEXPR_BETWEEN_SYM || node.kind() == pg_query::AEXPR_NOT_BETWEEN_SYM;
  // Each comparison can infer a parameter's type, which the operands that are bound later have.
  ExpressionList value;
  ExpressionList bounds[2];
  const auto bind_operand = [&](const Node& operand, ExpressionList* fields) -> Status {
    RETURN_IF_ERROR(CheckSameShape(node.lexpr(), operand));
    // As in PostgreSQL, each comparison has a subquery of its own, and so a plan of its own.
    const auto has_subquery = [](const ExpressionPtr& field) { return ContainsSubquery(*field); };
    if (fields->empty() || std::ranges::any_of(*fields, has_subquery)) {
      ASSIGN_OR_RETURN(*fields, BindRow(operand, clause));
    }
    for (ExpressionPtr& field : *fields) {
      if (field->kind != Kind::kParameter) continue;
      ASSIGN_OR_RETURN(field, Coerce(field, parameter_types_[field->id]));
    }
    return {};
  };
  const auto compare = [&](std::string_view symbol, int index) -> Result<ExpressionPtr> {
    RETURN_IF_ERROR(bind_operand(node.lexpr(), &value));
    RETURN_IF_ERROR(bind_operand(node.rexpr().list().items(index), &bounds[index]));
    return CompareRows(symbol, value, bounds[index]);
  };
  ExpressionList ranges;
  for (int low = 0; low < (is_symmetric ? 2 : 1); ++low) {
    ExpressionList tests(2);
    ASSIGN_OR_RETURN(tests[0], compare(is_negated ? "<" : ">=", low));
    ASSIGN_OR_RETURN(tests[1], compare(is_negated ? ">" : "<=", 1 - low));
    ranges.push_back(is_negated ? MakeOr(std::move(tests)) : MakeAnd(std::move(tests)));
  }
  return is_negated ? MakeAnd(std::move(ranges)) : MakeOr(std::move(ranges));
}

Result<ExpressionPtr> Binder::BindArrayComparison(const pg_query::A_Expr& node,
                                                  std::string_view symbol, const Clause& clause) {
  ASSIGN_OR_RETURN(ExpressionPtr left, BindExpression(node.lexpr(), clause));
  ASSIGN_OR_RETURN(ExpressionPtr array, BindExpression(node.rexpr(), clause));
  HideCitextMembers(node.name(), &left);
  types::Oid element_type = oid::kUnknown;
  if (array->type.oid != oid::kUnknown) element_type = types::GetElementType(array->type.oid);
  if (element_type == oid::kInvalid) {
    return MakeError(sqlstate::kWrongObjectType, "op ANY/ALL (array) requires array on right side");
  }
  const types::Oid oids[] = {left->type.oid, element_type};
  ASSIGN_OR_RETURN(types::ResolvedCall call, types::ResolveOperator(symbol, oids));
  if (ViewRecorder* recorder = GetViewRecorder()) recorder->RecordCall(*call.function);
  if (call.result_type != oid::kBool) {
    return MakeError(sqlstate::kWrongObjectType,
                     "op ANY/ALL (array) requires operator to yield boolean");
  }
  const types::Oid array_type = types::GetArrayType(call.argument_types[1]);
  if (array_type == oid::kInvalid) {
    return MakeError(sqlstate::kUndefinedObject, "could not find array type for data type {}",
                     types::FormatType(call.argument_types[1]));
  }
  ASSIGN_OR_RETURN(left, Coerce(left, call.argument_types[0]));
  if (element_type != call.argument_types[1]) {
    ASSIGN_OR_RETURN(array, Coerce(array, array_type));
  }
  ExpressionList arguments = {left, NormalizeRegexArgument(*call.function, array)};
  SelectCollationVariant(arguments, *context_, &call);
  const bool is_any = node.kind() == pg_query::AEXPR_OP_ANY;
  return MakeExpression({.kind = is_any ? Kind::kAnyElement : Kind::kAllElements,
                         .type = oid::kBool,
                         .arguments = std::move(arguments),
                         .call = call});
}

Result<ExpressionPtr> Binder::BindSubquery(const pg_query::SubLink& node, const Clause& clause) {
  if (options_.catalog == nullptr || clause.name == kTriggerClauseName) {
    return MakeError(sqlstate::kFeatureNotSupported, "cannot use subquery in {}", clause.name);
  }
  ASSIGN_OR_RETURN(BoundQuery query,
                   ResolveOutputs(BindSelect(node.subselect().select_stmt(), clause.scope)));
  switch (node.sub_link_type()) {
    case pg_query::EXISTS_SUBLINK:
      return MakeExpression(
          {.kind = Kind::kExists, .type = oid::kBool, .relation = query.relation});
    case pg_query::ANY_SUBLINK:
    case pg_query::ALL_SUBLINK:
      return BindSubqueryComparison(node, std::move(query), clause);
    default:
      break;
  }
  if (query.outputs.size() != 1) {
    return MakeError(sqlstate::kSyntaxError, "subquery must return only one column");
  }
  const ExpressionPtr& output = query.outputs[0].value;
  if (node.sub_link_type() == pg_query::EXPR_SUBLINK) {
    subquery_names_[&node] = query.outputs[0].name;
    return MakeExpression({.kind = Kind::kScalarSubquery,
                           .type = output->type,
                           .relation = query.relation,
                           .outputs = {output->id}});
  }
  const types::Oid array_type = types::GetArrayType(output->type.oid);
  if (array_type == oid::kInvalid) return MakeUnsupportedError("a multidimensional array");
  const ExpressionPtr elements =
      MakeAggregateSubquery(query.relation, MakeAggregateCall("array_agg", {output}), context_);
  const ExpressionPtr empty =
      MakeConstant(array_type, types::MakeArray(output->type.oid, std::span<const types::Value>()));
  return MakeExpression(Kind::kCoalesce, {array_type, output->type.typmod}, {elements, empty});
}

Result<ExpressionPtr> Binder::BindSubqueryComparison(const pg_query::SubLink& node,
                                                     BoundQuery query, const Clause& clause) {
  std::string symbol = "=";
  if (!node.oper_name().empty()) {
    ASSIGN_OR_RETURN(symbol, GetOperatorSymbol(node.oper_name(), node.location(), options_.names,
                                               GetViewRecorder()));
  }
  ASSIGN_OR_RETURN(ExpressionList left, BindRow(node.testexpr(), clause));
  for (ExpressionPtr& field : left) HideCitextMembers(node.oper_name(), &field);
  if (left.size() != query.outputs.size()) {
    return MakeError(sqlstate::kSyntaxError, "subquery has too {} columns",
                     left.size() < query.outputs.size() ? "many" : "few");
  }
  ExpressionList right;
  for (const NamedValue& output : query.outputs) right.push_back(output.value);
  if (GetViewRecorder() != nullptr)
    options_.citext_recorder->RecordRowComparison(node, left, right);
  // x op ALL (rows) is NOT (NOT (x op row) for ANY row).
  const bool is_all = node.sub_link_type() == pg_query::ALL_SUBLINK;
  const bool is_membership = symbol == (is_all ? "<>" : "=");
  ASSIGN_OR_RETURN(ExpressionPtr test, CompareRows(is_membership ? "=" : symbol, left, right));
  ASSIGN_OR_RETURN(test, CoerceArgument(test, oid::kBool, is_all ? "ALL" : "ANY"));
  ExpressionList comparisons;
  AppendConjuncts(test, &comparisons);

  ExpressionPtr result;
  if (is_membership &&
      std::all_of(comparisons.begin(), comparisons.end(),
                  [](const ExpressionPtr& item) { return IsNativeEquality(*item); })) {
    Expression membership{.kind = Kind::kInSubquery, .type = oid::kBool};
    std::vector<ExpressionPtr*> values;
    for (size_t i = 0; i < comparisons.size(); ++i) {
      membership.arguments.push_back(comparisons[i]->arguments[0]);
      right[i] = comparisons[i]->arguments[1];
      values.push_back(&right[i]);
    }
    MaterializeValues(values, &query.relation);
    membership.relation = query.relation;
    for (const ExpressionPtr& value : right) membership.outputs.push_back(value->id);
    result = MakeExpression(std::move(membership));
  } else {
    if (IsVolatile(*test)) return MakeUnsupportedError("ANY or ALL with a volatile left operand");
    clause.scope->moved_operands.insert(left.begin(), left.end());
    if (is_all && !is_membership) test = MakeNot(test);
    // The maximum of false = 0, NULL = 1 and true = 2 is the disjunction.
    const auto integer = [](int64_t value) { return MakeInteger(oid::kInt4, value); };
    ExpressionPtr rank = MakeExpression(
        Kind::kSimpleCase, oid::kInt4,
        {test, MakeBoolean(true), integer(2), MakeBoolean(false), integer(0), integer(1)});
    MaterializeValues({&rank}, &query.relation);
    const ExpressionPtr maximum =
        MakeAggregateSubquery(query.relation, MakeAggregateCall("max", {rank}), context_);
    result = MakeExpression(Kind::kSimpleCase, oid::kBool,
                            {maximum, integer(2), MakeBoolean(true), integer(1),
                             MakeNull(oid::kBool), MakeBoolean(false)});
  }
  return is_all ? MakeNot(result) : result;
}

}  // namespace kintsugi::sql
