#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "common/status.h"

namespace kintsugi::cli {

struct ProcessStatistics {
  bool has_exited = false;  // All its threads have ended, and it awaits only its parent.
  pid_t parent_pid = 0;
  int64_t cpu_time_us = 0;
  // Clock ticks from boot to the process's start. With the pid, it identifies a process.
  uint64_t start_time = 0;
};

// Returns nullopt if there is no such process.
std::optional<ProcessStatistics> ReadProcessStatistics(pid_t pid);
// Returns the arguments, each followed by a zero byte. Empty once the process is exiting.
std::string ReadCommandLine(pid_t pid);
// Whether the process has been sent SIGKILL, or is exiting.
bool IsBeingKilled(pid_t pid);
std::vector<pid_t> ListProcesses();

// Starts this program with `arguments` in a new session, with its output appended to `log_file`.
Result<pid_t> SpawnDetached(const std::vector<std::string>& arguments, const std::string& log_file);

// Gives a process that SpawnDetached has just started a smaller share of busy CPUs.
void LowerProcessPriority(pid_t pid);

// Raises the soft limit on file descriptors to the hard limit.
void RaiseDescriptorLimit();
// Call it before the first thread starts. Afterwards, a call that makes the kernel grow the table
// waits for an RCU grace period, which stalled event loops for up to 200 ms.
void ReserveDescriptorTable();

}  // namespace kintsugi::cli
