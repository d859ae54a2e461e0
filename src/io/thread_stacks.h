#pragma once

namespace kintsugi {

// Gives later threads the stack size that the depth limits of SQL and JSON assume, whatever
// RLIMIT_STACK is.
void SetThreadStackSize();

// Lets the calling thread run the handler of a fatal signal even after its stack has overflowed.
void InstallSignalStack();

}  // namespace kintsugi
