#include "repair/cutover.h"

#include <algorithm>

#include "common/probe.h"
#include "common/shrinkable_limit.h"

namespace kintsugi::repair {
namespace {

// The cutover may begin once the target acknowledges entries within this time, for which writes
// then wait. The limit is a share of the time that it has been missed, so a slow link ends the wait
// too.
constexpr int64_t kMinDrainTimeUs = 50 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxDrainTimeUs = kMicrosecondsPerSecond;
constexpr int64_t kWaitTimePerDrainTime = 4;
const ShrinkableLimit<uint64_t> kMaxUnappliedEntryCount("repair.max_unapplied_entry_count", 2048,
                                                        8);
// If the target's lag does not fall to this share within one interval, the shard's writers are
// throttled from then on.
constexpr double kMaxRemainingLagShare = 0.8;
constexpr int64_t kLagCheckIntervalUs = 10 * kMicrosecondsPerSecond;
// Throttled writers log one entry for this many that the target replays. A duty cycle would not
// bound their rate, because requests queue up during each pause.
constexpr uint64_t kReplayedEntriesPerWrite = 4;
// A target that replays nothing must not stop the shard, so a pause is followed by a short run.
constexpr int64_t kMaxPauseUs = 500 * kMicrosecondsPerMillisecond;
constexpr int64_t kMinRunUs = 20 * kMicrosecondsPerMillisecond;

}  // namespace

Cutover::Action Cutover::Step(const Input& input, const replication::Replica& target) {
  KINTSUGI_CHECK(target.durable_lsn <= input.last_lsn);
  start_lsn_ = std::max(start_lsn_, target.durable_lsn);
  is_throttled_ = false;
  if (!target.failure.empty()) {
    // Abandoning would delete the image that the target has installed.
    const bool should_reconnect = has_copied_ && target.has_lost_connection &&
                                  stage_ < Stage::kCuttingOver &&
                                  input.now_us - connected_time_us_ <= kReconnectTimeoutUs;
    return should_reconnect ? Action::kRestartStream : Action::kAbandon;
  }
  if (target.is_established) connected_time_us_ = input.now_us;
  if (stage_ < Stage::kCuttingOver) return CatchUp(input, target);
  if (stage_ == Stage::kProposed || input.has_other_proposal) return Action::kWait;
  if (KINTSUGI_SAFETY_RULE("catch_up_before_activation")) {
    KINTSUGI_CHECK(target.is_required);
    if (!target.is_established || target.durable_lsn < cutover_lsn_) return Action::kWait;
  }
  stage_ = Stage::kProposed;
  return Action::kProposeActivation;
}

// The unacknowledged entries were logged after the previous round began. Their age bounds the drain
// time unless they are a burst, whose excess over the stream's window is still unsent.
bool Cutover::IsDrainTimeShort(const Input& input, const replication::Replica& target) {
  const bool is_drained = target.durable_lsn == input.last_lsn;
  if (target.durable_lsn >= round_end_lsn_) {
    previous_round_time_us_ = is_drained ? input.now_us : round_time_us_;
    round_time_us_ = input.now_us;
    round_end_lsn_ = input.last_lsn;
  }
  if (is_drained) return true;
  if (target.sent_lsn < input.last_lsn) return false;
  first_sent_time_us_ = std::min(first_sent_time_us_, input.now_us);
  return input.now_us - previous_round_time_us_ <=
         std::clamp((input.now_us - first_sent_time_us_) / kWaitTimePerDrainTime, kMinDrainTimeUs,
                    kMaxDrainTimeUs);
}

Cutover::Action Cutover::CatchUp(const Input& input, const replication::Replica& target) {
  const bool is_lag_small = target.is_established && target.durable_lsn >= start_lsn_ &&
                            IsDrainTimeShort(input, target) &&
                            input.last_lsn <= target.applied_lsn + kMaxUnappliedEntryCount;
  if (target.is_established && input.now_us >= next_lag_check_time_us_) {
    const uint64_t lag = input.last_lsn - target.applied_lsn;
    needs_throttling_ |= lag > kMaxRemainingLagShare * std::exchange(checked_lag_, lag);
    checked_applied_lsn_ = target.applied_lsn;
    next_lag_check_time_us_ = input.now_us + kLagCheckIntervalUs;
  }
  is_throttled_ = !is_lag_small && needs_throttling_ && ShouldPauseWriters(input, target);
  // A few entries of a bulk load take seconds to replay, and an active target may be made leader.
  const bool is_ready = is_lag_small && target.applied_lsn >= min_applied_lsn_;
  if (!is_ready && KINTSUGI_SAFETY_RULE("catch_up_before_activation")) return Action::kWait;
  if (stage_ == Stage::kCatchingUp) {
    stage_ = Stage::kReady;
    return Action::kReportReady;
  }
  if (!input.is_granted) return Action::kWait;
  stage_ = Stage::kCuttingOver;
  cutover_lsn_ = input.last_lsn;
  return Action::kRequireTarget;
}

bool Cutover::ShouldPauseWriters(const Input& input, const replication::Replica& target) {
  const uint64_t replayed_count =
      std::max(target.applied_lsn, checked_applied_lsn_) - checked_applied_lsn_;
  const Lsn max_lsn =
      checked_applied_lsn_ + checked_lag_ + replayed_count / kReplayedEntriesPerWrite;
  if (input.last_lsn < max_lsn) {
    pause_start_time_us_ = input.now_us;
    return false;
  }
  if (input.now_us - pause_start_time_us_ >= kMaxPauseUs) {
    pause_start_time_us_ = input.now_us + kMinRunUs;
  }
  return input.now_us >= pause_start_time_us_;
}

}  // namespace kintsugi::repair
