#pragma once

#include <cstdint>
#include <memory>

#include "common/status.h"
#include "storage/pages/page_file.h"

namespace kintsugi::storage {

// One crash-atomic update of a PageFile, in steps that each end with a sync, so that the caller
// controls how much of the disk it takes. Abandoning it between steps is like a crash.
class PageFileUpdate {
 public:
  // Replaces or adds `pages`, which leaves `page_count` pages in use. The arguments must outlive
  // the update. After a failure, the next update must include the same page numbers, as far as
  // they are in use. It writes all of them again, because the operating system may drop the dirty
  // pages of a failed sync, and its redo file atomically replaces that of the failed update.
  PageFileUpdate(PageFile& file, const PageMap& pages, PageNumber page_count);

  // Writes about `size_bytes`. Requires !is_finished(), and that no step has failed.
  Status RunStep(int64_t size_bytes);
  bool is_finished() const { return phase_ == Phase::kFinished; }

 private:
  enum class Phase { kBegin, kAppend, kWriteRedo, kOverwrite, kShrinkRedo, kFinished };

  // Each continues its phase until that ends or budget_bytes_ is used up.
  Status RunPhase();
  Status Begin();
  Status AppendNewPages();
  Status WriteRedoFile();
  Status OverwritePages();
  Status ShrinkRedoFile();

  // Writes pages in place from next_page_ towards `end`, and syncs them.
  Status WritePages(PageMap::const_iterator end);
  Status WriteRun(PageMap::const_iterator end);
  Status RenameDurably(const std::string& old_path, const std::string& new_path);
  void AddToSums(PageNumber page_number, const char* page);
  // Requires that all pages were added. Returns zero if the ChecksumFile is incomplete.
  uint64_t ComputeDigest() const;
  void PublishSums();

  PageFile& file_;
  const PageMap& pages_;
  const PageNumber page_count_;
  const PageMap::const_iterator first_new_page_;
  Phase phase_ = Phase::kBegin;
  PageMap::const_iterator next_page_;
  int64_t budget_bytes_ = 0;
  int gapless_run_count_ = 0;
  std::string buffer_;
  std::unique_ptr<File> redo_file_;
  int64_t redo_size_bytes_ = 0;
  std::optional<ChecksumSums> sums_;
};

}  // namespace kintsugi::storage
