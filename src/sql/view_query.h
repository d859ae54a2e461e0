#pragma once

#include <string>

#include "catalog/catalog.h"

namespace kintsugi::sql {

// Returns the view's query in PostgreSQL's dialect, for the current names and columns of its
// sources. Aliases hide later renames and added columns from the rest of the text. The result
// columns have the names `view.query().output_names()`.
std::string FormatViewQuery(const catalog::Catalog& catalog, const catalog::Table& view,
                            bool qualifies_names);
// Likewise, with the names of the view's own columns.
std::string FormatViewDefinition(const catalog::Catalog& catalog, const catalog::Table& view,
                                 bool qualifies_names);

}  // namespace kintsugi::sql
