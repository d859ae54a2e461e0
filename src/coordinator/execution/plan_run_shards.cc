#include <algorithm>
#include <atomic>
#include <map>
#include <optional>
#include <utility>

#include "common/memory_account.h"
#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "coordinator/execution/advisory_lock_guard.h"
#include "coordinator/execution/deferred_constraints.h"
#include "coordinator/execution/plan_run.h"
#include "coordinator/execution/row_detector.h"
#include "coordinator/execution/table_locks.h"
#include "coordinator/schema/request_memory.h"
#include "types/array.h"
#include "types/hash.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

// A session keeps no larger messages between statements.
constexpr size_t kMaxRetainedMessageBytes = 16 << 10;
const ShrinkableLimit<uint64_t> kMaxUnbatchedBytes("plan_run.max_unbatched_bytes", 16 << 20, 256);
// Each shard gets all of a smaller sql::Step::keyed_input_index.
constexpr uint64_t kMinPartitionedInputBytes = 1 << 20;

// The memory that SQL threads are about to allocate for requests with large parameters. A check of
// the process alone would let all of them count on the same room.
class ParameterCopies {
 public:
  ParameterCopies() = default;
  ParameterCopies(const ParameterCopies&) = delete;
  ParameterCopies& operator=(const ParameterCopies&) = delete;
  ~ParameterCopies() { Release(); }

  Status Reserve(size_t parameter_bytes) {
    // The statement, and its serialized form, whose buffer may double while the old one exists.
    constexpr size_t kCopyCount = 4;
    constexpr size_t kMinReservedBytes = 1 << 20;
    if (parameter_bytes < kMinReservedBytes) return {};
    size_bytes_ = kCopyCount * parameter_bytes;
    return CheckRowsInTransit(GetTotalBytes() += size_bytes_);
  }
  void Release() {
    if (size_bytes_ != 0) GetTotalBytes() -= std::exchange(size_bytes_, 0);
  }

 private:
  static std::atomic<size_t>& GetTotalBytes() {
    static std::atomic<size_t> total_bytes = 0;
    return total_bytes;
  }

  size_t size_bytes_ = 0;
};

std::optional<int> FindKeyInput(const sql::Step& step) {
  const auto input =
      std::ranges::find(step.inputs, sql::RowSource::Kind::kShardKeys, &sql::RowSource::kind);
  if (input == step.inputs.end()) return std::nullopt;
  return input - step.inputs.begin();
}

std::optional<size_t> FindPartitionedInput(const ShardStatement& statement) {
  if (statement.partitioned_input == nullptr) return std::nullopt;
  return statement.partitioned_input_index;
}

int64_t SumResultBytes(std::span<const sql::RowSource> inputs, const auto& step_results,
                       std::optional<size_t> omitted_index = std::nullopt) {
  int64_t size_bytes = 0;
  for (size_t index = 0; index < inputs.size(); ++index) {
    const sql::RowSource& input = inputs[index];
    if (input.kind != sql::RowSource::Kind::kStepResult || index == omitted_index) continue;
    size_bytes += static_cast<int64_t>(step_results.at(input.index)->rows.size_bytes());
  }
  return size_bytes;
}

// A split input needs a transaction even on one shard. An unsplit one is charged several times.
bool NeedsBatches(uint64_t size_bytes) {
  constexpr uint64_t kMemoryDivisor = 16;
  constexpr int64_t kStatementCopyCount = 8;
  return size_bytes >
             std::min<uint64_t>(kMaxUnbatchedBytes, GetNodeMemoryLimitBytes() / kMemoryDivisor) ||
         !MemoryAccount().SetUsage(kStatementCopyCount * static_cast<int64_t>(size_bytes));
}

// The shard's leader would refuse such a write too, but only after receiving it.
Status CheckWriteInputSize(int64_t size_bytes) {
  MemoryAccount memory;
  if (memory.SetUsage(size_bytes)) return {};
  Error error = memory.failure().error();
  error.detail =
      fmt::format("The statement must send {} bytes of rows to each of its shards.", size_bytes);
  return error;
}

}  // namespace

bool PlanRun::HaveSameDefinition(const catalog::Table* old_table, const catalog::Table* new_table) {
  if (old_table == nullptr || new_table == nullptr) return old_table == new_table;
  catalog::Table comparable = *old_table;
  comparable.set_is_unwritten(new_table->is_unwritten());
  return comparable.SerializeAsString() == new_table->SerializeAsString();
}

