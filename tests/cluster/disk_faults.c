// A library for LD_PRELOAD that gives a node a faulty or small disk, without privileges.
//
//   DISK_FAULTS_SHORT_READS     if set, preadv2 returns 0, as Linux 5.9 and 5.10 may
//   DISK_FAULTS_DIRECTORY       a directory that behaves like a volume of DISK_FAULTS_VOLUME_BYTES
//   DISK_FAULTS_MKDIR_MARKER    a file during whose existence mkdir finds no space
//
// An unlinked file counts while the process has it open.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { kMaxDescriptor = 1024, kMaxUnmeasuredBytes = 1 << 20 };

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static long used_bytes;
static long granted_bytes;

static long GetVolumeBytes(void) { return atol(getenv("DISK_FAULTS_VOLUME_BYTES")); }

static int AddFileSize(const char* path, const struct stat* attributes, int type) {
  (void)path;
  if (type == FTW_F) used_bytes += attributes->st_size;
  return 0;
}

// Requires the mutex.
static long MeasureFreeBytes(void) {
  used_bytes = 0;
  ftw(getenv("DISK_FAULTS_DIRECTORY"), AddFileSize, 8);
  struct stat attributes;
  for (int descriptor = 0; descriptor < kMaxDescriptor; ++descriptor) {
    if (fstat(descriptor, &attributes) == 0 && attributes.st_nlink == 0) {
      used_bytes += attributes.st_size;
    }
  }
  return used_bytes < GetVolumeBytes() ? GetVolumeBytes() - used_bytes : 0;
}

int statvfs(const char* path, struct statvfs* space) {
  (void)path;
  pthread_mutex_lock(&mutex);
  *space = (struct statvfs){.f_frsize = 1, .f_blocks = GetVolumeBytes()};
  space->f_bavail = MeasureFreeBytes();
  pthread_mutex_unlock(&mutex);
  return 0;
}

int fstatvfs(int descriptor, struct statvfs* space) {
  (void)descriptor;
  return statvfs("", space);
}

// The command that starts a node also has this library, and writes its own files.
static int IsOnVolume(int descriptor) {
  char link[32];
  char path[PATH_MAX] = {0};
  char directory[PATH_MAX];
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof(path) - 1) < 0 ||
         realpath(getenv("DISK_FAULTS_DIRECTORY"), directory) == NULL ||
         strncmp(path, directory, strlen(directory)) == 0;
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  struct stat attributes;
  if (fstat(descriptor, &attributes) != 0) return -1;
  const long growth_bytes = offset + (long)size - attributes.st_size;
  pthread_mutex_lock(&mutex);
  if (growth_bytes > granted_bytes) {
    const long free_bytes = MeasureFreeBytes();
    const long max_bytes = growth_bytes + kMaxUnmeasuredBytes;
    granted_bytes = free_bytes < max_bytes ? free_bytes : max_bytes;
  }
  const int is_full = growth_bytes > granted_bytes;
  if (!is_full && growth_bytes > 0) granted_bytes -= growth_bytes;
  pthread_mutex_unlock(&mutex);
  if (!is_full || !IsOnVolume(descriptor)) return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
  errno = ENOSPC;
  return -1;
}

ssize_t preadv2(int descriptor, const struct iovec* ranges, int count, off_t offset, int flags) {
  if (getenv("DISK_FAULTS_SHORT_READS") != NULL) return 0;
  return syscall(SYS_preadv2, descriptor, ranges, count, offset, 0, flags);
}

int mkdir(const char* path, mode_t mode) {
  const char* marker = getenv("DISK_FAULTS_MKDIR_MARKER");
  if (marker == NULL || access(marker, F_OK) != 0 || access(path, F_OK) == 0) {
    return mkdirat(AT_FDCWD, path, mode);
  }
  errno = ENOSPC;
  return -1;
}
