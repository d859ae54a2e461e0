#pragma once

#include <cstdint>

#include "metadata/command.pb.h"
#include "metadata/snapshot.h"

// The part of the metadata that a backup holds.
namespace kintsugi::metadata {

// Omits the reference rows.
ClusterContent ExportContent(const Snapshot& snapshot);
// Changes with the content, except when values of a sequence are reserved.
uint64_t ComputeContentVersion(const Snapshot& snapshot);
// Changes when values of a sequence are reserved.
uint64_t HashSequenceValues(const Snapshot& snapshot);

inline uint64_t GetSchemaVersion(const ClusterContent::Group& group) {
  return group.schema_history().empty() ? 0 : group.schema_history().rbegin()->version();
}

}  // namespace kintsugi::metadata
