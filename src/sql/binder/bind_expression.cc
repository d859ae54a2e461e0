#include <algorithm>
#include <limits>

#include "sql/binder/binder.h"
#include "sql/binder/view_recorder.h"
#include "sql/stored_names.h"
#include "sql/syntax_tree.h"
#include "sql/table_expression.h"
#include "sql/tree/collation.h"
#include "sql/tree/constant.h"
#include "types/array.h"
#include "types/io.h"
#include "types/user_types.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;
using pg_query::Node;
namespace oid = types::oid;

constexpr int kMaxParameterCount = 65535;
// BETWEEN and the like repeat an operand, so nesting them grows an expression exponentially.
constexpr uint32_t kMaxExpressionWeight = 1'000'000;
// Of a table's expression with the bodies of its functions, whose shared nodes are all copied.
constexpr uint32_t kMaxExpandedWeight = 20'000;

constexpr size_t kMaxBoundNodeCount = 2'000'000;

// Those of pg_catalog and information_schema have only some of PostgreSQL's columns.
bool HasPartialRelation(const Scope& scope) {
  return std::any_of(scope.items.begin(), scope.items.end(),
                     [](const ScopeItem& item) { return item.is_partial; }) ||
         (scope.parent != nullptr && HasPartialRelation(*scope.parent));
}

}  // namespace

Result<ExpressionPtr> Binder::BindExpression(const Node& node, const Clause& clause) {
  if (++bound_node_count_ > kMaxBoundNodeCount) {
    return MakeError(sqlstate::kStatementTooComplex, "statement has more than {} expression nodes",
                     kMaxBoundNodeCount);
  }
  const bool may_be_composite = &node == composite_operand_;
  ViewRecorder* const recorder = options_.view_recorder;
  const Node* const outer_node =
      recorder != nullptr ? recorder->SetCurrentNode(system_text_depth_ == 0 ? &node : nullptr)
                          : nullptr;
  Result<ExpressionPtr> expression = BindNode(node, clause);
  if (recorder != nullptr) recorder->SetCurrentNode(outer_node);
  if (!expression.ok()) return AddLocation(expression.status(), GetLocation(node));
  if ((*expression)->type.oid == oid::kRecord && !may_be_composite) {
    return MakeUnsupportedError("a composite value in this position");
  }
  const bool calls_user_function = !context_->user_code.function_ids.empty();
  const uint32_t max_weight = calls_user_function && options_.catalog == nullptr
                                  ? kMaxExpandedWeight
                                  : kMaxExpressionWeight;
  if ((*expression)->weight > max_weight) {
    return MakeError(sqlstate::kStatementTooComplex, "expression has more than {} nodes",
                     max_weight);
  }
  // The parser limits the depth of each text, but inlining adds those up.
  if (calls_user_function) RETURN_IF_ERROR(CheckTreeDepth((*expression)->depth));
  return expression;
}

Result<ExpressionPtr> Binder::BindCondition(const Node& node, const Clause& clause) {
  ASSIGN_OR_RETURN(ExpressionPtr value, BindExpression(node, clause));
  Result<ExpressionPtr> condition = CoerceArgument(
      std::move(value), oid::kBool, clause.name == "check constraints" ? "CHECK" : clause.name);
  if (!condition.ok()) return AddLocation(condition, GetLocation(node));
  return condition;
}

Result<ExpressionList> Binder::BindList(const NodeList& nodes, const Clause& clause) {
  ExpressionList expressions;
  for (const Node& node : nodes) {
    ASSIGN_OR_RETURN(expressions.emplace_back(), BindExpression(node, clause));
  }
  return expressions;
}

