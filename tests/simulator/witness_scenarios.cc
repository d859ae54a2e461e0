// Episodes in which a shard has one active placement and a witness. See scenarios.cc.

#include <algorithm>

#include "simulator/simulation_driver.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kMillisecondUs = kMicrosecondsPerMillisecond;
constexpr int64_t kTakeoverTimeoutUs = 5 * kSecondUs;

}  // namespace

Machine* Simulation::FindWitness(const Cast& cast) {
  Session session(&cluster_, &verdict_, "script");
  session.PinCoordinator(&cast.primary);
  const QueryResult result = session.QueryBlocking(
      "SELECT node_name FROM kintsugi.witnesses WHERE shard_id = " + cast.shard_id);
  return result.rows.empty() ? nullptr : cluster_.FindMachine(result.rows[0][0]);
}

// Either placement is removed, usually while the leader has a write that the follower lacks.
void Simulation::RunWithWitness(const Cast& cast, Function<void(const WitnessCast&)> script,
                                bool keeps_logs_equal) {
  if (cluster_.workers().size() < 3 || !cast.leader.config().use_witnesses) return;
  RequireSuccess("SELECT kintsugi.pause_repairs()");
  if (keeps_logs_equal) {
    workload_.set_suspended(true);
    RunFor(3 * kSecondUs);
  }
  if (keeps_logs_equal || random_.DrawPercent(20)) {
    DeactivatePlacement(cast, cast.follower);
  } else {
    const auto heal_leader = CutLinks(
        cast.leader, random_.DrawPercent(50) ? std::vector{&cast.follower} : cluster_.machines());
    WriteThrough(cast.primary, 3 * kSecondUs);
    heal_leader();
  }
  RunFor(4 * kSecondUs);
  const std::vector<Machine*> active = ListActiveMachines(cast.shard_id, cast.primary);
  Machine* witness = FindWitness(cast);
  if (active.size() == 1 && witness != nullptr) {
    script({*active[0], active[0] == &cast.leader ? cast.follower : cast.leader, *witness});
  }
  Heal();
  RequireSuccess("SELECT kintsugi.resume_repairs()");
}

// The former placement is away during some writes, and returns after the sole one is lost.
void Simulation::TakeOverThroughWitness(const Cast& cast) {
  RunWithWitness(cast, [&](const WitnessCast& workers) {
    const auto heal_former = CutLinks(workers.former, cluster_.machines());
    for (int64_t count = random_.DrawBetween(0, 3); count > 0; --count)
      WriteThrough(cast.primary, kSecondUs);
    const bool has_same_witness = FindWitness(cast) == &workers.witness;
    Impose("power_loss", workers.sole);
    if (random_.DrawPercent(50)) workers.former.Crash(/*is_power_loss=*/true);
    heal_former();
    bool has_read = false;
    for (int count = 0; count < 15 && !has_read; ++count) {
      RunFor(kSecondUs / 2);
      has_read = ReadThrough(cast.primary, kSecondUs / 2);
    }
    // Other clients' writes may exceed a small retention.
    const bool has_whole_log =
        workload_.is_suspended() && workers.witness.config().log_retention_bytes >= 1 << 30;
    if (has_same_witness && has_whole_log &&
        ListActiveMachines(cast.shard_id, cast.primary) != std::vector{&workers.former}) {
      verdict_.ReportViolation("no progress: no takeover of shard " + cast.shard_id);
    }
  });
}

// The witness gets nothing of the sole placement's last write.
void Simulation::LoseWriteToWitness(const Cast& cast) {
  RunWithWitness(cast, [&](const WitnessCast& workers) {
    Cut(workers.sole, workers.witness);
    WriteThrough(cast.primary, 100 * kMillisecondUs);
    Impose("power_loss", workers.sole);
    ReadAfterTakeover(cast, workers);
  });
}

// The former placement loses power as soon as its takeover has committed.
void Simulation::LosePowerAfterTakeover(const Cast& cast) {
  RunWithWitness(cast, [&](const WitnessCast& workers) {
    WriteThrough(cast.primary, kSecondUs);
    Impose("power_loss", workers.sole);
    if (!WaitForProbe("witness.sealed", workers.witness, kTakeoverTimeoutUs)) return;
    Impose("slow_disk", workers.former);
    if (!WaitForProbe("witness.takeover_committed", cast.primary, kTakeoverTimeoutUs)) return;
    workers.former.Crash(/*is_power_loss=*/true);
    RunFor(3 * kSecondUs);
  });
}

