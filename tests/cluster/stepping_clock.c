// For LD_PRELOAD: the process's wall clock is a minute ahead while the file STEP_PATH exists.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t id, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, id, time);
  if (id == CLOCK_REALTIME && access(STEP_PATH, F_OK) == 0) time->tv_sec += 60;
  return result;
}