Result<ExpressionPtr> Binder::BindNode(const Node& node, const Clause& clause) {
  switch (node.node_case()) {
    case Node::kAConst:
      return BindConstant(node.a_const());
    case Node::kParamRef:
      return BindParameter(node.param_ref(), clause);
    case Node::kColumnRef:
      return BindColumn(node.column_ref(), clause);
    case Node::kTypeCast:
      return BindCast(node.type_cast(), clause);
    case Node::kCollateClause:
      return BindCollation(node.collate_clause(), clause);
    case Node::kAExpr:
      return BindOperator(node.a_expr(), clause);
    case Node::kBoolExpr:
      return BindLogical(node.bool_expr(), clause);
    case Node::kNullTest:
      return BindNullTest(node.null_test(), clause);
    case Node::kBooleanTest:
      return BindBooleanTest(node.boolean_test(), clause);
    case Node::kCaseExpr:
      return BindCase(node.case_expr(), clause);
    case Node::kCoalesceExpr:
      return BindCoalesce(node.coalesce_expr(), clause);
    case Node::kMinMaxExpr:
      return BindMinMax(node.min_max_expr(), clause);
    case Node::kAArrayExpr:
      return BindArray(node.a_array_expr(), clause, std::nullopt);
    case Node::kAIndirection:
      return BindSubscript(node.a_indirection(), clause);
    case Node::kSqlvalueFunction:
      return BindValueFunction(node.sqlvalue_function(), clause);
    case Node::kFuncCall:
      return BindFunction(node.func_call(), clause);
    case Node::kGroupingFunc:
      return BindGroupingCall(node.grouping_func(), clause);
    case Node::kSubLink:
      return BindComparableSubquery(node.sub_link(), clause,
                                    [&] { return BindSubquery(node.sub_link(), clause); });
    case Node::kSetToDefault:
      return MakeError(sqlstate::kSyntaxError, "DEFAULT is not allowed in this context");
    default:
      return MakeUnsupportedError(DescribeNode(node));
  }
}

// Links `constant` to the template's literal at `location`, if that literal alone gives its value.
void Binder::MatchLiteral(int location, std::string_view text, Expression* constant) {
  if (options_.literals.empty() || system_text_depth_ > 0 || location < 0) return;
  const bool is_negated = options_.query[location] == '-';
  const size_t offset = location + (is_negated ? 1 : 0);
  const auto literal =
      std::partition_point(options_.literals.begin(), options_.literals.end(),
                           [&](const Literal& item) { return item.offset < offset; });
  if (literal == options_.literals.end() || literal->offset != offset) return;
  if (DecodeLiteral(*literal, is_negated) != text) return;
  constant->literal_index = static_cast<int>(literal - options_.literals.begin());
  constant->is_negated_literal = is_negated;
  bound_literals_.insert(constant->literal_index);
}

Result<ExpressionPtr> Binder::BindConstant(const pg_query::A_Const& node) {
  if (node.isnull()) return MakeNull(oid::kUnknown);
  if (node.has_boolval()) return MakeBoolean(node.boolval().boolval());
  if (node.has_bsval()) {
    ASSIGN_OR_RETURN(types::Value digits, types::ParseText(oid::kBit, node.bsval().bsval(), {}));
    return MakeConstant(oid::kBit, std::move(digits));
  }
  Expression constant{.kind = Kind::kConstant};
  std::string text;
  if (node.has_sval()) {
    text = node.sval().sval();
    constant.value = types::Value::Text(text);
  } else {
    text = node.has_fval() ? node.fval().fval() : std::to_string(node.ival().ival());
    constant.type = GetNumberType(text);
    ASSIGN_OR_RETURN(constant.value, types::ParseText(constant.type, text, {}));
  }
  MatchLiteral(node.location(), text, &constant);
  ExpressionPtr result = MakeExpression(std::move(constant));
  if (ViewRecorder* recorder = GetViewRecorder()) recorder->RecordLiteral(result, node.location());
  if (node.has_sval() && system_text_depth_ == 0 && node.location() >= 0 &&
      options_.catalog != nullptr && !options_.catalog->data().types().empty()) {
    string_locations_.emplace(result, node.location());
  }
  if (result->literal_index >= 0 && result->type == oid::kNumeric)
    context_->AddLiteralCheck(result);
  return result;
}

