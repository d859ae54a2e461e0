// Episodes in which a shard has three active placements. See scenarios.cc.

#include <algorithm>
#include <functional>

#include "simulator/simulation_driver.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kMillisecondUs = kMicrosecondsPerMillisecond;
constexpr const char* kListQuery = "SELECT items FROM lists WHERE key = 0";

std::vector<Machine*> ShuffleWorkers(const Simulation::Cast& cast, Random& random) {
  std::vector<Machine*> workers = {&cast.leader, &cast.follower, cast.third};
  std::swap(workers[2], workers[random.DrawBetween(0, 2)]);
  std::swap(workers[1], workers[random.DrawBetween(0, 1)]);
  return workers;
}

}  // namespace

// Two placements are destroyed at about the same time, and stay down while the last one serves.
void Simulation::DestroyTwoPlacements(const Cast& cast) {
  const std::vector<Machine*> workers = ShuffleWorkers(cast, random_);
  WriteThrough(cast.primary, kSecondUs);
  Impose("empty_disk", *workers[0]);
  if (random_.DrawPercent(70)) RunFor(random_.DrawLogarithmic(100, kSecondUs));
  Impose("empty_disk", *workers[1]);
  RequireWriteThrough(cast.secondary);
}

// The third placement has an entry that the new leader lacks, and leads later.
void Simulation::TakeOverWithShorterLog(const Cast& cast) {
  WriteThrough(cast.primary, kSecondUs);
  Cut(cast.leader, cast.follower);
  WriteThrough(cast.primary, 30 * kMillisecondUs);
  const auto heal_third = CutLinks(*cast.third, cluster_.coordinators());
  Impose("power_loss", cast.leader);
  WaitForProbe("leader.marks_epoch", cast.follower, kSecondUs);
  heal_third();
  WriteThrough(cast.primary, kSecondUs);
  Impose("power_loss", cast.follower);
  RequireWriteThrough(cast.primary);
}

// Only the old leader has the last write, whose coordinator has ended. After a read has shown that
// the write is absent, that leader takes the shard back through a witness.
void Simulation::ReviveDeniedWrite(const Cast& cast) {
  RequireSuccess("SELECT kintsugi.pause_repairs()");
  workload_.set_suspended(true);
  RunFor(3 * kSecondUs);
  WriteThrough(cast.secondary, kSecondUs);
  const auto heal_leader = CutLinks(cast.leader, cluster_.machines());
  WriteThrough(cast.secondary, 30 * kMillisecondUs);
  cast.secondary.Crash(/*is_power_loss=*/false);
  RunFor(3 * kSecondUs);
  Session session(&cluster_, &verdict_, "script");
  session.PinCoordinator(&cast.primary);
  const QueryResult denial = session.QueryBlocking(kListQuery);
  const std::vector<Machine*> active = ListActiveMachines(cast.shard_id, cast.primary);
  if (denial.ok() && active.size() == 2) {
    Impose("crash", *active[1]);
    RunFor(kSecondUs);
    Impose("power_loss", *active[0]);
    heal_leader();
    WaitForProbe("witness.takeover_proposed", cast.leader, 10 * kSecondUs);
    RunFor(kSecondUs);
    const QueryResult result = session.QueryBlocking(kListQuery);
    if (result.ok() && result.rows != denial.rows) {
      verdict_.ReportViolation("denied write is present: shard " + cast.shard_id);
    }
  }
  Heal();
  RequireSuccess("SELECT kintsugi.resume_repairs()");
}

// Every machine loses power before Raft stores the last write's position. One or two placements
// return without that write, and the third returns late. That one does not vote, because after a
// restart of all voters the metadata waits for each of them.
void Simulation::RestartWithoutThird(const Cast& cast) {
  std::vector<Machine*> workers = ShuffleWorkers(cast, random_);
  const std::vector<Machine*> voters = RequireVoters([](const Machine&) { return true; });
  if (voters.empty()) return;
  std::stable_partition(workers.begin(), workers.end(), [&](const Machine* worker) {
    return std::ranges::count(voters, worker) != 0;
  });
  std::vector<Disk> old_disks;
  for (int64_t count = random_.DrawBetween(1, 2); count > 0; --count) {
    old_disks.push_back(workers[old_disks.size()]->disk().CreateBackup(random_));
  }
  WriteThrough(cast.primary, kSecondUs);
  if (ListActiveMachines(cast.shard_id, cast.primary).size() != 3) return;
  for (size_t index = 0; index < old_disks.size(); ++index) {
    workers[index]->ReplaceDisk(std::move(old_disks[index]));
    workers[index]->may_have_lost_data = true;
  }
  Callback restart_third = FindFault("power_loss").inject(cluster_, *workers[2]);
  for (Machine* machine : cluster_.machines()) machine->Crash(/*is_power_loss=*/true);
  workers[1]->HoldDown();
  RunFor(random_.DrawBetween(0, 6 * kSecondUs));
  workers[1]->ReleaseHold();
  RunFor(random_.DrawBetween(0, 10 * kSecondUs));
  restart_third();
  RequireWriteThrough(cast.primary);
}

// Two of five voters stay down, perhaps with the primary. One returns with an old or empty disk,
// and must then make up for a third.
void Simulation::LoseTwoOfFiveVoters(const Cast& /*cast*/) {
  std::vector<Machine*> voters = RequireVoters([](const Machine&) { return true; });
  if (voters.empty()) return;
  std::stable_partition(voters.begin(), voters.end(), std::mem_fn(&Machine::is_coordinator));
  std::swap(voters[0], voters[random_.DrawBetween(0, 2)]);
  const Machine& survivor = *voters[0];
  std::swap(voters[1], voters[random_.DrawBetween(1, 4)]);
  std::swap(voters[2], voters[random_.DrawBetween(2, 4)]);
  std::swap(voters[3], voters[random_.DrawBetween(3, 4)]);
  const auto create_table = [&] {
    const std::string name = fmt::format("created_at_{}", scheduler_.now_us());
    RequireSuccess(fmt::format("CREATE TABLE IF NOT EXISTS {} (id int)", name));
    return name;
  };
  Machine& returning = *voters[1];
  returning.backup = returning.disk().CreateBackup(random_);
  const std::string first_table = create_table();
  returning.may_have_lost_data = true;
  Callback restart =
      FindFault(random_.DrawPercent(50) ? "old_disk" : "empty_disk").inject(cluster_, returning);
  Impose("power_loss", *voters[2]);
  RequireWriteThrough(survivor);
  const std::string second_table = create_table();
  restart();
  // The metadata shows it as up only after it has reached the primary.
  if (!WaitForNodeState(survivor, returning, /*is_up=*/true)) return;
  RunFor(2 * kSecondUs);
  RequireSuccess(fmt::format("SELECT FROM {}, {}", first_table, second_table));
  // With three workers, the restarted one may not have its placements back yet.
  if (!voters[3]->is_coordinator() && !voters[2]->is_coordinator()) return;
  Impose("power_loss", *voters[3]);
  RequireSuccess(fmt::format("SELECT FROM {}, {}, {}", first_table, second_table, create_table()));
}

}  // namespace kintsugi::simulator
