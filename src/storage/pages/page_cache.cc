#include "storage/pages/page_cache.h"

#include <sqlite3.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>
#include <vector>

#include "common/status.h"
#include "storage/pages/page_arena.h"

namespace kintsugi::storage {
namespace {

// For SQLite's own page headers, which take 208 bytes in version 3.40.
constexpr size_t kMaxExtraSize = 272;
// The value of xFetch's createFlag with which SQLite cannot free a page by spilling it.
constexpr int kMustCreate = 2;
constexpr size_t kMinBucketCount = 16;
constexpr size_t kDatabaseHeaderBytes = 100;

// A node of a circular list. It is alone while it is in no list.
struct QueueLink {
  bool IsLinked() const { return next != this; }

  void Unlink() {
    previous->next = next;
    next->previous = previous;
    previous = next = this;
  }

  void LinkBefore(QueueLink& other) {
    previous = other.previous;
    next = &other;
    previous->next = other.previous = this;
  }

  QueueLink* previous = this;
  QueueLink* next = this;
};

struct Frame : sqlite3_pcache_page, QueueLink {
  Frame* next_in_bucket = nullptr;
  unsigned page_number = 0;
  bool is_pinned = false;
  bool was_reused = false;
  alignas(void*) char extra[kMaxExtraSize];
  char bytes[kPageSize];
};
static_assert(sizeof(Frame) == kPageBlockSize);

// A binary search would miss about eight of these lines, one after the other.
[[gnu::always_inline]] inline void PrefetchFrame(const Frame* frame) {
  constexpr int kSecondLevelCache = 2;
  for (size_t offset = 0; offset < sizeof(Frame); offset += kCacheLineSize) {
    __builtin_prefetch(reinterpret_cast<const char*>(frame) + offset, 0, kSecondLevelCache);
  }
}

// The pages of one database file, with second-chance eviction: unlike LRU, a hit writes to no other
// frame. SQLite serializes the calls.
class PageCache {
 public:
  explicit PageCache(bool is_purgeable) : is_purgeable_(is_purgeable) {}
  PageCache(const PageCache&) = delete;
  PageCache& operator=(const PageCache&) = delete;
  ~PageCache() { Truncate(1); }

  int GetPageCount() const { return static_cast<int>(frame_count_); }

  void SetCapacity(int page_count) {
    if (!is_purgeable_) return;
    capacity_ = page_count;
    ShrinkTo(capacity_);
  }

  sqlite3_pcache_page* Fetch(unsigned page_number, int create_mode) {
    unsigned& recent_number = recent_page_numbers_[page_number % recent_page_numbers_.size()];
    if (std::exchange(recent_number, page_number) != page_number) {
      if (const Frame* likely_frame = GetBucket(page_number)) PrefetchFrame(likely_frame);
    }
    Frame* frame = FindSlot(page_number);
    if (frame == nullptr) return create_mode == 0 ? nullptr : Create(page_number, create_mode);
    frame->is_pinned = frame->was_reused = true;
    return frame;
  }

  const char* FindBytes(unsigned page_number) {
    const Frame* frame = FindSlot(page_number);
    return frame == nullptr ? nullptr : frame->bytes;
  }

  void AddToWorkingSet(WorkingSet* set) {
    set->AddObject(*this);
    set->AddRange(buckets_.data(), kMinBucketCount * sizeof(void*));
    if (const Frame* frame = FindSlot(1)) {
      set->AddRange(frame, sizeof(Frame) - kPageSize + kDatabaseHeaderBytes);
    }
  }

  void Unpin(sqlite3_pcache_page* page, int discards) {
    Frame& frame = *static_cast<Frame*>(page);
    if (discards != 0 || frame_count_ > capacity_) return Remove(frame);
    frame.is_pinned = false;
    if (!frame.IsLinked()) frame.LinkBefore(eviction_queue_);
  }

  void Rekey(sqlite3_pcache_page* page, unsigned /*old_number*/, unsigned new_number) {
    Frame& frame = *static_cast<Frame*>(page);
    RemoveFromBucket(frame);
    if (Frame* replaced_frame = FindSlot(new_number)) Remove(*replaced_frame);
    AddToBucket(frame, new_number);
  }

  void Truncate(unsigned first_dropped_number) {
    if (first_dropped_number > max_page_number_) return;
    for (Frame* next_frame : buckets_) {
      while (Frame* frame = next_frame) {
        next_frame = frame->next_in_bucket;
        if (frame->page_number >= first_dropped_number) Remove(*frame);
      }
    }
    max_page_number_ = first_dropped_number - 1;
  }

  void Shrink() {
    if (is_purgeable_) ShrinkTo(0);
  }

 private:
  // The pages of a file that fits in the cache never collide.
  Frame*& GetBucket(unsigned page_number) { return buckets_[page_number & (buckets_.size() - 1)]; }

  // Returns the pointer to the page's frame, which is null if the page is not cached.
  Frame*& FindSlot(unsigned page_number) {
    Frame** slot = &GetBucket(page_number);
    while (*slot != nullptr && (*slot)->page_number != page_number) slot = &(*slot)->next_in_bucket;
    return *slot;
  }

