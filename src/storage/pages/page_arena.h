#pragma once

#include <cstddef>
#include <memory>

// The process's memory for database pages. It is taken and returned in whole huge pages, which
// malloc would split as it returns free ranges (journal/worker-cpu.md). Thread-safe.
namespace kintsugi::storage {

inline constexpr size_t kPageSize = 4096;
// SQLite never uses the page that holds this offset.
inline constexpr unsigned kLockBytePageNumber = 0x40000000 / kPageSize + 1;
inline constexpr size_t kCacheLineSize = 64;
// A page and its header in the page cache. An odd line count spreads blocks over CPU cache sets.
inline constexpr size_t kPageBlockSize = kPageSize + 5 * kCacheLineSize;

struct PageBlockDeleter {
  void operator()(char* block) const;
};
using PageBlock = std::unique_ptr<char[], PageBlockDeleter>;

// Returns kPageBlockSize uninitialized bytes, aligned to kCacheLineSize.
PageBlock AllocatePageBlock();

// Keeps a few MiB of the arena resident ahead of their use, so that other threads do not wait
// milliseconds for the fault of a huge page. Optional; needs a thread of its own.
[[noreturn]] void PrefaultPageArena();
// Returns how much PrefaultPageArena keeps empty in an arena of `size_bytes`.
size_t ComputePrefaultedBytes(size_t size_bytes);
// Makes other threads take the faults themselves before they use up what is prefaulted.
void ReservePrefaultedPagesForThread();

}  // namespace kintsugi::storage
