#pragma once

#include <memory>
#include <vector>

#include "rpc/control.pb.h"

namespace kintsugi::metadata {

// Element i raises a co-location group's schema to version i + 1.
using SchemaHistory = std::vector<std::shared_ptr<const rpc::SchemaChange>>;

// A shard can be migrated to each of the last this many versions.
inline constexpr size_t kUncompactedVersionCount = 16;

// Appends `change`, and removes the definitions of the triggers that were dropped
// kUncompactedVersionCount versions earlier. Those are most of a history's size.
void AppendToHistory(rpc::SchemaChange change, SchemaHistory& history);

}  // namespace kintsugi::metadata
