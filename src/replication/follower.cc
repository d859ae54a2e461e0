#include "replication/follower.h"

#include <algorithm>

#include "common/probe.h"
#include "common/shrinkable_limit.h"

namespace kintsugi::replication {
namespace {

// Each replay is a hand-off to another thread, so entries are collected first.
const ShrinkableLimit<uint64_t> kReplayEntryCount("follower.replay_entry_count", 128, 2);
// A follower replays its whole log before it leads, so this bounds the failover time.
const ShrinkableLimit<uint64_t> kMaxBacklogEntryCount("follower.max_backlog_entry_count", 4096, 4);
// A slice of a catch-up doubles or halves until it takes about this long.
constexpr int64_t kSliceDurationUs = 10 * kMicrosecondsPerMillisecond;
const ShrinkableLimit<uint64_t> kMinSliceEntryCount("follower.min_slice_entry_count", 16, 4);
constexpr uint64_t kMaxSliceEntryCount = 4096;
// A repair target waits this long for a checkpoint and a trim. If they free nothing, it goes on
// until it is out of space, so that another worker gets the shard.
constexpr int64_t kTrimTimeoutUs = 10 * kMicrosecondsPerSecond;
// The device's counters correct this estimate.
constexpr DiskCost kSliceCost = {16, 64 << 10};

}  // namespace

Follower::Follower(Host& host, ShardStore& store, Epoch leader_epoch)
    : host_(host), store_(store), leader_epoch_(leader_epoch) {}

void Follower::Seal() {
  if (connection_id_ != 0) SendResult(rpc::AppendResult::REFUSED);
}

void Follower::HandleAppend(ConnectionId connection_id, const rpc::Append& append) {
  // The leader has given up the older connection, and would not hear a REFUSED on it.
  if (connection_id < connection_id_) return;
  if (connection_id != connection_id_ || append.stream_id() != stream_id_) needs_result_ = true;
  if (append.entries().empty() && append.is_replay_awaited()) needs_result_ = true;
  is_repair_target_ = append.repair_id() != 0;
  may_defer_replay_ = !append.entries().empty() && !is_repair_target_;
  connection_id_ = connection_id;
  stream_id_ = append.stream_id();
  min_takeover_lsn_ = static_cast<Lsn>(append.min_takeover_lsn());
  if (!has_matched_log_ && !MatchLog(append)) return SendResult(rpc::AppendResult::REFUSED);
  has_matched_log_ = true;
  if (append.first_lsn() > store_.last_lsn() + 1) {
    KINTSUGI_PROBE("follower.missing_entries");
    return SendResult(rpc::AppendResult::MISSING_ENTRIES);
  }
  const Lsn previous_lsn = store_.last_lsn();
  const Status status =
      store_.log().AppendReceived(append.first_lsn(), append.entries(), is_repair_target_);
  if (store_.last_lsn() != previous_lsn) last_append_time_us_ = host_.GetRunningTimeUs();
  if (status.HasCode(sqlstate::kProtocolViolation)) return SendResult(rpc::AppendResult::REFUSED);
  // The source would otherwise wait for the stream to open.
  if (is_repair_target_ && status.HasCode(sqlstate::kDiskFull))
    SendResult(rpc::AppendResult::FAILED);
  if (!status.ok()) return store_.ReportFault(status);
  commit_lsn_ = std::max<Lsn>(commit_lsn_, append.commit_lsn());
  if (append.is_replay_awaited()) awaited_lsn_ = commit_lsn_;
}

bool Follower::MatchLog(const rpc::Append& append) {
  // A repair has compared the logs already.
  if (is_repair_target_ || store_.log().last_epoch() >= leader_epoch_) return true;
  if (append.history().empty()) return false;
  // The file has only committed entries, whose epochs the log may have trimmed.
  const Lsn common_lsn = std::max(store_.log().FindCommonLsn(append.history()), store_.file_lsn());
  if (common_lsn >= store_.last_lsn() || !KINTSUGI_SAFETY_RULE("follower_truncates")) return true;
  // A follower has every committed entry, and replays no other. Otherwise it needs a repair.
  if (common_lsn < append.history().rbegin()->first_lsn() || common_lsn < store_.applied_lsn()) {
    return false;
  }
  KINTSUGI_PROBE("follower.truncates");
  store_.log().Truncate(common_lsn);
  return true;
}

NextPoll Follower::Poll() {
  const Lsn durable_lsn = store_.log().GetDurableLsn();
  needs_result_ |= reported_applied_lsn_ < std::min(awaited_lsn_, store_.applied_lsn());
  if (has_matched_log_ && (needs_result_ || durable_lsn != reported_durable_lsn_ ||
                           IsBacklogged() != reported_backlog_)) {
    SendResult(rpc::AppendResult::ACCEPTED);
  }

  const Lsn safe_lsn = std::min(commit_lsn_, durable_lsn);
  const int64_t deferral_factor = may_defer_replay_ ? store_.GetDeferralFactor() : 1;
  if (!store_.is_busy()) {
    const int64_t now_us = host_.GetRunningTimeUs();
    if (store_.applied_lsn() <= safe_lsn && store_.GetCommitUrgency() > 0) store_.Commit();
    if (safe_lsn >= store_.applied_lsn() + kReplayEntryCount ||
        store_.applied_lsn() < awaited_lsn_ ||
        now_us - last_replay_time_us_ >= ShardStore::GetReplayIntervalUs(deferral_factor)) {
      replay_lsn_ = safe_lsn;
    }
    if (store_.applied_lsn() < replay_lsn_) {
      last_replay_time_us_ = now_us;
      const bool is_catching_up =
          is_repair_target_ && safe_lsn > store_.applied_lsn() + kMinSliceEntryCount;
      is_catching_up ? ContinueCatchUp(safe_lsn) : StartReplay(safe_lsn, safe_lsn);
    }
  }
  if (store_.applied_lsn() < safe_lsn) store_.NoteWaitingWork();
  // The leader sends nothing that would end a wait for a trim.
  if (reported_backlog_) return NextPoll::kOnTick;
  // The end of a background job schedules a poll by itself.
  if (store_.applied_lsn() < safe_lsn && !store_.is_busy() && deferral_factor == 1)
    return NextPoll::kOnTick;
  return store_.file_lsn() < safe_lsn ? NextPoll::kAfterDeferral : NextPoll::kNever;
}

void Follower::StartReplay(Lsn lsn, Lsn safe_lsn) {
  store_.Replay(lsn, safe_lsn, lifetime_.Guard([this](Lsn verified_lsn, auto snapshot) {
    ComputeDigest(verified_lsn, std::move(snapshot));
  }),
                /*has_low_priority=*/is_repair_target_);
}

void Follower::ContinueCatchUp(Lsn safe_lsn) {
  // A slice may take several jobs.
  if (store_.applied_lsn() < slice_end_lsn_) {
    return StartReplay(std::min(slice_end_lsn_, safe_lsn), safe_lsn);
  }
  const int64_t now_us = host_.loop().GetMonotonicTimeUs();
  if (admission_ == Admission::kNone) {
    if (slice_start_time_us_ != 0) {
      host_.resources().RecordSlice(WorkClass::kRepair, now_us - slice_start_time_us_);
    }
    const bool was_short = now_us - slice_start_time_us_ < kSliceDurationUs;
    slice_entry_count_ = std::clamp(was_short ? slice_entry_count_ * 2 : slice_entry_count_ / 2,
                                    kMinSliceEntryCount.value(), kMaxSliceEntryCount);
    admission_ = Admission::kRequested;
    host_.resources().Admit(WorkClass::kRepair, kSliceCost, lifetime_.Guard([this] {
      admission_ = Admission::kGranted;
      host_.SchedulePoll(store_.shard_id());
    }));
  } else if (admission_ == Admission::kGranted) {
    admission_ = Admission::kNone;
    slice_start_time_us_ = now_us;
    // The entries that the leader committed since the last slice come on top, so every slice gains.
    const uint64_t new_entry_count = slice_commit_lsn_ == 0 ? 0 : commit_lsn_ - slice_commit_lsn_;
    slice_commit_lsn_ = commit_lsn_;
    slice_end_lsn_ =
        std::min<Lsn>(safe_lsn, store_.applied_lsn() + slice_entry_count_ + new_entry_count);
    StartReplay(slice_end_lsn_, safe_lsn);
  }
}

void Follower::SendResult(rpc::AppendResult::Status status) {
  rpc::AppendResult result;
  result.set_shard_id(store_.shard_id());
  result.set_stream_id(stream_id_);
  result.set_status(status);
  result.set_durable_lsn(reported_durable_lsn_ = store_.log().GetDurableLsn());
  result.set_applied_lsn(reported_applied_lsn_ = store_.applied_lsn());
  result.set_is_backlogged(reported_backlog_ = IsBacklogged());
  result.set_verified_lsn(verified_lsn_);
  result.set_content_digest(content_digest_);
  host_.peers().SendAppendResult(connection_id_, result);
  needs_result_ = false;
}

void Follower::ComputeDigest(Lsn lsn, std::shared_ptr<const storage::ShardSnapshot> snapshot) {
  store_.ComputeDigest(std::move(snapshot), lifetime_, [this, lsn](const Result<uint64_t>& digest) {
    if (lsn < verified_lsn_) return;
    verified_lsn_ = lsn;
    content_digest_ = digest.ok() ? *digest : 0;
    needs_result_ = true;
    // Only the leader learns the verdict. It keeps its own mark until the digests agree.
    if (digest.ok()) store_.MarkVerified();
    host_.SchedulePoll(store_.shard_id());
  });
}

bool Follower::IsBacklogged() const {
  if (!is_repair_target_ && store_.pool()->disk_budget().ShouldAwaitTrim()) return true;
  // The source's log may be larger than this disk.
  if (is_repair_target_ && store_.last_lsn() < commit_lsn_ &&
      store_.pool()->disk_budget().IsLogOversized() &&
      host_.GetRunningTimeUs() - last_append_time_us_ < kTrimTimeoutUs) {
    return true;
  }
  return std::min(commit_lsn_, store_.last_lsn()) > store_.applied_lsn() + kMaxBacklogEntryCount;
}

}  // namespace kintsugi::replication
