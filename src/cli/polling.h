#pragma once

#include <chrono>
#include <cstdint>
#include <thread>

// Blocking waits, for commands only. Node logic uses its event loop.
namespace kintsugi::cli {

// Monotonic, and the same on all threads.
inline int64_t GetTimeUs() {
  return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

inline void SleepForUs(int64_t delay_us) {
  std::this_thread::sleep_for(std::chrono::microseconds(delay_us));
}

// Polls `condition`, and returns false if `timeout_us` passes before it holds.
template <typename Condition>
bool WaitUntil(int64_t timeout_us, Condition condition) {
  constexpr int64_t kPollIntervalUs = 10000;
  const int64_t deadline_us = GetTimeUs() + timeout_us;
  while (!condition()) {
    if (GetTimeUs() >= deadline_us) return false;
    SleepForUs(kPollIntervalUs);
  }
  return true;
}

// Returns the first successful Status or Result of `attempt`, or the last one.
template <typename Attempt>
auto RetryUntilOk(int64_t timeout_us, Attempt attempt) {
  auto result = attempt();
  WaitUntil(timeout_us, [&] { return result.ok() || (result = attempt()).ok(); });
  return result;
}

}  // namespace kintsugi::cli
