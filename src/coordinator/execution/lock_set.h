#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "common/ids.h"
#include "coordinator/execution/fan_out.h"

namespace kintsugi::coordinator {

// A set of key locks and shard locks.
class LockSet {
 public:
  void AddTargets(std::span<const ShardTarget> targets);
  bool ContainsTargets(std::span<const ShardTarget> targets) const;
  // Sorted by shard id.
  std::vector<ShardTarget> ListTargets() const;

 private:
  std::map<ShardId, std::set<uint64_t>> key_hashes_;  // An empty set means the whole shard.
};

}  // namespace kintsugi::coordinator
