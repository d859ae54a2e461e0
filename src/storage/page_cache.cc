#include "storage/page_cache.h"

#include <absl/container/flat_hash_map.h>
#include <sqlite3.h>

#include <algorithm>
#include <cstring>
#include <list>
#include <memory>

#include "common/status.h"

namespace kintsugi::storage {
namespace {

constexpr unsigned kLockByteOffset = 0x40000000;
constexpr size_t kCacheLineSize = 64;
// For SQLite's own page headers, which take 208 bytes in version 3.40.
constexpr size_t kMaxExtraSize = 256;
// The value of xFetch's createFlag with which SQLite cannot free a page by spilling it.
constexpr int kMustCreate = 2;

struct Frame : sqlite3_pcache_page {
  std::list<Frame>::iterator position;
  std::unique_ptr<char[]> bytes;
  unsigned page_number = 0;
  bool is_pinned = false;
  bool is_queued = false;
  bool was_reused = false;
  alignas(void*) char extra[kMaxExtraSize];
};

// The pages of one database file, with second-chance eviction: unlike LRU, a hit writes to no other
// frame. SQLite serializes the calls.
class PageCache {
 public:
  PageCache(int page_size, bool is_purgeable)
      : page_size_(page_size), is_purgeable_(is_purgeable) {}

  int GetPageCount() const { return static_cast<int>(slots_.size()); }

  void SetCapacity(int page_count) {
    if (!is_purgeable_) return;
    capacity_ = page_count;
    ShrinkTo(capacity_);
  }

  sqlite3_pcache_page* Fetch(unsigned page_number, int create_mode) {
    const auto slot = slots_.find(page_number);
    if (slot == slots_.end()) return create_mode == 0 ? nullptr : Create(page_number, create_mode);
    const auto [frame, bytes] = slot->second;
    // SQLite would miss these lines one after the other.
    for (size_t offset = 0; offset < kMaxExtraSize; offset += kCacheLineSize) {
      __builtin_prefetch(bytes + offset);
      __builtin_prefetch(frame->extra + offset);
    }
    frame->is_pinned = frame->was_reused = true;
    return frame;
  }

  void Unpin(sqlite3_pcache_page* page, int discards) {
    Frame& frame = *static_cast<Frame*>(page);
    if (discards != 0 || slots_.size() > capacity_) return Remove(frame);
    frame.is_pinned = false;
    if (!frame.is_queued) MoveToBack(frame, /*is_queued=*/true);
  }

  void Rekey(sqlite3_pcache_page* page, unsigned old_number, unsigned new_number) {
    slots_.erase(old_number);
    if (const auto slot = slots_.find(new_number); slot != slots_.end()) {
      Remove(*slot->second.frame);
    }
    AddSlot(*static_cast<Frame*>(page), new_number);
  }

  void Truncate(unsigned first_dropped_number) {
    if (first_dropped_number > max_page_number_) return;
    for (auto slot = slots_.begin(); slot != slots_.end();) {
      const auto current = slot++;
      if (current->first >= first_dropped_number) Remove(*current->second.frame);
    }
    max_page_number_ = first_dropped_number - 1;
  }

  void Shrink() {
    if (is_purgeable_) ShrinkTo(0);
  }

 private:
  // Repeats the address of the bytes, so that they can be prefetched together with the frame.
  struct Slot {
    Frame* frame;
    const char* bytes;
  };

  Frame* Create(unsigned page_number, int create_mode) {
    const bool is_full = slots_.size() >= capacity_;
    Frame* frame = is_full ? FindVictim() : nullptr;
    if (frame != nullptr) {
      slots_.erase(frame->page_number);
      MoveToBack(*frame, /*is_queued=*/true);
    } else if (is_full && create_mode != kMustCreate) {
      return nullptr;
    } else {
      frame = &AllocateFrame();
    }
    frame->is_pinned = true;
    frame->was_reused = false;
    // SQLite initializes a page whose extra bytes start with a null pointer.
    std::memset(frame->extra, 0, sizeof(void*));
    AddSlot(*frame, page_number);
    return frame;
  }

  Frame& AllocateFrame() {
    Frame& frame = unqueued_frames_.emplace_front();
    frame.position = unqueued_frames_.begin();
    frame.bytes = std::make_unique_for_overwrite<char[]>(page_size_);
    frame.pBuf = frame.bytes.get();
    frame.pExtra = frame.extra;
    return frame;
  }

  void AddSlot(Frame& frame, unsigned page_number) {
    frame.page_number = page_number;
    slots_[page_number] = {&frame, frame.bytes.get()};
    // A B-tree split uses the lock-byte page's number as a temporary. Counting it would make the
    // Truncate of each commit scan the cache.
    if (page_number != kLockByteOffset / page_size_ + 1) {
      max_page_number_ = std::max(max_page_number_, page_number);
    }
  }

  // Returns null if all frames are pinned.
  Frame* FindVictim() {
    while (!eviction_queue_.empty()) {
      Frame& frame = eviction_queue_.front();
      if (!frame.is_pinned && !std::exchange(frame.was_reused, false)) return &frame;
      MoveToBack(frame, /*is_queued=*/!frame.is_pinned);
    }
    return nullptr;
  }

  void ShrinkTo(size_t page_count) {
    while (slots_.size() > page_count) {
      Frame* frame = FindVictim();
      if (frame == nullptr) return;
      Remove(*frame);
    }
  }

  void MoveToBack(Frame& frame, bool is_queued) {
    std::list<Frame>& list = GetList(is_queued);
    list.splice(list.end(), GetList(frame.is_queued), frame.position);
    frame.is_queued = is_queued;
  }

  void Remove(Frame& frame) {
    slots_.erase(frame.page_number);
    GetList(frame.is_queued).erase(frame.position);
  }

  std::list<Frame>& GetList(bool is_queued) {
    return is_queued ? eviction_queue_ : unqueued_frames_;
  }

  const size_t page_size_;
  const bool is_purgeable_;
  size_t capacity_ = SIZE_MAX;
  unsigned max_page_number_ = 0;
  absl::flat_hash_map<unsigned, Slot> slots_;
  // All unpinned frames, and the pinned ones that FindVictim has not reached.
  std::list<Frame> eviction_queue_;
  std::list<Frame> unqueued_frames_;
};

template <auto Method, typename... Arguments>
auto CallMethod(sqlite3_pcache* handle, Arguments... arguments) {
  return (reinterpret_cast<PageCache*>(handle)->*Method)(arguments...);
}

sqlite3_pcache* CreateCache(int page_size, int extra_size, int is_purgeable) {
  KINTSUGI_CHECK(static_cast<size_t>(extra_size) <= kMaxExtraSize);
  return reinterpret_cast<sqlite3_pcache*>(new PageCache(page_size, is_purgeable != 0));
}

}  // namespace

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
