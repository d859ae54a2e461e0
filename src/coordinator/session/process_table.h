#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <map>
#include <mutex>
#include <optional>

namespace kintsugi::coordinator {

// Maps the process id of each client to the index of the loop that serves it. Thread-safe.
class ProcessTable {
 public:
  // Returns an unused, positive process id.
  int32_t Add(size_t loop_index) {
    const std::lock_guard lock(mutex_);
    do {
      last_process_id_ = last_process_id_ % std::numeric_limits<int32_t>::max() + 1;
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

 private:
  std::mutex mutex_;
  int32_t last_process_id_ = 0;
  std::map<int32_t, size_t> loop_indexes_;
};

}  // namespace kintsugi::coordinator