Result<ExpressionPtr> Binder::BindParameter(const pg_query::ParamRef& node, const Clause& clause) {
  const Scope* root = clause.scope;
  while (root->parent != nullptr) root = root->parent;
  const ExpressionList* macro_arguments = root->macro_arguments;
  int limit = options_.catalog == nullptr ? 0 : kMaxParameterCount;
  if (options_.routine_scope != nullptr) limit = static_cast<int>(options_.parameter_types.size());
  if (macro_arguments != nullptr) limit = static_cast<int>(macro_arguments->size());
  if (node.number() < 1 || node.number() > limit) {
    return MakeError(sqlstate::kUndefinedParameter, "there is no parameter ${}", node.number());
  }
  const uint32_t index = node.number() - 1;
  if (macro_arguments != nullptr) return (*macro_arguments)[index];
  if (index >= parameter_types_.size()) parameter_types_.resize(index + 1, oid::kUnknown);
  return MakeExpression({.kind = Kind::kParameter, .type = parameter_types_[index], .id = index});
}

Result<const ScopeItem*> Binder::FindQualifiedItem(const pg_query::ColumnRef& node,
                                                   const Scope& scope) {
  const std::vector<std::string> names = GetNames(node.fields());
  if (names.size() > 3) return MakeUnsupportedError("a database name in a column reference");
  const std::string& name = names[names.size() - 2];
  const ScopeItem* item = FindScopeItem(scope, name);
  if (item != nullptr && names.size() == 3) {
    const bool is_system_relation =
        options_.system_catalog != nullptr &&
        options_.system_catalog->FindRelation(names[0], name) != nullptr;
    const catalog::Schema* schema = options_.names.FindSchema(names[0]);
    const ScopeItem* const nearest = item;
    if (schema != nullptr && (item->definition != nullptr || item->schema_id)) {
      item = FindScopeItem(scope, schema->id(), name);
    } else if (schema == nullptr && !is_system_relation) {
      item = nullptr;
    }
    if (ViewRecorder* recorder = item != nullptr ? GetViewRecorder() : nullptr) {
      if (item != nearest) return MakeSharedNameError(name);
      recorder->RecordSchemaQualifier(node);
    }
  } else {
    RETURN_IF_ERROR(AddLocation(CheckUnambiguous(item), node.location()));
  }
  if (item != nullptr) return item;
  return AddLocation(
      MakeError(sqlstate::kUndefinedTable, "missing FROM-clause entry for table \"{}\"", name),
      node.location());
}

Result<ExpressionPtr> Binder::BindColumn(const pg_query::ColumnRef& node, const Clause& clause) {
  const Node& last = *node.fields().rbegin();
  if (last.has_a_star()) return MakeUnsupportedError("a whole-row reference in this position");
  const std::string& name = last.string().sval();
  ASSIGN_OR_RETURN(ExpressionPtr column, BindVariable(node, *clause.scope));
  if (column != nullptr) return column;
  std::string description = fmt::format("\"{}\"", name);
  bool may_be_omitted = false;
  if (node.fields_size() > 1) {
    ASSIGN_OR_RETURN(const ScopeItem* item, FindQualifiedItem(node, *clause.scope));
    ASSIGN_OR_RETURN(column, FindItemColumn(*item, name));
    description = fmt::format("{}.{}", item->name, name);
    may_be_omitted = item->is_partial;
    if (column == nullptr && name == "tableoid") column = item->table_oid;
  } else {
    ASSIGN_OR_RETURN(column, FindVisibleColumn(*clause.scope, name));
    if (column == nullptr && name == "tableoid" && clause.scope->items.size() == 1) {
      column = clause.scope->items[0].table_oid;
    }
    may_be_omitted = column == nullptr && HasPartialRelation(*clause.scope);
    if (const ScopeItem* item = column ? nullptr : FindScopeItem(*clause.scope, name)) {
      if (!item->is_scalar) return MakeUnsupportedError("a whole-row reference in this position");
      column = item->columns[0].value;
    }
  }
  if (column != nullptr) {
    if (column->kind == Expression::Kind::kVariable &&
        unsearchable_variables_.contains(column->id) &&
        (clause.name == "WHERE" || clause.name == "JOIN/ON")) {
      return MakeUnsupportedError("a search of the system catalogs by " + description);
    }
    RETURN_IF_ERROR(RecordColumnRead(*column));
    return column;
  }
  for (const std::string_view system_name : {"ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"}) {
    if (name == system_name) return MakeUnsupportedError("the system column " + name);
  }
  if (may_be_omitted) return MakeUnsupportedError("the system catalog column " + description);
  return MakeError(sqlstate::kUndefinedColumn, "column {} does not exist", description);
}

