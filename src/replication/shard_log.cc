#include "replication/shard_log.h"

#include <algorithm>

#include "common/probe.h"

namespace kintsugi::replication {

Status ShardLog::Load(Epoch file_epoch, Lsn file_lsn) {
  last_lsn_ = durable_lsn_ = checkpointed_lsn_ = file_lsn;
  last_epoch_ = file_epoch;
  const std::optional<storage::LogRange> range = host_.log().GetRange(log_id_);
  if (!range) {
    // Versions before 0.5 trimmed a shard's last LSN too, so their files are trusted once.
    if (file_lsn != 0) host_.log().Reset(log_id_, file_lsn, file_epoch);
    return {};
  }
  if (IsBehindFile(file_epoch, file_lsn)) {
    KINTSUGI_PROBE("placement.log_behind_file");
    Reset(file_epoch, file_lsn);
    return {};
  }
  last_lsn_ = durable_lsn_ = range->last_lsn;
  if (last_lsn_ > file_lsn) last_epoch_ = range->last_epoch;
  if (range->first_lsn > file_lsn + 1) {
    return MakeError(sqlstate::kDataCorrupted, "the file ends at LSN {}, but the log starts at {}",
                     file_lsn, range->first_lsn);
  }
  UpdateTrimLsn();
  return {};
}

bool ShardLog::IsBehindFile(Epoch file_epoch, Lsn file_lsn) const {
  return host_.log().GetRange(log_id_).value_or(storage::LogRange()).last_lsn < file_lsn ||
         host_.log().GetEpoch(log_id_, file_lsn).value_or(file_epoch) != file_epoch;
}

Lsn ShardLog::GetFirstLsn() const {
  const std::optional<storage::LogRange> range = host_.log().GetRange(log_id_);
  return range ? range->first_lsn : Lsn(last_lsn_ + 1);
}

Lsn ShardLog::GetDurableLsn() {
  if (pending_syncs_.empty()) return durable_lsn_;
  const storage::SyncSequence durable_sequence = host_.log().GetDurableSequence();
  auto sync = pending_syncs_.begin();
  for (; sync != pending_syncs_.end() && sync->first <= durable_sequence; ++sync) {
    durable_lsn_ = sync->second;
  }
  pending_syncs_.erase(pending_syncs_.begin(), sync);
  return durable_lsn_;
}

// One leader writes all entries of an epoch, so logs that share an (epoch, LSN) agree up to it.
Lsn ShardLog::FindCommonLsn(const EpochHistory& history) const {
  const auto get_epoch = [this](Lsn lsn) {
    return lsn == last_lsn_ ? last_epoch_ : host_.log().GetEpoch(log_id_, lsn);
  };
  for (const rpc::EpochRange& range : history) {
    Lsn lsn = std::min<Lsn>(range.last_lsn(), last_lsn_);
    while (lsn > range.first_lsn() && get_epoch(lsn).value_or(0) > range.epoch()) lsn = lsn - 1;
    if (lsn >= range.first_lsn() && get_epoch(lsn) == range.epoch()) return lsn;
  }
  return 0;
}

Lsn ShardLog::Append(Epoch epoch, std::string_view entry) {
  const storage::SyncSequence sequence = host_.log().Append(log_id_, ++last_lsn_, epoch, entry);
  disk_budget_.NoteLogWrite(std::ssize(entry));
  last_epoch_ = epoch;
  if (!pending_syncs_.empty() && pending_syncs_.back().first == sequence) {
    pending_syncs_.back().second = last_lsn_;
  } else {
    pending_syncs_.emplace_back(sequence, last_lsn_);
    host_.SchedulePollAfterSync(shard_id_);
  }
  return last_lsn_;
}

Status ShardLog::AppendReceived(Lsn first_lsn,
                                const google::protobuf::RepeatedPtrField<rpc::EntryBytes>& entries,
                                bool is_for_repair) {
  KINTSUGI_CHECK(first_lsn <= last_lsn_ + 1);
  Lsn lsn = first_lsn;
  for (const rpc::EntryBytes& entry : entries) {
    if (entry.entry().size() > storage::kMaxLogPayloadBytes) {
      return MakeError(sqlstate::kProtocolViolation,
                       "a log entry has {} bytes, expected at most {}", entry.entry().size(),
                       storage::kMaxLogPayloadBytes);
    }
    if (lsn++ <= last_lsn_) continue;
    RETURN_IF_ERROR(disk_budget_.CheckReceivedEntry(std::ssize(entry.entry()), is_for_repair));
    Append(entry.epoch(), entry.entry());
  }
  return {};
}

void ShardLog::Truncate(Lsn lsn) {
  KINTSUGI_PROBE("placement.keeps_log_prefix");
  host_.log().Truncate(log_id_, lsn);
  SetEnd(host_.log().GetEpoch(log_id_, lsn).value_or(0), lsn, host_.log().RequestSync());
}

void ShardLog::Reset(Epoch epoch, Lsn lsn) {
  SetEnd(epoch, lsn, host_.log().Reset(log_id_, lsn, epoch));
}

void ShardLog::SetEnd(Epoch epoch, Lsn lsn, storage::SyncSequence sequence) {
  last_lsn_ = lsn;
  last_epoch_ = epoch;
  // The position counts as durable only after this sync, which also raises the durable position.
  durable_lsn_ = 0;
  pending_syncs_ = {{sequence, lsn}};
  host_.SchedulePollAfterSync(shard_id_);
  UpdateTrimLsn();
}

void ShardLog::UpdateTrimLsn() {
  const Lsn commit_pin_lsn = commit_pin_lsns_.empty() ? kNoPin : *commit_pin_lsns_.begin();
  host_.log().SetTrimLsn(log_id_, std::min({checkpointed_lsn_, repair_pin_lsn_, commit_pin_lsn}));
}

void ShardLog::PinForRepair(Lsn lsn) {
  repair_pin_lsn_ = lsn;
  UpdateTrimLsn();
}

void ShardLog::UnpinCommit(Lsn lsn) {
  commit_pin_lsns_.erase(commit_pin_lsns_.find(lsn));
  UpdateTrimLsn();
}

}  // namespace kintsugi::replication
