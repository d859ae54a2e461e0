#include "storage/pages/eviction_file.h"

#include <vector>

#include "common/probe.h"
#include "storage/pages/cached_blocks.h"
#include "storage/pages/page_checksum.h"

namespace kintsugi::storage {
namespace {

// Each holds a descriptor.
constexpr uint64_t kMaxFileCount = 512;

}  // namespace

Result<std::shared_ptr<EvictionFile>> EvictionFile::Create(PagePool& pool) {
  if (pool.file_system_ == nullptr || pool.eviction_file_count_ >= kMaxFileCount) {
    return MakeError(sqlstate::kDiskFull, "cannot add to {} eviction files",
                     pool.eviction_file_count_.load());
  }
  std::string path = fmt::format("{}-{}.tmp", pool.spill_path_, ++pool.last_eviction_file_number_);
  ASSIGN_OR_RETURN(auto file, pool.file_system_->Open(path, OpenMode::kTruncateIfSpare));
  file->Advise(0, 0, CacheAdvice::kRandom);
  return std::make_shared<EvictionFile>(pool, std::move(path), std::move(file));
}

EvictionFile::EvictionFile(PagePool& pool, std::string path, std::unique_ptr<File> file)
    : pool_(pool), path_(std::move(path)), file_(std::move(file)) {
  ++pool_.eviction_file_count_;
}

EvictionFile::~EvictionFile() {
  pool_.DiscardFile(path_, std::move(file_));
  --pool_.eviction_file_count_;
}

Status EvictionFile::EvictPages(std::span<PageHandle> pages) {
  KINTSUGI_PROBE("storage.pages_evicted");
  DropObsoleteSlots();
  const uint64_t start_offset = GetSizeBytes();
  // Linux caches each write as one folio, in which one hot page would keep obsolete ones cached.
  for (PageHandle& page : pages) {
    char bytes[kPageSize];
    RETURN_IF_ERROR(page->Read(bytes));
    RETURN_IF_ERROR(file_->Write(GetSizeBytes(), {bytes, kPageSize}));
    const uint64_t slot = slot_count_++;
    page = std::make_shared<const PooledPage>(
        &pool_, slot, ComputeChecksum({bytes, kPageSize}, slot), shared_from_this());
  }
  file_->Advise(start_offset, 0, CacheAdvice::kStartWriteback);
  return {};
}

void EvictionFile::MarkObsolete(uint64_t slot) {
  const std::lock_guard lock(mutex_);
  obsolete_slots_.push_back(slot);
}

void EvictionFile::DropObsoleteSlots() {
  std::unique_lock lock(mutex_);
  std::vector<uint64_t> slots = std::exchange(obsolete_slots_, {});
  lock.unlock();
  std::ranges::sort(slots);
  AdviseBlocks(*file_, slots, CacheAdvice::kDontNeed);
}

Result<size_t> EvictionFile::LoadPages(std::span<PageHandle> pages) {
  KINTSUGI_PROBE("storage.evicted_pages_loaded");
  const std::shared_ptr<EvictionFile> file = pages.front()->eviction_file_;
  const uint64_t first_slot = pages.front()->slot_;
  pages = {pages.begin(), std::find_if(pages.begin(), pages.end(), [&](const PageHandle& page) {
             return page->eviction_file_ != file || page->slot_ >= first_slot + kMaxLoadPageCount;
           })};
  std::vector<AlignedBlock> blocks(pages.back()->slot_ - first_slot + 1);
  static_assert(sizeof(AlignedBlock) == kPageSize);
  RETURN_IF_ERROR(
      ReadWithMode(*file->file_, first_slot * kPageSize, GetBytes(blocks), ReadMode::kOnce)
          .status());
  for (PageHandle& page : pages) {
    const char* bytes = blocks[page->slot_ - first_slot].bytes;
    RETURN_IF_ERROR(page->VerifyChecksum({bytes, kPageSize}));
    ASSIGN_OR_RETURN(page, file->pool_.Store(bytes, /*is_bulk=*/true));
  }
  return pages.size();
}

bool EvictionFile::HasEarlierLocation(const PooledPage& left, const PooledPage& right) {
  if (left.eviction_file_ == right.eviction_file_) return left.slot_ < right.slot_;
  return left.eviction_file_->path_ < right.eviction_file_->path_;
}

}  // namespace kintsugi::storage
