#include "health/arbiter.h"

#include <gmock/gmock.h>

namespace kintsugi::health {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

// Workers 1 to 6 in three alternating racks.
class ArbiterTest : public testing::Test {
 protected:
  ArbiterTest() {
    for (NodeId id = 1; id <= 6; ++id)
      ring_.push_back({id, 1, std::to_string(id % 3), true, std::to_string(id)});
    arbiter_.SetWorkers(ring_);
  }

  void AddFinding(NodeId observer_id, NodeId subject_id, Symptom symptom = PACKET_LOSS) {
    reports_[observer_id].set_sender_incarnation(1);
    Finding& finding = *reports_[observer_id].mutable_report()->add_findings();
    finding.set_node_id(subject_id);
    finding.set_incarnation(1);
    finding.set_symptom(symptom);
  }
  // Both ends of each of the worker's links report it.
  void FailLinks(NodeId node_id) {
    for (const NodeId observer_id : arbiter_.GetObserverIds(node_id)) {
      AddFinding(observer_id, node_id);
      AddFinding(node_id, observer_id);
    }
  }
  std::map<NodeId, Symptom> UpdateAfter(int64_t delay_ms) {
    arbiter_.Update(reports_, now_us_ += delay_ms * 1000);
    return arbiter_.suspects();
  }

  std::vector<Arbiter::Worker> ring_;
  Arbiter arbiter_{/*failure_timeout_us=*/300'000};
  Reports reports_;
  int64_t now_us_ = 0;
};

TEST_F(ArbiterTest, NeedsMostObservers) {
  AddFinding(2, 1);
  AddFinding(3, 1);
  EXPECT_THAT(UpdateAfter(1), IsEmpty());
  AddFinding(5, 1);
  EXPECT_THAT(UpdateAfter(1), ElementsAre(Key(1)));
}

TEST_F(ArbiterTest, SuspectsTheFaultyRackAndNotThoseThatItReports) {
  FailLinks(1);
  FailLinks(4);
  UpdateAfter(1);
  EXPECT_THAT(UpdateAfter(1), ElementsAre(Key(1), Key(4)));
}

TEST_F(ArbiterTest, ConfirmsSilenceAfterTheFailureTimeout) {
  for (const NodeId observer_id : {2, 3, 5}) AddFinding(observer_id, 1, SILENCE);
  UpdateAfter(1000);
  UpdateAfter(299);
  EXPECT_THAT(arbiter_.confirmed_ids(), IsEmpty());
  UpdateAfter(1);
  EXPECT_THAT(arbiter_.confirmed_ids(), ElementsAre(1));
  reports_.clear();
  UpdateAfter(1);
  EXPECT_THAT(arbiter_.confirmed_ids(), IsEmpty());
}

TEST_F(ArbiterTest, ConfirmsTheSilenceOfARackAtOnceUnlessItIsOneMachine) {
  for (const NodeId observer_id : {2, 3, 5}) {
    for (const NodeId subject_id : {1, 4}) AddFinding(observer_id, subject_id, SILENCE);
  }
  for (const size_t expected_count : {0, 2}) {
    ring_[3].host = expected_count == 0 ? ring_[0].host : "other";
    arbiter_.SetWorkers(ring_);
    UpdateAfter(1);
    EXPECT_EQ(arbiter_.confirmed_ids().size(), expected_count);
  }
}

TEST_F(ArbiterTest, ShortSilenceCountsOnlyForARack) {
  for (const NodeId observer_id : {2, 3, 5}) AddFinding(observer_id, 1, SHORT_SILENCE);
  EXPECT_THAT(UpdateAfter(1), IsEmpty());
  for (const NodeId observer_id : {2, 3, 5}) AddFinding(observer_id, 4, SHORT_SILENCE);
  EXPECT_THAT(UpdateAfter(1), ElementsAre(Key(1), Key(4)));
}

TEST_F(ArbiterTest, ConfirmsSlownessAfterTenFailureTimeouts) {
  FailLinks(1);
  UpdateAfter(1000);
  UpdateAfter(2999);
  EXPECT_THAT(arbiter_.confirmed_ids(), IsEmpty());
  UpdateAfter(1);
  EXPECT_THAT(arbiter_.confirmed_ids(), ElementsAre(1));
}

TEST_F(ArbiterTest, SuspectsNobodyForAGeneralFault) {
  for (NodeId id = 1; id <= 6; ++id) FailLinks(id);
  EXPECT_THAT(UpdateAfter(1), IsEmpty());
}

TEST_F(ArbiterTest, ExtendsTheThirdSuspicionInCloseSuccession) {
  for (const size_t expected_count : {0, 0, 1}) {
    FailLinks(1);
    UpdateAfter(1000);
    reports_.clear();
    EXPECT_EQ(UpdateAfter(1).size(), expected_count);
  }
  EXPECT_THAT(UpdateAfter(1000), IsEmpty());
}

TEST_F(ArbiterTest, KeepsSuspectingAWorkerThatRelapsesAfterLongSlowness) {
  for (const size_t expected_count : {0, 1}) {
    FailLinks(1);
    UpdateAfter(1);
    UpdateAfter(1500);
    reports_.clear();
    EXPECT_EQ(UpdateAfter(4000).size(), expected_count);
  }
  EXPECT_THAT(UpdateAfter(30'000), IsEmpty());
}

TEST_F(ArbiterTest, CountsOnlySilenceDuringTheRepairOfAnotherRack) {
  ring_[1].is_up = false;
  arbiter_.SetWorkers(ring_);
  arbiter_.set_has_degraded_shards(true);
  for (const NodeId observer_id : {3, 5, 6}) AddFinding(observer_id, 1);
  for (int round = 0; round < 5; ++round) {
    for (const Symptom symptom : {STALL, SILENCE, NETWORK_DELAY}) {
      for (auto& [observer_id, datagram] : reports_) {
        datagram.mutable_report()->mutable_findings(0)->set_symptom(symptom);
      }
      EXPECT_EQ(UpdateAfter(1).contains(1), symptom == SILENCE);
    }
  }
  arbiter_.set_has_degraded_shards(false);
  EXPECT_THAT(UpdateAfter(1), ElementsAre(Key(1)));
}

TEST_F(ArbiterTest, RestartEndsTheSuspicion) {
  FailLinks(1);
  UpdateAfter(1);
  ++ring_[0].incarnation;
  arbiter_.SetWorkers(ring_);
  EXPECT_THAT(UpdateAfter(1), IsEmpty());
}

}  // namespace
}  // namespace kintsugi::health