bool PlanRun::IsSingleShardStep(const sql::Step& step) {
  const bool has_one_key =
      step.route == sql::Route::kKeys && step.keys.size() == 1 && !step.keys[0].is_array;
  return step.inputs.empty() && (has_one_key || step.route == sql::Route::kPlainShard);
}

Task<Status> PlanRun::RunShardStep(const sql::Step& step, RowSink* sink) {
  if (IsSingleShardStep(step) && snapshot_ == nullptr &&
      !NeedsNewSnapshot(step, /*is_single_request=*/true, /*locks_keys=*/false)) {
    return RunSingleShardStep(step, sink);
  }
  return RunMultiShardStep(step, sink);
}

Task<Status> PlanRun::RunSingleShardStep(const sql::Step& step, RowSink* sink) {
  CO_ASSIGN_OR_RETURN(const metadata::Group* group, FindGroup(step));
  ShardCall& call = session_.statement.call();
  call.Abandon();
  rpc::Request& request = call.request();
  request.clear_key_hashes();
  request.clear_transaction();
  request.set_shard_id(group->shard_map.GetShardId(0));
  if (step.route == sql::Route::kKeys) {
    const uint64_t hash = types::HashValue(step.key_type.oid, GetValue(step.keys[0].value));
    request.set_shard_id(group->shard_map.GetShardIdForHash(hash));
    request.add_key_hashes(hash);
    session_.context.shard_client().traffic().CountKey(request.shard_id(), step.key_type.oid,
                                                       GetValue(step.keys[0].value));
  }
  size_t parameter_bytes = 0;
  for (const sql::ValueSource& source : step.parameters)
    parameter_bytes += GetValue(source).bytes().size();
  ParameterCopies copies;
  CO_RETURN_IF_ERROR(copies.Reserve(parameter_bytes));
  FillStatement(step, *request.mutable_statement());
  AddReadLocks(step, request);

  ShardTransaction* transaction = nullptr;
  bool locks_keys = false;
  if (step.TakesLocks()) {
    // The rows of a write that has committed cannot be refused.
    if (step.column_count > 0 && IsStatementMemoryScarce())
      CO_RETURN_IF_ERROR(CheckProcessMemory(0));
    request.mutable_write()->Clear();
    request.mutable_write()->set_lock_timeout_ms(GetLockTimeoutMs(step));
    locks_keys = !RequestRowLocks(step, *request.mutable_write());
    transaction = ChooseTransaction(step, /*is_single_request=*/true);
    if (transaction != nullptr || step.fails_if_locked)
      DescribeTableUse({&step, 1}, *request.mutable_write());
    if (transaction != nullptr) {
      // Its entries do not depend on the shard's rows, so the commit can prove the leadership.
      request.mutable_write()->set_is_last_write(
          precedes_entry_writes_ && !locks_keys && !step.scans_shard_tables &&
          step.conflict_action == sql::ConflictAction::kNone);
      request.mutable_statement()->mutable_transaction_state()->set_written_table_id(
          step.written_table_id);
      CO_RETURN_IF_ERROR(transaction->AttachWrite(request));
    }
  } else {
    request.mutable_read()->Clear();
    if (session_.shard_transaction != nullptr) session_.shard_transaction->AttachRead(request);
  }

  // A lock on a row key would not do, because constraints span row keys.
  if (step.row_key && !locks_keys) {
    request.add_key_hashes(types::HashValue(step.key_type.oid, GetValue(*step.row_key)));
    if (request.has_write()) request.mutable_write()->set_has_row_key(true);
  }

  std::optional<AdvisoryLockGuard> guard;
  if (step.IsWrite() && transaction == nullptr) guard.emplace(session_, request.shard_id());
  call.Start(MakeCallOptions(step));
  copies.Release();
  Status status = co_await call.Wait();
  if (guard) guard->RecordOutcome(status);
  if (transaction != nullptr) transaction->RecordWrite(call);
  if (!status.ok() && call.has_met_split()) {
    guard.reset();
    co_return co_await RunSingleShardStep(step, sink);
  }
  if (status.HasCode(kSnapshotRequired)) {
    guard.reset();
    has_met_announcement_ = true;
    co_return co_await RunMultiShardStep(step, sink);
  }
  rpc::Response& response = call.response();
  while (status.ok()) {
    if (transaction != nullptr) has_written_ = true;
    CountChangedRows(step, response.changed_row_count());
    if (sink != nullptr && response.row_count() > 0) {
      status = sink->AppendRows({response.rows(), response.row_count(), step.column_count});
    }
    if (!status.ok() || !call.has_more_rows()) break;
    while (status.ok() && sink != nullptr && sink->IsFull()) {
      status = co_await sink->WaitUntilWritable(&session_.statement.cancellation());
    }
    if (!status.ok()) break;
    call.Continue();
    status = co_await call.Wait();
  }
  if (call.has_met_split())
    status = MakeError(sqlstate::kSerializationFailure, "{}", status.error().message);
  call.Abandon();
  if (response.rows().capacity() > kMaxRetainedMessageBytes) rpc::Response().Swap(&response);
  if (request.statement().sql().size() + request.statement().parameters().size() >
      kMaxRetainedMessageBytes) {
    request.clear_statement();
  }
  co_return status;
}

