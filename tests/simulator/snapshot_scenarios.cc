// Episodes for the safety rules of snapshots. Most decide races of a few milliseconds, which
// clients without think time reach beside a fault. The others need a script.

#include <algorithm>

#include "simulator/background_client.h"
#include "simulator/simulation_driver.h"
#include "simulator/snapshot_workload.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kMillisecondUs = kMicrosecondsPerMillisecond;

// The plain shard decides, because its statement is shorter.
std::string MakeTransfer(int64_t key) {
  return fmt::format(
      "UPDATE plain_accounts SET value = value - 1000000000; "
      "UPDATE accounts SET value = value + 1000000000 WHERE key = {} AND abs(value) + key > 0",
      key);
}

// The query returns a row if it sees only one half of that transfer.
std::string MakeTransferCheck(int64_t key) {
  return fmt::format(
      "SELECT FROM (SELECT * FROM accounts WHERE key = {} UNION ALL "
      "TABLE plain_accounts) a HAVING abs(sum(value)) > 500000000",
      key);
}

// Adds no row to a query of one shard, but a second step, which makes it take a snapshot.
constexpr const char* kSecondStep =
    " UNION ALL SELECT * FROM reference_counters WHERE key::text = current_setting('TimeZone')";

}  // namespace

void Simulation::RunUnderSnapshotLoad(Callback inject_faults) {
  auto* const module = workload_.FindModule<SnapshotWorkload>();
  if (module == nullptr) return;
  module->StartBurst();
  RunFor(random_.DrawBetween(20, 100) * kMillisecondUs);
  inject_faults();
  Heal();
  RunFor(50 * kMillisecondUs);
  module->StopBurst();
  RunUntil([module] { return !module->is_burst_running(); }, 20 * kSecondUs);
}

// The messages of one statement reach its shards at very different times.
void Simulation::DelaySnapshotReads(const Cast&) {
  RunUnderSnapshotLoad([this] {
    for (int round = 0; round < 4; ++round) {
      const std::string& host = random_.DrawElement(cluster_.machines())->name();
      cluster_.network().SetExtraDelay(host, random_.DrawLogarithmic(1, 40) * kMillisecondUs);
      RunFor(150 * kMillisecondUs);
      cluster_.network().SetExtraDelay(host, 0);
    }
  });
}

// A coordinator with a valid lease, or a worker, serves statements with old metadata.
void Simulation::DelayMetadata(const Cast& cast) {
  RunUnderSnapshotLoad([&] {
    const Machine& victim = random_.DrawPercent(50) ? cast.secondary : cast.leader;
    Cut(cast.primary, victim);
    RunFor(random_.DrawBetween(100, 600) * kMillisecondUs);
  });
}

// The leadership moves while snapshots are open. The old leader may still answer one coordinator.
void Simulation::FailOverDuringSnapshots(const Cast& cast) {
  RunUnderSnapshotLoad([&] {
    const int64_t variant = random_.DrawBetween(0, 3);
    if (variant == 0) {
      Impose("crash", cast.leader);
    } else if (variant == 1) {
      DeactivatePlacement(cast, cast.leader);
    } else {
      if (variant == 2) CutInput({&cast.leader, &cast.secondary});
      Cut(cast.primary, cast.leader);
      Cut(cast.primary, cast.secondary);
      DeactivatePlacement(cast, cast.leader);
    }
    RunFor(random_.DrawBetween(100, 800) * kMillisecondUs);
  });
}

