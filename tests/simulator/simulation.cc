#include "simulator/simulation.h"

#include <algorithm>

#include "common/log.h"
#include "common/probe.h"
#include "simulator/file_audit.h"
#include "simulator/simulation_driver.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kRecoveryTimeoutUs = 90 * kSecondUs;
// The operator waits this long for a placement to recover by itself.
constexpr int64_t kOperatorDelayUs = 15 * kSecondUs;
constexpr int64_t kTriggerTimeoutUs = 4 * kSecondUs;
constexpr int64_t kLockReleaseTimeoutUs = 10 * kSecondUs;
constexpr int64_t kLockCheckTimeoutUs = 5 * kSecondUs;
// Longer than any message of an ended fault stays in the network.
constexpr int64_t kQuietPeriodUs = 2 * kSecondUs;
constexpr std::string_view kRepairPhasePrefix = "repair.phase.";

Task<> SendRepairRequest(Session* session, std::string shard_id, std::string node_name,
                         bool waits_for_repair) {
  co_await session->EnsureConnected();
  auto deactivate = session->Query(
      fmt::format("SELECT kintsugi.deactivate_placement({}, '{}')", shard_id, node_name));
  co_await deactivate;
  if (!waits_for_repair) co_return;
  auto repair = session->Query(fmt::format("SELECT kintsugi.repair_placement({})", shard_id));
  co_await repair;
}

Task<> SendCountChange(Session* session, std::string sql) {
  co_await session->EnsureConnected();
  auto change = session->Query(sql);
  co_await change;
}

std::string FormatCountChange(std::string_view table_name, int64_t placement_count) {
  return fmt::format("SELECT kintsugi.set_placement_count('{}', {})", table_name, placement_count);
}

bool MayHaveDamagedPages(const Machine& machine, const std::string& shard_id) {
  return machine.has_flipped_bits || machine.lost_page_shard_ids.contains(std::stoul(shard_id));
}

}  // namespace

Simulation::Simulation(uint64_t seed, std::string_view scenario_name)
    : scenario_name_(scenario_name), scheduler_(Random(seed).DrawBits()) {
  for (const auto& [name, probe] : GetProbes()) {
    counters_[fmt::format("probe/{}", name)] -= probe->hit_count();
  }
}

SimulationReport Simulation::Run() {
  if (SetUp()) {
    TakeBackups();
    cluster_.is_fault_free = true;
    workload_.Start();
    int64_t episode_count = scenario_name_.empty() ? random_.DrawBetween(1, 3) : 1;
    while (episode_count-- > 0 && !is_ended()) RunEpisode();
    if (!is_ended()) RequireAudit();
    if (!is_ended()) RequireEndOfReads();
    if (!is_ended()) AuditWorkerFiles();
    for (const auto& module : workload_.modules()) {
      if (!is_ended()) module->RunDestructiveChecks(counters_.contains("fault/clock_jump"));
    }
  }
  for (const auto& [name, probe] : GetProbes()) {
    counters_[fmt::format("probe/{}", name)] += probe->hit_count();
  }
  counters_["run/seeds"] = 1;
  counters_["run/simulated_seconds"] = scheduler_.now_us() / kSecondUs;
  counters_["run/events"] = scheduler_.event_count();
  counters_["run/ended_by_accepted_loss"] = has_lost_data_ ? 1 : 0;
  const History& history = workload_.history();
  counters_["run/acknowledged_writes"] = history.CountWrites(WriteState::kAcknowledged);
  counters_["run/refused_writes"] = history.CountWrites(WriteState::kRefused);
  counters_["run/undecided_writes"] = history.CountWrites(WriteState::kUndecided);
  return {verdict_.violation(), scheduler_.trace_hash(), counters_};
}

bool Simulation::RunUntil(Function<bool()> condition, int64_t timeout_us) {
  return scheduler_.RunUntil([&] { return verdict_.has_violation() || condition(); }, timeout_us);
}

void Simulation::RunFor(int64_t duration_us) {
  RunUntil([] { return false; }, duration_us);
}

