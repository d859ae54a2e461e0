#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "simulator/io/scheduler.h"

namespace kintsugi::simulator {

// Until it jumps, a wall clock is ahead of the scheduler by the first, plus at most the second.
inline constexpr int64_t kStartWallTimeUs = int64_t{1'800'000'000} * kMicrosecondsPerSecond;
inline constexpr int64_t kMaxWallClockSkewUs = kMicrosecondsPerSecond;

class Network;
class Process;

// An event loop whose iterations are events of the Scheduler. Each iteration starts a little after
// its first callback became ready, so that callbacks are batched as on a real loop.
class SimulatedEventLoop : public EventLoop {
 public:
  explicit SimulatedEventLoop(Process* process) : process_(process) {}

  Process& process() const { return *process_; }
  // Runs `callback` at the end of the current iteration, or in a new one.
  void ScheduleFlush(Callback callback);

  int64_t GetMonotonicTimeUs() override;
  int64_t GetWallTimeUs() override;
  uint64_t GetRandom() override;
  void FillSecureRandom(std::span<char> bytes) override;
  void Post(Callback callback) override;
  void Defer(Callback callback) override;
  void RunInBackground(Lane lane, Callback work, Callback done) override;
  Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                           AcceptHandler on_accept) override;
  std::unique_ptr<Connection> Connect(const std::string& address) override;
  void TransferConnection(std::unique_ptr<Connection> connection, EventLoop& target,
                          AcceptHandler on_accept) override;
  Result<std::unique_ptr<DatagramSocket>> OpenDatagramSocket(const std::string& address,
                                                             Callback on_readable) override;
  MetricRegistry& metrics() override;
  TimerId AddTimer(int64_t delay_us, Callback callback) override;
  void CancelTimer(TimerId id) override;
  bool IsTimerPending(TimerId id) const override { return timers_.contains(id); }
  // It only records the suggestion.
  void SuggestBatchInterval(int64_t interval_us) override {
    max_batch_interval_us_ = std::max(max_batch_interval_us_, interval_us);
  }
  // Returns the longest suggestion since the last call.
  int64_t TakeMaxBatchIntervalUs() { return std::exchange(max_batch_interval_us_, 0); }

 private:
  friend class Process;

  struct BackgroundJob {
    Callback work;
    Callback done;
    bool is_slowed = false;
    bool is_log_sync = false;
  };

  void RequestIteration();
  void RunIteration();
  void RunCallbacks(std::vector<Callback>& callbacks);
  void RunBackgroundJob(uint64_t id, int64_t completion_delay_us);
  // Returns false if there was nothing to drop.
  bool DropCallbacks();

  Process* process_;
  std::vector<Callback> posted_;
  std::vector<Callback> deferred_;
  std::vector<Callback> flushes_;
  // Ids come from one counter. Only DropCallbacks depends on the iteration order.
  absl::flat_hash_map<TimerId, Callback> timers_;
  absl::flat_hash_map<uint64_t, BackgroundJob> jobs_;
  uint64_t last_id_ = 0;
  int64_t max_batch_interval_us_ = 0;
  bool is_iteration_requested_ = false;
  bool is_in_iteration_ = false;
};

// One run of a program on the machine `host`. The objects that use its loops must be destroyed
// after Kill() and before the process.
class Process {
 public:
  Process(Scheduler* scheduler, Network* network, std::string host, int loop_count);
  ~Process();

  Scheduler& scheduler() const { return *scheduler_; }
  Network& network() const { return *network_; }
  const std::string& host() const { return host_; }
  SimulatedEventLoop& loop(size_t index = 0) { return *loops_[index]; }

  // No callback runs and no byte is sent any more. May be called from the process's own callbacks.
  // Peers see their connections reset, unless `is_silent`, as after a power loss.
  void Kill(bool is_silent);
  bool is_alive() const { return is_alive_; }
  // Destroys the outstanding callbacks of a killed process.
  void DropCallbacks();

  // Whether an event loop is running a callback, as opposed to a background job.
  bool IsInLoopIteration() const;

  void SetPaused(bool is_paused);
  bool is_paused() const { return is_paused_; }
  void ShiftWallClock(int64_t shift_us) { wall_clock_offset_us_ += shift_us; }
  // Multiplies the duration of background jobs.
  void set_disk_slowdown(int64_t factor) { disk_slowdown_ = factor; }
  // Keeps log syncs from taking effect.
  void set_is_log_hung(bool is_hung) { is_log_hung_ = is_hung; }
  // Counts the unfinished background jobs whose duration set_disk_slowdown() has multiplied.
  int64_t CountSlowedJobs() const;

 private:
  friend class SimulatedEventLoop;

  // Runs `callback` after the delay and after any pause, unless the process dies first.
  void Schedule(int64_t delay_us, Callback callback);
  void Run(Callback callback);

  Scheduler* scheduler_;
  Network* network_;
  std::string host_;
  MetricRegistry metrics_;
  std::vector<std::unique_ptr<SimulatedEventLoop>> loops_;
  Random random_;
  int64_t monotonic_clock_offset_us_;
  int64_t wall_clock_offset_us_;
  int64_t disk_slowdown_ = 1;
  bool is_log_hung_ = false;
  bool is_alive_ = true;
  bool is_paused_ = false;
  std::vector<Callback> paused_callbacks_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::simulator
