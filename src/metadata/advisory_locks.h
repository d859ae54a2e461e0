#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "metadata/snapshot.h"

namespace kintsugi::metadata {

// The advisory locks of a lock table, by key. A request waits for the conflicting holders of its
// key and, unless its owner is a holder, for earlier conflicting requests.
class AdvisoryLockQueues {
 public:
  using Owner = std::pair<SessionId, int32_t>;

  // `locks` is in request order and must outlive this object. Its elements may be replaced.
  // It indexes only the keys that have a waiting request, and the key and the owner of `request`.
  explicit AdvisoryLockQueues(std::span<const std::shared_ptr<const Lock>> locks,
                              const Lock* request = nullptr);

  // Whether any lock of the table has the key of `request`. It allocates nothing.
  static bool IsKeyInUse(std::span<const std::shared_ptr<const Lock>> locks, const Lock& request);

  // `request` waits in the table, or else is the constructor's, and follows all of them.
  bool MustWait(const Lock& request) const { return !FindBlockers(request, 1).empty(); }
  // Whether `request` would wait, through other advisory locks, for its own owner.
  bool CausesDeadlock(const Lock& request) const;
  // Returns the locks and earlier requests that `request` waits for.
  std::vector<const Lock*> FindBlockers(const Lock& request, size_t max_count) const;

 private:
  using Key = std::tuple<int64_t, bool, uint32_t>;
  using Entry = const std::shared_ptr<const Lock>*;

  static Key GetKey(const Lock& lock) {
    return {lock.advisory.key(), lock.advisory.is_key_pair(), lock.advisory.database_id()};
  }
  static Owner GetOwner(const Lock& lock) { return {lock.session_id, lock.advisory.process_id()}; }
  bool IsBlockedBy(const Lock& request, Owner holder) const;

  std::map<Key, std::vector<Entry>> queues_;
  std::set<std::pair<Owner, Key>> held_keys_;
  std::map<Owner, Entry> waiting_requests_;
};

}  // namespace kintsugi::metadata