Result<ExpressionPtr> Binder::BindCast(const pg_query::TypeCast& node, const Clause& clause) {
  ASSIGN_OR_RETURN(const types::Type type, BindTypeName(node.type_name()));
  if (types::IsEnumOrEnumArray(type.oid) &&
      ParseStoredName(GetNames(node.type_name().names()).back()).kind ==
          StoredName::Kind::kEnumKey) {
    ASSIGN_OR_RETURN(types::Value value,
                     ParseStoredEnum(type.oid, node.arg().a_const().sval().sval()));
    return MakeConstant(type, std::move(value));
  }
  const types::Oid element_type = types::GetElementType(type.oid);
  ASSIGN_OR_RETURN(ExpressionPtr value,
                   node.arg().has_a_array_expr() && element_type != oid::kInvalid
                       ? BindArray(node.arg().a_array_expr(), clause, element_type)
                       : BindExpression(node.arg(), clause));
  const int location = node.arg().has_a_const() ? node.arg().a_const().location() : node.location();
  return AddLocation(CoerceExplicitly(std::move(value), type), location);
}

Result<ExpressionPtr> Binder::BindCollation(const pg_query::CollateClause& node,
                                            const Clause& clause) {
  ASSIGN_OR_RETURN(ExpressionPtr value, BindExpression(node.arg(), clause));
  if (!IsCollatable(value->type.oid)) {
    return MakeError(sqlstate::kDatatypeMismatch, "collations are not supported by type {}",
                     types::FormatType(value->type.oid));
  }
  const std::string name = GetNames(node.collname()).back();
  if (IsSupportedCollation(name)) return MakeCollateClause(std::move(value), name);
  return MakeUnsupportedError(fmt::format("collation \"{}\"", name));
}

Result<ExpressionPtr> Binder::BindLogical(const pg_query::BoolExpr& node, const Clause& clause) {
  const bool is_and = node.boolop() == pg_query::AND_EXPR;
  const bool is_not = node.boolop() == pg_query::NOT_EXPR;
  const std::string_view name = is_and ? "AND" : is_not ? "NOT" : "OR";
  ExpressionList arguments;
  BranchConditions branch(clause.scope);
  BranchConditions filter_branch(&clause.scope->filter_conditions);
  for (const Node& argument : node.args()) {
    // The order of the operands is fixed in a value, but not in a filter.
    if (!arguments.empty() &&
        (clause.Allows(Clause::kStepCalls) || clause.Allows(Clause::kSingleNextValue))) {
      branch.Add(MakeNot(MakeNotDistinct(arguments.back(), MakeBoolean(!is_and))));
    } else if (!arguments.empty() && !is_and && clause.scope->input_calls != nullptr) {
      filter_branch.Add(MakeNot(MakeNotDistinct(arguments.back(), MakeBoolean(!is_and))));
    }
    const unsigned skipped_features = arguments.empty() ? 0U : Clause::kRoutines;
    ASSIGN_OR_RETURN(ExpressionPtr value,
                     BindExpression(argument, clause.Without(skipped_features, clause.name)));
    ASSIGN_OR_RETURN(arguments.emplace_back(), CoerceArgument(std::move(value), oid::kBool, name));
  }
  if (is_not) return MakeNot(arguments[0]);
  return is_and ? MakeAnd(std::move(arguments)) : MakeOr(std::move(arguments));
}

