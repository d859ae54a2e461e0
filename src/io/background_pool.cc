#include "io/background_pool.h"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "io/long_job_group.h"
#include "io/read_monitor.h"
#include "io/real_time.h"
#include "io/thread_stacks.h"

namespace kintsugi {
namespace {

constexpr std::array<const char*, 7> kThreadNames = {"log-sync", "statements", "background", "bulk",
                                                     "archive",  "lookups",    "page-reads"};
constexpr int kBulkNiceIncrement = 10;
constexpr size_t kPageReadThreadFactor = 4;
// A job that hangs in an abandoned backup directory, or waits for a name server, keeps its thread.
constexpr size_t kMaxRemoteThreadCount = 64;

size_t CountUsableCores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

void InitializeLongJobThread() {
  pthread_setname_np(pthread_self(), "long");
  InstallSignalStack();
  LowerThreadPriority();
}

}  // namespace

void LowerThreadPriority() {
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + kBulkNiceIncrement);
}

BackgroundPool::BackgroundPool(size_t thread_count, size_t long_job_count)
    : max_thread_count_(thread_count),
      long_reads_(std::min(long_job_count, CountUsableCores()), InitializeLongJobThread),
      long_writes_(std::min(long_job_count, CountUsableCores()), InitializeLongJobThread) {}

BackgroundPool::~BackgroundPool() {
  for (Queue& queue : queues_) {
    {
      std::lock_guard lock(queue.mutex);
      queue.is_stopping = true;
    }
    queue.has_work.notify_all();
    for (std::thread& thread : queue.threads) thread.join();
  }
}

void BackgroundPool::Submit(Lane lane, Callback job) {
  if (lane == Lane::kLong) return SubmitLongJob(++last_group_id_, std::move(job));
  const size_t max_thread_count =
      lane == Lane::kArchive || lane == Lane::kLookups
          ? kMaxRemoteThreadCount
          : max_thread_count_ * (lane == Lane::kPageReads ? kPageReadThreadFactor : 1);
  Queue& queue = queues_[static_cast<size_t>(lane)];
  {
    std::lock_guard lock(queue.mutex);
    queue.jobs.push_back(std::move(job));
    if (queue.jobs.size() > queue.idle_thread_count && queue.threads.size() < max_thread_count) {
      try {
        queue.threads.emplace_back([&queue, lane] { RunJobs(queue, lane); });
        return;
      } catch (const std::system_error&) {
        // There is no room for another stack, so the job waits for a thread that exists.
        if (queue.threads.empty()) throw;
      }
    }
    if (!queue.ClaimWakeUp()) return;
  }
  queue.has_work.notify_one();
}

void BackgroundPool::SubmitLongJob(uint64_t group_id, Callback job) {
  LongJobPool& pool = (group_id & long_job_group::kWriteFlag) != 0 ? long_writes_ : long_reads_;
  pool.Submit(group_id, std::move(job));
}

void BackgroundPool::RunJobs(Queue& queue, Lane lane) {
  pthread_setname_np(pthread_self(), kThreadNames[static_cast<size_t>(lane)]);
  InstallSignalStack();
  if (lane == Lane::kBulk || lane == Lane::kArchive) LowerThreadPriority();
  if (lane == Lane::kArchive) MonitoredRead::ExemptThread();
  if ((lane == Lane::kLogSync || lane == Lane::kPageReads) && MayPrioritizeRequestPath()) {
    SetRealTimePriority(kRequestPathPriority);
  }
  std::unique_lock lock(queue.mutex);
  while (true) {
    ++queue.idle_thread_count;
    while (!queue.is_stopping && queue.jobs.empty()) {
      queue.has_work.wait(lock);
      queue.is_waking = false;
    }
    --queue.idle_thread_count;
    if (queue.jobs.empty()) return;
    Callback job = std::move(queue.jobs.front());
    queue.jobs.pop_front();
    const bool must_wake = !queue.jobs.empty() && queue.ClaimWakeUp();
    lock.unlock();
    if (must_wake) queue.has_work.notify_one();
    job();
    job = nullptr;
    lock.lock();
  }
}

}  // namespace kintsugi
