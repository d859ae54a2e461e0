#pragma once

#include <string>
#include <vector>

#include "metadata/snapshot.h"

namespace kintsugi::backup {

// The tables of a shard whose later metadata changes may depend on writes that the shard has lost.
struct DependentTables {
  // Created in the shard's group, moved into it, copied, or short of a column since. They may lack
  // older data.
  std::vector<std::string> filled_names;
  // Their rows may violate a constraint, and nothing checks them again.
  std::vector<std::string> constrained_names;
  // The shard builds or converts them from its rows, and stops serving if that fails.
  std::vector<std::string> rebuilt_names;
};

// The shard has all writes that precede `archived`.
DependentTables FindDependentTables(const metadata::ClusterContent& archived,
                                    const metadata::Snapshot& current, ColocationId colocation_id);

}  // namespace kintsugi::backup
