#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/status.h"
#include "io/task.h"
#include "rpc/data.pb.h"
#include "rpc/pseudo_tables.h"

namespace kintsugi::coordinator {

// What a WRITE locks on its shard: these tables, and those that they cascade to.
struct WriteScope {
  std::set<TableId> table_ids;
  std::optional<uint64_t> key_hash;  // If set, only their rows under this key.
};

// For the insert of a job's decision record, and for the search that must follow it.
inline WriteScope MakeRecordScope(uint64_t job_id) {
  return {.table_ids = {rpc::GetJobTableId(job_id)}, .key_hash = job_id};
}

// How schema changes reach shards, on one SQL loop. These requests take no table lock. Each carries
// the schema and reference versions of the loop's current metadata, and is sent again after a
// failover, BUSY or STALE_SCHEMA. Results are the statement's rows in the row codec. Any number of
// requests may be in flight, and destroying a Task abandons its request.
class ShardRunner {
 public:
  // Destroying it before Commit aborts it.
  class Transaction {
   public:
    virtual ~Transaction() = default;
    // Runs `statement` on `shard_ids`, which must be ascending and of one group. It locks the rows
    // that it changes in `table_ids` and by cascades, and waits for them in shard order, so that it
    // deadlocks with no single statement. Such a wait fails with 55P03 after `timeout_ms`.
    virtual Task<Status> WriteRows(std::vector<ShardId> shard_ids, rpc::Statement statement,
                                   std::set<TableId> table_ids, uint32_t timeout_ms) = 0;
    virtual Task<Result<std::string>> Write(ShardId shard_id, rpc::Statement statement,
                                            WriteScope scope) = 0;
    // Fails if a deferred violation remains on the shard, of a key that is immediate in `modes`.
    // `reference_change` holds the uncommitted rows that the checks see.
    virtual Task<Status> RunDeferredChecks(ShardId shard_id, const rpc::TransactionState& modes,
                                           const std::string& reference_change) = 0;
    // Fails with 08007 if the outcome is unknown.
    virtual Task<Status> Commit() = 0;
  };

  virtual ~ShardRunner() = default;

  // The number of requests with small results that keeps all workers busy.
  virtual size_t GetConcurrency() const = 0;
  // Whether Read and Write on the shard belong to an open transaction, which a failover ends.
  virtual bool IsParticipant(ShardId /*shard_id*/) const { return false; }
  // A READ.
  virtual Task<Result<std::string>> Read(ShardId shard_id, rpc::Statement statement) = 0;
  // A WRITE with no transaction. Without SQL it is a fence, and has an empty `scope`.
  virtual Task<Result<std::string>> Write(ShardId shard_id, rpc::Statement statement,
                                          WriteScope scope) = 0;
  // A BUILD_INDEX.
  virtual Task<Result<rpc::IndexBuildStatus>> BuildIndex(ShardId shard_id,
                                                         std::string index_name) = 0;
  virtual std::unique_ptr<Transaction> BeginTransaction() = 0;
};

}  // namespace kintsugi::coordinator
