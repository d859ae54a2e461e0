#include "replication/witness_log.h"

#include <algorithm>

#include "common/probe.h"
#include "common/shrinkable_limit.h"

namespace kintsugi::replication {
namespace {

const ShrinkableLimit<uint64_t> kMaxAnswerBytes("witness.max_answer_bytes", 4 << 20, 512);

ShardId ChooseLogId(ShardId shard_id, const WitnessLog* other_log) {
  const ShardId log_id = kFirstWitnessLogId + shard_id;
  if (other_log == nullptr || other_log->GetLogId() != log_id) return log_id;
  return log_id + kSecondWitnessLogOffset;
}

}  // namespace

WitnessLog::WitnessLog(Host& host, storage::DiskBudget& disk_budget, ShardId shard_id,
                       const Witness& appointment, const WitnessLog* other_log)
    : host_(host),
      shard_id_(shard_id),
      log_id_(ChooseLogId(shard_id, other_log)),
      appointment_epoch_(appointment.appointment_epoch),
      has_restarted_(appointment.incarnation != host.cluster().own_incarnation &&
                     KINTSUGI_SAFETY_RULE("restarted_witness_refuses")),
      log_(host, disk_budget, shard_id, GetLogId()) {
  host_.log().SetTrimLsn(GetLogId(),
                         host_.log().GetRange(GetLogId()).value_or(storage::LogRange()).last_lsn);
}

void WitnessLog::Configure(Epoch epoch, bool is_previous) {
  if (std::exchange(epoch_, epoch) != epoch) is_sealed_ = false;
  is_previous_ = is_previous;
  if (!is_previous) return;
  is_sealed_ = true;
  EndStream();
}

void WitnessLog::HandleAppend(ConnectionId connection_id, const rpc::Append& append) {
  // The leader has given up the older connection, and would not hear a REFUSED on it.
  if (connection_id < connection_id_) return;
  needs_result_ |= connection_id != connection_id_ || append.stream_id() != stream_id_;
  connection_id_ = connection_id;
  stream_id_ = append.stream_id();
  if (has_restarted_) return SendResult(rpc::AppendResult::FAILED);
  if (is_sealed_ && KINTSUGI_SAFETY_RULE("witness_seals")) return EndStream();
  if (epoch_starts_.empty()) {
    epoch_starts_.push_back({append.witness_start().epoch(), append.witness_start().lsn()});
    log_.Reset(epoch_starts_[0].epoch, epoch_starts_[0].lsn);
  } else if (append.leader_epoch() != leader_epoch_ && !MatchLog(append)) {
    return;
  }
  leader_epoch_ = append.leader_epoch();
  const Lsn next_lsn = log_.last_lsn() + 1;
  if (append.first_lsn() > next_lsn) return SendResult(rpc::AppendResult::MISSING_ENTRIES);
  const Status status =
      log_.AppendReceived(append.first_lsn(), append.entries(), /*is_for_repair=*/false);
  RecordEpochs(next_lsn);
  commit_lsn_ = std::max<Lsn>(commit_lsn_, append.commit_lsn());
  if (!status.ok()) SendResult(rpc::AppendResult::FAILED);
}

bool WitnessLog::MatchLog(const rpc::Append& append) {
  if (append.history().empty()) {
    EndStream();
    return false;
  }
  // The history starts at a committed entry.
  const Lsn common_lsn =
      std::max<Lsn>(log_.FindCommonLsn(append.history()), append.history().rbegin()->first_lsn());
  if (common_lsn >= log_.last_lsn()) return true;
  if (!host_.log().GetEpoch(GetLogId(), common_lsn)) {
    // That entry is trimmed, and an empty log would approve a placement that lacks writes.
    SendResult(rpc::AppendResult::FAILED);
    stream_id_ = 0;
    return false;
  }
  KINTSUGI_PROBE("witness.truncates");
  log_.set_checkpointed_lsn(common_lsn);
  log_.Truncate(common_lsn);
  std::erase_if(epoch_starts_, [&](const LogPosition& start) { return start.lsn > common_lsn; });
  return true;
}

void WitnessLog::RecordEpochs(Lsn first_lsn) {
  for (Lsn lsn = first_lsn; epoch_starts_.back().epoch != log_.last_epoch(); ++lsn) {
    const std::optional<Epoch> epoch = host_.log().GetEpoch(GetLogId(), lsn);
    KINTSUGI_CHECK(epoch.has_value());
    if (*epoch != epoch_starts_.back().epoch) epoch_starts_.push_back({*epoch, lsn});
  }
}

void WitnessLog::HandleQuery(NodeId sender_node_id, const rpc::TakeoverMessage& message) {
  if (has_restarted_ || message.epoch() != epoch_) return;
  if (message.query().seals() && !std::exchange(is_sealed_, true)) {
    KINTSUGI_PROBE("witness.sealed");
    if (KINTSUGI_SAFETY_RULE("witness_seals")) EndStream();
  }
  const Lsn first_lsn = message.query().first_lsn();
  if (!is_sealed_ || first_lsn < log_.GetFirstLsn() || first_lsn > log_.last_lsn()) {
    return host_.peers().SendTakeoverMessage(sender_node_id, MakeAnswer());
  }
  if (!std::exchange(is_reading_, true)) SendEntries(sender_node_id, first_lsn);
}

void WitnessLog::SendEntries(NodeId node_id, Lsn first_lsn) {
  const auto message = std::make_shared<rpc::TakeoverMessage>(MakeAnswer());
  message->mutable_answer()->set_first_lsn(first_lsn);
  host_.loop().RunInBackground(
      Lane::kPageReads,
      [message, read = host_.log().PrepareRead(GetLogId(), first_lsn, kMaxAnswerBytes)] {
        Result<std::vector<storage::LogRecord>> records = read();
        if (!records.ok()) return;
        for (storage::LogRecord& record : *records) {
          rpc::EntryBytes& entry = *message->mutable_answer()->add_entries();
          entry.set_epoch(record.epoch);
          entry.set_entry(std::move(record.payload));
        }
      },
      lifetime_.Guard([this, node_id, message] {
        is_reading_ = false;
        host_.peers().SendTakeoverMessage(node_id, std::move(*message));
      }));
}

rpc::TakeoverMessage WitnessLog::MakeAnswer() const {
  rpc::TakeoverMessage message;
  message.set_shard_id(shard_id_);
  message.set_epoch(epoch_);
  message.set_is_for_previous_witness(is_previous_);
  rpc::TakeoverMessage::Answer& answer = *message.mutable_answer();
  answer.set_is_sealed(is_sealed_);
  answer.set_commit_lsn(commit_lsn_);
  const Lsn min_lsn = log_.GetFirstLsn() - 1;
  Lsn last_lsn = log_.last_lsn();
  for (auto start = epoch_starts_.rbegin(); start != epoch_starts_.rend(); ++start) {
    rpc::EpochRange& range = *answer.add_history();
    range.set_epoch(start->epoch);
    range.set_first_lsn(std::max(start->lsn, min_lsn));
    range.set_last_lsn(last_lsn);
    if (start->lsn <= min_lsn) break;
    last_lsn = start->lsn - 1;
  }
  return message;
}

void WitnessLog::Poll() {
  if (epoch_starts_.empty()) return;
  log_.set_checkpointed_lsn(log_.last_lsn());
  log_.UpdateTrimLsn();
  if (stream_id_ != 0 && (needs_result_ || log_.GetDurableLsn() > reported_durable_lsn_)) {
    SendResult(rpc::AppendResult::ACCEPTED);
  }
}

void WitnessLog::Discard() {
  EndStream();
  host_.log().Remove(GetLogId());
}

void WitnessLog::EndStream() {
  if (stream_id_ != 0) SendResult(rpc::AppendResult::REFUSED);
  stream_id_ = 0;
}

void WitnessLog::SendResult(rpc::AppendResult::Status status) {
  // The entries before the start are committed, so none waits for this witness.
  const Lsn start_lsn = epoch_starts_.empty() ? Lsn() : epoch_starts_[0].lsn;
  rpc::AppendResult result;
  result.set_shard_id(shard_id_);
  result.set_stream_id(stream_id_);
  result.set_status(status);
  result.set_durable_lsn(reported_durable_lsn_ = std::max(log_.GetDurableLsn(), start_lsn));
  host_.peers().SendAppendResult(connection_id_, result);
  needs_result_ = false;
}

}  // namespace kintsugi::replication
