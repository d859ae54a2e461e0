#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "common/function.h"
#include "common/ids.h"
#include "common/metrics.h"
#include "coordinator/execution/batch_interval.h"
#include "coordinator/execution/cluster_view.h"
#include "coordinator/execution/outage_tracker.h"
#include "coordinator/execution/polling_policy.h"
#include "coordinator/execution/send_interval.h"
#include "coordinator/execution/shard_call.h"
#include "coordinator/execution/traffic_counters.h"
#include "coordinator/execution/worker_connection.h"
#include "coordinator/schema/wait_graph.h"
#include "io/event_loop.h"
#include "rpc/channel.h"
#include "rpc/data.pb.h"
#include "rpc/fencing_tokens.h"
#include "rpc/logical_time.h"

namespace kintsugi::coordinator {

// One event loop's side of data.proto. It routes each ShardCall to its shard's leader, sends one
// batch per worker and loop iteration, moves calls when leaders change, reports silent workers to
// their peers and relays deadlock probes. It outlives its calls.
class ShardClient {
 public:
  // A call fails once its shard has had no reachable leader for `unavailable_timeout_ms`, or
  // earlier as the OutageTracker decides.
  ShardClient(EventLoop& loop, ClusterView& cluster, rpc::Credentials credentials,
              int64_t unavailable_timeout_ms);
  ~ShardClient();

  EventLoop& loop() const { return loop_; }
  size_t GetNodeCount() const { return cluster_.GetNodeCount(); }

  // Makes reads ask the follower for their proof while the leader executes them, which saves the
  // round trip between the two workers.
  void set_requests_confirmations(bool is_enabled) { requests_confirmations_ = is_enabled; }
  OutageTracker& outages() { return outages_; }
  SendIntervalPolicy& send_interval_policy() { return send_interval_policy_; }

  // Must precede the first call, and follow every change of the coordinator's session, whose id is
  // zero while it has none.
  void SetSession(uint32_t origin, uint64_t session_id);
  uint64_t session_id() const { return session_id_; }
  // These must follow every change of the ClusterView, in this order.
  void SetFencingTokens(rpc::FencingTokens tokens);
  void OnClusterChanged();
  // Whether a write or COMMIT may still take effect under the current fencing token, although its
  // caller has given up on it, and so may have released its table locks.
  bool HasUnfencedWrite() const;

  rpc::TransactionId MakeTransactionId(int64_t start_time_us);
  uint64_t MakeSnapshotId() { return next_sequence_++; }
  // On the monotonic clock. No transaction can commit without a lease, so none is kept alive.
  void set_lease_expiry_us(int64_t time_us) {
    if (!HasLease()) outages_.RestartOutages();
    lease_expiry_us_ = time_us;
  }
  // See rpc::Request::sender_metadata_index and sender_announcement_index.
  void SetMetadataIndexes(uint64_t metadata_index, uint64_t announcement_index) {
    metadata_index_ = metadata_index;
    announcement_index_ = announcement_index;
  }
  // Adds an edge from the process of each waiting WRITE to those of its blockers.
  void DescribeWaits(rpc::WaitGraph& graph) const;
  // The oldest unanswered call of each statement, by that statement's cancellation.
  using ShardWaits = absl::flat_hash_map<const Cancellation*, rpc::SessionDescription::ShardWait>;
  ShardWaits ListShardWaits() const;
  // Lets the waiting WRITEs of the process pass the reservations of other requests.
  void EndYielding(int32_t process_id);
  // Best effort.
  void SendKeepAlive(ShardId shard_id, const rpc::TransactionId& transaction,
                     rpc::TransactionReference::Activity activity);
  void RenewSnapshot(NodeId node_id, uint64_t snapshot_id);
  void ReleaseSnapshot(NodeId node_id, uint64_t snapshot_id);

