#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "sql/parser.h"
#include "types/context.h"
#include "types/functions.h"
#include "types/type.h"

// Expressions that are stored in a table's definition.
namespace kintsugi::sql {

Result<types::Type> ResolveTypeName(const pg_query::TypeName& type_name);
// Also refuses the row types of the tables and views in `catalog`, which may be null.
Result<types::Type> ResolveTypeName(const pg_query::TypeName& type_name,
                                    const catalog::Catalog* catalog);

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
};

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
  // For a default that is exactly nextval('name'): that name. `sql` is then empty.
  std::optional<std::string> sequence_name;
};

Result<TableExpression> CompileTableExpression(const pg_query::Node& expression,
                                               const TableExpressionOptions& options);
// The same for the `text` of an earlier result.
Result<TableExpression> CompileTableExpression(std::string_view text,
                                               const TableExpressionOptions& options);

}  // namespace kintsugi::sql
