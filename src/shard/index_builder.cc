#include "shard/index_builder.h"

#include <algorithm>

#include "common/probe.h"
#include "io/long_job_group.h"
#include "replication/migration_script.h"
#include "replication/paced_job.h"
#include "storage/execution/hidden_index.h"
#include "storage/execution/schema_reversal.h"
#include "storage/execution/schema_steps.h"
#include "storage/index_backfill.h"

namespace kintsugi::shard {
namespace {

constexpr int64_t kReportIntervalUs = 200 * kMicrosecondsPerMillisecond;
// A follower must replay these before it can lead. The limit also lets a repair target catch up.
constexpr size_t kMaxUnappliedSliceCount = 6;
constexpr int64_t kResidentIdleTimeoutUs = 200 * kMicrosecondsPerMillisecond;

}  // namespace

struct IndexBuilder::Build {
  static Status MakeFirstSteps(Build& build, storage::Database& database, rpc::SchemaSteps& steps) {
    ASSIGN_OR_RETURN(build.has_table, storage::HasTable(database, build.index.table_name()));
    if (!build.has_table) {
      return MakeError(sqlstate::kUndefinedTable, "no such table: {}", build.index.table_name());
    }
    const std::string& name = build.index.name();
    ASSIGN_OR_RETURN(const auto state, storage::ReadHiddenIndexState(database, name));
    build.is_complete = state == storage::HiddenIndexState::kComplete;
    if (state == storage::HiddenIndexState::kIncomplete) KINTSUGI_PROBE("index_build.resumed");
    if (state != storage::HiddenIndexState::kAbsent) return {};
    *AddSchemaStep(steps, rpc::SchemaStep::CREATE_HIDDEN_INDEX, name).mutable_hidden_index() =
        build.index;
    return {};
  }

  static Status MakeNextSteps(Build& build, storage::Database& database, rpc::SchemaSteps& steps) {
    ASSIGN_OR_RETURN(rpc::SchemaStep step, build.backfill->MakeStep(database));
    steps.Add(std::move(step));
    build.is_complete = build.backfill->is_finished();
    if (!build.is_complete) return {};
    AddSchemaStep(steps, rpc::SchemaStep::COMPLETE_HIDDEN_INDEX, build.index.name());
    if (KINTSUGI_SAFETY_RULE("unique_build_guards_writes")) {
      steps.MergeFrom(build.index.completion_steps());
    }
    return {};
  }

  rpc::HiddenIndex index;
  uint64_t inspected_schema_version = 0;
  std::atomic<bool> is_cancelled = false;
  bool is_waiting = false;  // For admission or for a job.
  bool is_admitted = false;
  bool has_snapshot = false;
  uint64_t entry_count = 0;

