#pragma once

#include <sqlite3.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/data.pb.h"
#include "rpc/lock_rules.pb.h"
#include "storage/execution/row_change.h"
#include "storage/execution/row_lock_set.h"

namespace kintsugi::storage {

// Derives the row locks that one execution of a statement needs. Two statements whose locks do not
// conflict commute: see src/shard/README.md.
class LockCollector final : public RowChangeConsumer {
 public:
  // `request` must outlive it. IsRowLocked() calls `is_locked`, on the executing thread. If that
  // is null, no row is locked.
  LockCollector(const rpc::Request& request, size_t max_value_count,
                ConflictPredicate is_locked = nullptr);

  Status AddChange(const RowChange& change) override;
  // Implement kintsugi_lock_row() and kintsugi_is_row_locked(). The arguments are the table's id,
  // the LockModes, and the type and value of the distribution key. The id, type and value of each
  // column of a unique key follow. Id 0 stands for the row id.
  void LockRow(std::span<sqlite3_value*> arguments);
  bool IsRowLocked(std::span<sqlite3_value*> arguments) const;
  // Takes the arguments of kintsugi_note_key(), in the row codec, for a row that is about to be
  // written.
  void NoteProposedRow(std::string_view note);
  // Makes the statement wait for a transaction that may remove the duplicate. `note` is the last
  // one.
  void NoteUniqueViolation(const Error& error, std::string_view note);

  // Instead of an execution: locks all rows that the request could change, lock or reference.
  void LockTables();
  // Adds kRead for the tables of rpc::TableUse.
  void LockScannedTables();

  // HashOutcome() requires that this precedes the execution. It tells executions apart that have
  // changed, locked or returned different rows, or have failed differently.
  void EnableDigest() { digest_ = 0; }
  bool has_digest() const { return digest_.has_value(); }
  uint64_t HashOutcome(const Status& status, std::string_view rows) const;

  // Whether it has locked more than the rows, because they were too many.
  bool HasEscalated() const { return locks_.HasEscalated(); }
  // Replaces the locks so far with those of their whole tables.
  void EscalateToTables() { locks_.EscalateToTables(); }
  // Appends the locks. Call it after the execution, even if that has failed.
  void AppendLocks(std::vector<ShardLock>* locks);
  // If false, the rules do not cover a change, and the statement needs an exclusive lock.
  bool is_complete() const { return is_complete_; }
  // Whether different transactions could block it in turn, by holding different rows.
  bool HasSeveralRows() const;

 private:
  using Column = rpc::LockRules::Column;
  using Table = rpc::LockRules::Table;
  class RowValues;

  const Table* FindTable(TableId table_id) const;
  Status LockUniqueKeys(const Table& table, const RowChange& change, const RowValues& old_row,
                        const RowValues& new_row);
  void LockParents(const Table& table, const RowValues& old_row, const RowValues& new_row);
  void LockReferenceKeys(const Table& table, const RowValues& old_row, const RowValues& new_row);
  // Returns false if `note` is not that of a table of the rules.
  bool AwaitNotedValues(std::string_view note);
  // For the last proposed row, unless it was inserted.
  void AwaitSkippedRow();
  // Records that an existing row of the table is locked.
  void NoteLockedTable(TableId table_id);
  // For a duplicate whose value is unknown.
  void AwaitAllRemovals();

  const rpc::Request& request_;
  const ConflictPredicate is_locked_;
  rpc::LockRules rules_;
  RowLockSet locks_;
  bool is_complete_;
  uint64_t change_count_ = 0;
  std::optional<uint64_t> digest_;
  uint64_t proposed_row_count_ = 0;
  std::string proposed_row_note_;
  uint64_t parent_count_ = 0;
  std::optional<TableId> locked_table_id_;
  // The table and columns of the first LockRow(), which each further row repeats.
  std::optional<uint64_t> first_locked_key_;
  bool has_several_locked_rows_ = false;
};

}  // namespace kintsugi::storage
