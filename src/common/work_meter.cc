#include "common/work_meter.h"

#include <algorithm>
#include <ctime>
#include <utility>

#include "common/check.h"
#include "common/memory_account.h"
#include "common/probe.h"

namespace kintsugi {
namespace {

constexpr int64_t kMaxNanosecondsPerUnit = 40;
// No sum of estimates overflows.
constexpr uint64_t kMaxEstimate = uint64_t{1} << 32;

struct ThreadState {
  WorkMeter* meter = nullptr;
  int64_t total_work = 0;
  int64_t tick_time_ns = 0;
  void (*yield_handler)() = nullptr;
};

constinit bool is_clock_enabled = false;
constinit thread_local ThreadState thread_state;

int64_t ReadClockNs(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// The coarse clock takes about 5 ns to read, and advances every 1 to 10 ms.
bool HasClockTicked() {
  if (!is_clock_enabled) return false;
  const int64_t time_ns = ReadClockNs(CLOCK_MONOTONIC_COARSE);
  return std::exchange(thread_state.tick_time_ns, time_ns) != time_ns;
}

int64_t ClampEstimate(uint64_t work) { return static_cast<int64_t>(std::min(work, kMaxEstimate)); }

}  // namespace

void WorkMeter::Attach(int64_t allowance) {
  KINTSUGI_CHECK(!is_attached_);
  is_attached_ = true;
  outer_meter_ = std::exchange(thread_state.meter, this);
  if (is_cancelled_ == nullptr && outer_meter_ != nullptr) {
    is_cancelled_ = outer_meter_->is_cancelled_;
  }
  work_ = -allowance;
  first_tick_cpu_time_ns_ = 0;
}

void WorkMeter::Detach() {
  if (!std::exchange(is_attached_, false)) return;
  KINTSUGI_CHECK(thread_state.meter == this);
  thread_state.meter = outer_meter_;
}

bool WorkMeter::Charge(int64_t work) {
  work_ += work;
  thread_state.total_work += work;
  if (HasClockTicked()) HandleClockTick();
  if (is_cancelled_ != nullptr && is_cancelled_->load(std::memory_order_relaxed)) {
    state_ = State::kCancelled;
  } else if (work_ > budget_) {
    state_ = State::kBudgetExceeded;
  }
  return state_ == State::kRunning;
}

bool WorkMeter::Admit(int64_t work) {
  if (state_ == State::kRunning && work_ + work > budget_) state_ = State::kBudgetExceeded;
  return state_ == State::kRunning && Charge(work);
}

// CPU time takes a system call to read, so it counts only from the first tick.
void WorkMeter::HandleClockTick() {
  if (thread_state.yield_handler != nullptr) {
    const ThrowingAllocationScope scope(/*may_throw=*/false);
    thread_state.yield_handler();
    HasClockTicked();  // The ticks of the wait do not end the new time slice.
  }
  if (budget_ == kNoBudget || state_ != State::kRunning) return;
  const int64_t cpu_time_ns = ReadClockNs(CLOCK_THREAD_CPUTIME_ID);
  if (first_tick_cpu_time_ns_ == 0) first_tick_cpu_time_ns_ = cpu_time_ns;
  if (cpu_time_ns - first_tick_cpu_time_ns_ > budget_ * kMaxNanosecondsPerUnit) budget_ = work_ - 1;
}

Status WorkMeter::GetFailure() const {
  KINTSUGI_CHECK(state_ != State::kRunning);
  const ThrowingAllocationScope scope(/*may_throw=*/false);
  if (state_ == State::kCancelled) {
    return MakeError(sqlstate::kQueryCanceled, "canceling statement due to user request");
  }
  return MakeError(kWorkBudgetExceededCode, "the statement exceeds its work budget");
}

void ChargeWork(uint64_t work) {
  if (thread_state.meter != nullptr) thread_state.meter->Charge(ClampEstimate(work));
}

Status AdmitWork(uint64_t work) {
  WorkMeter* meter = thread_state.meter;
  return meter == nullptr || meter->Admit(ClampEstimate(work)) ? Status() : meter->GetFailure();
}

void CheckWork(uint64_t work) {
  WorkMeter* meter = thread_state.meter;
  if (meter == nullptr || meter->Admit(ClampEstimate(work))) return;
  if (ThrowingAllocationScope::MayThrow() && KINTSUGI_SAFETY_RULE("functions_check_work")) {
    throw WorkLimitError(meter->GetFailure());
  }
  ChargeWork(work);
}

int64_t GetThreadWork() { return thread_state.total_work; }

void EnableWorkClock() { is_clock_enabled = true; }

YieldHandler SetYieldHandler(YieldHandler handler) {
  return std::exchange(thread_state.yield_handler, handler);
}

}  // namespace kintsugi
