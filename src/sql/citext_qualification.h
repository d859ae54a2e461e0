#pragma once

#include <string>

#include "catalog/catalog.h"
#include "sql/compiler.h"

// PostgreSQL finds the operators and functions of citext through the search path, and silently uses
// those of text if the path lacks their schema, as it does while a dump is restored. These
// functions take and return text with stored names. If `catalogs.search_path` lacks that schema,
// the result names it in each use, and spells out the forms that cannot name one, such as BETWEEN.
namespace kintsugi::sql {

Result<std::string> QualifyCitextInQuery(std::string query, const Catalogs& catalogs);
Result<std::string> QualifyCitextInTriggerCondition(const std::string& condition,
                                                    const catalog::Table& table,
                                                    const Catalogs& catalogs);

}  // namespace kintsugi::sql
