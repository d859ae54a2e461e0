#include <gmock/gmock.h>

#include <span>

#include "common/probe.h"
#include "simulator/session.h"

namespace kintsugi::simulator {
namespace {

// A log sync then takes at least 40 s.
constexpr int64_t kStalledDiskSlowdown = 400'000;

// A simulated cluster whose only shard holds one plain table.
class FailureDetectionTest : public testing::Test {
 protected:
  explicit FailureDetectionTest(bool tests_detector = false, uint64_t seed = 1)
      : scheduler_(seed), cluster_(&scheduler_, &verdict_, tests_detector ? "detect_" : "none") {}

  void SetUp() override {
    scheduler_.RunFor(5 * kMicrosecondsPerSecond);
    ASSERT_TRUE(session_.QueryBlocking("CREATE TABLE items (id integer)").ok());
    ASSERT_TRUE(InsertRow());
    for (const auto& row : ListActivePlacements().rows) {
      (row.at(1) == "t" ? leader_ : follower_) = cluster_.FindMachine(row.at(0));
    }
    ASSERT_TRUE(leader_ != nullptr && follower_ != nullptr);
  }

  bool InsertRow() { return session_.QueryBlocking("INSERT INTO items VALUES (1)").ok(); }
  QueryResult ListActivePlacements() {
    return session_.QueryBlocking(
        "SELECT node_name, is_leader FROM kintsugi.placements WHERE state = 'active'");
  }

