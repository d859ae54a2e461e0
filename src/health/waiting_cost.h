#pragma once

#include <cstdint>

#include "health/datagram.pb.h"

// The cost of waiting for a slow node. Its unit is time of traffic: the requests that miss their
// latency target, divided by the request rate. See journal/deactivation-by-cost.md.

namespace kintsugi::health {

// Of one coordinator, or of all together. Zero if it is unknown.
struct ClientLoad {
  // Whether statements occupy most sessions, and many more than usual.
  bool AreSessionsExhausted() const;

  int64_t session_count = 0;
  int64_t statements_per_second = 0;
  int64_t busy_session_count = 0;
  int64_t usual_busy_session_count = 0;
};

// What a node's observers agree on.
struct Condition {
  bool IsSilent() const { return symptom == SILENCE || symptom == SHORT_SILENCE; }
  // Returns the share of the node's requests that miss their latency target.
  double EstimateSeverity() const;

  Symptom symptom = HEALTHY;
  int64_t delay_us = 0;  // See Finding.
};

// Returns the cost of the last `duration_us` of `condition`, for nodes that `request_share` of all
// requests need. Once the waiting requests occupy every client session, all others wait too.
double EstimateWaitingCostUs(const Condition& condition, int64_t duration_us, double request_share,
                             const ClientLoad& load);

// Returns the cost of `duration_us` in which every client session is occupied.
double ComputeExhaustionCostUs(double duration_us);

}  // namespace kintsugi::health
