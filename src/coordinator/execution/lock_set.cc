#include "coordinator/execution/lock_set.h"

#include <algorithm>

namespace kintsugi::coordinator {

void LockSet::AddTargets(std::span<const ShardTarget> targets) {
  for (const ShardTarget& target : targets) {
    const auto [entry, is_new] = key_hashes_.try_emplace(target.shard_id);
    if (target.key_hashes.empty()) {
      entry->second.clear();
    } else if (is_new || !entry->second.empty()) {
      entry->second.insert(target.key_hashes.begin(), target.key_hashes.end());
    }
  }
}

bool LockSet::ContainsTargets(std::span<const ShardTarget> targets) const {
  return std::ranges::all_of(targets, [this](const ShardTarget& target) {
    const auto entry = key_hashes_.find(target.shard_id);
    if (entry == key_hashes_.end()) return false;
    const auto is_locked = [&entry](uint64_t hash) { return entry->second.contains(hash); };
    return entry->second.empty() ||
           (!target.key_hashes.empty() && std::ranges::all_of(target.key_hashes, is_locked));
  });
}

std::vector<ShardTarget> LockSet::ListTargets() const {
  std::vector<ShardTarget> targets;
  targets.reserve(key_hashes_.size());
  for (const auto& [shard_id, hashes] : key_hashes_) {
    targets.push_back({.shard_id = shard_id, .key_hashes = {hashes.begin(), hashes.end()}});
  }
  return targets;
}

}  // namespace kintsugi::coordinator
