// Scripted episodes in which faults meet the steps of shard splits.

#include <fmt/format.h>

#include "common/probe.h"
#include "simulator/simulation_driver.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kMillisecondUs = kMicrosecondsPerMillisecond;

Task<> SendSplitRequest(Session* session, std::string sql) {
  co_await session->EnsureConnected();
  // Another split may have replaced the shard, or have given its range a single key.
  std::vector<std::string_view> allowed_sqlstates = {sqlstate::kUndefinedObject,
                                                     sqlstate::kFeatureNotSupported,
                                                     sqlstate::kObjectNotInPrerequisiteState};
  auto split = session->QueryAllowingErrors(std::move(sql), std::move(allowed_sqlstates));
  co_await split;
}

std::string FormatSplit(std::string_view shard_id) {
  return fmt::format("SELECT kintsugi.split_shard({})", shard_id);
}

}  // namespace

void Simulation::RequestRandomSplit() {
  const QueryResult shards = operator_session_.QueryBlocking(
      "SELECT shard_id FROM kintsugi.shards WHERE shard_id <> 1 ORDER BY 1");
  if (shards.rows.empty() || !repair_requests_.empty()) return;
  std::string sql = FormatSplit(random_.DrawElement(shards.rows)[0]);
  if (random_.DrawPercent(30)) {
    sql = fmt::format("SELECT isolate_tenant_to_new_shard('lists', '{}', 'CASCADE')",
                      random_.DrawBetween(0, 3));
  } else if (random_.DrawPercent(20)) {
    sql = fmt::format(
        "SELECT alter_distributed_table('lists', shard_count => {}, cascade_to_colocated => true)",
        random_.DrawBetween(2, 10));
  }
  repair_requests_.Spawn(SendSplitRequest(&repair_session_, std::move(sql)));
}

void Simulation::InterruptSplits(const Cast& /*cast*/) {
  workload_.set_suspended(false);
  for (int round = 0; round < 4 && !is_ended(); ++round) {
    RunFor(kSecondUs);
    RequestRandomSplit();
    const Probe* probe = GetProbes().at(random_.DrawElement<std::string_view>(
        {"split.started", "split.import_logged", "split.entries_routed", "split.log_finalized",
         "split.outcome_proposed", "split.completed", "split.request_refused"}));
    const uint64_t hit_count = probe->hit_count();
    const auto has_ended = [&] {
      return probe->hit_count() != hit_count || repair_requests_.empty();
    };
    if (RunUntil(has_ended, 5 * kSecondUs) && random_.DrawPercent(75)) {
      Machine* victim = cluster_.FindMachine(scheduler_.current_host());
      if (victim == nullptr || random_.DrawPercent(50))
        victim = random_.DrawElement(cluster_.machines());
      if (random_.DrawPercent(50)) RunFor(random_.DrawLogarithmic(10, 10 * kMillisecondUs));
      Impose(
          random_.DrawElement<std::string_view>({"crash", "power_loss", "total_power_loss", "pause",
                                                 "partition", "connection_reset", "delay"}),
          *victim);
      RunFor(random_.DrawLogarithmic(kSecondUs / 10, 4 * kSecondUs));
      Heal();
    }
    RequireHealth();
  }
}

bool Simulation::SplitUntilProbe(const Cast& cast, std::string_view probe_name) {
  repair_requests_.Spawn(SendSplitRequest(&repair_session_, FormatSplit(cast.shard_id)));
  return WaitForProbe(probe_name, cast.leader, 3 * kSecondUs);
}

// The split completes, but neither the parent's leader nor the secondary hears of it. A child then
// takes a write from the third coordinator.
void Simulation::HideSplit(const Cast& cast) {
  ReadThrough(cast.secondary, kSecondUs);
  if (!SplitUntilProbe(cast, "split.outcome_proposed")) return;
  for (const Machine* coordinator : cluster_.coordinators()) Cut(*coordinator, cast.secondary);
  Cut(cast.primary, cast.leader);
  RunFor(20 * kMillisecondUs);
  for (const Machine* coordinator : cluster_.coordinators()) {
    if (coordinator != &cast.primary && coordinator != &cast.secondary)
      WriteThrough(*coordinator, 300 * kMillisecondUs);
  }
  ReadThrough(cast.secondary, 300 * kMillisecondUs);
}

// The parent applies writes whose answers are lost, and is split before they are sent again.
void Simulation::LoseAnswersBeforeSplit(const Cast& cast) {
  WriteThrough(cast.secondary, kSecondUs);
  repair_session_.Disconnect();
  repair_session_.PinCoordinator(&cast.primary);
  RunBesideAppends([&] {
    Cut(cast.leader, cast.secondary);
    RunFor(30 * kMillisecondUs);
    SplitUntilProbe(cast, "split.outcome_proposed");
    RunFor(30 * kMillisecondUs);
    cluster_.network().ResetConnections(cast.secondary.name(), 100, cast.leader.name());
    Heal();
  });
  repair_session_.PinCoordinator(nullptr);
}

}  // namespace kintsugi::simulator
