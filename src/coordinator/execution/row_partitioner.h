#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <optional>
#include <string>

#include "common/status.h"
#include "coordinator/execution/fan_out.h"
#include "coordinator/execution/row_sink.h"
#include "coordinator/execution/row_spool.h"
#include "metadata/snapshot.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// Splits the first input of a step of kPartitionedInput or kPlainShard by shard, in bounded memory,
// or the keyed input of a step of kKeys.
class RowPartitioner final : public RowSink {
 public:
  // `step` must outlive the partitioner.
  RowPartitioner(LoopContext& context, const sql::Step& step, metadata::Group group,
                 TemporarySpacePtr account);

  Status AppendRows(RowBatchView batch) override;
  bool IsFull() const override { return spool_.IsFull(); }
  Task<Status> WaitUntilWritable(Cancellation* cancellation) override {
    return spool_.WaitUntilWritable(cancellation);
  }

  // Appends the rows of `source`. FindInputIndex() then finds nothing.
  Task<Status> AppendPartitions(const RowPartitioner& source, Cancellation* cancellation);
  bool HasOnlyShardsOf(const metadata::ShardMap& shard_map) const;

  // Sets the targets and the partitioned input, which lives as long as this object.
  void FillStatement(ShardStatement& statement) const;

  // Sets the partitioned input for the targets that `statement` has, if each of them has rows.
  void AssignPartitions(ShardStatement& statement) const;

  // Returns the position among all appended rows of a row of the shard's partition. Only the first
  // few million rows are tracked.
  std::optional<uint64_t> FindInputIndex(ShardId shard_id, uint64_t row_index) const;
  uint64_t row_count() const { return spool_.row_count(); }

 private:
  struct Partition {
    ShardTarget target;
    // For each row, the distance in the input from the previous one, in the row codec.
    std::string input_gaps;
    uint64_t last_input_index = 0;
  };

  Partition& GetPartition(ShardId shard_id);
  Status CheckInputSize(const ShardTarget& target) const;

  const sql::Step& step_;
  const metadata::Group group_;
  RowSpool spool_;
  absl::flat_hash_map<ShardId, Partition> partitions_;
  bool lists_keys_;
  bool has_input_order_ = true;
};

}  // namespace kintsugi::coordinator
