#include "coordinator/execution/row_partitioner.h"

#include <algorithm>
#include <utility>

#include "types/hash.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

// Tracking takes about two bytes of memory for each row.
constexpr uint64_t kMaxTrackedRowCount = 8 << 20;
// Beyond kMaxLockedKeyCount, an input still locks only its keys if each shard's part is short.
const ShrinkableLimit<uint64_t> kMaxKeyedRowsPerShard("row_partitioner.max_keyed_rows_per_shard",
                                                      128, 1);
constexpr uint64_t kMaxKeyedRowCount = 1 << 20;
// Such an input is one request, which the coordinator and the worker hold in memory.
constexpr uint64_t kMaxUnsplitInputBytes = uint64_t{512} << 20;

}  // namespace

RowPartitioner::RowPartitioner(LoopContext& context, const sql::Step& step, metadata::Group group,
                               TemporarySpacePtr account)
    : step_(step),
      group_(std::move(group)),
      spool_(context, std::move(account)),
      lists_keys_(step.route == sql::Route::kPartitionedInput && step.touches_only_keys) {}

Status RowPartitioner::AppendRows(RowBatchView batch) {
  if (batch.row_count == 0) return {};
  if (step_.route == sql::Route::kPlainShard) {
    const ShardTarget& target = GetPartition(group_.shard_map.GetShardId(0)).target;
    spool_.AppendToPartition(target.partition, batch);
    return CheckInputSize(target);
  }
  const uint64_t max_row_count = std::max<uint64_t>(
      kMaxLockedKeyCount,
      std::min(kMaxKeyedRowsPerShard * group_.shard_map.shard_count(), kMaxKeyedRowCount));
  if (spool_.row_count() + batch.row_count > max_row_count) lists_keys_ = false;
  types::RowReader reader(batch.rows);
  for (uint64_t i = 0; i < batch.row_count; ++i) {
    const std::string_view row_start = reader.remaining();
    types::ValueView key;
    if (!reader.SkipValues(step_.key_column) || !reader.ReadValue(&key) ||
        !reader.SkipValues(batch.column_count - step_.key_column - 1)) {
      return MakeError(sqlstate::kInternalError, "row {} of {} columns is malformed", i,
                       batch.column_count);
    }
    const std::string_view row = row_start.substr(0, row_start.size() - reader.remaining().size());
    const uint64_t hash = types::HashValue(step_.key_type.oid, key);
    Partition& partition = GetPartition(group_.shard_map.GetShardIdForHash(hash));
    ShardTarget& target = partition.target;
    if (const uint64_t index = spool_.row_count(); index < kMaxTrackedRowCount) {
      const uint64_t gap = index - std::exchange(partition.last_input_index, index);
      types::AppendValue(types::ValueView::Integer(static_cast<int64_t>(gap)),
                         &partition.input_gaps);
    }
    if (lists_keys_) target.key_hashes.push_back(hash);
    spool_.AppendToPartition(target.partition, {row, 1, batch.column_count});
    if (spool_.size_bytes() > kMaxUnsplitInputBytes) RETURN_IF_ERROR(CheckInputSize(target));
  }
  return {};
}

Task<Status> RowPartitioner::AppendPartitions(const RowPartitioner& source,
                                              Cancellation* cancellation) {
  has_input_order_ = false;
  for (size_t partition = 0; partition < source.spool_.GetPartitionCount(); ++partition) {
    for (size_t index = 0; index < source.spool_.GetBatchCount(partition); ++index) {
      CO_ASSIGN_OR_RETURN(const RowBatch batch, co_await source.spool_.ReadBatch(index, partition));
      if (IsFull()) CO_RETURN_IF_ERROR(co_await WaitUntilWritable(cancellation));
      CO_RETURN_IF_ERROR(AppendRows(batch.view()));
    }
  }
  co_return Status();
}

bool RowPartitioner::HasOnlyShardsOf(const metadata::ShardMap& shard_map) const {
  return std::ranges::all_of(
      partitions_, [&](const auto& entry) { return shard_map.ContainsShard(entry.first); });
}

Status RowPartitioner::CheckInputSize(const ShardTarget& target) const {
  if (step_.is_splittable || step_.is_batchable ||
      spool_.GetSizeBytes(target.partition) <= kMaxUnsplitInputBytes)
    return {};
  return Error{
      .sqlstate = std::string(sqlstate::kProgramLimitExceeded),
      .message = fmt::format("the statement sends more than {} bytes to shard {} in one piece",
                             kMaxUnsplitInputBytes, target.shard_id),
      .hint = "Split it into several statements."};
}

void RowPartitioner::FillStatement(ShardStatement& statement) const {
  statement.partitioned_input = &spool_;
  statement.targets.clear();
  for (const auto& entry : partitions_) {
    auto& hashes = statement.targets.emplace_back(entry.second.target).key_hashes;
    if (!lists_keys_) hashes.clear();
    std::sort(hashes.begin(), hashes.end());
    hashes.erase(std::unique(hashes.begin(), hashes.end()), hashes.end());
  }
  std::ranges::sort(statement.targets, {}, &ShardTarget::shard_id);
}

void RowPartitioner::AssignPartitions(ShardStatement& statement) const {
  const auto has_rows = [this](const ShardTarget& target) {
    return partitions_.contains(target.shard_id);
  };
  if (!std::ranges::all_of(statement.targets, has_rows)) return;
  statement.partitioned_input = &spool_;
  statement.partitioned_input_index = static_cast<int>(step_.keyed_input_index.value_or(0));
  for (ShardTarget& target : statement.targets)
    target.partition = partitions_.at(target.shard_id).target.partition;
}

std::optional<uint64_t> RowPartitioner::FindInputIndex(ShardId shard_id, uint64_t row_index) const {
  if (step_.route == sql::Route::kPlainShard) return row_index;
  if (!has_input_order_) return std::nullopt;
  types::RowReader reader(partitions_.at(shard_id).input_gaps);
  uint64_t input_index = 0;
  for (uint64_t i = 0; i <= row_index; ++i) {
    types::ValueView gap;
    if (!reader.ReadValue(&gap)) return std::nullopt;
    input_index += gap.integer();
  }
  return input_index;
}

RowPartitioner::Partition& RowPartitioner::GetPartition(ShardId shard_id) {
  Partition& partition = partitions_[shard_id];
  if (partition.target.shard_id == 0) {
    partition.target.shard_id = shard_id;
    partition.target.partition = spool_.AddPartition();
  }
  return partition;
}

}  // namespace kintsugi::coordinator
