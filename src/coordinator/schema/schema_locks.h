#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "common/status.h"
#include "coordinator/schema/schema_service.h"
#include "coordinator/schema/session_shards.h"
#include "io/task.h"
#include "metadata/client.h"

namespace kintsugi::coordinator {

// No table has an id with this bit.
inline constexpr TableId kPseudoTableIdBit = TableId{1} << 31;

// Decides which holders of shared table locks an exclusive lock waits for. All block new
// statements.
enum class LockPurpose {
  // It waits for all.
  kDefinitions,
  // A transaction snapshot includes a change of rows wholly or not at all, so it does not wait for
  // REPEATABLE READ transactions.
  kRows,
  // It waits for none.
  kBarrier,
};

// For an exclusive or a drain lock.
LockPurpose GetLockPurpose(const metadata::Lock& lock);

// Whether a schema job blocks writes to the table.
bool AreWritesBlocked(const catalog::Catalog& catalog, TableId table_id);

// The metadata locks of one transaction. It asks for its schema locks in one request while it holds
// nothing, and for exclusive locks only on tables whose schema locks it holds, so transactions
// cannot deadlock. The exception is a transaction that writes reference tables in several
// statements or has a TransactionStage, and the DeadlockDetector ends its cycles.
class SchemaLocks {
 public:
  SchemaLocks(SchemaService& service, SessionShards& shards) : service_(service), shards_(shards) {}

  // For the requests that must see the transaction's writes, and not wait for its row locks.
  ShardRunner& shard_runner() const { return shards_; }
  // See SessionShards::GetLoopRunner.
  ShardRunner& loop_runner() const { return shards_.GetLoopRunner(); }
  // Acquire leaves this job pending.
  void set_own_job_id(uint64_t job_id) { own_job_id_ = job_id; }

  // A longer wait fails with 55P03. 0 means no limit.
  void set_timeout_us(int64_t timeout_us) { timeout_us_ = timeout_us; }

  int64_t timeout_us() const { return timeout_us_; }

  const std::set<TableId>& table_ids() const { return table_ids_; }
  // Requires that a schema lock is held.
  metadata::LockId GetSchemaLockId() const { return handles_.at(0).id(); }
  bool Covers(const std::set<TableId>& table_ids) const;
  bool CoversExclusively(const std::set<TableId>& table_ids) const;
  // Whether another transaction waits for one of the schema locks.
  bool HasWaiter() const;

  TableId DrawPseudoTableId() const;

  // Takes the missing schema locks, and resolves abandoned jobs on their tables.
  Task<Status> Acquire(std::set<TableId> table_ids);
  // Waits until every coordinator has applied this one's metadata, or has lost its session.
  Task<Status> WaitForCoordinators();
  // Replaces the exclusive lock.
  Task<Status> AcquireExclusive(std::set<TableId> table_ids,
                                LockPurpose purpose = LockPurpose::kDefinitions);
  // Fails if the transaction has lost a row lock. Otherwise a transaction that gets one of them,
  // even through a later failure, cannot read `table_ids` until the exclusive lock ends.
  Task<Status> ExtendRowLocks(std::set<TableId> table_ids);
  // Waits while AreWritesBlocked.
  Task<Status> WaitUntilWritable(TableId table_id);
  // Waits while HasPendingCommit.
  Task<Status> WaitForCommits();
  // SchemaService::FenceGroup, which waits for the locks of open transactions.
  Task<Status> FenceGroup(ColocationId group_id, std::set<TableId> table_ids,
                          FenceScope fence_scope = FenceScope::kAll,
                          const rpc::LockList* locks = nullptr);

  // Makes `change` fail unless all the locks are still held and, if `releases`, release them.
  void AddTo(metadata::SchemaChange* change, bool releases) const;
  void ReleaseExclusive();
  void Release();

 private:
  Task<Status> WaitForJobs(JobFilter filter);
  Task<Status> RunWithTimeout(Task<Status> task);

  SchemaService& service_;
  SessionShards& shards_;
  uint64_t own_job_id_ = 0;
  int64_t timeout_us_ = 0;
  std::set<TableId> table_ids_;
  std::vector<metadata::LockHandle> handles_;
  std::set<TableId> exclusive_table_ids_;
  metadata::LockHandle exclusive_handle_;
};

}  // namespace kintsugi::coordinator
