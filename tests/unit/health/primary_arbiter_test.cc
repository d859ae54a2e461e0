#include "health/primary_arbiter.h"

#include <gtest/gtest.h>

namespace kintsugi::health {
namespace {

constexpr int64_t kNeverMs = 60'000;

class PrimaryArbiterTest : public testing::Test {
 protected:
  PrimaryArbiterTest() { RunWithoutSymptom(1); }

  void RunWithoutSymptom(int64_t duration_ms) {
    input_.condition = {};
    EXPECT_FALSE(arbiter_.Update(input_, now_us_ += 1000 * duration_ms));
  }
  void ChangePrimary() {
    input_.primary_id = input_.primary_id + 1;
    RunWithoutSymptom(1);
  }
  // Returns kNeverMs if the primary is not replaced.
  int64_t MeasureReplacementMs(Symptom symptom, int64_t delay_ms) {
    input_.condition = {symptom, 1000 * delay_ms};
    int64_t time_ms = 1;
    while (time_ms < kNeverMs && !arbiter_.Update(input_, now_us_ += 1000)) ++time_ms;
    RunWithoutSymptom(1);
    return time_ms;
  }

  PrimaryArbiter arbiter_{/*failure_timeout_us=*/300'000};
  PrimaryArbiter::Input input_{.primary_id = 1, .condition = {}, .timeout_us = 300'000};
  int64_t now_us_ = 0;
};

TEST_F(PrimaryArbiterTest, ReplacesThePrimaryOfAQuietClusterSoonerIfItIsAwaited) {
  EXPECT_EQ(MeasureReplacementMs(SHORT_SILENCE, 40), 300);
  EXPECT_EQ(MeasureReplacementMs(NETWORK_DELAY, 100), 300);
  input_.may_be_awaited = true;
  EXPECT_EQ(MeasureReplacementMs(SHORT_SILENCE, 40), 1);
  EXPECT_EQ(MeasureReplacementMs(NETWORK_DELAY, 100), 30);
}

TEST_F(PrimaryArbiterTest, ReplacesThePrimaryOfANoisyClusterAtOnceOnlyForAFailover) {
  input_.is_cluster_noisy = input_.may_be_awaited = true;
  EXPECT_EQ(MeasureReplacementMs(SHORT_SILENCE, 40), 300);
  EXPECT_EQ(MeasureReplacementMs(NETWORK_DELAY, 100), 9000);
  input_.is_failover_waiting = true;
  EXPECT_EQ(MeasureReplacementMs(SHORT_SILENCE, 40), 1);
}

TEST_F(PrimaryArbiterTest, KeepsANewPrimaryThroughShortSilencesForTenSeconds) {
  input_.is_failover_waiting = true;
  ChangePrimary();
  EXPECT_EQ(MeasureReplacementMs(SHORT_SILENCE, 40), 300);
  RunWithoutSymptom(10'000);
  EXPECT_EQ(MeasureReplacementMs(SHORT_SILENCE, 40), 1);
}

TEST_F(PrimaryArbiterTest, KeepsANewPrimaryThroughModerateDelaysForTenMinutes) {
  ChangePrimary();
  EXPECT_EQ(MeasureReplacementMs(STALL, 300), 3000);
  EXPECT_EQ(MeasureReplacementMs(STALL, 200), kNeverMs);
  RunWithoutSymptom(540'000);
  EXPECT_EQ(MeasureReplacementMs(STALL, 200), 300);
}

TEST(PrimaryConditionTest, NeedsMostObservers) {
  const Condition silence{SILENCE, 100'000};
  const Condition delay{NETWORK_DELAY, 20'000};
  EXPECT_EQ(FindAgreedPrimaryCondition({silence}, 1).symptom, HEALTHY);
  EXPECT_EQ(FindAgreedPrimaryCondition({silence, silence}, 2).symptom, SILENCE);
  EXPECT_EQ(FindAgreedPrimaryCondition({silence, silence}, 4).symptom, HEALTHY);
  EXPECT_EQ(FindAgreedPrimaryCondition({silence, delay, silence}, 4).symptom, NETWORK_DELAY);
  EXPECT_EQ(FindAgreedPrimaryCondition({silence, delay, silence, silence}, 4).symptom, SILENCE);
}

}  // namespace
}  // namespace kintsugi::health
