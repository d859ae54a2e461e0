#pragma once

#include <map>
#include <optional>
#include <string>

#include "catalog/catalog.h"

namespace kintsugi::coordinator {

// Maps the path of each object that was added or removed, and of each changed field of another
// object, to its new value. A removed object has none. A path consists of field numbers and object
// ids, and each part ends with "/".
using CatalogDiff = std::map<std::string, std::optional<std::string>>;

CatalogDiff DiffCatalogs(const catalog::CatalogData& old_data,
                         const catalog::CatalogData& new_data);

// Whether a path of one diff equals or contains a path of the other.
bool HaveOverlappingPaths(const CatalogDiff& left, const CatalogDiff& right);

}  // namespace kintsugi::coordinator
