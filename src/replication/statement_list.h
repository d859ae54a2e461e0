#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "common/status.h"
#include "rpc/peer.pb.h"
#include "storage/execution/logged_write.h"

namespace kintsugi::replication {

using storage::LoggedStatements;
using storage::PooledStatements;

// Returns the statements of a PREPARE entry's transaction, or else those of the entry itself.
LoggedStatements& GetStatements(rpc::LogEntry& entry);

// The statements of a transaction: a short head of messages, and then a tail in the page pool, so
// that a bulk load stays within the worker's cache. Every error is a failure of the pool's spill
// file. Const methods may run concurrently.
class StatementList {
 public:
  StatementList() = default;
  explicit StatementList(LoggedStatements head);
  explicit StatementList(storage::LoggedWrite write);
  static Result<StatementList> FromTail(PooledStatements tail);

  size_t size() const { return head_.size() + (tail_ ? tail_->extents.size() : 0); }
  // Whether the statements take too long for an event loop. Removals need not change that.
  bool is_long() const;
  // Whether they are long for their size or work, and not only for their number.
  bool is_large() const { return has_long_statement_ || tail_ != nullptr; }

  Status Add(rpc::LoggedStatement statement, const std::shared_ptr<storage::PagePool>& pool);
  Status AddWrite(storage::LoggedWrite write, const std::shared_ptr<storage::PagePool>& pool);
  // Keeps the first `statement_count` statements.
  Status Truncate(size_t statement_count);
  // Returns the first `count` statements. The copy shares the tail's pages.
  StatementList CopyPrefix(size_t count) const;
  // Stops at the first error.
  Status VisitAll(absl::FunctionRef<Status(const rpc::LoggedStatement&)> visit) const {
    return VisitRange(0, size(), visit);
  }
  // The same for the statements in [`begin_index`, `end_index`), as far as they exist.
  Status VisitRange(size_t begin_index, size_t end_index,
                    absl::FunctionRef<Status(const rpc::LoggedStatement&)> visit) const;

  // Lends the head to a log entry, or takes it back.
  void SwapHead(LoggedStatements& statements) { head_.Swap(&statements); }
  // Null if all statements are in the head.
  const PooledStatements* tail() const { return tail_.get(); }

 private:
  LoggedStatements head_;
  uint64_t added_bytes_ = 0;
  std::unique_ptr<PooledStatements> tail_;
  bool has_long_statement_ = false;
};

}  // namespace kintsugi::replication
