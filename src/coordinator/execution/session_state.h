#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "catalog/catalog.h"
#include "coordinator/execution/cluster_snapshot.h"
#include "coordinator/execution/executor.h"
#include "coordinator/execution/lock_modes.h"
#include "coordinator/execution/loop_context.h"
#include "coordinator/execution/nested_statements.h"
#include "coordinator/execution/queued_checks.h"
#include "coordinator/execution/session_sequences.h"
#include "coordinator/execution/shard_transaction.h"
#include "coordinator/execution/statement_execution.h"
#include "coordinator/execution/statement_host.h"
#include "coordinator/schema/schema_transaction.h"
#include "rpc/data.pb.h"

namespace kintsugi::coordinator {

class ReadSet;

// The part of an Executor that its plans use.
struct SessionState {
  SessionState(LoopContext& loop_context, StatementHost& statement_host);

  bool UsesTransactionSnapshot() const {
    return (settings.is_repeatable_read && is_in_transaction) || is_validated_statement;
  }
  // For a wait for row, key or shard locks.
  uint32_t GetLockTimeoutMs() const;
  // See Executor.
  catalog::CatalogPtr GetCatalog() const;
  // Begins the transaction on shards if necessary.
  ShardTransaction& GetShardTransaction();
  // See ShardTransaction::TakeKeyEvents.
  std::vector<rpc::KeyEvent> TakeKeyEvents() const {
    return shard_transaction != nullptr ? shard_transaction->TakeKeyEvents()
                                        : std::vector<rpc::KeyEvent>();
  }
  // A transaction that waits for its client is idle, and loses its locks to waiters after a time.
  void SetWaitingForClient(bool is_waiting);
  // Draws a new random seed.
  void FillContext(rpc::StatementContext& statement_context) const;

  LoopContext& context;
  StatementHost& host;
  ExecutionSettings settings;
  StatementExecution statement;

  bool is_in_transaction = false;
  // Since the Unix epoch.
  int64_t transaction_start_time_us = 0;
  SchemaTransaction schema_transaction;
  std::unique_ptr<ShardTransaction> shard_transaction;            // Null before the first write.
  std::shared_ptr<const rpc::TransactionState> constraint_modes;  // Null before SET CONSTRAINTS.
  QueuedChecks queued_checks;
  // The strongest mode of the transaction's schema changes, or that of a reference write.
  TableLockMode schema_lock_mode = TableLockMode::kRowExclusive;
  // Of a REPEATABLE READ transaction, from its first query on.
  std::shared_ptr<ClusterSnapshot> transaction_snapshot;
  std::shared_ptr<ReadSet> read_set;    // Null unless the transaction is serializable.
  bool is_validated_statement = false;  // A serializable write outside a block, which has both too.
  // Why that snapshot was released before the transaction's end, if it was.
  Status snapshot_expiry;
  // The metadata session under which the transaction took its table locks.
  metadata::SessionId lock_session_id = 0;

  // The steps that are running users' code, outermost first.
  std::vector<EnclosingCall> enclosing_calls;

  SessionSequences sequences{context, schema_transaction};
};

}  // namespace kintsugi::coordinator
