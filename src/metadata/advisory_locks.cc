#include "metadata/advisory_locks.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace kintsugi::metadata {

AdvisoryLockQueues::AdvisoryLockQueues(std::span<const std::shared_ptr<const Lock>> locks,
                                       const Lock* request) {
  absl::flat_hash_set<Key> keys;
  if (request != nullptr) keys.insert(GetKey(*request));
  for (const auto& lock : locks) {
    if (lock->mode == LOCK_ADVISORY && lock->grant_index == 0) keys.insert(GetKey(*lock));
  }
  for (const auto& lock : locks) {
    if (lock->mode != LOCK_ADVISORY) continue;
    if (!keys.contains(GetKey(*lock)) &&
        (request == nullptr || GetOwner(*lock) != GetOwner(*request))) {
      continue;
    }
    queues_[GetKey(*lock)].push_back(&lock);
    if (lock->grant_index != 0) {
      held_keys_.emplace(GetOwner(*lock), GetKey(*lock));
    } else {
      waiting_requests_[GetOwner(*lock)] = &lock;
    }
  }
}

bool AdvisoryLockQueues::IsKeyInUse(std::span<const std::shared_ptr<const Lock>> locks,
                                    const Lock& request) {
  return std::ranges::any_of(locks, [key = GetKey(request)](const auto& lock) {
    return lock->mode == LOCK_ADVISORY && GetKey(*lock) == key;
  });
}

std::vector<const Lock*> AdvisoryLockQueues::FindBlockers(const Lock& request,
                                                          size_t max_count) const {
  std::vector<const Lock*> blockers;
  const auto queue = queues_.find(GetKey(request));
  if (queue == queues_.end()) return blockers;
  bool waits_for_requests = !held_keys_.contains({GetOwner(request), GetKey(request)});
  for (const Entry entry : queue->second) {
    const Lock& other = **entry;
    if (other.id == request.id) waits_for_requests = false;
    const bool has_conflict = GetOwner(other) != GetOwner(request) &&
                              !(other.advisory.is_shared() && request.advisory.is_shared());
    if (has_conflict && (other.grant_index != 0 || waits_for_requests)) {
      blockers.push_back(&other);
      if (blockers.size() == max_count) break;
    }
  }
  return blockers;
}

bool AdvisoryLockQueues::CausesDeadlock(const Lock& request) const {
  const auto first_held = held_keys_.lower_bound({GetOwner(request), {INT64_MIN, false, 0}});
  if (first_held == held_keys_.end() || first_held->first != GetOwner(request)) return false;
  return IsBlockedBy(request, GetOwner(request));
}

bool AdvisoryLockQueues::IsBlockedBy(const Lock& request, Owner holder) const {
  std::set<Owner> visited_owners;
  std::vector<const Lock*> pending_requests = {&request};
  while (!pending_requests.empty()) {
    const Lock& waiter = *pending_requests.back();
    pending_requests.pop_back();
    for (const Lock* blocker : FindBlockers(waiter, SIZE_MAX)) {
      const Owner owner = GetOwner(*blocker);
      if (owner == holder) return true;
      const auto next = waiting_requests_.find(owner);
      if (next != waiting_requests_.end() && visited_owners.insert(owner).second) {
        pending_requests.push_back(next->second->get());
      }
    }
  }
  return false;
}

}  // namespace kintsugi::metadata