// The old leader, its witness and the secondary hear nothing of the takeover.
void Simulation::HideWitnessTakeover(const Cast& cast) {
  RunWithWitness(cast, [&](const WitnessCast& workers) {
    WriteThrough(cast.secondary, kSecondUs);
    IsolateMachine(workers.sole, {&cast.secondary, &workers.witness});
    if (!WaitForProbe("witness.takeover_proposed", workers.former, kTakeoverTimeoutUs)) return;
    CutInput({&workers.sole, &workers.witness, &cast.secondary});
    RequireFencedLeader(cast, workers.former);
  });
}

// The same three hear nothing of the witness's replacement, through which the takeover goes.
void Simulation::HideWitnessReplacement(const Cast& cast) {
  RunWithWitness(
      cast,
      [&](const WitnessCast& workers) {
        ReadThrough(cast.secondary, kSecondUs);
        CutInput({&workers.sole, &workers.witness, &cast.secondary});
        cluster_.network().ResetConnections(workers.sole.name(), 100, workers.witness.name());
        if (!WaitForProbe("witness.appointed", cast.primary, 500 * kMillisecondUs)) return;
        cluster_.network().ResetConnections(workers.sole.name(), 100, cast.primary.name());
        Cut(workers.sole, cast.primary);
        if (!WaitForProbe("witness.takeover_proposed", workers.former, kTakeoverTimeoutUs)) return;
        RequireFencedLeader(cast, workers.former);
      },
      /*keeps_logs_equal=*/true);
}

// The witness restarts, and its successor gets no entry before the sole placement is lost.
void Simulation::ReplaceWitnessWithEmptyOne(const Cast& cast) {
  RunWithWitness(cast, [&](const WitnessCast& workers) {
    WriteThrough(cast.primary, kSecondUs);
    for (const Machine* worker : cluster_.workers()) Cut(workers.sole, *worker);
    workers.witness.Crash(/*is_power_loss=*/false);
    if (!WaitForProbe("witness.appointed", cast.primary, 3 * kSecondUs)) return;
    RunFor(20 * kMillisecondUs);
    Impose("power_loss", workers.sole);
    ReadAfterTakeover(cast, workers);
  });
}

// The sole placement replaces its healthy witness once or twice, reaches no successor, and is lost.
void Simulation::IsolateLeaderFromWitnesses(const Cast& cast) {
  RunWithWitness(
      cast,
      [&](const WitnessCast& workers) {
        const auto heal_former = CutLinks(workers.former, cluster_.machines());
        const bool has_written = WriteThrough(cast.primary, kSecondUs);
        const bool has_same_witness = FindWitness(cast) == &workers.witness;
        for (const Machine* worker : cluster_.workers()) Cut(workers.sole, *worker);
        Machine* witness = &workers.witness;
        for (int64_t count = random_.DrawBetween(1, 2); count > 0 && witness != nullptr; --count) {
          cluster_.network().ResetConnections(workers.sole.name(), 100, witness->name());
          RunFor(100 * kMillisecondUs);
          witness = FindWitness(cast);
        }
        Impose("power_loss", workers.sole);
        heal_former();
        bool has_read = false;
        for (int count = 0; count < 15 && !has_read; ++count) {
          RunFor(kSecondUs / 2);
          has_read = ReadThrough(cast.primary, kSecondUs / 2);
        }
        // Without a witness the leader may have gone on alone, so only an operator can replace it.
        if (has_written && has_same_witness && FindWitness(cast) != nullptr &&
            workers.witness.config().log_retention_bytes >= 1 << 30 &&
            ListActiveMachines(cast.shard_id, cast.primary) != std::vector{&workers.former}) {
          verdict_.ReportViolation("no progress: no takeover of shard " + cast.shard_id);
        }
      },
      /*keeps_logs_equal=*/true);
}