Result<ExpressionPtr> Binder::BindNullTest(const pg_query::NullTest& node, const Clause& clause) {
  ExpressionList fields;
  if (const ScopeItem* record = FindRecordVariable(node.arg(), *clause.scope)) {
    for (const NamedValue& field : record->columns) fields.push_back(field.value);
    if (fields.empty()) fields.push_back(MakeNull(oid::kText));
  } else {
    ASSIGN_OR_RETURN(fields, BindRow(node.arg(), clause));
  }
  for (ExpressionPtr& field : fields) {
    field = MakeIsNull(field);
    if (node.nulltesttype() == pg_query::IS_NOT_NULL) field = MakeNot(field);
  }
  return MakeAnd(std::move(fields));
}

Result<ExpressionPtr> Binder::BindBooleanTest(const pg_query::BooleanTest& node,
                                              const Clause& clause) {
  static constexpr std::string_view kNames[] = {"IS TRUE",      "IS NOT TRUE", "IS FALSE",
                                                "IS NOT FALSE", "IS UNKNOWN",  "IS NOT UNKNOWN"};
  const int index = node.booltesttype() - pg_query::IS_TRUE;
  ASSIGN_OR_RETURN(ExpressionPtr value, BindExpression(node.arg(), clause));
  ASSIGN_OR_RETURN(value, CoerceArgument(std::move(value), oid::kBool, kNames[index]));
  const ExpressionPtr test = node.booltesttype() >= pg_query::IS_UNKNOWN
                                 ? MakeIsNull(value)
                                 : MakeNotDistinct(value, MakeBoolean(index < 2));
  return index % 2 == 0 ? test : MakeNot(test);
}

Result<ExpressionPtr> Binder::BindCase(const pg_query::CaseExpr& node, const Clause& outer_clause) {
  const Clause clause =
      outer_clause.Without(Clause::kSetCalls | Clause::kRoutines, outer_clause.name);
  ExpressionPtr operand;
  if (node.has_arg()) {
    ASSIGN_OR_RETURN(operand, BindExpression(node.arg(), clause));
    ASSIGN_OR_RETURN(operand, ResolveUnknown(operand));
  }
  ExpressionList arguments;
  BranchConditions unmatched(clause.scope);
  for (const Node& when : node.args()) {
    ASSIGN_OR_RETURN(ExpressionPtr condition, BindExpression(when.case_when().expr(), clause));
    if (operand != nullptr) {
      ASSIGN_OR_RETURN(condition, ApplyOperator("=", {operand, condition}));
    }
    ASSIGN_OR_RETURN(condition, CoerceArgument(condition, oid::kBool, "CASE/WHEN"));
    arguments.push_back(condition);
    const ExpressionPtr is_taken = MakeNotDistinct(condition, MakeBoolean(true));
    {
      BranchConditions matched(clause.scope);
      matched.Add(is_taken);
      ASSIGN_OR_RETURN(arguments.emplace_back(), BindExpression(when.case_when().result(), clause));
    }
    unmatched.Add(MakeNot(is_taken));
  }
  arguments.push_back(MakeNull(oid::kUnknown));
  if (node.has_defresult()) {
    ASSIGN_OR_RETURN(arguments.back(), BindExpression(node.defresult(), clause));
  }
  std::vector<ExpressionPtr*> results = {&arguments.back()};
  for (size_t i = 1; i < arguments.size(); i += 2) results.push_back(&arguments[i]);
  ASSIGN_OR_RETURN(const types::Type type, CoerceToCommonType(results, "CASE"));
  if (operand == nullptr || !IsVolatile(*operand)) {
    return MakeExpression(Kind::kCase, type, std::move(arguments));
  }

  // A volatile operand must be evaluated once.
  operand = arguments[0]->arguments[0];
  for (size_t i = 0; i + 1 < arguments.size(); i += 2) {
    if (!IsNativeEquality(*arguments[i]) || arguments[i]->arguments[0]->type != operand->type) {
      return MakeUnsupportedError("CASE with a volatile operand and values of different types");
    }
    arguments[i] = ExpressionPtr(arguments[i]->arguments[1]);
  }
  arguments.insert(arguments.begin(), operand);
  return MakeExpression(Kind::kSimpleCase, type, std::move(arguments));
}

