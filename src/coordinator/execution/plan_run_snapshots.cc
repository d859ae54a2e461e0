// Makes all steps of a plan read one snapshot. See journal/statement-snapshots.md.
//
// Steps without locks read the snapshot. Steps with locks read the latest rows, which equal the
// snapshot's if the locks precede it. Where the keys depend on an earlier read, the locks cannot
// precede it, so the statement restarts with them if those rows have changed.

#include <algorithm>
#include <set>
#include <utility>

#include "common/probe.h"
#include "coordinator/execution/executor.h"
#include "coordinator/execution/key_check_visibility.h"
#include "coordinator/execution/plan_run.h"
#include "coordinator/execution/reference_visibility.h"
#include "io/future.h"
#include "rpc/schema_versions.h"
#include "sql/restart_error.h"

namespace kintsugi::coordinator {
namespace {

static_assert(sql::kRestartCode == kSnapshotLost);

// A statement fails once it has restarted this often and has also run for request_timeout_ms.
constexpr int kMaxRestartCount = 10;
constexpr int64_t kRestartDelayUs = 2 * kMicrosecondsPerMillisecond;
// With SKIP LOCKED, a restart also waits for a random part of the statement's age, or of this.
constexpr int64_t kMaxClaimBackoffUs = 2 * kMicrosecondsPerSecond;
// A statement whose keys differ in each attempt locks all shards after this many restarts.
constexpr int kLockEscalationRestartCount = 2;
// Within these limits, a read restarts rather than make workers replay their logs.
constexpr int kMaxCheapRestartCount = 2;
constexpr int64_t kMaxCheapRestartElapsedUs = 100 * kMicrosecondsPerMillisecond;
constexpr size_t kMaxCheapRestartShardCount = 256;
// A write that has queued for a row keeps its locks for a restart, up to this many.
constexpr int kMaxLockKeepingRestartCount = 4;

// Whether only one step runs on shards, and every attempt of it asks for the same keys.
bool LocksFixedKeys(const sql::Plan& plan) {
  if (std::ranges::count_if(plan.steps, &sql::Step::RunsOnShards) != 1) return false;
  const sql::Step& step = *std::ranges::find_if(plan.steps, &sql::Step::RunsOnShards);
  return step.route == sql::Route::kKeys && !step.skips_locked_rows && step.inputs.empty() &&
         std::ranges::none_of(step.keys, [](const sql::KeySource& key) {
           return key.value.kind == sql::ValueSource::Kind::kStepResult;
         });
}

bool ReadsTables(const sql::Step& step) {
  return step.scans_shard_tables || !step.reference_table_ids.empty();
}

bool IsUnavailabilityOrCancellation(const Status& status) {
  const std::string& code = status.error().sqlstate;
  return code.starts_with("40") || code.starts_with("55") || code.starts_with("57");
}

// Opens the session's transaction on these shards, so that their splits wait for it.
Task<Status> BeginOnShards(SessionState& session, const std::set<ShardId>& shard_ids,
                           const CallOptions& call_options) {
  ShardTransaction& transaction = session.GetShardTransaction();
  ShardStatement statement;
  for (const ShardId id : shard_ids) {
    if (transaction.GetWriteCount(id) == 0) statement.targets.emplace_back().shard_id = id;
  }
  if (statement.targets.empty()) co_return Status();
  statement.call_options = call_options;
  // The transaction has no deferred reference there yet, so this write locks nothing.
  statement.write.set_locks_deferred_references(true);
  FanOut fan_out(session.context.shard_client(), statement, &transaction, nullptr);
  const Result<bool> result = co_await fan_out.Lock();
  co_return result.status();
}

// Whether a schema step between the two states has truncated the table or converted its rows.
// Shards apply such steps to snapshots too.
bool WereRowsReplaced(const catalog::Table& table, const metadata::Snapshot& old_state,
                      const metadata::Snapshot& new_state) {
  const metadata::Group* old_group = old_state.FindGroup(table.colocation_id());
  const metadata::Group* new_group = new_state.FindGroup(table.colocation_id());
  if (old_group == nullptr || new_group == nullptr) return false;
  const std::string name = catalog::GetPhysicalTableName(table.id());
  for (const auto& change :
       rpc::GetChangesAfter(*new_group->schema_history, old_group->schema_version)) {
    for (const rpc::SchemaStep& step : change->steps()) {
      if (step.name() == name && (step.kind() == rpc::SchemaStep::DROP_TABLE ||
                                  step.kind() == rpc::SchemaStep::COPY_ROWS)) {
        return true;
      }
    }
  }
  return false;
}

bool HasDroppedTable(const catalog::Catalog& old_catalog, const catalog::Catalog& new_catalog) {
  return std::ranges::any_of(old_catalog.data().tables(), [&](const catalog::Table& table) {
    return new_catalog.FindTable(table.id()) == nullptr;
  });
}

}  // namespace

Status MakeErrorAfterCommit(const Status& status) {
  if (!KINTSUGI_SAFETY_RULE("unconfirmed_result_withheld")) return {};
  return Error{.sqlstate = std::string(sqlstate::kOutcomeUnknown),
               .message = "the statement was committed, but its result could not be returned",
               .detail = status.error().message};
}

Task<Status> PlanRun::RunWithRestarts(RowSink* sink) {
  if (session_.UsesTransactionSnapshot()) CO_RETURN_IF_ERROR(co_await UseTransactionSnapshot());
  if (session_.shard_transaction != nullptr) session_.shard_transaction->BeginStatement();
  // The client may have seen the cascade on a shard.
  if (HasUnpublishedCommit(*session_.context.snapshot()->catalog, plan_.tables) &&
      snapshot_ == nullptr && ReadsReferenceTables()) {
    const ClusterSnapshot::OpenOptions options{
        .tables = plan_.tables,
        .holds_shard_locks = session_.shard_transaction != nullptr,
        .cancellation = &session_.statement.cancellation()};
    CO_RETURN_IF_ERROR(co_await ClusterSnapshot::WaitForMetadata(session_.context, 0, options));
  }
  while (true) {
    output_ = RestartableSink(sink, {.is_needed = [this] { return MayShowUnconfirmedWrite(); },
                                     .wait = [this] { return ConfirmReferenceReads(); }});
    RowSink* const last_sink = sink == nullptr ? nullptr : &output_;
    Status status;
    if (plan_.steps.size() > 1) status = co_await RunLeadingSteps(plan_.steps.size() - 1);
    if (status.ok() && prediction_ == Prediction::kRunning) {
      status = co_await PredictLastStep();
    }
    if (statement_snapshot_ != nullptr && !plan_.steps.back().RunsOnShards()) {
      statement_snapshot_->ReleaseWorkers();
    }
    if (status.ok()) status = co_await RunStep(plan_.steps.back(), last_sink);
    if (status.ok()) {
      if (MayShowUnconfirmedWrite()) status = co_await ConfirmReferenceReads();
      if (status.ok()) status = output_.FlushRows();
      if (status.ok()) co_return status;
      const sql::Step& last_step = plan_.steps.back();
      const bool has_committed =
          last_step.RunsOnShards() && last_step.IsWrite() && IsWholeTransaction(last_step);
      co_return has_committed ? MakeErrorAfterCommit(status) : status;
    }
    if (status.HasCode(kPredictionEnded)) continue;
    // Without a snapshot, other errors may come from rows that never existed together.
    if (prediction_ == Prediction::kRunning && !IsUnavailabilityOrCancellation(status)) {
      prediction_ = Prediction::kAbandoned;
      continue;
    }
    if (MayRevealRows(status) && MayShowUnconfirmedWrite()) {
      CO_RETURN_IF_ERROR(co_await ConfirmReferenceReads());
    }
    // A statement without effects can release its tables, be compiled again and wait for them.
    if (status.HasCode(kCatalogChanged) && has_written_ && session_.is_in_transaction &&
        IsPlanRestartable() && CanRestart()) {
      CO_RETURN_IF_ERROR(co_await PrepareRestart());
      has_written_ = false;
    }
    if (!status.HasCode(kSnapshotLost)) co_return status;
    if (!CanRestart()) {
      co_return Error{.sqlstate = std::string(sqlstate::kSerializationFailure),
                      .message = "could not continue to read from the snapshot",
                      .detail = status.error().message};
    }
    CO_RETURN_IF_ERROR(co_await PrepareRestart());
  }
}

bool PlanRun::ReadsReferenceTables() const {
  return std::ranges::any_of(plan_.steps, [](const sql::Step& step) {
    return !step.reference_table_ids.empty() || step.route == sql::Route::kReferenceWrite;
  });
}

metadata::LogIndex PlanRun::FindUnconfirmedIndex() const {
  const ReferenceVisibility& visibility = session_.context.reference_visibility();
  const metadata::LogIndex index = visibility.FindUnconfirmedIndex(plan_.tables);
  if (!session_.host.HasReadCatalog() || session_.host.RunsWithoutLease(plan_)) return index;
  return std::max(index, visibility.FindUnconfirmedCatalogIndex());
}

bool PlanRun::MayShowUnconfirmedWrite() const {
  // The commit that follows waits for all coordinators itself.
  if (!session_.is_in_transaction && changed_row_count_ != 0 && ReadsReferenceTables() &&
      plan_.steps[*plan_.counted_step].route == sql::Route::kReferenceWrite) {
    return false;
  }
  return FindUnconfirmedIndex() != 0 && KINTSUGI_SAFETY_RULE("new_tables_confirmed");
}

Task<Status> PlanRun::ConfirmReferenceReads() {
  ReferenceVisibility& visibility = session_.context.reference_visibility();
  metadata::LogIndex index = FindUnconfirmedIndex();
  if (snapshot_ != nullptr) index = std::min(index, snapshot_->metadata().index);
  co_return co_await visibility.ConfirmIndex(index, &session_.statement.cancellation());
}

bool PlanRun::IsPlanRestartable() const {
  return std::ranges::none_of(plan_.steps, &sql::Step::HasIrreversibleEffects);
}

bool PlanRun::HasRunIrreversibleStep() const {
  return std::ranges::any_of(std::span(plan_.steps).first(results_.size()),
                             &sql::Step::HasIrreversibleEffects);
}

bool PlanRun::CanRestart() const {
  const int64_t elapsed_us = session_.statement.GetElapsedUs();
  return !session_.UsesTransactionSnapshot() && !output_.has_forwarded_rows() &&
         !HasRunIrreversibleStep() &&
         (restart_count_ < kMaxRestartCount ||
          elapsed_us < session_.context.config().request_timeout_ms * kMicrosecondsPerMillisecond);
}

bool PlanRun::IsRestartCheap() const {
  if (std::ranges::any_of(plan_.steps, &sql::Step::TakesLocks)) {
    // Without earlier locks, the second restart already locks whole keys.
    return restart_count_ < (had_locks_ ? kMaxLockKeepingRestartCount : 1) && CanRestart() &&
           session_.is_in_transaction && !precedes_commit_ && LocksFixedKeys(plan_);
  }
  return restart_count_ < kMaxCheapRestartCount && CanRestart() &&
         session_.statement.GetElapsedUs() < kMaxCheapRestartElapsedUs;
}

Task<Status> PlanRun::PrepareRestart() {
  KINTSUGI_PROBE("coordinator.statement_restarted");
  snapshot_ = nullptr;
  statement_snapshot_.reset();
  changed_row_count_ = 0;
  if (std::exchange(has_met_split_, false)) scan_locks_ = {};
  session_.TakeKeyEvents();  // Their writes are undone.
  if (session_.shard_transaction != nullptr) {
    CO_RETURN_IF_ERROR(
        co_await session_.shard_transaction->RollBackStatement(&session_.statement.cancellation()));
  }
  EventLoop& loop = session_.context.loop();
  int64_t delay_us = kRestartDelayUs * std::min(restart_count_++, kMaxRestartCount);
  // All consumers of a queue on several shards race for its first row, and only one wins.
  if (restart_count_ > 1 && std::ranges::any_of(plan_.steps, &sql::Step::skips_locked_rows)) {
    const int64_t max_backoff_us = std::min(session_.statement.GetElapsedUs(), kMaxClaimBackoffUs);
    delay_us += static_cast<int64_t>(loop.GetRandom() % (max_backoff_us + 1));
    Promise<> unused_signal(loop);
    std::ignore =
        co_await WaitForSignal(unused_signal, &session_.statement.cancellation(), delay_us);
  } else {
    co_await Sleep(loop, delay_us);
  }
  co_return session_.statement.cancellation().reason();
}

Task<Status> PlanRun::UseTransactionSnapshot() {
  CO_RETURN_IF_ERROR(session_.snapshot_expiry);
  // Only such a plan is admitted without a lease.
  if (plan_.tables.empty() && !session_.context.is_serving()) co_return Status();
  if (session_.transaction_snapshot == nullptr) {
    ClusterSnapshot::OpenOptions options{.cancellation = &session_.statement.cancellation()};
    if (KINTSUGI_SAFETY_RULE("snapshots_follow_announcements")) {
      options.reference_column_mask = kAllColumnsMask;
    }
    options.tracks_writes = !session_.settings.is_read_only;
    options.is_export = session_.settings.is_read_only && session_.settings.is_long_reader;
    session_.context.snapshot()->shards.Visit([&options](const metadata::Shard& shard) {
      if (shard.IsRouted()) options.shard_ids.push_back(shard.id);
    });
    auto snapshot = std::make_unique<ClusterSnapshot>(session_.context);
    CO_RETURN_IF_ERROR(co_await snapshot->Open(options));
    CO_RETURN_IF_ERROR(co_await snapshot->ExcludeLaterWrites(options));
    session_.transaction_snapshot = std::move(snapshot);
  }
  snapshot_ = session_.transaction_snapshot.get();
  if (HasUnpublishedCommit(*snapshot_->metadata().catalog, plan_.tables)) {
    co_return MakeError(sqlstate::kSerializationFailure,
                        "the transaction took its snapshot while a commit of this table waited for "
                        "an unavailable shard");
  }
  for (const sql::TableAccess& access : plan_.tables) {
    const catalog::Catalog& old_catalog = *snapshot_->metadata().catalog;
    const catalog::Catalog& new_catalog = *session_.statement.published_catalog();
    const catalog::Table* old_table = old_catalog.FindTable(access.table_id);
    const catalog::Table* new_table = new_catalog.FindTable(access.table_id);
    if (HaveSameDefinition(old_table, new_table) &&
        (old_table == nullptr ||
         !WereRowsReplaced(*old_table, snapshot_->metadata(), *session_.context.snapshot()))) {
      continue;
    }
    // A migration that copies a table replaces its id, so a new id may stand for older rows.
    // The snapshot may also have the shard rows of a pending commit, without its reference rows.
    if (old_table == nullptr && !HasDroppedTable(old_catalog, new_catalog) &&
        std::ranges::none_of(old_catalog.data().schema_jobs(), &catalog::SchemaJob::has_commit)) {
      continue;
    }
    co_return MakeError(sqlstate::kSerializationFailure,
                        "table \"{}\" was {} after the transaction took its snapshot",
                        (old_table != nullptr ? old_table : new_table)->name(),
                        old_table != nullptr ? "altered" : "created or rewritten");
  }
  co_return AdmitToTransactionSnapshot();
}

std::span<const sql::Step> PlanRun::GetRemainingSteps(const sql::Step& step) const {
  return std::span(plan_.steps).subspan(&step - plan_.steps.data());
}

bool PlanRun::NeedsNewSnapshot(const sql::Step& step, bool is_single_request,
                               bool locks_keys) const {
  if (snapshot_ != nullptr || skips_snapshot_ || !ReadsTables(step)) return false;
  if (locks_keys && step.reference_table_ids.empty()) return false;
  return (!is_single_request || prediction_ == Prediction::kRunning ||
          MayReadPartialCascade(step) || NeedsSerializableSnapshot() ||
          (!step.reference_table_ids.empty() && MayMissAnnouncedWrite()) ||
          std::ranges::any_of(GetRemainingSteps(step).subspan(1), ReadsTables)) &&
         KINTSUGI_SAFETY_RULE("statement_snapshot");
}

// A cascade raises the schema version before it writes, so a request that was sent before the
// cascade became pending either precedes its writes or passes through CheckSchema() again.
bool PlanRun::MayReadPartialCascade(const sql::Step& step) const {
  return snapshot_ == nullptr && !step.reference_table_ids.empty() &&
         HasCascade(*session_.context.snapshot()->catalog, plan_.tables) &&
         std::ranges::any_of(plan_.steps, &sql::Step::scans_shard_tables) &&
         KINTSUGI_SAFETY_RULE("cascade_needs_snapshot");
}

ColumnMask PlanRun::GetJoinedColumnMask() const {
  return std::ranges::any_of(plan_.steps, &sql::Step::scans_shard_tables)
             ? GetReferenceColumnMask(plan_.steps)
             : 0;
}

bool PlanRun::MayMissAnnouncedWrite() const {
  if (has_met_announcement_) return true;
  return HasAnnouncedWrites(session_) &&
         !ListAnnouncements(*session_.context.snapshot(), plan_.tables, GetJoinedColumnMask())
              .empty() &&
         KINTSUGI_SAFETY_RULE("announced_joins_need_snapshot");
}

Task<Status> PlanRun::LockScannedKeys(const sql::Step& step, std::span<const ShardTarget> targets) {
  if (!step.ScansLockedRows() || scan_locks_.ContainsTargets(targets) ||
      session_.UsesTransactionSnapshot()) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const bool needs_restart,
                      co_await AcquireLocks(targets, !MustRestartBeforeWait(targets)));
  scan_locks_.AddTargets(targets);
  if (!needs_restart || !KINTSUGI_SAFETY_RULE("restart_on_later_changes")) co_return Status();
  if (changed_key_restart_count_++ >= kLockEscalationRestartCount) {
    KINTSUGI_PROBE("coordinator.locks_escalated");
    needs_shard_locks_ = true;
    CO_ASSIGN_OR_RETURN(const metadata::Group* group, FindGroup(step));
    scan_locks_.AddTargets(ListAllTargets(*group));
  }
  co_return MakeError(kSnapshotLost, "rows changed between the snapshot and their locks");
}

