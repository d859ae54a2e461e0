#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "io/event_loop.h"
#include "io/long_job_pool.h"

namespace kintsugi {

// Gives the calling thread, and those that it starts, the CPU priority of Lane::kBulk.
void LowerThreadPriority();

// The threads behind EventLoop::RunInBackground(), started on demand. Thread-safe.
class BackgroundPool {
 public:
  // `thread_count` bounds each lane separately, and Lane::kPageReads gets four times as many.
  // Lane::kLong runs at most `long_job_count` jobs, and at most one per core, for reads. It runs as
  // many again for writes.
  explicit BackgroundPool(size_t thread_count, size_t long_job_count = 1);
  // Finishes the queued jobs.
  ~BackgroundPool();

  void Submit(Lane lane, Callback job);
  void SubmitLongJob(uint64_t group_id, Callback job);

 private:
  struct Queue {
    // One thread at a time is woken, and wakes the next, so a burst costs its submitter one
    // wake-up.
    bool ClaimWakeUp() { return idle_thread_count != 0 && !std::exchange(is_waking, true); }

    std::mutex mutex;
    std::condition_variable has_work;
    std::deque<Callback> jobs;
    std::vector<std::thread> threads;
    size_t idle_thread_count = 0;
    bool is_waking = false;
    bool is_stopping = false;
  };

  static void RunJobs(Queue& queue, Lane lane);

  const size_t max_thread_count_;
  std::array<Queue, static_cast<size_t>(Lane::kLong)> queues_;
  std::atomic<uint64_t> last_group_id_ = 0;
  LongJobPool long_reads_;
  LongJobPool long_writes_;
};

}  // namespace kintsugi
