#pragma once

#include <string>

#include "catalog/catalog.h"
#include "sql/ddl/editor.h"

// A table's distribution and expiry in a dump. pg_dump copies pg_attribute.attoptions verbatim into
//
//   ALTER TABLE ONLY t ALTER COLUMN c SET (n_distinct=0 /* kintsugi: key=value key=value */);
//
// before the table's rows. PostgreSQL sets an option to its default, and Kintsugi reads the
// comment.
namespace kintsugi::sql::ddl {

// Of a new or restored group. Splits may raise the count of an existing one further.
inline constexpr int64_t kMaxInitialShardCount = 64000;

// Returns the element of attoptions, or an empty string if the column needs none.
std::string FormatDumpAnnotation(const catalog::Catalog& catalog, const catalog::Table& table,
                                 const catalog::Column& column);

// `statement` is an ALTER TABLE that has just been applied.
Status ApplyDumpAnnotations(Editor& editor, const ParsedStatement& statement);

// Rows must not expire while a restore has yet to add the foreign keys that reference them. It
// also removes the provisional indexes that have been replaced.
void ActivatePendingExpiries(catalog::Definitions* catalog);

// The number that tells `group` from the others in a dump. A restored group keeps its number.
uint32_t GetDumpedGroupId(const catalog::CatalogData& catalog,
                          const catalog::ColocationGroup& group);

}  // namespace kintsugi::sql::ddl
