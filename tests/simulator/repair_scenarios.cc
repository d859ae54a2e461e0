// Scripted episodes in which repairs are interrupted, or follow each other closely.

#include "simulator/simulation_driver.h"

namespace kintsugi::simulator {

// A slow copy and its catch-up lose their connections and their primary. A cut outlasts the stall
// timeout, so the old connection delivers its chunks while the new one resumes.
void Simulation::InterruptCopy(const Cast& cast) {
  const auto set_bandwidth = [this](int64_t bytes_per_second) {
    RequireSuccess(fmt::format("SELECT kintsugi.set_repair_bandwidth({})", bytes_per_second));
  };
  set_bandwidth(64 << 10);
  DeactivatePlacement(cast, cast.follower);
  if (WaitForProbe("repair.phase.copy", cast.leader, 5 * kSecondUs)) {
    for (int count = 0; count < 4; ++count) {
      WaitForProbe("repair.phase.catch_up", cast.leader,
                   random_.DrawLogarithmic(100, 2 * kSecondUs));
      if (random_.DrawPercent(30)) cast.primary.Crash(/*is_power_loss=*/false);
      if (random_.DrawPercent(70)) {
        cluster_.network().ResetConnections(cast.leader.name(), /*percent=*/100);
        continue;
      }
      for (const Machine* worker : cluster_.workers()) Cut(cast.leader, *worker);
      RunFor(random_.DrawBetween(3 * kSecondUs, 4 * kSecondUs));
      Heal();
    }
  }
  set_bandwidth(cast.leader.config().repair_bytes_per_second);
}

// Each placement in turn is cut off just until its peer removes it, and rejoins with a log that may
// end in entries that were never committed.
void Simulation::SuspectBriefly(const Cast& cast) {
  for (int count = 0; count < 4; ++count) {
    const std::vector<Machine*> workers = ListActiveMachines(cast.shard_id, cast.primary);
    if (workers.size() == 2) {
      const bool suspects_leader = random_.DrawPercent(50);
      const Machine& suspect = *workers[suspects_leader ? 0 : 1];
      for (const Machine* machine : cluster_.machines()) Cut(suspect, *machine);
      WriteThrough(cast.primary, 2 * kSecondUs);
      Heal();
    }
    RunFor(random_.DrawLogarithmic(10'000, kSecondUs));
    ReadThrough(cast.secondary, kSecondUs);
  }
}

// Workers rewind their files, some of them until a power loss, and copies start from old commits.
// The export may fail, but never change.
void Simulation::RestartDuringExport(const Cast& cast) {
  workload_.set_suspended(false);
  Session session(&cluster_, &verdict_, "export");
  session.PinCoordinator(&cast.secondary);
  const std::string query = "SELECT * FROM lists ORDER BY key";
  const QueryResult begin =
      session.QueryBlocking("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY DEFERRABLE");
  const QueryResult expected = session.QueryBlocking(query);
  if (!begin.ok() || !expected.ok()) return;
  for (int64_t count = random_.DrawBetween(2, 6); count > 0 && !is_ended(); --count) {
    RunFor(random_.DrawLogarithmic(kSecondUs / 10, 2 * kSecondUs));
    const std::vector<Machine*> workers = ListActiveMachines(cast.shard_id, cast.primary);
    if (workers.size() < 2) continue;
    Machine& victim = *random_.DrawElement(workers);
    Impose("shutdown", victim);
    if (random_.DrawPercent(20) && WaitForProbe("snapshot.file_rewound", victim, kSecondUs)) {
      Impose("torn_write", victim);
    }
    RunUntil([&] { return !victim.is_running(); }, 15 * kSecondUs);
    RunFor(random_.DrawLogarithmic(kSecondUs / 10, 4 * kSecondUs));
    Heal();
    RunFor(2 * kSecondUs);
    const QueryResult result = session.QueryBlocking(query);
    ++counters_[result.ok() ? "run/export_reads" : "run/failed_exports"];
    if (!result.ok()) return;
    if (result.rows != expected.rows) {
      verdict_.ReportViolation("read is not repeatable: an export has changed");
    }
  }
}

}  // namespace kintsugi::simulator
