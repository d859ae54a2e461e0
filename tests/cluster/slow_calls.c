// A library for LD_PRELOAD that delays a node's calls while a file exists in SLOW_CALLS_DIRECTORY.
//
//   fdatasync       blocks fdatasync
//   slow-fdatasync  delays each fdatasync by 2 s
//   pread           blocks the reads of shard files
//   pwrite          blocks the writes of shard files
//   shard-fdatasync blocks the syncs of shard files
//   getaddrinfo     delays each lookup of ADDRESS.test, which is always ADDRESS, by 5.5 s
//   recv-ADDRESS    discards what TCP peers at that IPv4 address send

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int HasFault(const char* prefix, const char* name) {
  char path[PATH_MAX];
  snprintf(path, sizeof(path), "%s/%s%s", getenv("SLOW_CALLS_DIRECTORY"), prefix, name);
  return access(path, F_OK) == 0;
}

static int IsShardFile(int descriptor) {
  char link[64];
  char path[PATH_MAX];
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  const ssize_t size = readlink(link, path, sizeof(path));
  return size > 3 && memcmp(path + size - 3, ".db", 3) == 0;
}

int fdatasync(int descriptor) {
  while (HasFault("", "fdatasync")) usleep(10000);
  while (HasFault("shard-", "fdatasync") && IsShardFile(descriptor)) usleep(10000);
  for (int i = 0; i < 200 && HasFault("slow-", "fdatasync"); ++i) usleep(10000);
  return (int)syscall(SYS_fdatasync, descriptor);
}

ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  while (HasFault("", "pread") && IsShardFile(descriptor)) usleep(10000);
  return syscall(SYS_pread64, descriptor, bytes, size, offset);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  while (HasFault("", "pwrite") && IsShardFile(descriptor)) usleep(10000);
  return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}

ssize_t preadv2(int descriptor, const struct iovec* ranges, int count, off_t offset, int flags) {
  if (!HasFault("", "pread") || !IsShardFile(descriptor)) {
    return syscall(SYS_preadv2, descriptor, ranges, count, offset, 0, flags);
  }
  errno = EAGAIN;
  return -1;
}

int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints,
                struct addrinfo** result) {
  __typeof__(getaddrinfo)* const next = dlsym(RTLD_NEXT, "getaddrinfo");
  const char* const suffix = host == NULL ? NULL : strstr(host, ".test");
  if (suffix == NULL || (hints->ai_flags & AI_NUMERICHOST)) return next(host, service, hints, result);
  if (HasFault("", "getaddrinfo")) usleep(5500000);
  char address[INET_ADDRSTRLEN];
  snprintf(address, sizeof(address), "%.*s", (int)(suffix - host), host);
  return next(address, service, hints, result);
}

ssize_t recv(int descriptor, void* bytes, size_t size, int flags) {
  const ssize_t count = syscall(SYS_recvfrom, descriptor, bytes, size, flags, NULL, NULL);
  struct sockaddr_in peer;
  socklen_t peer_size = sizeof(peer);
  char address[INET_ADDRSTRLEN];
  if (count <= 0 || getpeername(descriptor, (struct sockaddr*)&peer, &peer_size) != 0 ||
      !HasFault("recv-", inet_ntop(AF_INET, &peer.sin_addr, address, sizeof(address)))) {
    return count;
  }
  errno = EAGAIN;
  return -1;
}
