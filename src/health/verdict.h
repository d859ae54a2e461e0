#pragma once

#include <algorithm>
#include <map>

#include "common/ids.h"

namespace kintsugi::health {

// What follows from a worker's symptoms. Each suspect gets no new leadership or placement.
struct Verdict {
  bool operator==(const Verdict&) const = default;

  bool is_recent = false;    // Its symptoms began so recently that they may well end by themselves.
  bool has_stalled = false;  // One of its current symptoms was STALL.
  // Waiting costs too much, so its peers remove it from the shards without an open transaction.
  bool is_deactivated = false;
  bool is_confirmed = false;  // They remove it from the other shards too.
  bool is_silent = false;     // Peers that are deactivated for slowness remove it too.
  // It has been deactivated, and its placements may only follow the log.
  bool is_activation_postponed = false;
  bool is_chronic = false;  // Its placements belong on other workers.
};
using Suspects = std::map<NodeId, Verdict>;

inline Verdict GetVerdict(const Suspects& suspects, NodeId node_id) {
  const auto found = suspects.find(node_id);
  return found == suspects.end() ? Verdict() : found->second;
}

inline bool HasRecentSuspect(const Suspects& suspects) {
  return std::ranges::any_of(suspects, [](const auto& entry) { return entry.second.is_recent; });
}

}  // namespace kintsugi::health
