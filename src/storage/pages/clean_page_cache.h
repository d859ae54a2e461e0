#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <list>
#include <mutex>

#include "storage/pages/page_arena.h"

namespace kintsugi::storage {

// A file's id in the upper half, and a page number in the lower half.
using PageKey = uint64_t;

// The verified, unchanged pages of all of a worker's shard files. Thread-safe.
//
// A leaf starts in a short probation queue, and stays only if it is read again there. An interior
// page starts in the main queue, where each hit buys it twice as many rounds as it buys a leaf.
class CleanPageCache {
 public:
  // Copies the page to `output` if it is cached.
  bool ReadPage(PageKey key, char* output, bool counts_as_reuse);
  // The first read of a page that `is_prefetched` is not a reuse.
  void InsertPage(PageKey key, const char* page, bool is_interior, bool is_prefetched);
  void ErasePage(PageKey key);
  // Evicts pages until at most `page_count` are left.
  void ShrinkTo(uint64_t page_count);

  uint64_t page_count() const { return page_count_.load(std::memory_order_relaxed); }

 private:
  struct Frame {
    PageKey key;
    PageBlock bytes;
    int8_t credit;  // The number of times that eviction passes it over, if positive.
    bool is_interior;
    bool is_on_probation;
  };
  using Queue = std::list<Frame>;

  struct alignas(kCacheLineSize) Partition {
    Queue& GetQueue(const Frame& frame) { return frame.is_on_probation ? probation : main; }
    // Requires a frame.
    Queue::iterator ChooseVictim();

    std::mutex mutex;
    absl::flat_hash_map<PageKey, Queue::iterator> frames;
    Queue probation;
    Queue main;
  };

  Partition& GetPartition(PageKey key);
  // Requires the partition's mutex.
  void RemoveFrame(Partition& partition, Queue::iterator frame);

  std::array<Partition, 16> partitions_;
  std::atomic<uint64_t> page_count_ = 0;
  std::atomic<uint32_t> eviction_count_ = 0;
};

}  // namespace kintsugi::storage
