#pragma once

#include <string_view>

#include "io/event_loop.h"

// Real-time scheduling for the threads that every request waits for. Without it the kernel lets
// them wait for a core for a third of the time on a busy two-core machine. See
// journal/thread-priorities.md.
namespace kintsugi {

inline constexpr int kRequestPathPriority = 1;
inline constexpr int kProbePriority = 2;

// For the calling thread; new threads do not inherit it. 0 restores normal scheduling. Returns
// whether the kernel allowed it.
bool SetRealTimePriority(int priority);

// Makes MayPrioritizeRequestPath() true, unless this process has one core or another process of the
// machine has called it with that `role`. Busy real-time event loops thus never take all cores.
void ClaimRequestPathPriority(std::string_view role);
bool MayPrioritizeRequestPath();

// Gives the calling thread, which runs `loop`, kRequestPathPriority while it leaves its core some
// idle time. The kernel stops a real-time thread that leaves none for 50 ms of each second.
void PrioritizeLoopThread(EventLoop& loop);

}  // namespace kintsugi
