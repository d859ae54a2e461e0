#include "sql/ddl/generated_columns.h"

#include "sql/ddl/sqlite_text.h"
#include "sql/ddl/table_copy.h"

namespace kintsugi::sql::ddl {

Status SetGeneration(Editor& editor, const catalog::Table& table, catalog::Column* column,
                     const pg_query::Node& expression) {
  TableExpressionOptions options =
      editor.MakeExpressionOptions(table, TableExpressionKind::kGeneration);
  options.target = {column->id(), column->name(), GetColumnType(*column)};
  ASSIGN_OR_RETURN(*column->mutable_generation(),
                   CompileCatalogExpression(expression, std::move(options)));
  for (const catalog::ColumnId id : column->generation().column_ids()) {
    const catalog::Column& source = *catalog::FindColumn(table, id);
    if (!source.has_generation()) continue;
    return MakeError(sqlstate::kInvalidObjectDefinition,
                     "cannot use generated column \"{}\" in column generation expression",
                     source.name());
  }
  return {};
}

Status SetGeneration(Editor& editor, catalog::Table* table, const pg_query::ColumnDef& definition) {
  for (const pg_query::Node& clause : definition.constraints()) {
    if (clause.constraint().contype() != pg_query::CONSTR_GENERATED) continue;
    return SetGeneration(editor, *table, *ResolveColumn(table, definition.colname()),
                         clause.constraint().raw_expr());
  }
  return {};
}

void PlanGeneration(Editor& editor, const catalog::Table& table, const catalog::Column& column) {
  Draft& draft = editor.draft();
  const auto tree = ParseExpression(column.generation().source());
  if (!tree.ok() ||
      !editor.CompileExpression(**tree, table, TableExpressionKind::kConversion).ok()) {
    draft.required_empty_tables[table.id()] =
        "adding a generated column whose expression an index could not have";
    return;
  }
  std::string sql = ApplyConversions(column.generation().sql(), table, draft.conversions);
  draft.conversions[table.id()][column.id()] = std::move(sql);
  draft.has_rewrite = true;
}

Status CheckActionsAvoidGeneration(const catalog::Table& table) {
  for (const catalog::Constraint& key : table.constraints()) {
    if (key.on_update() < catalog::ACTION_CASCADE && key.on_delete() <= catalog::ACTION_CASCADE)
      continue;
    for (const catalog::Column& column : table.columns()) {
      if (column.has_generation() && Contains(key.column_ids(), column.id())) {
        return MakeError(
            sqlstate::kSyntaxError,
            "invalid ON {} action for foreign key constraint containing generated column",
            key.on_update() >= catalog::ACTION_CASCADE ? "UPDATE" : "DELETE");
      }
      if (std::ranges::find_first_of(key.column_ids(), column.generation().column_ids()) !=
          key.column_ids().end()) {
        return MakeUnsupportedError(
            fmt::format("a referential action that changes a source of generated column \"{}\"",
                        column.name()));
      }
    }
  }
  return {};
}

}  // namespace kintsugi::sql::ddl
