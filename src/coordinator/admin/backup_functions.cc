// The functions that start, stop and observe backups.
#include "backup/progress.h"
#include "coordinator/admin/archive_access.h"
#include "types/values/interval.h"

namespace kintsugi::coordinator::admin {
namespace {

using types::ValueView;
namespace oid = types::oid;

constexpr int64_t kPollIntervalUs = 50 * kMicrosecondsPerMillisecond;
// A node repeats a failed write, and reports the outcome, within this time.
constexpr int64_t kMaxErrorAgeUs = 4 * kMicrosecondsPerSecond;
constexpr int64_t kMaxRetainedCount = 10'000;

Result<rpc::BackupSettings> ParseSettings(const std::vector<types::Value>& arguments) {
  rpc::BackupSettings settings;
  ASSIGN_OR_RETURN(*settings.mutable_directory(), ParseDirectory(arguments[0]));
  const types::Int128 interval_us = types::Interval::Decode(arguments[1].bytes()).GetSpan();
  const int64_t retained_count = arguments[2].integer();
  const int64_t bytes_per_second = arguments[3].integer();
  if (interval_us < kMicrosecondsPerSecond || interval_us > INT64_MAX) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "backup_interval must be between 1 second and 290000 years");
  }
  if (retained_count < 1 || retained_count > kMaxRetainedCount) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "retained_count must be between 1 and {}, and is {}", kMaxRetainedCount,
                     retained_count);
  }
  if (bytes_per_second < 0) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "bytes_per_second must not be negative, and is {}", bytes_per_second);
  }
  settings.set_interval_us(static_cast<int64_t>(interval_us));
  settings.set_retained_count(retained_count);
  settings.set_bytes_per_second(bytes_per_second);
  return settings;
}

// Returns the name of a worker that writes to the running backup's archive after this call has
// begun, or "" if they all fail.
Task<Result<std::string>> FindArchivingWorker(AdminCall& call) {
  CO_ASSIGN_OR_RETURN(const metadata::CommandResult barrier,
                      co_await call.context.metadata().ProposeBarrier());
  EventLoop& loop = call.context.loop();
  const int64_t deadline_us = loop.GetMonotonicTimeUs() + 2 * kMaxErrorAgeUs;
  while (true) {
    const auto snapshot = call.context.snapshot();
    bool is_undecided = false;
    for (const NodeId id : backup::CombineReports(*snapshot).leader_node_ids) {
      const rpc::BackupReport* report = snapshot->observations.backups.Find(id);
      if (report == nullptr || !snapshot->FindNode(id)->is_up || !report->error().empty()) continue;
      if (report->closed_index() >= barrier.index() && report->covered_index() >= barrier.index()) {
        co_return std::string(snapshot->GetNodeName(id));
      }
      is_undecided = true;
    }
    if (!is_undecided || loop.GetMonotonicTimeUs() >= deadline_us) co_return std::string();
    CO_RETURN_IF_ERROR(co_await WaitForInterval(call, kPollIntervalUs));
  }
}

// A coordinator that lacks the mount would replace the archive with one that no other node has.
Task<Status> CheckArchiveIsShared(AdminCall& call, std::string directory) {
  const auto snapshot = call.context.snapshot();
  if (snapshot->backup_settings.directory() != directory) co_return Status();
  auto check = [archive = backup::Archive(call.context.file_system(), snapshot->backup_settings,
                                          snapshot->cluster_id)] {
    return archive.CheckIdentity();
  };
  if (const Status status = co_await AccessArchive(call, std::move(check)); status.ok()) {
    co_return status;
  }
  CO_ASSIGN_OR_RETURN(const std::string worker_name, co_await FindArchivingWorker(call));
  if (worker_name.empty()) co_return Status();
  Error error{
      .sqlstate = std::string(sqlstate::kObjectNotInPrerequisiteState),
      .message = fmt::format("{} is writing backups to {}, but {} does not find them there",
                             worker_name, directory, call.context.config().name),
      .hint = "Mount the directory on that coordinator, or call kintsugi.stop_backup first."};
  co_return error;
}

Task<Result<RowBatch>> StartBackup(AdminCall call) {
  metadata::Command command;
  CO_ASSIGN_OR_RETURN(*command.mutable_backup_settings(), ParseSettings(call.arguments));
  CO_RETURN_IF_ERROR(co_await CheckArchiveIsShared(call, command.backup_settings().directory()));
  const backup::Archive archive(call.context.file_system(), command.backup_settings().directory(),
                                call.context.snapshot()->cluster_id);
  auto initialize = [archive, id = call.context.loop().GetRandom()] {
    return archive.Initialize(id);
  };
  CO_ASSIGN_OR_RETURN(const uint64_t archive_id,
                      co_await AccessArchive(call, std::move(initialize)));
  command.mutable_backup_settings()->set_archive_id(archive_id);
  CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
  co_return MakeVoidResult();
}

Task<Result<RowBatch>> StopBackup(AdminCall call) {
  if (call.context.snapshot()->backup_settings.directory().empty()) co_return MakeVoidResult();
  metadata::Command command;
  command.mutable_backup_settings();
  CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
  co_return MakeVoidResult();
}

