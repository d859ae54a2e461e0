// Scripted episodes that choose the time of a restore next to a metadata change: see scenarios.cc.
#include "simulator/backup_workload.h"
#include "simulator/simulation_driver.h"

namespace kintsugi::simulator {
namespace {

// The first backup must be complete, by every clock, at the time of the restore.
constexpr int64_t kBackupDelayUs = 4 * kSecondUs;
constexpr int64_t kClockJumpUs = 4 * kSecondUs;

}  // namespace

// A coordinator and both placements of a shard miss a reference write, and take a later write.
void Simulation::WriteWithStaleMetadata(const Cast& cast) {
  auto* backups = workload_.FindModule<BackupWorkload>();
  if (backups == nullptr) return;
  RunFor(kBackupDelayUs);
  Session stale_session(&cluster_, &verdict_, "script");
  stale_session.PinCoordinator(&cast.secondary);
  backups->WriteToFirstShard(stale_session);
  CutInput({&cast.leader, &cast.follower, &cast.secondary});
  Session session(&cluster_, &verdict_, "script");
  session.PinCoordinator(&cast.primary);
  // The change commits at once, but its answer waits for the stale coordinator's lease.
  session.set_timeout_us(kMaxWallClockSkewUs);
  session.QueryBlocking(fmt::format("INSERT INTO backup_parents VALUES ({})", scheduler_.now_us()));
  backups->RequestRestore(scheduler_.now_us());
  RunFor(kSecondUs / 100);
  backups->WriteToFirstShard(stale_session);
}

// A leader whose clock is ahead deletes a referencing row. After a failover, another coordinator
// deletes the referenced key, at an earlier time by its clock.
void Simulation::RemoveKeyAfterClockJump(const Cast& cast) {
  auto* backups = workload_.FindModule<BackupWorkload>();
  if (backups == nullptr) return;
  RunFor(kBackupDelayUs);
  Session session(&cluster_, &verdict_, "script");
  session.PinCoordinator(&cast.secondary);
  const int64_t id = scheduler_.now_us();
  for (const std::string& sql : {fmt::format("INSERT INTO backup_parents VALUES ({})", id),
                                 fmt::format("INSERT INTO backup_children VALUES (0, {})", id)}) {
    if (!session.QueryBlocking(sql).ok() || !cast.leader.is_running()) return;
  }
  ++counters_["fault/clock_jump"];
  cast.leader.process().ShiftWallClock(kClockJumpUs);
  const std::string condition = fmt::format("parent_id = {}", id);
  if (!session.QueryBlocking("DELETE FROM backup_children WHERE key = 0 AND " + condition).ok()) {
    return;
  }
  if (cast.leader.is_running()) cast.leader.process().ShiftWallClock(-kClockJumpUs);
  Impose("crash", cast.leader);
  // After a restart of all nodes, only the shard's state has the commit time, and its leader logs
  // nothing before its first read.
  if (random_.DrawPercent(50)) {
    Impose("crash", cast.secondary);
  } else if (scenario_name_.empty() && random_.DrawPercent(50)) {
    // The mutations run this scenario by name, and need the last branch.
    for (Machine* machine : cluster_.machines()) {
      if (machine->is_running()) Impose("crash", *machine);
    }
    Heal();
    RunFor(kSecondUs / 2);
  } else {
    for (Machine* worker : cluster_.workers()) {
      if (worker->is_running()) Impose("crash", *worker);
    }
    // A crashed coordinator's session would hold reference writes until the jump is nearly over.
    for (Machine* coordinator : cluster_.coordinators()) {
      if (!coordinator->is_running()) continue;
      Callback restart = FindFault("shutdown").inject(cluster_, *coordinator);
      RunUntil([coordinator] { return !coordinator->is_running(); }, kSecondUs);
      restart();
      RunFor(kSecondUs / 5);
    }
    Heal();
    RunFor(kSecondUs / 2);
  }
  session.Disconnect();
  session.PinCoordinator(&cast.primary);
  session.set_timeout_us(kSecondUs);
  // Unlike the removal of a key, this change logs nothing on the shard that it depends on.
  if (session.QueryBlocking("SELECT 1 FROM backup_children WHERE key = 0 AND " + condition).ok()) {
    session.QueryBlocking(fmt::format("INSERT INTO backup_parents VALUES ({})", -id));
  }
  session.QueryBlocking("DELETE FROM backup_parents WHERE " + condition);
  RunFor(kMaxWallClockSkewUs);
  backups->RequestRestore(scheduler_.now_us());
}

}  // namespace kintsugi::simulator