bool Simulation::SetUp() {
  const auto count_live_nodes = [this] {
    return operator_session_.QueryBlocking("SELECT node_name FROM kintsugi.nodes WHERE is_up")
        .rows.size();
  };
  while (!is_ended() && count_live_nodes() < cluster_.machines().size()) {
    if (scheduler_.now_us() > kRecoveryTimeoutUs) verdict_.ReportViolation("no progress: no start");
    RunFor(kSecondUs / 10);
  }
  for (const std::string& sql : workload_.ListSetupStatements()) {
    if (is_ended()) break;
    if (const QueryResult result = operator_session_.QueryBlocking(sql); !result.ok()) {
      verdict_.ReportViolation(
          fmt::format("setup failed: {} {}: {}", result.sqlstate, result.message, sql));
    }
  }
  return !is_ended();
}

void Simulation::TakeBackups() {
  for (Machine* machine : cluster_.machines()) {
    if (machine->backup && random_.DrawPercent(40)) continue;
    machine->backup = machine->disk().CreateBackup(random_);
  }
}

void Simulation::RunEpisode() {
  RunFor(random_.DrawLogarithmic(kSecondUs / 10, 2 * kSecondUs));
  TakeBackups();
  RunFor(random_.DrawLogarithmic(1000, kSecondUs));
  cluster_.is_fault_free = false;
  const int64_t percentile = random_.DrawBetween(1, 100);
  if (!scenario_name_.empty()) {
    for (const Scenario& scenario : GetScenarios()) {
      if (scenario.name == scenario_name_) RunScenario(scenario);
    }
  } else if (percentile > 82) {
    RunScenario(random_.DrawElement(GetScenarios()));
  } else if (percentile <= 8) {
    InjectSingleDiskLoss();
  } else if (percentile <= 12) {
    InjectCoordinatorDeath();
  } else if (percentile <= 27 &&
             cluster_.workers().size() > (cluster_.allows_third_placement ? 3 : 2)) {
    InjectFaultsDuringDrain();
  } else if (percentile <= 39 && cluster_.allows_third_placement) {
    InjectFaultsDuringCountChange();
  } else {
    InjectOverlappingFaults();
  }
  RunUntil([this] { return active_fault_count_ == 0; }, kRecoveryTimeoutUs);
  RequireHealth();
}

void Simulation::InjectOverlappingFaults() {
  may_lose_data_ = true;
  const bool targets_repair = random_.DrawPercent(50);
  if (targets_repair && random_.DrawPercent(50)) {
    RequestRepair();
  } else if (targets_repair) {
    InjectFault(FindFault("crash"), *random_.DrawElement(cluster_.workers()),
                random_.DrawBetween(kSecondUs, 6 * kSecondUs));
  }
  for (int64_t count = random_.DrawBetween(1, 5); count > 0 && !is_ended(); --count) {
    std::string trigger;
    if (targets_repair || random_.DrawPercent(50)) {
      trigger = WaitForTrigger(targets_repair && random_.DrawPercent(70));
    } else {
      RunFor(random_.DrawLogarithmic(1000, 2 * kSecondUs));
    }
    // The node that hit the probe is the most interesting victim.
    Machine* victim = cluster_.FindMachine(scheduler_.current_host());
    if (trigger.empty() || victim == nullptr || random_.DrawPercent(50)) {
      victim = random_.DrawElement(random_.DrawPercent(70) ? cluster_.workers()
                                                           : cluster_.coordinators());
    }
    const Fault& fault = DrawFault(*victim);
    if (!trigger.empty()) ++counters_[fmt::format("trigger/{}/{}", trigger, fault.name)];
    InjectFault(fault, *victim, random_.DrawLogarithmic(kSecondUs / 20, 8 * kSecondUs));
  }
}

// Faults meet moves and handovers, in which a shard has a follower and a target at once.
void Simulation::InjectFaultsDuringDrain() {
  const std::string& name = random_.DrawElement(cluster_.workers())->name();
  RequireSuccess(fmt::format("SELECT kintsugi.drain_worker('{}', wait => false)", name));
  ++counters_["run/drains"];
  InjectOverlappingFaults();
  RunUntil([this] { return active_fault_count_ == 0; }, kRecoveryTimeoutUs);
  RequireSuccess(fmt::format("SELECT kintsugi.undrain_worker('{}')", name));
}

