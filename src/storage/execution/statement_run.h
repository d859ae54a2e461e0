#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/work_meter.h"
#include "storage/execution/change_resolver.h"
#include "storage/execution/execution.h"
#include "storage/execution/insert_checker.h"
#include "storage/execution/key_event_collector.h"
#include "storage/execution/posting_writer.h"
#include "storage/execution/row_capture.h"
#include "storage/execution/row_sources.h"
#include "storage/execution/sqlite_connection.h"
#include "storage/execution/statement_limits.h"
#include "storage/execution/violation_tracker.h"
#include "storage/execution/write_set.h"
#include "types/row.h"

namespace kintsugi::storage {

// One execution of a statement, from preparing it to its last row. The caller holds a
// SqliteConnection::Use during each call and during destruction.
class StatementRun {
 public:
  static constexpr int kInstructionsPerCheck = 1000;

  // The arguments must outlive the run.
  StatementRun(SqliteConnection& connection, const rpc::Statement& statement,
               const ExecuteOptions& options);

  // Call one of these once, or FetchRows repeatedly.
  void Execute(ExecuteResult* result, bool uses_insert_checks);
  void ExecuteResolved(const rpc::ResolvedStatements& resolved, bool is_large,
                       ExecuteResult* result);
  void ExecuteScript(std::string_view sql, ExecuteResult* result);
  void FetchRows(uint64_t max_bytes, uint64_t max_row_count, ExecuteResult* result);

  // For SQLite's callbacks.

  RowSources& row_sources() { return row_sources_; }
  // Returns true to interrupt the statement.
  bool HandleProgress();
  // For callbacks that can fail the statement, which unlike an interrupt keeps the transaction.
  bool MustStop() const { return meter_.state() != WorkMeter::State::kRunning; }
  ReadMode HandlePageRead();
  // Returns false if these bytes of pages or rows are the first that the disk has no room for.
  bool AdmitWrittenBytes(uint64_t size_bytes);
  void HandleRowChange(RowChange& change);
  LockCollector* lock_collector() const { return options_.lock_collector; }
  bool ignores_triggers() const { return ignores_triggers_; }
  void NoteLockedRow() { result_->has_locked_rows = true; }
  // Implements kintsugi_next_row_id().
  std::optional<int64_t> AllocateRowId();
  // Implements kintsugi_defer(sql, parameters...), which runs a statement after the current one.
  Status DeferStatement(std::span<sqlite3_value*> arguments);
  // Implements kintsugi_note_key(values...), whose last values a unique violation reports.
  void NoteKey(std::span<sqlite3_value*> values);
  // Implements kintsugi_note_postings(...).
  Status NotePostings(std::span<sqlite3_value*> arguments) {
    return is_writing_ ? posting_writer_.NoteRow(arguments) : Status();
  }
  // Implements kintsugi_is_upsert().
  bool IsUpsert() const { return statement_.sql().find(" ON CONFLICT") != std::string::npos; }
  std::vector<rpc::KeyEvent>& key_events() { return result_->key_events; }

 private:
  struct DeferredStatement {
    std::string sql;
    std::string parameters;
  };

  // These return false after they have stored the failure in result_.
  bool Activate(ExecuteResult* result);
  bool Prepare(std::string_view sql, std::string_view parameters);
  bool AcquireStatement(std::string_view sql);
  bool BindParameters(types::RowReader& reader);
  bool BeginWrite(bool is_large);
  bool RunResolvedStatements(const rpc::ResolvedStatements& resolved);
  bool ReadRows(uint64_t max_bytes, uint64_t max_row_count);
  bool StepToEnd();
  bool PrepareConstraints(bool uses_insert_checks);
  bool RunInsertChecks();
  bool WritePostings();
  bool RunDeferredStatements();
  // Returns whether the failure belongs to a deferred constraint, and then adds it to the result.
  bool RunDeferredStatement(const DeferredStatement& deferred);
  bool DeferViolation(const DeferredStatement& failed);
  void LockRowsOfFailedAction(const DeferredStatement& failed);
  bool EndWrite();
  bool CheckControlStatus(Status status);
  bool Fail(ExecuteOutcome outcome, Status status);
  bool FailWithCode(int code);
  bool FailWithStopReason();

  // Undoes a failed statement, and detaches from the connection.
  void Deactivate();
  bool MaySkipTriggers() const;
  void AddWriteSetConsumers();
  // Resolves the later changes.
  void AddChangeResolver();
  // Returns true if the statement must be interrupted.
  bool ChargeWork(int64_t instruction_count);

  SqliteConnection& connection_;
  const rpc::Statement& statement_;
  const ExecuteOptions& options_;
  StatementLimits limits_{connection_, statement_, options_};
  WorkMeter meter_{options_.work_budget, options_.is_cancelled};
  RowSources row_sources_;
  std::unique_ptr<InsertChecker> insert_checker_;  // Replaces the triggers, if not null.
  StatementCache::Lease prepared_;
  ExecuteResult* result_ = nullptr;

  // Saved between fetches, because other statements use the connection's context.
  types::TimeZone time_zone_;
  uint64_t random_state_;
  bool is_started_ = false;

  bool was_in_transaction_ = false;
  bool is_writing_ = false;
  bool has_savepoint_ = false;
  // Why a row change could not be recorded. SQLite's hook cannot fail the statement by itself.
  Status row_hook_status_;
  PageNumber missing_page_number_ = 0;
  int64_t page_read_count_ = 0;
  uint64_t unchecked_written_bytes_ = 0;
  bool ignores_triggers_;
  WriteSet write_set_;
  std::optional<ChangeResolver> change_resolver_;
  std::optional<KeyEventCollector> key_event_collector_;
  std::optional<ViolationTracker> violation_tracker_;
  std::optional<RowCapture> row_capture_;
  PostingWriter posting_writer_{connection_};
  bool is_writing_postings_ = false;  // Each placement derives these rows by itself.
  std::list<DeferredStatement> deferred_statements_;
  uint64_t deferred_bytes_ = 0;
  std::string noted_key_;  // Row codec.
};

}  // namespace kintsugi::storage
