#include "io/long_job_pool.h"

#include <chrono>
#include <utility>

#include "common/check.h"
#include "common/memory_account.h"
#include "common/work_meter.h"
#include "io/long_job_group.h"

namespace kintsugi {
namespace {

// Bounds the memory of preempted jobs. Further jobs start when one ends, unless their group has
// long_job_group::kUnlimitedFlag.
constexpr size_t kMaxPreemptedCount = 128;
// Each stack counts toward RLIMIT_DATA and RLIMIT_AS, so all idle threads but one end.
constexpr std::chrono::seconds kIdleTimeout{2};

}  // namespace

thread_local LongJobPool::Thread* LongJobPool::current_thread = nullptr;

LongJobPool::~LongJobPool() {
  std::unique_lock lock(mutex_);
  is_drained_.wait(lock, [this] { return running_count_ == 0; });
  KINTSUGI_CHECK(waiting_groups_.empty());
  is_stopping_ = true;
  lock.unlock();
  for (Thread& thread : threads_) {
    thread.is_woken.notify_one();
    thread.handle.join();
  }
  if (retired_handle_.joinable()) retired_handle_.join();
}

void LongJobPool::Submit(uint64_t group_id, Callback job) {
  const std::lock_guard lock(mutex_);
  GetWaitingGroup(group_id).new_jobs.push_back(std::move(job));
  DispatchJobs();
}

void LongJobPool::RunJobs(Thread& thread) {
  initialize_thread_();
  current_thread = &thread;
  SetYieldHandler(YieldCurrentThread);
  std::unique_lock lock(mutex_);
  while (true) {
    const auto is_woken = [&] { return thread.is_running || is_stopping_; };
    if (!thread.is_woken.wait_for(lock, kIdleTimeout, is_woken) && threads_.size() > 1)
      return RetireThread(thread, lock);
    thread.is_woken.wait(lock, is_woken);
    if (!thread.is_running) return;
    lock.unlock();
    std::exchange(thread.job, nullptr)();
    lock.lock();
    thread.is_running = false;
    --running_count_;
    idle_threads_.push_back(&thread);
    DispatchJobs();
    if (running_count_ == 0) is_drained_.notify_one();
  }
}

void LongJobPool::RetireThread(Thread& thread, std::unique_lock<std::mutex>& lock) {
  std::thread previous_handle = std::exchange(retired_handle_, std::move(thread.handle));
  std::erase(idle_threads_, &thread);
  threads_.remove_if([retired = &thread](const Thread& other) { return &other == retired; });
  lock.unlock();
  if (previous_handle.joinable()) previous_handle.join();
}

void LongJobPool::YieldCurrentThread() {
  Thread& thread = *current_thread;
  LongJobPool& pool = *thread.pool;
  std::unique_lock lock(pool.mutex_);
  if (pool.waiting_groups_.size() == pool.waiting_groups_.count(thread.group_id)) return;
  thread.is_running = false;
  --pool.running_count_;
  pool.GetWaitingGroup(thread.group_id).preempted_threads.push_back(&thread);
  pool.DispatchJobs();
  thread.is_woken.wait(lock, [&] { return thread.is_running; });
}

LongJobPool::Group& LongJobPool::GetWaitingGroup(uint64_t group_id) {
  const auto [entry, is_new] = waiting_groups_.try_emplace(group_id);
  if (is_new) waiting_group_ids_.push_back(group_id);
  return entry->second;
}

LongJobPool::Thread* LongJobPool::TakeNextJob(uint64_t group_id, Group& group) {
  Thread* thread = nullptr;
  if (!group.preempted_threads.empty()) {
    thread = group.preempted_threads.front();
    group.preempted_threads.pop_front();
    return thread;
  }
  const size_t busy_thread_count = threads_.size() - idle_threads_.size();
  if (busy_thread_count >= max_running_count_ + kMaxPreemptedCount &&
      (group_id & long_job_group::kUnlimitedFlag) == 0) {
    return nullptr;
  }
  if (!idle_threads_.empty()) {
    thread = idle_threads_.back();
    idle_threads_.pop_back();
  } else {
    // Stacks must not take the memory that the process keeps for allocations that cannot fail.
    if (threads_.size() >= max_running_count_ && (group_id & long_job_group::kUnlimitedFlag) == 0 &&
        !CheckProcessMemory(0).ok()) {
      return nullptr;
    }
    thread = &threads_.emplace_back();
    thread->pool = this;
    try {
      thread->handle = std::thread([this, thread] { RunJobs(*thread); });
    } catch (const std::system_error&) {
      // There is no room for another stack, so the job waits for a thread that exists.
      threads_.pop_back();
      if (threads_.empty()) throw;
      return nullptr;
    }
  }
  thread->group_id = group_id;
  thread->job = std::move(group.new_jobs.front());
  group.new_jobs.pop_front();
  return thread;
}

void LongJobPool::DispatchJobs() {
  size_t skipped_count = 0;
  while (running_count_ < max_running_count_ && skipped_count < waiting_group_ids_.size()) {
    const uint64_t group_id = waiting_group_ids_.front();
    waiting_group_ids_.pop_front();
    Group& group = waiting_groups_.at(group_id);
    Thread* thread = TakeNextJob(group_id, group);
    if (group.preempted_threads.empty() && group.new_jobs.empty()) {
      waiting_groups_.erase(group_id);
    } else {
      waiting_group_ids_.push_back(group_id);
    }
    skipped_count = thread == nullptr ? skipped_count + 1 : 0;
    if (thread == nullptr) continue;
    thread->is_running = true;
    ++running_count_;
    thread->is_woken.notify_one();
  }
}

}  // namespace kintsugi
