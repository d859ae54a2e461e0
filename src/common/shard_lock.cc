#include "common/shard_lock.h"

#include <array>
#include <utility>

namespace kintsugi {
namespace lock_mode {
namespace {

// Each requested mode, and the held modes that it waits for.
constexpr std::array<std::pair<LockModes, LockModes>, 12> kConflicts = {{
    {kKeyShare, kUpdate},
    {kShare, kNoKeyUpdate | kUpdate},
    {kNoKeyUpdate, kShare | kNoKeyUpdate | kUpdate},
    {kUpdate, kKeyShare | kShare | kNoKeyUpdate | kUpdate},
    {kWrite, kWrite | kRead},
    {kRemove, kDereference | kDeferredReference},
    {kDeferredReference, kRemove},
    {kAccess, kExclusive},
    {kExclusive, kAccess | kExclusive | kRead},
    {kRead, kWrite | kExclusive},
    {kAwaitWrite, kWrite},
    {kAwaitRemove, kRemove},
}};

}  // namespace
}  // namespace lock_mode

LockModes GetConflictingModes(LockModes modes) {
  LockModes conflicting_modes = 0;
  for (const auto& [requested, held] : lock_mode::kConflicts) {
    if ((modes & requested) != 0) conflicting_modes |= held | GetIntention(held);
    if ((modes & GetIntention(requested)) != 0) conflicting_modes |= held;
  }
  return conflicting_modes;
}

}  // namespace kintsugi