Task<Status> PlanRun::RunMultiShardStep(const sql::Step& step, RowSink* sink) {
  // A unique lookup's step has one target, so a refusal leaves no write to undo.
  const bool may_repeat_step = skips_snapshot_ || HasRunIrreversibleStep();
  ShardTransaction::Savepoint savepoint;
  if (may_repeat_step && !skips_snapshot_ && session_.shard_transaction != nullptr) {
    savepoint = session_.shard_transaction->CreateSavepoint();
  }
  RowDetector detector(sink);
  while (true) {
    const Status status = co_await RouteMultiShardStep(step, sink != nullptr ? &detector : nullptr);
    if (status.HasCode(kTargetsOutdated)) continue;
    if (status.HasCode(kSnapshotRequired) && !std::exchange(has_met_announcement_, true)) {
      continue;
    }
    // If the statement cannot restart as a whole, a step that has met a split runs again alone.
    if (!may_repeat_step || !status.HasCode(kSnapshotLost) || detector.has_rows() ||
        !UsesLatestShardMap(step) || !std::exchange(has_met_split_, false)) {
      co_return status;
    }
    if (skips_snapshot_ || session_.shard_transaction == nullptr) continue;
    if (snapshot_ == nullptr) scan_locks_ = {};
    CO_RETURN_IF_ERROR(co_await session_.shard_transaction->RollBackTo(
        savepoint, &session_.statement.cancellation()));
  }
}

Task<Status> PlanRun::RouteMultiShardStep(const sql::Step& step, RowSink* sink) {
  CO_ASSIGN_OR_RETURN(const metadata::Group* group, FindGroup(step));
  ShardStatement statement;
  const bool partitions_input = step.route == sql::Route::kPartitionedInput ||
                                (step.route == sql::Route::kPlainShard && step.is_batchable &&
                                 NeedsBatches(SumResultBytes(step.inputs, results_)));
  if (!partitions_input) {
    statement.targets = ListTargets(step, *group);
    std::unique_ptr<RowPartitioner> partitioner;
    if (step.keyed_input_index && statement.targets.size() > 1) {
      const RowSpool& input = results_.at(step.inputs[*step.keyed_input_index].index)->rows;
      if (input.size_bytes() >= kMinPartitionedInputBytes) {
        partitioner =
            std::make_unique<RowPartitioner>(session_.context, step, *group, temporary_space_);
        CO_RETURN_IF_ERROR(co_await input.SendTo(*partitioner, &session_.statement.cancellation()));
        partitioner->AssignPartitions(statement);
      }
    }
    CO_RETURN_IF_ERROR(
        CheckRequestMemory(SumResultBytes(step.inputs, results_, FindPartitionedInput(statement))));
    statement.key_input_index = FindKeyInput(step);
    if (SearchesKeys(step)) CO_RETURN_IF_ERROR(co_await SearchKeys(step, statement));
    if (sink == nullptr || !LocksRowsWithoutKeys(step))
      co_return co_await RunFanOut(step, statement, sink);
    // The last shard may still make the statement restart.
    RowSpool rows(session_.context);
    CO_RETURN_IF_ERROR(co_await RunFanOut(step, statement, &rows));
    co_return co_await rows.SendTo(*sink, &session_.statement.cancellation());
  }
  RowPartitioner partitioner(session_.context, step, *group, temporary_space_);
  RowSpool buffer(session_.context);
  CO_ASSIGN_OR_RETURN(const RowSpool* input, co_await SpoolInput(step.inputs.at(0), buffer));
  CO_RETURN_IF_ERROR(co_await input->SendTo(partitioner, &session_.statement.cancellation()));
  partitioner.FillStatement(statement);
  if (step.is_splittable || !step.is_batchable) {
    statement.splits_input = step.is_splittable && NeedsBatches(input->size_bytes());
    co_return co_await RunFanOut(step, statement, sink);
  }
  uint64_t max_part_bytes = 0;
  for (const ShardTarget& target : statement.targets) {
    max_part_bytes =
        std::max(max_part_bytes, statement.partitioned_input->GetSizeBytes(target.partition));
  }
  statement.splits_input = NeedsBatches(max_part_bytes);
  statement.is_batched_upsert =
      statement.splits_input && step.conflict_action == sql::ConflictAction::kDoUpdate;
  co_return co_await RunInputBatches(step, statement, sink);
}

