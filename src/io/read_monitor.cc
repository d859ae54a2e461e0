#include "io/read_monitor.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <fstream>
#include <string>
#include <utility>

namespace kintsugi {
namespace {

constexpr int kSlotCount = 256;
constexpr int kThreadIdShift = 32;

// Zero, or the id of a read in progress: its thread's id and that thread's number of reads.
struct alignas(64) Slot {
  std::atomic<uint64_t> read_id = 0;
};

std::array<Slot, kSlotCount> read_slots;
std::array<Slot, kSlotCount> write_slots;
thread_local bool is_thread_exempt = false;

std::array<Slot, kSlotCount>& GetSlots(FileCallKind kind) {
  return kind == FileCallKind::kRead ? read_slots : write_slots;
}

bool IsThreadRunnable(uint64_t thread_id) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread_id)), line);
  // The state follows the thread's name, which is in parentheses.
  const size_t offset = line.rfind(')');
  return offset != std::string::npos && line.compare(offset, 3, ") R") == 0;
}

}  // namespace

MonitoredRead::MonitoredRead(FileCallKind kind) : kind_(kind) {
  if (is_thread_exempt) return;
  thread_local const uint64_t thread_id = gettid();
  thread_local uint32_t read_count = 0;
  const uint64_t read_id = thread_id << kThreadIdShift | ++read_count;
  for (int offset = 0; offset < kSlotCount && slot_index_ < 0; ++offset) {
    const auto index = static_cast<int>((thread_id + offset) % kSlotCount);
    uint64_t expected_id = 0;
    if (GetSlots(kind_)[index].read_id.compare_exchange_strong(expected_id, read_id))
      slot_index_ = index;
  }
}

MonitoredRead::~MonitoredRead() {
  if (slot_index_ >= 0) GetSlots(kind_)[slot_index_].read_id = 0;
}

void MonitoredRead::ExemptThread() { is_thread_exempt = true; }

int64_t ReadMonitor::MeasureStallUs(int64_t now_us) {
  const std::map<uint64_t, int64_t> previous = std::exchange(blocked_durations_us_, {});
  const int64_t interval_us = now_us - std::exchange(sample_time_us_, now_us);
  int64_t stall_us = 0;
  for (const Slot& slot : GetSlots(kind_)) {
    const uint64_t read_id = slot.read_id;
    if (read_id == 0) continue;
    const auto found = previous.find(read_id);
    int64_t& blocked_us = blocked_durations_us_[read_id];
    if (found == previous.end()) continue;
    // A call that hangs may still wake up to poll or retry, which must not restart its time.
    blocked_us = found->second + (IsThreadRunnable(read_id >> kThreadIdShift) ? 0 : interval_us);
    stall_us = std::max(stall_us, blocked_us);
  }
  return stall_us;
}

}  // namespace kintsugi