Result<ExpressionPtr> Binder::BindCoalesce(const pg_query::CoalesceExpr& node,
                                           const Clause& clause) {
  const Clause inner = clause.Without(Clause::kSetCalls | Clause::kRoutines, clause.name);
  ExpressionList arguments;
  BranchConditions branch(clause.scope);
  for (const Node& argument : node.args()) {
    ASSIGN_OR_RETURN(arguments.emplace_back(), BindExpression(argument, inner));
    branch.Add(MakeIsNull(arguments.back()));
  }
  ASSIGN_OR_RETURN(const types::Type type, CoerceToCommonType(&arguments, "COALESCE"));
  return MakeExpression(Kind::kCoalesce, type, std::move(arguments));
}

Result<ExpressionPtr> Binder::BindMinMax(const pg_query::MinMaxExpr& node, const Clause& clause) {
  const bool is_least = node.op() == pg_query::IS_LEAST;
  ASSIGN_OR_RETURN(ExpressionList arguments, BindList(node.args(), clause));
  ASSIGN_OR_RETURN(const types::Type type,
                   CoerceToCommonType(&arguments, is_least ? "LEAST" : "GREATEST"));
  RETURN_IF_ERROR(CoerceToComparable(arguments[0], "ordering").status());
  ASSIGN_OR_RETURN(const ExpressionPtr call,
                   ApplyFunction(is_least ? "least" : "greatest", std::move(arguments)));
  Expression result = *call;
  result.type = type;
  return MakeExpression(std::move(result));
}

Result<ExpressionPtr> Binder::BindArray(const pg_query::A_ArrayExpr& node, const Clause& clause,
                                        std::optional<types::Oid> element_type) {
  if (!node.elements().empty() && node.elements(0).has_a_array_expr()) {
    return MakeUnsupportedError("a multidimensional array");
  }
  ASSIGN_OR_RETURN(ExpressionList elements, BindList(node.elements(), clause));
  for (ExpressionPtr& element : elements) {
    if (types::GetElementType(element->type.oid) != oid::kInvalid) {
      return MakeUnsupportedError("a multidimensional array");
    }
    if (element_type) {
      ASSIGN_OR_RETURN(element, CoerceExplicitly(element, *element_type));
    }
  }
  if (elements.empty()) {
    if (!element_type) {
      return MakeError(sqlstate::kIndeterminateDatatype, "cannot determine type of empty array");
    }
    return MakeConstant(types::GetArrayType(*element_type),
                        types::MakeArray(*element_type, std::span<const types::Value>()));
  }
  ASSIGN_OR_RETURN(const types::Type type, CoerceToCommonType(&elements, "ARRAY"));
  ASSIGN_OR_RETURN(const ExpressionPtr call, ApplyFunction("array", std::move(elements)));
  Expression result = *call;
  result.type.typmod = type.typmod;
  return MakeExpression(std::move(result));
}

Result<ExpressionPtr> Binder::BindJsonSubscripts(ExpressionPtr value, const NodeList& subscripts,
                                                 const Clause& clause) {
  ExpressionList path;
  for (const Node& subscript : subscripts) {
    if (!subscript.has_a_indices()) return MakeUnsupportedError("selecting a field of jsonb");
    if (subscript.a_indices().is_slice()) {
      return MakeError(sqlstate::kDatatypeMismatch, "jsonb subscript does not support slices");
    }
    ASSIGN_OR_RETURN(const ExpressionPtr key, BindExpression(subscript.a_indices().uidx(), clause));
    if (!types::CanCoerce(key->type.oid, oid::kText, types::CoercionContext::kImplicit) &&
        !types::CanCoerce(key->type.oid, oid::kInt4, types::CoercionContext::kImplicit)) {
      return MakeError(sqlstate::kDatatypeMismatch, "subscript type {} is not supported",
                       types::FormatType(key->type.oid));
    }
    ASSIGN_OR_RETURN(path.emplace_back(), CoerceExplicitly(key, oid::kText));
  }
  return MakeOperatorCall("#>", std::move(value), MakeFunctionCall("array", std::move(path)));
}

