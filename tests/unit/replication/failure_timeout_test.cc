#include "replication/failure_timeout.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <atomic>
#include <thread>
#include <vector>

#include "io/system_event_loop.h"

namespace kintsugi::replication {
namespace {

TEST(FailureTimeoutTest, OnlyOverloadExtendsTheTimeout) {
  EXPECT_EQ(GetTimeoutFactor(0), 1);
  EXPECT_EQ(GetTimeoutFactor(3), 1);
  EXPECT_EQ(GetTimeoutFactor(12), 4);
  EXPECT_EQ(GetTimeoutFactor(1000), 10);
}

TEST(FailureTimeoutTest, IsBoundedUnderTheMachineLoad) {
  const auto loop = SystemEventLoop::Create();
  EXPECT_FALSE(HasPeerTimedOut(*loop, 99, 100));
  EXPECT_TRUE(HasPeerTimedOut(*loop, 1000, 100));
}

TEST(FailureTimeoutTest, IsExtendedOnOneOverloadedCore) {
  constexpr int kBusyThreadCount = 20;
  // The threads inherit the core of this one.
  std::thread([] {
    cpu_set_t cores{};
    CPU_SET(sched_getcpu(), &cores);
    ASSERT_EQ(sched_setaffinity(0, sizeof(cores), &cores), 0);
    const auto loop = *SystemEventLoop::Create({.measures_contention = true});
    std::atomic<bool> is_done = false;
    std::vector<std::jthread> threads(kBusyThreadCount);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&is_done] {
        while (!is_done) continue;
      });
    }
    const auto keep_busy_and_check = [&loop] {
      loop->Post([] {});
      return loop->MeasureCoreContention() > kBusyThreadCount / 2.0;
    };
    EXPECT_TRUE(loop->RunUntil(keep_busy_and_check, 30 * kMicrosecondsPerSecond));
    loop->RunUntil([] { return false; }, 300 * kMicrosecondsPerMillisecond);
    is_done = true;
    EXPECT_FALSE(HasPeerTimedOut(*loop, 150, 100));
  }).join();
}

}  // namespace
}  // namespace kintsugi::replication
