#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "rpc/control.pb.h"

// A schema version has a generation (consensus/generation.h) in its high bits, and counts the
// group's changes within that generation. So the version of a lost change is never used again.
namespace kintsugi::rpc {

// The changes of one co-location group, in version order.
using SchemaHistory = std::vector<std::shared_ptr<const SchemaChange>>;
using SchemaChanges = std::span<const std::shared_ptr<const SchemaChange>>;

inline uint64_t GetLastVersion(SchemaChanges changes) {
  return changes.empty() ? 0 : changes.back()->version();
}

inline SchemaChanges GetChangesUpTo(SchemaChanges changes, uint64_t version) {
  return {changes.begin(), std::ranges::upper_bound(changes, version, {}, &SchemaChange::version)};
}

inline SchemaChanges GetChangesAfter(SchemaChanges changes, uint64_t version) {
  return changes.subspan(GetChangesUpTo(changes, version).size());
}

}  // namespace kintsugi::rpc
