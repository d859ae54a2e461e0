#pragma once

#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// Returns, for each step of `plan`, how it reads the tables of its shards, such as "Search parcels
// using parcels_pkey". Shards keep no statistics, so SQLite plans a step there as it does here, on
// empty tables.
Result<std::vector<std::vector<std::string>>> ListTableAccesses(const sql::Plan& plan,
                                                                const catalog::Catalog& catalog);

}  // namespace kintsugi::coordinator