// The group of `lists` gains or loses its third placement, so the run has groups of both kinds.
void Simulation::InjectFaultsDuringCountChange() {
  const int placement_count = random_.DrawPercent(50) ? 2 : 3;
  SetPlacementCount(placement_count == 2 ? 3 : 2, /*includes_all_groups=*/false);
  ++counters_["run/placement_count_changes"];
  repair_requests_.Spawn(
      SendCountChange(&repair_session_, FormatCountChange("lists", placement_count)));
  InjectOverlappingFaults();
}

void Simulation::SetPlacementCount(int placement_count, bool includes_all_groups) {
  RequireSuccess(FormatCountChange("lists", placement_count));
  if (!includes_all_groups) return;
  RequireSuccess(
      fmt::format("SELECT kintsugi.set_placement_count(table_name, {}) FROM kintsugi.tables "
                  "WHERE kind <> 'reference'",
                  placement_count));
}

void Simulation::RequireSuccess(const std::string& sql) {
  const int64_t deadline_us = scheduler_.now_us() + kRecoveryTimeoutUs;
  while (!is_ended() && !operator_session_.QueryBlocking(sql).ok()) {
    if (scheduler_.now_us() > deadline_us) verdict_.ReportViolation("no progress: " + sql);
    RunFor(kSecondUs / 2);
  }
}

// With two active placements, the loss of one machine's data loses nothing.
void Simulation::InjectSingleDiskLoss() {
  RunFor(kQuietPeriodUs);
  RequireHealth();
  Machine& victim = *random_.DrawElement(cluster_.workers());
  const auto& workers = cluster_.workers();
  if (is_ended() || std::any_of(workers.begin(), workers.end(),
                                [](const Machine* worker) { return worker->has_flipped_bits; })) {
    return;
  }
  may_lose_data_ = false;
  InjectFault(
      FindFault(random_.DrawElement<std::string_view>({"empty_disk", "old_disk", "bit_flip"})),
      victim, random_.DrawLogarithmic(kSecondUs / 100, 4 * kSecondUs));
}

// A dead coordinator's locks, in the lock table and on shards, are gone after 10 seconds.
void Simulation::InjectCoordinatorDeath() {
  RunFor(kQuietPeriodUs);
  RequestRepair();
  WaitForTrigger(/*is_repair_phase=*/random_.DrawPercent(50));
  Machine* victim = cluster_.FindMachine(scheduler_.current_host());
  if (victim == nullptr || !victim->is_coordinator()) {
    victim = random_.DrawElement(cluster_.coordinators());
  }
  const Fault& fault =
      FindFault(random_.DrawElement<std::string_view>({"crash", "power_loss", "pause"}));
  ++counters_[fmt::format("fault/{}", fault.name)];
  LOG_INFO("fault begins", "fault", fault.name, "victim", victim->name());
  Callback heal = fault.inject(cluster_, *victim);
  RunFor(kLockReleaseTimeoutUs);
  const auto& coordinators = cluster_.coordinators();
  Session checker(&cluster_, &verdict_, "lock-checker");
  checker.PinCoordinator(coordinators[coordinators[0] == victim ? 1 : 0]);
  const std::string list_locks = fmt::format(
      "SELECT resource FROM kintsugi.locks WHERE owner_node_name = '{}'", victim->name());
  for (const std::string& sql : {list_locks, workload_.GetProbeStatement()}) {
    // Only a conflict with a running client is tried again, and within the same time.
    const int64_t deadline_us = scheduler_.now_us() + kLockCheckTimeoutUs;
    QueryResult result;
    do {
      checker.set_timeout_us(deadline_us - scheduler_.now_us());
      result = checker.QueryBlocking(sql);
    } while (result.sqlstate.starts_with("40") && scheduler_.now_us() < deadline_us);
    if (!result.ok() || !result.rows.empty()) {
      verdict_.ReportViolation(
          fmt::format("lock outlives its coordinator: {}: {}: {}", victim->name(), sql,
                      result.rows.empty() ? result.message : result.rows[0][0]));
    }
  }
  heal();
}

