#include "repair/cutover.h"

#include <gtest/gtest.h>

namespace kintsugi::repair {
namespace {

using Action = Cutover::Action;

// The target has an image at LSN 100, and the source's log ends at 10,000.
class CutoverTest : public testing::Test {
 protected:
  Action Step() { return cutover_.Step(input_, target_); }
  void CatchUp() {
    target_.durable_lsn = target_.applied_lsn = input_.last_lsn;
    ASSERT_EQ(Step(), Action::kReportReady);
  }
  void StartCutover() {
    CatchUp();
    target_.sent_lsn = input_.last_lsn += 3;
    input_.is_granted = true;
    ASSERT_EQ(Step(), Action::kRequireTarget);
    target_.is_required = true;
  }
  void LoseConnection() {
    target_.failure = "connection reset";
    target_.has_lost_connection = true;
    target_.is_established = false;
  }
  // Steps through one second.
  int CountThrottledMilliseconds() {
    int count = 0;
    for (int i = 0; i < 1000; ++i, input_.now_us += kMicrosecondsPerMillisecond) {
      Step();
      count += cutover_.is_throttled();
    }
    return count;
  }

  Cutover cutover_{100, 10'000, /*has_copied=*/true, 0};
  Cutover::Input input_{.last_lsn = 10'000};
  replication::Replica target_{.is_established = true, .durable_lsn = 100, .applied_lsn = 100};
};

TEST_F(CutoverTest, IsReadyOnlyAfterReplayingTheBacklogOfItsStart) {
  target_.durable_lsn = 10'000;
  target_.applied_lsn = 9'999;
  EXPECT_EQ(Step(), Action::kWait);
  CatchUp();
  EXPECT_EQ(Step(), Action::kWait);
}

TEST_F(CutoverTest, PostponesAGrantedCutoverWhileTheTargetLags) {
  CatchUp();
  input_.last_lsn += 1000;
  input_.is_granted = true;
  EXPECT_EQ(Step(), Action::kWait);
  target_.durable_lsn = input_.last_lsn;
  EXPECT_EQ(Step(), Action::kRequireTarget);
}

TEST_F(CutoverTest, BoundsTheLagOfLargeEntriesByItsDrainTime) {
  // Each 100 ms, 4 entries are logged and the link carries 6. The window has 10.
  target_.durable_lsn = target_.applied_lsn = 9'400;
  while (Step() == Action::kWait) {
    input_.now_us += 100 * kMicrosecondsPerMillisecond;
    input_.last_lsn += 4;
    target_.durable_lsn = target_.applied_lsn =
        std::min<Lsn>(target_.durable_lsn + 6, input_.last_lsn);
    target_.sent_lsn = std::min<Lsn>(target_.durable_lsn + 10, input_.last_lsn);
  }
  EXPECT_LE(input_.last_lsn - target_.durable_lsn, 10);
}

TEST_F(CutoverTest, BecomesReadyOverALongRoundTripWithoutThrottling) {
  // Each 10 ms an entry is logged, and acknowledged 200 ms later.
  while (Step() == Action::kWait) {
    input_.now_us += 10 * kMicrosecondsPerMillisecond;
    target_.sent_lsn = input_.last_lsn += 1;
    target_.durable_lsn = target_.applied_lsn = input_.last_lsn - 20;
    ASSERT_LT(input_.now_us, 2 * kMicrosecondsPerSecond);
  }
}

TEST_F(CutoverTest, ProposesOnceTheTargetHoldsAllThatPrecededTheCutover) {
  StartCutover();
  input_.last_lsn += 50;
  target_.durable_lsn = 10'002;
  EXPECT_EQ(Step(), Action::kWait);
  target_.durable_lsn = 10'003;
  EXPECT_EQ(Step(), Action::kProposeActivation);
  EXPECT_EQ(Step(), Action::kWait);
  EXPECT_TRUE(cutover_.has_proposed());
}

TEST_F(CutoverTest, DoesNotProposeBesideAnotherProposal) {
  StartCutover();
  target_.durable_lsn = input_.last_lsn;
  input_.has_other_proposal = true;
  EXPECT_EQ(Step(), Action::kWait);
}

TEST_F(CutoverTest, WritersStillRunTwiceASecondWhileTheTargetReplaysNothing) {
  EXPECT_EQ(CountThrottledMilliseconds(), 0);
  input_.now_us = 10 * kMicrosecondsPerSecond;
  EXPECT_EQ(CountThrottledMilliseconds(), 960);
  CatchUp();
  EXPECT_EQ(CountThrottledMilliseconds(), 0);
}

TEST_F(CutoverTest, SlowTargetCatchesUpWithWritersThatBurstAfterEachPause) {
  // The target replays 250 entries per second. Eight writers each take 10 ms to send a request.
  int64_t request_time_us = 0;
  for (int step = 0; Step() == Action::kWait; ++step) {
    input_.now_us += kMicrosecondsPerMillisecond;
    ASSERT_LT(input_.now_us, 90 * kMicrosecondsPerSecond);
    if (!cutover_.is_throttled() && input_.now_us >= request_time_us) {
      input_.last_lsn += 8;
      request_time_us = input_.now_us + 10 * kMicrosecondsPerMillisecond;
    }
    target_.durable_lsn = input_.last_lsn;
    target_.applied_lsn += step % 4 == 0;
  }
  EXPECT_GT(input_.last_lsn, 20'000);
}

TEST_F(CutoverTest, DoesNotThrottleWhileTheTargetGains) {
  Step();
  input_.now_us = 10 * kMicrosecondsPerSecond;
  target_.durable_lsn = target_.applied_lsn = 5'000;
  EXPECT_EQ(CountThrottledMilliseconds(), 0);
}

TEST_F(CutoverTest, RestartsTheStreamAtTheDurableLsnUntilTheTimeout) {
  target_.durable_lsn = 700;
  LoseConnection();
  EXPECT_EQ(Step(), Action::kRestartStream);
  EXPECT_EQ(cutover_.start_lsn(), 700);
  input_.now_us = Cutover::kReconnectTimeoutUs + 1;
  EXPECT_EQ(Step(), Action::kAbandon);
}

TEST_F(CutoverTest, AbandonsIfTheConnectionBreaksWhileWritesWait) {
  StartCutover();
  LoseConnection();
  EXPECT_EQ(Step(), Action::kAbandon);
}

TEST_F(CutoverTest, AbandonsATargetThatFailsOnAWorkingConnection) {
  target_.failure = "it did not follow";
  EXPECT_EQ(Step(), Action::kAbandon);
}

}  // namespace
}  // namespace kintsugi::repair
