#include "storage/pages/page_arena.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <cstdlib>
#include <mutex>
#include <vector>

#include "common/memory_account.h"
#include "common/status.h"

#if __has_include(<sanitizer/asan_interface.h>)
#include <sanitizer/asan_interface.h>
#else
#define ASAN_POISON_MEMORY_REGION(address, size)
#define ASAN_UNPOISON_MEMORY_REGION(address, size)
#endif

namespace kintsugi::storage {
namespace {

constexpr size_t kChunkSize = 2 << 20;
constexpr size_t kChunkHeaderSize = 2 * kCacheLineSize;
constexpr size_t kBlocksPerChunk = (kChunkSize - kChunkHeaderSize) / kPageBlockSize;
constexpr size_t kBitsPerWord = 64;
// A change of the address space waits for page faults in progress, and later faults wait for it. So
// addresses are mapped many chunks at a time, and never unmapped.
constexpr size_t kChunksPerMapping = 128;
// The prefaulting thread keeps this share of the chunks empty, within the two limits.
constexpr size_t kPrefaultedChunkDivisor = 8;
constexpr size_t kMinPrefaultedChunkCount = 4;
constexpr size_t kMaxPrefaultedChunkCount = 12;
// Empty chunks that are left to the priority thread.
constexpr size_t kReservedChunkCount = 2;
// A commit frees as many pages as the next one allocates.
constexpr std::chrono::seconds kReleaseDelay{1};

thread_local bool is_priority_thread = false;

// The header of kChunkSize bytes, which are aligned to their size.
struct Chunk {
  char* GetBlock(size_t index) {
    return reinterpret_cast<char*>(this) + kChunkHeaderSize + index * kPageBlockSize;
  }

  char* TakeBlock() {
    size_t word = 0;
    while (used_bits[word] == UINT64_MAX) ++word;
    const int bit = std::countr_one(used_bits[word]);
    used_bits[word] |= uint64_t{1} << bit;
    ++used_block_count;
    return GetBlock(word * kBitsPerWord + bit);
  }

  void ReturnBlock(const char* block) {
    const size_t index = (block - GetBlock(0)) / kPageBlockSize;
    used_bits[index / kBitsPerWord] &= ~(uint64_t{1} << index % kBitsPerWord);
    --used_block_count;
  }

  uint32_t used_block_count = 0;
  uint32_t available_index = 0;
  std::array<uint64_t, kBlocksPerChunk / kBitsPerWord + 1> used_bits{};
};
static_assert(sizeof(Chunk) <= kChunkHeaderSize);

size_t GetOffsetInChunk(const char* address) {
  return reinterpret_cast<uintptr_t>(address) % kChunkSize;
}

class PageArena {
 public:
  char* Allocate() {
    std::unique_lock lock(mutex_);
    const bool leaves_reserve = is_prefaulting_ && !is_priority_thread;
    if (leaves_reserve && empty_chunks_.size() <= kReservedChunkCount) AddEmptyChunk(lock);
    if (available_chunks_.empty()) AddAvailableChunk(TakeEmptyChunk(lock));
    Chunk* chunk = available_chunks_.back();
    char* block = chunk->TakeBlock();
    if (chunk->used_block_count == kBlocksPerChunk) available_chunks_.pop_back();
    ASAN_UNPOISON_MEMORY_REGION(block, kPageBlockSize);
    return block;
  }

  void Free(char* block) {
    ASAN_POISON_MEMORY_REGION(block, kPageBlockSize);
    auto* chunk = reinterpret_cast<Chunk*>(block - GetOffsetInChunk(block));
    std::unique_lock lock(mutex_);
    if (chunk->used_block_count == kBlocksPerChunk) AddAvailableChunk(chunk);
    chunk->ReturnBlock(block);
    if (chunk->used_block_count != 0) return;
    available_chunks_.back()->available_index = chunk->available_index;
    available_chunks_[chunk->available_index] = available_chunks_.back();
    available_chunks_.pop_back();
    empty_chunks_.push_back(chunk);
    if (!is_prefaulting_) {
      if (empty_chunks_.size() > 1) ReleaseEmptyChunk(lock);
    } else if (empty_chunks_.size() == GetPrefaultedChunkCount() + 1) {
      empty_count_changed_.notify_one();
    }
  }

