#include "io/file_reclaimer.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>

#include "io/reopen_file.h"
#include "io/thread_stacks.h"

namespace kintsugi {
namespace {

constexpr off_t kStepSizeBytes = 32 << 20;
constexpr int kPauseTimePerStepTime = 2;
constexpr size_t kMaxQueuedFileCount = 64;
// On a disk with less free space than this share, the space matters more than the stall.
constexpr unsigned kMinFreeSpaceDivisor = 10;

bool IsLarge(const struct stat& attributes) {
  return S_ISREG(attributes.st_mode) && attributes.st_blocks * S_BLKSIZE > kStepSizeBytes;
}

bool HasSpareSpace(const FileDescriptor& descriptor, off_t file_size_bytes) {
  struct statvfs space {};
  return fstatvfs(descriptor.get(), &space) == 0 &&
         space.f_bavail > space.f_blocks / kMinFreeSpaceDivisor &&
         space.f_bavail * space.f_frsize > static_cast<uint64_t>(file_size_bytes);
}

// The kernel grants a write lease only if no process has the file open elsewhere. SIGURG, which is
// ignored, replaces the fatal SIGIO of a lease that is broken meanwhile.
bool IsOnlyReference(const FileDescriptor& descriptor) {
  return fcntl(descriptor.get(), F_SETSIG, SIGURG) == 0 &&
         fcntl(descriptor.get(), F_SETLEASE, F_WRLCK) == 0 &&
         fcntl(descriptor.get(), F_SETLEASE, F_UNLCK) == 0;
}

// The first sync makes the unlink durable, so that a crash cannot restore a shortened file. Each
// later one ends the journal transaction of a step.
void TruncateInSteps(const FileDescriptor& descriptor) {
  off_t size_bytes = lseek(descriptor.get(), 0, SEEK_END);
  if (fsync(descriptor.get()) != 0) return;
  while (size_bytes > 0 && HasSpareSpace(descriptor, size_bytes)) {
    const auto start_time = std::chrono::steady_clock::now();
    size_bytes = std::max<off_t>(size_bytes - kStepSizeBytes, 0);
    if (ftruncate(descriptor.get(), size_bytes) != 0 || fsync(descriptor.get()) != 0) return;
    std::this_thread::sleep_for(kPauseTimePerStepTime *
                                (std::chrono::steady_clock::now() - start_time));
  }
}

// Its thread runs while the queue is not empty.
class Reclaimer {
 public:
  void AddFile(FileDescriptor descriptor) {
    const std::lock_guard lock(mutex_);
    if (queue_.size() == kMaxQueuedFileCount) return;
    if (queue_.empty() && !StartDetachedThread([this] { ReclaimFiles(); }).ok()) return;
    queue_.push_back(std::move(descriptor));
  }

 private:
  void ReclaimFiles() {
    pthread_setname_np(pthread_self(), "reclaim");
    // The thread that has started this one may have real-time priority.
    const sched_param parameters{};
    pthread_setschedparam(pthread_self(), SCHED_BATCH, &parameters);
    for (std::unique_lock lock(mutex_); !queue_.empty(); queue_.pop_front()) {
      FileDescriptor descriptor = std::move(queue_.front());
      lock.unlock();
      TruncateInSteps(descriptor);
      descriptor.Close();
      lock.lock();
    }
  }

  std::mutex mutex_;
  std::deque<FileDescriptor> queue_;  // Guarded by mutex_.
};

}  // namespace

void CloseAndReclaim(FileDescriptor descriptor) {
  struct stat attributes {};
  if (!descriptor.is_open() || fstat(descriptor.get(), &attributes) != 0 ||
      attributes.st_nlink != 0 || !IsLarge(attributes) ||
      !HasSpareSpace(descriptor, attributes.st_size)) {
    return;
  }
  descriptor = ReopenFile(descriptor, O_WRONLY);
  // Never destroyed, since its thread may run until the process exits.
  static auto* const reclaimer = new Reclaimer();
  if (IsOnlyReference(descriptor)) reclaimer->AddFile(std::move(descriptor));
}

FileDescriptor OpenForReclamation(const std::string& path) {
  struct stat attributes {};
  if (lstat(path.c_str(), &attributes) != 0 || !IsLarge(attributes)) return {};
  return FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

}  // namespace kintsugi
