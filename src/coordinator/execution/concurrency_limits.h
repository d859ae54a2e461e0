#pragma once

#include <algorithm>
#include <cstddef>

// Limits on the requests that one statement has in flight.
namespace kintsugi::coordinator {

// For responses that may be large.
inline constexpr size_t kMaxFanOutConcurrency = 256;

// Gives each worker a batch. With a fixed limit, the number of log syncs and wake-ups would grow
// with the worker count. See journal/cost-per-shard.md.
constexpr size_t GetBatchingConcurrency(size_t node_count) {
  constexpr size_t kRequestsPerNode = 32;
  return kRequestsPerNode * node_count;
}

// For responses without rows.
constexpr size_t GetRowlessConcurrency(size_t node_count) {
  return std::max<size_t>(4096, GetBatchingConcurrency(node_count));
}

}  // namespace kintsugi::coordinator
