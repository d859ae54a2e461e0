#pragma once

#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "common/members.h"
#include "replication/host.h"
#include "replication/shard_state.h"
#include "storage/pages/disk_budget.h"

namespace kintsugi::replication {

// One shard's entries in the worker's statement log: where they end, how far they are durable, and
// which of them must not be trimmed. The shard is polled when a change has become durable.
class ShardLog {
 public:
  // `log_id` names the entries in the statement log. A placement uses its shard id.
  ShardLog(Host& host, storage::DiskBudget& disk_budget, ShardId shard_id, ShardId log_id)
      : host_(host), disk_budget_(disk_budget), shard_id_(shard_id), log_id_(log_id) {}

  // Continues from the records that the statement log has, after a file that ends at (`file_epoch`,
  // `file_lsn`). Fails with XX001 if entries between the two are missing.
  Status Load(Epoch file_epoch, Lsn file_lsn);
  // Whether that file is a copy whose installation ended before it had reset the log.
  bool IsBehindFile(Epoch file_epoch, Lsn file_lsn) const;

  Lsn last_lsn() const { return last_lsn_; }
  Epoch last_epoch() const { return last_epoch_; }
  LogPosition GetEnd() const { return {last_epoch_, last_lsn_}; }
  // The oldest entry that is not trimmed, or last_lsn() + 1.
  Lsn GetFirstLsn() const;
  Lsn GetDurableLsn();
  bool IsDurable() { return GetDurableLsn() == last_lsn_; }
  // Returns the last entry that `history` contains too, or zero.
  Lsn FindCommonLsn(const EpochHistory& history) const;

  Lsn Append(Epoch epoch, std::string_view entry);
  // Appends those of `entries` that it lacks. Requires first_lsn <= last_lsn() + 1. Fails with
  // 53100 if the disk has no room, and with 08P01 for an oversized entry.
  Status AppendReceived(Lsn first_lsn,
                        const google::protobuf::RepeatedPtrField<rpc::EntryBytes>& entries,
                        bool is_for_repair);
  // Discards the entries after `lsn`.
  void Truncate(Lsn lsn);
  // Discards all entries, and continues after (`epoch`, `lsn`).
  void Reset(Epoch epoch, Lsn lsn);
  // Notes that the log ends at (`epoch`, `lsn`), durably once the sync `sequence` is.
  void SetEnd(Epoch epoch, Lsn lsn, storage::SyncSequence sequence);

  // The file durably has the entries up to this one. Only those may be trimmed.
  Lsn checkpointed_lsn() const { return checkpointed_lsn_; }
  // It takes effect with the next UpdateTrimLsn(), which each change of the end or a pin calls.
  void set_checkpointed_lsn(Lsn lsn) { checkpointed_lsn_ = lsn; }
  void UpdateTrimLsn();

  // Keeps the entries above `lsn` for a repair target. kNoPin releases them.
  void PinForRepair(Lsn lsn);
  static constexpr Lsn kNoPin = UINT64_MAX;
  // The size of the log, of all shards, that PinForRepair() keeps from being trimmed.
  uint64_t GetPinnedBytes() const { return host_.log().GetBytesAfter(log_id_, repair_pin_lsn_); }
  // The same for a PinnedCommit.
  void PinCommit(Lsn lsn) { commit_pin_lsns_.insert(lsn); }
  void UnpinCommit(Lsn lsn);
  void UnpinAllCommits() { commit_pin_lsns_.clear(); }

  // A repair target whose log ends before this needs a copy, because a record was unreadable.
  Lsn min_catch_up_lsn() const { return min_catch_up_lsn_; }
  void set_min_catch_up_lsn(Lsn lsn) { min_catch_up_lsn_ = lsn; }

 private:
  Host& host_;
  storage::DiskBudget& disk_budget_;
  const ShardId shard_id_;
  const ShardId log_id_;
  Lsn last_lsn_ = 0;
  Epoch last_epoch_ = 0;
  Lsn durable_lsn_ = 0;
  // The last LSN of each sync that is in progress.
  std::vector<std::pair<storage::SyncSequence, Lsn>> pending_syncs_;
  Lsn checkpointed_lsn_ = 0;
  Lsn repair_pin_lsn_ = kNoPin;
  std::multiset<Lsn> commit_pin_lsns_;
  Lsn min_catch_up_lsn_ = 0;
};

}  // namespace kintsugi::replication
