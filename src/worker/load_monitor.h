#pragma once

#include "io/event_loop.h"
#include "io/file_system.h"
#include "io/resource_budget.h"

namespace kintsugi::worker {

// Gives the ResourceBudget the main loop's queueing delay and the disk's counters, while the worker
// has foreground work. An idle worker takes no samples.
class LoadMonitor {
 public:
  LoadMonitor(EventLoop& loop, FileSystem& file_system, std::string data_directory,
              ResourceBudget& budget);

  // `activity_count` is the number of requests and log syncs so far.
  void NoteActivity(uint64_t activity_count);
  // See rpc::RequestBatch::busy_session_percent.
  void NoteBusySessions(uint32_t percent) {
    busy_percent_sum_ += percent;
    ++batch_count_;
  }
  // Returns the mean queueing delay since the last call, or 0 without foreground work. A disk that
  // stalls at its quota counts too, because it leaves the loop idle.
  int64_t TakeMeanDelayUs();
  // In the past while no samples are taken.
  int64_t next_sample_time_us() const { return next_sample_time_us_; }

 private:
  void ScheduleSample();
  void TakeSample(int64_t due_time_us);

  EventLoop& loop_;
  FileSystem& file_system_;
  const std::string data_directory_;
  ResourceBudget& budget_;
  Metric& loop_delay_us_;
  Metric& operation_limit_;
  Metric& byte_limit_;
  Metric& thread_limit_percent_;
  Metric& busy_session_percent_;

  uint64_t activity_count_ = 0;
  int64_t activity_time_us_ = 0;
  uint64_t busy_percent_sum_ = 0;  // Of the batches since the last sample.
  uint64_t batch_count_ = 0;
  uint64_t sample_count_ = 0;
  uint64_t reported_sample_count_ = 0;
  int64_t unreported_delay_us_ = 0;
  int64_t next_sample_time_us_ = 0;
  bool is_sampling_ = false;
  DiskCounters disk_counters_;
  Timer timer_;
};

}  // namespace kintsugi::worker