ValueView MakeTimestamp(int64_t time_us) {
  return time_us == 0 ? ValueView() : ValueView::Integer(types::ConvertUnixToTimestamp(time_us));
}

ValueView MakeCount(uint64_t count) { return ValueView::Integer(static_cast<int64_t>(count)); }

ValueView MakeNullableText(std::string_view text) {
  return text.empty() ? ValueView() : ValueView::Text(text);
}

// The state of backups as this coordinator knows it.
struct BackupStatus {
  explicit BackupStatus(const LoopContext& context)
      : settings(context.snapshot()->backup_settings),
        archive(context.backup_progress().Get()),
        shards(backup::CombineReports(*context.snapshot())),
        error(shards.error) {
    if (settings.directory().empty()) {
      settings.Clear();
      archive = {};
      shards.pending_shard_count = 0;
    }
    if (!archive.status.ok()) {
      error = fmt::format("{}: {}", context.config().name, archive.status.error().message);
    }
  }

  rpc::BackupSettings settings;
  backup::ArchiveProgress archive;
  backup::ShardProgress shards;
  std::string error;
};

Task<Result<RowBatch>> GetBackupStatus(AdminCall call) {
  const BackupStatus status(call.context);
  const backup::ShardProgress& shards = status.shards;
  const backup::BackupId backup_id = status.settings.backup_id();
  RowBatch batch;
  AppendRow(
      {MakeNullableText(status.settings.directory()),
       backup_id == 0 ? ValueView() : MakeCount(backup_id),
       MakeTimestamp(status.settings.started_at_us()),
       ValueView::Integer(backup_id != 0 && status.archive.complete_backup_id == backup_id ? 1 : 0),
       MakeCount(shards.pending_shard_count), MakeCount(shards.pending_bytes),
       MakeTimestamp(status.archive.restorable_time_us), MakeCount(shards.restoring_shard_count),
       MakeNullableText(shards.restore_error.empty() ? status.error : shards.restore_error)},
      batch);
  co_return batch;
}

Task<Result<RowBatch>> WaitForBackup(AdminCall call) {
  CO_ASSIGN_OR_RETURN(const metadata::CommandResult result,
                      co_await call.context.metadata().ProposeBarrier());
  backup::BackupId backup_id = call.context.snapshot()->backup_settings.backup_id();
  bool has_lost_file = false;
  const int64_t start_time_us = call.context.loop().GetMonotonicTimeUs();
  call.context.backup_progress().RequestCheck(result.index());
  while (true) {
    const BackupStatus status(call.context);
    if (status.settings.directory().empty()) {
      co_return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                          "no backup is running: call kintsugi.start_backup first");
    }
    has_lost_file |= status.archive.status.HasCode(sqlstate::kDataCorrupted);
    if (has_lost_file && status.settings.backup_id() != backup_id) {
      // This backup replaces the awaited one.
      backup_id = status.settings.backup_id();
      has_lost_file = false;
    }
    if (status.archive.complete_backup_id >= backup_id &&
        std::min(status.archive.restorable_index, status.archive.checked_index) >= result.index()) {
      RowBatch batch;
      AppendRow({MakeTimestamp(status.archive.restorable_time_us)}, batch);
      co_return batch;
    }
    // An earlier error may be that of an attempt that began before this call.
    if (!status.error.empty() &&
        call.context.loop().GetMonotonicTimeUs() - start_time_us >= kMaxErrorAgeUs) {
      co_return MakeError(sqlstate::kIoError, "the backup is failing on {}", status.error);
    }
    CO_RETURN_IF_ERROR(co_await WaitForInterval(call, kPollIntervalUs));
  }
}

}  // namespace

void AddBackupFunctions(std::vector<AdminFunction>& functions) {
  functions.push_back(DeclareFunction("start_backup",
                                      {{"directory", oid::kText},
                                       {"backup_interval", oid::kInterval, "'7 days'"},
                                       {"retained_count", oid::kInt8, "2"},
                                       {"bytes_per_second", oid::kInt8, "33554432"}},
                                      oid::kVoid, StartBackup));
  functions.push_back(DeclareFunction("stop_backup", {}, oid::kVoid, StopBackup));
  functions.push_back(DeclareFunction("wait_for_backup", {}, oid::kTimestamptz, WaitForBackup));
  functions.push_back({.schema = "kintsugi",
                       .name = "get_backup_status",
                       .declaration = {.result_columns = {{"directory", oid::kText},
                                                          {"backup_id", oid::kInt8},
                                                          {"started_at", oid::kTimestamptz},
                                                          {"is_complete", oid::kBool},
                                                          {"pending_shard_count", oid::kInt8},
                                                          {"pending_bytes", oid::kInt8},
                                                          {"restorable_until", oid::kTimestamptz},
                                                          {"restoring_shard_count", oid::kInt8},
                                                          {"error", oid::kText}},
                                       .returns_set = true},
                       .implementation = GetBackupStatus});
}

}  // namespace kintsugi::coordinator::admin
