#pragma once

#include <memory>

#include "shard/handover.h"
#include "shard/index_builder.h"
#include "shard/leader_context.h"
#include "shard/schema_upgrader.h"
#include "shard/shard_executor.h"
#include "shard/shard_reader.h"
#include "shard/split_participant.h"
#include "shard/transaction_participant.h"
#include "shard/verifier.h"

namespace kintsugi::shard {

// Serves a shard for one uninterrupted leadership. It decides when each request runs, and passes it
// to the ShardReader, the ShardExecutor or the TransactionParticipant, none of which calls back.
// The Replicator holds each response until what it reveals is durable.
class Leader {
 public:
  // With `awaits_epoch_mark` it first commits an entry of its own epoch, which makes this log the
  // newer one in any later comparison. An earlier leader has committed the entries up to
  // `known_commit_lsn`.
  // `was_sole` is whether the placement had lost its last peer before this leader started.
  Leader(Host& host, ShardStore& store, const rpc::ShardConfig& config, bool awaits_epoch_mark,
         Lsn known_commit_lsn, bool was_sole);

  Epoch leader_epoch() const { return context_.leader_epoch; }
  Replicator& replicator() { return replicator_; }
  ShardHistory& history() { return context_.history; }
  SplitParticipant& split() { return split_; }
  // Why the shard cannot reach its schema version, and so fails all statements.
  const Status& migration_failure() const { return schema_upgrader_.failure(); }

  // Answers every request with WRONG_LEADER, and reverts what is not committed. It must be the last
  // call.
  void Resign();
  void Configure(const rpc::ShardConfig& config);
  // Lets a repair target gain on the writers.
  void set_throttled(bool is_throttled) { is_throttled_ = is_throttled; }
  // Steps the Handover, after which nothing is logged in this epoch. The successor must be a
  // follower. Call it on every tick until IsDrained(), or until it returns false to decline a
  // handover that is neither urgent nor required.
  bool Drain(NodeId successor_node_id, bool is_urgent, bool may_decline);
  // Delays the transactions that start from now on, if there is a follower to take over. A handover
  // has precedence. Returns whether the call had an effect, which needs a poll.
  bool HoldNewTransactions(bool should_hold);
  // The same for a split whose children have the entries up to `imported_lsn`. It ends with
  // split().has_final_log(). With `awaits_import`, it only measures the open transactions.
  void DrainForSplit(Lsn imported_lsn, bool awaits_import);
  // Undoes DrainForSplit(), unless that has ended.
  void CancelDrain();
  // Whether a drain waits only for the replay, or for the transactions that it holds.
  bool is_drain_imminent() const { return handover_.is_imminent(); }
  bool holds_transactions() const { return handover_.holds_transactions(); }
  // Whether a handover has ended the log.
  // See rpc::WorkerMessage::written_shard_ids.
  bool has_blocked_first_write() const { return has_blocked_first_write_; }
  bool is_log_final() const { return context_.is_log_final && !split_.has_final_log(); }
  bool IsLogCommitted() const;
  // Whether all logs are equal and final, so that a follower can take over as they are.
  bool IsDrained() const;

  void Submit(RequestPointer request);
  void Cancel(ConnectionId connection_id, uint64_t sequence);
  void Continue(ConnectionId connection_id, uint64_t sequence);
  void KeepAlive(const rpc::TransactionReference& reference) {
    participant_.KeepAlive(reference.transaction(), reference.activity());
  }
  void HandleProbe(const rpc::DeadlockProbe& probe) { participant_.HandleProbe(probe); }
  // Drops the connection's requests and aborts its unprepared transactions.
  void DropConnection(ConnectionId connection_id);

  // Makes all possible progress.
  NextPoll Poll();

  // Returns the file as of a commit that has the rows of entries up to `min_lsn`, and its LSN.
  // Returns null if the caller must try again after the next poll.
  std::shared_ptr<const storage::ShardSnapshot> TakeImage(Lsn min_lsn, Lsn& lsn);
  bool UsesConnection() const { return scheduler_.has_resident() || writer_.is_busy(); }

 private:
  Handover::Output StepHandover(const Handover::Input& input);
  void CheckConnectionOwner() const;
  bool PrepareState();
  void PollScheduler();
  // Does what is possible while PrepareState() is false.
  void PollWithoutState();
  bool IsFrozen() const { return store_.frozen_commit() != nullptr; }
  void HandleTick();
  void RunQueue(bool runs_writes);
  Step Run(const RequestPointer& request);
  // Makes a join without a snapshot wait for the reference writes that precede the shard's writes.
  // Returns false if those may include one whose announcement its sender lacks.
  bool OrderAfterReferenceWrites(rpc::Request& message);
  Step RunVerify(const RequestPointer& request);
  bool MayRunReads() const;
  bool MayRunWrites() const;
  void AnswerCancelledRequests();
  void FailRequestsWithoutDescriptor();
  size_t GetRequestCount() const;
  bool HasCapacityFor(const rpc::Request& request) const;

  // Batches move short statements off a busy event loop. They pass the usual checks on the loop,
  // execute together in the background, and are logged and answered on the loop in that order.
  // Nothing else uses the shard's connection or log meanwhile.
  bool ShouldCollectBatch();
  bool CanJoinBatch(const PendingRequest& request) const;
  void StartBatch();
  void FinishBatch();

  LeaderContext context_;
  Host& host_ = context_.host;
  ShardStore& store_ = context_.store;
  Replicator& replicator_ = context_.replicator;
  ConnectionScheduler& scheduler_ = context_.scheduler;
  EntryWriter& writer_ = context_.writer;
  RequestQueues& queues_ = context_.queues;
  Responder& responder_ = context_.responder;

  SchemaUpgrader schema_upgrader_{context_};
  TransactionParticipant participant_{context_};
  SnapshotResolver snapshot_resolver_{context_, participant_};
  ShardReader reader_{context_, schema_upgrader_, snapshot_resolver_};
  ShardExecutor executor_{context_, schema_upgrader_, participant_, snapshot_resolver_, reader_};
  IndexBuilder index_builder_{context_, schema_upgrader_};
  SplitParticipant split_{context_, schema_upgrader_};
  std::unique_ptr<Verifier> verifier_;

  bool has_loaded_transactions_ = false;
  bool needs_epoch_mark_ = false;
  bool has_cancellations_ = false;
  bool is_blocked_by_repair_ = false;
  bool is_rebuildable_ = false;
  bool has_blocked_first_write_ = false;
  bool is_throttled_ = false;
  Handover handover_;
  uint64_t last_snapshot_before_followers_ = 0;  // A number of the SnapshotRegistry.
  int64_t last_tick_time_us_ = 0;
  uint64_t last_tick_wake_number_ = 0;  // An event number, of the last wake that a tick requested.
  // Whether the last poll lacked the time for a request that was queued before that wake.
  bool has_backlog_ = false;
  uint64_t last_reference_version_ = 0;
  // A sender that can address this leader has the metadata of all earlier leaders' writers.
  uint64_t max_writer_reference_version_ = 0;   // See Request.sender_reference_version.
  uint64_t max_writer_announcement_index_ = 0;  // See Request.sender_announcement_index.
  Lifetime lifetime_;
};

}  // namespace kintsugi::shard
