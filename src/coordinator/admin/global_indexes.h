#pragma once

#include <set>

#include "coordinator/admin/functions.h"

namespace kintsugi::coordinator::admin {

// Compares each global index with its table, at one snapshot. Returns the shards whose entries
// differ, and all those of a group with an invalid index.
Task<Result<std::set<ShardId>>> FindShardsWithWrongEntries(AdminCall& call);

// Also edits the pending catalogs in `data`. Returns whether it has changed anything.
bool MarkGlobalIndexesInvalid(ColocationId group_id, catalog::CatalogData* data);

// Must precede any command that lets a shard of the group serve without all its writes.
Task<Status> InvalidateGlobalIndexes(AdminCall& call, ColocationId group_id);

}  // namespace kintsugi::coordinator::admin
