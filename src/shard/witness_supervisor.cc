#include "shard/witness_supervisor.h"

#include <algorithm>
#include <utility>

#include "io/event_loop.h"

namespace kintsugi::shard {
namespace {

constexpr int kImmediateRequestCount = 2;
// A former placement that has not taken over by then lacks writes that only this one has.
constexpr int kMaxAwaitedRequestCount = 6;
constexpr int64_t kFirstBackoffUs = kMicrosecondsPerSecond;
constexpr int kMaxBackoffDoublings = 5;

}  // namespace

WitnessSupervisor::Action WitnessSupervisor::Step(int64_t now_us, WitnessState state,
                                                  bool has_candidate, bool is_former_placement_up) {
  if (state == WitnessState::kCaughtUp) *this = {};
  if (state == WitnessState::kCaughtUp || state == WitnessState::kBehind) return Action::kNone;
  // Commits wait for the failed witness meanwhile, so the backoff does not grow.
  const bool keeps_witness = state == WitnessState::kFailed && has_candidate &&
                             is_former_placement_up && request_count_ < kMaxAwaitedRequestCount;
  if (request_count_ >= kImmediateRequestCount && !std::exchange(has_backed_off_, true)) {
    const int doubling_count =
        keeps_witness ? 0 : std::min(request_count_ - kImmediateRequestCount, kMaxBackoffDoublings);
    retry_time_us_ = now_us + (kFirstBackoffUs << doubling_count);
  }
  if (!has_candidate || now_us < retry_time_us_) {
    return state == WitnessState::kFailed && !keeps_witness ? Action::kRemove : Action::kNone;
  }
  ++request_count_;
  has_backed_off_ = false;
  return Action::kRequest;
}

}  // namespace kintsugi::shard
