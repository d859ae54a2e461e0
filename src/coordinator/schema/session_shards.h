#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/names.h"
#include "coordinator/schema/schema_service.h"
#include "coordinator/schema/shard_runner.h"
#include "sql/parser.h"

namespace kintsugi::coordinator {

// From old to new ids.
using ObjectIdMap = std::map<catalog::ObjectId, catalog::ObjectId>;

// One session's transaction on shards, as its schema transaction uses it. On a participant, Read
// and Write run inside that transaction.
class SessionShards : public ShardRunner {
 public:
  // The shards that the transaction has written or locked, in id order.
  virtual std::vector<ShardId> ListParticipants() const = 0;
  // Makes the shard a participant.
  virtual Task<Result<std::string>> WriteInTransaction(ShardId shard_id, rpc::Statement statement,
                                                       WriteScope scope) = 0;
  // Makes a participant migrate to the current schema version, and adapt the transaction's writes.
  virtual Task<Status> MigrateParticipant(ShardId shard_id) = 0;
  // Moves the modes of SET CONSTRAINTS to the constraints' new ids.
  virtual void RenumberConstraintModes(const ObjectIdMap& new_ids) = 0;
  // The foreign keys whose violations writes on shards have deferred.
  virtual std::set<catalog::ObjectId> ListDeferredConstraints() const = 0;
  // For the events of a reference write or of its cascade, under `catalog` and the write's `modes`.
  virtual void RecordKeyEvents(std::span<const rpc::KeyEvent> events,
                               const catalog::Catalog& catalog,
                               const rpc::TransactionState& modes) = 0;
  // Makes `cascade` report the rows of `child` that it writes: see QueuedChecks::TrackRows.
  virtual void TrackRows(const catalog::Table& child, const catalog::Catalog& catalog,
                         rpc::Statement& cascade) const = 0;
  // Removes and returns the events of the writes on shards.
  virtual std::vector<rpc::KeyEvent> TakeKeyEvents() = 0;
  // See QueuedChecks::AdmitStatement.
  virtual Status AdmitSchemaChange(const pg_query::Node& statement, const catalog::Catalog& catalog,
                                   const catalog::SearchPath& path) = 0;
  // See StatementExecution::GetIdleUs.
  virtual std::optional<int64_t> GetStatementIdleUs() const = 0;
  // See ShardTransaction::SetBusy.
  virtual void SetBusy(bool is_busy) = 0;
  // Returns once the commit is durable on every participant, or with 08007 if that is unknown.
  virtual Task<Status> CommitDurably() = 0;

  // The transaction's shared table locks. Releasing them fails if they were lost.
  virtual Status ReleaseTableLocks() = 0;
  virtual std::set<TableId> ListLockedTables() const = 0;
  // Lets commits that only change rows pass the table locks of the earlier statements.
  virtual void AdmitRowChanges() = 0;

  // The session's vertex in the wait-for graph.
  virtual int32_t GetProcessId() const = 0;
  // For the session's requests outside its transaction.
  virtual ShardRunner& GetLoopRunner() const = 0;
  // While this is set, an unavailable shard gives an early 55000 even in a schema change. Returns
  // the previous value.
  virtual bool SetRemovesKeys(bool removes_keys) = 0;
  // Records that the session waits for the end of these jobs. Null clears that.
  virtual void SetAwaitedJobs(JobFilter filter) = 0;
};

}  // namespace kintsugi::coordinator