  // A job owns these while it runs.
  std::unique_ptr<storage::IndexBackfill> backfill;
  bool is_complete = false;
  bool has_table = true;  // See schema_recovery.h.
};

Step IndexBuilder::RunRequest(PendingRequest& request) {
  Responder& responder = context_.responder;
  if (const auto step = schema_upgrader_.CheckVersions(request)) return *step;
  const std::string& name = request.request.build_index().index_name();
  rpc::Response response = MakeResponse(request.request.sequence());
  rpc::IndexBuildStatus& status = *response.mutable_index_build_status();
  if (const auto outcome = outcomes_.extract(name)) {
    if (!outcome.mapped().ok()) return responder.Fail(request, outcome.mapped().status());
    status.set_is_complete(true);
    status.set_entry_count(*outcome.mapped());
    return responder.Answer(request, std::move(response));
  }
  if (!build_) {
    const uint64_t version = store_.state().schema_version();
    if (version == 0 ||
        version > rpc::GetLastVersion(host_.cluster().GetSchemaHistory(context_.colocation_id))) {
      return Step::kBlocked;
    }
    const rpc::HiddenIndex* index =
        replication::FindHiddenIndex(host_.cluster(), context_.colocation_id, version, name);
    if (index == nullptr) {
      return responder.Fail(request, MakeError(sqlstate::kSerializationFailure,
                                               "the build of index {} was rolled back", name));
    }
    build_ = std::make_shared<Build>();
    build_->index = *index;
    build_->inspected_schema_version = version;
    host_.SchedulePoll(store_.shard_id());
  }
  if (request.MeasureWaitUs(host_.loop().GetMonotonicTimeUs()) < kReportIntervalUs) {
    return Step::kBlocked;
  }
  if (build_->index.name() == name) status.set_entry_count(build_->entry_count);
  return responder.Answer(request, std::move(response));
}

void IndexBuilder::Poll(bool may_write) {
  if (!build_) return;
  if (WasDropped(*build_)) {
    KINTSUGI_PROBE("index_build.cancelled");
    return StopBuild();
  }
  if (build_->is_waiting) return;
  if (!build_->is_admitted) {
    build_->is_waiting = true;
    return host_.resources().Admit(WorkClass::kMaintenance,
                                   {.operation_count = 1, .size_bytes = 64 << 10},
                                   lifetime_.Guard([this, build = std::weak_ptr(build_)] {
                                     if (!build_ || build.lock() != build_) return;
                                     build_->is_waiting = false;
                                     build_->is_admitted = true;
                                     host_.SchedulePoll(store_.shard_id());
                                   }));
  }
  if (build_->backfill && build_->backfill->needs_entries()) return FetchEntries();
  if (!may_write || !MayRunSlice()) return;
  if (Status status = CheckDiskSpace(); !status.ok()) return FinishBuild(std::move(status));
  if (!build_->backfill) return RunSlice(&Build::MakeFirstSteps);
  build_->has_snapshot ? RunSlice(&Build::MakeNextSteps) : TakeSnapshot();
}

// Looks at the versions that the worker knows, because an idle shard does not migrate at once.
bool IndexBuilder::WasDropped(Build& build) const {
  const uint64_t old_version = build.inspected_schema_version;
  uint64_t& version = build.inspected_schema_version;
  version = std::max(version,
                     rpc::GetLastVersion(host_.cluster().GetSchemaHistory(context_.colocation_id)));
  return version != old_version &&
         replication::FindHiddenIndex(host_.cluster(), context_.colocation_id, version,
                                      build.index.name()) == nullptr;
}

bool IndexBuilder::MayRunSlice() {
  Lsn applied_lsn = context_.replicator.commit_lsn();
  for (const Replica& replica : context_.replicator.replicas()) {
    if (replica.role == Replica::Role::kWitness) continue;
    applied_lsn = std::min(applied_lsn, replica.applied_lsn);
  }
  std::erase_if(unapplied_slice_lsns_, [&](Lsn lsn) { return lsn <= applied_lsn; });
  if (unapplied_slice_lsns_.size() >= kMaxUnappliedSliceCount || store_.is_busy()) return false;
  // Each slice would make a long transaction repeat all its writes. But an idle one may be waiting
  // for this build. One that has just repeated them is not idle, although its statement has not
  // run.
  if (context_.scheduler.IsOccupied()) {
    const int64_t now_us = host_.loop().GetMonotonicTimeUs();
    if (!wait_start_time_us_) wait_start_time_us_ = now_us;
    const int64_t statement_time_us = context_.scheduler.resident()->last_statement_time_us;
    if (now_us - std::max(*wait_start_time_us_, statement_time_us) < kResidentIdleTimeoutUs) {
      return false;
    }
  }
  wait_start_time_us_.reset();
  return true;
}

// A build stops at twice min_free_disk_bytes, so that it makes no write fail.
Status IndexBuilder::CheckDiskSpace() const {
  const int64_t reserve_bytes = host_.config().min_free_disk_bytes;
  if (std::min(store_.pool()->disk_budget().GetAvailableBytes(),
               context_.replicator.GetFollowerAvailableDiskBytes()) >= reserve_bytes) {
    return {};
  }
  return Error{
      .sqlstate = std::string(sqlstate::kDiskFull),
      .message = fmt::format("disk is nearly full: the index would leave a worker of shard "
                             "{} less than twice min_free_disk_bytes ({})",
                             store_.shard_id(), reserve_bytes),
      .hint = "Delete rows, drop a table, or add disk space."};
}

void IndexBuilder::TakeSnapshot() {
  // This also evicts the resident transaction, whose changes the filter then gets when it returns.
  if (context_.scheduler.Acquire(nullptr, /*is_long=*/true) == nullptr) return;
  auto snapshot = store_.CreateSnapshot();
  KINTSUGI_CHECK(snapshot != nullptr && !store_.has_uncommitted_rows());
  context_.scheduler.set_changed_row_filter(build_->backfill->Start(std::move(snapshot)));
  build_->has_snapshot = true;
  if (build_->backfill->needs_entries()) return FetchEntries();
  host_.SchedulePoll(store_.shard_id());
}

void IndexBuilder::FetchEntries() {
  build_->is_waiting = true;
  auto result = std::make_shared<storage::ExecuteResult>();
  replication::RunPacedJob(
      host_, WorkClass::kMaintenance, long_job_group::kIndexBuild,
      [build = build_, result] { *result = build->backfill->FetchEntries(build->is_cancelled); },
      lifetime_.Guard([this, build = build_, result] {
        if (build != build_) return;
        build_->is_waiting = false;
        host_.SchedulePoll(store_.shard_id());
        if (result->outcome == storage::ExecuteOutcome::kStorageFault &&
            !storage::IsLostPageError(result->status)) {
          store_.ReportFault(result->status);
          StopBuild();
        } else if (!result->ok()) {
          FinishBuild(result->status);
        }
      }));
}

void IndexBuilder::RunSlice(StepMaker make_steps) {
  if (context_.scheduler.Acquire(nullptr, /*is_long=*/false) == nullptr) return;
  build_->is_waiting = true;
  build_->is_admitted = false;
  const int64_t start_time_us = host_.loop().GetMonotonicTimeUs();
  auto entry = std::make_shared<rpc::LogEntry>();
  auto status = std::make_shared<Status>();
  auto work = [build = build_, make_steps, entry](storage::Database& database) -> Status {
    rpc::SchemaSteps& steps = *entry->add_statements()->mutable_schema_steps();
    RETURN_IF_ERROR(make_steps(*build, database, steps));
    RETURN_IF_ERROR(storage::ApplySchemaSteps(database, steps));
    if (build->backfill) return {};
    ASSIGN_OR_RETURN(build->backfill, storage::IndexBackfill::Create(database, build->index));
    return {};
  };
  store_.RunInBackground([work, status](storage::Database& database) { *status = work(database); },
                         lifetime_.Guard([this, build = build_, entry, status, start_time_us] {
                           host_.resources().RecordSlice(
                               WorkClass::kMaintenance,
                               host_.loop().GetMonotonicTimeUs() - start_time_us);
                           if (!build->has_table) {
                             if (build == build_) FinishBuild(*status);
                             return;
                           }
                           if (!status->ok()) return store_.ReportFault(*status);
                           // The connection has the changes, even if the build was stopped.
                           LogSlice(std::move(*entry));
                           build->is_waiting = false;
                           build->entry_count = build->backfill->entry_count();
                           if (build == build_ && build->is_complete) FinishBuild({});
                         }),
                         ConnectionOwner::kStatementBatch);
}

void IndexBuilder::LogSlice(rpc::LogEntry entry) {
  KINTSUGI_PROBE("index_build.slice");
  entry.set_kind(rpc::LogEntry::SCHEMA_CHANGE);
  entry.set_schema_version(store_.state().schema_version());
  context_.writer.Write(std::move(entry), nullptr);
  unapplied_slice_lsns_.push_back(store_.last_lsn());
  context_.replicator.AwaitReplay(context_.store.last_lsn());
}

void IndexBuilder::FinishBuild(Status status) {
  outcomes_.insert_or_assign(build_->index.name(), status.ok()
                                                       ? Result<uint64_t>(build_->entry_count)
                                                       : Result<uint64_t>(std::move(status)));
  StopBuild();
  context_.queues.RequestWake();
  host_.SchedulePoll(store_.shard_id());
}

void IndexBuilder::StopBuild() {
  if (!build_) return;
  build_->is_cancelled = true;
  wait_start_time_us_.reset();
  context_.scheduler.set_changed_row_filter(nullptr);
  // Freeing the temporary files of a sort takes too long for the event loop.
  host_.loop().RunInBackground(
      Lane::kBulk, [build = std::move(build_)]() mutable { build.reset(); }, [] {});
}

}  // namespace kintsugi::shard
