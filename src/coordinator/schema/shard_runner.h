#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/status.h"
#include "io/task.h"
#include "rpc/data.pb.h"

namespace kintsugi::coordinator {

// How schema changes reach shards, on one SQL loop. These requests take no table lock. Each carries
// the schema and reference versions of the loop's current metadata, and is sent again after a
// failover, BUSY or STALE_SCHEMA. Results are the statement's rows in the row codec. Any number of
// requests may be in flight, and destroying a Task abandons its request.
class ShardRunner {
 public:
  // A transaction of whole-shard WRITEs. Destroying it before Commit aborts it.
  class Transaction {
   public:
    virtual ~Transaction() = default;
    // Locks the shards as a statement does, so that it deadlocks with none. `shard_ids` must be
    // ascending. A wait for one of them fails with 55P03 after `timeout_ms`.
    virtual Task<Status> Lock(std::vector<ShardId> shard_ids, uint32_t timeout_ms) = 0;
    // Calls for different shards may be in flight together.
    virtual Task<Result<std::string>> Write(ShardId shard_id, rpc::Statement statement) = 0;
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
  // A WRITE with no transaction and no key hashes, which runs after every open transaction of the
  // shard has ended.
  virtual Task<Result<std::string>> Write(ShardId shard_id, rpc::Statement statement) = 0;
  // A WRITE with no transaction, which waits only for the holder of `key_hash` or the whole shard.
  virtual Task<Result<std::string>> WriteKey(ShardId shard_id, rpc::Statement statement,
                                             uint64_t key_hash) = 0;
  // A BUILD_INDEX.
  virtual Task<Result<rpc::IndexBuildStatus>> BuildIndex(ShardId shard_id,
                                                         std::string index_name) = 0;
  virtual std::unique_ptr<Transaction> BeginTransaction() = 0;
};

}  // namespace kintsugi::coordinator