  Scheduler scheduler_;
  Verdict verdict_;
  Cluster cluster_;
  Session session_{&cluster_, &verdict_, "client"};
  Machine* leader_ = nullptr;
  Machine* follower_ = nullptr;
};

TEST_F(FailureDetectionTest, LeaderRemovesAFollowerWhoseDiskStalls) {
  follower_->process().set_disk_slowdown(kStalledDiskSlowdown);
  EXPECT_TRUE(InsertRow());
  EXPECT_EQ(ListActivePlacements().rows.size(), 1);
}

TEST_F(FailureDetectionTest, LeaderWhoseDiskStallsTooRemovesOnlyASilentFollower) {
  leader_->process().set_disk_slowdown(kStalledDiskSlowdown);
  follower_->process().set_disk_slowdown(kStalledDiskSlowdown);
  EXPECT_FALSE(InsertRow());
  EXPECT_EQ(ListActivePlacements().rows.size(), 2);

  follower_->AdjustCondition(&Machine::Conditions::pause_count, 1);
  scheduler_.RunFor((leader_->config().failure_timeout_ms + 500) * kMicrosecondsPerMillisecond);
  EXPECT_EQ(ListActivePlacements().rows.size(), 1);
}

TEST_F(FailureDetectionTest, LeaderKeepsTheFollowerIfItsOwnDiskStallsAfterItsLastSync) {
  follower_->process().set_disk_slowdown(kStalledDiskSlowdown);
  session_.set_timeout_us(100 * kMicrosecondsPerMillisecond);
  EXPECT_FALSE(InsertRow());
  leader_->process().set_disk_slowdown(kStalledDiskSlowdown);
  scheduler_.RunFor(10 * kMicrosecondsPerSecond);
  session_.set_timeout_us(kMicrosecondsPerSecond);
  EXPECT_EQ(session_.QueryBlocking("SELECT count(*) FROM kintsugi.repairs").rows.at(0).at(0), "0");
}

TEST_F(FailureDetectionTest, SolePlacementStoresItsPositionBeforeItsWitnessAnswers) {
  session_.QueryBlocking("SELECT kintsugi.pause_repairs()");
  follower_->HoldDown();
  follower_->Crash(/*is_power_loss=*/false);
  ASSERT_TRUE(InsertRow());
  Machine* witness = cluster_.FindMachine(
      session_.QueryBlocking("SELECT node_name FROM kintsugi.witnesses").rows.at(0).at(0));
  witness->AdjustCondition(&Machine::Conditions::pause_count, 1);
  session_.set_timeout_us(50 * kMicrosecondsPerMillisecond);
  ASSERT_FALSE(InsertRow());
  // Raft commits nothing from here on.
  for (Machine* coordinator : cluster_.coordinators()) {
    coordinator->process().set_disk_slowdown(kStalledDiskSlowdown);
  }
  witness->AdjustCondition(&Machine::Conditions::pause_count, -1);
  session_.set_timeout_us(kMicrosecondsPerSecond);
  EXPECT_THAT(session_.QueryBlocking("SELECT count(*) FROM items").rows,
              testing::ElementsAre(testing::ElementsAre("3")));
}

TEST_F(FailureDetectionTest, WitnessThatHearsOfItsAppointmentLateRefusesNoAppend) {
  session_.QueryBlocking("SELECT kintsugi.pause_repairs()");
  const Probe& refusals = *GetProbes().at("leader.append_refused");
  const uint64_t initial_count = refusals.hit_count();
  // The other workers get nothing from the primary for 60 ms.
  for (const Machine* worker : cluster_.workers()) {
    if (worker == leader_) continue;
    for (const Machine* coordinator : cluster_.coordinators()) {
      cluster_.network().CutLink(coordinator->name(), worker->name());
    }
  }
  follower_->HoldDown();
  follower_->Crash(/*is_power_loss=*/false);
  session_.set_timeout_us(60 * kMicrosecondsPerMillisecond);
  ASSERT_FALSE(InsertRow());
  session_.set_timeout_us(kMicrosecondsPerSecond);
  EXPECT_EQ(session_.QueryBlocking("SELECT * FROM kintsugi.witnesses").rows.size(), 1);
  EXPECT_EQ(refusals.hit_count(), initial_count);

  for (const Machine* worker : cluster_.workers()) {
    if (worker == leader_) continue;
    for (const Machine* coordinator : cluster_.coordinators()) {
      cluster_.network().HealLink(coordinator->name(), worker->name());
    }
  }
  EXPECT_TRUE(InsertRow());
}

TEST_F(FailureDetectionTest, RestartedWorkerRetriesAPrimaryThatIsNotInItsConfiguration) {
  const Machine& added = cluster_.AddCoordinator();
  session_.PinCoordinator(&added);
  scheduler_.RunFor(2 * kMicrosecondsPerSecond);
  // The configured coordinators stop and are replaced as voters in turn, so `added` is elected.
  const auto configured = std::span(cluster_.coordinators()).first(3);
  for (Machine* coordinator : configured) {
    coordinator->HoldDown();
    coordinator->Crash(/*is_power_loss=*/false);
    scheduler_.RunFor(15 * kMicrosecondsPerSecond);
  }
  for (Machine* coordinator : configured) coordinator->ReleaseHold();
  scheduler_.RunFor(15 * kMicrosecondsPerSecond);
  ASSERT_THAT(session_.QueryBlocking("SELECT node_name FROM kintsugi.nodes WHERE is_primary").rows,
              testing::ElementsAre(testing::ElementsAre(added.name())));

  const std::string is_up_sql =
      fmt::format("SELECT is_up FROM kintsugi.nodes WHERE node_name = '{}'", follower_->name());
  follower_->Crash(/*is_power_loss=*/false);
  cluster_.network().CutLink(follower_->name(), added.name());
  scheduler_.RunFor(10 * kMicrosecondsPerSecond);
  ASSERT_EQ(session_.QueryBlocking(is_up_sql).rows.at(0).at(0), "f");
  cluster_.network().HealLink(follower_->name(), added.name());
  scheduler_.RunFor(10 * kMicrosecondsPerSecond);
  EXPECT_EQ(session_.QueryBlocking(is_up_sql).rows.at(0).at(0), "t");
}

TEST_F(FailureDetectionTest, FollowerThatReachesOnlyOtherVotersTakesOver) {
  const std::string primary_name =
      session_.QueryBlocking("SELECT node_name FROM kintsugi.nodes WHERE is_primary")
          .rows.at(0)
          .at(0);
  cluster_.network().CutLink(follower_->name(), primary_name);
  cluster_.network().CutLink(primary_name, follower_->name());
  scheduler_.RunFor(20 * kMicrosecondsPerSecond);
  leader_->HoldDown();
  leader_->Crash(/*is_power_loss=*/false);
  scheduler_.RunFor(20 * kMicrosecondsPerSecond);
  EXPECT_THAT(ListActivePlacements().rows,
              testing::Not(testing::Contains(testing::Contains(leader_->name()))));
}

// The seed decides whether the leader's loop runs between the append and the end of its sync.
class BulkWriteTest : public FailureDetectionTest, public testing::WithParamInterface<uint64_t> {
 protected:
  BulkWriteTest() : FailureDetectionTest(/*tests_detector=*/false, GetParam()) {}
};

TEST_P(BulkWriteTest, IdleLeaderWaitsLongerForItsFollowerAfterOneLargeWrite) {
  ASSERT_TRUE(session_.QueryBlocking("CREATE TABLE notes (body text)").ok());
  ASSERT_TRUE(session_
                  .QueryBlocking("INSERT INTO notes SELECT md5(random()::text) "
                                 "FROM generate_series(1, 10000)")
                  .ok());
  follower_->process().set_disk_slowdown(kStalledDiskSlowdown);
  session_.set_timeout_us(2500 * kMicrosecondsPerMillisecond);
  EXPECT_FALSE(InsertRow());
  EXPECT_EQ(ListActivePlacements().rows.size(), 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, BulkWriteTest, testing::Range<uint64_t>(1, 9));

// The shard's leader has an open transaction, and observers that report it within 100 ms.
class SuspectedLeaderTest : public FailureDetectionTest {
 protected:
  SuspectedLeaderTest() : FailureDetectionTest(/*tests_detector=*/true) {}

  void SetUp() override {
    FailureDetectionTest::SetUp();
    ASSERT_TRUE(transaction_.QueryBlocking("BEGIN").ok());
    ASSERT_TRUE(transaction_.QueryBlocking("INSERT INTO items VALUES (2)").ok());
  }

  void RunUntilDeactivated() {
    const Probe& probe = *GetProbes().at("health.worker_deactivated");
    const uint64_t initial_count = probe.hit_count();
    for (int time_ms = 0; time_ms < 1000 && probe.hit_count() == initial_count; ++time_ms) {
      scheduler_.RunFor(kMicrosecondsPerMillisecond);
    }
    ASSERT_GT(probe.hit_count(), initial_count);
    scheduler_.RunFor(20 * kMicrosecondsPerMillisecond);
  }

  Session transaction_{&cluster_, &verdict_, "transaction"};
};

TEST_F(SuspectedLeaderTest, ShortPauseAbortsNoTransaction) {
  leader_->AdjustCondition(&Machine::Conditions::pause_count, 1);
  RunUntilDeactivated();
  leader_->AdjustCondition(&Machine::Conditions::pause_count, -1);
  scheduler_.RunFor(kMicrosecondsPerSecond);
  EXPECT_TRUE(transaction_.QueryBlocking("COMMIT").ok());
  EXPECT_EQ(session_.QueryBlocking("SELECT count(*) FROM kintsugi.repairs").rows.at(0).at(0), "0");
}

TEST_F(SuspectedLeaderTest, StallOfEveryDiskDeactivatesNoWorker) {
  const Probe& deactivations = *GetProbes().at("health.worker_deactivated");
  const uint64_t initial_count = deactivations.hit_count();
  const auto set_disk_slowdown = [this](int64_t slowdown) {
    for (Machine* worker : cluster_.workers()) worker->process().set_disk_slowdown(slowdown);
  };
  // Only the shard's workers have something to write. A sync takes at least a second.
  set_disk_slowdown(10'000);
  transaction_.set_timeout_us(20 * kMicrosecondsPerSecond);
  EXPECT_TRUE(transaction_.QueryBlocking("COMMIT").ok());
  set_disk_slowdown(1);
  EXPECT_EQ(deactivations.hit_count(), initial_count);
}

TEST_F(SuspectedLeaderTest, SlowDiskRemovesNoPlacementUntilTenSecondsAfterABulkWrite) {
  ASSERT_TRUE(transaction_.QueryBlocking("COMMIT").ok());
  ASSERT_TRUE(session_.QueryBlocking("CREATE TABLE notes (body text)").ok());
  ASSERT_TRUE(session_
                  .QueryBlocking("INSERT INTO notes SELECT md5(random()::text) "
                                 "FROM generate_series(1, 10000)")
                  .ok());
  // A sync takes 0.1 to 2 s, and another job up to 20 s. A write waits until the follower is
  // removed.
  follower_->process().set_disk_slowdown(1000);
  session_.set_timeout_us(15 * kMicrosecondsPerSecond);
  const int64_t start_time_us = scheduler_.now_us();
  const auto get_elapsed_seconds = [&] {
    return (scheduler_.now_us() - start_time_us) / kMicrosecondsPerSecond;
  };
  const auto has_follower = testing::Contains(testing::ElementsAre(follower_->name(), "f"));
  while (get_elapsed_seconds() < 30 && testing::Value(ListActivePlacements().rows, has_follower)) {
    ASSERT_TRUE(InsertRow());
  }
  EXPECT_THAT(get_elapsed_seconds(), testing::AllOf(testing::Ge(9), testing::Lt(30)));
}

TEST_F(SuspectedLeaderTest, HandoverAfterAFailoverWaitsForAnOlderSnapshot) {
  ASSERT_TRUE(transaction_.QueryBlocking("COMMIT").ok());
  ASSERT_TRUE(transaction_.QueryBlocking("BEGIN ISOLATION LEVEL REPEATABLE READ").ok());
  ASSERT_EQ(transaction_.QueryBlocking("SELECT * FROM items").rows.size(), 2);
  ASSERT_TRUE(InsertRow());
  leader_->AdjustCondition(&Machine::Conditions::pause_count, 1);
  RunUntilDeactivated();
  leader_->AdjustCondition(&Machine::Conditions::pause_count, -1);
  scheduler_.RunFor(kMicrosecondsPerSecond);
  const auto has_new_leader = testing::Contains(testing::ElementsAre(follower_->name(), "t"));
  ASSERT_THAT(ListActivePlacements().rows, has_new_leader);

  session_.QueryBlocking(
      fmt::format("SELECT kintsugi.drain_worker('{}', wait => false)", follower_->name()));
  scheduler_.RunFor(kMicrosecondsPerSecond);
  EXPECT_EQ(transaction_.QueryBlocking("SELECT * FROM items").rows.size(), 2);
  ASSERT_TRUE(transaction_.QueryBlocking("COMMIT").ok());
  scheduler_.RunFor(kMicrosecondsPerSecond);
  EXPECT_THAT(ListActivePlacements().rows, testing::Not(has_new_leader));
}

TEST_F(SuspectedLeaderTest, RepairLeavesATargetThatStaysSlow) {
  session_.QueryBlocking("SELECT kintsugi.pause_repairs()");
  session_.QueryBlocking(
      fmt::format("SELECT kintsugi.deactivate_placement(1, '{}')", follower_->name()));
  scheduler_.RunFor(5 * kMicrosecondsPerSecond);
  const auto find_target = [this] {
    return session_
        .QueryBlocking("SELECT target_node_name FROM kintsugi.repairs WHERE ended_at IS NULL")
        .rows.at(0)
        .at(0);
  };
  const std::string slow_target = find_target();
  cluster_.network().SetExtraDelay(slow_target, 100 * kMicrosecondsPerMillisecond);
  scheduler_.RunFor(4 * kMicrosecondsPerSecond);
  EXPECT_NE(find_target(), slow_target);
}

TEST_F(SuspectedLeaderTest, SlowLeaderIsRemovedAsSoonAsItsTransactionHasCommitted) {
  cluster_.network().SetExtraDelay(leader_->name(), 100 * kMicrosecondsPerMillisecond);
  RunUntilDeactivated();
  EXPECT_TRUE(transaction_.QueryBlocking("COMMIT").ok());
  scheduler_.RunFor(100 * kMicrosecondsPerMillisecond);
  EXPECT_THAT(ListActivePlacements().rows,
              testing::Contains(testing::ElementsAre(follower_->name(), "t")));
}

TEST_F(SuspectedLeaderTest, LeaderThatReceivesNothingDoesNotRemoveItsFollower) {
  // The leader then awaits an acknowledgment, and times the follower out.
  cluster_.network().CutLink(follower_->name(), leader_->name());
  session_.set_timeout_us(20 * kMicrosecondsPerMillisecond);
  session_.QueryBlocking("SELECT * FROM kintsugi.verify_placements()");
  for (const Machine* machine : cluster_.machines()) {
    if (machine != leader_) cluster_.network().CutLink(machine->name(), leader_->name());
  }
  scheduler_.RunFor(12 * leader_->config().failure_timeout_ms * kMicrosecondsPerMillisecond);
  session_.set_timeout_us(kMicrosecondsPerSecond);
  EXPECT_THAT(ListActivePlacements().rows,
              testing::Contains(testing::ElementsAre(follower_->name(), "t")));
}

TEST_F(SuspectedLeaderTest, IdleTransactionDoesNotKeepASlowLeader) {
  cluster_.network().SetExtraDelay(leader_->name(), 100 * kMicrosecondsPerMillisecond);
  RunUntilDeactivated();
  scheduler_.RunFor(11 * leader_->config().failure_timeout_ms * kMicrosecondsPerMillisecond);
  EXPECT_THAT(transaction_.QueryBlocking("INSERT INTO items VALUES (3)").message,
              testing::HasSubstr("the shard's leader changed"));
}

}  // namespace
}  // namespace kintsugi::simulator
