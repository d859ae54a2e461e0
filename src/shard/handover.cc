#include "shard/handover.h"

#include <algorithm>

#include "common/probe.h"
#include "common/status.h"
#include "io/event_loop.h"

namespace kintsugi::shard {
namespace {

constexpr int64_t kMaxTransactionDurationUs = kMicrosecondsPerSecond;
constexpr int64_t kMinHoldTimeoutUs = 40 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxHoldTimeoutUs = 1500 * kMicrosecondsPerMillisecond;
// The measured transactions may have been open for long before the measurement.
constexpr int64_t kSplitHoldFactor = 4;
constexpr int64_t kUrgentTimeoutUs =
    kMicrosecondsPerSecond;  // For step 3, and at least for step 2.
// For step 3 and the change of epoch.
constexpr int64_t kShutdownMarginUs = 3 * kMicrosecondsPerSecond;
constexpr int64_t kFirstRetryDelayUs = kMicrosecondsPerSecond;
constexpr int kMaxRetryDoublings = 3;
// A required handover has starved once it has taken both of these. An optional one is declined
// after the second.
constexpr int kStarvationAttemptCount = 3;
constexpr int64_t kStarvationTimeoutUs = 10 * kMicrosecondsPerSecond;
// Replaying this many takes about a millisecond.
constexpr uint64_t kMaxBacklogEntryCount = 64;
// Each round replays what was logged during the last one, so the backlog shrinks to its minimum.
constexpr int kMaxReplayRoundCount = 4;

}  // namespace

Handover::Output Handover::Step(const Input& input) {
  KINTSUGI_CHECK(stage_ != Stage::kFinal);
  Output output;
  // A required handover starts again only after the marked work has ended, which proves an overlap.
  const bool is_postponed =
      input.is_required
          ? stage_ == Stage::kReplaying && input.has_long_reads && !is_starved_ && !input.is_urgent
          : stage_ == Stage::kMeasuring && input.max_split_hold_us == 0;
  if (is_postponed && input.now_us - stage_start_time_us_ > kMaxTransactionDurationUs) {
    stage_ = Stage::kIdle;
  }
  if (stage_ <= Stage::kMeasuring) Measure(input, output);
  if (stage_ == Stage::kReplaying) AwaitReplay(input, output);
  if (stage_ == Stage::kHolding) HoldTransactions(input, output);
  if (input.may_decline) {
    if (!decline_time_us_) decline_time_us_ = input.now_us + kStarvationTimeoutUs;
    output.declines =
        input.now_us >= *decline_time_us_ &&
        (stage_ <= Stage::kMeasuring || (stage_ == Stage::kReplaying && input.has_long_reads));
  }
  return output;
}

void Handover::SetStage(Stage stage, int64_t now_us) {
  stage_ = stage;
  stage_start_time_us_ = now_us;
}

void Handover::Measure(const Input& input, Output& output) {
  bool has_marked_work =
      input.has_marked_transactions || (input.is_required && input.has_marked_reads);
  if (stage_ == Stage::kIdle) {
    if (input.now_us < retry_time_us_ && !input.is_urgent) return;
    SetStage(Stage::kMeasuring, input.now_us);
    if (input.is_required && attempt_count_++ == 0) first_attempt_time_us_ = input.now_us;
    output.marks_transactions = true;
    has_marked_work = input.has_open_transactions || (input.is_required && input.has_long_reads);
  }
  if (has_marked_work && !input.is_urgent) return;
  const int64_t duration_us = input.now_us - stage_start_time_us_;
  is_starved_ = input.is_required && attempt_count_ >= kStarvationAttemptCount &&
                input.now_us - first_attempt_time_us_ >= kStarvationTimeoutUs;
  hold_timeout_us_ = std::min(kMinHoldTimeoutUs + 2 * duration_us, kMaxHoldTimeoutUs);
  if (duration_us > kMaxTransactionDurationUs && !is_starved_ && !input.is_urgent) {
    if (input.max_split_hold_us == 0) {
      stage_ = Stage::kIdle;
      return;
    }
    hold_timeout_us_ = std::min(kSplitHoldFactor * duration_us, input.max_split_hold_us);
  }
  SetStage(Stage::kReplaying, input.now_us);
  replay_round_count_ = 0;
  RequestReplay(input, output);
}

void Handover::RequestReplay(const Input& input, Output& output) {
  awaited_lsn_ = input.last_lsn;
  replay_round_count_ = std::min(replay_round_count_ + 1, kMaxReplayRoundCount);
  output.requests_replay = true;
}

void Handover::AwaitReplay(const Input& input, Output& output) {
  const bool has_replayed = input.follower_applied_lsn >= awaited_lsn_;
  const bool is_backlog_minimal = input.last_lsn <= awaited_lsn_ + kMaxBacklogEntryCount ||
                                  replay_round_count_ == kMaxReplayRoundCount;
  // The follower serves nothing until it has replayed, whereas this leader still does.
  const int64_t timeout_us =
      std::max(kUrgentTimeoutUs, input.shutdown_timeout_us - kShutdownMarginUs);
  const bool is_overdue = input.is_urgent && input.now_us - stage_start_time_us_ >= timeout_us;
  const bool awaits_reads = input.has_long_reads && !input.is_urgent && !is_starved_;
  if (is_overdue || (has_replayed && is_backlog_minimal && !awaits_reads)) {
    SetStage(Stage::kHolding, input.now_us);
  } else if (has_replayed) {
    RequestReplay(input, output);
  }
}

void Handover::HoldTransactions(const Input& input, Output& output) {
  const int64_t timeout_us = input.is_urgent ? kUrgentTimeoutUs : hold_timeout_us_;
  const int64_t held_us = input.now_us - stage_start_time_us_;
  const bool is_overdue = held_us >= timeout_us;
  const bool is_quiescent = !input.has_open_transactions && !input.has_long_reads;
  const bool may_abort = input.is_urgent || is_starved_;
  if (input.is_connection_idle && (is_quiescent || (is_overdue && may_abort))) {
    stage_ = Stage::kFinal;
    output.finalizes_log = output.requests_replay = true;
    output.admission = Admission::kNone;
  } else if (is_overdue && !input.is_urgent) {
    KINTSUGI_PROBE("leader.handover_timeout");
    is_starved_ = false;
    stage_ = Stage::kIdle;
    retry_time_us_ = input.now_us + (kFirstRetryDelayUs << failure_count_);
    failure_count_ = std::min(failure_count_ + 1, kMaxRetryDoublings);
  } else {
    // A coordinator whose clock is behind would have older transactions for ever.
    output.admission = held_us < timeout_us / 2 ? Admission::kOlder : Admission::kNone;
    if (input.follower_applied_lsn >= awaited_lsn_) RequestReplay(input, output);
  }
}

}  // namespace kintsugi::shard
