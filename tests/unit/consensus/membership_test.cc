// Changes of voters, and recovery across them. Member "1" wins the first election.
#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "common/probe.h"
#include "unit/consensus/simulated_group.h"

namespace kintsugi::consensus {
namespace {

using namespace std::chrono_literals;
using Ids = std::vector<PeerId>;

Raft& GetRaft(SimulatedGroup& group, const PeerId& id) { return *group.GetMember(id).raft; }

void RestartWithDisk(SimulatedGroup& group, const PeerId& id, PersistentState disk = {}) {
  group.Crash(id);
  group.GetMember(id).disk = std::move(disk);
  group.Start(id);
}

void CompleteChange(SimulatedGroup& group, const Ids& ids) {
  ASSERT_TRUE(group.ChangeVoters(ids));
  group.RunFor(200ms);
}

// Returns once the leader has appended `stage`, which no follower has received yet.
void RunUntilStage(SimulatedGroup& group, Configuration::Stage stage) {
  const Raft& leader = GetRaft(group, group.FindLeader());
  for (int step = 0; step < 100 && leader.configuration().stage() != stage; ++step)
    group.RunFor(1ms);
  ASSERT_EQ(leader.configuration().stage(), stage);
}

class MembershipTest : public testing::Test {
 protected:
  void SetUp() override {
    group_.RunFor(200ms);
    ASSERT_EQ(group_.FindLeader(), "1");
  }
  void TearDown() override { EXPECT_EQ(group_.violation(), ""); }

  void ExpectCommit(const std::string& data, const Ids& ids) {
    ASSERT_TRUE(group_.Propose(data));
    group_.RunFor(100ms);
    for (const PeerId& id : ids) EXPECT_TRUE(group_.HasApplied(id, data)) << id;
  }

