#pragma once

#include <cstdint>

#include "common/config.h"
#include "common/function.h"
#include "common/ids.h"
#include "io/event_loop.h"
#include "io/resource_scheduler.h"
#include "replication/budget_overruns.h"
#include "replication/follower_claims.h"
#include "replication/lock_totals.h"
#include "replication/page_read_queue.h"
#include "replication/view_slots.h"
#include "rpc/control.pb.h"
#include "rpc/data.pb.h"
#include "rpc/fencing_tokens.h"
#include "rpc/peer.pb.h"
#include "rpc/schema_versions.h"
#include "storage/log/statement_log.h"
#include "storage/reference/reference_snapshot.h"

namespace kintsugi::replication {

class EmptyShardCache;
class SnapshotRegistry;

// Identifies an incoming connection of a worker. Never reused.
using ConnectionId = uint64_t;

// Numbers the batches that a worker sends to its peers. Rises with time.
using Round = uint64_t;

// When a placement must be polled again, if no event concerns it sooner. Ordered by urgency.
enum class NextPoll {
  kNever,
  // After ShardStore::GetDeferralFactor() heartbeats. For the work whose intervals it multiplies.
  kAfterDeferral,
  kOnHeartbeat,  // For work that no request waits for, and timeouts of seconds.
  kOnTick,
};

// A worker's messages to the other placements of its shards. No method calls back into a placement.
class PeerTransport {
 public:
  virtual ~PeerTransport() = default;

  // Returns a message to fill in at once. It is sent at the end of the loop iteration, or lost, in
  // which case Placement::HandlePeerFailure follows.
  virtual rpc::Append& AddAppend(NodeId node_id) = 0;
  virtual void SendReport(NodeId node_id, const rpc::PlacementReport& report) = 0;
  virtual void SendTakeoverMessage(NodeId node_id, rpc::TakeoverMessage message) = 0;
  virtual void SendDivergenceMessage(NodeId node_id, const rpc::DivergenceMessage& message) = 0;
  virtual void SendAppendResult(ConnectionId connection_id, const rpc::AppendResult& result) = 0;

  // Asks `node_id` to confirm the current round, and polls `shard_id` when it has.
  virtual void RequestConfirmation(NodeId node_id, ShardId shard_id) = 0;
  // The round whose messages are not sent yet.
  virtual Round GetCurrentRound() const = 0;
  virtual Round GetConfirmedRound(NodeId node_id) const = 0;
  // The available_disk_bytes in the last reply of `node_id`, or INT64_MAX.
  virtual int64_t GetAvailableDiskBytes(NodeId node_id) const = 0;
  // Keeps a connection open to `node_id`, so that its death is noticed at once.
  virtual void WatchPeer(NodeId node_id) = 0;
  // Checks that `node_id` answers within the failure timeout.
  virtual void ProbePeer(NodeId node_id) = 0;
};

// A worker's messages to its clients. No method calls back into a placement.
class ClientTransport {
 public:
  virtual ~ClientTransport() = default;

  virtual void Respond(ConnectionId connection_id, rpc::Response response) = 0;
  // Adds the durable position that `node_id` last reported to the batch of the last response.
  virtual void SendPeerPosition(ConnectionId connection_id, NodeId node_id) = 0;
  virtual void SendDeadlockProbe(const rpc::DeadlockProbe& probe) = 0;
  virtual void SendDeadlockVictim(const rpc::TransactionId& victim) = 0;
  virtual void SendBlockerReport(ConnectionId connection_id, rpc::BlockerReport report) = 0;
  // Whether the client's keep-alives may be queued behind large requests or responses.
  virtual bool HasBacklog(ConnectionId connection_id) const = 0;
};

// The metadata that a worker has received from the primary.
struct ClusterView {
  virtual ~ClusterView() = default;

  // Zero if the node is unknown.
  virtual Incarnation GetIncarnation(NodeId node_id) const = 0;
  // Whether the primary has marked the node down.
  virtual bool IsNodeDown(NodeId /*node_id*/) const { return false; }
  virtual bool IsNodeDraining(NodeId /*node_id*/) const { return false; }
  // Whether the primary has declared it down, stalled, unreachable or lastingly slow.
  virtual bool HasNodeFailed(NodeId /*node_id*/) const { return false; }
  // See rpc::HealthConfig.postponed_node_ids.
  virtual bool IsActivationPostponed(NodeId /*node_id*/) const { return false; }
  // The changes that have arrived. Valid until the next update.
  virtual rpc::SchemaChanges GetSchemaHistory(ColocationId colocation_id) const = 0;

