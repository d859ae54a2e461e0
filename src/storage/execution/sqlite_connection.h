#pragma once

#include <absl/functional/function_ref.h>
#include <sqlite3.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <string_view>

#include "common/status.h"
#include "storage/execution/changed_row_filter.h"
#include "storage/execution/execution.h"
#include "storage/execution/statement_cache.h"
#include "storage/execution/table_layouts.h"
#include "storage/execution/uncommitted_pages.h"
#include "storage/execution/vfs.h"
#include "types/context.h"

namespace kintsugi::storage {

class StatementRun;

// A configured SQLite handle, and the state that its callbacks share. Private to src/storage.
class SqliteConnection {
 public:
  // Marks the connection as in use, so that SetCacheLimit from another thread leaves it alone.
  class Use {
   public:
    explicit Use(SqliteConnection& connection);

   private:
    std::lock_guard<std::mutex> lock_;
  };

  // The arguments are those of Vfs.
  static Result<std::unique_ptr<SqliteConnection>> Open(std::shared_ptr<PagePool> pool,
                                                        std::shared_ptr<PageSource> source,
                                                        PageWriter* writer);
  SqliteConnection(std::shared_ptr<PagePool> pool, std::shared_ptr<PageSource> source,
                   PageWriter* writer);
  ~SqliteConnection() {
    if (on_close) on_close();
    vfs_.DiscardJournal();
  }

  // Thread-safe. Takes effect at once, or at the next Use if the connection is in use.
  void SetCacheLimit(uint64_t limit_bytes);

  // The rest require a Use.

  // Runs a statement of our own, which has no parameters or rows and cannot be interrupted.
  Status RunControlStatement(std::string_view sql);
  // Enables or disables triggers for the next write, which `needs_triggers` or is correct both
  // ways.
  void ChooseTriggerMode(bool needs_triggers, bool is_large_write);
  // Plans later statements with these bits of sqlite_optimizations.h.
  void AllowOptimizations(unsigned optimizations);
  // Runs `work`, which returns SQLite's result code, without limits, interruption or the row hook.
  // Any error is a permanent fault, except kNotCachedCode in a NonBlockingScope. The same holds for
  // the next two.
  Status RunInternally(absl::FunctionRef<int(sqlite3*)> work);
  Status CreatePendingTriggers();
  // Must precede each statement. While a shard has a hidden index, it lets a write remove a row
  // whose entry is missing.
  Status PrepareHiddenIndexes() {
    return may_have_hidden_indexes_ ? ConfigureForHiddenIndexes() : permanent_fault_;
  }
  // Notes that the schema has changed, or that a change of it was undone.
  void NoteSchemaChange();
  // Translates the failure of the last SQLite call. A storage fault of a shard becomes permanent.
  Status TranslateError(int code, ExecuteOutcome* outcome);
  const Status& permanent_fault() const { return permanent_fault_; }
  void set_permanent_fault(Status fault) { permanent_fault_ = std::move(fault); }

  sqlite3* handle() const { return handle_.get(); }
  Vfs& vfs() { return vfs_; }
  UncommittedPages& uncommitted_pages() { return uncommitted_pages_; }
  StatementCache& statement_cache() { return statement_cache_; }
  // For statements that are compiled without the effects of triggers.
  StatementCache& replay_statement_cache() { return replay_statement_cache_; }
  TableLayouts& table_layouts();
  types::EvaluationContext& context() { return context_; }

  // The statement that SQLite's callbacks serve, if any.
  StatementRun* current_run() const { return current_run_; }
  void set_current_run(StatementRun* run) { current_run_ = run; }

  std::function<void()> on_close;  // Runs first in the destructor.
  int open_cursor_count = 0;
  // The size of the rows that were written since the last commit.
  uint64_t written_row_bytes = 0;
  bool has_created_triggers = false;  // See ExecuteResult::has_reset_schema.
  std::shared_ptr<ChangedRowFilter> changed_row_filter;
  RowChangeConsumer* row_change_consumer = nullptr;  // If set, it gets the changes of every write.

 private:
  struct Closer {
    void operator()(sqlite3* handle) const { KINTSUGI_CHECK(sqlite3_close(handle) == SQLITE_OK); }
  };

  Status Configure();
  int InstallCallbacks();
  Status ConfigureForHiddenIndexes();
  ReadMode HandlePageRead();
  void ApplyCacheLimit();
  Status RecoverFromInternalMiss();

  types::EvaluationContext context_;
  Vfs vfs_;
  UncommittedPages uncommitted_pages_{vfs_};
  std::unique_ptr<sqlite3, Closer> handle_;
  StatementCache statement_cache_;
  StatementCache replay_statement_cache_;
  TableLayouts table_layouts_;
  bool are_table_layouts_stale_ = false;
  StatementRun* current_run_ = nullptr;
  Status permanent_fault_;
  // Zero while triggers are disabled.
  int writes_until_triggers_disabled_ = 1;
  int savepoint_count_ = 0;
  bool is_running_control_statement_ = false;
  unsigned allowed_optimizations_ = 0;
  bool may_have_pending_triggers_ = false;
  bool may_have_hidden_indexes_ = false;
  std::mutex use_mutex_;
  std::atomic<uint64_t> pending_cache_limit_bytes_ = 0;
};

}  // namespace kintsugi::storage