  Frame* Create(unsigned page_number, int create_mode) {
    const bool is_full = frame_count_ >= capacity_;
    Frame* frame = is_full ? TakeVictim() : nullptr;
    if (frame != nullptr) {
      RemoveFromBucket(*frame);
    } else if (is_full && create_mode != kMustCreate) {
      return nullptr;
    } else {
      frame = AllocateFrame();
    }
    frame->is_pinned = true;
    // SQLite initializes a page whose extra bytes start with a null pointer.
    std::memset(frame->extra, 0, sizeof(void*));
    AddToBucket(*frame, page_number);
    return frame;
  }

  Frame* AllocateFrame() {
    if (++frame_count_ > buckets_.size()) DoubleBuckets();
    auto* frame = new (AllocatePageBlock().release()) Frame;
    frame->pBuf = frame->bytes;
    frame->pExtra = frame->extra;
    return frame;
  }

  void DoubleBuckets() {
    for (Frame* next_frame : std::exchange(buckets_, std::vector<Frame*>(2 * buckets_.size()))) {
      while (Frame* frame = next_frame) {
        next_frame = frame->next_in_bucket;
        AddToBucket(*frame, frame->page_number);
      }
    }
  }

  void AddToBucket(Frame& frame, unsigned page_number) {
    frame.page_number = page_number;
    frame.next_in_bucket = std::exchange(GetBucket(page_number), &frame);
    // A B-tree split uses the lock-byte page's number as a temporary. Counting it would make the
    // Truncate of each commit scan the cache.
    if (page_number != kLockBytePageNumber) {
      max_page_number_ = std::max(max_page_number_, page_number);
    }
  }

  void RemoveFromBucket(const Frame& frame) { FindSlot(frame.page_number) = frame.next_in_bucket; }

  // Returns null if all frames are pinned.
  Frame* TakeVictim() {
    while (eviction_queue_.IsLinked()) {
      auto* frame = static_cast<Frame*>(eviction_queue_.next);
      frame->Unlink();
      if (frame->is_pinned) continue;
      if (!std::exchange(frame->was_reused, false)) return frame;
      frame->LinkBefore(eviction_queue_);
    }
    return nullptr;
  }

  void ShrinkTo(size_t page_count) {
    while (frame_count_ > page_count) {
      Frame* frame = TakeVictim();
      if (frame == nullptr) return;
      Remove(*frame);
    }
  }

  void Remove(Frame& frame) {
    RemoveFromBucket(frame);
    frame.Unlink();
    --frame_count_;
    PageBlockDeleter()(reinterpret_cast<char*>(&frame));
  }

  const bool is_purgeable_;
  size_t capacity_ = SIZE_MAX;
  size_t frame_count_ = 0;
  unsigned max_page_number_ = 0;
  // Pages that are probably still in the CPU's cache.
  std::array<unsigned, 64> recent_page_numbers_{};
  // The size is a power of two. Owns the frames.
  std::vector<Frame*> buckets_ = std::vector<Frame*>(kMinBucketCount);
  // All unpinned frames, and the pinned ones that TakeVictim has not reached.
  QueueLink eviction_queue_;
};

template <auto Method, typename... Arguments>
auto CallMethod(sqlite3_pcache* handle, Arguments... arguments) {
  return (reinterpret_cast<PageCache*>(handle)->*Method)(arguments...);
}

constinit thread_local sqlite3_pcache* last_created_cache = nullptr;

sqlite3_pcache* CreateCache(int page_size, int extra_size, int is_purgeable) {
  KINTSUGI_CHECK(page_size == kPageSize && std::cmp_less_equal(extra_size, kMaxExtraSize));
  last_created_cache = reinterpret_cast<sqlite3_pcache*>(new PageCache(is_purgeable != 0));
  return last_created_cache;
}

}  // namespace

sqlite3_pcache* GetLastCreatedPageCache() { return last_created_cache; }

const char* FindCachedFirstPage(sqlite3_pcache* cache) {
  return cache == nullptr ? nullptr : CallMethod<&PageCache::FindBytes>(cache, 1U);
}

void AddPageCacheBlocks(sqlite3_pcache* cache, WorkingSet& set) {
  if (cache != nullptr) CallMethod<&PageCache::AddToWorkingSet>(cache, &set);
}

void InstallPageCache() {
  const sqlite3_pcache_methods2 methods = {
      .iVersion = 1,
      .xInit = [](void*) { return SQLITE_OK; },
      .xCreate = CreateCache,
      .xCachesize = CallMethod<&PageCache::SetCapacity, int>,
      .xPagecount = CallMethod<&PageCache::GetPageCount>,
      .xFetch = CallMethod<&PageCache::Fetch, unsigned, int>,
      .xUnpin = CallMethod<&PageCache::Unpin, sqlite3_pcache_page*, int>,
      .xRekey = CallMethod<&PageCache::Rekey, sqlite3_pcache_page*, unsigned, unsigned>,
      .xTruncate = CallMethod<&PageCache::Truncate, unsigned>,
      .xDestroy = [](sqlite3_pcache* handle) { delete reinterpret_cast<PageCache*>(handle); },
      .xShrink = CallMethod<&PageCache::Shrink>,
  };
  sqlite3_config(SQLITE_CONFIG_PCACHE2, &methods);
}

}  // namespace kintsugi::storage
