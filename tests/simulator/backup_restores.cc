// The restores at the end of a run that has backups.
#include <algorithm>

#include "backup/metadata_history.h"
#include "backup/verification.h"
#include "common/log.h"
#include "common/probe.h"
#include "simulator/backup_workload.h"
#include "simulator/migration_workload.h"

namespace kintsugi::simulator {
namespace {

constexpr int64_t kSecondUs = kMicrosecondsPerSecond;
constexpr int64_t kProgressTimeoutUs = 90 * kSecondUs;
constexpr int kTimedRestoreCount = 3;
constexpr int64_t kUnreachedLogSizeBytes = 1 << 30;

}  // namespace

void BackupWorkload::RunDestructiveChecks(bool has_clock_jumps) {
  // A shard's image may be unreadable until the scrub has found the damage.
  if (std::ranges::any_of(context_.cluster->workers(), &Machine::has_flipped_bits)) return;
  RequireSuccess("SELECT kintsugi.wait_for_backup()");
  const Tables expected = DumpTables();
  if (context_.verdict->has_violation()) return;
  CheckRestoredWrites(expected, INT64_MAX, INT64_MAX);
  const bool restores_shards = random_.DrawPercent(30);
  if (restores_shards) {
    RestoreShards();
    RequireTables(expected, "shards");
    RequireSuccess("SELECT kintsugi.wait_for_backup()");
  }
  const bool has_gaps = GetProbes().at("backup.chain_broken")->hit_count() != initial_gap_count_;
  // Only a worker's fault, or the limit of the log, can take entries that are not archived yet.
  if (has_gaps && !context_.cluster->HasWorkerHadFaultSince(0) &&
      context_.cluster->workers()[0]->config().log_retention_bytes >= kUnreachedLogSizeBytes) {
    context_.verdict->ReportViolation("needless gap in the backup");
  }
  for (const Machine* machine : context_.cluster->machines())
    has_had_faults_ |= machine->HasHadFaultSince(0);
  RestoreCluster("NULL");
  RequireTables(expected, "cluster");
  for (const int64_t time_us : requested_times_us_) {
    RestoreToTime(kStartWallTimeUs + time_us, has_clock_jumps, has_gaps);
  }
  for (int count = 0; count < kTimedRestoreCount && !context_.verdict->has_violation(); ++count) {
    RestoreToTime(std::nullopt, has_clock_jumps, has_gaps);
  }
}

BackupWorkload::Rows BackupWorkload::RequireSuccess(const std::string& sql, bool expects_no_rows) {
  const int64_t deadline_us = scheduler_.now_us() + kProgressTimeoutUs;
  while (!context_.verdict->has_violation()) {
    QueryResult result = operator_session_.QueryBlocking(sql);
    if (result.ok() && (!expects_no_rows || result.rows.empty())) return std::move(result.rows);
    if (scheduler_.now_us() > deadline_us) {
      context_.verdict->ReportViolation(fmt::format("no progress: {}: {}", sql, result.message));
    }
    scheduler_.RunUntil([] { return false; }, kSecondUs / 4);
  }
  return {};
}

BackupWorkload::Tables BackupWorkload::DumpTables() {
  Tables tables;
  for (const auto& row :
       RequireSuccess("SELECT relname FROM pg_class WHERE relkind = 'r' AND oid >= 16384")) {
    std::ranges::sort(tables[row[0]] = RequireSuccess("SELECT * FROM " + row[0]));
  }
  return tables;
}

void BackupWorkload::RequireTables(const Tables& expected, std::string_view description) {
  if (DumpTables() == expected) return;
  context_.verdict->ReportViolation(fmt::format("wrong restore: rows of the {}", description));
}

void BackupWorkload::ReplaceMachines(const std::vector<Machine*>& machines) {
  const size_t founder_count = context_.cluster->coordinators()[0]->config().coordinators.size();
  for (Machine* machine : machines) {
    // A coordinator that joined later cannot found a cluster.
    if (machine->config().coordinators.size() != founder_count) machine->HoldDown();
    machine->ReplaceDisk(Disk());
    machine->Crash(/*is_power_loss=*/false);
  }
  scheduler_.RunUntil([] { return false; }, kSecondUs);
  context_.cluster->Initialize();
  RequireSuccess(fmt::format("SELECT 1 FROM kintsugi.nodes WHERE is_up AND role = 'worker' "
                             "HAVING count(*) < {}",
                             context_.cluster->workers().size()),
                 /*expects_no_rows=*/true);
}

void BackupWorkload::ScheduleCrash() {
  if (random_.DrawPercent(50)) return;
  Machine* victim = random_.DrawElement(context_.cluster->machines());
  scheduler_.Schedule(random_.DrawLogarithmic(5000, kSecondUs),
                      [victim] { victim->Crash(/*is_power_loss=*/true); });
}

void BackupWorkload::RestoreShards() {
  ReplaceMachines(context_.cluster->workers());
  ScheduleCrash();
  RequireSuccess(
      "SELECT kintsugi.restore_shard(shard_id, true, confirm_tables => true) FROM kintsugi.shards "
      "WHERE is_distrusted",
      /*expects_no_rows=*/true);
}

void BackupWorkload::RestoreCluster(const std::string& target_time) {
  LOG_INFO("restore begins", "target_time", target_time);
  ReplaceMachines(context_.cluster->machines());
  ScheduleCrash();
  RequireSuccess(
      fmt::format("SELECT kintsugi.restore_cluster('{}', {}, confirm => true) "
                  "FROM (SELECT count(*) AS n "
                  "FROM pg_class WHERE relname = 'lists') t WHERE n = 0",
                  kSharedDirectory, target_time));
  RequireSuccess("SELECT 1 FROM kintsugi.shards WHERE NOT is_available", /*expects_no_rows=*/true);
}

void BackupWorkload::RestoreToTime(std::optional<int64_t> requested_time_us, bool has_clock_jumps,
                                   bool has_gaps) {
  SimulatedFileSystem file_system(&context_.cluster->shared_disk(), /*seed=*/0);
  const Result<backup::Archive> archive =
      backup::Archive::Open(file_system, std::string(kSharedDirectory));
  KINTSUGI_CHECK(archive.ok());
  const Result<backup::MetadataHistory> history = backup::MetadataHistory::Load(*archive);
  KINTSUGI_CHECK(history.ok());
  const int64_t min_time_us =
      std::ranges::find_if(history->backups(),
                           [](const auto& entry) { return entry.completed_at_us != 0; })
          ->completed_at_us +
      2 * kMaxWallClockSkewUs;
  const int64_t max_time_us = history->GetTimeUs(history->restorable_index());
  if (min_time_us >= max_time_us) return;
  const int64_t time_us = requested_time_us.value_or(random_.DrawBetween(min_time_us, max_time_us));
  if (time_us < min_time_us || time_us > max_time_us) return;
  const Result<backup::Verification> verified = backup::VerifyArchive(*archive, time_us);
  if (!verified.ok()) {
    const std::string& message = verified.status().error().message;
    if (!has_clock_jumps && !has_gaps && message.find("no metadata was") == std::string::npos) {
      context_.verdict->ReportViolation("needless refusal of a restore: " + message);
    }
    return;
  }
  // Two clocks differ by up to twice the skew, and the lead is rounded up.
  if (!has_clock_jumps && !(verified->has_unmeasured_clocks && has_had_faults_) &&
      verified->time_us < time_us - 2 * kMaxWallClockSkewUs - kSecondUs / 5) {
    context_.verdict->ReportViolation("needlessly early restore: " +
                                      backup::FormatTime(verified->time_us));
  }
  RestoreCluster(fmt::format("'{}'", backup::FormatTime(time_us)));
  const Tables tables = DumpTables();
  if (context_.verdict->has_violation()) return;
  CheckRestoredWrites(
      tables, has_clock_jumps ? 0 : verified->time_us - kStartWallTimeUs - kMaxWallClockSkewUs,
      has_clock_jumps ? INT64_MAX : time_us - kStartWallTimeUs);
  if (tables.contains("applied_migrations") &&
      !RequireSuccess(MigrationWorkload::kPartialVersionsQuery).empty()) {
    context_.verdict->ReportViolation("wrong restore: a migration is partly restored");
  }
  const Rows next = RequireSuccess("SELECT nextval('backup_ledger_serial_seq')");
  if (!next.empty() &&
      !RequireSuccess("SELECT 1 FROM backup_ledger WHERE serial >= " + next[0][0]).empty()) {
    context_.verdict->ReportViolation("wrong restore: a sequence repeats " + next[0][0]);
  }
}

}  // namespace kintsugi::simulator
