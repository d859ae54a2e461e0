#pragma once

#include <array>
#include <mutex>

#include "io/rate_limit.h"
#include "io/resource_scheduler.h"

namespace kintsugi {

inline constexpr size_t kWorkClassCount = 4;

// The policy behind a worker's ResourceSchedulers. It has no clock and does no I/O. Thread-safe.
//
// Disk operations, disk bytes and the time for which background threads run each have a limit. All
// work consumes it, and a slice waits while a limit that it needs is exceeded. A higher class
// tolerates a larger excess, so it goes first, on whichever event loop it waits. A limit rises
// while work waits for it, and falls when the foreground is delayed: the disk's by the latency of
// foreground I/O, and the threads' by the queueing delay of the main event loop or by requests
// whose latency fills the clients' pools. Without foreground work nothing waits. See
// journal/resource-scheduler.md.
class ResourceBudget {
 public:
  struct Limits {
    double disk_operations_per_second;
    double disk_bytes_per_second;
    double background_thread_count;
  };

  // Unless `repair_yields`, repair slices never wait.
  explicit ResourceBudget(bool repair_yields);

  // Returns 0 and charges `cost` if the slice may start, and else the time until the next attempt.
  int64_t TryAdmit(int64_t now_us, WorkClass work_class, DiskCost cost);
  void Charge(int64_t now_us, WorkClass work_class, DiskCost cost);
  // Reports a finished slice. Each admission is charged the recent mean duration of its class.
  void RecordSlice(int64_t now_us, WorkClass work_class, int64_t duration_us);
  // From 0, at which checkpoints run a twentieth of the time, to 1, at which they never wait.
  void SetCheckpointUrgency(double urgency);

  void RecordForegroundIo(int64_t now_us, DiskCost cost, int64_t latency_us);
  // Reports the share of a coordinator's sessions that wait for workers. By Little's law, that is
  // the mean latency as a share of the one beyond which requests queue at the clients.
  void RecordSessionOccupancy(double occupancy);
  // Call it about every 10 ms while there is foreground work. `loop_delay_us` is the time for which
  // an event waited for the main loop. `device_cost` is all I/O since the last call, if known.
  void RecordSample(int64_t now_us, int64_t loop_delay_us, DiskCost device_cost);

  Limits GetLimits() const;
  // Returns how long the disk has stalled since the last call.
  int64_t TakeDiskStallUs();

 private:
  // One window's samples of a delay.
  struct Delay {
    void Record(int64_t delay_us);
    double GetMeanUs() const { return count == 0 ? 0 : static_cast<double>(sum_us) / count; }

    int64_t sum_us = 0;
    int64_t max_us = 0;
    int64_t count = 0;
  };
  struct Window {
    int64_t start_time_us = 0;
    Delay io_latency;
    Delay loop_delay;
    bool has_background_io = false;
    double occupancy_sum = 0;
    int64_t occupancy_count = 0;
  };
  struct DiskLimit : RateLimit {
    using RateLimit::RateLimit;
    double GetUtilization() const { return rate() / limit(); }

    // Zero until the first congestion. The limit rises slowly until this time.
    int64_t hold_end_time_us = 0;
  };

  double GetMinShare(WorkClass work_class) const;
  void Consume(int64_t now_us, WorkClass work_class, DiskCost cost, int64_t thread_time_us);
  void ConsumeDisk(int64_t now_us, DiskCost cost);
  void AdjustDiskLimits(int64_t now_us, const Window& window);
  // Returns a value up to 1 that is negative if the sessions are too busy.
  double ComputeOccupancyError(int64_t now_us, const Window& window, bool is_limiting);
  void AdjustThreadLimit(int64_t now_us, const Window& window);
  void AdjustCopyRate(int64_t now_us, const Window& window);

  const bool repair_yields_;
  mutable std::mutex mutex_;
  double copy_byte_rate_;  // What a repair's copies get at least, per second.
  DiskLimit operations_;
  DiskLimit bytes_;
  RateLimit thread_seconds_;
  // When each class's minimum share admits its next slice.
  std::array<int64_t, kWorkClassCount> guaranteed_times_us_ = {};
  double checkpoint_urgency_ = 0;
  int64_t checkpoint_end_time_us_ = 0;
  std::array<int64_t, kWorkClassCount> slice_durations_us_ = {};

  // What was charged, and has not appeared in the device's counters yet.
  DiskCost unmatched_cost_;
  int64_t idle_time_us_ = 0;  // From then on, the foreground counts as idle.
  Window window_;
  int64_t disk_stall_us_ = 0;
  double baseline_io_latency_us_ = 0;
  double baseline_occupancy_ = 0;
  int64_t repair_end_time_us_ = 0;  // Until then, a repair counts as running.
  // Until then, long statements wait for the threads' limit too.
  int64_t thread_shortage_end_time_us_ = 0;
};

}  // namespace kintsugi
