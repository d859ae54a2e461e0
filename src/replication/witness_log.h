#pragma once

#include <vector>

#include "replication/shard_log.h"

namespace kintsugi::replication {

// A witness's entries have an id of their own in the statement log, because they are no copy of the
// shard, and its worker may have one too.
inline constexpr ShardId kFirstWitnessLogId = uint32_t{1} << 31;
// A worker that is appointed again has two logs. One of them has this added to its id.
inline constexpr ShardId kSecondWitnessLogOffset = uint32_t{1} << 30;

// What a worker keeps for one appointment as a shard's witness. It acknowledges the leader's
// entries as a follower does, never replays them, and gives them to a former placement that takes
// over. Nothing pins them, so they last for `log_retention_bytes`.
class WitnessLog {
 public:
  // `other_log` is this worker's log of the shard's other appointment, or null.
  WitnessLog(Host& host, storage::DiskBudget& disk_budget, ShardId shard_id,
             const Witness& appointment, const WitnessLog* other_log);

  Epoch appointment_epoch() const { return appointment_epoch_; }
  ShardId GetLogId() const { return log_id_; }
  // Whether no former placement can have taken over through this witness, up to `epoch`.
  bool IsFollowing(Epoch epoch) const { return epoch == epoch_ && !is_sealed_ && !has_restarted_; }
  // Takes the shard's current epoch. A seal ends with its epoch, but the log of the previous
  // witness is always sealed.
  void Configure(Epoch epoch, bool is_previous);
  void HandleAppend(ConnectionId connection_id, const rpc::Append& append);
  void HandleQuery(NodeId sender_node_id, const rpc::TakeoverMessage& message);
  void Poll();
  // Ends the stream, and deletes the entries. It must be the last call.
  void Discard();

 private:
  void SendResult(rpc::AppendResult::Status status);
  // The leader hears REFUSED before any later confirmation.
  void EndStream();
  // Drops the entries that a restarted leader lacks. Returns false after it has ended the stream.
  bool MatchLog(const rpc::Append& append);
  void RecordEpochs(Lsn first_lsn);
  rpc::TakeoverMessage MakeAnswer() const;
  void SendEntries(NodeId node_id, Lsn first_lsn);

  Host& host_;
  const ShardId shard_id_;
  const ShardId log_id_;
  const Epoch appointment_epoch_;
  // An earlier process had the appointment, so the disk may be old.
  const bool has_restarted_;
  ShardLog log_;

  Epoch epoch_ = 0;
  Epoch leader_epoch_ = 0;  // Of the leader whose log this one is a part of.
  bool is_previous_ = false;
  bool is_sealed_ = false;
  bool is_reading_ = false;
  // The entry after which the log starts, and the first of each later epoch. Empty until it starts.
  std::vector<LogPosition> epoch_starts_;
  Lsn commit_lsn_ = 0;

  ConnectionId connection_id_ = 0;
  uint64_t stream_id_ = 0;
  bool needs_result_ = false;
  Lsn reported_durable_lsn_ = 0;
  Lifetime lifetime_;
};

}  // namespace kintsugi::replication