// The witness restarts just after the sole placement is lost.
void Simulation::RestartWitness(const Cast& cast) {
  RunWithWitness(cast, [&](const WitnessCast& workers) {
    WriteThrough(cast.primary, kSecondUs);
    Impose("power_loss", workers.sole);
    workers.witness.Crash(/*is_power_loss=*/true);
    ReadAfterTakeover(cast, workers);
  });
}

// The witness has an entry that the sole placement loses with its power, and whose coordinator has
// ended. A takeover follows a read that has shown that write to be absent.
void Simulation::RestartBehindWitness(const Cast& cast) {
  RunWithWitness(
      cast,
      [&](const WitnessCast& workers) {
        constexpr const char* kListQuery = "SELECT items FROM lists WHERE key = 0";
        WriteThrough(cast.secondary, kSecondUs);
        Impose("slow_disk", workers.sole);
        WriteThrough(cast.secondary, 5 * kMillisecondUs);
        cast.secondary.Crash(/*is_power_loss=*/false);
        workers.sole.Crash(/*is_power_loss=*/true);
        const auto heal_former = CutLinks(workers.former, cluster_.machines());
        RunFor(5 * kSecondUs);
        Session session(&cluster_, &verdict_, "script");
        session.PinCoordinator(&cast.primary);
        if (!WriteThrough(cast.primary, 5 * kSecondUs)) return;
        const QueryResult denial = session.QueryBlocking(kListQuery);
        Impose("power_loss", workers.sole);
        heal_former();
        if (!WaitForProbe("witness.takeover_proposed", workers.former, 10 * kSecondUs)) return;
        RunFor(kSecondUs);
        const QueryResult result = session.QueryBlocking(kListQuery);
        if (denial.ok() && result.ok() && result.rows != denial.rows) {
          verdict_.ReportViolation("denied write is present: shard " + cast.shard_id);
        }
      },
      /*keeps_logs_equal=*/true);
}

// The witness is removed and appointed again, and hears of both only after a write.
void Simulation::ReappointLaggingWitness(const Cast& cast) {
  RunWithWitness(
      cast,
      [&](const WitnessCast& workers) {
        const auto heal_primary = CutLinks(cast.primary, {&workers.witness});
        const Machine* witness = &workers.witness;
        for (int count = 0; count < 3 && witness != nullptr; ++count) {
          cluster_.network().ResetConnections(workers.sole.name(), 100, witness->name());
          RunFor(100 * kMillisecondUs);
          witness = FindWitness(cast);
          if (witness == &workers.witness) break;
        }
        WriteThrough(cast.primary, 200 * kMillisecondUs);
        Impose("power_loss", workers.sole);
        heal_primary();
        ReadAfterTakeover(cast, workers);
      },
      /*keeps_logs_equal=*/true);
}

// The new leader cannot commit its epoch mark, because Raft stores none of its positions. A second
// takeover could still revive an entry that its answer denies.
void Simulation::DelayEpochMark(const Cast& cast) {
  ReadThrough(cast.secondary, kSecondUs);
  DeactivatePlacement(cast, cast.leader);
  if (!WaitForProbe("leader.marks_epoch", cast.follower, kSecondUs)) return;
  Cut(cast.follower, cast.primary);
  if (ListActiveMachines(cast.shard_id, cast.primary) == std::vector{&cast.follower} &&
      ReadThrough(cast.secondary, 200 * kMillisecondUs)) {
    verdict_.ReportViolation("answer before the epoch mark: shard " + cast.shard_id);
  }
}

void Simulation::ReadAfterTakeover(const Cast& cast, const WitnessCast& workers) {
  if (!WaitForProbe("witness.takeover_proposed", workers.former, kTakeoverTimeoutUs)) return;
  RunFor(500 * kMillisecondUs);
  ReadThrough(cast.primary, 2 * kSecondUs);
}

// Requires that the secondary still routes to the old leader.
void Simulation::RequireFencedLeader(const Cast& cast, Machine& successor) {
  RunFor(100 * kMillisecondUs);
  if (ListActiveMachines(cast.shard_id, cast.primary) == std::vector{&successor} &&
      ReadThrough(cast.secondary, 300 * kMillisecondUs)) {
    verdict_.ReportViolation("read from an inactive placement: shard " + cast.shard_id);
  }
}

}  // namespace kintsugi::simulator
