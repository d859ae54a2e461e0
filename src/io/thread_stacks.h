#pragma once

#include "common/function.h"
#include "common/status.h"

namespace kintsugi {

// Runs `body` on a detached thread. Fails with 53000 if there is no room for its stack.
Status StartDetachedThread(Callback body);

// Gives later threads the stack size that the depth limits of SQL and JSON assume, whatever
// RLIMIT_STACK is.
void SetThreadStackSize();

// Lets the calling thread run the handler of a fatal signal even after its stack has overflowed.
void InstallSignalStack();

}  // namespace kintsugi