  // See rpc::Timestamp. Every later write through this client is stamped with at least this time.
  LogicalTime clock() const { return clock_; }
  void AdvanceClock(LogicalTime time) { clock_ = std::max(clock_, time); }
  int64_t commit_time_us() const { return commit_time_us_; }
  void AdvanceCommitTime(int64_t time_us) { commit_time_us_ = std::max(commit_time_us_, time_us); }
  void SendPing(NodeId node_id);
  // `handler` gets each worker that refuses a connection, or leaves requests and pings unanswered.
  // It must not call this client.
  void set_silence_handler(Function<void(NodeId)> handler) {
    silence_handler_ = std::move(handler);
  }

  // Returns null unless there is a channel to the worker.
  WorkerConnection* FindOpenConnection(NodeId node_id) const;
  // Sends the connection's calls again, or fails those that depend on it.
  void CloseConnection(WorkerConnection& connection, const Status& reason);
  TrafficCounters& traffic() { return traffic_; }

 private:
  friend class ShardCall;

  // The life of a call: shard_client.cc.
  void StartCall(ShardCall& call);
  void ContinueCall(ShardCall& call);
  void CancelCall(ShardCall& call, const Status& reason);
  void AbandonCall(ShardCall& call);
  void DispatchCall(ShardCall& call);
  Status StampVersions(ShardCall& call, const ShardLocation& location);
  void StampReferenceVersions(ShardCall& call);
  Status StampAnnouncements(ShardCall& call);
  static Status MakeAnnouncementError(const ShardCall& call);
  void ParkCall(ShardCall& call);
  // Notes that the call waits for an unavailable shard, and returns for how long it has.
  int64_t MeasureWaitUs(ShardCall& call);
  // Fails the call and returns true if its shard has been unavailable for too long. The lock
  // timeout applies only if the leader cannot enforce it.
  bool ExpireCall(ShardCall& call, bool applies_lock_timeout = true);
  bool HasLease() const { return loop_.GetMonotonicTimeUs() < lease_expiry_us_; }
  // Returns nullopt if the call waits regardless. Without a lease, the fault may be this node's.
  std::optional<OutageTracker::Outage> FindOutage(const ShardCall& call, ShardId shard_id) {
    return call.FailsFast() && HasLease() ? outages_.FindOutage(shard_id) : std::nullopt;
  }
  // For an attempt that will get no definite response.
  void RetryLostAttempt(ShardCall& call, bool is_delayed);
  // A delayed call is sent at the next tick or change of the metadata.
  void ResendCall(ShardCall& call, bool is_delayed);
  void HandleResponse(ShardCall& call, rpc::Response& response);
  void HandleRows(ShardCall& call, rpc::Response& response);
  // Fails the call without a definite response.
  void InterruptCall(ShardCall& call, const Status& reason);
  void RecordAbandonedWrite(const ShardCall& call);
  void FinishAfterSplit(ShardCall& call);
  void FinishCall(ShardCall& call, Status status);
  void WithdrawCall(ShardCall& call);
  void ReleaseCall(ShardCall& call);
  void EnqueueReadyCall(ShardCall& call);
  void PrefetchReadyCall(size_t index) const;
  void NotifyReadyCalls();
  void DispatchParkedCalls();
  // In sequence order.
  std::vector<ShardCall*> ListCallsInFlight(Function<bool(const ShardCall&)> predicate) const;

  // Connections: shard_client_connections.cc.
  // Returns null while the worker is unknown or its connection is backing off.
  WorkerConnection* OpenConnection(NodeId node_id);
  rpc::RequestBatch& GetControlFields(WorkerConnection& connection);
  void SendCancellation(const ShardCall& call);
  void ScheduleFlush(WorkerConnection& connection);
  void ScheduleDeferredWork();
  void SendBatch(WorkerConnection& connection);
  void HandleBatch(WorkerConnection& connection, std::string_view message);
  void HandleDeadlockMessages(const rpc::ResponseBatch& batch);
  // Cancels a call that waits for the decision of an unavailable shard.
  void HandleBlockerReport(const rpc::BlockerReport& report);
  void ReportSuspect(NodeId node_id, const std::vector<ShardCall*>& calls);
  void CheckSilence(WorkerConnection& connection);
  void ExpireStalledCalls();
  void StartTicking();
  void Tick();