Task<Status> PlanRun::RunInputBatches(const sql::Step& step, ShardStatement& statement,
                                      RowSink* sink) {
  if (step.is_splittable || !statement.splits_input)
    co_return co_await RunFanOut(step, statement, sink);
  // With a transaction that has begun, no write commits or prepares before the foreign keys'
  // checks.
  session_.GetShardTransaction();
  CO_RETURN_IF_ERROR(co_await RunFanOut(step, statement, sink));
  co_return co_await CheckStatementBatches(session_);
}

Task<Status> PlanRun::RunFanOut(const sql::Step& step, ShardStatement& statement, RowSink* sink) {
  if (snapshot_ != nullptr) CO_RETURN_IF_ERROR(CheckPredictedTargets(statement.targets));
  if (statement.targets.empty()) co_return Status();
  // Two bulk writes that had locked different shards would each need the other's for their entries.
  if (!plan_.index_maintenance.empty() && step.route == sql::Route::kPartitionedInput &&
      statement.targets[0].key_hashes.empty()) {
    CO_ASSIGN_OR_RETURN(const metadata::Group* group, FindGroup(step));
    const std::vector<ShardTarget> all_targets = ListAllTargets(*group);
    if (all_targets.size() > statement.targets.size()) {
      CO_RETURN_IF_ERROR((co_await AcquireLocks(all_targets)).status());
    }
  }
  // Outside a block, key locks end with the statement, and save the round trip of a snapshot.
  const bool prefers_key_locks = snapshot_ == nullptr && !session_.is_in_transaction &&
                                 restart_count_ == 0 && step.route != sql::Route::kPlainShard &&
                                 !step.skips_locked_rows;
  const bool is_optimistic = !prefers_key_locks && ScansOptimistically(step, statement.targets);
  if (NeedsNewSnapshot(step, statement.IsSingleRequest(), step.TakesLocks() && !is_optimistic)) {
    CO_RETURN_IF_ERROR(co_await OpenStatementSnapshot(step, statement.targets));
  } else if (snapshot_ != nullptr && !is_optimistic) {
    CO_RETURN_IF_ERROR(co_await LockScannedKeys(step, statement.targets));
  }
  // Without scans, they cost nothing and may save the leader from repeating earlier writes.
  if (session_.UsesTransactionSnapshot() ||
      (had_locks_ && snapshot_ == nullptr && !step.scans_shard_tables)) {
    AddReadLocks(step, statement.targets);
  }
  FillStatement(step, statement.statement);
  if (statement.splits_input && !step.is_splittable) {
    statement.statement.mutable_transaction_state()->set_is_statement_batch(true);
  }
  const std::optional<size_t> partitioned_index = FindPartitionedInput(statement);
  {
    // FanOut charges the inputs only once they have been loaded.
    const int64_t input_bytes = SumResultBytes(step.inputs, results_, partitioned_index);
    if (step.IsWrite()) CO_RETURN_IF_ERROR(CheckWriteInputSize(input_bytes));
    NodeMemoryCharge charge;
    CO_RETURN_IF_ERROR(charge.Resize(input_bytes));
    CO_RETURN_IF_ERROR(co_await AddInputs(step, statement.statement, partitioned_index));
  }
  if (step.key_search && statement.key_input_index == std::ssize(step.inputs)) {
    statement.statement.set_sql(step.key_search->restricted_sql);
    statement.statement.add_inputs();
  }
  statement.only_adds_rows = step.route == sql::Route::kPartitionedInput && step.is_splittable &&
                             step.conflict_action == sql::ConflictAction::kNone;
  statement.column_count = step.column_count;
  statement.lock_timeout_ms = GetLockTimeoutMs(step);
  statement.call_options = MakeCallOptions(step);

  statement.snapshot = GetStepSnapshot(step);

  ShardClient& client = session_.context.shard_client();
  if (!step.TakesLocks()) {
    statement.skips_locked_rows = step.skips_locked_rows;
    FanOut fan_out(client, statement, session_.shard_transaction.get(), sink);
    co_return co_await fan_out.Read();
  }
  CO_RETURN_IF_ERROR(co_await ChooseLocks(step, statement));
  statement.is_whole_transaction = IsWholeTransaction(step);
  ShardTransaction* transaction = ChooseTransaction(step, statement.IsSingleRequest());
  std::optional<AdvisoryLockGuard> guard;
  if (transaction != nullptr) {
    has_written_ = true;
    statement.statement.mutable_transaction_state()->set_written_table_id(step.written_table_id);
  } else {
    guard.emplace(session_, statement.targets[0].shard_id);
  }
  // A prepared transaction may not wait for a lock, as its deferred checks and validation could.
  // Nor could it repeat a direct join with a snapshot.
  statement.write.set_is_last_write(
      precedes_commit_ && transaction != nullptr && !transaction->HasDeferredWork() &&
      !statement.call_options.is_direct_join && !session_.UsesTransactionSnapshot() &&
      !session_.schema_transaction.is_active());
  FanOut fan_out(client, statement, transaction, sink);
  const Result<uint64_t> changed_row_count = co_await fan_out.Write();
  if (guard) guard->RecordOutcome(changed_row_count.status());
  if (changed_row_count.ok()) CountChangedRows(step, *changed_row_count);
  failed_write_ = std::move(fan_out.failed_write());
  co_return changed_row_count.status();
}

