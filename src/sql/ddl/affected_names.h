#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "sql/ddl/shard_schema.h"

namespace kintsugi::sql::ddl {

// Returns the physical names of the tables whose statements may notice `steps`, directly or through
// their triggers. A shard may put off the migration for a statement that has none of them: see
// rpc::DeferrableChange. The catalogs describe the shards. Returns nothing if there are too many.
std::optional<std::vector<std::string>> FindAffectedNames(const catalog::Catalog& old_catalog,
                                                          const catalog::Catalog& new_catalog,
                                                          const MigrationOptions& options,
                                                          const rpc::SchemaSteps& steps);

}  // namespace kintsugi::sql::ddl
