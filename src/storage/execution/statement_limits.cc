#include "storage/execution/statement_limits.h"

#include <malloc.h>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "common/work_meter.h"
#include "storage/execution/replay_memory.h"
#include "storage/execution/sqlite_connection.h"

namespace kintsugi::storage {
namespace {

// Filling more memory would hold an event loop for milliseconds.
constexpr int64_t kMaxBudgetedMemoryBytes = 8 << 20;
// Undoing a statement allocates only smaller blocks, and must not fail.
const ShrinkableLimit<int> kMinRefusedAllocationBytes("limits.min_refused_allocation_bytes",
                                                      32 << 10, 1 << 10);
// A row's text form must fit in a message of PostgreSQL's protocol, and the row in one of ours.
constexpr size_t kMaxRowBytes = 512 << 20;
constexpr size_t kMaxValueHeaderBytes = 16;
// A smaller write is judged only at its end, because an interrupt undoes the whole SQLite
// transaction. It succeeds unless it enlarges the shard, or the log is filling the disk.
constexpr int64_t kMaxSmallWriteBytes = 1 << 20;
// The batches of a split input are smaller, and count as requests in transit.
constexpr int64_t kMinChargedInputBytes = 2 << 20;

constinit thread_local StatementLimits* current_limits = nullptr;
constinit sqlite3_mem_methods system_allocator{};

bool MayRefuseAllocation(int size_bytes) {
  return current_limits != nullptr &&
         (size_bytes >= kMinRefusedAllocationBytes || current_limits->is_compiling());
}

bool AdmitAllocation(int size_bytes, void* old_block) {
  // SQLite 3.40 calls no progress handler while it compiles.
  if (current_limits->is_compiling() && !current_limits->CheckCompilation()) return false;
  const int old_size_bytes = old_block == nullptr ? 0 : system_allocator.xSize(old_block);
  return AdmitMemory(std::max(size_bytes - old_size_bytes, 0)).ok();
}

// `old_block` may be null.
void* Allocate(void* old_block, int size_bytes) {
  if (static_cast<size_t>(size_bytes) >= ReplayMemory::kMinLargeBlockBytes &&
      !ReplayMemory::AdmitBlock(size_bytes).ok())
    return nullptr;
  const bool may_refuse = MayRefuseAllocation(size_bytes);
  if (may_refuse && !AdmitAllocation(size_bytes, old_block)) return nullptr;
  void* block = old_block == nullptr ? system_allocator.xMalloc(size_bytes)
                                     : system_allocator.xRealloc(old_block, size_bytes);
  if (block == nullptr && may_refuse) std::ignore = ReportFailedAllocation(size_bytes);
  return block;
}

}  // namespace

void InstallLimitedAllocator() {
  if (sqlite3_config(SQLITE_CONFIG_GETMALLOC, &system_allocator) != SQLITE_OK) return;
  sqlite3_mem_methods allocator = system_allocator;
  allocator.xMalloc = [](int size_bytes) { return Allocate(nullptr, size_bytes); };
  allocator.xRealloc = Allocate;
  sqlite3_config(SQLITE_CONFIG_MALLOC, &allocator);
}

StatementLimits::Suspension::Suspension() : limits_(std::exchange(current_limits, nullptr)) {}

StatementLimits::Suspension::~Suspension() { current_limits = limits_; }

StatementLimits::StatementLimits(SqliteConnection& connection, const rpc::Statement& statement,
                                 const ExecuteOptions& options)
    : connection_(connection),
      statement_(statement),
      options_(options),
      is_enforced_(statement.has_context() && !options.is_replay),
      memory_(options.work_budget != 0 ? kMaxBudgetedMemoryBytes : INT64_MAX) {}

StatementLimits* StatementLimits::GetCurrent() { return current_limits; }

void StatementLimits::Attach() {
  if (!is_enforced_ || current_limits == this) return;
  KINTSUGI_CHECK(current_limits == nullptr);
  current_limits = this;
  memory_.Attach();
}

void StatementLimits::Detach(const std::string& rows) {
  if (is_writing_) connection_.uncommitted_pages().Update();
  if (current_limits != this) return;
  if (rows.capacity() > std::string().capacity()) {
    MemoryAccount::Exempt(static_cast<int64_t>(malloc_usable_size(const_cast<char*>(rows.data()))));
  }
  memory_.Detach();
  current_limits = nullptr;
}

bool StatementLimits::BeginWrite() {
  UncommittedPages& pages = connection_.uncommitted_pages();
  pages.BeginWrite(/*is_new=*/is_enforced_);
  is_writing_ = true;
  initial_added_bytes_ = pages.added_bytes();
  initial_changed_bytes_ = pages.changed_bytes();
  if (current_limits != this) return true;
  // The input rows are in the request, and are copied for the log.
  int64_t input_bytes = 0;
  for (const rpc::RowSet& input : statement_.inputs()) input_bytes += std::ssize(input.rows());
  if (statement_.is_replay_safe()) {
    logged_request_bytes_ =
        input_bytes + std::ssize(statement_.parameters()) + std::ssize(statement_.sql());
  }
  if (input_bytes < kMinChargedInputBytes) return true;
  MemoryAccount::Exempt(-2 * input_bytes);
  return memory_.Admit();
}

// A refused allocation may roll back the shard's transaction, which only a cancellation is worth.
bool StatementLimits::CheckCompilation() {
  if (options_.work_budget != 0) return true;
  const Status status = AdmitWork(0);
  if (!status.ok() && failure().ok()) failure_ = status;
  return status.ok();
}

bool StatementLimits::CheckProgress() {
  return current_limits != this ||
         (failure_.ok() && memory_.Admit() && CheckDisk(/*is_complete=*/false));
}

bool StatementLimits::CheckDiskProgress() {
  return current_limits != this || CheckDisk(/*is_complete=*/false);
}

bool StatementLimits::CheckCompletion() {
  return !is_enforced_ || (failure().ok() && CheckDisk(/*is_complete=*/true));
}

bool StatementLimits::ReserveLargeResult(std::string& rows, size_t size_bytes) {
  if (current_limits != this) return true;
  const size_t needed_bytes = rows.size() + size_bytes + kMaxValueHeaderBytes;
  if (needed_bytes > kMaxRowBytes) {
    Fail(MakeError(sqlstate::kProgramLimitExceeded, "a result row exceeds the limit of {} bytes",
                   kMaxRowBytes));
    return false;
  }
  if (needed_bytes <= rows.capacity()) return true;
  const size_t capacity = std::max(needed_bytes, 2 * rows.capacity());
  return memory_.Admit(capacity - rows.capacity()) && ReserveCapacity(rows, capacity).ok();
}

int64_t StatementLimits::GetAddedBytes() const {
  const int64_t added_bytes = connection_.uncommitted_pages().added_bytes() - initial_added_bytes_;
  return added_bytes > 0 && !statement_.sql().starts_with("DELETE") ? added_bytes : 0;
}

bool StatementLimits::CheckDisk(bool is_complete) {
  if (!is_writing_) return true;
  UncommittedPages& pages = connection_.uncommitted_pages();
  // This exceeds the changed pages if the transaction overwrites its rows or reuses free pages.
  const int64_t entry_bytes =
      options_.is_logged ? options_.earlier_logged_bytes + logged_request_bytes_ + resolved_bytes_
                         : 0;
  const bool has_large_entry = entry_bytes > kMaxSmallWriteBytes;
  // Besides the log, a prepared transaction's table holds the entry.
  const int64_t entry_copy_count = options_.defers_constraints ? 2 : 1;
  pages.Update();
  if (has_large_entry) pages.ReserveAtLeast(entry_copy_count * entry_bytes);
  const int64_t added_bytes = pages.added_bytes() - initial_added_bytes_;
  const int64_t changed_bytes = pages.changed_bytes() - initial_changed_bytes_;
  const bool enlarges_shard = GetAddedBytes() > 0;
  const bool is_small = added_bytes + changed_bytes <= kMaxSmallWriteBytes;
  const DiskBudget& budget = connection_.vfs().pool()->disk_budget();
  const Status log_status =
      is_complete ? budget.CheckLogSpace(options_.follower_available_disk_bytes) : Status();
  if (!log_status.ok()) {
    Fail(log_status);
    return false;
  }
  if (is_small && !(is_complete && (enlarges_shard || has_large_entry))) return true;
  // The follower will hold the new rows in its log and in its file. It assembles a large entry in
  // its spill file.
  const int64_t follower_entry_bytes =
      std::max(pages.added_bytes(), has_large_entry ? (entry_copy_count + 1) * entry_bytes : 0);
  const int64_t follower_bytes = options_.follower_available_disk_bytes - follower_entry_bytes -
                                 pages.added_bytes() - pages.changed_bytes();
  const Status status =
      budget.CheckWrite(std::min(budget.GetAvailableBytes(), follower_bytes), enlarges_shard);
  if (!status.ok()) Fail(status);
  return status.ok();
}

const std::shared_ptr<TemporarySpaceAccount>& StatementLimits::GetTemporarySpace() {
  if (!temporary_space_) {
    temporary_space_ =
        std::make_shared<TemporarySpaceAccount>(connection_.vfs().pool()->disk_budget());
  }
  return temporary_space_;
}

void StatementLimits::Fail(const Status& status) {
  KINTSUGI_PROBE("storage.limit_exceeded");
  if (failure().ok()) failure_ = status;
}

ExecuteOutcome StatementLimits::GetFailureOutcome() const {
  if (failure_.HasCode(sqlstate::kQueryCanceled)) return ExecuteOutcome::kCancelled;
  return failure_.ok() && options_.work_budget != 0 ? ExecuteOutcome::kBudgetExceeded
                                                    : ExecuteOutcome::kUserError;
}

}  // namespace kintsugi::storage
