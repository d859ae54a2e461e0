#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

namespace kintsugi::coordinator {

// Maps the process id of each client to the index of the loop that serves it. Thread-safe.
class ProcessTable {
 public:
  // It exceeds the highest max_connections plus the spare sockets.
  static constexpr int32_t kProcessIdLimit = 1 << 20;

  void SkipIds(uint64_t count) {
    const std::lock_guard lock(mutex_);
    last_process_id_ = static_cast<int32_t>((last_process_id_ + count) % kProcessIdLimit);
  }

  // Returns an unused, positive process id below kProcessIdLimit.
  int32_t Add(size_t loop_index) {
    const std::lock_guard lock(mutex_);
    do {
      last_process_id_ = last_process_id_ % (kProcessIdLimit - 1) + 1;
    } while (!loop_indexes_.emplace(last_process_id_, loop_index).second);
    return last_process_id_;
  }

  void SetLoop(int32_t process_id, size_t loop_index) {
    const std::lock_guard lock(mutex_);
    loop_indexes_.at(process_id) = loop_index;
  }

  void Remove(int32_t process_id) {
    const std::lock_guard lock(mutex_);
    loop_indexes_.erase(process_id);
  }

  std::optional<size_t> FindLoop(int32_t process_id) {
    const std::lock_guard lock(mutex_);
    const auto entry = loop_indexes_.find(process_id);
    return entry == loop_indexes_.end() ? std::nullopt : std::optional(entry->second);
  }

  std::vector<int32_t> ListProcessIds() {
    const std::lock_guard lock(mutex_);
    std::vector<int32_t> process_ids;
    process_ids.reserve(loop_indexes_.size());
    for (const auto& entry : loop_indexes_) process_ids.push_back(entry.first);
    return process_ids;
  }

 private:
  std::mutex mutex_;
  int32_t last_process_id_ = 0;
  std::map<int32_t, size_t> loop_indexes_;
};

}  // namespace kintsugi::coordinator
