#pragma once

#include <string>

#include "catalog/catalog.h"
#include "sql/ddl/draft.h"

// A transaction that uses a table after it has distributed it, or changed its primary key or a
// column's stored values, copies the rows to a table with a new id. A rollback keeps the original.
namespace kintsugi::sql::ddl {

// Gives new ids to the table, its indexes and constraints, and the foreign keys that reference it,
// as if it had been dropped and created.
void RenumberTable(TableId table_id, Draft* draft);

// Returns the definition that receives the rows. The commit validates what it lacks.
catalog::Table MakeCopyTarget(catalog::Table table);

// Returns `table` with every column that its conversions may read.
catalog::Table AddDroppedColumns(catalog::Table table, const Draft& draft);

// A query for the rows of `table` on a shard that has `stored_table`, with the table's columns.
// `passed_values`, over the stored table, follow them as p0, p1, ...
std::string RenderConvertedRows(const catalog::Table& stored_table, const catalog::Table& table,
                                const Draft& draft, const Conversions& conversions,
                                const std::vector<std::string>& passed_values = {});
// Turns such a query into one with a column for each column id.
std::string RenderAllColumnIds(const catalog::Table& table, const std::string& query);

// Makes `sql`, which reads the table's columns, read their converted values.
std::string ApplyConversions(const std::string& sql, const catalog::Table& table,
                             const Conversions& conversions);

}  // namespace kintsugi::sql::ddl
