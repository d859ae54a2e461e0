#pragma once

#include <utility>

#include "storage/base/read_mode.h"

namespace kintsugi::storage {

// Marks work of the calling thread that must not wait for the disk, now or when it is undone. Its
// page reads may fail with kNotCachedCode, the pages that it stores stay in memory, even beyond
// their PagePool's limit, and the rollback journal keeps the old content of the pages that it
// changes.
// After a result with is_transaction_rolled_back, the connection only fails until it is closed.
class NonBlockingScope {
 public:
  explicit NonBlockingScope(bool is_active = true)
      : was_active_(std::exchange(is_active_, is_active_ || is_active)) {}
  NonBlockingScope(const NonBlockingScope&) = delete;
  NonBlockingScope& operator=(const NonBlockingScope&) = delete;
  ~NonBlockingScope() { is_active_ = was_active_; }

  static bool is_active() { return is_active_; }
  static ReadMode ChooseReadMode() {
    return is_active_ ? ReadMode::kOnlyCached : ReadMode::kCached;
  }

 private:
  static inline constinit thread_local bool is_active_ = false;
  const bool was_active_;
};

}  // namespace kintsugi::storage
