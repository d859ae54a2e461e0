#pragma once

#include <map>
#include <set>
#include <span>

#include "common/shard_lock.h"
#include "coordinator/execution/cluster_snapshot.h"
#include "coordinator/execution/loop_context.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// Fails with 40001 if the rows of one of `table_ids`, which are reference tables, differ.
Status CheckReferenceTables(const std::set<TableId>& table_ids, const metadata::Snapshot& old_state,
                            const metadata::Snapshot& new_state);

// What a serializable transaction has read from its snapshot. It may commit writes only if none of
// that has changed by its commit's timestamp. See journal/isolation-levels.md.
class ReadSet {
 public:
  struct Shard {
    std::map<uint64_t, LockModes> locks;  // By tag.
    std::set<TableId> table_ids;
  };

  // Workers track writes for as long as `snapshot` is open.
  ReadSet(LoopContext& context, std::shared_ptr<const ClusterSnapshot> snapshot)
      : context_(context), snapshot_(std::move(snapshot)) {}

  // Adds the plan's reference tables. Fails if the transaction could not be validated with it.
  Status AddPlan(const sql::Plan& plan);
  // `locks` cover what `scans` read on the shard.
  void AddLocks(ShardId shard_id, std::span<const sql::TableScan> scans,
                std::span<const ShardLock> locks);

  // The row locks of a write protect the outcome of its foreign key and uniqueness checks, until a
  // rollback to a savepoint makes those reads. Empty `key_hashes` stand for the whole shard.
  void RecordChecks(const sql::Plan& plan, const sql::Step& write, ShardId shard_id,
                    std::span<const uint64_t> key_hashes);
  // `locks` cover what sql::Step::unique_checks read on the shard.
  void RecordUniqueChecks(TableId table_id, ShardId shard_id, std::span<const ShardLock> locks);
  // For SET CONSTRAINTS, which shows the outcome of the checks that earlier writes have deferred.
  void RepeatDeferrableChecks();
  uint64_t check_count() const { return check_count_; }
  // Adds the reads of the checks that were recorded after the first `retained_count`.
  void RollBackChecks(uint64_t retained_count);

  const std::map<ShardId, Shard>& shards() const { return shards_; }
  // Makes `request`, a PREPARE or COMMIT, validate the reads of its shard.
  void AttachRequest(rpc::Request& request) const;
  // Returns the value of rpc::Commit::max_metadata_index.
  Task<Result<metadata::LogIndex>> ValidateReferenceTables(Cancellation* cancellation) const;

 private:
  struct CheckedRows {
    std::map<uint64_t, LockModes> locks;  // By tag.
    bool has_all_keys = false;
    bool is_deferrable = false;
    uint64_t last_check_number = 0;
  };

  CheckedRows& RecordCheck(TableId table_id, ShardId shard_id, std::span<const ShardLock> locks);

  LoopContext& context_;
  const std::shared_ptr<const ClusterSnapshot> snapshot_;
  std::map<ShardId, Shard> shards_;
  std::set<TableId> reference_table_ids_;
  std::set<TableId> locked_reference_table_ids_;  // By its writes.
  std::map<std::pair<TableId, ShardId>, CheckedRows> checked_rows_;
  std::map<TableId, uint64_t> reference_check_numbers_;  // The last one for each table.
  uint64_t check_count_ = 0;
};

}  // namespace kintsugi::coordinator