  [[noreturn]] void Prefault() {
    std::unique_lock lock(mutex_);
    is_prefaulting_ = true;
    const auto is_short = [this] { return empty_chunks_.size() < GetPrefaultedChunkCount(); };
    const auto has_excess = [this] { return empty_chunks_.size() > GetPrefaultedChunkCount(); };
    while (true) {
      empty_count_changed_.wait(lock, [&] { return is_short() || has_excess(); });
      if (empty_count_changed_.wait_for(lock, kReleaseDelay, is_short)) {
        AddEmptyChunk(lock);
      } else {
        while (has_excess()) ReleaseEmptyChunk(lock);
      }
    }
  }

 private:
  size_t GetPrefaultedChunkCount() const {
    return ComputePrefaultedBytes(resident_chunk_count_ * kChunkSize) / kChunkSize;
  }

  // Under RLIMIT_DATA or RLIMIT_AS, the allocator may retain all remaining address space. jemalloc
  // retains that of allocations from 8 MiB on separately, so both sizes are tried.
  void AllocateAddresses() {
    for (const size_t size_bytes : {4 * kChunkSize, kChunkSize}) {
      auto* start = static_cast<char*>(std::aligned_alloc(kChunkSize, size_bytes));
      if (start == nullptr) continue;
      MemoryAccount::Exempt(static_cast<int64_t>(size_bytes));
      for (size_t offset = 0; offset < size_bytes; offset += kChunkSize) {
        unused_addresses_.push_back(start + offset);
      }
      break;
    }
    KINTSUGI_CHECK(!unused_addresses_.empty());
  }

  void MapAddresses() {
    void* mapping = mmap(nullptr, (kChunksPerMapping + 1) * kChunkSize, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (mapping == MAP_FAILED) return AllocateAddresses();
    char* start = static_cast<char*>(mapping);
    start += kChunkSize - GetOffsetInChunk(start);
    madvise(start, kChunksPerMapping * kChunkSize, MADV_HUGEPAGE);
    for (size_t index = 0; index < kChunksPerMapping; ++index) {
      unused_addresses_.push_back(start + index * kChunkSize);
    }
  }

  // Releases `lock` during the page fault.
  void AddEmptyChunk(std::unique_lock<std::mutex>& lock) {
    if (unused_addresses_.empty()) MapAddresses();
    void* address = unused_addresses_.back();
    unused_addresses_.pop_back();
    ++resident_chunk_count_;
    lock.unlock();
    auto* chunk = new (address) Chunk;
    lock.lock();
    empty_chunks_.push_back(chunk);
  }

  void ReleaseEmptyChunk(std::unique_lock<std::mutex>& lock) {
    Chunk* chunk = TakeEmptyChunk(lock);
    --resident_chunk_count_;
    lock.unlock();
    madvise(chunk, kChunkSize, MADV_DONTNEED);
    lock.lock();
    unused_addresses_.push_back(chunk);
  }

  Chunk* TakeEmptyChunk(std::unique_lock<std::mutex>& lock) {
    empty_count_changed_.notify_one();
    if (empty_chunks_.empty()) AddEmptyChunk(lock);
    Chunk* chunk = empty_chunks_.back();
    empty_chunks_.pop_back();
    return chunk;
  }

  void AddAvailableChunk(Chunk* chunk) {
    chunk->available_index = available_chunks_.size();
    available_chunks_.push_back(chunk);
  }

  std::mutex mutex_;
  std::condition_variable empty_count_changed_;
  // The chunks that have both used and free blocks.
  std::vector<Chunk*> available_chunks_;
  std::vector<Chunk*> empty_chunks_;
  // Chunks that are mapped, but not resident.
  std::vector<void*> unused_addresses_;
  size_t resident_chunk_count_ = 0;
  bool is_prefaulting_ = false;
};

// Never destroyed, because the prefaulting thread runs until the process exits.
PageArena& GetArena() {
  static auto* const arena = new PageArena;
  return *arena;
}

}  // namespace

void PageBlockDeleter::operator()(char* block) const { GetArena().Free(block); }

PageBlock AllocatePageBlock() { return PageBlock(GetArena().Allocate()); }

void PrefaultPageArena() { GetArena().Prefault(); }

size_t ComputePrefaultedBytes(size_t size_bytes) {
  return kChunkSize * std::clamp(size_bytes / kChunkSize / kPrefaultedChunkDivisor,
                                 kMinPrefaultedChunkCount, kMaxPrefaultedChunkCount);
}

void ReservePrefaultedPagesForThread() { is_priority_thread = true; }

}  // namespace kintsugi::storage
