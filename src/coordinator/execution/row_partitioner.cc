#include "coordinator/execution/row_partitioner.h"

#include <algorithm>
#include <utility>

#include "types/hash.h"
#include "types/row.h"

namespace kintsugi::coordinator {

RowPartitioner::RowPartitioner(LoopContext& context, const sql::Step& step, metadata::Group group)
    : step_(step),
      group_(std::move(group)),
      spool_(context),
      lists_keys_(step.route == sql::Route::kPartitionedInput && step.touches_only_keys) {}

Status RowPartitioner::AppendRows(RowBatchView batch) {
  if (batch.row_count == 0) return {};
  if (step_.route == sql::Route::kPlainShard) {
    const ShardTarget& target = GetTarget(group_.first_shard_id);
    spool_.AppendToPartition(target.partition, batch);
    return CheckShardTransactionSize(target.shard_id, spool_.GetSizeBytes(target.partition));
  }
  if (spool_.row_count() + batch.row_count > kMaxLockedKeyCount) lists_keys_ = false;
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
    ShardTarget& target = GetTarget(group_.GetShardId(hash));
    if (lists_keys_) target.key_hashes.push_back(hash);
    spool_.AppendToPartition(target.partition, {row, 1, batch.column_count});
    if (spool_.size_bytes() > kMaxShardTransactionBytes) {
      RETURN_IF_ERROR(
          CheckShardTransactionSize(target.shard_id, spool_.GetSizeBytes(target.partition)));
    }
  }
  return {};
}

void RowPartitioner::FillStatement(ShardStatement& statement) const {
  statement.partitioned_input = &spool_;
  statement.targets.clear();
  for (const auto& entry : targets_) {
    auto& hashes = statement.targets.emplace_back(entry.second).key_hashes;
    if (!lists_keys_) hashes.clear();
    std::sort(hashes.begin(), hashes.end());
    hashes.erase(std::unique(hashes.begin(), hashes.end()), hashes.end());
  }
  std::sort(statement.targets.begin(), statement.targets.end(),
            [](const ShardTarget& left, const ShardTarget& right) {
              return left.shard_id < right.shard_id;
            });
}

ShardTarget& RowPartitioner::GetTarget(ShardId shard_id) {
  ShardTarget& target = targets_[shard_id];
  if (target.shard_id == 0) {
    target.shard_id = shard_id;
    target.partition = spool_.AddPartition();
  }
  return target;
}

}  // namespace kintsugi::coordinator
