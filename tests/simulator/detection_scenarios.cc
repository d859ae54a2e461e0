// Scripted episodes with silent and slow nodes. When one is run by name, the cluster has six
// workers in three racks and no earlier fault, and the episode also checks the failure detector's
// decisions.

#include "common/log.h"
#include "common/probe.h"
#include "simulator/simulation_driver.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kMillisecondUs = kMicrosecondsPerMillisecond;
constexpr int64_t kSettlingTimeUs = 2 * kSecondUs;
constexpr int64_t kStallFailoverTimeoutUs = 7 * kSecondUs;

// Counts the hits of a probe since its construction.
class HitCounter {
 public:
  explicit HitCounter(std::string_view name) : probe_(*GetProbes().at(name)) {}
  uint64_t GetCount() const { return probe_.hit_count() - initial_count_; }

 private:
  const Probe& probe_;
  const uint64_t initial_count_ = probe_.hit_count();
};

}  // namespace

void Simulation::RequireDetection(bool condition, std::string_view violation) {
  if (!condition && !scenario_name_.empty()) {
    verdict_.ReportViolation(fmt::format("failure detection: {}", violation));
  }
}

bool Simulation::HasActivePlacement(const Machine& worker, const Machine& coordinator,
                                    std::string_view condition_sql) {
  Session session(&cluster_, &verdict_, "observer");
  session.PinCoordinator(&coordinator);
  const QueryResult result = session.QueryBlocking(fmt::format(
      "SELECT 1 FROM kintsugi.placements WHERE state = 'active' AND node_name = '{}' AND {}",
      worker.name(), condition_sql));
  return !result.ok() || !result.rows.empty();
}

void Simulation::SlowDownMachine(Machine& victim) {
  const std::vector<std::string_view> conditions = {"delay", "packet_loss", "input_cut",
                                                    "slow_disk"};
  const std::string_view condition = random_.DrawElement(conditions);
  LOG_INFO("machine becomes slow", "victim", victim.name(), "condition", condition);
  if (condition == "delay") {
    cluster_.network().SetExtraDelay(victim.name(), 150 * kMillisecondUs);
    remedies_.emplace_back([&] { cluster_.network().SetExtraDelay(victim.name(), 0); });
  } else if (condition == "slow_disk") {
    victim.process().set_disk_slowdown(2000);
    remedies_.emplace_back(victim.BeginProcessFault());
    remedies_.emplace_back([&] { victim.process().set_disk_slowdown(1); });
  } else if (condition == "input_cut") {
    CutInput({&victim});
  } else {
    Impose(condition, victim);
  }
}

void Simulation::DetectSilentRack(const Cast& cast) {
  RunFor(kSettlingTimeUs);
  if (random_.DrawPercent(50)) Impose("power_loss", cast.primary);
  for (Machine* worker : cluster_.workers()) {
    if (worker->config().rack == cast.leader.config().rack) Impose("pause", *worker);
  }
  RunFor(200 * kMillisecondUs);
  RequireDetection(!HasActivePlacement(cast.leader, cast.secondary),
                   "a silent rack has an active placement after 200 ms");
}

// Two racks of three zones. The zone has two of the five voters, usually with the primary.
void Simulation::DetectSilentZone(const Cast& cast) {
  const std::string zone = (random_.DrawPercent(70) ? cast.primary : cast.leader).config().zone;
  if (zone.empty() || RequireVoters([](const Machine&) { return true; }).empty()) return;
  RunFor(kSettlingTimeUs);
  const Machine& survivor = cast.primary.config().zone == zone ? cast.secondary : cast.primary;
  for (Machine* machine : cluster_.machines()) {
    if (machine->config().zone == zone) Impose("pause", *machine);
  }
  RunFor(200 * kMillisecondUs);
  for (const Machine* worker : cluster_.workers()) {
    RequireDetection(worker->config().zone != zone || !HasActivePlacement(*worker, survivor),
                     "a silent zone has an active placement after 200 ms");
  }
}

void Simulation::DetectSlowWorker(const Cast& cast) {
  std::string is_follower_or_idle_sql = "NOT is_leader";
  if (!scenario_name_.empty()) {
    // Every worker leads some of these shards, and their only transaction has ended.
    RequireSuccess(
        "DROP TABLE IF EXISTS idle_rows; CREATE TABLE idle_rows (key bigint); "
        "SELECT create_distributed_table('idle_rows', 'key', shard_count => 12)");
    RequireSuccess("INSERT INTO idle_rows SELECT n FROM generate_series(1, 100) n");
    is_follower_or_idle_sql =
        "(NOT is_leader OR shard_id IN (SELECT shard_id FROM kintsugi.shards WHERE colocation_id "
        "IN (SELECT colocation_id FROM kintsugi.shards GROUP BY 1 HAVING count(*) = 12)))";
  }
  RunFor(kSettlingTimeUs);
  const HitCounter deferrals("placement.defers_takeover");
  Machine& victim = random_.DrawPercent(50) ? cast.leader : cast.follower;
  SlowDownMachine(victim);
  // A slow disk shows only in a log sync. So this is no append, which may draw a long condition:
  // the simulated disk slows that job too, for up to 40 s before the write is logged.
  Session writer(&cluster_, &verdict_, "script");
  writer.PinCoordinator(&cast.primary);
  writer.set_timeout_us(kSecondUs);
  writer.QueryBlocking("UPDATE lists SET touched_at = now() WHERE key = 0");
  RunFor(kSecondUs);
  // A leader with an open transaction stays until the suspicion is confirmed, after 3 s.
  const int deferred_check_count = deferrals.GetCount() == 0 ? 0 : 10;
  for (int check_count = 0; check_count < deferred_check_count; ++check_count) {
    RequireDetection(!HasActivePlacement(victim, cast.primary, is_follower_or_idle_sql),
                     "a slow worker has an active follower, or leads a shard without transactions");
    RunFor(250 * kMillisecondUs);
  }
  for (int check_count = 0; check_count < 10; ++check_count) {
    RequireDetection(!HasActivePlacement(victim, cast.primary),
                     "a slow worker has an active placement");
    RunFor(400 * kMillisecondUs);
  }
  WriteThrough(cast.primary, kSecondUs);
}

