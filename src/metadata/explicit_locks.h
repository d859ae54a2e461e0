#pragma once

#include <algorithm>

#include "common/table_lock_mode.h"
#include "metadata/snapshot.h"

// The locks of LOCK TABLE.
namespace kintsugi::metadata {

inline TableLockMode GetExplicitMode(const Lock& lock) {
  return static_cast<TableLockMode>(lock.explicit_lock.mode());
}

// Whether `request`, a LOCK_TABLE, must wait for `other`. It waits for no other request, so a
// session can raise its own mode ahead of those that wait for it.
inline bool IsExplicitBlocker(const Lock& other, const Lock& request) {
  return other.mode == LOCK_TABLE && other.grant_index != 0 &&
         other.explicit_lock.process_id() != request.explicit_lock.process_id() &&
         HaveConflict(GetExplicitMode(other), GetExplicitMode(request)) &&
         std::ranges::find_first_of(other.table_ids, request.table_ids) != other.table_ids.end();
}

}  // namespace kintsugi::metadata
