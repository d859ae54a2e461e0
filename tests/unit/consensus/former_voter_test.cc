// Former voters that return with their disks, beside others that have lost theirs.
#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>

#include "common/probe.h"
#include "unit/consensus/simulated_group.h"

namespace kintsugi::consensus {
namespace {

using namespace std::chrono_literals;
using Ids = std::vector<PeerId>;

template <typename Run>
auto RunWithoutRule(const char* rule_name, Run run) {
  SafetyRule& rule = *GetSafetyRules().at(rule_name);
  rule.set_enabled(false);
  absl::Cleanup enable = [&] { rule.set_enabled(true); };
  return run();
}

Ids DrawIds(SimulatedGroup& group, Ids ids, size_t count) {
  while (ids.size() > count) ids.erase(ids.begin() + group.Draw(ids.size()));
  return ids;
}

// The voters change several times, each time with one down. Then all start in turn.
// Most former voters' disks are empty or damaged, and so are those of a minority of the voters.
std::string RunRandomReunion(uint64_t seed, size_t voter_count) {
  SimulatedGroup group(2 * voter_count + 1, seed,
                       {.heartbeat_interval = 5ms,
                        .election_timeout = 30ms,
                        .fast_election_interval = 2ms,
                        .retained_log_bytes = 256});
  group.RunFor(100ms);
  Ids running = group.ids();
  Ids voters = {"1", "2", "3"};
  for (uint64_t count = 2 + group.Draw(3); count > 0; --count) {
    // It misses its own replacement.
    if (const PeerId id = DrawIds(group, voters, 1)[0]; id != group.FindLeader()) {
      group.Crash(id);
      std::erase(running, id);
    }
    voters = DrawIds(group, running, voter_count);
    if (!group.ChangeVoters(voters)) return "the voters do not change";
    group.RunFor(100ms);
    group.Propose("entry");
    group.RunFor(20ms);
    if (group.Draw(2) == 0) group.Compact(running[group.Draw(running.size())]);
  }
  group.Propose("last");
  group.RunFor(20ms);
  const Ids lost_voters = DrawIds(group, voters, voter_count / 2);
  for (const PeerId& id : group.ids()) {
    group.Crash(id);
    const bool is_disk_kept = std::ranges::count(voters, id) != 0
                                  ? std::ranges::count(lost_voters, id) == 0
                                  : group.Draw(8) < (std::ranges::count(running, id) != 0 ? 1 : 7);
    if (is_disk_kept) continue;
    PersistentState& disk = group.GetMember(id).disk;
    disk.entries.resize(group.Draw(disk.entries.size() + 1));
    disk.has_lost_entries = true;
    if (group.Draw(3) != 0) disk = {};
  }
  group.faults = {0.1, 0.05, 3, 3};
  Ids order;
  for (Ids rest = group.ids(); !rest.empty(); std::erase(rest, order.back())) {
    order.push_back(rest[group.Draw(rest.size())]);
  }
  if (seed % 2 == 0) {
    std::stable_partition(order.begin(), order.end(), [&](const PeerId& id) {
      return std::ranges::count(voters, id) == std::ranges::count(lost_voters, id);
    });
  }
  for (const PeerId& id : order) {
    // An empty member creates no group: the owner allows that only for a new cluster.
    group.Start(id);
    group.GetMember(id).raft->SetMayCreateGroup(false, group.now());
    group.Propose(id);
    group.RunFor(std::chrono::milliseconds(group.Draw(150)));
  }
  group.faults = {};
  group.RunFor(1s);
  group.Propose("final");
  group.RunFor(200ms);
  const bool has_progress = std::ranges::all_of(group.ids(), [&](const PeerId& id) {
    return group.HasApplied(id, "last") && group.HasApplied(id, "final");
  });
  return group.violation().empty() && !has_progress ? "no progress" : group.violation();
}

// The parameter is the number of voters.
class RandomReunionTest : public testing::TestWithParam<size_t> {};

TEST_P(RandomReunionTest, FormerVotersElectNoLeader) {
  const char* setting = std::getenv("KINTSUGI_RAFT_SEED_COUNT");
  for (uint64_t seed = 1; seed <= (setting != nullptr ? std::stoull(setting) : 150); ++seed) {
    EXPECT_EQ(RunRandomReunion(seed, GetParam()), "") << "seed " << seed;
  }
}

TEST_P(RandomReunionTest, CheckerFailsWithoutRule) {
  RunWithoutRule("raft_awaits_possible_voters", [] {
    for (uint64_t seed = 1; seed <= 1000; ++seed) {
      const std::string violation = RunRandomReunion(seed, GetParam());
      if (!violation.empty() && violation != "no progress") return;
    }
    FAIL() << "no seed shows a violation";
  });
}

INSTANTIATE_TEST_SUITE_P(Voters, RandomReunionTest, testing::Values(3, 5));

Message MakeAppend(Term term, uint64_t term_id, LogPosition previous, uint64_t previous_term_id) {
  Message message;
  message.set_from("leader");
  message.set_to("follower");
  message.set_term(term);
  AppendRequest& request = *message.mutable_append_request();
  request.set_previous_term(previous.term);
  request.set_previous_index(previous.index);
  request.set_previous_term_id(previous_term_id);
  request.set_commit_index(previous.index + 1);
  Entry& entry = *request.add_entries();
  entry.set_term(term);
  entry.set_term_id(term_id);
  entry.set_index(previous.index + 1);
  entry.set_data("forked");
  return message;
}

// Returns whether a restarted member stores an entry of `message`. It has committed (1, 1) and
// (2, 2), whose term ids are 10 and 20.
bool IsStoredAfterRestart(const Message& message) {
  const RaftOptions options{.id = "follower"};
  PersistentState disk;
  Raft first(options, disk, {});
  first.Receive(MakeAppend(1, 10, {0, 0}, 0), {});
  first.Receive(MakeAppend(2, 20, {1, 1}, 10), {});
  disk.ApplyWrite(*first.TakeWrite());
  Raft second(options, disk, {});
  second.Receive(message, {});
  const PersistentState write = second.TakeWrite().value_or(PersistentState());
  return !write.entries.empty() || write.image.data != nullptr;
}

TEST(ForkedHistoryTest, LaterTermReplacesNoCommittedEntry) {
  Message image = MakeAppend(3, 30, {}, 0);
  image.mutable_snapshot_chunk()->set_term(3);
  image.mutable_snapshot_chunk()->set_index(2);
  for (const Message& message : {MakeAppend(3, 30, {1, 1}, 10), image}) {
    const auto is_stored = [&] { return IsStoredAfterRestart(message); };
    EXPECT_FALSE(is_stored());
    EXPECT_TRUE(RunWithoutRule("raft_keeps_committed_entries", is_stored));
  }
}

TEST(ForkedHistoryTest, OtherLeaderOfSameTermSplicesNoEntry) {
  EXPECT_TRUE(IsStoredAfterRestart(MakeAppend(2, 20, {2, 2}, 20)));
  const auto is_stored = [] { return IsStoredAfterRestart(MakeAppend(2, 21, {2, 2}, 21)); };
  EXPECT_FALSE(is_stored());
  EXPECT_TRUE(RunWithoutRule("raft_compares_term_ids", is_stored));
}

}  // namespace
}  // namespace kintsugi::consensus
