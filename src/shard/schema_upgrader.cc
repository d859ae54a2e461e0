#include "shard/schema_upgrader.h"

#include "common/probe.h"
#include "replication/migration_script.h"
#include "replication/prepared_migration.h"
#include "replication/replay.h"
#include "storage/execution/schema_reversal.h"

namespace kintsugi::shard {
namespace {

// A smaller shard has too little space to return.
constexpr uint64_t kMinEagerDropShardBytes = 128 << 10;
constexpr uint64_t kMinLongMigrationShardBytes = 16 << 20;
constexpr uint64_t kJobGroupId = UINT64_MAX - 1;

// The steps are joined, so that a later DROP cancels a step of the reversal that fails on the rows.
Status PrependReversal(storage::Database& database, const rpc::SchemaSteps& history,
                       rpc::SchemaSteps& steps) {
  ASSIGN_OR_RETURN(const rpc::SchemaSteps reversal, storage::PlanSchemaReversal(database, history));
  std::vector<const rpc::SchemaStep*> all_steps;
  for (const rpc::SchemaStep& step : reversal) all_steps.push_back(&step);
  for (const rpc::SchemaStep& step : steps) all_steps.push_back(&step);
  steps = replication::JoinMigrations(std::move(all_steps));
  return {};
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
  if (CanRunOnOldSchema(request) && !host_.AdmitDeferredMigration()) {
    KINTSUGI_PROBE("leader.migration_deferred");
    return std::nullopt;
  }
  request.needs_migration = true;
  return UpgradeSchema(message.schema_version(), &request);
}

bool SchemaUpgrader::ApplyPendingDrops() {
  if (!store_.is_state_current()) return true;
  const uint64_t version = store_.state().schema_version();
  if (version == 0) return false;
  inspected_version_ = std::max(inspected_version_, version);
  while (const rpc::SchemaChange* change =
             host_.cluster().FindSchemaChange(context_.colocation_id, inspected_version_ + 1)) {
    ++inspected_version_;
    if (replication::MayFreePages(*change)) last_dropping_version_ = inspected_version_;
    if (replication::MayAddPages(*change)) last_growing_version_ = inspected_version_;
  }
  const bool has_space_to_return = store_.GetSizeBytes() >= kMinEagerDropShardBytes;
  const uint64_t target_version =
      std::max(last_growing_version_, has_space_to_return ? last_dropping_version_ : 0);
  if (target_version <= version) return false;
  KINTSUGI_PROBE("leader.drop_without_request");
  UpgradeSchema(target_version, nullptr);
  return true;
}

bool SchemaUpgrader::CanRunOnOldSchema(const PendingRequest& request) const {
  const rpc::Request& message = request.request;
  // A migration would change the effect digests of a transaction's earlier writes.
  if (request.needs_migration || message.has_transaction() || message.statement().sql().empty())
    return false;
  // Only a write on the event loop is repeated after a failure.
  if (message.operation() == rpc::WRITE && (request.is_long || request.HasLargeInput()))
    return false;
  return replication::CanDeferMigration(host_.cluster(), context_.colocation_id,
                                        store_.state().schema_version(), message.schema_version(),
                                        message.statement().sql());
}

Step SchemaUpgrader::WaitForOutcome(PendingRequest& request,
                                    const rpc::PreparedTransaction& prepared) {
  KINTSUGI_PROBE("leader.migration_waits_for_prepared");
  const int64_t lock_timeout_ms = request.request.lock_timeout_ms();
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
      [entry, status, history = std::move(reversal_history)](auto& connection) {
        if (history) {
          *status = PrependReversal(connection, *history,
                                    *entry->mutable_statements(0)->mutable_schema_steps());
        }
        if (status->ok())
          *status = replication::ReplaySchemaChange(connection, entry->statements(0));
      },
      lifetime_.Guard([this, entry, status] {
        if (!status->ok()) return store_.ReportFault(*status);
        context_.history.NoteSchemaChange();
        writer_.Write(std::move(*entry), nullptr);
        writer_.NoteChangedKeys({});
        // Until the commit, SQLite parses the schema and all statements again after each ROLLBACK
        // TO, and so after each write that misses a page.
        scheduler_.CommitFile();
      }),
      ConnectionOwner::kLongStatement, is_long ? std::optional(kJobGroupId) : std::nullopt);
  return Step::kStalled;
}

}  // namespace kintsugi::shard
