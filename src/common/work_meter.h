#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <string_view>

#include "common/memory_account.h"
#include "common/status.h"

// Bounds the computation of statements. The unit of work is one SQLite instruction, or about 20 ns.
// See journal/isolating-long-work.md.
namespace kintsugi {

// The work must be repeated on a background thread. No client sees this code.
inline constexpr std::string_view kWorkBudgetExceededCode = "54W01";

// The work of one statement or compilation, in any library. Only one thread at a time may use it.
class WorkMeter {
 public:
  enum class State : uint8_t { kRunning, kBudgetExceeded, kCancelled };

  // A `budget` of zero means no limit. `is_cancelled` may be null, and may be set from any thread.
  WorkMeter(uint64_t budget, const std::atomic<bool>* is_cancelled)
      : budget_(budget == 0 ? kNoBudget : static_cast<int64_t>(budget)),
        is_cancelled_(is_cancelled) {}
  WorkMeter(const WorkMeter&) = delete;
  WorkMeter& operator=(const WorkMeter&) = delete;
  ~WorkMeter() { Detach(); }

  // Gives the calling thread the whole budget, plus `allowance`. Attachments must nest. A meter
  // without `is_cancelled` takes that of the enclosing one, which must then outlive it.
  void Attach(int64_t allowance = 0);
  void Detach();

  // Both return whether the work may go on, and may suspend a thread of Lane::kLong, so the caller
  // must hold no shared mutex. Charge is for work that is done. Admit is for work that will be done
  // only if it returns true.
  bool Charge(int64_t work);
  bool Admit(int64_t work);

  State state() const { return state_; }
  // The work beyond the budget, or beyond the point where the CPU time exceeded it.
  int64_t GetExcessWork() const { return work_ - budget_; }
  // 57014 or kWorkBudgetExceededCode. Requires that the state is not kRunning.
  Status GetFailure() const;

 private:
  static constexpr int64_t kNoBudget = INT64_MAX / 2;

  void HandleClockTick();

  int64_t budget_;
  const std::atomic<bool>* is_cancelled_;
  int64_t work_ = 0;
  State state_ = State::kRunning;
  bool is_attached_ = false;
  WorkMeter* outer_meter_ = nullptr;
  int64_t first_tick_cpu_time_ns_ = 0;
};

// Thrown by CheckWork().
struct WorkLimitError : std::exception {
  explicit WorkLimitError(Status failure) : status(std::move(failure)) {}
  Status status;
};

// These use the meter that was last attached to the calling thread, and do nothing without one.
void ChargeWork(uint64_t work);
Status AdmitWork(uint64_t work);
// Like AdmitWork(), but throws. It only charges where a ThrowingAllocationScope may not throw.
void CheckWork(uint64_t work);

// Runs the exception-safe `body`, which returns a Status or Result, within `budget` and the memory
// limits.
template <typename Body>
auto RunWithLimits(uint64_t budget, Body&& body) -> decltype(body()) {
  WorkMeter meter(budget, nullptr);
  meter.Attach();
  try {
    return RunWithMemoryLimit(body);
  } catch (const WorkLimitError& error) {
    return error.status;
  }
}

// The work of parsing or converting `size_bytes` of a value.
constexpr uint64_t EstimateWorkForBytes(uint64_t size_bytes) { return size_bytes / 4; }

// All work that was charged or admitted on the calling thread.
int64_t GetThreadWork();

// Makes a budget also end after twice its nominal CPU time, for work that no estimate covers. The
// simulator does not call it, and so stays deterministic. Call it before other threads start.
void EnableWorkClock();
// With the clock enabled, meters call `handler` on this thread after each tick of the kernel.
// Returns the previous handler.
using YieldHandler = void (*)();
YieldHandler SetYieldHandler(YieldHandler handler);

}  // namespace kintsugi
