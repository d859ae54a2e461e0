#pragma once

#include <optional>
#include <string>
#include <vector>

#include "replication/host.h"
#include "replication/shard_store.h"

namespace kintsugi::replication {

// Entries that a background thread reads for a replica.
struct LogRead {
  Lsn first_lsn = 0;
  bool is_finished = false;
  Result<std::vector<storage::LogRecord>> records = std::vector<storage::LogRecord>();
};

// A leader's view of a placement that receives its entries.
struct Replica {
  NodeId node_id = 0;
  RepairId repair_id = 0;  // Zero for an active follower.
  // Commits and read proofs wait for it. True for a follower, and for a target during cutover.
  bool is_required = false;
  // It has accepted the current stream, and so would send REFUSED before it stopped following.
  bool is_established = false;
  bool is_backlogged = false;
  Lsn durable_lsn = 0;
  Lsn applied_lsn = 0;
  Lsn verified_lsn = 0;
  uint64_t content_digest = 0;
  std::string failure;               // Why it should be removed, or empty.
  bool has_lost_connection = false;  // That is the cause of `failure`.

  // The stream.
  uint64_t stream_id = 0;
  bool is_stream_open = false;
  Lsn sent_lsn = 0;
  std::shared_ptr<LogRead> log_read;
  Lsn sent_commit_lsn = 0;
  bool knows_open_transactions = false;
  Lsn requested_replay_lsn = 0;  // The last `sent_commit_lsn` with is_replay_awaited.
  std::vector<std::pair<Lsn, uint64_t>> unacknowledged_sizes;  // (last LSN, bytes) of each Append.
  uint64_t unacknowledged_bytes = 0;
  Round confirmation_round = 0;  // The last one requested.
  int64_t last_send_time_us = 0;
  int64_t retry_time_us = 0;
  int64_t last_progress_time_us = 0;
  int64_t last_probe_time_us = 0;
  bool was_idle = true;  // At the last flush, which may be long ago.
};

// Streams a leader's log to its replicas, and holds each response until it is safe to reveal: until
// the entries that it may reflect are durable on every required placement, and, unless it answers
// an entry of its own, until every required replica has confirmed the leadership after it was made.
//
// Without a follower, no peer could show that this worker has returned with an old disk. An entry
// then also waits until Raft has stored a durable position that covers it.
class Replicator {
 public:
  Replicator(Host& host, ShardStore& store, Epoch leader_epoch);
  ~Replicator();

  // Makes the replicas match `config`, which names this placement as the leader.
  void Configure(const rpc::ShardConfig& config);
  // Starts streaming to a repair target whose log ends at `last_lsn`.
  void AddTarget(const rpc::RepairOrder& order, Lsn last_lsn);
  // Makes commits and read proofs wait for the target until the epoch ends or it is removed.
  // Requires that it exists, has not failed, and is not required yet.
  void RequireTarget(RepairId repair_id);
  // Requires that the target's activation was not proposed.
  void RemoveTarget(RepairId repair_id);
  // Notes that the follower may become inactive at any moment of this epoch.
  void ExpectFollowerRemoval() { expects_follower_removal_ = true; }
  const Replica* FindReplica(NodeId node_id) const;
  const std::vector<Replica>& replicas() const { return replicas_; }

  // Entries up to here are durable on every active placement.
  Lsn commit_lsn() const { return commit_lsn_; }
  bool IsBacklogged() const;
  bool HasFollower() const;
  // What the fullest follower's shards may still grow by. INT64_MAX without a follower.
  int64_t GetFollowerAvailableDiskBytes() const;
  size_t held_response_count() const { return held_responses_.size(); }

  // Sends `response` once `lsn` is committed and, with `needs_proof`, the leadership is confirmed.
  void Respond(ConnectionId connection_id, rpc::Response response, Lsn lsn, bool needs_proof);

  void HandleResult(NodeId node_id, const rpc::AppendResult& result);
  void HandleConnectionLoss(NodeId node_id, const std::string& reason);
  // Advances commit_lsn() and sends the responses that became safe.
  void ReleaseResponses();
  // Answers them with WRONG_LEADER. Call it before the destructor.
  void RefuseHeldResponses();
  // Sends new entries and confirmation requests.
  NextPoll Flush();
  // Has the follower replay the last entry at once, and report that.
  void AwaitReplay() { awaited_lsn_ = store_.last_lsn(); }
  // Tells the follower whether a takeover would abort a transaction. Call it before Flush(), so
  // that the follower knows of a transaction before it confirms the answer to its first write.
  void SetHasOpenTransactions(bool value);
  bool has_open_transactions() const { return min_takeover_lsn_ == UINT64_MAX; }

 private:
  struct HeldResponse {
    ConnectionId connection_id;
    rpc::Response response;
    Lsn lsn;
    Round round;  // Zero if no proof is needed.
  };

  Replica* FindMutableReplica(NodeId node_id);
  Replica& AddReplica(NodeId node_id, Lsn sent_lsn);
  // Returns the highest LSN up to `durable_lsn` that the stored position covers, and asks for the
  // rest.
  Lsn LimitToStoredPosition(Lsn durable_lsn);
  Round GetProvenRound() const;
  bool HasLease() const;
  void RestartStream(Replica& replica);
  rpc::Append& StartAppend(Replica& replica);
  // Returns the entries after sent_lsn, or none while a background thread reads them.
  Result<std::vector<storage::LogRecord>> ReadEntries(Replica& replica);
  void SendEntries(Replica& replica);
  NextPoll FlushReplica(Replica& replica);
  void CheckProgress(Replica& replica, int64_t now_us);
  // Syncs the log once after `stall_time_us`, and returns whether that sync has ended. The leader's
  // earlier syncs may have ended just before a disk that both share stalled.
  bool TestOwnDisk(int64_t stall_time_us);

  Host& host_;
  ShardStore& store_;
  const Epoch leader_epoch_;
  Epoch epoch_ = 0;
  std::vector<Replica> replicas_;
  Lsn awaited_lsn_ = 0;
  Lsn min_takeover_lsn_ = 0;  // See rpc::Append.
  Lsn commit_lsn_;
  bool expects_follower_removal_ = false;
  std::vector<std::pair<uint64_t, Lsn>>
      requested_positions_;  // With the last LSN that each covers.
  std::vector<HeldResponse> held_responses_;
  Round needed_round_ = 0;
  Round released_round_ = 0;
  int64_t disk_test_time_us_ = 0;
  storage::SyncSequence disk_test_sequence_ = 0;
  Lifetime lifetime_;
};

}  // namespace kintsugi::replication
