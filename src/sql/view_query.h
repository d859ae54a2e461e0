#pragma once

#include <string>

#include "catalog/catalog.h"
#include "catalog/names.h"
#include "common/status.h"

namespace kintsugi::sql {

struct Catalogs;

// The relpersistence of the target of a write that refreshes a materialized view. No text has it.
inline constexpr std::string_view kRefreshedViewMark = "m";

// Empty for a table that is no materialized view.
inline const catalog::ViewQuery& GetViewQuery(const catalog::Table& view) {
  return view.has_query() ? view.query() : view.materialized_query();
}

// Includes the materialized ones.
std::vector<const catalog::Table*> ListViews(const catalog::Definitions& definitions);

// Returns the view's query in PostgreSQL's dialect, for the current names and columns of its
// sources. Aliases hide later renames and added columns from the rest of the text. The result
// columns have the names `view.query().output_names()`. A source has its schema unless `path` finds
// it.
std::string FormatViewQuery(const catalog::Catalog& catalog, const catalog::Table& view,
                            const catalog::SearchPath& path = {.schema_ids = {}});
// Likewise, with the names of the view's own columns, and without stored names.
Result<std::string> FormatViewDefinition(const catalog::Table& view, const Catalogs& catalogs);

}  // namespace kintsugi::sql
