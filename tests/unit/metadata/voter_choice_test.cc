#include "metadata/voter_choice.h"

#include <gmock/gmock.h>

#include <deque>

namespace kintsugi::metadata {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

// Coordinators 1 to 3 vote, in the racks a, b and c. Node N has the candidate at index N - 1.
class VoterChoiceTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* rack : {"a", "b", "c"}) AddNode(NodeRole::kCoordinator, rack).is_voter = true;
  }

  VoterCandidate& AddNode(NodeRole role, const std::string& rack) {
    nodes_.push_back({.id = static_cast<NodeId>(nodes_.size() + 1), .role = role, .rack = rack});
    return candidates_.emplace_back(VoterCandidate{.node = &nodes_.back(), .is_available = true});
  }
  std::vector<NodeId> ChooseIds(size_t voter_count = 3) const {
    std::vector<NodeId> ids;
    for (const Node* node : ChooseVoters(candidates_, voter_count)) ids.push_back(node->id);
    return ids;
  }

  std::deque<Node> nodes_;
  std::vector<VoterCandidate> candidates_;
};

TEST_F(VoterChoiceTest, KeepsUnavailableVoterRatherThanShrink) {
  candidates_[2].is_available = false;
  AddNode(NodeRole::kWorker, "d").is_available = false;
  EXPECT_THAT(ChooseIds(), UnorderedElementsAre(1, 2, 3));
  candidates_[2].is_voter = false;
  EXPECT_THAT(ChooseIds(), IsEmpty());
}

TEST_F(VoterChoiceTest, PrefersCoordinatorThenWorkerInRackWithoutVoter) {
  candidates_[2].is_available = false;
  AddNode(NodeRole::kWorker, "a");
  EXPECT_THAT(ChooseIds(), UnorderedElementsAre(1, 2, 4));
  AddNode(NodeRole::kWorker, "d");
  EXPECT_THAT(ChooseIds(), UnorderedElementsAre(1, 2, 5));
  AddNode(NodeRole::kCoordinator, "a");
  EXPECT_THAT(ChooseIds(), UnorderedElementsAre(1, 2, 6));
}

TEST_F(VoterChoiceTest, PrefersWorkerOnMachineWithoutVoter) {
  candidates_[2].is_available = false;
  AddNode(NodeRole::kWorker, "d").is_voter = true;
  AddNode(NodeRole::kWorker, "a");
  for (Node& node : nodes_) node.address = "db" + std::to_string(node.id) + ":7440";
  nodes_[3].address = "db1:7441";
  EXPECT_THAT(ChooseIds(), UnorderedElementsAre(1, 2, 5));
}

TEST_F(VoterChoiceTest, TriesAnotherWorkerAfterFailedCatchUp) {
  candidates_[2].is_available = false;
  AddNode(NodeRole::kWorker, "d").failed_catch_up_count = 1;
  AddNode(NodeRole::kWorker, "a");
  EXPECT_THAT(ChooseIds(), UnorderedElementsAre(1, 2, 5));
}

TEST_F(VoterChoiceTest, ReturningCoordinatorTakesVoteOnlyToSpreadRacks) {
  candidates_[2].is_voter = false;
  AddNode(NodeRole::kCoordinator, "d").is_voter = true;
  EXPECT_THAT(ChooseIds(), UnorderedElementsAre(1, 2, 4));
  nodes_[3].rack = "a";
  candidates_[3].is_leader = true;
  EXPECT_THAT(ChooseIds(), UnorderedElementsAre(4, 2, 3));
}

TEST_F(VoterChoiceTest, FiveVotersTakeFiveRacksOrElseStayThree) {
  AddNode(NodeRole::kWorker, "a");
  EXPECT_THAT(ChooseIds(5), UnorderedElementsAre(1, 2, 3));
  AddNode(NodeRole::kCoordinator, "b");
  for (const char* rack : {"d", "d", "e"}) AddNode(NodeRole::kWorker, rack);
  EXPECT_THAT(ChooseIds(5), UnorderedElementsAre(1, 2, 3, 6, 8));
}

TEST_F(VoterChoiceTest, FiveVotersBecomeThreeOnlyIfOneIsRemoved) {
  for (const char* rack : {"d", "e"}) AddNode(NodeRole::kWorker, rack).is_voter = true;
  candidates_[4].is_available = false;
  EXPECT_THAT(ChooseIds(5), UnorderedElementsAre(1, 2, 3, 4, 5));
  nodes_[4].membership = REMOVED;
  EXPECT_THAT(ChooseIds(5), UnorderedElementsAre(1, 2, 3));
  AddNode(NodeRole::kWorker, "f");
  EXPECT_THAT(ChooseIds(5), UnorderedElementsAre(1, 2, 3, 4, 6));
}

TEST_F(VoterChoiceTest, NoZoneGetsAMajority) {
  for (const char* rack : {"d", "e", "f", "g"}) AddNode(NodeRole::kWorker, rack);
  for (Node& node : nodes_) node.zone = "xxyxyzz"[node.id - 1];
  EXPECT_THAT(ChooseIds(3), UnorderedElementsAre(1, 3, 6));
  EXPECT_THAT(ChooseIds(5), UnorderedElementsAre(1, 2, 3, 5, 6));
}

}  // namespace
}  // namespace kintsugi::metadata