void Simulation::DeactivatePlacement(const Cast& cast, const Machine& worker) {
  repair_requests_.Spawn(SendRepairRequest(&repair_session_, cast.shard_id, worker.name(),
                                           /*waits_for_repair=*/false));
}

void Simulation::RequestRepair() {
  const QueryResult placements = operator_session_.QueryBlocking(
      "SELECT shard_id, node_name FROM kintsugi.placements WHERE state = 'active' ORDER BY 1, 2");
  if (placements.rows.empty() || !repair_requests_.empty()) return;
  const std::vector<std::string>& row = random_.DrawElement(placements.rows);
  repair_requests_.Spawn(
      SendRepairRequest(&repair_session_, row[0], row[1], random_.DrawPercent(50)));
}

std::string Simulation::WaitForTrigger(bool is_repair_phase) {
  struct Trigger {
    std::string_view name;
    const Probe* probe;
    uint64_t old_hit_count;
  };
  std::vector<Trigger> triggers;
  const uint64_t salt = random_.DrawBits();
  for (const auto& [name, probe] : GetProbes()) {
    Random choice(salt, name);
    if (is_repair_phase ? name.starts_with(kRepairPhasePrefix) && choice.DrawPercent(40)
                        : choice.DrawPercent(15)) {
      triggers.push_back({name, probe, probe->hit_count()});
    }
  }
  std::string hit_name;
  RunUntil(
      [&] {
        for (const Trigger& trigger : triggers) {
          if (trigger.probe->hit_count() != trigger.old_hit_count) hit_name = trigger.name;
        }
        return !hit_name.empty() || triggers.empty();
      },
      kTriggerTimeoutUs);
  if (!hit_name.empty()) LOG_INFO("trigger", "probe", hit_name);
  return hit_name;
}

// The promises cover the loss of one worker's data and one coordinator's data at a time.
const Fault& Simulation::DrawFault(const Machine& victim) {
  const auto& peers = victim.is_coordinator() ? cluster_.coordinators() : cluster_.workers();
  const bool may_destroy = std::none_of(peers.begin(), peers.end(), [&](const Machine* peer) {
    return peer != &victim && peer->may_have_lost_data;
  });
  std::vector<const Fault*> choices;
  for (const Fault& fault : GetFaults()) {
    if (may_destroy || !fault.is_destructive) choices.insert(choices.end(), fault.weight, &fault);
  }
  return *random_.DrawElement(choices);
}

void Simulation::InjectFault(const Fault& fault, Machine& victim, int64_t duration_us) {
  scheduler_.SetCurrentHost("simulator");
  LOG_INFO("fault begins", "fault", fault.name, "victim", victim.name());
  ++counters_[fmt::format("fault/{}", fault.name)];
  ++active_fault_count_;
  victim.may_have_lost_data |= fault.is_destructive;
  scheduler_.Schedule(duration_us,
                      [this, &fault, &victim, heal = fault.inject(cluster_, victim)]() mutable {
                        scheduler_.SetCurrentHost("simulator");
                        LOG_INFO("fault ends", "fault", fault.name, "victim", victim.name());
                        --active_fault_count_;
                        heal();
                      });
}

void Simulation::RequireHealth() {
  const int64_t start_time_us = scheduler_.now_us();
  while (!verdict_.has_violation()) {
    const std::string problem = DiagnoseCluster();
    if (problem.empty()) break;
    const int64_t elapsed_us = scheduler_.now_us() - start_time_us;
    if (elapsed_us > kRecoveryTimeoutUs) verdict_.ReportViolation("no progress: " + problem);
    AcceptExplainedLosses();
    if (elapsed_us > kOperatorDelayUs) AcceptFailedRecoveries(elapsed_us > 2 * kOperatorDelayUs);
    RunFor(kSecondUs / 2);
  }
  for (Machine* machine : cluster_.machines()) {
    machine->may_have_lost_data = machine->has_flipped_bits;
  }
}

