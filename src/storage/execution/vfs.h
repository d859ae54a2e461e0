#pragma once

#include <sqlite3.h>

#include <functional>
#include <memory>
#include <string>

#include "common/status.h"
#include "storage/execution/temporary_file.h"
#include "storage/pages/page_store.h"

namespace kintsugi::storage {

// The SQLite VFS of one connection. The database file is a PageSource, and all other files are
// VolatileFiles: durability and isolation are the PageStore's job, so locks and syncs do nothing.
//
// No file operation throws. One that fails either is the current statement's own failure, which
// goes to its StatementLimits, or is a fault of the storage.
class Vfs {
 public:
  // `writer` is `source`, or null for a read-only connection. Both are null for a connection to a
  // private temporary database.
  Vfs(std::shared_ptr<PagePool> pool, std::shared_ptr<PageSource> source, PageWriter* writer);
  Vfs(const Vfs&) = delete;
  Vfs& operator=(const Vfs&) = delete;

  // Returns SQLite's result code. Close the connection, even after a failure, before this object.
  int OpenConnection(sqlite3** connection);

  // Returns the last fault, once.
  Status TakeFault() { return std::exchange(fault_, Status()); }
  // The page for which a read with ReadMode::kOnlyCached failed, or zero.
  PageNumber TakeMissingPageNumber() { return std::exchange(missing_page_number_, 0); }
  // While set, a lost page is no fault, and fails only its statement, which must not write.
  void set_tolerates_lost_pages(bool tolerates) { tolerates_lost_pages_ = tolerates; }
  // The same for every page that fails its checksum.
  void set_tolerates_damage(bool tolerates) { tolerates_damage_ = tolerates; }
  Status TakeLostPageError() { return std::exchange(lost_page_error_, {}); }
  bool has_missing_page() const { return missing_page_number_ != 0; }
  uint64_t GetJournalBytes() const { return journal_ == nullptr ? 0 : journal_->size_bytes(); }
  // Call it when no savepoint is left.
  void DropSavepointPages();
  // Keeps closing the connection from reading old pages, only to restore them in a dropped writer.
  void DiscardJournal();
  // Whether SQLite could not restore the shard's pages: it was refused a write, or the
  // RollbackJournal has skipped a rollback. The connection must then be closed.
  bool HasSkippedRollback() const;
  bool has_shard() const { return source_ != nullptr; }
  PagePool* pool() const { return pool_.get(); }
  const std::shared_ptr<PagePool>& shared_pool() const { return pool_; }
  PageWriter* writer() const { return writer_; }
  // While set, writes of the statement journal do nothing, and its reads fail.
  void set_discards_statement_journal(bool discards) { discards_statement_journal_ = discards; }

  // Runs for each database page that misses SQLite's cache, and chooses how to read it.
  void set_page_read_observer(std::function<ReadMode()> observer) {
    page_read_observer_ = std::move(observer);
  }
  // Runs before each write of a database page. If it returns false, the StatementLimits have just
  // failed, and so does the write.
  void set_page_write_observer(std::function<bool()> observer) {
    page_write_observer_ = std::move(observer);
  }

 private:
  friend struct VfsCallbacks;

  std::shared_ptr<PagePool> pool_;
  std::shared_ptr<PageSource> source_;
  PageWriter* writer_;
  std::string name_;
  sqlite3_vfs vfs_;
  VolatileFile* journal_ = nullptr;
  VolatileFile* statement_journal_ = nullptr;
  std::function<ReadMode()> page_read_observer_;
  std::function<bool()> page_write_observer_;
  Status fault_;
  bool has_refused_write_ = false;
  PageNumber missing_page_number_ = 0;
  bool tolerates_lost_pages_ = false;
  bool tolerates_damage_ = false;
  Status lost_page_error_;
  bool discards_statement_journal_ = false;
};

}  // namespace kintsugi::storage
