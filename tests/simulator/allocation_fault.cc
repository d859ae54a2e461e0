#include "simulator/allocation_fault.h"

#include <algorithm>
#include <vector>

#include "common/memory_account.h"

namespace kintsugi::simulator {
namespace {

// A compilation makes hundreds of smaller requests, which must not hide the few larger ones.
constexpr size_t kMinLargeRequestBytes = 1 << 10;

constinit std::vector<const AllocationFault*> active_faults;

}  // namespace

AllocationFault::AllocationFault(Scheduler* scheduler, std::string host)
    : scheduler_(scheduler),
      host_(std::move(host)),
      small_request_period_(scheduler->random().DrawLogarithmic(100, 10'000)),
      large_request_period_(scheduler->random().DrawLogarithmic(2, 50)) {
  active_faults.push_back(this);
  SetMemoryLimits({.should_refuse = ShouldRefuse});
}

AllocationFault::~AllocationFault() { std::erase(active_faults, this); }

bool AllocationFault::ShouldRefuse(size_t size_bytes) {
  return std::ranges::any_of(active_faults, [size_bytes](const AllocationFault* fault) {
    const int64_t period = size_bytes < kMinLargeRequestBytes ? fault->small_request_period_
                                                              : fault->large_request_period_;
    return fault->scheduler_->current_host() == fault->host_ &&
           fault->scheduler_->random().DrawBetween(1, period) == 1;
  });
}

}  // namespace kintsugi::simulator
