// A scripted episode in which faults meet the steps of migrations that also write rows, and then
// another session writes between a migration's statements.

#include <fmt/format.h>

#include "common/probe.h"
#include "simulator/simulation_driver.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kScriptTimeoutUs = 30 * kSecondUs;

Task<bool> RunStatement(Session* session, std::string sql, std::string_view allowed_sqlstate = "") {
  const std::vector<std::string_view> allowed_sqlstates = {allowed_sqlstate};
  auto query = session->QueryAllowingErrors(std::move(sql), allowed_sqlstates);
  const QueryResult result = co_await query;
  co_return result.ok();
}

// The ALTER TABLE validates without a lock, and the migration's write stages the constraint. So
// only COMMIT can find the NULL that `writer` has stored in between.
Task<> WriteBeforeStaging(Session* migrator, Session* writer, std::string table, Verdict* verdict) {
  auto change = RunStatement(migrator, "BEGIN; ALTER TABLE " + table + " ALTER value SET NOT NULL");
  if (!co_await change) co_return;
  auto write = RunStatement(writer, "INSERT INTO " + table + " VALUES (1, NULL)");
  if (!co_await write) co_return;
  auto commit = RunStatement(migrator, "INSERT INTO " + table + " VALUES (2, 1); COMMIT",
                             sqlstate::kNotNullViolation);
  if (co_await commit) verdict->ReportViolation("violated constraint: NOT NULL of " + table);
}

// The read of the parent also stages `table`, without its check. No statement of the migration uses
// `table`, so only staging locks it. The migration never commits.
Task<> WriteAfterStaging(Session* migrator, Session* writer, std::string table, Verdict* verdict) {
  const std::string sql = fmt::format(
      "BEGIN; ALTER TABLE {0} DROP CONSTRAINT positive; ALTER TABLE {0}_parents ADD note text;"
      "SELECT note FROM {0}_parents",
      table);
  auto change = RunStatement(migrator, sql);
  if (!co_await change) co_return;
  writer->set_timeout_us(kSecondUs);
  auto write = RunStatement(writer, "UPDATE " + table + " SET value = 0 WHERE key = 0",
                            sqlstate::kCheckViolation);
  if (co_await write) verdict->ReportViolation("violated constraint: positive of " + table);
}

// Runs each script on new tables and in new sessions. Their end rolls back an open migration.
Task<> WriteDuringMigrations(Cluster* cluster, Verdict* verdict) {
  for (const auto script : {WriteBeforeStaging, WriteAfterStaging}) {
    Session migrator(cluster, verdict, "migrator");
    Session writer(cluster, verdict, "writer");
    co_await migrator.EnsureConnected();
    co_await writer.EnsureConnected();
    const std::string table = fmt::format("altered_{}", cluster->scheduler().now_us());
    const std::string sql = fmt::format(
        "CREATE TABLE {0}_parents (key int PRIMARY KEY);"
        "CREATE TABLE {0} (key int PRIMARY KEY, value int CONSTRAINT positive CHECK (value > 0), "
        "parent_key int REFERENCES {0}_parents); INSERT INTO {0} VALUES (0, 1)",
        table);
    auto creation = RunStatement(&migrator, sql);
    if (!co_await creation) co_return;
    auto run = script(&migrator, &writer, table, verdict);
    co_await run;
  }
}

}  // namespace

void Simulation::InterruptFences(const Cast& /*cast*/) {
  ImposeFaultsAtProbe(random_.DrawElement<std::string>({"schema.staged", "reference.keys_retiring",
                                                        "reference.cascade_executed",
                                                        "coordinator.two_phase_commit_prepared"}));
}

void Simulation::InterruptMigrations(const Cast& /*cast*/) {
  workload_.set_suspended(false);
  for (int round = 0; round < 3 && !is_ended(); ++round) {
    const bool reaches_commit = random_.DrawPercent(75);
    const Probe* probe =
        GetProbes().at(reaches_commit ? "schema.commit_announced" : "schema.tables_staged");
    const uint64_t hit_count = probe->hit_count();
    if (!RunUntil([&] { return probe->hit_count() != hit_count; }, 5 * kSecondUs)) break;
    Machine& coordinator = *cluster_.FindMachine(scheduler_.current_host());
    if (reaches_commit && random_.DrawPercent(80)) {
      WaitForProbe(random_.DrawElement<std::string_view>({"coordinator.two_phase_commit_prepared",
                                                          "coordinator.two_phase_commit_decided",
                                                          "schema.commit_decided"}),
                   coordinator, kSecondUs);
    }
    const std::vector<std::string_view> faults = {"crash", "power_loss", "pause", "partition"};
    if (random_.DrawPercent(85)) Impose(random_.DrawElement(faults), coordinator);
    Machine& worker = *random_.DrawElement(cluster_.workers());
    if (random_.DrawPercent(30)) {
      Impose(random_.DrawElement(faults), worker);
    } else {
      // A prepared participant is then unable to ask for the decision.
      for (const Machine* other : cluster_.workers()) {
        if (other != &worker) Cut(worker, *other);
      }
    }
    RunFor(random_.DrawPercent(25) ? random_.DrawBetween(0, 2 * kSecondUs) : 8 * kSecondUs);
    Heal();
    RequireHealth();
  }
  if (is_ended()) return;
  workload_.set_suspended(true);
  TaskScope scope;
  scope.Spawn(WriteDuringMigrations(&cluster_, &verdict_));
  RunUntil([&] { return scope.empty(); }, kScriptTimeoutUs);
}

}  // namespace kintsugi::simulator
