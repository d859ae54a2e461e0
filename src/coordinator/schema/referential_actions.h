#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "common/status.h"
#include "coordinator/reference/key_removal.h"
#include "coordinator/schema/schema_locks.h"
#include "coordinator/schema/schema_service.h"
#include "io/task.h"

namespace kintsugi::coordinator {

// Whether shards may hold rows that reference the removed keys.
bool IsReferenced(const catalog::Catalog& catalog, const KeyRemoval& removal);
bool RemovesReferencedKeys(const catalog::Catalog& catalog,
                           std::span<const ReferenceEffect> effects);
// False if the removal's action, and every action that it causes, only deletes rows.
bool MayViolateConstraint(const catalog::Catalog& catalog, const KeyRemoval& removal);

// Runs the searches of `statements`, and returns whether the shard needs their action.
Task<Result<bool>> SearchShard(ShardRunner& runner, ShardId shard_id,
                               const RemovalStatements& statements);

// What the key removals of reference writes do on shards, outside the session's shard transaction.
class ReferentialActions {
 public:
  // Deferred checks run only at kCommit.
  enum class Timing { kStatementEnd, kCommit };

  // `unmarked_rows` are the retiring rows without their marks, which concern only other writers.
  ReferentialActions(SchemaService& service, SchemaLocks& locks, const catalog::Catalog& catalog,
                     std::span<const ReferenceEffect> effects, Timing timing,
                     const std::string& unmarked_rows = "");

  std::vector<ColocationId> ListGroups() const;
  // Finds the group's shards that need an action. Fails with 23503 if a row refuses a removal.
  Task<Status> SearchGroup(ShardRunner& runner, ColocationId group_id);
  Task<Status> SearchAllGroups(ShardRunner& runner);
  // Returns the result of the searches.
  std::vector<ShardId> ListReferencingShards() const;

  // Runs the actions on these referencing shards, and locks the rows that they change.
  Task<Status> Apply(ShardRunner::Transaction& transaction, std::vector<ShardId> shard_ids);
  // Applies the actions to each referencing shard and rolls them back, to report their errors.
  Task<Status> DryRun();

 private:
  size_t MeasureLargestAction() const;
  Task<Status> Search(ShardRunner& runner, ColocationId group_id, ShardId shard_id);
  Task<Status> RunDeferredChecks(ShardRunner::Transaction& transaction,
                                 std::vector<ShardId> shard_ids,
                                 const rpc::TransactionState& modes);
  Task<Status> DryRunShard(ShardId shard_id);

  SchemaService& service_;
  SchemaLocks& locks_;
  const Timing timing_;
  const std::string change_;
  std::map<ColocationId, std::vector<RemovalStatements>> statements_;  // In statement order.
  std::map<ShardId, ColocationId> referencing_shards_;
};

}  // namespace kintsugi::coordinator