std::vector<ShardTarget> PlanRun::ListAllTargets(const metadata::Group& group) {
  std::vector<ShardTarget> targets(group.shard_map.shard_count());
  for (uint32_t i = 0; i < targets.size(); ++i)
    targets[i].shard_id = group.shard_map.GetSortedShardId(i);
  return targets;
}

std::vector<ShardTarget> PlanRun::ListTargets(const sql::Step& step,
                                              const metadata::Group& group) const {
  if (step.route != sql::Route::kKeys) return ListAllTargets(group);
  std::vector<HashedKey> keys;
  for (const sql::KeySource& key : step.keys) {
    const types::ValueView value = GetValue(key.value);
    std::vector<types::ValueView> elements{value};
    if (key.is_array && !value.is_null()) elements = types::DecodeArray(value).elements;
    if (elements.empty()) elements.emplace_back();
    for (const types::ValueView element : elements) {
      keys.emplace_back(types::HashValue(step.key_type.oid, element), element);
    }
  }
  const bool locks_keys = (step.touches_only_keys || session_.UsesTransactionSnapshot()) &&
                          keys.size() <= kMaxLockedKeyCount;
  return GroupKeys(std::move(keys), group, locks_keys, FindKeyInput(step).has_value());
}

std::vector<ShardTarget> PlanRun::GroupKeys(std::vector<HashedKey> keys,
                                            const metadata::Group& group, bool locks_keys,
                                            bool sends_keys) {
  std::ranges::sort(keys, {}, [&group](const HashedKey& key) {
    return std::pair(group.shard_map.GetShardIdForHash(key.first), key.first);
  });
  std::vector<ShardTarget> targets;
  for (const auto& [hash, value] : keys) {
    const ShardId shard_id = group.shard_map.GetShardIdForHash(hash);
    if (targets.empty() || targets.back().shard_id != shard_id) targets.push_back({shard_id});
    ShardTarget& target = targets.back();
    if (locks_keys && (target.key_hashes.empty() || target.key_hashes.back() != hash)) {
      target.key_hashes.push_back(hash);
    }
    if (!sends_keys) continue;
    types::AppendValue(value, &target.keys.rows);
    ++target.keys.row_count;
  }
  return targets;
}

