#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "io/event_loop.h"

namespace kintsugi {

// Gives the calling thread, and those that it starts, the CPU priority of Lane::kBulk.
void LowerThreadPriority();

// The threads behind EventLoop::RunInBackground(), started on demand. Thread-safe.
class BackgroundPool {
 public:
  // `thread_count` bounds each lane separately.
  explicit BackgroundPool(size_t thread_count) : max_thread_count_(thread_count) {}
  // Finishes the queued jobs.
  ~BackgroundPool();

  void Submit(Lane lane, Callback job);

 private:
  struct Queue {
    std::mutex mutex;
    std::condition_variable has_work;
    std::deque<Callback> jobs;
    std::vector<std::thread> threads;
    size_t idle_thread_count = 0;
    bool is_stopping = false;
  };

  static void RunJobs(Queue& queue, Lane lane);

  const size_t max_thread_count_;
  std::array<Queue, 5> queues_;
};

}  // namespace kintsugi
