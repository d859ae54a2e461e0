#pragma once

#include "common/ids.h"

namespace kintsugi::coordinator {

// No table has this id. Expiry holds it like one, so an exclusive lock on it waits for the running
// deletes, and fences those whose outcome is unknown.
inline constexpr TableId kExpiryLockId = 1;

}  // namespace kintsugi::coordinator
