#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "sql/catalog_types.h"
#include "sql/parser.h"
#include "sql/tree/statement_context.h"
#include "types/context.h"
#include "types/functions.h"
#include "types/type.h"

// Expressions that are stored in a table's definition.
namespace kintsugi::sql {

struct ExpressionColumn {
  uint32_t id = 0;
  std::string name;
  types::Type type;
};

enum class TableExpressionKind {
  kCheck,            // Boolean.
  kDefault,          // No columns. Assigned to `target`.
  kIndexExpression,  // Immutable.
  kIndexPredicate,   // Boolean and immutable.
  kGeneration,       // Immutable. Assigned to `target`.
  kConversion,  // As kIndexExpression, but it runs at once, and so may use a type's definition.
};

struct TableExpressionOptions {
  TableExpressionKind kind = TableExpressionKind::kCheck;
  std::string table_name;
  std::vector<ExpressionColumn> columns;
  ExpressionColumn target;
  // A column is rendered as <column_qualifier>.c<id>, or as c<id> if this is empty.
  std::string column_qualifier;
  // Literals such as '2027-01-01'::timestamptz are converted once, in this context.
  types::EvaluationContext context;
  // The table already has the expression. Version 0.3 accepted sin and the like in an index.
  bool is_stored = false;
  catalog::NameResolver names;
};

TableExpressionOptions MakeTableExpressionOptions(const catalog::Table& table,
                                                  TableExpressionKind kind,
                                                  const catalog::NameResolver& names);

struct TableExpression {
  // An operand in SQLite's dialect, with no parameters. It has no COLLATE of its own: an index
  // column must add types::GetCollation(type).
  std::string sql;
  // PostgreSQL's dialect with the current column names, close to what pg_get_expr prints. It
  // compiles to the same `sql` in any context.
  std::string text;
  types::Type type;
  types::Volatility volatility = types::Volatility::kImmutable;
  std::vector<uint32_t> column_ids;     // The referenced columns, in order of first use.
  std::vector<std::string> zone_names;  // For an index: the arguments of AT TIME ZONE.
  std::set<uint32_t> function_ids;      // The user functions that it calls, directly or not.
  // For a default: only a coordinator can run one of those functions, so `sql` is only NULL.
  bool needs_coordinator = false;
  // For a default that is exactly nextval('name'): that name. `sql` is then empty.
  std::optional<std::string> sequence_name;
};

Result<TableExpression> CompileTableExpression(const pg_query::Node& expression,
                                               const TableExpressionOptions& options);
// The same in the catalog's form, for every kind but kDefault.
Result<catalog::Expression> CompileCatalogExpression(const pg_query::Node& expression,
                                                     TableExpressionOptions options);
// The same for the `text` of an earlier result.
Result<TableExpression> CompileTableExpression(std::string_view text,
                                               const TableExpressionOptions& options);

// Folds the constants of a bound table expression. One that fails stays, and so fails when a row is
// written, as in PostgreSQL.
ExpressionPtr SimplifyTableExpression(const ExpressionPtr& expression, StatementContext* context);

}  // namespace kintsugi::sql