Task<Status> PlanRun::OpenStatementSnapshot(const sql::Step& first_step,
                                            std::span<const ShardTarget> first_targets) {
  if (StartPrediction(first_step, first_targets.size())) {
    co_return RecordPredictedTargets(first_step, first_targets);
  }
  const bool can_restart = IsPlanRestartable();
  ClusterSnapshot::OpenOptions options{.tables = plan_.tables,
                                       .cancellation = &session_.statement.cancellation(),
                                       .reference_column_mask = GetJoinedColumnMask()};
  std::set<ColocationId> whole_group_ids;
  std::set<ShardId> later_write_shard_ids;  // Of steps that can neither restart nor lock first.
  const bool is_narrowed = prediction_ == Prediction::kComplete;
  if (is_narrowed) {
    AddPredictedTargets(first_targets);  // A volatile key differs in each attempt.
    options.shard_ids = predicted_shard_ids_;
  }
  for (const sql::Step& step : GetRemainingSteps(first_step)) {
    if (is_narrowed || !step.RunsOnShards() || !ReadsTables(step)) continue;
    CO_ASSIGN_OR_RETURN(const metadata::Group* group, FindGroup(step));
    const bool are_targets_known = &step == &first_step || AreTargetsKnown(step);
    const bool locks_first =
        step.ScansLockedRows() && !SearchesKeys(step) && (are_targets_known || !can_restart);
    if (!locks_first && whole_group_ids.contains(group->id)) continue;
    std::vector<ShardTarget> listed_targets;
    if (&step != &first_step) {
      listed_targets = are_targets_known ? ListTargets(step, *group) : ListAllTargets(*group);
    }
    const std::span<const ShardTarget> targets =
        &step == &first_step ? first_targets : listed_targets;
    if (locks_first && !ScansOptimistically(step, targets)) {
      scan_locks_.AddTargets(targets);
    } else if (locks_first && step.route != sql::Route::kPlainShard &&
               std::ranges::any_of(plan_.steps.data(), &step, &sql::Step::HasIrreversibleEffects)) {
      for (const ShardTarget& target : targets) later_write_shard_ids.insert(target.shard_id);
    }
    if (whole_group_ids.contains(group->id)) continue;
    if (targets.size() == group->shard_map.shard_count()) whole_group_ids.insert(group->id);
    for (const ShardTarget& target : targets) options.shard_ids.push_back(target.shard_id);
  }
  if (const std::vector<ShardTarget> targets = scan_locks_.ListTargets(); !targets.empty()) {
    const Result<bool> result = co_await AcquireLocks(targets);
    CO_RETURN_IF_ERROR(result.status());
  }
  if (!later_write_shard_ids.empty()) {
    has_written_ = true;
    CallOptions call_options = MakeCallOptions(first_step);
    call_options.reads_reference_tables = false;
    call_options.is_direct_join = false;
    CO_RETURN_IF_ERROR(co_await BeginOnShards(session_, later_write_shard_ids, call_options));
  }
  options.holds_shard_locks = session_.shard_transaction != nullptr;
  // On a single shard, a LIMIT could make each attempt lock other rows.
  options.prefers_restart = options.shard_ids.size() <= kMaxCheapRestartShardCount &&
                            (options.shard_ids.size() > 1 || !first_step.TakesLocks()) &&
                            IsRestartCheap();
  statement_snapshot_ = std::make_unique<ClusterSnapshot>(session_.context);
  CO_RETURN_IF_ERROR(co_await statement_snapshot_->Open(options));
  snapshot_ = statement_snapshot_.get();
  output_.StartBuffering();
  if (first_targets.empty()) co_return Status();
  CO_ASSIGN_OR_RETURN(const metadata::Group* group, FindGroup(first_step));
  const auto is_routed = [&](const ShardTarget& target) {
    return group->shard_map.ContainsShard(target.shard_id);
  };
  if (!group->shard_map.has_explicit_ranges() || std::ranges::all_of(first_targets, is_routed))
    co_return Status();
  co_return MakeError(kTargetsOutdated, "a shard was split while the snapshot was being opened");
}

