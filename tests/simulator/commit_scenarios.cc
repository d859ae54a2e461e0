// Scripted episodes that interrupt two-phase commits under load: see scenarios.cc.
#include "simulator/costly_workload.h"
#include "simulator/row_lock_workload.h"
#include "simulator/simulation_driver.h"

namespace kintsugi::simulator {
namespace {

constexpr int kRoundCount = 4;
// For a COMMIT to arrive before its sender loses power.
constexpr int64_t kDeliveryDelayUs = 20 * kMicrosecondsPerMillisecond;

Task<> RunQuery(Session* session, std::string sql) {
  auto query = session->Query(std::move(sql));
  co_await query;
}

}  // namespace

// A coordinator stops as it sends a decision, so the transaction stays prepared across restore
// points.
void Simulation::StallCommitsDuringBackup(const Cast& /*cast*/) {
  workload_.set_suspended(false);
  RunFor(2 * kSecondUs);
  for (Machine* coordinator : cluster_.coordinators()) {
    if (!WaitForProbe("coordinator.two_phase_commit_prepared", *coordinator, kSecondUs)) continue;
    CutInput({coordinator});
    RunFor(kDeliveryDelayUs);
    Impose("power_loss", *coordinator);
    // A snapshot read would resolve the transaction.
    workload_.set_suspended(true);
    RunFor(3 * kSecondUs);
    Heal();
    workload_.set_suspended(false);
    RunFor(kSecondUs);
  }
}

// A leader logs a decision that its follower never gets. It still reaches the participants, and no
// coordinator runs that could end the transaction or the epoch. Then the follower takes over.
void Simulation::LoseUncommittedDecision(const Cast& /*cast*/) {
  workload_.set_suspended(false);
  for (int round = 0; round < kRoundCount && !is_ended(); ++round) {
    RunFor(kSecondUs);
    const std::optional<Cast> cast = FindCast();
    if (!cast ||
        !WaitForProbe("coordinator.two_phase_commit_prepared", cast->secondary, 2 * kSecondUs)) {
      return;
    }
    Cut(cast->leader, cast->follower);
    RunFor(kDeliveryDelayUs);
    for (Machine* coordinator : cluster_.coordinators()) Impose("power_loss", *coordinator);
    RunFor(4 * kSecondUs);
    Impose("power_loss", cast->leader);
    Heal();
    // The network would deliver the decision while the restarted coordinators elect a primary.
    Cut(cast->leader, cast->follower);
    RunFor(2 * kSecondUs);
    Heal();
    RequireHealth();
  }
}

// A client reads its long write at once, while the shard's file may still be committing it.
void Simulation::ReadAfterLongWrites(const Cast& /*cast*/) {
  if (auto* const module = workload_.FindModule<CostlyWorkload>())
    module->ReadOwnLongWrites(operator_session_);
}

// The next holder of a row lock is fast, and the previous holder's coordinator is slow.
void Simulation::ContendForRowLock(const Cast& /*cast*/) {
  auto* const module = workload_.FindModule<RowLockWorkload>();
  if (module == nullptr) return;
  module->StartBurst();
  for (int round = 0; round < kRoundCount; ++round) {
    const std::string& host = random_.DrawElement(cluster_.coordinators())->name();
    cluster_.network().SetExtraDelay(host, random_.DrawLogarithmic(1000, 40'000));
    RunFor(kSecondUs / 2);
    cluster_.network().SetExtraDelay(host, 0);
  }
  module->StopBurst();
  RunUntil([module] { return !module->is_burst_running(); }, 20 * kSecondUs);
}

// A coordinator stops after a decision, and the deciding shard's table is dropped before any
// worker can deliver or ask for that decision.
void Simulation::DropDecidingShard(const Cast& cast) {
  const std::string suffix = std::to_string(scheduler_.now_us());
  Session writer(&cluster_, &verdict_, "script");
  writer.PinCoordinator(&cast.secondary);
  // The shard with the shorter statement decides.
  for (const std::string& sql :
       {fmt::format("CREATE TABLE staged_{0} (key int); CREATE TABLE kept_{0} (note text); "
                    "SELECT create_distributed_table('staged_{0}', 'key', shard_count => 1, "
                    "colocate_with => 'none')",
                    suffix),
        fmt::format("BEGIN; INSERT INTO staged_{0} VALUES (1); INSERT INTO kept_{0} VALUES ('{1}')",
                    suffix, std::string(500, 'x'))}) {
    if (!writer.QueryBlocking(sql).ok()) return;
  }
  TaskScope scope;
  scope.Spawn(RunQuery(&writer, "COMMIT"));
  if (!WaitForProbe("coordinator.two_phase_commit_decided", cast.secondary, kSecondUs)) return;
  IsolateMachine(cast.secondary, {});
  Session dropper(&cluster_, &verdict_, "script");
  dropper.PinCoordinator(&cast.primary);
  dropper.set_timeout_us(10 * kSecondUs);
  // Another client's commit may have hit the probe.
  if (dropper.QueryBlocking("SELECT FROM staged_" + suffix).rows.empty()) return;
  for (Machine* worker : cluster_.workers()) Impose("pause", *worker);
  if (!dropper.QueryBlocking("DROP TABLE staged_" + suffix).ok()) return;
  Impose("power_loss", cast.secondary);
  RunFor(kSecondUs);
  Heal();
  RequireHealth();
  const QueryResult result =
      operator_session_.QueryBlocking(fmt::format("SELECT FROM kept_{} FOR UPDATE", suffix));
  if (result.ok() && result.rows.empty()) {
    verdict_.ReportViolation("lost write: a decided transaction was aborted after DROP TABLE");
  }
}

}  // namespace kintsugi::simulator
