#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "rpc/schema.pb.h"
#include "storage/execution/changed_row_filter.h"
#include "storage/execution/database.h"
#include "storage/shard_snapshot.h"

namespace kintsugi::storage {

// Computes the steps that give a hidden index the entries of the rows that are older than it. It
// sorts them on a snapshot, so that each placement writes each page of the index once. A row that
// has changed since then is read again from the live table.
//
// One thread may use it at a time, and the methods that return a Status or a Result block.
class IndexBackfill {
 public:
  // `database` is the shard's writable connection, and has the hidden index.
  static Result<std::unique_ptr<IndexBackfill>> Create(Database& database,
                                                       const rpc::HiddenIndex& index);

  // Returns the filter that must get every change of the shard that `snapshot` lacks.
  std::shared_ptr<ChangedRowFilter> Start(std::shared_ptr<const ShardSnapshot> snapshot);

  // Whether FetchEntries must precede the next MakeStep.
  bool needs_entries() const { return snapshot_ != nullptr && remaining_entries_.empty(); }
  // Reads the next sorted entries from the snapshot. The first call scans and sorts the table.
  // `is_cancelled` must be the same in each call, and may be set from any thread.
  ExecuteResult FetchEntries(const std::atomic<bool>& is_cancelled);
  // Returns an ADD_INDEX_ENTRIES step of a few milliseconds, which must be applied to `database`
  // before any other change.
  Result<rpc::SchemaStep> MakeStep(Database& database);

  bool is_finished() const {
    return snapshot_ == nullptr && remaining_entries_.empty() && !next_local_row_id_ &&
           !posting_range_start_;
  }
  uint64_t entry_count() const { return entry_count_; }

 private:
  Status ReadLayout(Database& database, const rpc::HiddenIndex& index);
  Status AddSortedEntries(Database& database, rpc::SchemaStep& step);
  Status AddLocalRowRange(Database& database, rpc::SchemaStep& step);
  Status AddPostingRange(Database& database, rpc::SchemaStep& step);

  std::string index_name_;
  std::string table_name_;
  std::string select_sql_;  // Selects the entries, and ends in a WHERE clause.
  std::string sort_sql_;
  std::string lookup_sql_;  // Selects one row's entry, by the values at key_value_indexes_.
  size_t column_count_ = 0;
  // The positions in an entry of the values that RowImage::HashIdentity hashes.
  std::vector<size_t> key_value_indexes_;
  // Placements may differ in the row ids that SQLite chose, so each selects the entries of those
  // rows by itself. This is the start of the next such range.
  std::optional<int64_t> next_local_row_id_;

  // An inverted index needs no snapshot: each placement computes the postings of a range of rows.
  // This is the condition for the rows after the last range.
  std::optional<std::string> posting_range_start_;
  std::string row_key_sql_;
  std::string posting_call_sql_;

  std::shared_ptr<ChangedRowFilter> changed_rows_;
  std::shared_ptr<const ShardSnapshot> snapshot_;  // Null once all entries are fetched.
  std::unique_ptr<Database> reader_;
  std::unique_ptr<Cursor> cursor_;
  std::string entries_;
  std::string_view remaining_entries_;
  uint64_t entry_count_ = 0;
};

}  // namespace kintsugi::storage
