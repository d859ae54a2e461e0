// For LD_PRELOAD: adds a number of microseconds to the process's wall clock. It is the int64_t in
// the file $CLOCK_OFFSET_FILE, which may be overwritten while the process runs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t* offset_us;
static int (*read_clock)(clockid_t, struct timespec*);

__attribute__((constructor)) static void MapOffset(void) {
  const int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
  void* mapping = mmap(NULL, sizeof *offset_us, PROT_READ, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED) abort();
  close(descriptor);
  offset_us = mapping;
  read_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t id, struct timespec* time) {
  // The constructors of other libraries may run first.
  if (!read_clock) return (int)syscall(SYS_clock_gettime, id, time);
  const int result = read_clock(id, time);
  if (result == 0 && id == CLOCK_REALTIME) {
    const int64_t time_ns = time->tv_sec * 1000000000 + time->tv_nsec + *offset_us * 1000;
    *time = (struct timespec){time_ns / 1000000000, time_ns % 1000000000};
  }
  return result;
}
