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
  const std::map<uint64_t, int64_t> previous = std::exchange(first_seen_us_, {});
  int64_t stall_us = 0;
  for (const Slot& slot : GetSlots(kind_)) {
    const uint64_t read_id = slot.read_id;
    if (read_id == 0) continue;
    const auto found = previous.find(read_id);
    const bool is_blocked = found != previous.end() && !IsThreadRunnable(read_id >> kThreadIdShift);
    first_seen_us_[read_id] = is_blocked ? found->second : now_us;
    if (is_blocked) stall_us = std::max(stall_us, now_us - found->second);
  }
  return stall_us;
}

}  // namespace kintsugi
