// Scripted episodes in which a coordinator misses a worker's restart. See scenarios.cc.

#include "simulator/simulation_driver.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kMillisecondUs = kMicrosecondsPerMillisecond;
constexpr int64_t kNodeStateTimeoutUs = 20 * kSecondUs;

Task<> AwaitOperation(Task<bool> operation) { co_await operation; }

}  // namespace

bool Simulation::WaitForNodeState(const Machine& coordinator, const Machine& node, bool is_up) {
  Session session(&cluster_, &verdict_, "script");
  session.PinCoordinator(&coordinator);
  const std::string sql = fmt::format(
      "SELECT FROM kintsugi.nodes WHERE node_name = '{}' AND is_up = {}", node.name(), is_up);
  const int64_t deadline_us = scheduler_.now_us() + kNodeStateTimeoutUs;
  while (session.QueryBlocking(sql).rows.empty()) {
    if (is_ended() || scheduler_.now_us() >= deadline_us) return false;
    RunFor(50 * kMillisecondUs);
  }
  return true;
}

// Both workers of the shard reach only the secondary, and are started on other hosts from copies of
// their disks. The secondary has a lease, and does not hear of that.
void Simulation::SupersedeRunningWorkers(const Cast& cast) {
  may_lose_data_ = cast.leader.may_have_lost_data = cast.follower.may_have_lost_data = true;
  workload_.set_suspended(true);
  RunFor(3 * kSecondUs);
  IsolateMachine(cast.leader, {&cast.follower, &cast.secondary});
  IsolateMachine(cast.follower, {&cast.leader, &cast.secondary});
  if (!WaitForNodeState(cast.primary, cast.leader, /*is_up=*/false) ||
      !WaitForNodeState(cast.primary, cast.follower, /*is_up=*/false)) {
    return;
  }
  for (const Machine* coordinator : cluster_.coordinators()) {
    if (coordinator != &cast.secondary) Cut(*coordinator, cast.secondary);
  }
  std::vector<std::pair<Machine*, Machine*>> successors;
  for (Machine* worker : {&cast.leader, &cast.follower}) {
    successors.emplace_back(worker, &cluster_.AddSuccessor(*worker));
  }
  WriteThrough(cast.primary, random_.DrawPercent(70) ? 2 * kSecondUs : 6 * kSecondUs);
  ReadThrough(cast.secondary, 500 * kMillisecondUs);
  // Each worker returns to its first host, once the primary has noticed its successor's end.
  for (const auto& [worker, successor] : successors) {
    Impose("crash", *worker);
    successor->HoldDown();
    successor->Crash(/*is_power_loss=*/false);
    worker->ReplaceDisk(successor->disk().CreateBackup(random_));
  }
  RunFor(4 * kSecondUs);
}

// Only the secondary sees a write, and both disks lose it. The shard resumes after the secondary's
// session has ended, and must stop before the secondary serves again.
void Simulation::RollBackBehindAbsentCoordinator(const Cast& cast) {
  // A repair may copy the shard before it stops.
  may_lose_data_ = true;
  for (Machine* worker : cluster_.workers()) worker->may_have_lost_data = true;
  workload_.set_suspended(true);
  RunFor(3 * kSecondUs);
  Session reader(&cluster_, &verdict_, "script");
  reader.PinCoordinator(&cast.secondary);
  reader.QueryBlocking("SELECT");
  std::vector<Machine*> other_coordinators = cluster_.coordinators();
  std::erase(other_coordinators, &cast.secondary);
  CutLinks(cast.secondary, other_coordinators);
  std::vector<std::function<void()>> worker_remedies;
  for (Machine* worker : {&cast.leader, &cast.follower}) {
    worker_remedies.push_back(CutLinks(*worker, other_coordinators));
    worker->ReplaceDisk(worker->disk().CreateBackup(random_));
  }
  WriteThrough(cast.secondary, 500 * kMillisecondUs);
  for (Machine* worker : {&cast.leader, &cast.follower}) worker->Crash(/*is_power_loss=*/true);
  for (const auto& heal_links : worker_remedies) heal_links();
  RunFor(8 * kSecondUs);
  TaskScope reads;
  reads.Spawn(AwaitOperation(workload_.ReadFirstList(reader)));
  Heal();
  RunUntil([&] { return reads.empty(); }, kNodeStateTimeoutUs);
}

void Simulation::RestartWithDisk(Machine& worker, Disk disk) {
  worker.ReplaceDisk(std::move(disk));
  worker.Crash(/*is_power_loss=*/false);
  RunFor(3 * kSecondUs);
}

// The sole placement's worker starts with an empty disk, twice with an old one, and then perhaps
// with its intact one.
void Simulation::ReturnDisksOfSolePlacement(const Cast& cast) {
  may_lose_data_ = cast.leader.may_have_lost_data = true;
  Impose("crash", cast.follower);
  RunFor(50 * kMillisecondUs);
  cast.leader.backup = cast.leader.disk().CreateBackup(random_);
  WriteThrough(cast.primary, kSecondUs);
  Disk intact_disk = cast.leader.disk().CreateBackup(random_);
  RestartWithDisk(cast.leader, Disk());
  if (random_.DrawPercent(50)) {
    // They forget the positions that they have seen.
    for (Machine* coordinator : cluster_.coordinators())
      coordinator->Crash(/*is_power_loss=*/false);
    RunFor(6 * kSecondUs);
  }
  RestartWithDisk(cast.leader, cast.leader.backup->CreateBackup(random_));
  cast.leader.Crash(/*is_power_loss=*/false);
  ReadThrough(cast.primary, 4 * kSecondUs);
  if (random_.DrawPercent(70)) RestartWithDisk(cast.leader, std::move(intact_disk));
}

}  // namespace kintsugi::simulator
