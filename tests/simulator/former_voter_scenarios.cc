// Scripted episodes in which workers have taken votes, and former voters return.

#include <algorithm>

#include "common/shrinkable_limit.h"
#include "simulator/simulation_driver.h"

namespace kintsugi::simulator {
namespace {

// Longer than a former voter's Raft member stays idle before it stops.
constexpr int64_t kStandbyIdleTimeUs = 11 * kSecondUs;

std::vector<Machine*> SelectWorkers(std::vector<Machine*> machines) {
  std::erase_if(machines, [](const Machine* machine) { return machine->is_coordinator(); });
  return machines;
}

// Whether the cluster serves, and only coordinators vote.
bool HaveVotesReturned(Session& session) {
  const QueryResult result =
      session.QueryBlocking("SELECT FROM kintsugi.nodes WHERE is_voter AND role = 'worker'");
  return result.ok() && result.rows.empty();
}

}  // namespace

std::vector<Machine*> Simulation::ReplaceVoters(const std::vector<Machine*>& coordinators) {
  std::vector<Machine*> voters;
  for (Machine* coordinator : coordinators) {
    Impose("crash", *coordinator);
    voters = RequireVoters([&](const Machine& voter) { return voter.is_running(); });
  }
  return SelectWorkers(voters);
}

std::string Simulation::CreateMarkerTable() {
  std::string name = fmt::format("created_at_{}", scheduler_.now_us());
  RequireSuccess(fmt::format("CREATE TABLE IF NOT EXISTS {} (id int)", name));
  return name;
}

std::vector<Machine*> Simulation::ListOtherCoordinators(const Machine& coordinator) {
  std::vector<Machine*> others = cluster_.coordinators();
  std::erase(others, &coordinator);
  return others;
}

// The first three voters meet again before the two workers that vote now. One has its own disk.
// With `has_old_disks`, the others have those of that time, and otherwise empty ones.
void Simulation::ReuniteFormerVoters(const Cast& cast, bool has_old_disks) {
  if (cluster_.coordinators().size() != 3) return;
  const std::vector<Machine*> replaced = ListOtherCoordinators(cast.primary);
  std::map<Machine*, Disk> disks;
  for (Machine* coordinator : {&cast.primary, replaced[1]}) {
    disks[coordinator] = has_old_disks ? coordinator->disk().CreateBackup(random_) : Disk();
  }
  if (ReplaceVoters(replaced).empty()) return;
  const std::string table_name = CreateMarkerTable();
  RunFor(2 * kSecondUs);

  const std::string_view worker_fault = random_.DrawElement<std::string_view>({"crash", "pause"});
  const int64_t delay_us = random_.DrawBetween(kSecondUs, 3 * kSecondUs);
  for (Machine* worker : cluster_.workers())
    InjectFault(FindFault(worker_fault), *worker, delay_us);
  Impose("crash", cast.primary);
  for (auto& [coordinator, disk] : disks) coordinator->ReplaceDisk(std::move(disk));
  Heal();
  RunFor(delay_us + 4 * kSecondUs);
  // Nothing shows that those disks are old, so the operator has to empty them. But the workers'
  // image may have replaced their logs, and the votes may have returned to the coordinators.
  if (has_old_disks && !HaveVotesReturned(operator_session_)) {
    for (Machine* coordinator : cluster_.coordinators()) Impose("empty_disk", *coordinator);
    Heal();
  }
  RequireSuccess("SELECT id FROM " + table_name);
}

void Simulation::ReuniteEmptyVoters(const Cast& cast) { ReuniteFormerVoters(cast, false); }
void Simulation::ReuniteOldVoters(const Cast& cast) { ReuniteFormerVoters(cast, true); }

// A worker compacts its log while a coordinator is declared lost. It restarts after that one has
// returned, and while it has the only copy of an entry.
void Simulation::RestartFormerVoter(const Cast& cast) {
  if (cluster_.coordinators().size() != 3) return;
  const std::vector<Machine*> others = ListOtherCoordinators(cast.primary);
  Machine& returned = *others[0];
  Impose("empty_disk", returned);
  RunFor(5 * kSecondUs);
  RequireSuccess(
      fmt::format("SELECT kintsugi.declare_coordinator_lost('{}', true)", returned.name()));
  const std::vector<Machine*> workers =
      SelectWorkers(RequireVoters([&](const Machine& voter) { return &voter != &returned; }));
  if (workers.empty()) return;
  const LimitSwitch& limit = *GetShrinkableLimits().at("metadata.min_compaction_bytes");
  limit.set_shrunk(true);
  RunFor(10 * kSecondUs);
  limit.set_shrunk(false);
  Heal();
  RequireVoters([](const Machine& voter) { return voter.is_coordinator(); });
  RunFor(kStandbyIdleTimeUs);

  workers[0]->Crash(/*is_power_loss=*/false);
  RunFor(2 * kSecondUs);
  CutInput({others[1]});
  const std::string table_name = CreateMarkerTable();
  InjectFault(FindFault("crash"), returned, 4 * kSecondUs);
  Impose("empty_disk", cast.primary);
  Heal();
  RunFor(4 * kSecondUs);
  RequireSuccess("SELECT id FROM " + table_name);
}

// Both voting workers restart at new addresses, perhaps one with an empty disk.
void Simulation::MoveVoters(const Cast& cast) {
  const std::vector<Machine*> workers = ReplaceVoters(ListOtherCoordinators(cast.primary));
  if (workers.empty()) return;
  RequireWriteThrough(cast.primary);
  RunFor(2 * kSecondUs);
  may_lose_data_ = random_.DrawPercent(30);
  for (Machine* worker : workers) {
    worker->ChangePort();
    InjectFault(FindFault(may_lose_data_ && worker == workers[1] ? "empty_disk" : "crash"), *worker,
                random_.DrawBetween(kSecondUs / 2, 2 * kSecondUs));
  }
  if (random_.DrawPercent(50)) cast.primary.Crash(/*is_power_loss=*/false);
  Session session(&cluster_, &verdict_, "script");
  session.PinCoordinator(&cast.primary);
  RunFor(5 * kSecondUs);
  for (int attempt_count = 0; !is_ended() && !session.QueryBlocking("SELECT").ok();
       ++attempt_count) {
    if (attempt_count == 5) verdict_.ReportViolation("no progress: the voters do not meet");
    RunFor(2 * kSecondUs);
  }
}

// Each voting worker in turn is drained, stopped at once and removed, and then joins as a new one.
void Simulation::RemoveVoters(const Cast& cast) {
  if (cluster_.workers().size() < 3) return;
  for (Machine* worker : ReplaceVoters(ListOtherCoordinators(cast.primary))) {
    RequireSuccess(fmt::format("SELECT kintsugi.drain_worker('{}')", worker->name()));
    const QueryResult votes = operator_session_.QueryBlocking(fmt::format(
        "SELECT FROM kintsugi.nodes WHERE node_name = '{}' AND is_voter", worker->name()));
    if (!votes.rows.empty()) verdict_.ReportViolation("a drained worker votes: " + worker->name());
    Callback restart = FindFault("empty_disk").inject(cluster_, *worker);
    RequireSuccess(fmt::format(
        "SELECT kintsugi.remove_worker(node_name) FROM kintsugi.nodes WHERE node_name = '{}'",
        worker->name()));
    worker->backup = Disk();
    restart();
    WaitForNodeState(cast.primary, *worker, /*is_up=*/true);
    RequireWriteThrough(cast.primary);
  }
}

}  // namespace kintsugi::simulator
