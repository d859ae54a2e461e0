#pragma once

#include <memory>

#include "shard/leader_context.h"
#include "shard/lock_escalator.h"
#include "shard/schema_upgrader.h"
#include "shard/shard_reader.h"
#include "shard/transaction_participant.h"
#include "shard/transaction_views.h"

namespace kintsugi::shard {

// Runs WRITE requests, and the READ requests that must see a transaction's writes. It executes a
// write first and logs it after, in a SQLite transaction that stays open across many writes.
class ShardExecutor {
 public:
  ShardExecutor(LeaderContext& context, SchemaUpgrader& schema_upgrader,
                TransactionParticipant& participant, SnapshotResolver& snapshot_resolver,
                ShardReader& reader);

  Step RunStatement(const RequestPointer& request);
  // Handles the `result` of a statement that ran with a work budget. `transaction` may be null.
  Step FinishShortStatement(const RequestPointer& request, Transaction* transaction,
                            storage::ExecuteResult result);
  void FreeUnusedViews() { views_.Poll(); }

 private:
  // Returns a Step unless the WRITE may execute.
  std::optional<Step> AdmitWrite(PendingRequest& request, Transaction* transaction);
  Step LockDeferredReferences(PendingRequest& request, Transaction& transaction);
  Step Execute(const RequestPointer& request, const std::shared_ptr<Transaction>& transaction);
  // Also gives `request` its LockCollector, if it needs one.
  storage::ExecuteOptions PrepareExecution(PendingRequest& request, Transaction* transaction,
                                           bool needs_row_locks);
  Step ExecuteOnView(const RequestPointer& request,
                     const std::shared_ptr<Transaction>& transaction);
  // Returns nothing unless the transaction's view can show the snapshot of the READ `request`.
  std::optional<Step> ReadSnapshotOnView(const RequestPointer& request,
                                         const std::shared_ptr<Transaction>& transaction,
                                         const PinnedCommitPointer& commit);
  void NoteBackgroundStatementEnd(Transaction& transaction);
  Step FinishStatement(PendingRequest& request, Transaction* transaction,
                       storage::ExecuteResult result);
  // Takes the locks that the execution has needed. If it returns a Step, the execution is undone.
  std::optional<Step> LockRows(PendingRequest& request, Transaction* transaction,
                               const storage::ExecuteResult& result);
  // Enlarges the claim of `transaction`, or else `claim`. If it returns a Step, the execution is
  // undone.
  std::optional<Step> ClaimFollowerSpace(PendingRequest& request, Transaction* transaction,
                                         const storage::ExecuteResult& result,
                                         replication::FollowerClaimPointer& claim);
  // Enforces rpc::Write::refuses_later_writes and compares_outcomes.
  std::optional<Step> CheckLaterWrites(PendingRequest& request,
                                       const storage::LockCollector& collector,
                                       const storage::ExecuteResult& result);
  // Whether the rows that `request` scans are known to have no write of `transaction`.
  bool MayOmitOwnWrites(const PendingRequest& request, const Transaction* transaction) const;
  // Gives a transaction the locks of whole tables, for a write that has collected none.
  void LockTables(const PendingRequest& request, Transaction& transaction,
                  const storage::ExecuteResult& result);
  void RepeatWithUndo(const RequestPointer& request, Transaction& transaction);

  Host& host_;
  ShardStore& store_;
  Replicator& replicator_;
  ConnectionScheduler& scheduler_;
  EntryWriter& writer_;
  RequestQueues& queues_;
  Responder& responder_;
  SchemaUpgrader& schema_upgrader_;
  TransactionParticipant& participant_;
  SnapshotResolver& snapshot_resolver_;
  ShardReader& reader_;
  ShardHistory& history_;
  TransactionTable& transactions_;
  LockEscalator escalator_{host_.lock_totals(), transactions_};
  TransactionViews views_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::shard
