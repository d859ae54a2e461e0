#include "shard/schema_upgrader.h"

#include "common/log.h"
#include "common/probe.h"
#include "common/shard_probe.h"
#include "io/long_job_group.h"
#include "replication/empty_shard_cache.h"
#include "replication/migration_script.h"
#include "replication/prepared_migration.h"
#include "shard/schema_recovery.h"

namespace kintsugi::shard {
namespace {

// A smaller shard has too little space to return.
constexpr uint64_t kMinEagerDropShardBytes = 128 << 10;
// Migrations without a request start at this many different times. Otherwise all shards of a worker
// would hold their writes while they queue for its threads.
constexpr int64_t kEagerMigrationCount = 97;
constexpr int64_t kEagerMigrationIntervalUs = 20 * kMicrosecondsPerMillisecond;
constexpr uint64_t kMinLongMigrationShardBytes = 16 << 20;
// The delay after a failed migration is this multiple of its duration, and at least the minimum.
constexpr int64_t kRetryDelayFactor = 4;
constexpr int64_t kMinRetryDelayUs = kMicrosecondsPerSecond;
// The file and the log of this shard, and of one that the worker follows.
constexpr int64_t kInitialSchemaCopyCount = 4;

// Any other failure leaves the placement intact: the rows, or the lack of space, have caused it.
bool IsStorageFault(const Status& status) {
  if (storage::IsLostPageError(status)) return false;
  return status.HasCode(sqlstate::kDataCorrupted) || status.HasCode(sqlstate::kIoError) ||
         status.HasCode(sqlstate::kOutOfMemory);
}

}  // namespace

SchemaUpgrader::SchemaUpgrader(LeaderContext& context)
    : context_(context),
      host_(context.host),
      store_(context.store),
      scheduler_(context.scheduler),
      writer_(context.writer),
      responder_(context.responder) {}

std::optional<Step> SchemaUpgrader::CheckVersions(PendingRequest& request) {
  const rpc::Request& message = request.request;
  const uint64_t schema_version = store_.state().schema_version();
  if (message.schema_version() < schema_version) {
    return responder_.Answer(request, MakeResponse(message.sequence(), rpc::STALE_SCHEMA));
  }
  if (message.reference_version() > host_.cluster().reference_version) return Step::kBlocked;
  if (message.schema_version() == schema_version) return std::nullopt;
  if (CanRunOnOldSchema(request)) {
    if (due_version_ <= schema_version && host_.AdmitDeferredMigration())
      due_version_ = message.schema_version();
    // Continuous writes would never leave the file current for ApplyPendingDrops().
    const bool starts_migration = message.has_write() && due_version_ > schema_version &&
                                  failure_.status.ok() && store_.state().prepared().empty();
    if (!starts_migration) {
      KINTSUGI_PROBE("leader.migration_deferred");
      return std::nullopt;
    }
  }
  request.needs_migration = true;
  return UpgradeSchema(message.schema_version(), &request);
}

void SchemaUpgrader::InspectNewVersions() {
  const uint64_t version = store_.state().schema_version();
  inspected_version_ = std::max(inspected_version_, version);
  if (std::max(last_dropping_version_, last_growing_version_) <= version)
    first_inspection_time_us_ = host_.GetRunningTimeUs();
  const rpc::SchemaChanges history = host_.cluster().GetSchemaHistory(context_.colocation_id);
  for (const auto& change : rpc::GetChangesAfter(history, inspected_version_)) {
    inspected_version_ = change->version();
    if (replication::MayFreePages(*change)) last_dropping_version_ = inspected_version_;
    if (replication::MayAddPages(*change)) last_growing_version_ = inspected_version_;
  }
}

bool SchemaUpgrader::ApplyPendingDrops() {
  if (!store_.is_state_current()) return true;
  const uint64_t version = store_.state().schema_version();
  if (version == 0 && failure_.status.ok()) return false;
  InspectNewVersions();
  const bool returns_space =
      last_dropping_version_ > version && store_.GetSizeBytes() >= kMinEagerDropShardBytes;
  if (due_version_ <= version && failure_.status.ok()) {
    if (last_growing_version_ <= version && !returns_space) return false;
    const int64_t delay_us = kEagerMigrationIntervalUs * (store_.shard_id() % kEagerMigrationCount);
    if (host_.GetRunningTimeUs() < first_inspection_time_us_ + delay_us) return true;
    due_version_ = inspected_version_;
  }
  KINTSUGI_PROBE("leader.drop_without_request");
  // A later version may cancel a step that would fail.
  UpgradeSchema(inspected_version_, nullptr);
  return true;
}

Status SchemaUpgrader::MigrateWithoutRequest(uint64_t version) {
  RETURN_IF_ERROR(failure_.status);
  UpgradeSchema(version, nullptr);
  return {};
}

Status SchemaUpgrader::ReserveInitialSchema(const rpc::SchemaSteps& steps) {
  const int64_t size_bytes = kInitialSchemaCopyCount * replication::EstimateSchemaBytes(steps);
  const storage::DiskBudget& budget = store_.pool()->disk_budget();
  const int64_t available_bytes =
      std::min(budget.GetAvailableBytes(), context_.replicator.GetFollowerAvailableDiskBytes());
  if (size_bytes >= kInitialSchemaCopyCount * replication::kMinCheckedSchemaBytes) {
    RETURN_IF_ERROR(budget.CheckWrite(available_bytes - size_bytes, /*enlarges_shard=*/true));
  }
  reservation_.ResizeWithoutRefresh(size_bytes);
  return {};
}

void SchemaUpgrader::RevertMigration(const Status& status, uint64_t version,
                                     int64_t start_time_us) {
  KINTSUGI_SHARD_PROBE("leader.migration_failed", store_.shard_id());
  if (failure_.version != version) {
    LOG_ERROR("cannot migrate a shard", "shard_id", store_.shard_id(), "reason", status.ToString());
  }
  const int64_t now_us = host_.GetRunningTimeUs();
  failure_ = {status, version,
              now_us + std::max(kMinRetryDelayUs, kRetryDelayFactor * (now_us - start_time_us))};
  store_.Revert();
}

// The request's own rows have not caused a data error, so it does not get that SQLSTATE.
Step SchemaUpgrader::FailRequest(const PendingRequest& request) {
  const Error& cause = failure_.status.error();
  const bool lacks_resources = cause.sqlstate.starts_with("53");
  return responder_.Fail(
      request,
      Error{.sqlstate = lacks_resources ? cause.sqlstate
                                        : std::string(sqlstate::kObjectNotInPrerequisiteState),
            .message = fmt::format("shard {} cannot apply a schema change: {}", store_.shard_id(),
                                   cause.message),
            .hint = "The step names the OID of a table or an index. Dropping that cancels it."});
}

bool SchemaUpgrader::CanRunOnOldSchema(const PendingRequest& request) const {
  const rpc::Request& message = request.request;
  if (request.needs_migration || message.statement().sql().empty()) return false;
  // A migration may change the effect digests of a transaction's earlier writes, which aborts it.
  // That risk is better than the certain failure of a migration that has no space.
  if (message.has_transaction() && !failure_.status.HasCode(sqlstate::kDiskFull)) return false;
  // Only a write on the event loop is repeated after a failure.
  if (message.has_write() && (request.is_long || request.HasLargeInput())) return false;
  return replication::CanDeferMigration(host_.cluster(), context_.colocation_id,
                                        store_.state().schema_version(), message.schema_version(),
                                        message.statement().sql());
}

Step SchemaUpgrader::WaitForOutcome(PendingRequest& request,
                                    const rpc::PreparedTransaction& prepared) {
  KINTSUGI_PROBE("leader.migration_waits_for_prepared");
  const int64_t lock_timeout_ms = request.request.write().lock_timeout_ms();
  const int64_t timeout_ms =
      lock_timeout_ms != 0 ? lock_timeout_ms : host_.config().request_timeout_ms;
  if (request.MeasureWaitUs(host_.loop().GetMonotonicTimeUs()) <
      timeout_ms * kMicrosecondsPerMillisecond) {
    return Step::kBlocked;
  }
  return responder_.Fail(request, MakeError(sqlstate::kLockNotAvailable,
                                            "a schema change of shard {} waits for a prepared "
                                            "transaction, whose outcome is on shard {}",
                                            store_.shard_id(), prepared.deciding_shard_id()));
}

Step SchemaUpgrader::UpgradeSchema(uint64_t version, PendingRequest* request) {
  if (!context_.MayLog() || store_.is_busy()) return Step::kStalled;
  const int64_t start_time_us = host_.GetRunningTimeUs();
  if (!failure_.status.ok()) {
    InspectNewVersions();
    version = std::max(version, inspected_version_);
    if (version <= failure_.version && start_time_us < failure_.retry_time_us) {
      return request == nullptr ? Step::kBlocked : FailRequest(*request);
    }
  }
  std::optional<replication::MigrationScript> script = replication::BuildMigrationScript(
      host_.cluster(), context_.colocation_id, store_.state().schema_version(), version);
  if (!script) return Step::kBlocked;
  std::optional<rpc::SchemaSteps> reversal_history = replication::BuildReversalHistory(
      host_.cluster(), context_.colocation_id, store_.state().schema_version());
  for (const auto& [key, prepared] : store_.state().prepared()) {
    if (reversal_history ||
        !replication::CanSurviveMigration(prepared, script->rebuilt_table_names)) {
      return request == nullptr ? Step::kBlocked : WaitForOutcome(*request, prepared.header);
    }
  }
  if (scheduler_.Acquire(nullptr, /*is_long=*/true) == nullptr) return Step::kStalled;
  if (store_.state().schema_version() == 0 && request != nullptr) {
    const Status status = ReserveInitialSchema(script->steps);
    if (!status.ok()) return responder_.Fail(*request, status);
  }
  auto entry = std::make_shared<rpc::LogEntry>();
  entry->set_kind(rpc::LogEntry::SCHEMA_CHANGE);
  entry->set_schema_version(script->final_version);
  if (!store_.state().prepared().empty()) {
    KINTSUGI_PROBE("leader.migration_passes_prepared");
    for (const std::string& name : script->dropped_table_names)
      entry->add_dropped_table_names(name);
  }
  entry->add_statements()->mutable_schema_steps()->Swap(&script->steps);
  const bool is_long = store_.GetSizeBytes() >= kMinLongMigrationShardBytes &&
                       (reversal_history || !script->rebuilt_table_names.empty());
  auto status = std::make_shared<Status>();
  store_.RunInBackground(
      [entry, status, history = std::move(reversal_history),
       row_checks = std::move(script->row_checks),
       has_prepared = !store_.state().prepared().empty()](auto& connection) {
        *status = ApplyMigration(connection, history, row_checks, has_prepared,
                                 *entry->mutable_statements(0)->mutable_schema_steps());
      },
      lifetime_.Guard([this, entry, status, start_time_us] {
        reservation_.ResizeWithoutRefresh(0);
        if (IsStorageFault(*status)) return store_.ReportFault(*status);
        if (!status->ok()) return RevertMigration(*status, entry->schema_version(), start_time_us);
        failure_ = {};
        context_.history.NoteSchemaChange();
        writer_.Write(std::move(*entry), nullptr);
        writer_.NoteChangedKeys({});
        // Until the commit, SQLite parses the schema and all statements again after each ROLLBACK
        // TO, and so after each write that misses a page.
        scheduler_.CommitFile();
      }),
      ConnectionOwner::kLongStatement,
      is_long ? std::optional(long_job_group::kMigration) : std::nullopt);
  return Step::kStalled;
}

}  // namespace kintsugi::shard
