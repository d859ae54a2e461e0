#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>

#include "common/status.h"
#include "io/file_system.h"
#include "io/resource_scheduler.h"
#include "storage/base/read_mode.h"
#include "storage/pages/clean_page_cache.h"
#include "storage/pages/read_ahead_predictor.h"

namespace kintsugi::storage {

// Returns what PageLoader has read from the disk on this thread since the last call.
DiskCost TakeThreadDiskReads();
// The same, but it resets nothing.
DiskCost GetThreadDiskReads();

// Reads single pages of a worker's shard files through the operating system's cache, in place of
// that system's read-ahead. Thread-safe.
//
// Each miss opens a window on the pages around it, which notes those that are needed next. When
// later misses close the window, the predictor learns from it, and the pages that were read ahead
// in vain leave the operating system's cache, where they would displace useful ones.
class PageLoader {
 public:
  // What the loader knows about one file.
  class FileState {
   public:
    explicit FileState(PageLoader& loader) : file_id_(++loader.last_file_id_) {}
    PageKey MakeKey(uint32_t page_number) const { return file_id_ << 32 | page_number; }
    // Returns the distance from the page that was read before.
    int64_t NoteRead(uint32_t page_number) {
      return int64_t{page_number} - last_page_number_.exchange(page_number);
    }
    bool has_recent_miss() const { return remaining_probe_count_ > 0; }

   private:
    friend class PageLoader;

    const uint64_t file_id_;
    std::atomic<uint32_t> last_page_number_ = 0;
    // How many more reads ask first whether their page is cached, which costs a system call.
    std::atomic<int> remaining_probe_count_ = 0;
  };

  // Returns the number of bytes read. Requires that `mode` is not kUncached. A miss with
  // kOnlyCached leaves the read to StartPrefetch, and kPrefetch then waits for it.
  Result<size_t> ReadPage(const std::shared_ptr<File>& file, FileState& state, uint32_t page_number,
                          char* output, ReadMode mode);
  // Starts to read a page that kOnlyCached has missed, and does not wait for it.
  void StartPrefetch(const std::shared_ptr<File>& file, FileState& state, uint32_t page_number);

 private:
  static constexpr size_t kWindowCount = 256;

  struct Window {
    std::weak_ptr<File> file;
    uint32_t page_number = 0;
    size_t context = 0;
    bool is_scan = false;
    PageMask readable_pages = 0;  // Zero until the page is read.
    PageMask read_pages = 0;
    PageMask needed_pages = kMissedPageMask;
  };

  // These two require mutex_.
  // Returns whether an open window has read the page.
  bool MarkNeeded(PageKey key, bool is_miss);
  // Returns the window that it closes.
  Window OpenWindow(PageKey key, Window window);

  // Starts to read the missed page and its predicted neighbours. If it has none and `is_read_next`,
  // the caller's read starts it.
  void StartRead(File& file, PageKey key, Window window, bool is_read_next);
  static void ReleasePages(const Window& window);
  std::atomic<uint8_t>& GetMissContext(uint32_t page_number) {
    return miss_contexts_[page_number % miss_contexts_.size()];
  }

  std::atomic<uint64_t> last_file_id_ = 0;
  // The predictor's contexts of recent misses, by page number. A collision costs only a wrong
  // guess.
  std::array<std::atomic<uint8_t>, 4096> miss_contexts_{};

  std::mutex mutex_;
  ReadAheadPredictor predictor_;
  // A ring. The keys of the missed pages are apart, so that they are searched quickly.
  std::array<PageKey, kWindowCount> window_keys_{};
  std::array<Window, kWindowCount> windows_;
  size_t opened_window_count_ = 0;
};

}  // namespace kintsugi::storage