// The workers do not hear that a cascade is about to commit. A snapshot precedes that announcement,
// and its reads follow the commit.
void Simulation::HideCascadeCommit(const Cast& cast) {
  if (workload_.FindModule<SnapshotWorkload>() == nullptr) return;
  BackgroundClient writer(&cluster_, &verdict_, cast.secondary);
  const Machine& third = FindThirdCoordinator(cluster_, cast);
  BackgroundClient reader(&cluster_, &verdict_, third);
  BackgroundClient shard_reader(&cluster_, &verdict_, third);
  const int64_t tariff_id = scheduler_.now_us();
  for (const std::string& sql :
       {fmt::format("INSERT INTO tariffs VALUES ({})", tariff_id),
        fmt::format("INSERT INTO charges VALUES (100, 0, {})", tariff_id)}) {
    if (!operator_session_.QueryBlocking(sql).ok()) return;
  }
  // Only a delete announces its reference rows before it commits on shards.
  writer.StartQuery(fmt::format("{} WHERE tariff_id = {}",
                                random_.DrawPercent(50)
                                    ? "DELETE FROM tariffs"
                                    : "UPDATE tariffs SET tariff_id = tariff_id + 2",
                                tariff_id));
  if (!WaitForProbe("reference.keys_retiring", cast.secondary, 2 * kSecondUs)) return;
  const auto heal_writer = CutLinks(cast.secondary, cluster_.workers());
  reader.StartQuery(fmt::format("SELECT FROM tariffs WHERE tariff_id = {0} AND NOT EXISTS "
                                "(SELECT FROM charges WHERE tariff_id = {0})",
                                tariff_id),
                    "cascade is partly visible");
  if (!WaitForProbe("coordinator.snapshot_opened", third, kSecondUs)) return;
  const auto heal_reader = CutLinks(third, cluster_.workers());
  // This would be one request without a snapshot, were no cascade pending.
  shard_reader.StartQuery(
      fmt::format(
          "SELECT FROM accounts a JOIN tariffs t ON t.tariff_id = {} WHERE a.key = 100 AND NOT "
          "EXISTS (SELECT FROM charges c WHERE c.key = a.key AND c.tariff_id = t.tariff_id)",
          tariff_id),
      "cascade is partly visible");
  heal_writer();
  if (!WaitForProbe("reference.cascade_executed", cast.secondary, 2 * kSecondUs)) return;
  CutLinks(cast.primary, cluster_.workers());
  if (!WaitForProbe("reference.cascade_decided", cast.secondary, kSecondUs)) return;
  heal_reader();
  RunFor(300 * kMillisecondUs);
  Heal();
  if (!RunUntil([&] { return writer.has_succeeded(); }, 2 * kSecondUs)) return;
  RunFor(kSecondUs);

  // The next cascade's driver loses its session while it waits for a shard lock. When the lock is
  // released, its writes race with the resolver that drops the operation's table.
  Session holder(&cluster_, &verdict_, "script");
  holder.PinCoordinator(&cast.primary);
  for (const std::string& sql :
       {fmt::format("INSERT INTO tariffs VALUES ({})", tariff_id + 1),
        fmt::format("INSERT INTO charges VALUES (100, 0, {})", tariff_id + 1),
        std::string("BEGIN; SELECT FROM accounts WHERE key = 100 FOR UPDATE")}) {
    if (!holder.QueryBlocking(sql).ok()) return;
  }
  writer.StartQuery(fmt::format("DELETE FROM tariffs WHERE tariff_id = {}", tariff_id + 1));
  if (!WaitForProbe("reference.keys_retiring", cast.secondary, 2 * kSecondUs)) return;
  IsolateMachine(cast.secondary, {});
  const Probe& takeover = *GetProbes().at("schema.job_resolved");
  const uint64_t hit_count = takeover.hit_count();
  if (!RunUntil([&] { return takeover.hit_count() != hit_count; }, 10 * kSecondUs)) return;
  Heal();
  RunFor(2 * kSecondUs);
  holder.Disconnect();
  // A shard drops the table when it gets a request with the new schema version.
  for (int count = 0; count < 100; ++count) {
    if (!operator_session_.QueryBlocking("SELECT FROM charges WHERE key = 100").ok()) break;
  }
}

// A deposed participant asks for the decision after its successor has committed, and the deciding
// shard has forgotten it. Its follower confirmed the read before the takeover.
void Simulation::ForgetDecisionDuringRead(const Cast& cast) {
  const std::optional<TransferWorkers> workers = FindTransferWorkers(cast);
  if (!workers) return;
  const Machine& third = FindThirdCoordinator(cluster_, cast);
  BackgroundClient writer(&cluster_, &verdict_, third);
  BackgroundClient reader(&cluster_, &verdict_, cast.secondary);
  writer.StartQuery(MakeTransfer(workers->key));
  if (!WaitForProbe("coordinator.two_phase_commit_decided", third, kSecondUs)) return;
  Cut(third, workers->leader);
  cluster_.network().CutLink(workers->leader.name(), workers->decider.name());
  reader.StartQuery(MakeTransferCheck(workers->key), "total is not conserved");
  // The participant first asks the primary where the deciding shard is.
  RunFor(40 * kMillisecondUs);
  IsolateMachine(workers->leader, {&cast.secondary, &workers->decider});
  Cut(cast.primary, cast.secondary);
  RunUntil([&] { return writer.is_finished(); }, 2 * kSecondUs);
  RunFor(150 * kMillisecondUs);  // The coordinator delays FORGET by up to 100 ms.
  cluster_.network().HealLink(workers->leader.name(), workers->decider.name());
  RunUntil([&] { return reader.is_finished(); }, 2 * kSecondUs);
}

// A snapshot's timestamp is above the deciding shard's clock. A prepared participant learns that
// there is no decision yet, and then the COMMIT reaches the deciding shard before the read does.
void Simulation::DecideBetweenReads(const Cast& cast) {
  workload_.set_suspended(true);
  const std::optional<TransferWorkers> workers = FindTransferWorkers(cast);
  if (!workers) return;
  const Machine& third = FindThirdCoordinator(cluster_, cast);
  BackgroundClient writer(&cluster_, &verdict_, third);
  BackgroundClient reader(&cluster_, &verdict_, cast.secondary);
  BackgroundClient metadata_writer(&cluster_, &verdict_, cast.primary);
  writer.StartQuery(MakeTransfer(workers->key));
  if (!WaitForProbe("coordinator.two_phase_commit_prepared", third, kSecondUs)) return;
  const auto heal_writer = CutLinks(third, {&workers->decider});
  const auto heal_metadata = CutLinks(cast.primary, {&cast.secondary});
  Cut(cast.primary, workers->decider);
  metadata_writer.StartQuery("SELECT FROM pg_advisory_xact_lock(-1) HAVING count(*) = 0");
  RunUntil([&] { return metadata_writer.is_finished(); }, 50 * kMillisecondUs);
  RunFor(30 * kMillisecondUs);
  reader.StartQuery(MakeTransferCheck(workers->key), "total is not conserved");
  if (!WaitForProbe("coordinator.snapshot_opened", cast.secondary, kSecondUs)) return;
  Cut(cast.secondary, workers->decider);
  heal_metadata();
  RunFor(300 * kMillisecondUs);
  heal_writer();
  WaitForProbe("coordinator.two_phase_commit_decided", third, kSecondUs);
  Heal();
  RunUntil([&] { return reader.is_finished(); }, 2 * kSecondUs);
}

