#pragma once

#include <cstdint>

namespace kintsugi::shard {

// Decides when the only active placement of a shard asks for a witness, or for the removal of one
// that has failed. Each request pauses the shard, and each unreachable witness stalls it for a
// timeout, so after a few in a row it serves alone for a while, unless the placement that it has
// removed is still up. It does no I/O and reads no clock.
class WitnessSupervisor {
 public:
  enum class WitnessState { kAbsent, kBehind, kCaughtUp, kFailed };
  enum class Action { kNone, kRequest, kRemove };

  // `has_candidate` is whether the primary may have a worker to appoint. Call it only while the
  // placement has proposed nothing in this epoch, and carry out the result.
  Action Step(int64_t now_us, WitnessState state, bool has_candidate,
              bool is_former_placement_up = false);

 private:
  int request_count_ = 0;        // Since a witness last caught up.
  bool has_backed_off_ = false;  // Since the last request.
  int64_t retry_time_us_ = 0;
};

}  // namespace kintsugi::shard
