#include "storage/pages/clean_page_cache.h"

#include <algorithm>
#include <cstring>

namespace kintsugi::storage {
namespace {

constexpr size_t kFramesPerProbationFrame = 10;
constexpr int kMaxCountedHitCount = 3;
constexpr int kInteriorCreditPerHit = 2;

}  // namespace

// Abseil's hash differs between processes, which would make a simulation irreproducible.
CleanPageCache::Partition& CleanPageCache::GetPartition(PageKey key) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return partitions_[(key * kGoldenRatio >> 56) % partitions_.size()];
}

bool CleanPageCache::ReadPage(PageKey key, char* output, bool counts_as_reuse) {
  Partition& partition = GetPartition(key);
  const std::lock_guard lock(partition.mutex);
  const auto entry = partition.frames.find(key);
  if (entry == partition.frames.end()) return false;
  Frame& frame = *entry->second;
  std::memcpy(output, frame.bytes.get(), kPageSize);
  if (frame.credit < 0) {
    frame.credit = 0;
  } else if (counts_as_reuse) {
    const int credit = frame.is_interior ? kInteriorCreditPerHit : 1;
    frame.credit =
        static_cast<int8_t>(std::min(frame.credit + credit, kMaxCountedHitCount * credit));
  }
  return true;
}

void CleanPageCache::InsertPage(PageKey key, const char* page, bool is_interior,
                                bool is_prefetched) {
  Frame frame{.key = key,
              .bytes = AllocatePageBlock(),
              .credit = static_cast<int8_t>(is_prefetched ? -1 : 0),
              .is_interior = is_interior,
              .is_on_probation = !is_interior};
  std::memcpy(frame.bytes.get(), page, kPageSize);
  Partition& partition = GetPartition(key);
  const std::lock_guard lock(partition.mutex);
  const auto [entry, is_new] = partition.frames.try_emplace(key);
  if (!is_new) return;
  Queue& queue = partition.GetQueue(frame);
  entry->second = queue.insert(queue.end(), std::move(frame));
  ++page_count_;
}

void CleanPageCache::ErasePage(PageKey key) {
  Partition& partition = GetPartition(key);
  const std::lock_guard lock(partition.mutex);
  const auto entry = partition.frames.find(key);
  if (entry != partition.frames.end()) RemoveFrame(partition, entry->second);
}

void CleanPageCache::ShrinkTo(uint64_t page_count) {
  while (page_count_ > page_count) {
    Partition& partition = partitions_[eviction_count_++ % partitions_.size()];
    const std::lock_guard lock(partition.mutex);
    // Skipping the smaller partitions keeps their sizes from drifting apart.
    if (partition.frames.size() > page_count / partitions_.size()) {
      RemoveFrame(partition, partition.ChooseVictim());
    }
  }
}

CleanPageCache::Queue::iterator CleanPageCache::Partition::ChooseVictim() {
  while (true) {
    Queue& queue = probation.size() * kFramesPerProbationFrame > frames.size() ? probation : main;
    const auto frame = queue.begin();
    if (frame->credit <= 0) return frame;
    --frame->credit;
    frame->is_on_probation = false;
    main.splice(main.end(), queue, frame);
  }
}

void CleanPageCache::RemoveFrame(Partition& partition, Queue::iterator frame) {
  partition.frames.erase(frame->key);
  partition.GetQueue(*frame).erase(frame);
  --page_count_;
}

}  // namespace kintsugi::storage
