#include "io/long_job_pool.h"

#include <gtest/gtest.h>

#include <atomic>

#include "common/work_meter.h"
#include "io/background_pool.h"
#include "io/long_job_group.h"

namespace kintsugi {
namespace {

void RunUntilCancelled(const std::atomic<bool>& is_cancelled) {
  WorkMeter meter(/*budget=*/0, &is_cancelled);
  meter.Attach();
  while (meter.Charge(1)) continue;
}

TEST(LongJobPoolTest, EndlessJobsOfOtherGroupsDoNotKeepAJobFromRunning) {
  EnableWorkClock();
  std::atomic<bool> is_cancelled = false;
  std::atomic<int> started_count = 0;
  int earlier_started_count = 0;
  {
    LongJobPool pool(/*max_running_count=*/1, [] {});
    for (uint64_t index = 0; index < 3000; ++index) {
      pool.Submit(index % 3, [&] {
        ++started_count;
        RunUntilCancelled(is_cancelled);
      });
    }
    pool.Submit(3, [&] {
      earlier_started_count = started_count;
      is_cancelled = true;
    });
  }
  EXPECT_EQ(earlier_started_count, 3);
  EXPECT_EQ(started_count, 3000);
}

TEST(LongJobPoolTest, MoreGroupsThanThreadsAllFinish) {
  EnableWorkClock();
  std::atomic<bool> is_cancelled = false;
  std::atomic<int> started_count = 0;
  {
    LongJobPool pool(/*max_running_count=*/2, [] {});
    for (uint64_t group_id = 0; group_id < 300; ++group_id) {
      pool.Submit(group_id, [&] {
        if (++started_count == 130) is_cancelled = true;
        RunUntilCancelled(is_cancelled);
      });
    }
  }
  EXPECT_EQ(started_count, 300);
}

TEST(LongJobPoolTest, AnUnlimitedGroupStartsWhileEveryThreadIsPreempted) {
  EnableWorkClock();
  std::atomic<bool> is_cancelled = false;
  LongJobPool pool(/*max_running_count=*/1, [] {});
  for (uint64_t group_id = 0; group_id < 150; ++group_id) {
    pool.Submit(group_id, [&] { RunUntilCancelled(is_cancelled); });
  }
  pool.Submit(long_job_group::kIndexBuild, [&] { is_cancelled = true; });
}

TEST(LongJobPoolTest, AWriteNeedsNoTimeSliceOfAReport) {
  std::atomic<bool> has_written = false;
  BackgroundPool pool(/*thread_count=*/1, /*long_job_count=*/1);
  pool.SubmitLongJob(long_job_group::MakeStatementId(UINT64_MAX, /*serves_write=*/false),
                     [&] { has_written.wait(false); });
  pool.SubmitLongJob(long_job_group::MakeStatementId(1, /*serves_write=*/true), [&] {
    has_written = true;
    has_written.notify_all();
  });
}

TEST(WorkMeterTest, ATimeSliceStartsWhenTheThreadResumes) {
  EnableWorkClock();
  static std::atomic<int> yield_count = 0;
  SetYieldHandler([] {
    ++yield_count;
    std::this_thread::sleep_for(std::chrono::milliseconds(11));
  });
  WorkMeter meter(/*budget=*/0, nullptr);
  meter.Attach();
  int64_t charge_count = 0;
  // NOLINTNEXTLINE(bugprone-infinite-loop): the yield handler raises the count.
  for (; yield_count < 10; ++charge_count) meter.Charge(1);
  SetYieldHandler(nullptr);
  EXPECT_GT(charge_count, 100);
}

TEST(WorkMeterTest, CpuTimeEndsABudgetThatNothingIsChargedTo) {
  EnableWorkClock();
  WorkMeter meter(/*budget=*/1000, nullptr);
  meter.Attach();
  while (meter.Charge(0)) continue;
  EXPECT_TRUE(meter.GetFailure().HasCode(kWorkBudgetExceededCode));
}

}  // namespace
}  // namespace kintsugi