Result<ExpressionPtr> Binder::BindSubscript(const pg_query::A_Indirection& node,
                                            const Clause& clause) {
  composite_operand_ = &node.arg();
  ASSIGN_OR_RETURN(ExpressionPtr value, BindExpression(node.arg(), clause));
  if (value->type.oid == oid::kRecord) return BindPairField(*value, node.indirection());
  if (value->type.oid == oid::kJsonb) return BindJsonSubscripts(value, node.indirection(), clause);
  for (const Node& step : node.indirection()) {
    if (!step.has_a_indices())
      return MakeUnsupportedError("selecting a field of a composite value");
    const pg_query::A_Indices& indexes = step.a_indices();

    if (value->type.oid == oid::kName) {
      // The first byte, by which clients recognize the names of array types.
      ASSIGN_OR_RETURN(const ExpressionPtr index, BindExpression(indexes.uidx(), clause));
      if (indexes.is_slice() || index->kind != Kind::kConstant || index->type != oid::kInt4 ||
          context_->ReadConstant(*index) != types::Value::Integer(0)) {
        return MakeUnsupportedError("a subscript of type name other than [0]");
      }
      ASSIGN_OR_RETURN(value, CoerceExplicitly(value, oid::kText));
      ASSIGN_OR_RETURN(value, CoerceExplicitly(value, oid::kChar));
      continue;
    }
    if (types::GetElementType(value->type.oid) == oid::kInvalid) {
      return MakeError(sqlstate::kDatatypeMismatch,
                       "cannot subscript type {} because it does not support subscripting",
                       types::FormatType(value->type.oid));
    }
    if (node.indirection_size() > 1) return MakeUnsupportedError("a multidimensional subscript");
    const auto bind_index = [&](const Node& index, int32_t bound) -> Result<ExpressionPtr> {
      if (index.node_case() == Node::NODE_NOT_SET) return MakeInteger(oid::kInt4, bound);
      ASSIGN_OR_RETURN(ExpressionPtr result, BindExpression(index, clause));
      return CoerceArgument(std::move(result), oid::kInt4, "array subscript");
    };
    const int32_t typmod = value->type.typmod;
    ExpressionList arguments;
    arguments.reserve(3);
    arguments.push_back(value);
    if (indexes.is_slice()) {
      ASSIGN_OR_RETURN(arguments.emplace_back(),
                       bind_index(indexes.lidx(), std::numeric_limits<int32_t>::min()));
    }
    ASSIGN_OR_RETURN(arguments.emplace_back(),
                     bind_index(indexes.uidx(), std::numeric_limits<int32_t>::max()));
    ASSIGN_OR_RETURN(value, ApplyFunction(indexes.is_slice() ? "array_slice" : "array_subscript",
                                          std::move(arguments)));
    Expression result = *value;
    result.type.typmod = typmod;
    value = MakeExpression(std::move(result));
  }
  return value;
}

Result<ExpressionPtr> Binder::BindValueFunction(const pg_query::SQLValueFunction& node,
                                                const Clause& clause) {
  std::string name;
  switch (node.op()) {
    case pg_query::SVFOP_CURRENT_TIME:
    case pg_query::SVFOP_CURRENT_TIME_N:
      return MakeUnsupportedError("CURRENT_TIME");
    case pg_query::SVFOP_CURRENT_ROLE:
    case pg_query::SVFOP_USER:
      name = "current_user";
      break;
    case pg_query::SVFOP_CURRENT_CATALOG:
      name = "current_database";
      break;
    default: {
      Node wrapper;
      *wrapper.mutable_sqlvalue_function() = node;
      name = GetResultColumnName(wrapper);
    }
  }
  pg_query::FuncCall call;
  call.add_funcname()->mutable_string()->set_sval(name);
  ASSIGN_OR_RETURN(ExpressionPtr value, BindFunction(call, clause));
  if (node.typmod() < 0) return value;
  constexpr int32_t kMaxPrecision = 6;
  const types::Type type(value->type.oid, std::min(node.typmod(), kMaxPrecision));
  return CoerceExplicitly(std::move(value), type);
}

}  // namespace kintsugi::sql
