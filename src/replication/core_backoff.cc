#include "replication/core_backoff.h"

#include <algorithm>
#include <chrono>
#include <ctime>
#include <thread>

namespace kintsugi::replication {
namespace {

constexpr int64_t kMaxLoopDelayUs = 2 * kMicrosecondsPerMillisecond;
constexpr int64_t kPauseFactor = 9;
constexpr int64_t kMaxPauseUs = 50 * kMicrosecondsPerMillisecond;

int64_t ReadClockUs(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kMicrosecondsPerSecond + time.tv_nsec / 1000;
}

}  // namespace

void CoreBackoff::BeginSlice() {
  slice_start_time_us_ = ReadClockUs(CLOCK_MONOTONIC);
  slice_start_cpu_time_us_ = ReadClockUs(CLOCK_THREAD_CPUTIME_ID);
  event_time_us_ = std::make_shared<std::atomic<int64_t>>();
  loop_.Post([time_us = event_time_us_] { *time_us = ReadClockUs(CLOCK_MONOTONIC); });
}

void CoreBackoff::EndSlice() {
  if (!event_time_us_) return;
  const int64_t elapsed_us = ReadClockUs(CLOCK_MONOTONIC) - slice_start_time_us_;
  const int64_t cpu_time_us = ReadClockUs(CLOCK_THREAD_CPUTIME_ID) - slice_start_cpu_time_us_;
  const int64_t event_time_us = *event_time_us_;
  const int64_t loop_delay_us =
      event_time_us == 0 ? elapsed_us : event_time_us - slice_start_time_us_;
  if (loop_delay_us < kMaxLoopDelayUs || elapsed_us < 2 * cpu_time_us) return;
  std::this_thread::sleep_for(
      std::chrono::microseconds(std::min(kPauseFactor * loop_delay_us, kMaxPauseUs)));
}

}  // namespace kintsugi::replication
