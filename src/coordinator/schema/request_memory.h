#pragma once

#include <algorithm>
#include <cstddef>

#include "common/memory_account.h"

namespace kintsugi::coordinator {

// Fails with 53200 unless the process has room for the copies of a large request, in buffers that
// can take twice their content. A NodeMemoryCharge is capped, so it does not show that.
inline Status CheckRequestMemory(int64_t request_bytes) {
  constexpr int64_t kMinCheckedBytes = 4 << 20;
  constexpr int64_t kPeakCopyCount = 6;
  return request_bytes < kMinCheckedBytes ? Status()
                                          : CheckProcessMemory(kPeakCopyCount * request_bytes);
}

// Returns how many requests of `request_bytes` may be in flight, from 1 to `max_count`, and charges
// them. They become fewer as the node's memory gets short. Fails with 53200 if not even one fits.
inline Result<size_t> ReserveConcurrentRequests(size_t request_bytes, size_t max_count,
                                                NodeMemoryCharge& charge) {
  constexpr int64_t kMaxBytesInFlight = 64 << 20;
  constexpr int64_t kNodeLimitDivisor = 16;
  // The request, its serialized form, and the socket's buffer.
  constexpr size_t kCopyCount = 3;
  const auto max_bytes = static_cast<size_t>(
      std::min(kMaxBytesInFlight, GetNodeMemoryLimitBytes() / kNodeLimitDivisor));
  RETURN_IF_ERROR(CheckRequestMemory(static_cast<int64_t>(request_bytes)));
  size_t count = std::max<size_t>(std::min(max_bytes / (request_bytes + 1), max_count), 1);
  for (;; count /= 2) {
    const Status status = charge.Resize(kCopyCount * count * request_bytes);
    if (status.ok()) return count;
    if (count == 1) return status;
  }
}

}  // namespace kintsugi::coordinator
