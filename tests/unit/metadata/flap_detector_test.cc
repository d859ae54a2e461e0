#include "metadata/primary/flap_detector.h"

#include <gtest/gtest.h>

#include "io/event_loop.h"

namespace kintsugi::metadata {
namespace {

constexpr NodeId kWorkerId = 32;

class FlapDetectorTest : public testing::Test {
 protected:
  // The worker serves for `served_seconds`, and fails. Returns its suspension in seconds.
  int64_t ServeAndFail(int64_t served_seconds, NodeId node_id = kWorkerId) {
    detector_.RecordActivation(node_id);
    now_us_ += served_seconds * kMicrosecondsPerSecond;
    return detector_.RecordDeactivation(node_id, now_us_, worker_count_, is_required_) /
           kMicrosecondsPerSecond;
  }
  size_t CountExpiriesAfter(int64_t seconds) {
    return detector_.ExpireSuspensions(now_us_ += seconds * kMicrosecondsPerSecond).size();
  }
  void SuspendWorker() {
    for (int64_t expected_seconds : {0, 0, 30}) EXPECT_EQ(ServeAndFail(2), expected_seconds);
  }

  FlapDetector detector_;
  int64_t now_us_ = 0;
  size_t worker_count_ = 6;
  bool is_required_ = false;
};

TEST_F(FlapDetectorTest, SuspensionDoublesUntilTheWorkerIsStable) {
  SuspendWorker();
  EXPECT_EQ(CountExpiriesAfter(29), 0);
  EXPECT_EQ(CountExpiriesAfter(1), 1);
  for (int64_t expected_seconds : {60, 120, 240, 480, 960, 960}) {
    EXPECT_EQ(ServeAndFail(2), expected_seconds);
    EXPECT_EQ(CountExpiriesAfter(expected_seconds), 1);
  }
  EXPECT_EQ(ServeAndFail(60), 0);
}

TEST_F(FlapDetectorTest, DeactivationsOfOneOutageAreOneFailure) {
  for (int second = 1; second < 10; ++second) {
    EXPECT_EQ(detector_.RecordDeactivation(kWorkerId, second * kMicrosecondsPerSecond, 6, false),
              0);
  }
}

TEST_F(FlapDetectorTest, RestartEndsTheSuspension) {
  SuspendWorker();
  detector_.RecordRestart(kWorkerId);
  EXPECT_TRUE(detector_.suspended_ids().empty());
  SuspendWorker();
}

TEST_F(FlapDetectorTest, SuspendsAtMostASixthOfTheWorkers) {
  SuspendWorker();
  for (int i = 0; i < 5; ++i) EXPECT_EQ(ServeAndFail(2, kWorkerId + 1), 0);
}

TEST_F(FlapDetectorTest, SuspendsOneWorkerOfASmallCluster) {
  worker_count_ = 3;
  SuspendWorker();
  for (int i = 0; i < 5; ++i) EXPECT_EQ(ServeAndFail(2, kWorkerId + 1), 0);
}

TEST_F(FlapDetectorTest, DoesNotSuspendARequiredWorker) {
  is_required_ = true;
  for (int i = 0; i < 5; ++i) EXPECT_EQ(ServeAndFail(2), 0);
}

TEST_F(FlapDetectorTest, SuspensionLastsWhileTheWorkerKeepsFailing) {
  SuspendWorker();
  for (int i = 0; i < 5; ++i) {
    EXPECT_EQ(CountExpiriesAfter(29), 0);
    detector_.ExtendSuspension(kWorkerId, now_us_);
  }
  EXPECT_EQ(CountExpiriesAfter(30), 1);
}

}  // namespace
}  // namespace kintsugi::metadata