  NodeId own_node_id = 0;
  Incarnation own_incarnation = 0;
  bool is_suspected = false;  // This worker.
  // See rpc::PrimaryMessage.
  int64_t worker_count = 0;
  int64_t up_worker_count = 0;
  // The highest durable position of this worker's log that Raft has committed.
  uint64_t stored_position = 0;
  uint64_t reference_version = 0;
  // The last version that may have come with a schema change of a reference table.
  uint64_t reference_schema_version = 0;
  // The number of received schema changes that drop a table, or may add pages.
  uint64_t table_drop_count = 0;
  std::shared_ptr<const storage::ReferenceSnapshot> references =
      std::make_shared<storage::ReferenceSnapshot>();
};

// All that a placement needs from its worker, on the worker's event loop. It outlives placements.
class Host {
 public:
  virtual ~Host() = default;

  virtual EventLoop& loop() = 0;
  virtual const NodeConfig& config() const = 0;
  virtual storage::StatementLog& log() = 0;
  virtual const ClusterView& cluster() const = 0;
  virtual PeerTransport& peers() = 0;
  virtual ClientTransport& clients() = 0;
  virtual EmptyShardCache& empty_shards() = 0;
  virtual SnapshotRegistry& snapshots() = 0;
  virtual rpc::FencingTokens& fencing_tokens() = 0;
  virtual ResourceScheduler& resources() = 0;

  // A coarse clock that stops while the process does not run, so that a worker that resumes after a
  // pause does not blame its peers for the silence.
  virtual int64_t GetRunningTimeUs() const = 0;
  // The longest recent wait for a sync of this worker's log, including one that has not ended.
  virtual int64_t GetPeakSyncWaitUs() const = 0;

  // Calls Placement::Poll in this loop iteration.
  virtual void SchedulePoll(ShardId shard_id) = 0;
  // Calls Placement::Poll once the log's current changes are durable.
  virtual void SchedulePollAfterSync(ShardId shard_id) = 0;
  // Asks the primary to store the log's current durable position, and calls Placement::Poll once
  // cluster().stored_position has reached it.
  virtual void StoreDurablePosition(ShardId shard_id) = 0;
  // Notes that the shard's file has a commit that needs a checkpoint.
  virtual void NoteCommit(ShardId shard_id) = 0;
  // Notes that the shard's file was opened, so that the least recently used one can be closed.
  virtual void NoteFileOpened(ShardId shard_id) = 0;

  // How many requests a leader must have queued to execute them in the background. At least 1.
  virtual size_t GetMinBatchSize() const = 0;

  // Returns whether a migration that no request needs may start now. They are spread over time,
  // because all shards together would take the worker's CPU for a second.
  virtual bool AdmitDeferredMigration() = 0;

  // Sends `proposal` until the shard's epoch changes, in place of the shard's earlier one.
  virtual void Propose(rpc::ShardProposal proposal) = 0;
  // Sends one request to the leader of another shard. `done` gets WRONG_LEADER if there is no
  // answer.
  virtual void SendShardRequest(rpc::Request request,
                                Function<void(const rpc::Response&)> done) = 0;

  BudgetOverruns& budget_overruns() { return budget_overruns_; }
  LockTotals& lock_totals() { return lock_totals_; }
  FollowerClaims& follower_claims() { return follower_claims_; }
  ViewSlots& view_slots() { return view_slots_; }
  PageReadQueue& page_reads() { return page_reads_; }
  // Expires when the host is destroyed.
  std::weak_ptr<void> GetLifetimeToken() const { return host_lifetime_.GetToken(); }

 private:
  BudgetOverruns budget_overruns_;
  LockTotals lock_totals_;
  FollowerClaims follower_claims_;
  ViewSlots view_slots_;
  PageReadQueue page_reads_{*this};
  Lifetime host_lifetime_;
};

}  // namespace kintsugi::replication
