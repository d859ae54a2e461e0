#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "io/address_cache.h"
#include "io/future.h"
#include "io/system_event_loop.h"

namespace kintsugi {
namespace {

class EventLoopTest : public testing::Test {
 protected:
  bool RunUntil(Function<bool()> condition) {
    return loop_->RunUntil(std::move(condition), 20 * kMicrosecondsPerSecond);
  }
  bool RunTasks() {
    return RunUntil([this] { return scope_.empty(); });
  }

  std::unique_ptr<SystemEventLoop> loop_ = SystemEventLoop::Create();
  TaskScope scope_;
};

Task<int> ReturnValue(int value) { co_return value; }

template <typename T>
Task<> StoreResult(Task<T> task, T& result) {
  result = co_await task;
}

Task<std::optional<int>> WaitWithTimeout(Future<int> future, int64_t timeout_us,
                                         std::shared_ptr<int> /*resource*/ = nullptr) {
  co_return co_await future.WaitFor(timeout_us);
}

TEST_F(EventLoopTest, RunsTimersInDeadlineOrderAndSkipsCancelledOnes) {
  std::string order;
  Timer late(*loop_), early(*loop_), cancelled(*loop_);
  early.Start(1000, [&] { order += "early "; });
  late.Start(5000, [&] { order += "late"; });
  cancelled.Start(0, [&] { order += "cancelled "; });
  cancelled.Cancel();
  ASSERT_TRUE(RunUntil([&] { return !late.is_pending(); }));
  EXPECT_EQ(order, "early late");
}

TEST_F(EventLoopTest, RunsNestedDeferredCallbacksBeforeTheNextIteration) {
  std::string order;
  loop_->Post([&] {
    loop_->Post([&] { order += "p"; });
    loop_->Defer([&] { loop_->Defer([&] { order += "2"; }); });
    loop_->Defer([&] { order += "1"; });
  });
  ASSERT_TRUE(RunUntil([&] { return order.size() == 3; }));
  EXPECT_EQ(order, "12p");
}

TEST_F(EventLoopTest, LosesNoWakeUpFromAnotherThread) {
  constexpr int kRoundCount = 5000;
  std::atomic<int> round = 0;
  std::jthread thread([&] {
    for (int i = 0; i < kRoundCount; ++i) {
      loop_->Post([&] { ++round; });
      while (round == i) std::this_thread::yield();
    }
  });
  EXPECT_TRUE(loop_->RunUntil([&] { return round == kRoundCount; }, 120 * kMicrosecondsPerSecond));
}

TEST_F(EventLoopTest, BlockedLanesDoNotDelayLogSyncs) {
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  for (int i = 0; i < 32; ++i) {
    loop_->RunInBackground(
        i % 2 == 0 ? Lane::kGeneral : Lane::kBulk, [released] { released.wait(); }, [] {});
  }
  Future<int> synced = RunInBackground(*loop_, Lane::kLogSync, [] { return 1; });
  EXPECT_TRUE(RunUntil([&] { return synced.is_ready(); }));
  release.set_value();
}

TEST_F(EventLoopTest, HungArchiveJobsDoNotDelayLookups) {
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  for (int i = 0; i < 100; ++i) {
    loop_->RunInBackground(
        Lane::kArchive, [released] { released.wait(); }, [] {});
  }
  bool has_result = false;
  LookUpAddress(*loop_, "127.0.0.1:1", [&](const auto& /*result*/) { has_result = true; });
  EXPECT_TRUE(RunUntil([&] { return has_result; }));
  release.set_value();
}

TEST_F(EventLoopTest, AwaitingManySynchronousTasksKeepsTheStackFlat) {
  auto sum_values = []() -> Task<int> {
    int sum = 0;
    for (int i = 0; i < 1000000; ++i) sum += co_await ReturnValue(1);
    co_return sum;
  };
  int sum = 0;
  scope_.Spawn(StoreResult(sum_values(), sum));
  EXPECT_EQ(sum, 1000000);
}

TEST_F(EventLoopTest, FutureCanBeAwaitedAgainAfterATimeout) {
  Promise<int> promise(*loop_);
  std::optional<int> result = 0;
  scope_.Spawn(StoreResult(WaitWithTimeout(promise.GetFuture(), 100), result));
  ASSERT_TRUE(RunTasks());
  EXPECT_EQ(result, std::nullopt);
  scope_.Spawn(StoreResult(WaitWithTimeout(promise.GetFuture(), INT64_MAX), result));
  promise.Set(1);
  promise.Set(2);
  ASSERT_TRUE(RunTasks());
  EXPECT_EQ(result, 1);
}

TEST_F(EventLoopTest, CancelledTaskIsDestroyedAndNeverResumed) {
  Promise<int> promise(*loop_);
  auto resource = std::make_shared<int>();
  std::optional<int> result = 0;
  scope_.Spawn(StoreResult(WaitWithTimeout(promise.GetFuture(), 100, resource), result));
  promise.Set(1);
  scope_.CancelAll();
  EXPECT_EQ(resource.use_count(), 1);
  loop_->RunUntil([] { return false; }, 2000);
  EXPECT_EQ(result, 0);
}

}  // namespace
}  // namespace kintsugi
