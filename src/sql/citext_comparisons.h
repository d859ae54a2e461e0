#pragma once

#include <string>

#include "sql/compiler.h"

namespace kintsugi::sql {

// Rewrites the comparisons of citext in a view's query that cannot name their operator's schema.
// USING and NATURAL become ON, and a row is compared with a subquery in lower case. Returns `query`
// itself if it has none, or if the result would be invalid.
std::string ExpandCitextComparisons(const std::string& query, const Catalogs& catalogs);

}  // namespace kintsugi::sql