  SimulatedGroup group_{5, 1};
};

TEST_F(MembershipTest, LearnersNeitherDelayNorMakeCommits) {
  ExpectCommit("all", group_.ids());
  group_.Isolate({"4", "5"});
  ExpectCommit("voters", {"1", "2", "3"});
  group_.cut_links.clear();
  group_.Isolate({"2", "3"});
  group_.Propose("learners");
  group_.RunFor(100ms);
  EXPECT_FALSE(group_.HasApplied("1", "learners"));
  EXPECT_LT(GetRaft(group_, "4").last_index(), GetRaft(group_, "1").last_index());
}

TEST_F(MembershipTest, RefusesVoterThatHasNotCaughtUpAndOverlappingChange) {
  group_.Crash("4");
  group_.RunFor(1s);
  EXPECT_GT(GetRaft(group_, "1").GetLag("4"), 1s);
  EXPECT_FALSE(group_.ChangeVoters({"1", "2", "4"}));
  EXPECT_TRUE(group_.ChangeVoters({"1", "2", "5"}));
  EXPECT_FALSE(group_.ChangeVoters({"1", "3", "5"}));
}

TEST_F(MembershipTest, NewMemberReplacesDeadVoterAndEmptyDiskThenRecovers) {
  group_.Crash("3");
  RestartWithDisk(group_, "4");
  group_.RunFor(300ms);
  CompleteChange(group_, {"1", "2", "4"});
  ExpectCommit("before", {"1", "2", "4"});
  for (const PeerId& id : group_.ids()) group_.Compact(id);
  RestartWithDisk(group_, "1");
  group_.RunFor(2s);
  group_.Crash("2");
  group_.RunFor(2s);
  ExpectCommit("after", {"1", "4"});
  EXPECT_TRUE(group_.HasApplied("1", "before"));
}

TEST_F(MembershipTest, ReportOfObsoleteIncarnationDoesNotBlockNextElection) {
  // A former voter remembers a dead process of "3", whose incarnation was higher.
  Message request;
  request.set_from("4");
  request.set_to("2");
  request.set_incarnation(1);
  request.mutable_recovery_request();
  MemberIncarnation& obsolete = *request.add_peer_incarnations();
  obsolete.set_id("3");
  obsolete.set_incarnation(UINT32_MAX);
  GetRaft(group_, "2").Receive(request, group_.now());
  group_.RunFor(300ms);
  group_.Crash("1");
  group_.RunFor(5s);
  ExpectCommit("after", {"2", "3"});
}

TEST_F(MembershipTest, RestartOfAllDoesNotWaitForReplacedVoter) {
  group_.Crash("3");
  CompleteChange(group_, {"1", "2", "4"});
  group_.Compact("1");
  for (const char* id : {"1", "2", "4"}) RestartWithDisk(group_, id, group_.GetMember(id).disk);
  group_.RunFor(1s);
  ExpectCommit("after", {"1", "2", "4"});
}

TEST_F(MembershipTest, FailureOfIncomingVoterDoesNotStopCommits) {
  group_.Crash("3");
  ASSERT_TRUE(group_.ChangeVoters({"1", "2", "4"}));
  group_.Crash("4");
  ExpectCommit("during", {"1", "2"});
  CompleteChange(group_, {"1", "2", "5"});
  EXPECT_EQ(ListVoterIds(GetRaft(group_, "5").configuration()), (Ids{"1", "2", "5"}));
}

TEST_F(MembershipTest, OutgoingLeaderTransfersLeadershipBeforeItLeaves) {
  ASSERT_TRUE(group_.ChangeVoters({"3", "4", "5"}));
  for (int step = 0; step < 100; ++step) {
    group_.RunFor(1ms);
    const Raft& raft = GetRaft(group_, "1");
    ASSERT_TRUE(raft.role() != Raft::Role::kLeader || IsVoter(raft.configuration(), "1"));
  }
  EXPECT_EQ(GetRaft(group_, "1").configuration().stage(), Configuration::STABLE);
  ExpectCommit("after", group_.ids());
}

TEST_F(MembershipTest, StandbyLeadsUntilAnotherVoterHasCaughtUp) {
  group_.standby_ids = {"4"};
  CompleteChange(group_, {"1", "2", "4"});
  group_.Isolate({"2"});
  ExpectCommit("missed", {"1", "4"});
  const Term term = GetRaft(group_, "1").term();
  group_.Crash("1");
  group_.cut_links.clear();
  group_.RunFor(2s);
  EXPECT_EQ(group_.FindLeader(), "2");
  EXPECT_EQ(GetRaft(group_, "2").term(), term + 2);
  EXPECT_TRUE(group_.HasApplied("2", "missed"));
}

TEST(MembershipChangeTest, CompletesIfLeaderDiesAtAnyStage) {
  for (const auto stage : {Configuration::JOINT, Configuration::SWITCHED, Configuration::STABLE}) {
    SimulatedGroup group(4, 1);
    group.RunFor(200ms);
    ASSERT_TRUE(group.ChangeVoters({"1", "2", "4"}));
    RunUntilStage(group, stage);
    group.Isolate({"1"});
    group.RunFor(3s);
    EXPECT_EQ(GetRaft(group, "3").configuration().stage(), Configuration::STABLE) << stage;
    EXPECT_EQ(ListVoterIds(GetRaft(group, "3").configuration()), (Ids{"1", "2", "4"})) << stage;
  }
}

// Each script below leads to two histories unless one safety rule holds.

void SplitOldFromNewVoters(SimulatedGroup& group) {
  ASSERT_TRUE(group.ChangeVoters({"1", "4", "5"}));
  RunUntilStage(group, Configuration::JOINT);
  group.Isolate({"2", "3"});
}

void ChangeVotersInMinority(SimulatedGroup& group) {
  group.Isolate({"2", "3"});
  ASSERT_TRUE(group.ChangeVoters({"1", "4", "5"}));
}

// "1" forgets an entry that it committed with "4". Only former voters and "5" can answer it.
void RecoverFromFormerVoters(SimulatedGroup& group) {
  const PersistentState old_disk = group.GetMember("1").disk;
  CompleteChange(group, {"1", "4", "5"});
  group.Isolate({"1", "4"});
  group.Propose("forgotten");
  group.RunFor(20ms);
  group.Crash("4");
  RestartWithDisk(group, "1", old_disk);
  group.cut_links.clear();
}

// "2" forgets that it has deposed "1", and follows it again.
void FollowDeposedLeader(SimulatedGroup& group) {
  group.Isolate({"1"});
  for (const char* id : {"3", "2"}) GetRaft(group, id).ReportDisconnected("1", group.now());
  group.RunFor(100ms);
  group.cut_links.clear();
  group.Isolate({"1", "2"});
  RestartWithDisk(group, "2");
}

// "4" forgets that it votes. "3" has missed the change, and reports that "4" is no member.
void RecoverFromStaleNonVoter(SimulatedGroup& group) {
  group.Isolate({"3"});
  CompleteChange(group, {"1", "2", "4"});
  group.Isolate({"1", "4"});
  group.Propose("forgotten");
  group.RunFor(20ms);
  group.Crash("1");
  RestartWithDisk(group, "4");
  group.cut_links.clear();
  // "2" accepts the new process, as after a request whose answer is lost.
  group.drops_message = [&group](const Message& message) {
    if (message.from() != "4" || message.to() != "2") return false;
    Message request = message;
    request.mutable_recovery_request()->set_nonce(0);
    GetRaft(group, "2").Receive(request, group.now());
    return false;
  };
}

// "3" is a candidate under JOINT with the vote of "2", which forgets it. Only "1" has SWITCHED.
void ForgetVoteForOutgoingVoter(SimulatedGroup& group) {
  ASSERT_TRUE(group.ChangeVoters({"1", "2", "4"}));
  RunUntilStage(group, Configuration::SWITCHED);
  group.Isolate({"1"});
  std::optional<Message> delayed_request;
  group.drops_message = [&](const Message& message) {
    if (!message.has_vote_request()) return false;
    if (message.from() != "3") return true;
    if (message.to() != "4" || message.vote_request().is_pre_vote()) return false;
    delayed_request = message;
    return true;
  };
  for (const char* id : {"2", "3", "4"}) GetRaft(group, id).ReportDisconnected("1", group.now());
  group.RunFor(60ms);
  ASSERT_TRUE(delayed_request);
  group.drops_message = [](const Message& message) {
    return message.to() == "4" && !message.has_recovery_request();
  };
  group.cut_links.clear();
  group.Isolate({"3"});
  RestartWithDisk(group, "1", group.GetMember("1").disk);
  RestartWithDisk(group, "2");
  group.RunFor(200ms);
  group.cut_links.erase({"4", "3"});
  GetRaft(group, "4").Receive(*delayed_request, group.now());
}

// "4" and "5" are being added, and know only each other and "3", which has an empty disk.
void JoinThroughEmptyMember(SimulatedGroup& group) {
  group.Propose("first");
  group.RunFor(20ms);
  group.Isolate({"1", "2"});
  for (const char* id : {"4", "5"}) group.GetMember(id).initial_voter_ids = {"3", "4", "5"};
  for (const char* id : {"3", "4", "5"}) RestartWithDisk(group, id);
}

// "1" copies an entry of its earlier term to "3", while "2" has a later term at that index.
void ReplaceEntryOfEarlierTerm(SimulatedGroup& group) {
  const Term first_term = GetRaft(group, "1").term();
  group.drops_message = [first_term](const Message& message) {
    return std::ranges::any_of(message.append_request().entries(),
                               [&](const Entry& entry) { return entry.term() > first_term; });
  };
  group.Isolate({"1"});
  group.Propose(std::string(RaftOptions().max_message_bytes, 'x'));
  for (const char* id : {"3", "2"}) GetRaft(group, id).ReportDisconnected("1", group.now());
  group.RunFor(100ms);
  ASSERT_EQ(group.FindLeader(), "2");
  group.cut_links.clear();
  group.Isolate({"2"});
  group.RunFor(4s);
  ASSERT_EQ(group.FindLeader(), "1");
  group.Crash("1");
  group.cut_links.clear();
  group.drops_message = nullptr;
}

// "3" has missed two changes. It returns beside "1" and "2", which have empty disks.
void ReuniteWithEmptyDisks(SimulatedGroup& group) {
  group.Crash("3");
  CompleteChange(group, {"1", "4", "5"});
  group.Propose("forgotten");
  group.RunFor(20ms);
  group.Isolate({"4", "5"});
  for (const char* id : {"1", "2"}) RestartWithDisk(group, id);
  group.Start("3");
}

void CompleteChangeToFive(SimulatedGroup& group) { CompleteChange(group, group.ids()); }

// "1" misses the restart of "2", and keeps its acknowledgment of an entry that "2" has forgotten.
void CountForgottenAcknowledgment(SimulatedGroup& group) {
  CompleteChangeToFive(group);
  group.Isolate({"1", "2"});
  group.Propose("forgotten");
  group.RunFor(20ms);
  group.cut_links.clear();
  group.Isolate({"1"});
  RestartWithDisk(group, "2");
  group.RunFor(100ms);
  ASSERT_EQ(GetRaft(group, "2").role(), Raft::Role::kFollower);
  group.cut_links.clear();
  group.Isolate({"1", "3"});
}

// "2" and "3" forget an entry that they committed with "1", and answer each other.
void RecoverFromRecoveringVoter(SimulatedGroup& group) {
  CompleteChangeToFive(group);
  const PersistentState old_disk = group.GetMember("2").disk;
  group.Isolate({"4", "5"});
  group.Propose("forgotten");
  group.RunFor(20ms);
  group.Crash("1");
  for (const char* id : {"2", "3"}) RestartWithDisk(group, id, old_disk);
  group.cut_links.clear();
}

// Starts a second process of "2", which recovers. Returns it, and makes the first reachable again.
SimulatedGroup::Member RecoverSecondProcess(SimulatedGroup& group) {
  group.drops_message = [](const Message& message) { return message.has_vote_request(); };
  SimulatedGroup::Member other_process = std::move(group.GetMember("2"));
  group.GetMember("2") = {.initial_voter_ids = other_process.initial_voter_ids};
  for (int count = 0; count < 4; ++count) {  // Each start raises the incarnation.
    RestartWithDisk(group, "2", other_process.disk);
    group.RunFor(30ms);
  }
  EXPECT_NE(GetRaft(group, "2").role(), Raft::Role::kRecovering);
  std::swap(group.GetMember("2"), other_process);
  group.cut_links.clear();
  group.drops_message = [](const Message& message) {
    return message.has_vote_request() && message.from() != "1";
  };
  return other_process;
}

// A second process of "2" recovers without "1". The three that have accepted it restart, and commit
// an entry with the first process. Then the second one returns.
void ForgetSecondProcess(SimulatedGroup& group, bool restarts_skipped_voter) {
  CompleteChangeToFive(group);
  group.Isolate({"1"});
  SimulatedGroup::Member other_process = RecoverSecondProcess(group);
  for (const char* id : {"3", "4", "5"}) RestartWithDisk(group, id, group.GetMember(id).disk);
  group.RunFor(3s);
  if (restarts_skipped_voter) {
    group.Isolate({"2"});
    RestartWithDisk(group, "1", group.GetMember("1").disk);
    group.RunFor(3s);
    group.cut_links.clear();
  }
  ASSERT_EQ(group.FindLeader(), "1");
  group.drops_message = nullptr;
  group.Isolate({"1", "5"});
  for (const char* id : {"2", "3", "4"}) GetRaft(group, id).ReportDisconnected("1", group.now());
  group.RunFor(100ms);
  std::swap(group.GetMember("2"), other_process);
  group.cut_links.clear();
  group.Isolate({"3", "4"});
  group.cut_links.insert({{"2", "5"}, {"5", "2"}});
}

void ReturnThroughSurvivingVoter(SimulatedGroup& group) { ForgetSecondProcess(group, false); }
void ReturnThroughRestartedVoter(SimulatedGroup& group) { ForgetSecondProcess(group, true); }

// The other voters forget the second process of "2", which returns through a voter added since.
void ReturnThroughAddedVoter(SimulatedGroup& group) {
  SimulatedGroup::Member other_process = RecoverSecondProcess(group);
  for (const char* id : {"1", "3"}) RestartWithDisk(group, id, group.GetMember(id).disk);
  group.RunFor(3s);
  group.drops_message = nullptr;
  CompleteChange(group, {"1", "2", "4"});
  group.Isolate({"1", "2"});
  group.Propose("forgotten");
  group.RunFor(20ms);
  std::swap(group.GetMember("2"), other_process);
  group.cut_links.clear();
  group.Isolate({"2", "4"});
}

TEST(FiveVotersTest, ServeWithAnyTwoDownAndOneOfThoseRecoversFromAnEmptyDisk) {
  for (int dead = 1; dead <= 5; ++dead) {
    for (int emptied = 1; emptied <= 5; ++emptied) {
      if (dead == emptied) continue;
      const PeerId emptied_id = std::to_string(emptied);
      SimulatedGroup group(5, 1);
      group.RunFor(200ms);
      CompleteChangeToFive(group);
      group.Crash(std::to_string(dead));
      group.Crash(emptied_id);
      group.RunFor(3s);
      ASSERT_TRUE(group.Propose("first"));
      RestartWithDisk(group, emptied_id);
      group.RunFor(1s);
      group.Crash(group.FindLeader());
      group.RunFor(3s);
      ASSERT_TRUE(group.Propose("second")) << dead << " " << emptied;
      group.RunFor(100ms);
      EXPECT_TRUE(group.HasApplied(emptied_id, "first") && group.HasApplied(emptied_id, "second"));
      EXPECT_EQ(GetGeneration(GetRaft(group, emptied_id).term()), 0);
    }
  }
}

TEST(FiveVotersTest, SkippedVoterFormsQuorumWithRecoveredOne) {
  SimulatedGroup group(5, 1);
  group.RunFor(200ms);
  CompleteChangeToFive(group);
  group.Isolate({"3"});
  RestartWithDisk(group, "2");
  group.RunFor(1s);
  for (const char* id : {"1", "4"}) group.Crash(id);
  group.cut_links.clear();
  group.RunFor(5s);
  ASSERT_TRUE(group.Propose("entry"));
  group.RunFor(100ms);
  EXPECT_TRUE(group.HasApplied("3", "entry"));
}

TEST(FiveVotersTest, StandbysVoteAtOnceOnlyAfterAnAgreedFailure) {
  for (const bool is_agreed : {false, true}) {
    SimulatedGroup group(5, 1);
    group.standby_ids = {"4", "5"};
    group.RunFor(200ms);
    CompleteChange(group, {"4", "5", "1", "2", "3"});
    group.Isolate({"1", "4"});
    for (const char* id : {"2", "3"}) {
      Raft& raft = GetRaft(group, id);
      is_agreed ? raft.ReportAgreedFailure("1", group.now())
                : raft.ReportDisconnected("1", group.now());
    }
    group.RunFor(9ms);
    EXPECT_EQ(group.FindLeader(), is_agreed ? "2" : "1");
  }
}

struct RuleScript {
  const char* rule_name;
  void (*run)(SimulatedGroup&);
};

std::string FindViolation(const RuleScript& script) {
  SimulatedGroup group(5, 1);
  group.RunFor(200ms);
  script.run(group);
  for (int step = 0; step < 30; ++step) {
    group.Propose(std::to_string(step));
    group.RunFor(100ms);
  }
  return group.violation();
}

class MembershipRuleTest : public testing::TestWithParam<RuleScript> {};

TEST_P(MembershipRuleTest, IsSafeOnlyWithRule) {
  EXPECT_EQ(FindViolation(GetParam()), "");
  SafetyRule& rule = *GetSafetyRules().at(GetParam().rule_name);
  rule.set_enabled(false);
  absl::Cleanup enable = [&] { rule.set_enabled(true); };
  EXPECT_NE(FindViolation(GetParam()), "");
}

INSTANTIATE_TEST_SUITE_P(
    Rules, MembershipRuleTest,
    testing::Values(RuleScript{"raft_joint_quorum", SplitOldFromNewVoters},

                    RuleScript{"raft_commits_each_stage", ChangeVotersInMinority},
                    RuleScript{"raft_recovers_configuration", RecoverFromFormerVoters},
                    RuleScript{"raft_ignores_recovering_member", FollowDeposedLeader},
                    RuleScript{"raft_confirms_non_member", RecoverFromStaleNonVoter},
                    RuleScript{"raft_awaits_both_voter_sets", ForgetVoteForOutgoingVoter},
                    RuleScript{"raft_compares_initial_voters", JoinThroughEmptyMember},
                    RuleScript{"raft_awaits_possible_voters", ReuniteWithEmptyDisks},
                    RuleScript{"raft_commits_own_term", ReplaceEntryOfEarlierTerm},
                    RuleScript{"raft_quorum_names_incarnations", CountForgottenAcknowledgment},
                    RuleScript{"raft_needs_intact_majority", RecoverFromRecoveringVoter},
                    RuleScript{"raft_restarts_surviving_voters", ReturnThroughSurvivingVoter},
                    RuleScript{"raft_recovers_for_added_voter", ReturnThroughAddedVoter},
                    RuleScript{"raft_announces_to_skipped_process", ReturnThroughRestartedVoter}),
    [](const auto& info) { return info.param.rule_name; });

}  // namespace
}  // namespace kintsugi::consensus
