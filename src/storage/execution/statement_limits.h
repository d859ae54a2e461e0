#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "common/memory_account.h"
#include "storage/execution/execution.h"
#include "storage/pages/disk_budget.h"

namespace kintsugi::storage {

class SqliteConnection;

// Makes SQLite's allocations fail past the current statement's limit. Call it before SQLite starts.
void InstallLimitedAllocator();

// The limits on the memory, temporary files and disk growth of one execution. They apply to a
// client's statement, which has a context, and neither to a replay nor to the node's own
// statements. The first failure is final, and is the statement's error whatever SQLite reports.
class StatementLimits {
 public:
  // Lifts the calling thread's limits, for work whose failure would be a storage fault.
  class Suspension {
   public:
    Suspension();
    Suspension(const Suspension&) = delete;
    Suspension& operator=(const Suspension&) = delete;
    ~Suspension();

   private:
    StatementLimits* const limits_;
  };

  // The arguments must outlive the object.
  StatementLimits(SqliteConnection& connection, const rpc::Statement& statement,
                  const ExecuteOptions& options);

  // The limits that apply to the calling thread, or null.
  static StatementLimits* GetCurrent();

  // Applies the limits to the calling thread, unless they already do.
  void Attach();
  // `rows` passes to the caller, and no longer counts.
  void Detach(const std::string& rows);
  // While SQLite compiles, even its small allocations may fail. Later, a rollback needs them.
  void set_is_compiling(bool is_compiling) { is_compiling_ = is_compiling; }
  bool is_enforced() const { return is_enforced_; }
  bool is_compiling() const { return is_compiling_; }
  // The size of the resolved changes so far, which will be logged.
  void set_resolved_bytes(uint64_t size_bytes) {
    resolved_bytes_ = static_cast<int64_t>(size_bytes);
  }

  // These return false past a limit.
  bool BeginWrite();
  bool CheckCompilation();
  bool CheckProgress();
  bool CheckDiskProgress();
  bool CheckCompletion();
  // Makes room in `rows` for a value of `size_bytes`.
  bool ReserveResult(std::string& rows, size_t size_bytes) {
    return rows.size() + size_bytes < kMinCheckedResultBytes ||
           ReserveLargeResult(rows, size_bytes);
  }

  const std::shared_ptr<TemporarySpaceAccount>& GetTemporarySpace();
  void Fail(const Status& status);

  // As of the last check. Rebalancing a tree may take a new page, which does not count for a
  // DELETE.
  int64_t GetAddedBytes() const;
  const Status& failure() const { return failure_.ok() ? memory_.failure() : failure_; }
  // Requires a failure. A statement with a work budget exceeds that long before its memory limit.
  ExecuteOutcome GetFailureOutcome() const;

 private:
  static constexpr size_t kMinCheckedResultBytes = 1 << 20;

  bool ReserveLargeResult(std::string& rows, size_t size_bytes);
  bool CheckDisk(bool is_complete);

  SqliteConnection& connection_;
  const rpc::Statement& statement_;
  const ExecuteOptions& options_;
  const bool is_enforced_;
  bool is_compiling_ = false;
  bool is_writing_ = false;
  int64_t initial_added_bytes_ = 0;
  int64_t initial_changed_bytes_ = 0;
  int64_t logged_request_bytes_ = 0;
  int64_t resolved_bytes_ = 0;
  MemoryAccount memory_;
  std::shared_ptr<TemporarySpaceAccount> temporary_space_;
  Status failure_;
};

}  // namespace kintsugi::storage
