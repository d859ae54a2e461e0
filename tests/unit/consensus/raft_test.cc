#include <absl/cleanup/cleanup.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "common/probe.h"
#include "unit/consensus/simulated_group.h"

namespace kintsugi::consensus {
namespace {

using namespace std::chrono_literals;

PeerId GetNext(const PeerId& id) { return std::to_string(std::stoi(id) % 3 + 1); }

void RestartMember(SimulatedGroup& group, const PeerId& id) {
  group.Crash(id);
  group.Start(id);
}

TEST(RaftTest, SingleMemberCommitsAndKeepsEntriesAcrossRestart) {
  SimulatedGroup group(1, 1);
  group.RunFor(10ms);
  ASSERT_TRUE(group.Propose("first"));
  group.RunFor(10ms);
  group.Crash("1");
  group.Start("1");
  group.RunFor(10ms);
  EXPECT_TRUE(group.HasApplied("1", "first"));
}

TEST(RaftTest, ResetConnectionElectsNewLeaderWithoutTimeout) {
  SimulatedGroup group(3, 1);
  group.RunFor(200ms);
  PeerId leader_id = group.FindLeader();
  group.Crash(leader_id);
  for (const PeerId& id : {GetNext(leader_id), GetNext(GetNext(leader_id))}) {
    group.GetMember(id).raft->ReportDisconnected(leader_id, group.now());
    group.RunFor(3ms);
  }
  group.RunFor(40ms);
  EXPECT_NE(group.FindLeader(), "");
}

TEST(RaftTest, ElectionEndsIfWritesTakeLongerThanItsTimeout) {
  for (const int slow_count : {1, 2}) {
    SimulatedGroup group(3, 1);
    group.RunFor(200ms);
    PeerId id = group.FindLeader();
    group.Crash(id);
    for (int count = 0; count < slow_count; ++count) {
      id = GetNext(id);
      group.GetMember(id).extra_write_delay = 1s;
    }
    group.RunFor(20s);
    group.Propose("entry");
    group.RunFor(5s);
    EXPECT_TRUE(group.HasApplied(id, "entry")) << slow_count;
  }
}

TEST(RaftTest, FastElectionWaitsForNoTimer) {
  for (const bool is_first_candidate_behind : {false, true}) {
    SimulatedGroup group(3, 1, {.fast_election_interval = 50ms});
    group.RunFor(2s);
    const PeerId leader_id = group.FindLeader();
    const auto [first_id, second_id] =
        std::minmax({GetNext(leader_id), GetNext(GetNext(leader_id))});
    if (is_first_candidate_behind) group.cut_links.insert({leader_id, first_id});
    group.Propose("entry");
    group.RunFor(10ms);
    group.Crash(leader_id);
    for (const PeerId& id : {first_id, second_id}) {
      group.GetMember(id).raft->ReportDisconnected(leader_id, group.now());
      group.RunFor(15ms);
    }
    EXPECT_EQ(group.FindLeader(), is_first_candidate_behind ? second_id : first_id);
  }
}

TEST(RaftTest, IsolatedFollowerDoesNotDisturbLeaderOnReturn) {
  SimulatedGroup group(3, 1);
  group.RunFor(200ms);
  PeerId leader_id = group.FindLeader();
  Term term = group.GetMember(leader_id).raft->term();
  group.Isolate({GetNext(leader_id)});
  group.RunFor(5s);
  group.cut_links.clear();
  group.RunFor(2s);
  EXPECT_EQ(group.FindLeader(), leader_id);
  EXPECT_EQ(group.GetMember(leader_id).raft->term(), term);
}

TEST(RaftTest, LeaderThatHearsNoMajorityStepsDown) {
  SimulatedGroup group(3, 1);
  group.RunFor(200ms);
  PeerId leader_id = group.FindLeader();
  group.cut_links = {{GetNext(leader_id), leader_id}, {GetNext(GetNext(leader_id)), leader_id}};
  group.RunFor(3s);
  EXPECT_NE(group.FindLeader(), leader_id);
  EXPECT_NE(group.FindLeader(), "");
}

TEST(RaftTest, SlowDisksDoNotDeposeLeader) {
  SimulatedGroup group(3, 1);
  group.RunFor(200ms);
  Term term = group.GetMember("1").raft->term();
  group.faults.max_write_ms = 4000;
  for (int i = 0; i < 10; ++i) {
    ASSERT_TRUE(group.Propose("slow"));
    group.RunFor(1s);
  }
  EXPECT_EQ(group.GetMember("1").raft->term(), term);
}

TEST(RaftTest, PartlyReceivedMessageDoesNotDeposeLeader) {
  SimulatedGroup group(3, 1);
  group.RunFor(200ms);
  const Term term = group.GetMember("1").raft->term();
  group.cut_links = {{"1", "2"}, {"1", "3"}};
  for (int step = 0; step < 50; ++step) {
    for (const PeerId id : {"2", "3"}) {
      group.GetMember(id).raft->ReportPartialMessage("1", group.now());
    }
    group.RunFor(100ms);
  }
  EXPECT_EQ(group.FindLeader(), "1");
  EXPECT_EQ(group.GetMember("2").raft->term(), term);
  group.RunFor(3s);
  EXPECT_GT(group.GetMember("2").raft->term(), term);
}

TEST(RaftTest, TransfersLeadership) {
  SimulatedGroup group(3, 1);
  group.RunFor(200ms);
  PeerId leader_id = group.FindLeader();
  group.Propose("pending");
  ASSERT_TRUE(group.GetMember(leader_id).raft->TransferLeadership(group.now()));
  group.RunFor(30ms);
  ASSERT_NE(group.FindLeader(), leader_id);
  EXPECT_TRUE(group.HasApplied(group.FindLeader(), "pending"));
}

TEST(RaftTest, TransferThatSplitsTheVotesDoesNotWaitForTheSlowLeader) {
  SimulatedGroup group(3, 1);
  group.RunFor(200ms);
  const PeerId leader_id = group.FindLeader();
  const auto [first_id, second_id] = std::minmax({GetNext(leader_id), GetNext(GetNext(leader_id))});
  // The leader's successor is then the second follower.
  group.cut_links.insert({leader_id, first_id});
  group.cut_links.insert({first_id, leader_id});
  group.RunFor(400ms);
  group.GetMember(leader_id).extra_write_delay = 5s;
  // Each follower's vote for itself is still unwritten when the other one campaigns.
  group.GetMember(first_id).extra_write_delay = 20ms;
  for (const PeerId& id : {second_id, first_id})
    group.GetMember(id).raft->ReportAgreedFailure(leader_id, group.now());
  const Term term = group.GetMember(leader_id).raft->term();
  for (int step = 0; step < 50 && group.GetMember(first_id).raft->term() == term; ++step)
    group.RunFor(1ms);
  ASSERT_TRUE(group.GetMember(leader_id).raft->TransferLeadership(group.now()));
  group.RunFor(300ms);
  EXPECT_EQ(group.FindLeader(), first_id);
  EXPECT_EQ(group.GetMember(first_id).raft->term(), term + 2);
}

TEST(RaftTest, EmptyDiskCannotElectMemberThatLacksCommittedEntry) {
  SimulatedGroup group(3, 1);
  group.RunFor(200ms);
  PeerId leader_id = group.FindLeader();
  PeerId wiped_id = GetNext(leader_id);
  PeerId stale_id = GetNext(wiped_id);
  group.Isolate({stale_id});
  group.Propose("committed");
  group.RunFor(20ms);
  ASSERT_TRUE(group.HasApplied(leader_id, "committed"));
  group.Crash(leader_id);
  group.Crash(wiped_id);
  group.GetMember(wiped_id).disk = {};
  group.cut_links.clear();
  group.Start(wiped_id);
  group.RunFor(5s);
  EXPECT_EQ(group.FindLeader(), "");
  EXPECT_EQ(group.GetMember(wiped_id).raft->ListAwaitedPeers(), std::vector<PeerId>{leader_id});

  group.Start(leader_id);
  group.RunFor(2s);
  for (const PeerId& id : group.ids()) EXPECT_TRUE(group.HasApplied(id, "committed"));
}

TEST(RaftTest, RecoveryDoesNotWaitForLostPeer) {
  SimulatedGroup group(3, 1);
  group.RunFor(200ms);
  group.Crash("1");
  group.Crash("2");
  group.Start("2");
  group.RunFor(3s);
  ASSERT_EQ(group.FindLeader(), "");
  group.GetMember("2").raft->SetLostPeers({{"1", 1}}, group.now());
  group.RunFor(2s);
  ASSERT_NE(group.FindLeader(), "");

  group.Start("1");
  group.RunFor(2s);
  for (const PeerId& id : group.ids()) {
    EXPECT_EQ(GetGeneration(group.GetMember(id).raft->commit_index()), 1);
  }
}

TEST(RaftTest, SupersededProcessOfVoterFormsNoQuorum) {
  SimulatedGroup group(3, 1);
  group.RunFor(500ms);
  std::unique_ptr<Raft> old_process = std::move(group.GetMember("3").raft);
  group.Start("3");
  group.RunFor(2s);
  ASSERT_EQ(group.GetMember("3").raft->role(), Raft::Role::kFollower);
  ASSERT_EQ(group.FindLeader(), "1");

  // The old process of "3" is on the side of "2", and the new one may be on that of "1".
  group.GetMember("3").raft = std::move(old_process);
  group.Isolate({"1"});
  group.RunFor(5s);
  EXPECT_EQ(group.FindLeader(), "");
  group.cut_links.clear();
  group.RunFor(3s);
  EXPECT_NE(group.FindLeader(), "");
  EXPECT_NE(group.GetMember("3").raft->role(), Raft::Role::kRecovering);
}

TEST(RaftTest, RestartedVotersAcceptOneProcessOfTheThird) {
  SimulatedGroup group(3, 1);
  group.RunFor(500ms);
  SimulatedGroup::Member other_process = std::move(group.GetMember("3"));
  group.GetMember("3") = {.initial_voter_ids = other_process.initial_voter_ids};
  group.Start("3");
  group.RunFor(2s);

  // "1" and "2" forget the new process, and commit with the old one.
  std::swap(group.GetMember("3"), other_process);
  RestartMember(group, "1");
  RestartMember(group, "2");
  group.RunFor(3s);
  ASSERT_NE(group.FindLeader(), "");

  // The new process is on the side of "1", and the old one may be on that of "2".
  std::swap(group.GetMember("3"), other_process);
  group.Isolate({"2"});
  group.RunFor(5s);
  EXPECT_EQ(group.FindLeader(), "");
  group.cut_links.clear();
  group.RunFor(3s);
  EXPECT_NE(group.FindLeader(), "");
  EXPECT_EQ(group.violation(), "");
}

TEST(RaftTest, RecoveryRepeatsRequestsAfterLearningOfNewerProcess) {
  SimulatedGroup group(3, 1);
  group.RunFor(500ms);
  SimulatedGroup::Member other_process = std::move(group.GetMember("3"));
  group.GetMember("3") = {.initial_voter_ids = other_process.initial_voter_ids};
  group.Start("3");
  group.RunFor(2s);

  // "2" recovers from the old process, and then "1" from the new one.
  std::swap(group.GetMember("3"), other_process);
  group.cut_links = {{"1", "3"}, {"3", "1"}};
  RestartMember(group, "1");
  RestartMember(group, "2");
  group.RunFor(100ms);
  std::swap(group.GetMember("3"), other_process);
  group.cut_links = {{"2", "3"}, {"3", "2"}};
  group.RunFor(200ms);
  ASSERT_NE(group.GetMember("1").raft->role(), Raft::Role::kRecovering);

  std::swap(group.GetMember("3"), other_process);
  group.cut_links.clear();
  group.Isolate({"1"});
  group.RunFor(5s);
  EXPECT_EQ(group.FindLeader(), "");
  EXPECT_EQ(group.violation(), "");
}

TEST(RaftTest, AddedVoterRefusesSupersededProcess) {
  SimulatedGroup group(4, 1);
  group.RunFor(500ms);
  std::unique_ptr<Raft> old_process = std::move(group.GetMember("3").raft);
  group.cut_links = {{"3", "4"}, {"4", "3"}};
  group.Start("3");
  group.RunFor(2s);
  ASSERT_TRUE(group.ChangeVoters({"1", "3", "4"}));
  group.RunFor(1s);

  group.GetMember("3").raft = std::move(old_process);
  group.cut_links.clear();
  group.Isolate({"3", "4"});
  group.RunFor(5s);
  EXPECT_EQ(group.FindLeader(), "");
}

TEST(RaftTest, ReplacedVoterMakesNoMemberRecoverAgain) {
  SimulatedGroup group(4, 1);
  group.RunFor(500ms);
  group.Isolate({"3"});
  ASSERT_TRUE(group.ChangeVoters({"1", "2", "4"}));
  group.RunFor(500ms);
  for (const PeerId id : {"1", "2"}) {
    RestartMember(group, id);
    group.RunFor(2s);
  }
  group.Crash("4");
  group.RunFor(2s);
  group.cut_links.clear();
  group.RunFor(3s);
  ASSERT_TRUE(group.Propose("entry"));
  group.RunFor(500ms);
  EXPECT_TRUE(group.HasApplied("3", "entry"));
}

TEST(RaftTest, RolledBackVoterFormsNoQuorumWithReplacedProcess) {
  SimulatedGroup group(3, 1);
  group.RunFor(500ms);
  group.Isolate({"1"});
  group.RunFor(3s);
  group.Crash("2");
  const PersistentState old_disk = group.GetMember("2").disk;
  SimulatedGroup::Member old_process = std::move(group.GetMember("3"));
  group.GetMember("3") = {.initial_voter_ids = old_process.initial_voter_ids};
  group.cut_links.clear();
  group.Start("2");
  group.Start("3");
  group.RunFor(3s);
  ASSERT_TRUE(group.Propose("committed"));
  group.RunFor(100ms);

  group.Crash("2");
  group.GetMember("2").disk = old_disk;
  group.GetMember("3") = std::move(old_process);
  group.Isolate({"1"});
  group.Start("2");
  group.RunFor(5s);
  EXPECT_EQ(group.FindLeader(), "");
}

TEST(RaftTest, DeclaredLossStartsOneGeneration) {
  SimulatedGroup group(3, 1);
  group.RunFor(500ms);
  const PersistentState old_disk = group.GetMember("2").disk;
  group.Crash("3");
  // Returns whether member "2" recovers from its old disk.
  auto restart_with_declaration = [&](uint64_t generation) {
    group.Crash("2");
    group.GetMember("2").disk = old_disk;
    group.Start("2");
    group.GetMember("2").raft->SetLostPeers({{"3", generation}}, group.now());
    group.RunFor(3s);
    return group.GetMember("2").raft->role() != Raft::Role::kRecovering;
  };
  ASSERT_TRUE(restart_with_declaration(1));
  ASSERT_EQ(GetGeneration(group.GetMember("1").raft->last_index()), 1);
  EXPECT_FALSE(restart_with_declaration(1));
  EXPECT_TRUE(restart_with_declaration(3));
  EXPECT_EQ(GetGeneration(group.GetMember("1").raft->last_index()), 3);
}

struct RandomRun {
  std::string violation;
  int restored_image_count = 0;
  int voter_change_count = 0;
};

PeerId DrawMember(SimulatedGroup& group) { return group.ids()[group.Draw(group.ids().size())]; }

bool ChangeToRandomVoters(SimulatedGroup& group) {
  std::vector<PeerId> ids = group.ids();
  const bool is_rare = group.Draw(8) == 0;
  const size_t voter_count = ids.size() > 5 ? (is_rare ? 3 : 5) : (is_rare ? 4 : 3);
  while (ids.size() > voter_count) ids.erase(ids.begin() + group.Draw(ids.size()));
  return group.ChangeVoters(ids);
}

void InjectRandomFault(SimulatedGroup& group, std::map<PeerId, PersistentState>& backups,
                       PeerId& forgetful_id, Index& forgotten_index, bool saves_crashed_disks,
                       bool has_duplicate) {
  PeerId id = DrawMember(group);
  if (group.Draw(2) == 0 && !group.FindLeader().empty()) id = group.FindLeader();
  SimulatedGroup::Member& member = group.GetMember(id);
  const uint64_t fault = group.Draw(12);
  if (saves_crashed_disks && fault == 0) backups[id] = member.disk;
  switch (fault) {
    case 0:
      return group.Crash(id);
    case 1:
    case 2: {
      // One disk at a time may go back in time: the last must have caught up.
      const PersistentState& disk = group.GetMember(forgetful_id).disk;
      const Raft* raft = group.GetMember(forgetful_id).raft.get();
      bool has_caught_up = raft != nullptr && raft->commit_index() > forgotten_index &&
                           disk.image.position.index + disk.entries.size() >= raft->commit_index();
      if (id != forgetful_id && (has_duplicate || !has_caught_up)) return;
      for (const PeerId& other : group.ids()) {
        const SimulatedGroup::Member& peer = group.GetMember(other);
        forgotten_index = std::max({forgotten_index, peer.raft ? peer.raft->last_index() : 0,
                                    peer.disk.image.position.index + peer.disk.entries.size()});
      }
      forgetful_id = id;
      group.Crash(id);
      member.disk = group.Draw(2) == 0 ? PersistentState() : backups[id];
      return group.Start(id);
    }
    case 3:
      backups[id] = member.disk;
      return group.Compact(id);
    case 4:
      return group.Isolate({id});
    case 5:
      group.cut_links.insert({id, DrawMember(group)});
      return;
    case 6:
      if (member.raft != nullptr) member.raft->TransferLeadership(group.now());
      return;
    case 7:
      if (member.raft != nullptr) {
        member.raft->ReportDisconnected(member.raft->leader_id(), group.now());
      }
      return;
    case 8:
    case 9:
      return group.cut_links.clear();
    default:
      for (const PeerId& other : group.ids()) {
        if (group.GetMember(other).raft == nullptr) group.Start(other);
      }
  }
}

// Member "1" has two processes, of which the other members reach one at a time.
void SwapProcesses(SimulatedGroup& group, SimulatedGroup::Member& other_process) {
  SimulatedGroup::Member& member = group.GetMember("1");
  other_process.initial_voter_ids = member.initial_voter_ids;
  std::swap(member, other_process);
  if (member.raft == nullptr) group.Start("1");
}

RandomRun RunRandomFaults(uint64_t seed, size_t member_count, bool saves_crashed_disks = false,
                          bool has_duplicate = false, bool loses_two_disks = false) {
  SimulatedGroup group(member_count, seed,
                       {.heartbeat_interval = 5ms,
                        .election_timeout = 30ms,
                        .fast_election_interval = 2ms,
                        .max_message_bytes = seed % 2 == 0 ? size_t{32} : size_t{512},
                        .max_in_flight_bytes = seed % 2 == 0 ? size_t{32} : size_t{2048},
                        .retained_log_bytes = 256});
  group.faults = {static_cast<double>(group.Draw(30)) / 100, 0.05,
                  static_cast<int>(1 + group.Draw(10)), static_cast<int>(1 + group.Draw(10))};
  std::map<PeerId, PersistentState> backups;
  std::array<PeerId, 2> forgetful_ids = {"1", "2"};
  std::array<Index, 2> forgotten_indexes = {};
  SimulatedGroup::Member other_process;
  int voter_change_count = 0;
  if (seed % 3 == 0) group.standby_ids = {"4", "5"};
  const auto has_five_voters = [&](const PeerId& id) {
    const Configuration& applied = group.GetMember(id).raft->applied_configuration();
    return applied.stage() == Configuration::STABLE && applied.voters_size() == 5;
  };
  while (loses_two_disks && !std::ranges::all_of(group.ids(), has_five_voters)) {
    group.ChangeVoters(group.ids());
    group.RunFor(100ms);
  }
  for (int step = 0; step < 300 && group.violation().empty(); ++step) {
    if (group.Draw(3) == 0) {
      const size_t slot = loses_two_disks ? group.Draw(2) : 0;
      InjectRandomFault(group, backups, forgetful_ids.at(slot), forgotten_indexes.at(slot),
                        saves_crashed_disks, has_duplicate);
    }
    if (has_duplicate && group.Draw(8) == 0) SwapProcesses(group, other_process);
    // Five voters recover from a majority only between changes.
    if (member_count > 3 && !loses_two_disks &&
        group.Draw(member_count > 5 && voter_change_count > 0 ? 40 : 4) == 0) {
      voter_change_count += ChangeToRandomVoters(group);
    }
    group.Propose(std::to_string(step));
    group.RunFor(std::chrono::milliseconds(group.Draw(25)));
  }
  group.faults = {};
  group.cut_links.clear();
  for (const PeerId& id : group.ids()) {
    if (group.GetMember(id).raft == nullptr) group.Start(id);
  }
  group.RunFor(1s);
  group.Propose("final");
  group.RunFor(500ms);
  RandomRun run{group.violation(), group.restored_image_count(), voter_change_count};
  for (const PeerId& id : group.ids()) {
    if (run.violation.empty() && !group.HasApplied(id, "final"))
      run.violation = "no progress after healing";
  }
  return run;
}

// The parameter is the number of members. With more than three, the voters change. With more than
// five, there are usually five voters.
class RandomRaftTest : public testing::TestWithParam<size_t> {};

// KINTSUGI_RAFT_SEED_COUNT lengthens the run.
uint64_t GetSeedCount() {
  const char* setting = std::getenv("KINTSUGI_RAFT_SEED_COUNT");
  return setting != nullptr ? std::stoull(setting) : 300;
}

TEST_P(RandomRaftTest, StaysSafeAndRecoversUnderRandomFaults) {
  const uint64_t seed_count = GetSeedCount();
  int restored_image_count = 0;
  int voter_change_count = 0;
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    RandomRun run = RunRandomFaults(seed, GetParam());
    ASSERT_EQ(run.violation, "") << "seed " << seed;
    restored_image_count += run.restored_image_count;
    voter_change_count += run.voter_change_count;
    ASSERT_EQ(RunRandomFaults(seed, GetParam(), /*saves_crashed_disks=*/true).violation, "")
        << "seed " << seed << " with saved disks";
  }
  EXPECT_GT(restored_image_count, 0);
  EXPECT_EQ(voter_change_count > 0, GetParam() > 3);
}

TEST_P(RandomRaftTest, StaysSafeWithTwoProcessesOfOneMember) {
  for (uint64_t seed = 1; seed <= GetSeedCount(); ++seed) {
    EXPECT_EQ(RunRandomFaults(seed, GetParam(), /*saves_crashed_disks=*/seed % 4 < 2,
                              /*has_duplicate=*/true)
                  .violation,
              "")
        << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Members, RandomRaftTest, testing::Values(3, 4, 5, 7));

TEST(RandomFiveVotersTest, StaysSafeAndRecoversWithTwoOldOrEmptyDisks) {
  for (uint64_t seed = 1; seed <= GetSeedCount(); ++seed) {
    EXPECT_EQ(RunRandomFaults(seed, 5, /*saves_crashed_disks=*/seed % 4 < 2,
                              /*has_duplicate=*/false, /*loses_two_disks=*/true)
                  .violation,
              "")
        << "seed " << seed;
  }
}

class RaftRuleTest : public testing::TestWithParam<const char*> {};

TEST_P(RaftRuleTest, CheckerFailsWithoutRule) {
  SafetyRule& rule = *GetSafetyRules().at(GetParam());
  rule.set_enabled(false);
  absl::Cleanup enable = [&] { rule.set_enabled(true); };
  for (uint64_t seed = 1; seed <= 3000; ++seed) {
    std::string violation = RunRandomFaults(seed, 3).violation;
    if (!violation.empty() && violation != "no progress after healing") return;
  }
  FAIL() << "no seed shows a violation";
}

INSTANTIATE_TEST_SUITE_P(Rules, RaftRuleTest,
                         testing::Values("raft_recovers_log_position", "raft_recovers_term"));

}  // namespace
}  // namespace kintsugi::consensus
