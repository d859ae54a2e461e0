#pragma once

#include <set>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "common/ids.h"
#include "metadata/command.pb.h"

namespace kintsugi::backup {

// The tables whose later metadata changes may depend on writes that shards have lost.
struct DependentTables {
  // Returns sentences for an operator, each with a leading space.
  std::string Describe() const;
  // Whether rows may be missing or wrong without an error.
  bool NeedsConfirmation() const;

  // Created in a shard's group, moved into it, copied, or short of a column since. They may lack
  // older data.
  std::vector<std::string> filled_names;
  // Of any group: dropped, truncated, or short of a column since. The lost writes may have held the
  // only copy of their rows.
  std::vector<std::string> source_names;
  // Their rows may violate a constraint, and nothing checks them again.
  std::vector<std::string> constrained_names;
  // A shard builds or converts them from its rows, and stops serving them if that fails.
  std::vector<std::string> rebuilt_names;
  std::vector<TableId> rebuilt_table_ids;
};

// The shards, which are in `colocation_ids`, have all writes that precede `archived`.
DependentTables FindDependentTables(const metadata::ClusterContent& archived,
                                    const metadata::ClusterContent& current,
                                    const std::set<ColocationId>& colocation_ids);

// Like DependentTables::Describe(), for a shard that goes back to an unknown time. It names every
// table of the group that has a constraint which nothing checks again.
std::string DescribeTablesAtRisk(const catalog::Catalog& catalog, ColocationId colocation_id);

// A sentence with a leading space for the report of a loss in the group, or "".
std::string DescribeInvalidatedIndexes(const catalog::Catalog& catalog, ColocationId group_id);

}  // namespace kintsugi::backup
