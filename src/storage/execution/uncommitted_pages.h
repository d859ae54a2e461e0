#pragma once

#include <sqlite3.h>

#include <cstdint>

#include "storage/execution/vfs.h"
#include "storage/pages/disk_budget.h"

namespace kintsugi::storage {

// Measures the pages that a connection's open SQLite transaction has added and changed, including
// those that are only in SQLite's cache, and reserves disk space for them.
class UncommittedPages {
 public:
  explicit UncommittedPages(const Vfs& vfs) : vfs_(vfs), reservation_(vfs.pool()->disk_budget()) {}

  sqlite3_pcache* page_cache() const { return page_cache_; }
  void set_page_cache(sqlite3_pcache* page_cache) { page_cache_ = page_cache; }

  // Call it before each write. `is_new` is false for a replay.
  void BeginWrite(bool is_new);
  // Call it during and after a write, and after a commit or a rollback, also to a savepoint.
  void Update(bool was_rolled_back = false);
  // Raises the reservation for a log entry, until the next commit or rollback.
  void ReserveAtLeast(int64_t size_bytes);

  int64_t added_bytes() const { return added_bytes_; }
  int64_t changed_bytes() const { return changed_bytes_; }

 private:
  void ResizeReservation();

  const Vfs& vfs_;
  sqlite3_pcache* page_cache_ = nullptr;
  DiskReservation reservation_;
  bool has_new_write_ = false;
  int64_t committed_page_count_ = 0;
  int64_t undone_journal_bytes_ = 0;
  int64_t added_bytes_ = 0;
  int64_t changed_bytes_ = 0;
  int64_t min_reserved_bytes_ = 0;
};

}  // namespace kintsugi::storage