bool PlanRun::AreTargetsKnown(const sql::Step& step) const {
  const auto is_known = [this](const sql::KeySource& key) {
    return key.value.kind != sql::ValueSource::Kind::kStepResult ||
           key.value.index < results_.size();
  };
  return step.route != sql::Route::kPartitionedInput && std::ranges::all_of(step.keys, is_known);
}

// A restart releases the locks of earlier attempts and steps, and takes `scan_locks_` in shard
// order. It would keep those of earlier statements.
bool PlanRun::MustRestartBeforeWait(std::span<const ShardTarget> targets) const {
  if (had_locks_ || session_.shard_transaction == nullptr || !CanRestart()) return false;
  const ShardTransaction::Savepoint locked_shards = session_.shard_transaction->CreateSavepoint();
  return locked_shards.lower_bound(targets.front().shard_id) != locked_shards.end();
}

Task<Result<bool>> PlanRun::AcquireLocks(std::span<const ShardTarget> targets, bool may_wait) {
  // NOWAIT applies to all of the plan's locks here.
  const sql::Step& step = *std::ranges::max_element(plan_.steps, {}, &sql::Step::fails_if_locked);
  ShardStatement statement;
  statement.targets.assign(targets.begin(), targets.end());
  statement.lock_timeout_ms = GetLockTimeoutMs(step);
  statement.call_options = MakeCallOptions(step);
  statement.call_options.reads_reference_tables = false;
  statement.call_options.is_direct_join = false;
  statement.snapshot = snapshot_;
  DescribeTableUse(plan_.steps, statement.write);
  has_written_ = true;
  FanOut fan_out(session_.context.shard_client(), statement, &session_.GetShardTransaction(),
                 nullptr);
  Task<Result<bool>> locking = may_wait ? fan_out.Lock() : fan_out.TryLock();
  co_return co_await locking;
}

const ClusterSnapshot* PlanRun::GetStepSnapshot(const sql::Step& step) const {
  const bool is_used =
      (step.scans_shard_tables && !step.TakesLocks()) || !step.reference_table_ids.empty();
  return is_used ? snapshot_ : nullptr;
}

}  // namespace kintsugi::coordinator
