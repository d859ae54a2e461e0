#include "shard/transaction_view.h"

#include <algorithm>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "common/work_meter.h"
#include "shard/statement_results.h"

namespace kintsugi::shard {
namespace {

// The savepoint keeps between this many short statements and twice as many.
const ShrinkableLimit<size_t> kMinUndoableWriteCount("transaction_view.min_undoable_write_count", 8,
                                                     1);

bool OnlyFillsHiddenIndex(const std::string& payload) {
  rpc::LogEntry entry;
  if (!entry.ParseFromString(payload) || entry.statements_size() != 1) return false;
  const rpc::SchemaSteps& steps = entry.statements(0).schema_steps();
  return steps.size() == 1 && steps[0].kind() == rpc::SchemaStep::ADD_INDEX_ENTRIES;
}

}  // namespace

bool TransactionView::TruncateWrites(size_t write_count) {
  is_savepoint_stale_ |= write_count < write_count_;
  return write_count >= released_write_count_;
}

Status TransactionView::ApplyEntries(std::span<const storage::LogRecord> records, Lsn last_lsn) {
  if (!database_) RETURN_IF_ERROR(Open());
  // The replay of an entry cannot be undone.
  if (is_savepoint_stale_ || applied_lsn_ < last_lsn) RETURN_IF_ERROR(EndSavepoint());
  for (const storage::LogRecord& record : records) {
    if (record.lsn > last_lsn) break;
    KINTSUGI_CHECK(record.lsn == applied_lsn_ + 1);
    // A cache must leave the disk's reserve to the shard's own writes.
    RETURN_IF_ERROR(image_->pool()->disk_budget().CheckTemporaryWrite(0));
    RETURN_IF_ERROR(ApplyEntry(record));
    applied_lsn_ = record.lsn;
  }
  return {};
}

Status TransactionView::ApplyEntry(const storage::LogRecord& record) {
  replication::ReplayTarget target = {*database_, state_, shard_id_, image_->pool()};
  target.skips_statements = has_applied_writes_ && !KINTSUGI_SAFETY_RULE("view_applies_entries");
  bool has_schema_change = false;
  if (has_applied_writes_) {
    // Schema steps were validated on the committed rows, and do not commute with the writes. A
    // hidden index may lack entries.
    target.edit_entry = [&](rpc::LogEntry& entry) {
      if (entry.kind() != rpc::LogEntry::SCHEMA_CHANGE) return;
      has_schema_change = !OnlyFillsHiddenIndex(record.payload);
      entry.set_kind(rpc::LogEntry::NO_OPERATION);
    };
  }
  RETURN_IF_ERROR(replication::ReplayEntry(target, record.lsn, record.payload).status());
  if (!has_schema_change) return {};
  KINTSUGI_PROBE("transaction_view.schema_changed");
  return MakeError(sqlstate::kSerializationFailure, "the entry at LSN {} changes the schema",
                   record.lsn);
}

Status TransactionView::ApplyWrites(const StatementList& writes) {
  has_applied_writes_ = true;
  if (is_savepoint_stale_ || IsSavepointLong()) RETURN_IF_ERROR(EndSavepoint());
  KINTSUGI_CHECK(write_count_ <= writes.size());
  if (writes.size() - released_write_count_ > 2 * kMinUndoableWriteCount) {
    RETURN_IF_ERROR(EndSavepoint());
    RETURN_IF_ERROR(ReplayWrites(writes, writes.size() - kMinUndoableWriteCount));
    released_write_count_ = write_count_;
  }
  if (!std::exchange(has_savepoint_, true)) RETURN_IF_ERROR(database_->PushSavepoint());
  const int64_t earlier_work = GetThreadWork();
  RETURN_IF_ERROR(ReplayWrites(writes, writes.size()));
  savepoint_work_ += GetThreadWork() - earlier_work;
  // The next statement may have to be undone, and must not take those with it.
  return IsSavepointLong() ? ApplyWrites(writes) : Status();
}

Status TransactionView::ReplayWrites(const StatementList& writes, size_t end_index) {
  return replication::ReplayStatements(*database_, shard_id_, writes,
                                       std::exchange(write_count_, end_index), end_index)
      .status();
}

storage::ExecuteResult TransactionView::Execute(const rpc::Statement& statement,
                                                const storage::ExecuteOptions& options) {
  const int64_t earlier_work = GetThreadWork();
  storage::ExecuteResult result = database_->Execute(statement, options);
  if (result.effect_digest == 0) return result;
  savepoint_work_ += GetThreadWork() - earlier_work;
  is_savepoint_stale_ = true;
  return result;
}

void TransactionView::KeepWrite(size_t write_count) {
  write_count_ = write_count;
  is_savepoint_stale_ = false;
}

Status TransactionView::Open() {
  ASSIGN_OR_RETURN(database_, image_->OpenPrivateWriter());
  ASSIGN_OR_RETURN(state_, ShardState::Parse(image_->state()));
  RETURN_IF_ERROR(state_.ReadPreparedTables(*database_, image_->pool()));
  return schema_memory_.Resize(database_->MeasureSchemaBytes());
}

bool TransactionView::IsSavepointLong() const {
  return static_cast<uint64_t>(savepoint_work_) > kWriteWorkBudget;
}

Status TransactionView::EndSavepoint() {
  if (!std::exchange(has_savepoint_, false)) return {};
  const bool keeps_writes = !is_savepoint_stale_ && IsSavepointLong();
  is_savepoint_stale_ = false;
  savepoint_work_ = 0;
  write_count_ = released_write_count_ = keeps_writes ? write_count_ : released_write_count_;
  return keeps_writes ? database_->ReleaseSavepoint() : database_->RollBackSavepoint();
}

}  // namespace kintsugi::shard
