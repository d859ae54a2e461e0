#include "sql/table_expression.h"

#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/generator/deparse.h"
#include "sql/generator/sql_generator.h"
#include "sql/planner/normalize.h"
#include "types/index_functions.h"
#include "types/io.h"

namespace kintsugi::sql {
namespace {

std::string_view GetClauseName(TableExpressionKind kind) {
  switch (kind) {
    case TableExpressionKind::kCheck:
      return "check constraints";
    case TableExpressionKind::kDefault:
      return "DEFAULT expressions";
    case TableExpressionKind::kIndexExpression:
      return "index expressions";
    case TableExpressionKind::kIndexPredicate:
      return "index predicates";
    default:
      return "transform expressions";
  }
}

Result<ExpressionPtr> BindTableExpression(const pg_query::Node& node,
                                          const TableExpressionOptions& options, Scope* scope,
                                          Binder* binder) {
  const Clause clause{scope, GetClauseName(options.kind)};
  if (options.kind == TableExpressionKind::kCheck ||
      options.kind == TableExpressionKind::kIndexPredicate) {
    return binder->BindCondition(node, clause);
  }
  Result<ExpressionPtr> value = binder->BindExpression(node, clause);
  const bool is_default = options.kind == TableExpressionKind::kDefault;
  if (is_default && value.status().HasCode(sqlstate::kUndefinedColumn)) {
    return MakeError(sqlstate::kFeatureNotSupported,
                     "cannot use column reference in DEFAULT expression");
  }
  RETURN_IF_ERROR(value.status());
  if (options.kind == TableExpressionKind::kIndexExpression) return binder->ResolveUnknown(*value);
  return binder->CoerceToColumn(*value, options.target.name, options.target.type,
                                is_default ? "default expression" : "expression");
}

bool IsCastToText(const pg_query::Node& node) {
  return node.has_type_cast() && (GetNames(node.type_cast().type_name().names()).back() == "text" ||
                                  IsCastToText(node.type_cast().arg()));
}

Status CheckIndexable(const Expression& expression, const TableExpression& compiled,
                      const TableExpressionOptions& options) {
  if (compiled.volatility != types::Volatility::kImmutable) {
    return MakeError(
        sqlstate::kInvalidObjectDefinition, "functions in index {} must be marked IMMUTABLE",
        options.kind == TableExpressionKind::kIndexPredicate ? "predicate" : "expression");
  }
  const auto compares_elements = [](const Expression& node) {
    return node.kind == Expression::Kind::kAnyElement ||
           node.kind == Expression::Kind::kAllElements;
  };
  if (ContainsNode(expression, compares_elements))
    return MakeUnsupportedError("ANY or ALL in an index");
  Status status;
  ContainsNode(expression, [&](const Expression& node) {
    if (node.kind != Expression::Kind::kCall) return false;
    const types::Function& function = *node.call.function;
    if (types::IsMachineDependent(function) && !options.is_stored) {
      status = MakeUnsupportedError(
          fmt::format("{} on floating-point values in an index", function.name));
    } else if (types::TakesZoneName(function) &&
               node.arguments[0]->kind != Expression::Kind::kConstant) {
      status = MakeUnsupportedError("a time zone name that is not a constant in an index");
    }
    return !status.ok();
  });
  return status;
}

}  // namespace

Result<types::Type> ResolveTypeName(const pg_query::TypeName& type_name) {
  RETURN_IF_ERROR(CheckHandledFields(type_name, {"names", "typmods", "typemod", "array_bounds"}));
  const std::vector<std::string> names = GetNames(type_name.names());
  if (names.size() == 2 && names[0] == "information_schema") {
    return MakeUnsupportedError("type information_schema." + names[1]);
  }
  if (names.size() > 2 || (names.size() == 2 && names[0] != "pg_catalog")) {
    return MakeError(sqlstate::kUndefinedObject, "type \"{}.{}\" does not exist", names[0],
                     names.back());
  }
  std::vector<int32_t> modifiers;
  for (const pg_query::Node& modifier : type_name.typmods()) {
    if (!modifier.a_const().has_ival())
      return MakeUnsupportedError("a type modifier that is not an integer");
    modifiers.push_back(modifier.a_const().ival().ival());
  }
  return types::ResolveTypeName(names.back(), modifiers, !type_name.array_bounds().empty());
}

Result<types::Type> ResolveTypeName(const pg_query::TypeName& type_name,
                                    const catalog::Catalog* catalog) {
  Result<types::Type> type = ResolveTypeName(type_name);
  if (type.ok() || catalog == nullptr) return type;
  const std::string name = GetNames(type_name.names()).back();
  if (catalog->FindTable(name) == nullptr && catalog->FindView(name) == nullptr) return type;
  return MakeRowTypeError(name);
}

Result<TableExpression> CompileTableExpression(const pg_query::Node& expression,
                                               const TableExpressionOptions& options) {
  TableExpression result;
  if (options.kind == TableExpressionKind::kDefault && expression.has_func_call()) {
    result.sequence_name = GetSequenceArgument(expression.func_call());
    if (result.sequence_name) {
      const std::string literal = types::QuoteLiteral(*result.sequence_name);
      result.text = IsCastToText(expression.func_call().args(0))
                        ? fmt::format("nextval(({}::text)::regclass)", literal)
                        : fmt::format("nextval({}::regclass)", literal);
      result.type = options.target.type;
      result.volatility = types::Volatility::kVolatile;
      return result;
    }
  }
  StatementContext context;
  Scope scope;
  ScopeItem& table = scope.items.emplace_back(ScopeItem{.name = options.table_name});
  std::map<VariableId, std::string> physical_names;
  std::map<VariableId, std::string> names;
  for (const ExpressionColumn& column : options.columns) {
    if (options.kind == TableExpressionKind::kDefault) break;
    const VariableId variable = context.AddVariable(Variable{column.type, 0, column.id});
    table.columns.push_back({column.name, context.MakeReference(variable)});
    physical_names[variable] = options.column_qualifier +
                               (options.column_qualifier.empty() ? "" : ".") +
                               catalog::GetPhysicalColumnName(column.id);
    names[variable] = column.name;
  }
  Binder binder({.literal_context = &options.context}, &context);
  ASSIGN_OR_RETURN(const ExpressionPtr bound,
                   BindTableExpression(expression, options, &scope, &binder));
  if (ContainsNode(*bound, IsHostNode)) {
    return MakeUnsupportedError(
        fmt::format("a catalog look-up in {}", GetClauseName(options.kind)));
  }
  ContainsNode(*bound, [&](const Expression& node) {
    result.volatility = std::max(result.volatility, GetNodeVolatility(node));
    const uint32_t id =
        context.GetVariable(node.kind == Expression::Kind::kVariable ? node.id : 0).column_id;
    std::vector<uint32_t>& ids = result.column_ids;
    if (id != 0 && std::find(ids.begin(), ids.end(), id) == ids.end()) ids.push_back(id);
    return false;
  });
  result.type = bound->type;
  result.text = DeparseExpression(*bound, names);
  // A constant expression that fails does so when a row is written, as in PostgreSQL.
  const Result<ExpressionPtr> simplified = SimplifyExpression(bound, &context);
  const ExpressionPtr& evaluated = simplified.ok() ? *simplified : bound;
  SqlGenerator generator(&context, nullptr);
  if (options.kind == TableExpressionKind::kIndexExpression ||
      options.kind == TableExpressionKind::kIndexPredicate) {
    generator.set_is_index_definition(true);
    RETURN_IF_ERROR(CheckIndexable(*evaluated, result, options));
    ContainsNode(*evaluated, [&](const Expression& node) {
      if (node.kind == Expression::Kind::kCall && types::TakesZoneName(*node.call.function)) {
        result.zone_names.emplace_back(node.arguments[0]->value.view().bytes());
      }
      return false;
    });
  }
  ASSIGN_OR_RETURN(result.sql, generator.GenerateExpression(evaluated, physical_names));
  return result;
}

Result<TableExpression> CompileTableExpression(std::string_view text,
                                               const TableExpressionOptions& options) {
  ASSIGN_OR_RETURN(const auto node, ParseExpression(text));
  return CompileTableExpression(*node, options);
}

}  // namespace kintsugi::sql
