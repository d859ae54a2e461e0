#include "io/real_time.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <atomic>
#include <ctime>

#include "io/file_descriptor.h"

namespace kintsugi {
namespace {

constexpr int64_t kCheckIntervalUs = 200 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxCpuPercent = 90;

std::atomic<bool> has_claimed_priority = false;

int64_t ReadThreadCpuTimeUs() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kMicrosecondsPerSecond + time.tv_nsec / 1000;
}

void ScheduleCheck(EventLoop& loop) {
  loop.AddTimer(kCheckIntervalUs, [&loop, start_time_us = loop.GetMonotonicTimeUs(),
                                   start_cpu_time_us = ReadThreadCpuTimeUs()] {
    const bool is_saturated = (ReadThreadCpuTimeUs() - start_cpu_time_us) * 100 >
                              (loop.GetMonotonicTimeUs() - start_time_us) * kMaxCpuPercent;
    SetRealTimePriority(is_saturated ? 0 : kRequestPathPriority);
    ScheduleCheck(loop);
  });
}

}  // namespace

bool SetRealTimePriority(int priority) {
  const sched_param parameters{.sched_priority = priority};
  const int policy = priority == 0 ? SCHED_OTHER : SCHED_FIFO;
  return sched_setscheduler(0, policy | SCHED_RESET_ON_FORK, &parameters) == 0;
}

void ClaimRequestPathPriority(std::string_view role) {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0 || CPU_COUNT(&cores) < 2) return;
  // An abstract name is a lock that needs no file. The socket never listens.
  static const FileDescriptor kLock(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "kintsugi-real-time-{}", role);
  has_claimed_priority =
      bind(kLock.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

bool MayPrioritizeRequestPath() { return has_claimed_priority; }

void PrioritizeLoopThread(EventLoop& loop) {
  if (MayPrioritizeRequestPath() && SetRealTimePriority(kRequestPathPriority)) ScheduleCheck(loop);
}

}  // namespace kintsugi
