#include "io/read_monitor.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <thread>

namespace kintsugi {
namespace {

// Samples `monitor` at times that are 1 us apart, until it returns at least `min_stall_us`.
int64_t SampleUntilStall(ReadMonitor& monitor, int64_t& now_us, int64_t min_stall_us) {
  while (true) {
    const int64_t stall_us = monitor.MeasureStallUs(++now_us);
    if (stall_us >= min_stall_us) return stall_us;
    std::this_thread::yield();
  }
}

TEST(ReadMonitorTest, TheTimeOfARunnableThreadDoesNotCount) {
  ReadMonitor monitor;
  const MonitoredRead read;
  for (int64_t now_us = 1; now_us < 10; ++now_us) EXPECT_EQ(monitor.MeasureStallUs(now_us), 0);
}

TEST(ReadMonitorTest, AHungCallThatWakesUpKeepsItsTime) {
  std::promise<void> wake_up;
  const std::future<void> wake_up_future = wake_up.get_future();
  std::atomic<bool> is_awake = false;
  std::atomic<bool> should_return = false;
  std::thread thread([&] {
    const MonitoredWrite write;
    wake_up_future.wait();
    is_awake = true;
    while (!should_return) continue;
  });
  ReadMonitor monitor(FileCallKind::kWrite);
  int64_t now_us = 0;
  const int64_t stall_us = SampleUntilStall(monitor, now_us, /*min_stall_us=*/5);
  wake_up.set_value();
  while (!is_awake) std::this_thread::yield();
  EXPECT_GE(monitor.MeasureStallUs(++now_us), stall_us);
  should_return = true;
  thread.join();
  EXPECT_EQ(monitor.MeasureStallUs(++now_us), 0);
}

}  // namespace
}  // namespace kintsugi
