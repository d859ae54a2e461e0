#include "shard/witness_supervisor.h"

#include <algorithm>
#include <utility>

#include "io/event_loop.h"

namespace kintsugi::shard {
namespace {

constexpr int kImmediateRequestCount = 2;
constexpr int64_t kFirstBackoffUs = kMicrosecondsPerSecond;
constexpr int kMaxBackoffDoublings = 5;

}  // namespace

WitnessSupervisor::Action WitnessSupervisor::Step(int64_t now_us, WitnessState state,
                                                  bool has_candidate) {
  if (state == WitnessState::kCaughtUp) *this = {};
  if (state == WitnessState::kCaughtUp || state == WitnessState::kBehind) return Action::kNone;
  if (request_count_ >= kImmediateRequestCount && !std::exchange(has_backed_off_, true)) {
    retry_time_us_ = now_us + (kFirstBackoffUs << std::min(request_count_ - kImmediateRequestCount,
                                                           kMaxBackoffDoublings));
  }
  if (!has_candidate || now_us < retry_time_us_) {
    return state == WitnessState::kFailed ? Action::kRemove : Action::kNone;
  }
  ++request_count_;
  has_backed_off_ = false;
  return Action::kRequest;
}

}  // namespace kintsugi::shard
