#pragma once

#include <cstdint>

#include "replication/replicator.h"

namespace kintsugi::repair {

// Takes a repair target from the start of its catch-up to the proposal of its activation. It does
// no I/O and reads no clock.
//
// Invariant: the activation is proposed only after commits have begun to wait for the target, and
// the target holds every entry that was logged before that. So it holds every acknowledged write.
class Cutover {
 public:
  // How long a target that has installed an image may stay disconnected.
  static constexpr int64_t kReconnectTimeoutUs = 30 * kMicrosecondsPerSecond;

  struct Input {
    int64_t now_us = 0;
    Lsn last_lsn = 0;  // Of the source.
    bool is_granted = false;
    bool has_other_proposal = false;  // In this epoch.
  };
  // Carry each one out before the next Step().
  enum class Action {
    kWait,
    kRestartStream,  // From start_lsn().
    kReportReady,
    kRequireTarget,
    kProposeActivation,
    kAbandon
  };

  // The target's log ends at `start_lsn`. It replays up to `commit_lsn` before the cutover.
  Cutover(Lsn start_lsn, Lsn commit_lsn, bool has_copied, int64_t now_us)
      : start_lsn_(start_lsn),
        min_applied_lsn_(commit_lsn),
        has_copied_(has_copied),
        connected_time_us_(now_us),
        round_end_lsn_(commit_lsn),
        round_time_us_(now_us) {}

  // The source must keep its log after this LSN.
  Lsn start_lsn() const { return start_lsn_; }
  // Whether the shard's writers must pause, so that the target gains on them.
  bool is_throttled() const { return is_throttled_; }
  bool has_proposed() const { return stage_ == Stage::kProposed; }

  Action Step(const Input& input, const replication::Replica& target);

 private:
  enum class Stage { kCatchingUp, kReady, kCuttingOver, kProposed };

  Action CatchUp(const Input& input, const replication::Replica& target);
  bool IsDrainTimeShort(const Input& input, const replication::Replica& target);
  bool ShouldPauseWriters(const Input& input, const replication::Replica& target);

  Stage stage_ = Stage::kCatchingUp;
  Lsn start_lsn_;
  const Lsn min_applied_lsn_;
  const bool has_copied_;
  int64_t connected_time_us_;  // When the target's stream was last seen established.
  Lsn cutover_lsn_ = 0;

  // A round ends when the target has acknowledged what was logged before it began.
  Lsn round_end_lsn_;
  int64_t round_time_us_;
  int64_t previous_round_time_us_ = INT64_MIN / 2;
  int64_t first_sent_time_us_ = INT64_MAX;  // When the stream first had nothing left to send.

  uint64_t checked_lag_ = UINT64_MAX;
  Lsn checked_applied_lsn_ = 0;
  int64_t pause_start_time_us_ = 0;
  int64_t next_lag_check_time_us_ = 0;
  bool needs_throttling_ = false;
  bool is_throttled_ = false;
};

}  // namespace kintsugi::repair