void Simulation::DetectSlowPrimary(const Cast& cast) {
  RunFor(kSettlingTimeUs);
  SlowDownMachine(cast.primary);
  const auto has_successor = [&] {
    return std::ranges::any_of(cluster_.coordinators(), [&](Machine* machine) {
      return machine != &cast.primary && machine->is_running() &&
             machine->process().loop().metrics().GetValue("kintsugi_is_primary") == 1;
    });
  };
  RequireDetection(RunUntil(has_successor, 2 * kSecondUs), "a slow primary keeps its role");
}

// One link fails briefly, and then the whole cluster pauses.
void Simulation::DetectNoFailure(const Cast& cast) {
  RunFor(kSettlingTimeUs);
  const HitCounter suspicions("health.worker_suspected");
  Cut(cast.leader, cast.follower);
  RunFor(150 * kMillisecondUs);
  Heal();
  RunFor(kSettlingTimeUs);
  for (Machine* machine : cluster_.machines()) Impose("pause", *machine);
  RunFor(200 * kMillisecondUs);
  Heal();
  RunFor(kSecondUs);
  RequireDetection(suspicions.GetCount() == 0, "a healthy worker is suspected");
}

// The first pause costs less than any budget. The others may deactivate the worker, which then
// rejoins.
void Simulation::DetectShortPauses(const Cast& cast) {
  for (const int64_t duration_ms : {100, 170, 270}) {
    RunFor(5 * kSecondUs);
    const HitCounter deactivations("health.worker_deactivated");
    Impose("pause", cast.leader);
    RunFor(duration_ms * kMillisecondUs);
    Heal();
    RunFor(kSecondUs);
    RequireDetection(duration_ms > 100 || deactivations.GetCount() == 0,
                     "a short pause deactivates a worker");
    RequireDetection(!cast.primary.is_running() || cast.primary.process().loop().metrics().GetValue(
                                                       "kintsugi_workers_suspected") == 0,
                     "a suspicion outlasts a short pause by a second");
  }
}

void Simulation::DetectGeneralSlowness(const Cast& cast) {
  RunFor(kSettlingTimeUs);
  for (Machine* worker : cluster_.workers()) Impose("packet_loss", *worker);
  const auto is_over_limit = [&] {
    return cast.primary.is_running() &&
           cast.primary.process().loop().metrics().GetValue("kintsugi_workers_suspected") > 2;
  };
  RequireDetection(!RunUntil(is_over_limit, 2 * kSecondUs), "more than one rack is suspected");
}

// The leader answers its peers, but has no working log, no primary or no coordinator.
void Simulation::DetectStalledLeader(const Cast& cast) {
  RunFor(kSettlingTimeUs);
  const auto condition = random_.DrawElement<std::string_view>({"hung_log", "primary", "all"});
  LOG_INFO("leader stalls", "victim", cast.leader.name(), "condition", condition);
  if (condition == "hung_log" && cast.leader.is_running()) {
    cast.leader.process().set_is_log_hung(true);
    remedies_.emplace_back(cast.leader.BeginProcessFault());
    remedies_.emplace_back([&leader = cast.leader] {
      if (leader.is_running()) leader.process().set_is_log_hung(false);
    });
  }
  for (const Machine* coordinator : cluster_.coordinators()) {
    if (condition != "all" && (condition != "primary" || coordinator != &cast.primary)) continue;
    Cut(cast.leader, *coordinator);
    Cut(*coordinator, cast.leader);
  }
  const int64_t deadline_us = scheduler_.now_us() + kStallFailoverTimeoutUs;
  while (scheduler_.now_us() < deadline_us && !is_ended()) {
    WriteThrough(cast.secondary, 500 * kMillisecondUs);
    ReadThrough(cast.secondary, 500 * kMillisecondUs);
    RunFor(200 * kMillisecondUs);
  }
  const std::vector<Machine*> machines = ListActiveMachines(cast.shard_id, cast.primary);
  RequireDetection(!machines.empty() && machines.front() != &cast.leader,
                   "a stalled leader keeps its role");
}

void Simulation::DetectIsolatedPrimary(const Cast& cast) {
  RunFor(kSettlingTimeUs);
  const HitCounter takeovers("placement.replaces_unreachable_leader");
  for (const Machine* worker : cluster_.workers()) {
    if (worker == &cast.follower && cluster_.workers().size() > 2) continue;
    Cut(*worker, cast.primary);
    Cut(cast.primary, *worker);
  }
  RunFor(kStallFailoverTimeoutUs);
  RequireDetection(cast.primary.is_running() &&
                       cast.primary.process().loop().metrics().GetValue("kintsugi_is_primary") == 0,
                   "a primary that most workers cannot reach keeps its role");
  RequireDetection(takeovers.GetCount() == 0,
                   "a worker that reaches the primary removes the others");
}

}  // namespace kintsugi::simulator
