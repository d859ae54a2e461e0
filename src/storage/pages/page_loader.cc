#include "storage/pages/page_loader.h"

#include <absl/container/inlined_vector.h>

#include <bit>

#include "storage/pages/page_checksum.h"

namespace kintsugi::storage {
namespace {

static_assert(kPageSize == kDirectIoAlignment);

constexpr int kProbeCountAfterMiss = 256;

constinit thread_local DiskCost thread_disk_reads;

// Returns the pages around `page_number` that the operating system does not cache.
PageMask FindUncachedPages(File& file, PageNumber page_number) {
  const int first_bit = kMissedPageBit - std::min<int64_t>(kMissedPageBit, page_number - 1);
  const uint64_t offset = GetPageOffset(page_number + first_bit - kMissedPageBit);
  return file.FindUncachedBlocks(offset, kPageMaskSize - first_bit) << first_bit;
}

void AdvisePages(File& file, PageNumber missed_page_number, PageMask pages, CacheAdvice advice) {
  while (pages != 0) {
    const int first_bit = std::countr_zero(pages);
    file.Advise(GetPageOffset(missed_page_number + first_bit - kMissedPageBit),
                std::countr_one(pages >> first_bit) * kPageSize, advice);
    pages &= pages + (PageMask{1} << first_bit);
  }
}

}  // namespace

DiskCost TakeThreadDiskReads() { return std::exchange(thread_disk_reads, {}); }

DiskCost GetThreadDiskReads() { return thread_disk_reads; }

Result<size_t> PageLoader::ReadPage(const std::shared_ptr<File>& file, FileState& state,
                                    PageNumber page_number, char* output, ReadMode mode) {
  const uint64_t offset = GetPageOffset(page_number);
  const PageKey key = state.MakeKey(page_number);
  if (mode == ReadMode::kPrefetch) return file->Read(offset, {output, kPageSize});
  const int64_t distance = state.NoteRead(page_number);
  // A failed ReadIfCached starts to read its page alone, which rules out one read of several.
  const bool probes = state.has_recent_miss();
  if (!probes || file->FindUncachedBlocks(offset, 1) == 0) {
    Result<size_t> size = file->ReadIfCached(offset, {output, kPageSize});
    if (!size.status().HasCode(kNotCachedCode)) {
      if (!probes) return size;
      --state.remaining_probe_count_;
      const std::lock_guard lock(mutex_);
      MarkNeeded(key, /*is_miss=*/false);
      return size;
    }
  }
  state.remaining_probe_count_ = kProbeCountAfterMiss;
  const bool is_scan = mode == ReadMode::kScan;
  const size_t context = ReadAheadPredictor::ComputeContext(distance, is_scan);
  if (mode == ReadMode::kOnlyCached) {
    GetMissContext(page_number) = static_cast<uint8_t>(context);
    return MakeError(kNotCachedCode, "not cached");
  }
  StartRead(*file, key,
            {.file = file, .page_number = page_number, .context = context, .is_scan = is_scan},
            /*is_read_next=*/true);
  return file->Read(offset, {output, kPageSize});
}

void PageLoader::StartPrefetch(const std::shared_ptr<File>& file, FileState& state,
                               PageNumber page_number) {
  StartRead(*file, state.MakeKey(page_number),
            {.file = file, .page_number = page_number, .context = GetMissContext(page_number)},
            /*is_read_next=*/false);
}

void PageLoader::StartRead(File& file, PageKey key, Window window, bool is_read_next) {
  const PageNumber page_number = window.page_number;
  // The kernel would split the read at a cached page.
  window.readable_pages = SelectRunAroundMiss(FindUncachedPages(file, page_number));
  std::unique_lock lock(mutex_);
  if (MarkNeeded(key, /*is_miss=*/true)) return;
  const PageMask pages = predictor_.ChoosePages(window.context) & window.readable_pages;
  window.read_pages = pages;
  const Window closed_window = OpenWindow(key, std::move(window));
  lock.unlock();
  if (pages != kMissedPageMask || !is_read_next) {
    AdvisePages(file, page_number, pages, CacheAdvice::kWillNeed);
  }
  thread_disk_reads.operation_count += 1;
  thread_disk_reads.size_bytes += std::popcount(pages) * int64_t{kPageSize};
  ReleasePages(closed_window);
}

bool PageLoader::MarkNeeded(PageKey key, bool is_miss) {
  absl::InlinedVector<std::pair<Window*, PageMask>, 8> matches;
  bool was_read = false;
  for (size_t index = 0; index < kWindowCount; ++index) {
    const uint64_t bit = key + kMissedPageBit - window_keys_[index];
    if (bit >= kPageMaskSize) continue;
    matches.emplace_back(&windows_[index], PageMask{1} << bit);
    was_read |= (windows_[index].read_pages >> bit & 1) != 0;
  }
  // Reading ahead would not have helped a page that was cached anyway.
  if (!is_miss && !was_read) return false;
  for (const auto& [window, page] : matches) window->needed_pages |= page;
  return was_read;
}

PageLoader::Window PageLoader::OpenWindow(PageKey key, Window window) {
  const size_t index = opened_window_count_++ % kWindowCount;
  window_keys_[index] = key;
  std::swap(windows_[index], window);
  predictor_.RecordOutcome(window.context, window.readable_pages, window.needed_pages);
  return window;
}

void PageLoader::ReleasePages(const Window& window) {
  const std::shared_ptr<File> file = window.file.lock();
  if (!file) return;
  if (window.is_scan) {
    AdvisePages(*file, window.page_number, window.read_pages, CacheAdvice::kNoReuse);
  } else {
    AdvisePages(*file, window.page_number, window.read_pages & ~window.needed_pages,
                CacheAdvice::kDontNeed);
  }
}

}  // namespace kintsugi::storage
