#pragma once

#include <optional>

#include "catalog/names.h"

namespace kintsugi::catalog {

// What the system catalogs of one database show: no object of another database, no null guard, and
// nothing that a column has copied from its domain. Returns nullopt if that is all of
// `definitions`.
std::optional<Definitions> MakeDatabaseView(const Definitions& definitions, DatabaseId database_id);

}  // namespace kintsugi::catalog