std::string Simulation::DiagnoseCluster() {
  for (const Machine* machine : cluster_.machines()) {
    if (!machine->is_running()) return machine->name() + " is not running";
  }
  if (!repair_requests_.empty()) return "a repair request has not returned";
  // Each statement must succeed, and only verify_placements may return rows.
  const std::string statements[] = {
      "SELECT node_name FROM kintsugi.nodes WHERE NOT is_up",
      "SELECT shard_id FROM kintsugi.shards WHERE active_placement_count <> placement_count",
      workload_.GetProbeStatement(),
      kVerifyStatement,
      "SELECT shard_id FROM kintsugi.shards WHERE active_placement_count <> placement_count",
      "SELECT shard_id FROM kintsugi.repairs WHERE phase NOT IN ('done', 'abandoned')"};
  for (const std::string& sql : statements) {
    const QueryResult result = operator_session_.QueryBlocking(sql);
    // Only an operator's restore makes those rows readable again.
    if (has_lost_pages_ && result.message.find(" is lost") != std::string::npos) continue;
    if (!result.ok()) return fmt::format("{}: {} {}", sql, result.sqlstate, result.message);
    if (sql == kVerifyStatement) {
      CheckPlacementsMatch(result, &verdict_);
    } else if (!result.rows.empty()) {
      return fmt::format("{}: {}", sql, result.rows[0][0]);
    }
  }
  if (!has_lost_data_) return "";
  // ReplayMonitor cannot tell the shards apart, so this replaces its check after an accepted loss.
  const QueryResult failed = operator_session_.QueryBlocking(
      "SELECT shard_id FROM kintsugi.shards WHERE unavailable_reason LIKE '%cannot apply%'");
  if (!failed.ok()) return "cannot list the failed migrations: " + failed.message;
  for (const std::vector<std::string>& row : failed.rows) {
    if (!workload_.HasAcceptedLoss(row[0])) return "a migration fails on shard " + row[0];
  }
  return "";
}

// A shard must wait for an operator if a fault destroyed its only active placement. The history
// cannot be checked after that, so the clients stop, and the run ends once the cluster is healthy.
void Simulation::AcceptExplainedLosses() {
  const QueryResult distrusted = operator_session_.QueryBlocking(
      "SELECT shard_id, node_name FROM kintsugi.placements WHERE is_distrusted ORDER BY 1");
  for (const std::vector<std::string>& row : distrusted.rows) {
    Machine& machine = *cluster_.FindMachine(row[1]);
    AcceptLoss(row[0], machine, machine.may_have_lost_data || MayHaveDamagedPages(machine, row[0]),
               machine);
  }
  const QueryResult damaged = operator_session_.QueryBlocking(
      "SELECT p.shard_id, p.node_name FROM kintsugi.placements p "
      "JOIN kintsugi.shards s USING (shard_id) WHERE p.state = 'active' "
      "AND s.active_placement_count = 1 AND (SELECT count(*) FROM kintsugi.repairs r "
      "WHERE r.shard_id = p.shard_id AND r.source_node_name = p.node_name "
      "AND r.end_reason LIKE '%: the source is %XX001%') >= 3 ORDER BY 1");
  for (const std::vector<std::string>& row : damaged.rows) {
    ReplaceDamagedPlacement(row[0], *cluster_.FindMachine(row[1]));
  }
  const QueryResult marked = operator_session_.QueryBlocking(
      "SELECT p.shard_id, p.node_name FROM kintsugi.placements p "
      "JOIN kintsugi.shards s USING (shard_id) WHERE s.is_damaged AND p.is_leader ORDER BY 1");
  for (const std::vector<std::string>& row : marked.rows) {
    const Machine& machine = *cluster_.FindMachine(row[1]);
    RecordLoss(row[0], machine, MayHaveDamagedPages(machine, row[0]));
    has_lost_pages_ = true;
  }
}

// As the runbook says: first skip the entries that fail, and then name another worker.
void Simulation::AcceptFailedRecoveries(bool replaces_placement) {
  const QueryResult failed = operator_session_.QueryBlocking(
      "SELECT p.shard_id, p.node_name FROM kintsugi.placements p "
      "JOIN kintsugi.shards s USING (shard_id) WHERE s.active_placement_count = 1 "
      "AND p.unavailable_reason LIKE '%cannot recover%' ORDER BY 1");
  for (const std::vector<std::string>& row : failed.rows) {
    Machine& machine = *cluster_.FindMachine(row[1]);
    if (replaces_placement) {
      ReplaceDamagedPlacement(row[0], machine);
    } else {
      AcceptLoss(row[0], machine, MayHaveDamagedPages(machine, row[0]), machine);
    }
  }
}