// Only a split's parent has the rows of an earlier snapshot. A long statement's inserts need not
// meet it, unless a later statement must see them there.
bool PlanRun::UsesLatestShardMap(const sql::Step& step) const {
  return snapshot_ == nullptr ||
         (step.TakesLocks() && !step.scans_shard_tables && !session_.UsesTransactionSnapshot()) ||
         !KINTSUGI_SAFETY_RULE("snapshot_keeps_shard_map");
}

Result<const metadata::Group*> PlanRun::FindGroup(const sql::Step& step) {
  const metadata::Group* group = session_.context.snapshot()->FindGroup(step.colocation_id);
  if (group == nullptr) {
    RETURN_IF_ERROR(CheckSchema());
    return MakeError(sqlstate::kInternalError, "co-location group {} has no shards",
                     step.colocation_id);
  }
  if (!group->shard_map.has_explicit_ranges()) return group;
  if (session_.shard_transaction != nullptr) {
    RETURN_IF_ERROR(session_.shard_transaction->CheckShardsAreRouted(*session_.context.snapshot()));
  }
  if (UsesLatestShardMap(step)) return group;
  const metadata::Group* earlier_group = snapshot_->metadata().FindGroup(step.colocation_id);
  return earlier_group != nullptr ? earlier_group : group;
}

CallOptions PlanRun::MakeCallOptions(const sql::Step& step) {
  // The triggers of a write may read reference tables.
  return {.cancellation = &session_.statement.cancellation(),
          .schema_guard = this,
          .reads_reference_tables = step.IsWrite() || !step.reference_table_ids.empty(),
          .reference_table_ids = &step.reference_table_ids,
          .reference_column_mask = step.reference_column_mask,
          .is_direct_join = snapshot_ == nullptr && prediction_ != Prediction::kRunning &&
                            step.scans_shard_tables && !step.reference_table_ids.empty(),
          .lock_timeout_ms = session_.settings.lock_timeout_ms,
          .process_id = session_.host.GetProcessId()};
}

uint32_t PlanRun::GetLockTimeoutMs(const sql::Step& step) const {
  if (step.fails_if_locked) return 1;
  // Parallel bulk loads take turns on the shards, for as long as their sizes require.
  if (copy_row_count_ != 0) return static_cast<uint32_t>(session_.settings.lock_timeout_ms);
  return session_.GetLockTimeoutMs();
}

bool PlanRun::IsWholeTransaction(const sql::Step& step) const {
  return !session_.is_in_transaction && !session_.UsesTransactionSnapshot() &&
         session_.shard_transaction == nullptr && &step == &plan_.steps.back();
}

ShardTransaction* PlanRun::ChooseTransaction(const sql::Step& step, bool is_single_request) {
  return is_single_request && IsWholeTransaction(step) ? nullptr : &session_.GetShardTransaction();
}

Status PlanRun::CheckSchema() {
  const metadata::Client& metadata = session_.context.metadata();
  const catalog::CatalogPtr& catalog = metadata.snapshot()->catalog;
  // Without the table locks, a change that leaves the definitions alone may be a TRUNCATE. And a
  // request may follow a change that has its exclusive lock, and is not published yet.
  bool is_valid = metadata.session_id() == session_.lock_session_id;
  if (catalog == session_.statement.published_catalog()) {
    if (is_valid) return {};
    if (snapshot_ != nullptr && std::ranges::none_of(plan_.steps, &sql::Step::TakesLocks))
      return {};
  }
  for (const sql::TableAccess& access : plan_.tables) {
    is_valid = is_valid && HaveSameDefinition(
                               session_.statement.published_catalog()->FindTable(access.table_id),
                               catalog->FindTable(access.table_id));
  }
  // The transaction that drains these tables may hold the row locks that this statement waits for.
  if (std::ranges::any_of(plan_.steps, &sql::Step::TakesLocks)) {
    is_valid = is_valid && !session_.context.table_locks().IsReserved(
                               plan_.tables, {}, session_.schema_transaction.job_id());
  }
  if (!is_valid) return MakeError(kCatalogChanged, "a table changed during the statement");
  session_.statement.set_published_catalog(catalog);
  if (MayReadPartialCascade(plan_.steps[results_.size()])) {
    return MakeError(kSnapshotLost, "a cascade from a reference table began during the statement");
  }
  return {};
}

}  // namespace kintsugi::coordinator
