#include "storage/execution/replay_memory.h"

#include <chrono>
#include <mutex>
#include <set>
#include <thread>
#include <utility>

#include "common/probe.h"
#include "common/work_meter.h"
#include "storage/pages/non_blocking_scope.h"

namespace kintsugi::storage {
namespace {

// The parsed statement, SQLite's old and new record, and both again for the row hook.
constexpr size_t kCopiesPerLargeValue = 5;
constexpr std::chrono::milliseconds kRetryInterval{4};

// Orders the process's replays that have a large block. Thread-safe.
class TicketQueue {
 public:
  uint64_t DrawTicket() {
    const std::lock_guard lock(mutex_);
    return *tickets_.insert(++last_ticket_).first;
  }
  void ReturnTicket(uint64_t ticket) {
    const std::lock_guard lock(mutex_);
    tickets_.erase(ticket);
  }
  bool IsOldest(uint64_t ticket) {
    const std::lock_guard lock(mutex_);
    return *tickets_.begin() == ticket;
  }

 private:
  std::mutex mutex_;
  std::set<uint64_t> tickets_;
  uint64_t last_ticket_ = 0;
};

TicketQueue& GetTicketQueue() {
  static TicketQueue queue;
  return queue;
}

constinit thread_local ReplayMemory* current_memory = nullptr;

}  // namespace

ReplayMemory::ReplayMemory() : outer_memory_(std::exchange(current_memory, this)) {}

ReplayMemory::~ReplayMemory() {
  current_memory = outer_memory_;
  charge_.Release();
  if (ticket_ != 0) GetTicketQueue().ReturnTicket(ticket_);
}

Status ReplayMemory::AdmitBlock(size_t size_bytes, size_t copy_count) {
  if (size_bytes < kMinLargeBlockBytes || current_memory == nullptr) return {};
  if (size_bytes > current_memory->max_block_bytes_) current_memory->AwaitCharge(size_bytes);
  return CheckProcessMemory(static_cast<int64_t>(size_bytes * copy_count));
}

void ReplayMemory::AwaitCharge(size_t block_size_bytes) {
  max_block_bytes_ = block_size_bytes;
  if (ticket_ == 0) ticket_ = GetTicketQueue().DrawTicket();
  // An older replay may be preempted, and need this thread's time slice.
  WorkMeter meter(/*budget=*/0, /*is_cancelled=*/nullptr);
  meter.Attach();
  while (!charge_.Resize(kCopiesPerLargeValue * block_size_bytes).ok() &&
         !GetTicketQueue().IsOldest(ticket_) && !NonBlockingScope::is_active()) {
    KINTSUGI_PROBE("replay.waits_for_memory");
    std::this_thread::sleep_for(kRetryInterval);
    meter.Charge(0);
  }
}

}  // namespace kintsugi::storage
