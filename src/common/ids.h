#pragma once

#include <cstdint>

namespace kintsugi {

// Zero means "none" in every id.
using NodeId = uint32_t;
using ShardId = uint32_t;
using ColocationId = uint32_t;
using TableId = uint32_t;
using RepairId = uint64_t;

// Per-shard counter that every change of leader or of the active set raises.
using Epoch = uint64_t;
// Position in one shard's statement sequence. The first entry has LSN 1.
using Lsn = uint64_t;
// Per-node counter that every process start raises.
using Incarnation = uint64_t;

}  // namespace kintsugi
