#include "io/resource_budget.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

namespace kintsugi {
namespace {

constexpr int64_t kStepUs = 1000;
constexpr int64_t kStallUs = 100'000;

// A worker with one foreground read in each step. Its disk serves nothing for kStallUs once it has
// exceeded its quota by that time's worth.
class ResourceBudgetTest : public testing::Test {
 protected:
  // Each of `work_classes` asks for one slice in each step. Returns their slices per second.
  std::map<WorkClass, double> RunLoad(int seconds, const std::vector<WorkClass>& work_classes) {
    std::map<WorkClass, double> rates;
    stall_count_ = 0;
    for (const int64_t end_us = now_us_ + seconds * int64_t{1'000'000}; now_us_ < end_us;
         now_us_ += kStepUs) {
      if (has_foreground_) RunForeground();
      recent_thread_count_ *= 0.99;
      for (const WorkClass work_class : work_classes) {
        if (budget_.TryAdmit(now_us_, work_class, slice_cost_) != 0) continue;
        budget_.RecordSlice(now_us_, work_class, slice_duration_us_);
        recent_thread_count_ += 0.01 * slice_duration_us_ / kStepUs;
        rates[work_class] += 1.0 / seconds;
        UseDisk(static_cast<double>(slice_cost_.size_bytes) / (1 << 20));
      }
    }
    return rates;
  }
  void UseDisk(double size_mib) {
    excess_mib_ += size_mib;
    unsampled_bytes_ += static_cast<int64_t>(size_mib * (1 << 20));
  }
  void RunForeground() {
    UseDisk(unreported_mib_per_second_ * kStepUs / 1e6);
    excess_mib_ = std::max(excess_mib_ - quota_mib_per_second_ * kStepUs / 1e6, 0.0);
    const bool has_stalled = excess_mib_ > quota_mib_per_second_ * kStallUs / 1e6 ||
                             (pause_interval_us_ != 0 && now_us_ % pause_interval_us_ == 0);
    if (has_stalled) {
      ++stall_count_;
      now_us_ += kStallUs;
      excess_mib_ = 0;
    }
    budget_.RecordForegroundIo(now_us_, {1, 0}, has_stalled ? kStallUs : 200);
    if (now_us_ % (10 * kStepUs) != 0) return;
    const double delay_us = 500 + recent_thread_count_ * loop_delay_per_thread_us_;
    if (idle_occupancy_ != 0) {
      budget_.RecordSessionOccupancy(
          std::min(idle_occupancy_ + recent_thread_count_ * occupancy_per_thread_, 0.95));
    }
    budget_.RecordSample(now_us_, static_cast<int64_t>(delay_us),
                         {0, std::exchange(unsampled_bytes_, 0)});
  }

  ResourceBudget budget_{/*repair_yields=*/true};
  bool has_foreground_ = true;
  double quota_mib_per_second_ = 1e6;
  double unreported_mib_per_second_ = 0;
  double loop_delay_per_thread_us_ = 0;
  double idle_occupancy_ = 0;
  double occupancy_per_thread_ = 0;
  int64_t slice_duration_us_ = 1000;
  DiskCost slice_cost_ = {1, 1 << 20};
  int64_t pause_interval_us_ = 0;  // Of stalls that no I/O causes.