  // Read proofs: shard_client_confirmations.cc.
  void RequestConfirmation(ShardCall& call, const ShardLocation& location);
  void HandleUnprovenRows(ShardCall& call, rpc::Response& response);
  void HandleConfirmation(NodeId follower_id, uint64_t sequence, bool is_granted);
  void FinishProof(ShardCall& call, bool is_confirmed);
  void ExpireConfirmations();

  EventLoop& loop_;
  TrafficCounters traffic_{loop_};
  ClusterView& cluster_;
  const rpc::Credentials credentials_;
  const int64_t unavailable_timeout_us_;
  uint32_t origin_ = 0;
  uint64_t session_id_ = 0;
  int64_t lease_expiry_us_ = INT64_MAX;
  uint64_t next_sequence_ = 0;
  rpc::FencingTokens fencing_tokens_;
  LogicalTime clock_;
  int64_t commit_time_us_ = 0;  // The highest that a worker has sent.
  uint64_t metadata_index_ = 0;
  uint64_t announcement_index_ = 0;
  uint64_t worker_reference_version_ = 0;  // The highest reported during this session.

  std::vector<std::unique_ptr<WorkerConnection>> connections_;  // By node id; may hold nulls.
  std::vector<WorkerConnection*> connections_to_flush_;
  OutageTracker outages_{loop_, cluster_, [this](NodeId node_id) { SendPing(node_id); }};
  // These count only single-shard statements. A few clients' fan-outs would look like many clients.
  BatchIntervalPolicy batch_interval_policy_;
  SendIntervalPolicy send_interval_policy_;
  PollingPolicy polling_policy_;
  size_t ungrouped_call_count_ =
      0;  // The calls in flight that have no listener, and are not blocked.
  size_t blocked_call_count_ = 0;      // The calls in flight with ShardCall::was_blocked().
  rpc::ResponseBatch response_batch_;  // Reused, to keep its buffers.

  // The keys of these two are Request.sequence.
  absl::flat_hash_map<uint64_t, ShardCall*> calls_in_flight_;
  absl::btree_map<uint64_t, ShardCall*> parked_calls_;
  // Transactional WRITEs in flight, as (transaction's sequence, request's sequence).
  absl::btree_set<std::pair<uint64_t, uint64_t>> transactional_writes_;
  // (initiator's origin, initiator's sequence, target's sequence) of each deadlock probe that was
  // relayed to many shards, and the tick at which it may be relayed again.
  using ProbeKey = std::tuple<uint32_t, uint64_t, uint64_t>;
  std::map<ProbeKey, uint64_t> suppressed_probes_;
  Function<void(NodeId)> silence_handler_;
  // By Request.sequence: the latest report, and the time of its arrival.
  std::map<uint64_t, std::pair<rpc::BlockerReport, int64_t>> blocker_reports_;
  uint64_t tick_count_ = 0;
  // The sequences of unfinished exactly-once calls. The lowest is the sequence floor.
  absl::btree_set<uint64_t> exactly_once_sequences_;
  // The fencing tokens of those that are cancelled, by the same sequences.
  absl::flat_hash_map<uint64_t, uint64_t> cancelled_write_tokens_;
  // The highest fencing token of an exactly-once call that ended without a definite outcome.
  uint64_t abandoned_write_token_ = 0;
  std::vector<ShardCall*> ready_calls_;  // Null for a call that was abandoned.

  // (tick, sequence) of each read whose rows arrived before its confirmation.
  std::vector<std::pair<uint64_t, uint64_t>> unconfirmed_reads_;

  bool requests_confirmations_ = false;
  bool is_deferred_work_scheduled_ = false;
  bool is_notifying_ = false;
  bool is_ticking_ = false;
  Timer tick_timer_;

  Metric& request_count_;
  Metric& retry_count_;
  Metric& suspicion_count_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::coordinator
