#include "sql/table_expression.h"

#include <algorithm>

#include "catalog/functions.h"
#include "common/memory_account.h"
#include "common/work_meter.h"
#include "sql/binder/binder.h"
#include "sql/generator/deparse.h"
#include "sql/generator/sql_generator.h"
#include "sql/planner/normalize.h"
#include "sql/stored_names.h"
#include "sql/syntax_tree.h"
#include "sql/tree/table_layout.h"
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
    case TableExpressionKind::kGeneration:
      return "column generation expressions";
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
  if (options.kind == TableExpressionKind::kIndexExpression ||
      options.kind == TableExpressionKind::kConversion)
    return binder->ResolveUnknown(*value);
  return binder->CoerceToColumn(*value, options.target.name, options.target.type,
                                "default expression");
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
  const auto is_raise = [](const Expression& node) {
    return node.kind == Expression::Kind::kRaise;
  };
  if (options.kind != TableExpressionKind::kConversion && ContainsNode(expression, is_raise))
    return MakeUnsupportedError("a cast to a domain in an index");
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

// Returns null unless `node` is a call of a user function.
const catalog::Function* FindCalledFunction(const Expression& node,
                                            const catalog::NameResolver& names) {
  if (node.kind != Expression::Kind::kHostCall) return nullptr;
  const std::vector<StoredName> stored = ListStoredNames(node.text);
  return stored.empty()
             ? nullptr
             : catalog::FindFunction(names.definitions().header, stored[0].GetFunctionId());
}

// A user function has the volatility that it declares.
types::Volatility GetVolatility(const Expression& expression,
                                const TableExpressionOptions& options) {
  using types::Volatility;
  Volatility volatility = Volatility::kImmutable;
  ContainsNode(expression, [&](const Expression& node) {
    const bool is_enum_cast = node.kind == Expression::Kind::kCast &&
                              (types::IsEnumOrEnumArray(node.type.oid) ||
                               types::IsEnumOrEnumArray(node.arguments[0]->type.oid));
    const catalog::Function* function = FindCalledFunction(node, options.names);
    if (function != nullptr && function->volatility() == catalog::VOLATILITY_IMMUTABLE)
      return false;
    if (!is_enum_cast || options.kind != TableExpressionKind::kConversion)
      volatility = std::max(volatility, GetNodeVolatility(node));
    return false;
  });
  return volatility;
}

// Replaces the calls of user functions with their bodies. `*opaque` becomes one that has none.
ExpressionPtr ExpandFunctions(const ExpressionPtr& expression, const catalog::NameResolver& names,
                              const catalog::Function** opaque) {
  constexpr uint64_t kWorkPerNode = 10;
  CheckWork(kWorkPerNode);
  const catalog::Function* function = FindCalledFunction(*expression, names);
  if (function == nullptr)
    return MapArguments(expression, [&](const ExpressionPtr& argument) {
      return ExpandFunctions(argument, names, opaque);
    });
  if (expression->guard != nullptr) return ExpandFunctions(expression->guard, names, opaque);
  *opaque = function;
  return MakeNull(expression->type);
}

// Returns whether `expression` may use each of `columns`. A name of none of them may stand for the
// whole row, or get a hint at a similar one.
std::vector<bool> FindUsedColumns(const pg_query::Node& expression,
                                  std::span<const ExpressionColumn> columns) {
  std::vector<bool> is_used(columns.size());
  const auto visit = [&](const pg_query::Node& node) {
    if (!node.has_column_ref()) return true;
    const std::string& name = node.column_ref().fields().rbegin()->string().sval();
    const auto column = std::ranges::find(columns, name, &ExpressionColumn::name);
    if (column == columns.end()) {
      is_used.assign(columns.size(), true);
    } else {
      is_used[column - columns.begin()] = true;
    }
    return false;
  };
  if (visit(expression)) VisitNodes(expression, visit);
  return is_used;
}

}  // namespace

ExpressionPtr SimplifyTableExpression(const ExpressionPtr& expression, StatementContext* context) {
  // A constant that is too slow for an event loop stays too.
  constexpr uint64_t kSimplificationWorkBudget = 1'000'000;
  const Result<ExpressionPtr> simplified = RunWithLimits(
      kSimplificationWorkBudget, [&] { return SimplifyExpression(expression, context); });
  return simplified.ok() ? *simplified : expression;
}

TableExpressionOptions MakeTableExpressionOptions(const catalog::Table& table,
                                                  TableExpressionKind kind,
                                                  const catalog::NameResolver& names) {
  TableExpressionOptions options{.kind = kind, .table_name = table.name(), .names = names};
  options.columns.reserve(table.columns_size());
  for (const catalog::Column& column : table.columns())
    options.columns.push_back({column.id(), column.name(), GetColumnType(column)});
  return options;
}

