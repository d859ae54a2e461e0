#pragma once

#include "catalog/catalog.h"
#include "catalog/names.h"

namespace kintsugi::catalog {

// Whether `id` is a relation, constraint, trigger or function of another database than that of
// `path`. One catalog has all databases, so an OID from a client needs this test.
bool IsInOtherDatabase(const Catalog& catalog, const SearchPath& path, ObjectId id);

}  // namespace kintsugi::catalog
