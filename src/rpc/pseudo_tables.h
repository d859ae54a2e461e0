#pragma once

#include <cstdint>

#include "common/ids.h"

// Ids in LockRules and TableUse that no table of the catalog has.
namespace kintsugi::rpc {

// Among `scanned_table_ids`, it makes writes that send each shard several batches take turns,
// because each would evict the other.
inline constexpr TableId kBulkLoadTableId = TableId{1} << 31;

// A write takes kKeyShare on it if its rules do not tell which reference keys it uses.
inline constexpr TableId kAnyReferenceTableId = 0;

// For a decision record or a staged table, by the id of its job or its table.
constexpr TableId GetJobTableId(uint64_t id) { return static_cast<TableId>(id) | kBulkLoadTableId; }

}  // namespace kintsugi::rpc
