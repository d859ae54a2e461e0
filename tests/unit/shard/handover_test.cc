#include "shard/handover.h"

#include <gtest/gtest.h>

namespace kintsugi::shard {
namespace {

using Admission = Handover::Admission;

class HandoverTest : public testing::Test {
 protected:
  Handover::Output StepAt(int64_t time_ms) {
    input_.now_us = time_ms * 1000;
    const Handover::Output output = handover_.Step(input_);
    if (output.marks_transactions) input_.has_marked_transactions = input_.has_open_transactions;
    return output;
  }
  // Overlapping transactions of 200 ms. The hold starts at 200 ms, with a timeout of 440 ms.
  void StartHolding() {
    input_.has_open_transactions = true;
    ASSERT_EQ(StepAt(0).admission, Admission::kAll);
    input_.has_marked_transactions = false;
    ASSERT_EQ(StepAt(200).admission, Admission::kOlder);
  }

  Handover handover_;
  Handover::Input input_{.last_lsn = 1000, .follower_applied_lsn = 1000};
};

TEST_F(HandoverTest, FinalizesAnIdleShardAtOnce) { EXPECT_TRUE(StepAt(0).finalizes_log); }

TEST_F(HandoverTest, HoldsNobodyUntilTheFollowerHasReplayedItsBacklog) {
  input_.follower_applied_lsn = 10;
  EXPECT_TRUE(StepAt(0).requests_replay);
  EXPECT_EQ(StepAt(5000).admission, Admission::kAll);
  input_ = {.last_lsn = 1500, .follower_applied_lsn = 1000};
  const Handover::Output output = StepAt(5010);
  EXPECT_TRUE(output.requests_replay);
  EXPECT_EQ(output.admission, Admission::kAll);
  input_ = {.last_lsn = 1510, .follower_applied_lsn = 1500};
  EXPECT_TRUE(StepAt(5020).finalizes_log);
}

TEST_F(HandoverTest, HoldsNewTransactionsUntilOverlappingOnesHaveEnded) {
  StartHolding();
  EXPECT_EQ(StepAt(420).admission, Admission::kNone);
  EXPECT_FALSE(StepAt(630).finalizes_log);
  input_.has_open_transactions = false;
  EXPECT_TRUE(StepAt(635).finalizes_log);
}

TEST_F(HandoverTest, AdmitsTransactionsAgainAfterTheTimeoutAndRetriesLater) {
  StartHolding();
  EXPECT_EQ(StepAt(640).admission, Admission::kAll);
  input_.has_open_transactions = false;
  EXPECT_FALSE(StepAt(1630).finalizes_log);
  EXPECT_TRUE(StepAt(1640).finalizes_log);
}

TEST_F(HandoverTest, HoldsNobodyBehindALongTransactionOrRead) {
  for (int64_t time_ms = 0; time_ms < 20'000; time_ms += 10) {
    input_.has_marked_transactions = input_.has_open_transactions = time_ms < 10'000;
    input_.has_long_reads = !input_.has_open_transactions;
    ASSERT_EQ(StepAt(time_ms).admission, Admission::kAll);
  }
}

TEST_F(HandoverTest, OptionalHandoverIsDeclinedBesideLongWorkButNotDuringAReplay) {
  for (const auto& [has_transactions, has_reads] : {std::pair(true, false), {false, true}, {}}) {
    handover_ = {};
    input_ = {.may_decline = true,
              .last_lsn = 1000,
              .has_open_transactions = has_transactions,
              .has_long_reads = has_reads};
    EXPECT_FALSE(StepAt(0).declines);
    EXPECT_FALSE(StepAt(9990).declines);
    EXPECT_EQ(StepAt(10'000).declines, has_transactions || has_reads);
  }
}

TEST_F(HandoverTest, SplitHoldsTransactionsAfterALongOneAndAbortsNone) {
  input_.max_split_hold_us = 15'000'000;
  input_.has_open_transactions = true;
  EXPECT_EQ(StepAt(0).admission, Admission::kAll);
  EXPECT_EQ(StepAt(59'000).admission, Admission::kAll);
  input_.has_marked_transactions = false;
  EXPECT_EQ(StepAt(60'000).admission, Admission::kOlder);
  EXPECT_EQ(StepAt(74'990).admission, Admission::kNone);
  const Handover::Output output = StepAt(75'000);
  EXPECT_EQ(output.admission, Admission::kAll);
  EXPECT_FALSE(output.finalizes_log);
}

TEST_F(HandoverTest, RequiredHandoverEndsBesideOverlappingLongWork) {
  for (const bool is_read : {false, true}) {
    handover_ = {};
    input_ = {.is_required = true, .has_open_transactions = !is_read, .has_long_reads = is_read};
    int64_t held_ms = 0;
    for (int64_t time_ms = 0, mark_time_ms = 0;; time_ms += 10) {
      ASSERT_LT(time_ms, 15'000) << is_read;
      (is_read ? input_.has_marked_reads : input_.has_marked_transactions) =
          time_ms < mark_time_ms + 3000;
      const Handover::Output output = StepAt(time_ms);
      if (output.finalizes_log) break;
      if (output.marks_transactions) mark_time_ms = time_ms;
      if (output.admission != Admission::kAll) held_ms += 10;
    }
    EXPECT_LE(held_ms, 1500);
  }
}

TEST_F(HandoverTest, RequiredHandoverWaitsForOneLongTransaction) {
  input_.is_required = input_.has_open_transactions = true;
  for (int64_t time_ms = 0; time_ms < 600'000; time_ms += 100) {
    ASSERT_EQ(StepAt(time_ms).admission, Admission::kAll);
  }
}

TEST_F(HandoverTest, UrgentHandoverEndsAfterItsTimeoutsOnceTheConnectionIsIdle) {
  input_ = {.is_urgent = true,
            .last_lsn = 1000,
            .has_open_transactions = true,
            .is_connection_idle = false};
  EXPECT_EQ(StepAt(0).admission, Admission::kAll);
  EXPECT_EQ(StepAt(1000).admission, Admission::kOlder);
  EXPECT_FALSE(StepAt(2000).finalizes_log);
  input_.is_connection_idle = true;
  EXPECT_TRUE(StepAt(2010).finalizes_log);
}

TEST_F(HandoverTest, UrgentHandoverAwaitsTheReplayForMostOfTheShutdownTimeout) {
  input_ = {.is_urgent = true, .shutdown_timeout_us = 10'000'000, .last_lsn = 1};
  EXPECT_FALSE(StepAt(0).finalizes_log);
  EXPECT_FALSE(StepAt(6900).finalizes_log);
  EXPECT_TRUE(StepAt(7000).finalizes_log);
}

}  // namespace
}  // namespace kintsugi::shard