void Simulation::ReplaceDamagedPlacement(const std::string& shard_id, Machine& machine) {
  const auto& workers = cluster_.workers();
  // A placement can be replaced only while its worker is down.
  Callback restart = FindFault("shutdown").inject(cluster_, machine);
  RunUntil([&] { return !machine.is_running(); }, kRecoveryTimeoutUs);
  RunFor(kQuietPeriodUs);
  AcceptLoss(shard_id, machine, MayHaveDamagedPages(machine, shard_id),
             *workers[workers[0] == &machine ? 1 : 0]);
  restart();
}

void Simulation::RecordLoss(const std::string& shard_id, const Machine& machine,
                            bool is_explained) {
  if (!may_lose_data_ || !is_explained) {
    verdict_.ReportViolation(
        fmt::format("needless data loss: shard {} on {}", shard_id, machine.name()));
  }
  has_lost_data_ = true;
  workload_.Stop();
  RunUntil([this] { return workload_.is_stopped(); }, kRecoveryTimeoutUs);
  workload_.NoteAcceptedLoss(shard_id);
}

void Simulation::AcceptLoss(const std::string& shard_id, const Machine& machine, bool is_explained,
                            const Machine& successor) {
  RecordLoss(shard_id, machine, is_explained);
  operator_session_.QueryBlocking(
      fmt::format("SELECT kintsugi.accept_data_loss({}, '{}', true)", shard_id, successor.name()));
}

void Simulation::RequireAudit() {
  workload_.Stop();
  RunUntil([this] { return workload_.is_stopped(); }, kRecoveryTimeoutUs);
  RunFor(kQuietPeriodUs);
  const int64_t deadline_us = scheduler_.now_us() + kRecoveryTimeoutUs;
  while (!is_ended() && !workload_.AuditData(operator_session_)) {
    if (scheduler_.now_us() > deadline_us) verdict_.ReportViolation("no progress: the audit fails");
    RequireHealth();
    RunFor(kSecondUs / 2);
  }
  RequireHealth();
}

// A read that stays open retains old pages, and takes one of its shard's few slots.
void Simulation::RequireEndOfReads() {
  const auto count_hits = [this](std::string_view name) {
    return GetProbes().at(name)->hit_count() + counters_[fmt::format("probe/{}", name)];
  };
  const auto count_open_reads = [&] {
    return count_hits("leader.snapshot_read") - count_hits("leader.snapshot_read_ended");
  };
  if (RunUntil([&] { return count_open_reads() == 0; }, kLockReleaseTimeoutUs)) return;
  // A job that began on a slow disk keeps its duration after the fault, and may own one read.
  const auto is_decided = [&] {
    uint64_t slowed_job_count = 0;
    for (Machine* worker : cluster_.workers()) {
      if (worker->is_running()) slowed_job_count += worker->process().CountSlowedJobs();
    }
    return count_open_reads() == 0 || count_open_reads() > slowed_job_count;
  };
  RunUntil(is_decided, kRecoveryTimeoutUs);
  if (count_open_reads() != 0) verdict_.ReportViolation("read outlives its statement");
}

void Simulation::AuditWorkerFiles() {
  for (Machine* worker : cluster_.workers()) {
    if (worker->has_flipped_bits) continue;
    Disk backup = worker->disk().CreateBackup(random_);
    const Status status = AuditShardFiles(backup, worker->config().data_directory + "/shards",
                                          worker->lost_page_shard_ids);
    if (!status.ok()) {
      verdict_.ReportViolation(
          fmt::format("malformed shard file: {}: {}", worker->name(), status.ToString()));
    }
  }
}

std::vector<std::string> ListScenarioNames() {
  std::vector<std::string> names;
  for (const auto& scenario : Simulation::GetScenarios()) names.emplace_back(scenario.name);
  return names;
}

SimulationReport RunSimulation(uint64_t seed, std::string_view scenario_name) {
  return Simulation(seed, scenario_name).Run();
}

}  // namespace kintsugi::simulator
