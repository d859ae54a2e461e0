#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <list>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "common/function.h"

namespace kintsugi {

// Threads of Lane::kLong. Thread-safe.
//
// At most `max_running_count` jobs run at a time. Groups of jobs get time slices in round-robin
// order, so a group's share does not depend on how many jobs it has. SQLite cannot return from the
// middle of a step, so a preempted job keeps its thread, and blocks inside its WorkMeter.
class LongJobPool {
 public:
  // Each new thread calls `initialize_thread` first.
  LongJobPool(size_t max_running_count, void (*initialize_thread)())
      : max_running_count_(max_running_count), initialize_thread_(initialize_thread) {}
  // Finishes the queued jobs.
  ~LongJobPool();

  // See io/long_job_group.h for `group_id`.
  void Submit(uint64_t group_id, Callback job);

 private:
  struct Thread {
    LongJobPool* pool = nullptr;
    std::thread handle;
    std::condition_variable is_woken;
    bool is_running = false;
    uint64_t group_id = 0;
    Callback job;
  };

  // The jobs of a group that wait for a time slice. Never empty.
  struct Group {
    std::deque<Thread*> preempted_threads;
    std::deque<Callback> new_jobs;
  };

  void RunJobs(Thread& thread);
  // Destroys the calling `thread`'s entry, and releases `lock`.
  void RetireThread(Thread& thread, std::unique_lock<std::mutex>& lock);
  static void YieldCurrentThread();

  // These require mutex_.
  Group& GetWaitingGroup(uint64_t group_id);
  // Returns the thread that runs the group's next job, or null if no thread is left for it.
  Thread* TakeNextJob(uint64_t group_id, Group& group);
  void DispatchJobs();

  static thread_local Thread* current_thread;

  const size_t max_running_count_;
  void (*const initialize_thread_)();
  std::mutex mutex_;
  std::condition_variable is_drained_;
  std::list<Thread> threads_;
  std::vector<Thread*> idle_threads_;
  std::thread retired_handle_;  // The next thread that retires joins it.
  std::map<uint64_t, Group> waiting_groups_;
  std::deque<uint64_t> waiting_group_ids_;  // In round-robin order.
  size_t running_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace kintsugi
