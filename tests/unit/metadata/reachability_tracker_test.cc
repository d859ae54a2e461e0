#include "metadata/primary/reachability_tracker.h"

#include <gtest/gtest.h>

namespace kintsugi::metadata {
namespace {

constexpr NodeId kCoordinatorId = 1;
constexpr NodeId kWorkerId = kFirstWorkerId;
constexpr int64_t kSecondUs = 1'000'000;

class ReachabilityTrackerTest : public testing::Test {
 protected:
  ReachabilityTrackerTest() { snapshot_.sessions.push_back({.id = 1, .node_id = kCoordinatorId}); }

  void ReportAnswer(int64_t now_us) {
    AppliedReport report;
    report.set_session_id(1);
    report.add_reachable_worker_ids(kWorkerId);
    tracker_.HandleReport(kCoordinatorId, report, now_us);
  }
  bool IsProbed(int64_t now_us) {
    tracker_.UpdateProbedWorkers(now_us);
    AppliedReport report;
    tracker_.AddProbedWorkers(report);
    return !report.probed_worker_ids().empty();
  }
  bool CheckRecentlyReachable(int64_t now_us) {
    return tracker_.CheckRecentlyReachable(snapshot_, kWorkerId, now_us);
  }

  Snapshot snapshot_;
  ReachabilityTracker tracker_;
};

TEST_F(ReachabilityTrackerTest, RecentAnswerSavesProbesUntilItExpires) {
  EXPECT_FALSE(CheckRecentlyReachable(kSecondUs));
  EXPECT_TRUE(IsProbed(kSecondUs));
  ReportAnswer(kSecondUs);
  EXPECT_TRUE(CheckRecentlyReachable(kSecondUs));
  EXPECT_TRUE(CheckRecentlyReachable(5 * kSecondUs));
  EXPECT_FALSE(IsProbed(5 * kSecondUs));
  EXPECT_FALSE(CheckRecentlyReachable(20 * kSecondUs));
  EXPECT_TRUE(IsProbed(20 * kSecondUs));
}

TEST_F(ReachabilityTrackerTest, FailedCheckVoidsARecentAnswer) {
  ReportAnswer(kSecondUs);
  EXPECT_TRUE(CheckRecentlyReachable(kSecondUs));
  EXPECT_FALSE(tracker_.CheckReachable(snapshot_, kWorkerId, 2 * kSecondUs));
  EXPECT_FALSE(CheckRecentlyReachable(2 * kSecondUs));
}

}  // namespace
}  // namespace kintsugi::metadata
