#pragma once

#include "catalog/catalog.h"
#include "coordinator/execution/cancellation.h"
#include "coordinator/execution/loop_context.h"
#include "io/task.h"

// Measures one placement of each shard, in bounded time. Results are exact if the group has at most
// 32 shards, all available, and the B-tree has at most 512 pages in each. Otherwise they are
// extrapolated from that many shards and pages.
namespace kintsugi::coordinator {

struct TreeSize {
  double size_bytes = 0;
  double entry_count = 0;
};

// The rows of `table`, without its other indexes.
Task<Result<TreeSize>> MeasureTable(LoopContext& context, const catalog::Table& table,
                                    Cancellation* cancellation);
// Zero for the primary key that holds the rows, and for an index of a reference table.
Task<Result<TreeSize>> MeasureIndex(LoopContext& context, const catalog::Table& table,
                                    const catalog::Index& index, Cancellation* cancellation);

}  // namespace kintsugi::coordinator
