#include "sql/ddl/null_guards.h"

#include "types/io.h"

namespace kintsugi::sql::ddl {

Status AddNullGuard(Editor& editor, catalog::Table* table, catalog::Index* index) {
  catalog::Index guard = *index;
  index->set_are_nulls_equal(true);
  guard.set_id(editor.AllocateId());
  guard.set_is_null_guard(true);
  guard.clear_constraint_id();
  for (catalog::IndexKey& key : *guard.mutable_keys()) {
    const catalog::Column* column = catalog::FindColumn(*table, key.column_id());
    const std::string source =
        column != nullptr ? types::QuoteIdentifier(column->name()) : key.expression().source();
    ASSIGN_OR_RETURN(const auto tree, ParseExpression(fmt::format("\"non-null key\"({})", source)));
    ASSIGN_OR_RETURN(
        *key.mutable_expression(),
        editor.CompileExpression(*tree, *table, TableExpressionKind::kIndexExpression));
    key.clear_column_id();
  }
  *table->add_indexes() = std::move(guard);
  return {};
}

void RenameIndex(catalog::Table* table, const catalog::Index& index, const std::string& new_name) {
  const catalog::Index& guard = GetConflictIndex(*table, index);
  for (catalog::Index& other : *table->mutable_indexes()) {
    if (&other == &index || &other == &guard) other.set_name(new_name);
  }
}

}  // namespace kintsugi::sql::ddl
