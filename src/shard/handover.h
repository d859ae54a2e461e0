#pragma once

#include <cstdint>
#include <optional>

#include "common/ids.h"

namespace kintsugi::shard {

// Decides when a leader stops logging, so that its follower can take over without failing or
// noticeably delaying a request. It does no I/O. See journal/rejoin.md.
//
// 1. Measure how long the open transactions take to end. Nobody waits, so a long transaction
//    postpones the handover at no cost.
// 2. Have the follower replay its backlog, which it would otherwise do while requests wait.
// 3. Hold new transactions for up to twice the measured time, until none is open.
//
// An urgent handover skips step 1, and ends after a timeout instead of starting again.
// A required one that has starved for a while lets the work that is open end once more, and then
// also ends after step 3. So it aborts only work that overlaps other work, and never one long
// transaction or read.
// One that may be declined is given up once open work has postponed it for a while.
// A split's aborts nothing, so it measures long transactions too, and holds new ones for longer.
class Handover {
 public:
  // Which transactions may begin on the shard.
  enum class Admission {
    kAll,
    // Those that began elsewhere before step 3. Holding them could deadlock two handovers.
    kOlder,
    kNone
  };

  struct Input {
    int64_t now_us = 0;
    bool is_urgent = false;
    bool is_required = false;
    bool may_decline = false;
    // Not zero for a split: the longest time for which step 3 may hold transactions.
    int64_t max_split_hold_us = 0;
    int64_t shutdown_timeout_us = 0;  // The time that an urgent handover has in all.
    Lsn last_lsn = 0;
    Lsn follower_applied_lsn = 0;
    bool has_open_transactions = false;
    bool has_marked_transactions = false;  // Open ones.
    bool has_marked_reads = false;
    bool has_long_reads = false;
    bool is_connection_idle = true;
  };
  struct Output {
    bool marks_transactions = false;  // Mark the transactions and reads that are open now.
    bool requests_replay = false;     // Up to `last_lsn`.
    bool finalizes_log = false;       // Step() is not called again.
    bool declines = false;            // The same. Nothing is held.
    Admission admission = Admission::kAll;
  };

  bool is_imminent() const { return stage_ >= Stage::kReplaying; }
  bool holds_transactions() const { return stage_ >= Stage::kHolding; }
  Output Step(const Input& input);

 private:
  enum class Stage { kIdle, kMeasuring, kReplaying, kHolding, kFinal };

  void SetStage(Stage stage, int64_t now_us);
  void Measure(const Input& input, Output& output);
  void RequestReplay(const Input& input, Output& output);
  void AwaitReplay(const Input& input, Output& output);
  void HoldTransactions(const Input& input, Output& output);

  Stage stage_ = Stage::kIdle;
  int64_t stage_start_time_us_ = 0;
  int64_t hold_timeout_us_ = 0;
  Lsn awaited_lsn_ = 0;
  int replay_round_count_ = 0;
  int failure_count_ = 0;
  int64_t retry_time_us_ = 0;
  int attempt_count_ = 0;
  int64_t first_attempt_time_us_ = 0;
  bool is_starved_ = false;
  std::optional<int64_t> decline_time_us_;
};

}  // namespace kintsugi::shard
