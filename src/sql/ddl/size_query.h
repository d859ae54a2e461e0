#pragma once

#include <span>
#include <string>

#include "catalog/catalog.h"

namespace kintsugi::sql::ddl {

// Returns a query for one integer: the estimated bytes of the pages that `indexes` and, with
// `includes_table`, the table itself take for the relation `rows`, which has the table's columns.
std::string RenderSizeQuery(const catalog::Table& table, bool includes_table,
                            std::span<const catalog::Index* const> indexes,
                            const std::string& rows);

}  // namespace kintsugi::sql::ddl