Result<catalog::Expression> CompileCatalogExpression(const pg_query::Node& expression,
                                                     TableExpressionOptions options) {
  ASSIGN_OR_RETURN(TableExpression compiled, CompileTableExpression(expression, options));
  RETURN_IF_ERROR(AdmitMemory(compiled.sql.size()));
  catalog::Expression result;
  result.set_sql(compiled.sql);
  result.set_source(compiled.text);
  result.set_type_oid(compiled.type.oid);
  result.set_enum_labels(
      std::string(CatalogTypes(options.names).FindEnumLabels(compiled.type.oid).value_or("")));
  result.mutable_function_ids()->Add(compiled.function_ids.begin(), compiled.function_ids.end());
  result.mutable_column_ids()->Add(compiled.column_ids.begin(), compiled.column_ids.end());
  if (options.kind == TableExpressionKind::kCheck) {
    options.column_qualifier = "NEW";
    ASSIGN_OR_RETURN(compiled, CompileTableExpression(expression, options));
    result.set_trigger_sql(compiled.sql);
  }
  return result;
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
  // With all columns in scope, a table's definition would take time quadratic in its width.
  const std::vector<bool> is_used = FindUsedColumns(expression, options.columns);
  for (size_t index = 0; index < options.columns.size(); ++index) {
    if (options.kind == TableExpressionKind::kDefault) break;
    const ExpressionColumn& column = options.columns[index];
    const VariableId variable = context.AddVariable(Variable{column.type, 0, column.id});
    if (!is_used[index]) continue;
    table.columns.push_back({column.name, context.MakeReference(variable)});
    physical_names[variable] = options.column_qualifier +
                               (options.column_qualifier.empty() ? "" : ".") +
                               catalog::GetPhysicalColumnName(column.id);
    names[variable] = column.name;
  }
  Binder binder({.names = options.names, .literal_context = &options.context}, &context);
  ASSIGN_OR_RETURN(const ExpressionPtr written,
                   BindTableExpression(expression, options, &scope, &binder));
  const catalog::Function* opaque_function = nullptr;
  const ExpressionPtr bound = ExpandFunctions(written, options.names, &opaque_function);
  result.needs_coordinator = opaque_function != nullptr;
  result.function_ids = context.user_code.function_ids;
  result.volatility = GetVolatility(*written, options);
  const auto is_look_up = [&](const Expression& node) {
    return IsHostNode(node) && FindCalledFunction(node, options.names) == nullptr;
  };
  if (ContainsNode(*bound, is_look_up) || ContainsNode(*written, is_look_up)) {
    return MakeUnsupportedError(
        fmt::format("a catalog look-up in {}", GetClauseName(options.kind)));
  }
  const bool must_be_immutable =
      options.kind != TableExpressionKind::kCheck && options.kind != TableExpressionKind::kDefault;
  const bool is_mutable = must_be_immutable && result.volatility != types::Volatility::kImmutable;
  if (opaque_function != nullptr && options.kind != TableExpressionKind::kDefault && !is_mutable) {
    return MakeUnsupportedError(
        fmt::format("the function {}, which is not a single expression, in {}",
                    opaque_function->name(), GetClauseName(options.kind)));
  }
  // Every placement computes an index's entries and a conversion by itself.
  if (must_be_immutable && !is_mutable && options.kind != TableExpressionKind::kGeneration &&
      GetVolatility(*bound, options) != types::Volatility::kImmutable) {
    if (options.kind != TableExpressionKind::kConversion)
      return MakeUnsupportedError("an IMMUTABLE function whose body is not immutable in an index");
    result.volatility = types::Volatility::kStable;
  }
  ContainsNode(*written, [&](const Expression& node) {
    const uint32_t id =
        context.GetVariable(node.kind == Expression::Kind::kVariable ? node.id : 0).column_id;
    std::vector<uint32_t>& ids = result.column_ids;
    if (id != 0 && std::find(ids.begin(), ids.end(), id) == ids.end()) ids.push_back(id);
    return false;
  });
  result.type = bound->type;
  result.text = DeparseExpression(*written, names);
  const ExpressionPtr evaluated = SimplifyTableExpression(bound, &context);
  SqlGenerator generator(&context, nullptr);
  if (options.kind == TableExpressionKind::kGeneration) {
    if (result.volatility != types::Volatility::kImmutable)
      return MakeError(sqlstate::kInvalidObjectDefinition,
                       "generation expression is not immutable");
  } else if (options.kind != TableExpressionKind::kCheck &&
             options.kind != TableExpressionKind::kDefault) {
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
