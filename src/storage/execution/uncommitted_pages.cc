#include "storage/execution/uncommitted_pages.h"

#include <algorithm>

#include "storage/pages/page_cache.h"

namespace kintsugi::storage {
namespace {

// New rows also go to the log, and the worker follows about as many shards of the same table.
constexpr int64_t kNewRowAmplification = 3;

}  // namespace

void UncommittedPages::BeginWrite(bool is_new) {
  Update();
  has_new_write_ |= is_new;
}

void UncommittedPages::Update(bool was_rolled_back) {
  if (vfs_.writer() == nullptr) return;
  const auto journal_bytes = static_cast<int64_t>(vfs_.GetJournalBytes());
  int64_t page_count = vfs_.writer()->GetPageCount();
  if (journal_bytes == 0) {
    committed_page_count_ = page_count;
  } else if (const char* first_page = FindCachedFirstPage(page_cache_)) {
    page_count = ParsePageCount(first_page);
  }
  if (journal_bytes == 0 || was_rolled_back) {
    undone_journal_bytes_ = journal_bytes;
    min_reserved_bytes_ = 0;
  }
  added_bytes_ = (page_count - committed_page_count_) * static_cast<int64_t>(kPageSize);
  changed_bytes_ = journal_bytes - undone_journal_bytes_;
  ResizeReservation();
}

void UncommittedPages::ReserveAtLeast(int64_t size_bytes) {
  min_reserved_bytes_ = size_bytes;
  ResizeReservation();
}

void UncommittedPages::ResizeReservation() {
  const int64_t page_bytes =
      added_bytes_ * (has_new_write_ ? kNewRowAmplification : 1) + changed_bytes_;
  reservation_.Resize(min_reserved_bytes_ == 0 ? page_bytes
                                               : std::max(page_bytes, min_reserved_bytes_));
}

}  // namespace kintsugi::storage
