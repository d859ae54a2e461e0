#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "common/status.h"
#include "rpc/data.pb.h"
#include "storage/execution/execution.h"

namespace kintsugi {
class WorkingSet;
}  // namespace kintsugi

namespace kintsugi::rpc {
class LoggedStatement;
}  // namespace kintsugi::rpc

namespace kintsugi::storage {

class ChangedRowFilter;
class SqliteConnection;
class PagePool;
class StatementRun;

// A read-only statement whose rows are fetched in parts. It must not outlive its Database. Other
// statements may run between fetches, unless they change the schema or the tables that it reads.
class Cursor {
 public:
  Cursor(SqliteConnection* connection, rpc::Statement statement, const ExecuteOptions& options);
  ~Cursor();

  // Returns rows until they hold `max_bytes` or number `max_row_count`. Do not call it again after
  // a failure or a result without `has_more_rows`.
  ExecuteResult Fetch(uint64_t max_bytes, uint64_t max_row_count = UINT64_MAX);

 private:
  SqliteConnection* connection_;
  rpc::Statement statement_;
  ExecuteOptions options_;
  std::unique_ptr<StatementRun> run_;
};

// One SQLite connection with the functions of src/types and a cache of prepared statements. It may
// move between threads, but only one may use it and its cursors at a time.
//
// The table-valued functions kintsugi_rows(N), with columns c1..c64, and kintsugi_wide_rows(N),
// with c1..c1600, return reference table N if N > 0 and the statement's input number -N if N < 0.
// Rows come in `rowid` order, which is the row id or the 1-based position. The hidden column
// `is_retiring` is 0 or 1. Equality on `rowid`, or on a column with the BINARY collation, uses an
// index. Query plans do not depend on the content.
class Database {
 public:
  // Opens a private, initially empty database in autocommit mode. Its tables and sorts overflow
  // into `pool`, or stay in memory if `pool` is null.
  static Result<std::unique_ptr<Database>> OpenLocal(std::shared_ptr<PagePool> pool = nullptr);

  explicit Database(std::unique_ptr<SqliteConnection> connection);
  ~Database();

  // Runs one SQL statement to its end. Use the methods below to control transactions.
  ExecuteResult Execute(const rpc::Statement& statement, const ExecuteOptions& options = {});

  // Applies a statement of storage/execution/logged_write.h, or one that version 0.3 logged. On a
  // shard, it fails with XX001 if the effect differs from the logged one, and then keeps that
  // effect.
  ExecuteResult Replay(const rpc::LoggedStatement& logged, ExecuteOptions options = {});
  // The comparison that Replay() makes.
  Status CheckEffectDigest(uint64_t digest, uint64_t expected_digest) const;

  // Errors are reported by the first Fetch.
  std::unique_ptr<Cursor> OpenCursor(rpc::Statement statement, const ExecuteOptions& options = {});

  // Runs statements without parameters, separated by semicolons, all or none of them, uncached.
  ExecuteResult ExecuteScript(std::string_view sql, const ExecuteOptions& options = {});

  // Savepoints form a stack, and these act on its top. Any error is a storage fault, except
  // that PushSavepoint may fail with kNotCachedCode in a NonBlockingScope.
  Status PushSavepoint();
  // Undoes the changes since the savepoint, and pops it.
  Status RollBackSavepoint();
  // Keeps the changes since the savepoint, and pops it.
  Status ReleaseSavepoint();

  // Adds each later change of a shard's rows to `filter`, unless that is null.
  void SetChangedRowFilter(const std::shared_ptr<ChangedRowFilter>& filter);

  // The memory of the parsed schema.
  int64_t MeasureSchemaBytes();
  // Keeps only the part of the schema that the read-only `query` needs. No other statement may run
  // afterwards. Any error is a storage fault.
  Status RestrictSchema(std::string_view query);

  // Adds the memory that most statements use.
  void AddToWorkingSet(WorkingSet& set);

  SqliteConnection& connection() { return *connection_; }

  // Whether any result has had `is_transaction_rolled_back`.
  bool has_lost_transaction() const { return has_lost_transaction_; }

 private:
  std::unique_ptr<SqliteConnection> connection_;
  bool has_lost_transaction_ = false;
};

}  // namespace kintsugi::storage
