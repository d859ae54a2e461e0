#include "storage/pages/page_pool.h"

#include <algorithm>
#include <cstring>

#include "common/memory_account.h"
#include "common/probe.h"
#include "io/file_system.h"
#include "storage/pages/eviction_file.h"
#include "storage/pages/non_blocking_scope.h"
#include "storage/pages/page_checksum.h"

namespace kintsugi::storage {
namespace {

// The handles and map entries of this many spilled pages take the memory of one page.
constexpr uint64_t kSpilledPagesPerMemoryPage = 32;
// The pool limits that memory, so it does not count against the statement that stores a page.
constexpr int64_t kHandleBytes = kPageSize / kSpilledPagesPerMemoryPage;

constexpr size_t kMinPunchedSlotCount = 256;

// A pool without a `file_system` has no limit, so its pages count against the statement instead.
int64_t GetExemptBytes(const FileSystem* file_system) {
  return file_system != nullptr ? kHandleBytes : -static_cast<int64_t>(kPageBlockSize);
}

}  // namespace

PooledPage::PooledPage(PagePool* pool, PageBlock bytes) : pool_(pool), bytes_(std::move(bytes)) {
  MemoryAccount::Exempt(GetExemptBytes(pool_->file_system_));
  ++pool_->memory_page_count_;
  pool_->clean_pages_.ShrinkTo(pool_->GetCleanPageLimit());
}

PooledPage::PooledPage(PagePool* pool, uint64_t slot, uint64_t checksum,
                       std::shared_ptr<EvictionFile> eviction_file)
    : pool_(pool), eviction_file_(std::move(eviction_file)), slot_(slot), checksum_(checksum) {
  MemoryAccount::Exempt(kHandleBytes);
  ++(eviction_file_ ? pool_->evicted_page_count_ : pool_->spilled_page_count_);
}

PooledPage::~PooledPage() {
  MemoryAccount::Exempt(-GetExemptBytes(pool_->file_system_));
  if (bytes_) {
    --pool_->memory_page_count_;
  } else if (eviction_file_) {
    --pool_->evicted_page_count_;
    eviction_file_->MarkObsolete(slot_);
  } else {
    --pool_->spilled_page_count_;
    pool_->FreeSlot(slot_);
  }
}

Status PooledPage::Read(char* output, ReadMode mode) const {
  if (bytes_) {
    std::memcpy(output, bytes_.get(), kPageSize);
    return {};
  }
  File& file = eviction_file_ ? eviction_file_->file() : *pool_->spill_file_;
  ASSIGN_OR_RETURN(size_t size, ReadWithMode(file, slot_ * kPageSize, {output, kPageSize}, mode));
  return VerifyChecksum({output, size});
}

Status PooledPage::VerifyChecksum(std::string_view bytes) const {
  if (ComputeChecksum(bytes, slot_) == checksum_) return {};
  return MakeError(sqlstate::kDataCorrupted, "checksum mismatch in slot {} of {}", slot_,
                   eviction_file_ ? eviction_file_->path() : pool_->spill_path_);
}

PagePool::PagePool(FileSystem* file_system, std::string spill_path, uint64_t memory_limit_bytes,
                   const DiskLimits& disk_limits)
    : file_system_(file_system),
      spill_path_(std::move(spill_path)),
      memory_page_limit_(memory_limit_bytes / kPageSize),
      disk_budget_(file_system, spill_path_.substr(0, spill_path_.rfind('/') + 1), disk_limits) {}

PagePool::~PagePool() { RemoveUnusedFiles(); }

Result<PageHandle> PagePool::Store(const char* bytes, bool is_bulk) {
  PageBlock copy = AllocatePageBlock();
  std::memcpy(copy.get(), bytes, kPageSize);
  return Store(std::move(copy), is_bulk);
}

Result<PageHandle> PagePool::StoreTemporary(const char* bytes) {
  if (!HasFreeMemory(/*is_bulk=*/true) && !HasFreeSlot()) {
    RETURN_IF_ERROR(disk_budget_.CheckTemporaryWrite(kPageSize));
  }
  return Store(bytes, /*is_bulk=*/true);
}

Result<PageHandle> PagePool::Store(PageBlock bytes, bool is_bulk) {
  if (HasFreeMemory(is_bulk) || NonBlockingScope::is_active()) {
    return std::make_shared<const PooledPage>(this, std::move(bytes));
  }
  KINTSUGI_PROBE("storage.page_spilled");
  if (!HasFreeSlot()) RETURN_IF_ERROR(disk_budget_.CheckSpillWrite(kPageSize));
  ASSIGN_OR_RETURN(uint64_t slot, AllocateSlot());
  auto page = std::make_shared<const PooledPage>(this, slot,
                                                 ComputeChecksum({bytes.get(), kPageSize}, slot));
  RETURN_IF_ERROR(spill_file_->Write(slot * kPageSize, {bytes.get(), kPageSize}));
  return page;
}

uint64_t PagePool::GetUsedBytes() const {
  return (memory_page_count_ + spilled_page_count_) * kPageSize +
         evicted_page_count_ * kHandleBytes;
}

bool PagePool::HasFreeMemory(bool is_bulk) const {
  const uint64_t page_limit = is_bulk ? memory_page_limit_ / 8 * 7 : memory_page_limit_;
  return file_system_ == nullptr || CountUsedMemoryPages() < page_limit;
}

uint64_t PagePool::GetCleanPageLimit() const {
  return memory_page_limit_ - std::min(memory_page_limit_, CountUsedMemoryPages());
}

uint64_t PagePool::CountUsedMemoryPages() const {
  return memory_page_count_ +
         (spilled_page_count_ + evicted_page_count_) / kSpilledPagesPerMemoryPage;
}

bool PagePool::HasFreeSlot() {
  const std::lock_guard lock(mutex_);
  return !free_slots_.empty();
}

Result<uint64_t> PagePool::AllocateSlot() {
  const std::lock_guard lock(mutex_);
  if (!spill_file_) {
    ASSIGN_OR_RETURN(auto file, file_system_->Open(spill_path_, OpenMode::kTruncate));
    spill_file_ = std::move(file);
  }
  std::vector<uint64_t>& slots = free_slots_.empty() ? punched_slots_ : free_slots_;
  if (slots.empty()) return slot_count_++;
  const uint64_t slot = slots.back();
  slots.pop_back();
  return slot;
}

void PagePool::FreeSlot(uint64_t slot) {
  std::unique_lock lock(mutex_);
  free_slots_.push_back(slot);
  lock.unlock();
  if (!defers_file_removal_) RemoveUnusedFiles();
}

bool PagePool::ShouldPunchFreeSlots() const {
  return free_slots_.size() >= kMinPunchedSlotCount && disk_budget_.IsUnderPressure();
}

// The checkpoints of the file's remaining pages may need this space. While the slots are in neither
// list, they are not reused and the file is not removed.
void PagePool::PunchFreeSlots() {
  std::unique_lock lock(mutex_);
  if (!ShouldPunchFreeSlots()) return;
  std::vector<uint64_t> slots = std::exchange(free_slots_, {});
  lock.unlock();
  std::ranges::sort(slots);
  for (size_t begin = 0, end = 1; begin < slots.size(); begin = end++) {
    while (end < slots.size() && slots[end] == slots[end - 1] + 1) ++end;
    spill_file_->PunchHole(slots[begin] * kPageSize, (end - begin) * kPageSize);
  }
  lock.lock();
  punched_slots_.insert(punched_slots_.end(), slots.rbegin(), slots.rend());
}

void PagePool::DiscardFile(std::string path, std::unique_ptr<File> file) {
  std::unique_lock lock(mutex_);
  discarded_files_.emplace_back(std::move(path), std::move(file));
  lock.unlock();
  if (!defers_file_removal_) RemoveUnusedFiles();
}

bool PagePool::HasUnusedFiles() {
  const std::lock_guard lock(mutex_);
  return !discarded_files_.empty() || ShouldPunchFreeSlots() ||
         (spill_file_ && free_slots_.size() + punched_slots_.size() == slot_count_);
}

// ShardDirectory::Open removes a file if this fails.
void PagePool::RemoveUnusedFiles() {
  PunchFreeSlots();
  std::unique_ptr<File> unused_file;  // Closed after the lock is released.
  std::unique_lock lock(mutex_);
  auto files = std::exchange(discarded_files_, {});
  lock.unlock();
  for (const auto& [path, file] : files) std::ignore = file_system_->Remove(path);
  files.clear();
  lock.lock();
  if (!spill_file_ || free_slots_.size() + punched_slots_.size() < slot_count_) return;
  // If it were unlinked earlier, a crashed process would free its blocks before closing its
  // sockets.
  std::ignore = file_system_->Remove(spill_path_);
  unused_file = std::move(spill_file_);
  free_slots_ = {};
  punched_slots_ = {};
  slot_count_ = 0;
}

}  // namespace kintsugi::storage
