#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "health/waiting_cost.h"

namespace kintsugi::health {

// Returns what most of the primary's `observer_count` observers, and at least two, find at least.
// `conditions` has one element for each that reports a symptom.
Condition FindAgreedPrimaryCondition(std::vector<Condition> conditions, size_t observer_count);

// Decides when a silent or slow primary is replaced. It does no I/O. See docs/failure-detection.md.
//
// An election interrupts all metadata changes, and helps only if the successor is faster. That is
// likely in a quiet cluster, and unlikely in a noisy one or soon after another election.
class PrimaryArbiter {
 public:
  struct Input {
    NodeId primary_id;
    Condition condition;
    int64_t timeout_us = 0;  // See Arbiter::ComputePrimaryTimeoutUs().
    bool is_cluster_noisy = false;
    // The failover of a silent worker waits for the primary, or that of a rack is about to.
    bool is_failover_waiting = false;
    // Another failover, or the writes of a sole placement, wait for it or may be about to.
    bool may_be_awaited = false;
  };

  explicit PrimaryArbiter(int64_t failure_timeout_us) : failure_timeout_us_(failure_timeout_us) {}

  // Call it periodically while there is a primary. Returns whether that must be replaced.
  bool Update(const Input& input, int64_t now_us);

 private:
  // The time for which the current primary has had any symptom without a break.
  struct Episode {
    double slow_time_us = 0;     // Weighted by the severity.
    int64_t severe_time_us = 0;  // With a delay of at least the failure timeout.
    int64_t silent_time_us = 0;  // Of the current silence.
  };

  bool HasChangedWithin(int64_t duration_us) const {
    return changed_at_us_ && now_us_ - *changed_at_us_ < duration_us;
  }
  bool ShouldReplaceSilentPrimary(const Input& input) const;
  bool ShouldReplaceSlowPrimary(const Input& input) const;

  const int64_t failure_timeout_us_;
  NodeId primary_id_;
  std::optional<int64_t> changed_at_us_;  // Not set by the first primary that this node sees.
  Episode episode_;
  int64_t now_us_ = 0;
};

}  // namespace kintsugi::health
