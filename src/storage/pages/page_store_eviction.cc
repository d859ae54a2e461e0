// The part of PageStore that moves pages to and from its EvictionFile.

#include "common/shrinkable_limit.h"
#include "storage/pages/cached_blocks.h"
#include "storage/pages/eviction_file.h"
#include "storage/pages/page_store.h"

namespace kintsugi::storage {
namespace {

const ShrinkableLimit<size_t> kMinPageCount("eviction.min_page_count", 16, 1);
const ShrinkableLimit<size_t> kMaxPageCount("eviction.max_page_count", 254, 3);
// Bounds the time for which the store's mutex is held.
constexpr size_t kMaxVisitedPageCount = 8192;
// A checkpoint writes a run of consecutive pages with one operation.
const ShrinkableLimit<size_t> kMaxMeanRunLength("eviction.max_mean_run_length", 8, 1000);

size_t CountRuns(const PageMap& pages) {
  return std::ranges::count_if(pages,
                               [&](const auto& page) { return !pages.contains(page.first - 1); });
}

// Makes room for the evicted `pages` in the operating system's cache.
void DropOldVersions(File& file, const PageMap& pages) {
  std::vector<uint64_t> block_indexes;
  block_indexes.reserve(pages.size());
  for (const auto& [page_number, page] : pages) block_indexes.push_back(page_number - 1);
  AdviseBlocks(file, block_indexes, CacheAdvice::kNoReuse);
}

}  // namespace

PageMap PageStore::SelectEvictablePages() {
  PageMap pages;
  const std::lock_guard lock(mutex_);
  auto page = committed_pages_.upper_bound(last_evicted_page_number_);
  for (size_t count = std::min(committed_pages_.size(), kMaxVisitedPageCount);
       count > 0 && pages.size() < kMaxPageCount; --count, ++page) {
    if (page == committed_pages_.end()) page = committed_pages_.begin();
    if (page->second->is_in_memory()) pages.insert(*page);
    last_evicted_page_number_ = page->first;
  }
  return pages;
}

uint64_t PageStore::EvictPages() {
  const PageMap pages = SelectEvictablePages();
  if (!eviction_file_) {
    if (pages.size() < kMinPageCount || pages.size() > kMaxMeanRunLength * CountRuns(pages)) {
      return 0;
    }
    auto file = EvictionFile::Create(*pool_);
    if (!file.ok()) return 0;
    const std::lock_guard lock(mutex_);
    eviction_file_ = *std::move(file);
  }
  std::vector<PageHandle> copies;
  for (const auto& [page_number, page] : pages) copies.push_back(page);
  if (!eviction_file_->EvictPages(copies).ok()) return 0;
  if (file_) DropOldVersions(*file_->file(), pages);
  const std::lock_guard lock(mutex_);
  auto copy = copies.begin();
  for (const auto& [page_number, page] : pages) {
    // A commit may have replaced the page meanwhile.
    const auto current = committed_pages_.find(page_number);
    if (current != committed_pages_.end() && current->second == page) {
      current->second = *copy;
      ++evicted_page_count_;
    }
    ++copy;
  }
  return pages.size() * kPageSize;
}

EvictionSizes PageStore::GetEvictionSizes() const {
  const std::lock_guard lock(mutex_);
  KINTSUGI_CHECK(evicted_page_count_ <= committed_pages_.size());
  if (!needs_checkpoint_) return {};
  return {(committed_pages_.size() - evicted_page_count_) * kPageSize,
          eviction_file_ ? eviction_file_->GetSizeBytes() : 0, evicted_page_count_ * kPageSize};
}

// A checkpoint reads each page twice, in an order that is random in the EvictionFile.
Status PageStore::LoadEvictedPages() {
  std::vector<PageHandle> pages;
  for (auto number = unloaded_page_numbers_.rbegin();
       number != unloaded_page_numbers_.rend() && pages.size() < EvictionFile::kMaxLoadPageCount;
       ++number) {
    pages.push_back(checkpointing_pages_.at(*number));
  }
  ASSIGN_OR_RETURN(const size_t count, EvictionFile::LoadPages(pages));
  const std::lock_guard lock(mutex_);
  for (size_t index = 0; index < count; ++index) {
    checkpointing_pages_.at(unloaded_page_numbers_.back()).swap(pages[index]);
    unloaded_page_numbers_.pop_back();
  }
  return {};
}

}  // namespace kintsugi::storage