  int64_t now_us_ = 1'000'000;
  double excess_mib_ = 0;
  int64_t unsampled_bytes_ = 0;
  double recent_thread_count_ = 0;
  int stall_count_ = 0;
};

using enum WorkClass;

TEST_F(ResourceBudgetTest, LimitsNothingWithoutForegroundWork) {
  has_foreground_ = false;
  EXPECT_NEAR(RunLoad(1, {kCheckpoint})[kCheckpoint], 1000, 1);
}

TEST_F(ResourceBudgetTest, ReachesTheSpeedOfAFastDiskWithinTwoSeconds) {
  RunLoad(2, {kRepair});
  EXPECT_GT(RunLoad(1, {kRepair})[kRepair], 950);
}

TEST_F(ResourceBudgetTest, UsesWhatOthersLeaveOfAQuotaAndRarelyExceedsIt) {
  quota_mib_per_second_ = 400;
  unreported_mib_per_second_ = 150;
  RunLoad(5, {kRepair});
  EXPECT_GT(RunLoad(120, {kRepair})[kRepair], 180);
  EXPECT_LE(stall_count_, 8);
}

TEST_F(ResourceBudgetTest, StallsThatACopyDoesNotCauseDoNotStarveIt) {
  // This raises the limit on operations, so that the stalls are attributed to the bytes.
  slice_cost_.operation_count = 50;
  RunLoad(5, {kRepair});
  slice_cost_.operation_count = 1;
  unreported_mib_per_second_ = 20;
  pause_interval_us_ = 1'000'000;
  RunLoad(60, {kRepair});
  EXPECT_GT(RunLoad(20, {kRepair})[kRepair], 80);
}

TEST_F(ResourceBudgetTest, ReportsEachDiskStallOnce) {
  quota_mib_per_second_ = 100;
  RunLoad(1, {});
  EXPECT_EQ(budget_.TakeDiskStallUs(), 0);
  unreported_mib_per_second_ = 150;
  RunLoad(3, {});
  ASSERT_GT(stall_count_, 5);
  EXPECT_NEAR(budget_.TakeDiskStallUs(), stall_count_ * kStallUs, 1.5 * kStallUs);
  EXPECT_EQ(budget_.TakeDiskStallUs(), 0);
}

TEST_F(ResourceBudgetTest, PrefersRepairButStarvesNoClass) {
  quota_mib_per_second_ = 250;
  auto rates = RunLoad(60, {kCheckpoint, kMaintenance, kLong, kRepair});
  EXPECT_GT(rates[kRepair], 5 * rates[kLong]);
  EXPECT_GT(rates[kLong], rates[kMaintenance]);
  EXPECT_GT(rates[kMaintenance], 8);
  EXPECT_GT(rates[kCheckpoint], 2);
}

TEST_F(ResourceBudgetTest, KeepsTheLoopDelayNearItsTarget) {
  slice_duration_us_ = 5000;
  loop_delay_per_thread_us_ = 1110;
  RunLoad(10, {});
  RunLoad(20, {kRepair});
  EXPECT_GT(recent_thread_count_, 1.5);
  EXPECT_LT(recent_thread_count_, 3);
}

TEST_F(ResourceBudgetTest, RepairContinuesUnderLastingOverload) {
  slice_duration_us_ = 5000;
  loop_delay_per_thread_us_ = 1e6;
  RunLoad(10, {kRepair});
  EXPECT_NEAR(RunLoad(10, {kRepair})[kRepair], 140, 5);
}

TEST_F(ResourceBudgetTest, LeavesSessionsIdleHoweverLongTheWorkRuns) {
  slice_cost_ = {1, 64 << 10};
  slice_duration_us_ = 5000;
  idle_occupancy_ = 0.4;
  occupancy_per_thread_ = 1;
  for (const WorkClass work_class : {kRepair, kLong, kMaintenance}) {
    RunLoad(10, {});
    RunLoad(1, {work_class});
    for (const int seconds : {2, 60}) {
      EXPECT_NEAR(RunLoad(seconds, {work_class})[work_class], work_class == kRepair ? 66 : 36, 10);
    }
  }
}

TEST_F(ResourceBudgetTest, ACopyYieldsBeforeRequestsQueueAtTheClients) {
  slice_duration_us_ = 10'000;
  idle_occupancy_ = 0.4;
  occupancy_per_thread_ = 0.8;
  RunLoad(10, {});
  RunLoad(5, {kRepair});
  // At 75 slices per second, no session would be idle.
  EXPECT_NEAR(RunLoad(30, {kRepair})[kRepair], 50, 12);
}

TEST_F(ResourceBudgetTest, ClientsThatNeverPauseDoNotSlowRepair) {
  slice_duration_us_ = 2000;
  idle_occupancy_ = 0.95;
  RunLoad(10, {});
  RunLoad(2, {kRepair});
  EXPECT_GT(RunLoad(1, {kRepair})[kRepair], 950);
}

TEST_F(ResourceBudgetTest, CheckpointsAccelerateWithTheirUrgency) {
  RunLoad(1, {});
  double previous_rate = RunLoad(5, {kCheckpoint})[kCheckpoint];
  EXPECT_NEAR(previous_rate, 50, 5);
  for (const double urgency : {0.3, 0.6, 1.0}) {
    budget_.SetCheckpointUrgency(urgency);
    const double rate = RunLoad(5, {kCheckpoint})[kCheckpoint];
    EXPECT_GT(rate, 2 * std::exchange(previous_rate, rate));
  }
}

}  // namespace
}  // namespace kintsugi