// A deposed leader gets COMMIT_PREPARED. A later snapshot opens only its successor, whose clock
// is below the commit's timestamp.
void Simulation::CommitOnDeposedLeader(const Cast& cast) {
  const std::optional<TransferWorkers> workers = FindTransferWorkers(cast);
  if (!workers) return;
  const Machine& third = FindThirdCoordinator(cluster_, cast);
  BackgroundClient writer(&cluster_, &verdict_, cast.secondary);
  BackgroundClient reader(&cluster_, &verdict_, third);
  BackgroundClient failover_trigger(&cluster_, &verdict_, third);
  BackgroundClient decider_reader(&cluster_, &verdict_, cast.primary);
  writer.StartQuery(MakeTransfer(workers->key));
  if (!WaitForProbe("coordinator.two_phase_commit_prepared", cast.secondary, kSecondUs)) return;
  Network& network = cluster_.network();
  network.CutLink(cast.secondary.name(), workers->decider.name());
  IsolateMachine(workers->leader, {&cast.secondary});
  Cut(cast.primary, cast.secondary);
  failover_trigger.StartQuery(
      fmt::format("SELECT FROM counters WHERE key = {} AND value < 0", workers->key));
  RunFor(500 * kMillisecondUs);
  network.HealLink(cast.secondary.name(), workers->decider.name());
  // Each of these snapshots advances the deciding shard's clock.
  for (int count = 0; count < 200 && !writer.is_finished() && !is_ended(); ++count) {
    decider_reader.StartQuery(std::string("SELECT * FROM plain_accounts WHERE key < 0") +
                              kSecondStep);
    if (!RunUntil([&] { return decider_reader.is_finished(); }, kSecondUs)) break;
    RunFor(2 * kMillisecondUs);
  }
  if (writer.has_succeeded()) {
    reader.StartQuery(fmt::format("SELECT * FROM accounts WHERE key = {} AND value < 500000000{}",
                                  workers->key, kSecondStep),
                      "stale read");
  }
  RunUntil([&] { return reader.is_finished(); }, 2 * kSecondUs);
}

std::optional<Simulation::TransferWorkers> Simulation::FindTransferWorkers(const Cast& cast) {
  if (workload_.FindModule<SnapshotWorkload>() == nullptr) return std::nullopt;
  // The scripts recognize their transfer by its size.
  const QueryResult reset = operator_session_.QueryBlocking(
      "UPDATE accounts SET value = 0; UPDATE plain_accounts SET value = 0");
  if (!reset.ok()) return std::nullopt;
  RunFor(100 * kMillisecondUs);
  const std::vector<Machine*> plain = ListActiveMachines("1", cast.primary);
  for (int64_t key = 100; key < 108 && !plain.empty(); ++key) {
    const QueryResult shard = operator_session_.QueryBlocking(
        fmt::format("SELECT get_shard_id_for_distribution_column('accounts', '{}')", key));
    if (!shard.ok()) break;
    const std::vector<Machine*> prepared = ListActiveMachines(shard.rows[0][0], cast.primary);
    if (prepared.size() == 2 && std::ranges::count(prepared, plain[0]) == 0) {
      return TransferWorkers{key, *prepared[0], *prepared[1], *plain[0]};
    }
  }
  return std::nullopt;
}

std::function<void()> Simulation::CutLinks(const Machine& sender, std::vector<Machine*> receivers) {
  Network& network = cluster_.network();
  for (const Machine* receiver : receivers) network.CutLink(sender.name(), receiver->name());
  const auto heal = [&network, &sender,
                     remaining = std::make_shared<std::vector<Machine*>>(std::move(receivers))] {
    for (const Machine* receiver : std::exchange(*remaining, {}))
      network.HealLink(sender.name(), receiver->name());
  };
  remedies_.emplace_back(heal);
  return heal;
}

void Simulation::IsolateMachine(const Machine& machine,
                                const std::vector<const Machine*>& exceptions) {
  for (const Machine* other : cluster_.machines()) {
    if (other == &machine || std::ranges::count(exceptions, other) != 0) continue;
    Cut(machine, *other);
    Cut(*other, machine);
  }
}

}  // namespace kintsugi::simulator
