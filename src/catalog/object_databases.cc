#include "catalog/object_databases.h"

#include <algorithm>
#include <optional>

#include "catalog/functions.h"

namespace kintsugi::catalog {
namespace {

std::optional<SchemaId> FindSchemaId(const Catalog& catalog, ObjectId id) {
  if (const Sequence* sequence = catalog.FindSequence(id)) return sequence->schema_id();
  if (const Function* function = FindFunction(catalog.data(), id)) return function->schema_id();
  for (const Table* table : {catalog.FindTableOrView(id), catalog.FindIndex(id).table,
                             catalog.FindConstraint(id).table}) {
    if (table != nullptr) return table->schema_id();
  }
  for (const Table& table : catalog.definitions().tables) {
    if (std::ranges::count(table.triggers(), id, &Trigger::id) > 0) return table.schema_id();
  }
  return std::nullopt;
}

}  // namespace

bool IsInOtherDatabase(const Catalog& catalog, const SearchPath& path, ObjectId id) {
  if (id < kFirstObjectId) return false;
  const std::optional<SchemaId> schema_id = FindSchemaId(catalog, id);
  return schema_id && !NameResolver(catalog.definitions(), path).IsInDatabase(*schema_id);
}

}  // namespace kintsugi::catalog
