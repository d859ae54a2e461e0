#include "coordinator/execution/fan_out.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "coordinator/execution/cluster_snapshot.h"
#include "coordinator/execution/concurrency_limits.h"
#include "coordinator/schema/request_memory.h"
#include "rpc/operations.h"
#include "storage/execution/row_lock_set.h"

namespace kintsugi::coordinator {
namespace {

const ShrinkableLimit<uint64_t> kInputBatchSizeBytes("fan_out.input_batch_size_bytes", 1 << 20,
                                                     256);
// A larger statement does not travel with its lock requests, whose memory is not charged.
constexpr size_t kMaxSmallWriteBytes = 64 << 10;
constexpr size_t kMaxSmallWriteTotalBytes = 4 << 20;  // For all its shards.
// More than kMaxFanOutConcurrency requests are in flight only if their responses should fit in
// this.
constexpr size_t kMaxExpectedResponseBytes = 4 << 20;
// The responses in flight should fit in this share of the node's memory limit.
constexpr int64_t kResponseMemoryDivisor = 16;
constexpr size_t kAssumedResponseBytes = 256 << 10;

// A write of at most this many shards is locked one shard after another once it has met a conflict.
const ShrinkableLimit<size_t> kMaxSequentialShardCount("fan_out.max_sequential_shard_count", 64, 1);
// How long a parallel attempt waits for locks, for at most that many shards and for more.
constexpr uint32_t kShortAttemptTimeoutMs = 5;
constexpr uint32_t kLongAttemptTimeoutMs = 100;

}  // namespace

bool HasFewKeyedTargets(std::span<const ShardTarget> targets) {
  return targets.size() <= kMaxSequentialShardCount && !targets[0].key_hashes.empty();
}

bool ShardStatement::IsSmallWrite() const {
  if (partitioned_input != nullptr && partitioned_input->size_bytes() > kInputBatchSizeBytes) {
    return false;
  }
  if (HasFewKeyedTargets(targets)) return statement.ByteSizeLong() <= kMaxSmallWriteBytes;
  // New rows rarely meet a lock, so only the memory of requests and responses limits their shards.
  return only_adds_rows && !targets[0].key_hashes.empty() &&
         (column_count == 0 || targets.size() <= kMaxFanOutConcurrency) &&
         statement.ByteSizeLong() * targets.size() <= kMaxSmallWriteTotalBytes;
}

bool ShardStatement::HasSeveralBatches() const {
  return partitioned_input != nullptr && splits_input &&
         std::ranges::any_of(targets, [this](const ShardTarget& target) {
           return partitioned_input->GetSizeBytes(target.partition) > kInputBatchSizeBytes;
         });
}

bool ShardStatement::IsSingleRequest() const { return targets.size() == 1 && !HasSeveralBatches(); }

FanOut::FanOut(ShardClient& client, const ShardStatement& statement, ShardTransaction* transaction,
               RowSink* sink)
    : client_(client),
      statement_(statement),
      transaction_(transaction),
      sink_(sink),
      input_positions_(statement.partitioned_input == nullptr ? 0 : statement.targets.size()) {}

Task<Status> FanOut::Read() {
  if (statement_.partitioned_input != nullptr || statement_.key_input_index) {
    return RunStatement(rpc::Request::kRead);
  }
  // Each shard mixes its id into the statement's random seed.
  rpc::Request shared;
  *shared.mutable_statement() = statement_.statement;
  serialized_read_ = shared.SerializeAsString();
  return RunStatement(rpc::Request::kRead);
}

Task<Result<uint64_t>> FanOut::Write() {
  const std::vector<ShardTarget>& targets = statement_.targets;
  KINTSUGI_CHECK(transaction_ != nullptr || statement_.IsSingleRequest());
  const bool needs_locks = targets.size() > 1 && !statement_.are_targets_locked;
  const bool is_small =
      needs_locks && (statement_.waits_in_shard_order || statement_.IsSmallWrite());
  if (is_small) held_responses_.resize(targets.size());
  // The last write of a transaction prepares its shard, if another one can decide.
  if (statement_.write.is_last_write() && statement_.IsSingleRequest()) {
    const ShardId shard_id = transaction_->ChooseDecidingShard();
    if (shard_id != 0 && shard_id != targets[0].shard_id) {
      transaction_->SetDecidingShard(deciding_shard_id_ = shard_id);
    }
  }
  if (needs_locks) CO_RETURN_IF_ERROR(co_await LockTargets(is_small));
  if (!is_small) CO_RETURN_IF_ERROR(co_await RunStatement(rpc::Request::kWrite));
  for (const rpc::Response& response : held_responses_) {
    CO_RETURN_IF_ERROR(DeliverResponse(response));
  }
  co_return changed_row_count_;
}

Task<Result<bool>> FanOut::Lock() {
  if (statement_.targets.size() > 1) {
    CO_RETURN_IF_ERROR(co_await LockTargets(/*includes_statement=*/false));
  } else {
    Indexes single(1, 0);
    CO_ASSIGN_OR_RETURN(single, co_await RequestLocks(single, /*includes_statement=*/false,
                                                      /*is_attempt=*/false));
  }
  co_return has_later_changes_;
}

Task<Result<bool>> FanOut::TryLock() {
  Indexes indexes(statement_.targets.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  CO_ASSIGN_OR_RETURN(const Indexes conflicts,
                      co_await RequestLocks(indexes, /*includes_statement=*/false,
                                            /*is_attempt=*/true));
  co_return has_later_changes_ || !conflicts.empty();
}

Task<Status> FanOut::RunStatement(rpc::Operation operation) {
  const bool is_recorded = operation == rpc::Request::kWrite && transaction_ != nullptr;
  NodeMemoryCharge charge;
  CO_ASSIGN_OR_RETURN(const size_t request_concurrency, ReserveRequests(charge));
  CallGroup group(client_);
  Status status;
  size_t next_index = 0;
  while (true) {
    while (status.ok() && next_index < statement_.targets.size() &&
           group.active_count() < std::min(request_concurrency, GetResponseConcurrency())) {
      status = co_await StartCall(group, next_index++, operation, true, statement_.lock_timeout_ms);
    }
    // A failed write waits for its other requests, so that a savepoint can undo them.
    if (group.active_count() == 0 || (!status.ok() && !is_recorded)) co_return status;

    ShardCall* call = co_await group.WaitForReadyCall();
    if (is_recorded) transaction_->RecordWrite(*call);
    if (status.ok()) status = CheckCall(*call);
    while (status.ok() && sink_ != nullptr && sink_->IsFull()) {
      status = co_await sink_->WaitUntilWritable(statement_.call_options.cancellation);
    }
    if (status.ok()) status = DeliverResponse(call->response());
    if (status.ok() && call->has_more_rows()) {
      call->Continue();
      continue;
    }
    const size_t index = FindTarget(call->request().shard_id());
    if (call->response().rows().size() > kAssumedResponseBytes)
      rpc::Response().Swap(&call->response());
    group.Release(*call);
    if (status.ok() && HasMoreInput(index)) {
      status = co_await StartCall(group, index, operation, true, statement_.lock_timeout_ms);
    }
  }
}

Task<Status> FanOut::LockTargets(bool includes_statement) {
  Indexes pending(statement_.targets.size());
  std::iota(pending.begin(), pending.end(), 0);
  if (includes_statement && statement_.is_whole_transaction) {
    // The first shard decides, so it must know the transaction before another one prepares.
    Indexes first(1, 0);
    CO_ASSIGN_OR_RETURN(first,
                        co_await RequestLocks(first, includes_statement, /*is_attempt=*/false));
    pending.erase(pending.begin());
    deciding_shard_id_ = statement_.targets[0].shard_id;
    transaction_->SetDecidingShard(deciding_shard_id_);
  }
  do {
    CO_ASSIGN_OR_RETURN(Indexes conflicts,
                        co_await RequestLocks(pending, includes_statement, /*is_attempt=*/true));
    if (conflicts.empty()) co_return Status();
    KINTSUGI_PROBE("coordinator.parallel_lock_conflict");
    CO_ASSIGN_OR_RETURN(
        pending, co_await ReleaseLocksAfterConflict(std::move(pending), std::move(conflicts)));
    const size_t wait_count = pending.size() <= kMaxSequentialShardCount ? pending.size() : 1;
    for (size_t i = 0; i < wait_count; ++i) {
      Indexes single(1, pending[i]);
      CO_ASSIGN_OR_RETURN(conflicts, co_await RequestLocks(std::move(single), includes_statement,
                                                           /*is_attempt=*/false));
    }
    pending.erase(pending.begin(), pending.begin() + static_cast<ptrdiff_t>(wait_count));
  } while (!pending.empty());
  co_return Status();
}

Task<Result<FanOut::Indexes>> FanOut::RequestLocks(Indexes indexes, bool includes_statement,
                                                   bool is_attempt) {
  const uint32_t attempt_timeout_ms =
      indexes.size() <= kMaxSequentialShardCount ? kShortAttemptTimeoutMs : kLongAttemptTimeoutMs;
  const uint32_t lock_timeout_ms = is_attempt ? attempt_timeout_ms : statement_.lock_timeout_ms;
  NodeMemoryCharge charge;
  size_t max_concurrency = GetRowlessConcurrency(client_.GetNodeCount());
  if (statement_.waits_in_shard_order) {
    CO_ASSIGN_OR_RETURN(max_concurrency, ReserveRequests(charge));
  }
  CallGroup group(client_);
  Status status;
  Indexes conflicts;
  size_t started_count = 0;
  while (true) {
    // The window grows with each granted lock, because a conflict wastes all that is in flight.
    const size_t concurrency =
        std::min(kMaxFanOutConcurrency + started_count - group.active_count(), max_concurrency);
    while (status.ok() && conflicts.empty() && started_count < indexes.size() &&
           group.active_count() < concurrency) {
      const size_t index = indexes[started_count++];
      if (!input_positions_.empty()) input_positions_[index] = {};
      status = co_await StartCall(group, index, rpc::Request::kWrite, includes_statement,
                                  lock_timeout_ms);
    }
    if (group.active_count() == 0) break;

    ShardCall* call = co_await group.WaitForReadyCall();
    transaction_->RecordWrite(*call);
    const size_t index = FindTarget(call->request().shard_id());
    if (call->status().ok()) {
      has_later_changes_ |= call->response().has_later_changes();
      if (includes_statement) held_responses_[index].Swap(&call->response());
    } else if (is_attempt && call->status().HasCode(sqlstate::kLockNotAvailable) &&
               !call->may_be_applied()) {
      conflicts.push_back(index);
    } else if (status.ok()) {
      status = CheckCall(*call);
    }
    group.Release(*call);
  }
  CO_RETURN_IF_ERROR(status);
  std::sort(conflicts.begin(), conflicts.end());
  conflicts.insert(conflicts.end(), indexes.begin() + static_cast<ptrdiff_t>(started_count),
                   indexes.end());
  co_return conflicts;
}

Task<Result<FanOut::Indexes>> FanOut::ReleaseLocksAfterConflict(Indexes attempted,
                                                                Indexes conflicts) {
  // Deadlock probes rely on a prepared transaction waiting for no lock. Later writes do not
  // prepare, because one shard after another would wait for its sync.
  const bool may_be_prepared = std::exchange(deciding_shard_id_, 0) != 0;
  Indexes pending;
  std::vector<ShardId> released_shard_ids;
  for (const size_t index : attempted) {
    if (index < conflicts.front() && !may_be_prepared) continue;
    const ShardId shard_id = statement_.targets[index].shard_id;
    if (std::binary_search(conflicts.begin(), conflicts.end(), index)) {
      pending.push_back(index);
    } else if (transaction_->GetWriteCount(shard_id) == 1) {
      // A shard with earlier writes stays locked. Deadlock detection covers that wait.
      pending.push_back(index);
      released_shard_ids.push_back(shard_id);
    }
  }
  CO_RETURN_IF_ERROR(co_await transaction_->AbortParticipants(
      std::move(released_shard_ids), statement_.call_options.cancellation));
  co_return pending;
}

Task<Status> FanOut::StartCall(CallGroup& group, size_t index, rpc::Operation operation,
                               bool includes_statement, uint32_t lock_timeout_ms) {
  const ShardTarget& target = statement_.targets[index];
  rpc::Request request;
  rpc::SetOperation(request, operation);
  request.set_shard_id(target.shard_id);
  request.mutable_key_hashes()->Add(target.key_hashes.begin(), target.key_hashes.end());
  if (statement_.snapshot != nullptr) statement_.snapshot->AttachRequest(request);
  if (target.read_locks) storage::SerializeLocks(*target.read_locks, request.mutable_read_locks());
  if (includes_statement && serialized_read_.empty()) {
    *request.mutable_statement() = statement_.statement;
    // Executions for the batches of one shard must not generate the same random values.
    request.mutable_statement()->mutable_context()->set_random_seed(client_.loop().GetRandom());
  }
  if (includes_statement && statement_.key_input_index) {
    *request.mutable_statement()->mutable_inputs(*statement_.key_input_index) =
        ConvertToRowSet(target.keys);
  }
  if (includes_statement && statement_.partitioned_input != nullptr) {
    if (statement_.is_batched_upsert) {
      request.mutable_statement()->mutable_transaction_state()->set_upsert_batch(
          input_positions_[index].next_row_index == 0 ? rpc::TransactionState::FIRST_BATCH
                                                      : rpc::TransactionState::LATER_BATCH);
    }
    CO_ASSIGN_OR_RETURN(RowBatch batch, co_await ReadInput(index));
    input_positions_[index].next_row_index += batch.row_count;
    *request.mutable_statement()->mutable_inputs(statement_.partitioned_input_index) =
        ConvertToRowSet(std::move(batch));
  }
  if (operation == rpc::Request::kWrite) {
    *request.mutable_write() = statement_.write;
    request.mutable_write()->set_lock_timeout_ms(lock_timeout_ms);
    request.mutable_write()->set_is_lock_attempt(lock_timeout_ms != statement_.lock_timeout_ms);
    if (transaction_ != nullptr) CO_RETURN_IF_ERROR(transaction_->AttachWrite(request));
    request.mutable_write()->set_is_last_write(
        deciding_shard_id_ != 0 || (statement_.is_whole_transaction && !held_responses_.empty()));
    request.mutable_write()->set_deciding_shard_id(deciding_shard_id_);
  } else {
    request.mutable_read()->set_skips_locked_rows(statement_.skips_locked_rows);
    if (transaction_ != nullptr) transaction_->AttachRead(request);
  }
  ShardCall& call = group.Acquire();
  call.request().Swap(&request);
  CallOptions options = statement_.call_options;
  options.shared_fields = serialized_read_;
  call.Start(options);
  co_return Status();
}

Task<Result<RowBatch>> FanOut::ReadInput(size_t index) {
  const RowSpool& input = *statement_.partitioned_input;
  const size_t partition = statement_.targets[index].partition;
  size_t& batch_index = input_positions_[index].next_batch_index;
  if (input.is_spilled() && prefetched_inputs_.empty()) {
    CO_RETURN_IF_ERROR(co_await PrefetchInputs(index));
  }
  if (auto prefetched = prefetched_inputs_.extract(index)) {
    batch_index = input.GetBatchCount(partition);
    co_return std::move(prefetched.mapped());
  }
  if (!statement_.splits_input) {
    max_input_bytes_ = std::max(max_input_bytes_, input.GetSizeBytes(partition));
    // The request and its serialized form.
    if (!memory_.SetUsage(2 * static_cast<int64_t>(max_input_bytes_))) {
      Error error = memory_.failure().error();
      error.detail = fmt::format("The statement must send {} bytes of rows to one shard at once.",
                                 max_input_bytes_);
      co_return error;
    }
  }
  const uint64_t max_size_bytes = statement_.splits_input ? kInputBatchSizeBytes : UINT64_MAX;
  Result<RowBatch> batch = co_await input.ReadBatches(partition, &batch_index, max_size_bytes);
  // One large row cannot be split either. Its request is serialized, and may be encrypted.
  if (batch.ok() && statement_.splits_input && batch->rows.size() > max_size_bytes) {
    CO_RETURN_IF_ERROR(CheckRowsInTransit(2 * batch->rows.size()));
  }
  co_return batch;
}

Task<Status> FanOut::PrefetchInputs(size_t first_index) {
  const RowSpool& input = *statement_.partitioned_input;
  std::vector<RowSpool::BatchRange> ranges;
  uint64_t size_bytes = 0;
  for (size_t index = first_index; index < statement_.targets.size(); ++index) {
    const size_t partition = statement_.targets[index].partition;
    size_bytes += input.GetSizeBytes(partition);
    if (size_bytes > kInputBatchSizeBytes) break;
    ranges.push_back({partition, 0, input.GetBatchCount(partition)});
  }
  CO_ASSIGN_OR_RETURN(std::vector<RowBatch> batches, co_await input.ReadRanges(std::move(ranges)));
  for (RowBatch& batch : batches) prefetched_inputs_[first_index++] = std::move(batch);
  co_return Status();
}

Status FanOut::DeliverResponse(const rpc::Response& response) {
  ++response_count_;
  max_response_bytes_ = std::max(max_response_bytes_, response.rows().size());
  changed_row_count_ += response.changed_row_count();
  if (sink_ == nullptr || response.row_count() == 0) return {};
  return sink_->AppendRows({response.rows(), response.row_count(), statement_.column_count});
}

Status FanOut::CheckCall(ShardCall& call) {
  const rpc::Request& request = call.request();
  if (!call.status().ok() && !input_positions_.empty() && request.statement().inputs_size() > 0) {
    const uint64_t end_index = input_positions_[FindTarget(request.shard_id())].next_row_index;
    failed_write_ = FailedWrite{
        request,
        end_index - request.statement().inputs(statement_.partitioned_input_index).row_count()};
  }
  if (call.status().ok() && statement_.is_batched_upsert && !call.response().has_tracked_upsert()) {
    return Error{.sqlstate = std::string(sqlstate::kProgramLimitExceeded),
                 .message = fmt::format("the worker of shard {} cannot run an upsert in batches",
                                        request.shard_id()),
                 .hint = "Upgrade that worker, or split the statement."};
  }
  return call.status();
}

size_t FanOut::FindTarget(ShardId shard_id) const {
  const auto target = std::partition_point(
      statement_.targets.begin(), statement_.targets.end(),
      [shard_id](const ShardTarget& candidate) { return candidate.shard_id < shard_id; });
  return target - statement_.targets.begin();
}

bool FanOut::HasMoreInput(size_t index) const {
  return statement_.partitioned_input != nullptr &&
         input_positions_[index].next_batch_index <
             statement_.partitioned_input->GetBatchCount(statement_.targets[index].partition);
}

Result<size_t> FanOut::ReserveRequests(NodeMemoryCharge& charge) const {
  uint64_t request_size_bytes = 1 + statement_.statement.ByteSizeLong();
  // `memory_` is charged for the largest unsplit input, which suffices if it is the only one.
  const size_t min_target_count = statement_.splits_input ? 1 : 2;
  if (statement_.partitioned_input != nullptr && statement_.targets.size() >= min_target_count) {
    const uint64_t mean_size_bytes =
        statement_.partitioned_input->size_bytes() / statement_.targets.size();
    request_size_bytes += statement_.splits_input
                              ? std::min(mean_size_bytes, kInputBatchSizeBytes.value())
                              : mean_size_bytes;
  }
  const size_t max_count =
      std::min(statement_.targets.size(), GetRowlessConcurrency(client_.GetNodeCount()));
  return ReserveConcurrentRequests(request_size_bytes, max_count, charge);
}

// Shards are hash partitions, so the responses so far are a random sample of the rest. Of as many
// more, about one is larger than all of them.
size_t FanOut::GetResponseConcurrency() const {
  if (sink_ == nullptr) return SIZE_MAX;
  const auto max_bytes = static_cast<size_t>(GetNodeMemoryLimitBytes() / kResponseMemoryDivisor);
  // Small responses arrive first, so the window opens only gradually.
  const size_t fitting_count = std::min(max_bytes / kAssumedResponseBytes + response_count_,
                                        max_bytes / (1 + max_response_bytes_));
  const size_t useful_count =
      std::max(kMaxFanOutConcurrency,
               std::min({response_count_, kMaxExpectedResponseBytes / (1 + max_response_bytes_),
                         GetBatchingConcurrency(client_.GetNodeCount())}));
  return std::clamp<size_t>(fitting_count, 1, useful_count);
}

}  // namespace kintsugi::coordinator
