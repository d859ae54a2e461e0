#pragma once

#include <cstddef>

#include "rpc/schema_versions.h"

namespace kintsugi::metadata {

using rpc::SchemaHistory;

// A shard can be migrated to each of the last this many versions.
inline constexpr size_t kUncompactedVersionCount = 16;

// Appends `change`, and removes the definitions of the tables, indexes and triggers that were
// dropped kUncompactedVersionCount versions earlier.
void AppendToHistory(rpc::SchemaChange change, SchemaHistory& history);

// Returns the bytes of the definitions that stay in `history` until more objects are dropped.
size_t MeasureLiveDefinitions(SchemaHistory history);
// The same with the recently dropped ones, which takes less time.
size_t MeasureDefinitions(const SchemaHistory& history);

}  // namespace kintsugi::metadata
