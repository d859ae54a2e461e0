#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <vector>

#include "common/status.h"
#include "coordinator/execution/fan_out.h"
#include "coordinator/execution/row_sink.h"
#include "coordinator/execution/row_spool.h"
#include "metadata/snapshot.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// Splits the first input of a step of kPartitionedInput or kPlainShard by shard, in bounded memory.
class RowPartitioner final : public RowSink {
 public:
  // `step` must outlive the partitioner.
  RowPartitioner(LoopContext& context, const sql::Step& step, metadata::Group group);

  Status AppendRows(RowBatchView batch) override;
  bool IsFull() const override { return spool_.IsFull(); }
  Task<Status> WaitUntilWritable(Cancellation* cancellation) override {
    return spool_.WaitUntilWritable(cancellation);
  }

  // Sets the targets and the partitioned input, which lives as long as this object.
  void FillStatement(ShardStatement& statement) const;

 private:
  ShardTarget& GetTarget(ShardId shard_id);

  const sql::Step& step_;
  const metadata::Group group_;
  RowSpool spool_;
  absl::flat_hash_map<ShardId, ShardTarget> targets_;
  bool lists_keys_;
};

}  // namespace kintsugi::coordinator
