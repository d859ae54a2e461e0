#include "health/arbiter.h"

#include <gmock/gmock.h>

namespace kintsugi::health {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

constexpr int64_t kNeverMs = 60'000;

// By default, workers 1 to 6 in three alternating racks, each on its own machine.
class ArbiterTest : public testing::Test {
 protected:
  ArbiterTest() {
    CreateWorkers(6, 3, 6);
    arbiter_.set_client_load({.session_count = 1024, .statements_per_second = 3000});
  }

  void CreateWorkers(uint32_t worker_count, uint32_t rack_count, uint32_t machine_count) {
    workers_.clear();
    for (NodeId id = 1; id <= worker_count; ++id) {
      workers_.push_back(
          {id, 1, std::to_string(id % rack_count), true, std::to_string(id % machine_count)});
    }
    UpdateRing();
  }
  void UpdateRing() { arbiter_.SetRing(ObserverRing(workers_)); }

  void AddFinding(NodeId observer_id, NodeId subject_id, Symptom symptom = PACKET_LOSS,
                  uint32_t delay_ms = 0) {
    reports_[observer_id].set_sender_incarnation(1);
    Finding& finding = *reports_[observer_id].mutable_report()->add_findings();
    finding.set_node_id(subject_id);
    finding.set_incarnation(1);
    finding.set_symptom(symptom);
    finding.set_delay_us(1000 * delay_ms);
  }
  void ReportWorker(NodeId node_id, Symptom symptom, uint32_t delay_ms = 0) {
    for (const NodeId observer_id : arbiter_.ring().GetObserverIds(node_id)) {
      AddFinding(observer_id, node_id, symptom, delay_ms);
    }
  }
  // Both ends of each of the worker's links report it.
  void FailLinks(NodeId node_id) {
    ReportWorker(node_id, PACKET_LOSS, 100);
    for (const NodeId observer_id : arbiter_.ring().GetObserverIds(node_id)) {
      AddFinding(node_id, observer_id, PACKET_LOSS, 100);
    }
  }
  Suspects RunFor(int64_t duration_ms) {
    for (; duration_ms > 0; --duration_ms) arbiter_.Update(reports_, now_us_ += 1000);
    return arbiter_.suspects();
  }
  // Returns kNeverMs if that field of the worker's verdict does not become `expected`.
  int64_t MeasureTimeMs(NodeId node_id, bool Verdict::*field, bool expected = true) {
    int64_t time_ms = 0;
    while (time_ms < kNeverMs && GetVerdict(RunFor(1), node_id).*field != expected) ++time_ms;
    return time_ms;
  }
  int64_t MeasureDeactivationMs(NodeId node_id) {
    return MeasureTimeMs(node_id, &Verdict::is_deactivated);
  }
  int64_t MeasureBackoffMs(NodeId node_id) {
    reports_.clear();
    return MeasureTimeMs(node_id, &Verdict::is_activation_postponed, false);
  }
  void PauseWorker(NodeId node_id, int64_t duration_ms) {
    ReportWorker(node_id, SILENCE);
    RunFor(duration_ms);
    reports_.clear();
    RunFor(20'000);
  }

  // Requires CreateWorkers(400, 20, 40).
  void ReportMachine(NodeId first_id, Symptom symptom, uint32_t delay_ms) {
    for (NodeId id = first_id; id <= 400; id += 40) ReportWorker(id, symptom, delay_ms);
  }
  // Workers 2 and 3, which are in different racks, have a harmless symptom.
  void MakeClusterNoisy() {
    for (const NodeId id : {2, 3}) {
      ReportWorker(id, NETWORK_DELAY, 15);
      RunFor(100);
      reports_.clear();
    }
  }

  std::vector<ObserverRing::Worker> workers_;
  Arbiter arbiter_{/*failure_timeout_us=*/300'000};
  Reports reports_;
  int64_t now_us_ = 0;
};

TEST_F(ArbiterTest, NeedsMostObservers) {
  AddFinding(2, 1);
  AddFinding(3, 1);
  EXPECT_THAT(RunFor(1), IsEmpty());
  AddFinding(5, 1);
  EXPECT_THAT(RunFor(1), ElementsAre(Key(1)));
}

TEST_F(ArbiterTest, SuspectsTheFaultyRackAndNotThoseThatItReports) {
  FailLinks(1);
  FailLinks(4);
  EXPECT_THAT(RunFor(2), ElementsAre(Key(1), Key(4)));
}

// Each of workers 2 and 3 has a majority only while the other is a suspect.
TEST_F(ArbiterTest, TwoWorkersAreNotSuspectedAlternately) {
  for (const NodeId observer_id : {1, 4}) {
    for (const NodeId subject_id : {2, 3}) AddFinding(observer_id, subject_id);
  }
  AddFinding(5, 3);
  EXPECT_THAT(RunFor(1), ElementsAre(Key(3)));
  reports_.erase(5);
  for (int count = 0; count < 4; ++count) EXPECT_THAT(RunFor(1), IsEmpty());
}

TEST_F(ArbiterTest, ConfirmsSilenceAfterTheFailureTimeout) {
  ReportWorker(1, SILENCE);
  EXPECT_EQ(MeasureTimeMs(1, &Verdict::is_confirmed), 300);
  reports_.clear();
  EXPECT_THAT(RunFor(1), IsEmpty());
}

TEST_F(ArbiterTest, ConfirmsTheSilenceOfARackAtOnceUnlessItIsOneMachine) {
  for (const NodeId id : {1, 4}) ReportWorker(id, SILENCE);
  for (const uint32_t machine_count : {3, 6}) {
    CreateWorkers(6, 3, machine_count);
    EXPECT_EQ(RunFor(1).at(1).is_confirmed, machine_count == 6);
  }
}

TEST_F(ArbiterTest, ShortSilenceCountsOnlyForARack) {
  ReportWorker(1, SHORT_SILENCE);
  EXPECT_THAT(RunFor(1), IsEmpty());
  ReportWorker(4, SHORT_SILENCE);
  EXPECT_THAT(RunFor(1), ElementsAre(Key(1), Key(4)));
}

TEST_F(ArbiterTest, ConfirmsSlownessAfterTenFailureTimeouts) {
  FailLinks(1);
  EXPECT_EQ(MeasureTimeMs(1, &Verdict::is_confirmed), 3000);
}

TEST_F(ArbiterTest, SuspectsNobodyForAGeneralFault) {
  for (NodeId id = 1; id <= 6; ++id) FailLinks(id);
  EXPECT_THAT(RunFor(1), IsEmpty());
}

TEST_F(ArbiterTest, SlowMachinesDoNotHideASilentRack) {
  CreateWorkers(20, 10, 20);
  for (const NodeId id : {3, 4, 6}) ReportWorker(id, STALL);
  RunFor(1);
  for (const NodeId id : {9, 10, 11}) ReportWorker(id, STALL);
  for (const NodeId id : {5, 15}) ReportWorker(id, SHORT_SILENCE);
  EXPECT_EQ(MeasureDeactivationMs(5), 0);
}

TEST_F(ArbiterTest, WaitsLongerForAWorkerThatFewerRequestsNeed) {
  ReportWorker(1, SILENCE, 80);
  EXPECT_NEAR(MeasureDeactivationMs(1), 150 - 80, 10);
  EXPECT_EQ(arbiter_.ComputePeerTimeoutUs(), 300'000);
  CreateWorkers(400, 20, 400);
  ReportWorker(100, SILENCE, 80);
  EXPECT_EQ(MeasureDeactivationMs(100), 1200 - 80);
  EXPECT_EQ(arbiter_.ComputePeerTimeoutUs(), 1'500'000);
}

TEST_F(ArbiterTest, StopsWaitingOnceTheRequestsFillTheClientsSessions) {
  CreateWorkers(400, 20, 400);
  arbiter_.set_client_load({.session_count = 192, .statements_per_second = 120'000});
  ReportWorker(1, SILENCE);
  EXPECT_NEAR(MeasureDeactivationMs(1), 340, 10);
}

TEST_F(ArbiterTest, CountsAShortSilenceThatFollowsACostlyOne) {
  arbiter_.set_client_load({.session_count = 192, .statements_per_second = 80'000});
  for (const bool expected : {false, true}) {
    ReportWorker(1, SHORT_SILENCE, 30);
    EXPECT_EQ(GetVerdict(RunFor(40), 1).is_deactivated, expected);
    reports_.clear();
    RunFor(20);
  }
}

TEST_F(ArbiterTest, BlamesExhaustedSessionsOnTheMostDelayedWorker) {
  CreateWorkers(100, 10, 100);
  ReportWorker(1, STALL, 15);
  ReportWorker(52, STALL, 12);
  for (const int64_t usual_count : {150, 20}) {
    arbiter_.set_client_load({192, 10'000, /*busy_session_count=*/180, usual_count});
    EXPECT_EQ(RunFor(100).at(1).is_deactivated, usual_count == 20);
    EXPECT_FALSE(RunFor(100).at(52).is_deactivated);
  }
}

TEST_F(ArbiterTest, DrainsAMildlySlowWorkerWithoutDeactivatingIt) {
  ReportWorker(1, NETWORK_DELAY, 20);
  EXPECT_FALSE(RunFor(299'000).at(1).is_chronic);
  EXPECT_EQ(RunFor(2000).at(1), Verdict{.is_chronic = true});
}

TEST_F(ArbiterTest, ToleratesPausesLikeThoseOfOtherWorkers) {
  for (const NodeId paused_id : {1, 2}) {
    PauseWorker(paused_id, 400);
    ReportWorker(1, SILENCE);
    EXPECT_EQ(MeasureDeactivationMs(1) > 400, paused_id == 2);
    reports_.clear();
  }
  for (const NodeId id : {3, 6}) ReportWorker(id, SHORT_SILENCE);
  EXPECT_EQ(MeasureDeactivationMs(3), 0);
}

TEST_F(ArbiterTest, ToleratesPausesThatFillTheSessionsOnceTwoOtherRacksHadThem) {
  arbiter_.set_client_load({.session_count = 192, .statements_per_second = 50'000});
  for (const NodeId id : {1, 2, 3}) {
    ReportWorker(id, SILENCE);
    EXPECT_EQ(RunFor(400).at(id).is_deactivated, id != 3);
    reports_.clear();
    RunFor(5000);
  }
}

TEST_F(ArbiterTest, DoublesTheBackoffOfAWorkerThatRelapses) {
  for (const int64_t expected_ms : {0, 250, 500, 1000, 2000, 4000, 8000, 16'000, 16'000, 0}) {
    RunFor(expected_ms == 0 ? 30'000 : 5000);
    FailLinks(1);
    MeasureDeactivationMs(1);
    EXPECT_NEAR(MeasureBackoffMs(1), expected_ms, 1);
  }
}

TEST_F(ArbiterTest, BacksOffAfterRemovalsWithoutAVerdict) {
  for (const int64_t expected_ms : {0, 250, 500}) {
    RunFor(1000);
    arbiter_.RecordLostPlacement(1, now_us_);
    EXPECT_NEAR(MeasureBackoffMs(1), expected_ms, 1);
  }
}

TEST_F(ArbiterTest, QuarantinesAWorkerThatWasSlowForLongButNotOneThatWasSilent) {
  CreateWorkers(20, 10, 20);
  PauseWorker(1, 10'000);
  EXPECT_THAT(RunFor(1), IsEmpty());
  for (const int64_t expected_ms : {300'000, 600'000}) {
    FailLinks(1);
    RunFor(5000);
    MeasureBackoffMs(1);
    EXPECT_EQ(RunFor(expected_ms - 10), (Suspects{{1, Verdict()}}));
    EXPECT_THAT(RunFor(20), IsEmpty());
  }
}

TEST_F(ArbiterTest, WaitsOnlyBrieflyForASilentRackOnOneMachine) {
  CreateWorkers(40, 20, 20);
  for (const NodeId id : {2, 3}) PauseWorker(id, 1000);
  for (const NodeId id : {1, 21}) ReportWorker(id, SILENCE);
  EXPECT_EQ(MeasureDeactivationMs(1), 150);
}

TEST_F(ArbiterTest, GivesUpADeactivatedWorkerThatStaysSlow) {
  FailLinks(1);
  MeasureDeactivationMs(1);
  EXPECT_NEAR(MeasureTimeMs(1, &Verdict::is_chronic), 30'000, 1);
}

TEST_F(ArbiterTest, DeactivatesOnlyForSilenceDuringTheRepairOfAnotherRack) {
  workers_[1].is_up = false;
  UpdateRing();
  for (const bool has_degraded_shards : {true, false}) {
    arbiter_.set_has_degraded_shards(has_degraded_shards);
    for (const Symptom symptom : {STALL, SILENCE, NETWORK_DELAY}) {
      ReportWorker(1, symptom, 100);
      EXPECT_EQ(MeasureDeactivationMs(1) < kNeverMs, symptom == SILENCE || !has_degraded_shards);
      MeasureBackoffMs(1);
    }
  }
}

TEST_F(ArbiterTest, DeactivatesASlowWorkerDuringARepairIfMostWorkersRemain) {
  CreateWorkers(40, 20, 20);
  workers_[1].is_up = workers_[21].is_up = false;
  UpdateRing();
  arbiter_.set_has_degraded_shards(true);
  ReportWorker(10, NETWORK_DELAY, 100);
  EXPECT_LT(MeasureDeactivationMs(10), 3000);
  EXPECT_FALSE(arbiter_.suspects().at(10).is_silent);
}

TEST_F(ArbiterTest, BlamesNoWorkerForTheBacklogAfterTheLossOfARack) {
  CreateWorkers(40, 20, 20);
  workers_[1].is_up = workers_[21].is_up = false;
  UpdateRing();
  arbiter_.set_client_load(
      {.session_count = 1024, .statements_per_second = 3000, .busy_session_count = 1024});
  ReportWorker(10, NETWORK_DELAY, 20);
  arbiter_.set_has_degraded_shards(true);
  EXPECT_FALSE(RunFor(5000).at(10).is_deactivated);
  arbiter_.set_has_degraded_shards(false);
  EXPECT_LT(MeasureDeactivationMs(10), 100);
}

TEST_F(ArbiterTest, DrainsAWorkerWhoseShortEpisodesAddUp) {
  CreateWorkers(400, 20, 400);
  const auto run_episodes = [this](NodeId node_id, int64_t gap_ms, int count) {
    for (; count > 0; --count) {
      ReportWorker(node_id, NETWORK_DELAY, 100);
      EXPECT_FALSE(RunFor(500).at(node_id).is_deactivated);
      reports_.clear();
      RunFor(gap_ms);
    }
    return GetVerdict(arbiter_.suspects(), node_id).is_chronic;
  };
  EXPECT_FALSE(run_episodes(1, /*gap_ms=*/10'000, /*count=*/15));
  EXPECT_TRUE(run_episodes(100, /*gap_ms=*/1000, /*count=*/15));
  EXPECT_EQ(RunFor(60'000).at(100), Verdict()) << "expected a quarantine";
}

TEST_F(ArbiterTest, DrainsASlowWorkerThatFewRequestsNeedWithoutDeactivatingIt) {
  CreateWorkers(400, 20, 400);
  ReportWorker(100, NETWORK_DELAY, 150);
  EXPECT_NEAR(MeasureTimeMs(100, &Verdict::is_chronic), 3000, 100);
  EXPECT_EQ(MeasureDeactivationMs(100), kNeverMs);
  reports_.clear();
  ReportWorker(100, NETWORK_DELAY, 300);
  EXPECT_NEAR(MeasureDeactivationMs(100), 3000, 10);
}

TEST_F(ArbiterTest, DrainsASlowMachineUnlessThatDelaysTooManyRequests) {
  CreateWorkers(400, 20, 20);
  for (const auto& [first_id, delay_ms] : {std::pair(15, 55), std::pair(10, 65)}) {
    for (NodeId id = first_id; id <= 400; id += 20) ReportWorker(id, STALL, delay_ms);
    const Verdict verdict = RunFor(10'000).at(first_id);
    EXPECT_EQ(verdict.is_deactivated, delay_ms == 65);
    EXPECT_EQ(verdict.is_chronic, delay_ms == 55);
    reports_.clear();
  }
}

TEST_F(ArbiterTest, DeactivatesADrainedWorkerOnceTheSessionsAreExhausted) {
  CreateWorkers(400, 20, 400);
  ReportWorker(100, STALL, 100);
  ASSERT_EQ(RunFor(5000).at(100), (Verdict{.has_stalled = true, .is_chronic = true}));
  arbiter_.set_client_load(
      {.session_count = 1024, .statements_per_second = 3000, .busy_session_count = 1024});
  EXPECT_LT(MeasureDeactivationMs(100), 100);
}

TEST_F(ArbiterTest, KeepsTheMachineThatCoincidesWithExhaustedSessionsInANoisyCluster) {
  CreateWorkers(400, 20, 40);
  MakeClusterNoisy();
  RunFor(60'000);
  arbiter_.set_client_load(
      {.session_count = 1024, .statements_per_second = 30'000, .busy_session_count = 1024});
  for (NodeId first_id = 4; first_id <= 8; ++first_id) {
    ReportMachine(first_id, NETWORK_DELAY, 40);
    EXPECT_EQ(RunFor(first_id == 8 ? 10'000 : 1000).at(first_id),
              Verdict{.is_recent = first_id != 8});
    reports_.clear();
  }
  RunFor(601'000);
  ReportMachine(30, NETWORK_DELAY, 40);
  EXPECT_LT(MeasureDeactivationMs(30), 200);
}

TEST_F(ArbiterTest, DrainsAVerySlowMachineOfANoisyClusterLongBeforeDeactivatingIt) {
  CreateWorkers(400, 20, 40);
  MakeClusterNoisy();
  ReportMachine(10, NETWORK_DELAY, 150);
  const int64_t drain_time_ms = MeasureTimeMs(10, &Verdict::is_chronic);
  EXPECT_NEAR(drain_time_ms, 18'400, 200);
  EXPECT_NEAR(drain_time_ms + MeasureDeactivationMs(10), 30'000, 200);
}

TEST_F(ArbiterTest, DeactivatesAMachineOfANoisyClusterThatIsAsSlowAsTheFailureTimeout) {
  CreateWorkers(400, 20, 40);
  MakeClusterNoisy();
  ReportMachine(10, STALL, 300);
  EXPECT_NEAR(MeasureDeactivationMs(10), 3000, 100);
}

TEST_F(ArbiterTest, DeactivatesAWorkerOfASmallNoisyClusterAfterThreeSeconds) {
  MakeClusterNoisy();
  ReportWorker(1, NETWORK_DELAY, 100);
  EXPECT_NEAR(MeasureDeactivationMs(1), 3000, 100);
}

TEST_F(ArbiterTest, AddsUpNoPausesOfAMachineInANoisyCluster) {
  CreateWorkers(400, 20, 40);
  MakeClusterNoisy();
  for (int count = 0; count < 20; ++count) {
    ReportMachine(10, SILENCE, 100);
    EXPECT_FALSE(RunFor(200).at(10).is_deactivated);
    reports_.clear();
    RunFor(100);
  }
}

TEST_F(ArbiterTest, DeactivatesASilentRackOrMachineOfANoisyClusterWithoutFurtherDelay) {
  CreateWorkers(400, 20, 40);
  MakeClusterNoisy();
  ReportMachine(10, NETWORK_DELAY, 100);
  RunFor(5000);
  reports_.clear();
  RunFor(1);
  for (const NodeId first_id : {10, 30}) ReportMachine(first_id, SHORT_SILENCE, 40);
  EXPECT_EQ(MeasureDeactivationMs(10), 0);
  ReportMachine(15, SILENCE, 0);
  EXPECT_NEAR(MeasureDeactivationMs(15), 1000, 10);
}

TEST_F(ArbiterTest, TakesAPausedMachineAndOneOtherWorkerForNoSilentRack) {
  CreateWorkers(400, 20, 40);
  ReportMachine(10, SILENCE, 100);
  RunFor(1);
  EXPECT_FALSE(arbiter_.IsAnyRackPartlySilent());
  ReportWorker(30, SHORT_SILENCE, 40);
  EXPECT_FALSE(RunFor(200).at(10).is_deactivated);
  EXPECT_TRUE(arbiter_.IsAnyRackPartlySilent());
}

TEST_F(ArbiterTest, NeedsALongSilenceOfARackWithAMachineThatKeepsPausing) {
  CreateWorkers(400, 20, 40);
  MakeClusterNoisy();
  for (int count = 0; count < 10; ++count) {
    ReportMachine(10, SILENCE, 100);
    RunFor(100);
    reports_.clear();
    RunFor(500);
  }
  for (const Symptom symptom : {SHORT_SILENCE, SILENCE}) {
    ReportMachine(10, SILENCE, 100);
    ReportMachine(30, symptom, 40);
    EXPECT_EQ(RunFor(1).at(10).is_deactivated, symptom == SILENCE);
    reports_.clear();
  }
}

TEST_F(ArbiterTest, TakesASlowWorkerForSilentOnlyIfMostObserversDo) {
  for (const NodeId id : {2, 3, 5}) AddFinding(id, 1, NETWORK_DELAY, 15);
  AddFinding(6, 1, SILENCE, 100);
  RunFor(1);
  EXPECT_EQ(arbiter_.GetSymptom(1), NETWORK_DELAY);
}

TEST_F(ArbiterTest, ConfirmsAStallOnlyIfItStaysSevere) {
  ReportWorker(1, STALL, 150);
  MeasureDeactivationMs(1);
  reports_.clear();
  ReportWorker(1, STALL, 20);
  EXPECT_FALSE(RunFor(20'000).at(1).is_confirmed);
  reports_.clear();
  ReportWorker(1, STALL, 150);
  EXPECT_LT(MeasureTimeMs(1, &Verdict::is_confirmed), 1500);
}

TEST_F(ArbiterTest, KeepsTheMildlySlowWorkersThatExceedTheLimitOfDrains) {
  CreateWorkers(19, 19, 19);
  for (const NodeId id : {1, 10}) ReportWorker(id, NETWORK_DELAY, 32);
  EXPECT_EQ(RunFor(40'000), (Suspects{{1, {.is_chronic = true}}, {10, {}}}));
}

TEST_F(ArbiterTest, RestartEndsTheSuspicion) {
  FailLinks(1);
  RunFor(1);
  ++workers_[0].incarnation;
  UpdateRing();
  EXPECT_THAT(RunFor(1), IsEmpty());
}

}  // namespace
}  // namespace kintsugi::health
