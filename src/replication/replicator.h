#pragma once

#include <algorithm>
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

// A leader's view of a worker that receives its entries.
struct Replica {
  enum class Role : uint8_t { kFollower, kRepairTarget, kWitness };

  Role role = Role::kFollower;
  NodeId node_id = 0;
  RepairId repair_id = 0;  // Only of a repair target.
  // Commits and read proofs wait for it. False only for a target before its cutover.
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
// then also waits until Raft has stored a durable position that covers it. See
// docs/witnesses.md for the rules of a witness.
class Replicator {
 public:
  Replicator(Host& host, ShardStore& store, Epoch leader_epoch);
  ~Replicator();

  // Call it before anything is logged. Nothing is committed or answered until `mark_lsn` is.
  // `known_commit_lsn` is what an earlier leader has committed.
  void AwaitEpochMark(Lsn mark_lsn, Lsn known_commit_lsn);
  // Call it before Configure() if an earlier leader of this placement has removed the last peer.
  // Each new witness then gets as many earlier entries as commits may wait for.
  void ForgetWitnessStart() { is_witness_start_known_ = false; }
  // Makes the replicas match `config`, which names this placement as the leader.
  void Configure(const rpc::ShardConfig& config);
  // Starts streaming to a repair target whose log ends at `last_lsn`.
  void AddTarget(const rpc::RepairOrder& order, Lsn last_lsn);
  // Makes commits and read proofs wait for the target until the epoch ends or it is removed.
  // Requires that it exists, has not failed, and is not required yet.
  void RequireTarget(RepairId repair_id);
  // Requires that the target's activation was not proposed.
  void RemoveTarget(RepairId repair_id);
  // Notes that all followers may become inactive at any moment of this epoch.
  void ExpectFollowerRemoval() { expects_follower_removal_ = true; }
  // Call it before requesting a witness. Nothing is committed or answered for the rest of the
  // epoch, because a takeover through that witness would not stop this leader. Returns the position
  // of the last entry that may be committed.
  LogPosition Pause();
  // Ignores the witness, whose worker may be the repair target too.
  const Replica* FindReplica(NodeId node_id) const;
  const Replica* FindWitness() const;
  const std::vector<Replica>& replicas() const { return replicas_; }

  // Entries up to here are durable on every active placement.
  Lsn commit_lsn() const { return commit_lsn_; }
  bool IsBacklogged() const;
  bool HasFollower() const;
  // Whether Configure() would add a follower.
  bool HasNewFollower(const rpc::ShardConfig& config) const;
  // False while answers wait for an epoch mark, or for a new witness.
  bool IsServing() const;
  // Whether reads need confirmations, and only those of the followers or the witness.
  bool AreReadsProvenByMembers() const;
  // What the fullest follower's shards may still grow by. INT64_MAX without a follower.
  int64_t GetFollowerAvailableDiskBytes() const;
  // Enlarges `claim`, which may be null, by `size_bytes` on each follower. Fails with 53100, and
  // keeps its size, if the claims then exceed a follower's space.
  Status ClaimFollowerSpace(FollowerClaimPointer& claim, int64_t size_bytes);
  size_t held_response_count() const { return held_responses_.size(); }

  // Sends `response` once `lsn` is committed and, with `needs_proof`, the leadership is confirmed.
  void Respond(ConnectionId connection_id, rpc::Response response, Lsn lsn, bool needs_proof);
  // Sends a response that is safe to reveal, with the replicas' durable positions. The coordinator
  // then recognizes a replica that returns with a disk that lacks the revealed entries.
  void SendResponse(ConnectionId connection_id, rpc::Response response);

  void HandleResult(NodeId node_id, const rpc::AppendResult& result);
  void HandleConnectionLoss(NodeId node_id, const std::string& reason);
  // Advances commit_lsn() and sends the responses that became safe.
  void ReleaseResponses();
  // Answers them with WRONG_LEADER. Call it before the destructor.
  void RefuseHeldResponses();
  // Sends new entries and confirmation requests.
  NextPoll Flush();
  // Has the followers replay up to `lsn` as soon as it is committed, and report that.
  void AwaitReplay(Lsn lsn) { awaited_lsn_ = std::max(awaited_lsn_, lsn); }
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
  Replica& AddReplica(Replica::Role role, NodeId node_id, Lsn sent_lsn);
  void ConfigureWitness(const Witness& witness);
  void ResetWitnessStart();
  void RewindWitnessStart();
  // Returns the highest LSN up to `durable_lsn` that the stored position covers, and asks for the
  // rest.
  Lsn LimitToStoredPosition(Lsn durable_lsn);
  Round GetProvenRound() const;
  void RestartStream(Replica& replica);
  // Fills rpc::Append.history.
  void AddHistory(rpc::Append& append) const;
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
  const Lsn inherited_lsn_;  // The end of the log when this leader started.
  Lsn mark_lsn_ = 0;
  bool is_paused_ = false;
  Epoch witness_appointment_epoch_ = 0;
  // A new witness's log starts after this entry, which the placements that were removed last have.
  LogPosition witness_start_;
  bool is_witness_start_known_ = true;
  bool expects_follower_removal_ = false;
  std::vector<std::pair<uint64_t, Lsn>>
      requested_positions_;  // With the last LSN that each covers.
  Lsn covered_lsn_ = 0;      // By a stored position.
  std::vector<HeldResponse> held_responses_;
  Round needed_round_ = 0;
  Round released_round_ = 0;
  int64_t disk_test_time_us_ = 0;
  storage::SyncSequence disk_test_sequence_ = 0;
  Lifetime lifetime_;
};

}  // namespace kintsugi::replication
