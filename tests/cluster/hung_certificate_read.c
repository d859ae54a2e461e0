// For LD_PRELOAD: a read of a *.crt file blocks while the file MARKER exists, and appends one byte
// to that for each second.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  char link[64], path[4096];
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  const ssize_t length = readlink(link, path, sizeof(path));
  while (length > 4 && memcmp(path + length - 4, ".crt", 4) == 0) {
    const int marker = open(MARKER, O_WRONLY | O_APPEND);
    if (marker < 0) break;
    sleep(1);
    write(marker, ".", 1);
    close(marker);
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

ssize_t pread64(int descriptor, void* buffer, size_t size, off64_t offset) {
  return pread(descriptor, buffer, size, offset);
}
