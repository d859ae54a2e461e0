#pragma once

#include <cstdint>

#include "common/tagged_integer.h"

namespace kintsugi {

// Zero means "none" in every id.
using NodeId = TaggedInteger<struct NodeIdTag, uint32_t>;
using ShardId = TaggedInteger<struct ShardIdTag, uint32_t>;
using ColocationId = uint32_t;
using TableId = uint32_t;
using RepairId = TaggedInteger<struct RepairIdTag, uint64_t>;

// Per-shard counter that every change of leader or of the active set raises.
using Epoch = TaggedInteger<struct EpochTag, uint64_t>;
// Position in one shard's statement sequence. The first entry has LSN 1.
using Lsn = TaggedInteger<struct LsnTag, uint64_t>;
// Per-node counter that every process start raises.
using Incarnation = TaggedInteger<struct IncarnationTag, uint64_t>;

}  // namespace kintsugi
