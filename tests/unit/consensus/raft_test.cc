#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "common/probe.h"
#include "unit/consensus/simulated_group.h"

namespace kintsugi::consensus {
namespace {

using namespace std::chrono_literals;

PeerId GetNext(PeerId id) { return id % 3 + 1; }

void Isolate(SimulatedGroup& group, PeerId id) {
  for (PeerId other : {GetNext(id), GetNext(GetNext(id))}) {
    group.cut_links.insert({{id, other}, {other, id}});
  }
}

bool HasApplied(SimulatedGroup& group, PeerId id, std::string_view data) {
  return group.GetMember(id).state.find(data) != std::string::npos;
}

TEST(RaftTest, SingleMemberCommitsAndKeepsEntriesAcrossRestart) {
  SimulatedGroup group(1, 1);
  group.RunFor(10ms);
  ASSERT_TRUE(group.Propose("first"));
  group.RunFor(10ms);
  group.Crash(1);
  group.Start(1);
  group.RunFor(10ms);
  EXPECT_TRUE(HasApplied(group, 1, "first"));
}

TEST(RaftTest, ResetConnectionElectsNewLeaderWithoutTimeout) {
  SimulatedGroup group(3, 1);
  group.RunFor(200ms);
  PeerId leader_id = group.FindLeader();
  group.Crash(leader_id);
  for (PeerId id : {GetNext(leader_id), GetNext(GetNext(leader_id))}) {
    group.GetMember(id).raft->ReportDisconnected(leader_id, group.now());
    group.RunFor(3ms);
  }
  group.RunFor(40ms);
  EXPECT_NE(group.FindLeader(), 0);
}

TEST(RaftTest, IsolatedFollowerDoesNotDisturbLeaderOnReturn) {
  SimulatedGroup group(3, 1);
  group.RunFor(200ms);
  PeerId leader_id = group.FindLeader();
  Term term = group.GetMember(leader_id).raft->term();
  Isolate(group, GetNext(leader_id));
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
  EXPECT_NE(group.FindLeader(), 0);
}

TEST(RaftTest, SlowDisksDoNotDeposeLeader) {
  SimulatedGroup group(3, 1);
  group.RunFor(200ms);
  Term term = group.GetMember(1).raft->term();
  group.faults.max_write_ms = 4000;
  for (int i = 0; i < 10; ++i) {
    ASSERT_TRUE(group.Propose("slow"));
    group.RunFor(1s);
  }
  EXPECT_EQ(group.GetMember(1).raft->term(), term);
}

TEST(RaftTest, TransfersLeadership) {
  SimulatedGroup group(3, 1);
  group.RunFor(200ms);
  PeerId leader_id = group.FindLeader();
  group.Propose("pending");
  ASSERT_TRUE(group.GetMember(leader_id).raft->TransferLeadership(group.now()));
  group.RunFor(30ms);
  ASSERT_NE(group.FindLeader(), leader_id);
  EXPECT_TRUE(HasApplied(group, group.FindLeader(), "pending"));
}

TEST(RaftTest, EmptyDiskCannotElectMemberThatLacksCommittedEntry) {
  SimulatedGroup group(3, 1);
  group.RunFor(200ms);
  PeerId leader_id = group.FindLeader();
  PeerId wiped_id = GetNext(leader_id);
  PeerId stale_id = GetNext(wiped_id);
  Isolate(group, stale_id);
  group.Propose("committed");
  group.RunFor(20ms);
  ASSERT_TRUE(HasApplied(group, leader_id, "committed"));
  group.Crash(leader_id);
  group.Crash(wiped_id);
  group.GetMember(wiped_id).disk = {};
  group.cut_links.clear();
  group.Start(wiped_id);
  group.RunFor(5s);
  EXPECT_EQ(group.FindLeader(), 0);
  EXPECT_EQ(group.GetMember(wiped_id).raft->ListAwaitedPeers(), std::vector<PeerId>{leader_id});

  group.Start(leader_id);
  group.RunFor(2s);
  for (PeerId id = 1; id <= 3; ++id) EXPECT_TRUE(HasApplied(group, id, "committed"));
}

TEST(RaftTest, RecoveryDoesNotWaitForLostPeer) {
  SimulatedGroup group(3, 1);
  group.RunFor(200ms);
  group.Crash(1);
  group.Crash(2);
  group.Start(2);
  group.RunFor(3s);
  ASSERT_EQ(group.FindLeader(), 0);
  group.GetMember(2).raft->SetLostPeers({1}, group.now());
  group.RunFor(2s);
  EXPECT_NE(group.FindLeader(), 0);
}

struct RandomRun {
  std::string violation;
  int restored_image_count = 0;
};

void InjectRandomFault(SimulatedGroup& group, std::map<PeerId, PersistentState>& backups,
                       PeerId& forgetful_id, Index& forgotten_index) {
  auto id = static_cast<PeerId>(1 + group.Draw(3));
  if (group.Draw(2) == 0 && group.FindLeader() != 0) id = group.FindLeader();
  SimulatedGroup::Member& member = group.GetMember(id);
  switch (group.Draw(12)) {
    case 0:
      return group.Crash(id);
    case 1:
    case 2: {
      // One disk at a time may go back in time: the last must have caught up.
      const PersistentState& disk = group.GetMember(forgetful_id).disk;
      const Raft* raft = group.GetMember(forgetful_id).raft.get();
      bool has_caught_up = raft != nullptr && raft->commit_index() > forgotten_index &&
                           disk.image.position.index + disk.entries.size() >= raft->commit_index();
      if (id != forgetful_id && !has_caught_up) return;
      for (PeerId other = 1; other <= 3; ++other) {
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
      return Isolate(group, id);
    case 5:
      group.cut_links.insert({id, static_cast<PeerId>(1 + group.Draw(3))});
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
      for (PeerId other = 1; other <= 3; ++other) {
        if (group.GetMember(other).raft == nullptr) group.Start(other);
      }
  }
}

RandomRun RunRandomFaults(uint64_t seed) {
  SimulatedGroup group(3, seed,
                       {.heartbeat_interval = 5ms,
                        .election_timeout = 30ms,
                        .fast_election_interval = 2ms,
                        .max_message_bytes = seed % 2 == 0 ? size_t{32} : size_t{512},
                        .max_in_flight_bytes = seed % 2 == 0 ? size_t{32} : size_t{2048},
                        .retained_log_bytes = 256});
  group.faults = {static_cast<double>(group.Draw(30)) / 100, 0.05,
                  static_cast<int>(1 + group.Draw(10)), static_cast<int>(1 + group.Draw(10))};
  std::map<PeerId, PersistentState> backups;
  PeerId forgetful_id = 1;
  Index forgotten_index = 0;
  for (int step = 0; step < 300 && group.violation().empty(); ++step) {
    if (group.Draw(3) == 0) InjectRandomFault(group, backups, forgetful_id, forgotten_index);
    group.Propose(std::to_string(step));
    group.RunFor(std::chrono::milliseconds(group.Draw(25)));
  }
  group.faults = {};
  group.cut_links.clear();
  for (PeerId id = 1; id <= 3; ++id) {
    if (group.GetMember(id).raft == nullptr) group.Start(id);
  }
  group.RunFor(1s);
  group.Propose("final");
  group.RunFor(500ms);
  RandomRun run{group.violation(), group.restored_image_count()};
  for (PeerId id = 1; id <= 3 && run.violation.empty(); ++id) {
    if (!HasApplied(group, id, "final")) run.violation = "no progress after healing";
  }
  return run;
}

// KINTSUGI_RAFT_SEED_COUNT lengthens the run.
TEST(RaftTest, StaysSafeAndRecoversUnderRandomFaults) {
  const char* setting = std::getenv("KINTSUGI_RAFT_SEED_COUNT");
  const uint64_t seed_count = setting != nullptr ? std::stoull(setting) : 300;
  int restored_image_count = 0;
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    RandomRun run = RunRandomFaults(seed);
    ASSERT_EQ(run.violation, "") << "seed " << seed;
    restored_image_count += run.restored_image_count;
  }
  EXPECT_GT(restored_image_count, 0);
}

class RaftRuleTest : public testing::TestWithParam<const char*> {};

TEST_P(RaftRuleTest, CheckerFailsWithoutRule) {
  SafetyRule& rule = *GetSafetyRules().at(GetParam());
  rule.set_enabled(false);
  absl::Cleanup enable = [&] { rule.set_enabled(true); };
  for (uint64_t seed = 1; seed <= 3000; ++seed) {
    std::string violation = RunRandomFaults(seed).violation;
    if (!violation.empty() && violation != "no progress after healing") return;
  }
  FAIL() << "no seed shows a violation";
}

INSTANTIATE_TEST_SUITE_P(Rules, RaftRuleTest,
                         testing::Values("raft_recovers_log_position", "raft_recovers_term",
                                         "raft_commits_own_term"));

}  // namespace
}  // namespace kintsugi::consensus
