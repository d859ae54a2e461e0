// Scripted episodes in which Raft's voters or the set of coordinators change.

#include <algorithm>
#include <functional>

#include "common/probe.h"
#include "simulator/simulation_driver.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kVoterChangeTimeoutUs = 30 * kSecondUs;
constexpr int64_t kServingTimeoutUs = 20 * kSecondUs;

}  // namespace

std::vector<Machine*> Simulation::RequireVoters(Function<bool(const Machine&)> is_expected) {
  const int64_t deadline_us = scheduler_.now_us() + kVoterChangeTimeoutUs;
  while (!is_ended()) {
    const QueryResult result =
        operator_session_.QueryBlocking("SELECT node_name FROM kintsugi.nodes WHERE is_voter");
    std::vector<Machine*> voters;
    for (const auto& row : result.rows) {
      Machine* machine = cluster_.FindMachine(row[0]);
      if (is_expected(*machine)) voters.push_back(machine);
    }
    const QueryResult expected =
        operator_session_.QueryBlocking("SELECT 2 * max(placement_count) - 1 FROM kintsugi.shards");
    if (expected.ok() && std::to_string(voters.size()) == expected.rows[0][0] &&
        result.rows.size() == voters.size()) {
      return voters;
    }
    if (result.ok() && result.rows.size() < 3) verdict_.ReportViolation("fewer than three voters");
    if (scheduler_.now_us() > deadline_us)
      verdict_.ReportViolation("no progress: voters unchanged");
    RunFor(kSecondUs / 2);
  }
  return {};
}

void Simulation::RequireWriteThrough(const Machine& coordinator) {
  const int64_t deadline_us = scheduler_.now_us() + kServingTimeoutUs;
  while (!is_ended() && !WriteThrough(coordinator, 2 * kSecondUs)) {
    if (scheduler_.now_us() > deadline_us) {
      verdict_.ReportViolation(fmt::format("no progress: {} does not serve", coordinator.name()));
    }
    RunFor(kSecondUs / 4);
  }
}

// A voter loses its disk, perhaps in a restart of all nodes, after a dead voter was replaced.
void Simulation::RestartWhileVoterIsDead(const Cast& /*cast*/) {
  std::vector<Machine*> voters =
      RequireVoters([](const Machine& voter) { return voter.is_coordinator(); });
  if (voters.empty()) return;
  Machine& dead = *random_.DrawElement(voters);
  Impose(random_.DrawElement<std::string_view>({"crash", "power_loss", "empty_disk"}), dead);
  voters = RequireVoters([&](const Machine& voter) { return &voter != &dead; });
  if (voters.empty()) return;

  if (random_.DrawPercent(50)) {
    for (Machine* machine : cluster_.machines()) machine->Crash(random_.DrawPercent(50));
  }
  Machine& restarted = *random_.DrawElement(voters);
  const std::string_view fault_name =
      restarted.is_coordinator()
          ? random_.DrawElement<std::string_view>({"crash", "old_disk", "empty_disk"})
          : "power_loss";
  InjectFault(FindFault(fault_name), restarted,
              random_.DrawLogarithmic(kSecondUs / 100, 2 * kSecondUs));
  for (const Machine* voter : voters) {
    if (voter->is_coordinator()) RequireWriteThrough(*voter);
  }
  Heal();
  RequireVoters([](const Machine& voter) { return voter.is_coordinator(); });
}

// Two voters commit a table. One stops and the other loses its disk, while a replaced voter returns
// with the configuration from before its replacement.
void Simulation::RecoverFromReplacedVoter(const Cast& cast) {
  Machine& replaced = cast.secondary;
  Callback restart_replaced = FindFault("crash").inject(cluster_, replaced);
  std::vector<Machine*> voters =
      RequireVoters([&](const Machine& voter) { return &voter != &replaced; });
  if (voters.empty()) return restart_replaced();
  std::stable_partition(voters.begin(), voters.end(), std::mem_fn(&Machine::is_coordinator));
  const Machine& lagging = *voters[1];
  CutInput({&lagging});
  RunFor(4 * kSecondUs);

  const std::string table_name = fmt::format("created_at_{}", scheduler_.now_us());
  Session writer(&cluster_, &verdict_, "script");
  writer.PinCoordinator(voters[0]);
  const bool is_created =
      writer.QueryBlocking(fmt::format("CREATE TABLE {} (id int)", table_name)).ok();
  restart_replaced();
  if (!is_created) return;
  if (random_.DrawPercent(50)) std::swap(voters[0], voters[2]);
  may_lose_data_ = !voters[0]->is_coordinator();
  InjectFault(FindFault("crash"), *voters[2], 8 * kSecondUs);
  InjectFault(FindFault(voters[0]->is_coordinator() ? "old_disk" : "empty_disk"), *voters[0],
              kSecondUs);
  Heal();
  RunFor(4 * kSecondUs);
  // The session reports a missing table as a violation.
  Session reader(&cluster_, &verdict_, "script");
  reader.PinCoordinator(&lagging);
  reader.QueryBlocking("SELECT id FROM " + table_name);
  RequireSuccess("SELECT id FROM " + table_name);
}

// Random faults meet the change in which a vote is taken, or the one in which it is given back.
void Simulation::FailDuringVoterChange(const Cast& cast) {
  Impose("crash", random_.DrawPercent(50) ? cast.primary : cast.secondary);
  const Probe& probe = *GetProbes().at("raft.joint_configuration");
  auto wait_for_change = [&] {
    RunUntil([&, hit_count = probe.hit_count()] { return probe.hit_count() != hit_count; },
             kVoterChangeTimeoutUs / 2);
  };
  wait_for_change();
  if (random_.DrawPercent(50)) {
    Heal();
    wait_for_change();
  }
  may_lose_data_ = true;
  RunFor(random_.DrawLogarithmic(1, 5000));
  Machine& victim = *random_.DrawElement(cluster_.coordinators());
  InjectFault(DrawFault(victim), victim, random_.DrawLogarithmic(kSecondUs / 20, 4 * kSecondUs));
  InjectOverlappingFaults();
}

// A coordinator joins under faults. Then one is removed, and joins again with an empty disk.
void Simulation::AddAndRemoveCoordinators(const Cast& /*cast*/) {
  Machine& added = cluster_.AddCoordinator();
  added.backup = Disk();
  InjectOverlappingFaults();
  RunUntil([this] { return active_fault_count_ == 0; }, kVoterChangeTimeoutUs);
  RequireHealth();
  if (is_ended()) return;

  Machine& removed = *random_.DrawElement(cluster_.coordinators());
  Impose("shutdown", removed);
  RunUntil([&] { return !removed.is_running(); }, kVoterChangeTimeoutUs);
  RequireSuccess(fmt::format(
      "SELECT kintsugi.remove_coordinator(node_name) FROM kintsugi.nodes WHERE node_name = '{}'",
      removed.name()));
  // The statement may have succeeded as the repetition of one that did not wait for the change.
  RunFor(5 * kSecondUs);
  RequireVoters([&](const Machine& voter) { return voter.is_coordinator() && &voter != &removed; });
  removed.ReplaceDisk(Disk());
  Heal();
  RequireWriteThrough(removed);
  RequireWriteThrough(added);
}

}  // namespace kintsugi::simulator
