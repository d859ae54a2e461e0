#pragma once

#include "sql/ddl/editor.h"

namespace kintsugi::sql::ddl {

// Compiles GENERATED ALWAYS AS (`expression`). Requires that the table has all its columns.
Status SetGeneration(Editor& editor, const catalog::Table& table, catalog::Column* column,
                     const pg_query::Node& expression);
// Likewise for the column that `definition` has added, if that is generated.
Status SetGeneration(Editor& editor, catalog::Table* table, const pg_query::ColumnDef& definition);
// Makes the migration compute the new generated `column` for the existing rows.
void PlanGeneration(Editor& editor, const catalog::Table& table, const catalog::Column& column);
// Referential actions run on shards, which compute no generated column.
Status CheckActionsAvoidGeneration(const catalog::Table& table);

}  // namespace kintsugi::sql::ddl
