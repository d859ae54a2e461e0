#pragma once

#include "replication/host.h"
#include "replication/shard_store.h"

namespace kintsugi::replication {

// Receives one leader's entries, acknowledges them once they are durable, and replays them in
// batches. An active follower and a repair target both run it.
class Follower {
 public:
  Follower(Host& host, ShardStore& store, Epoch leader_epoch);

  Epoch leader_epoch() const { return leader_epoch_; }
  Lsn commit_lsn() const { return commit_lsn_; }
  // Whether a takeover would abort a transaction that the leader has answered a write of.
  bool HasLeaderTransactions() const { return store_.last_lsn() < min_takeover_lsn_; }

  void HandleAppend(ConnectionId connection_id, const rpc::Append& append);
  NextPoll Poll();
  // Ends the stream: the leader hears REFUSED before any later confirmation. It must be the last
  // call, and may be left out only if the worker sends nothing more.
  void Seal();

 private:
  // Discards the entries of earlier leaders that this one lacks. Returns false if it cannot yet.
  bool MatchLog(const rpc::Append& append);
  void StartReplay(Lsn lsn, Lsn safe_lsn);
  void ContinueCatchUp(Lsn safe_lsn);
  void SendResult(rpc::AppendResult::Status status);
  void ComputeDigest(Lsn lsn, std::shared_ptr<const storage::ShardSnapshot> snapshot);
  bool IsBacklogged() const;

  Host& host_;
  ShardStore& store_;
  const Epoch leader_epoch_;

  bool has_matched_log_ = false;  // It is a prefix of the leader's.
  ConnectionId connection_id_ = 0;
  uint64_t stream_id_ = 0;
  Lsn commit_lsn_ = 0;
  Lsn min_takeover_lsn_ = 0;
  Lsn replay_lsn_ = 0;   // The replay in progress continues up to here.
  Lsn awaited_lsn_ = 0;  // The leader waits to hear that entries up to here are replayed.
  int64_t last_replay_time_us_ = 0;
  int64_t last_append_time_us_ = 0;

  // A repair target replays in slices of the repair class, because none of its pages are cached.
  enum class Admission { kNone, kRequested, kGranted };
  bool is_repair_target_ = false;
  Admission admission_ = Admission::kNone;
  uint64_t slice_entry_count_ = 1;
  Lsn slice_commit_lsn_ = 0;
  Lsn slice_end_lsn_ = 0;
  int64_t slice_start_time_us_ = 0;

  // More entries are likely to follow, and no repair waits for these.
  bool may_defer_replay_ = false;
  bool needs_result_ = false;
  Lsn reported_durable_lsn_ = 0;
  Lsn reported_applied_lsn_ = 0;
  bool reported_backlog_ = false;
  Lsn verified_lsn_ = 0;
  uint64_t content_digest_ = 0;
  Lifetime lifetime_;
};

}  // namespace kintsugi::replication
