#pragma once

#include <atomic>
#include <cstdint>
#include <limits>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/status.h"
#include "rpc/data.pb.h"
#include "storage/reference/reference_snapshot.h"
#include "types/context.h"

namespace kintsugi::types {
class UpsertedRows;
}  // namespace kintsugi::types

namespace kintsugi::storage {

class LockCollector;
class ViolatingRows;
struct LoggedWrite;

using ReferenceRows = google::protobuf::RepeatedPtrField<rpc::ReferenceRow>;

// From this input size on, disabling triggers saves more than preparing all statements again costs.
inline constexpr uint64_t kMinLargeInputRowCount = 500;

// An input that is too large for memory, in parts of a few hundred KiB.
class InputBatches {
 public:
  virtual ~InputBatches() = default;
  virtual size_t GetBatchCount() const = 0;
  // May block.
  virtual Result<rpc::RowSet> ReadBatch(size_t index) const = 0;
  virtual uint32_t GetColumnCount() const = 0;
};

// Everything that the options point to must outlive the call or the cursor.
struct ExecuteOptions {
  // The reference tables. If both are null they are empty.
  const ReferenceSnapshot* reference_snapshot = nullptr;
  // If set, a row that was found by a key `is_retiring` unless this version has it with that key
  // and not retiring. Foreign keys are thus checked against both versions.
  const ReferenceSnapshot* latest_reference_snapshot = nullptr;
  // Replaces the snapshot with ExecuteResult::reference_rows of an earlier execution on equal data.
  const ReferenceRows* recorded_reference_rows = nullptr;
  // Fills in ExecuteResult::reference_rows.
  bool records_reference_rows = false;
  // Prepares the result for TakeLoggedWrite.
  bool is_logged = false;
  // Reports violations of deferred constraints in ExecuteResult::deferred_checks.
  bool defers_constraints = false;
  // If not null, it gets the rows that the statement changes or locks.
  LockCollector* lock_collector = nullptr;
  // Set by Database::Replay. The write has succeeded before, so no limit may fail it.
  bool is_replay = false;
  // The counter of kintsugi_next_row_id(). If it is null, SQLite chooses row ids.
  std::atomic<int64_t>* last_row_id = nullptr;

  // A non-null element replaces the statement's input of the same index.
  std::span<const InputBatches* const> batched_inputs;

  // Fails with 25006, before it starts, a statement that could write.
  bool is_read_only = false;
  // See WorkMeter. Zero means no limit. A cursor gets it for each Fetch.
  uint64_t work_budget = 0;
  // Limit on the size of ExecuteResult::rows. Ignored by cursors.
  uint64_t max_result_bytes = std::numeric_limits<uint64_t>::max();
  // Stops the statement with kPageNotInMemory instead of waiting for the disk.
  bool avoids_disk_reads = false;
  // Keeps no copies of the pages that a write changes, so neither it nor an enclosing savepoint
  // can be undone. After a failure, which may then be reported as a storage fault whatever its
  // cause, the caller must close the connection.
  bool skips_undo = false;
  // Requires ExecuteResult::may_skip_triggers from an earlier execution on equal data.
  bool may_skip_triggers = false;
  // DiskBudget::GetAvailableBytes of the worker that will replay the write.
  int64_t follower_available_disk_bytes = std::numeric_limits<int64_t>::max();
  // What the transaction's earlier writes will add to the log.
  int64_t earlier_logged_bytes = 0;
  // If not null, the write is the batch `write_index` of that upsert.
  std::shared_ptr<types::UpsertedRows> upserted_rows;
  uint64_t write_index = 0;
  // If not null, it adds to rpc::UnvalidatedKey::updated_row_hashes.
  std::shared_ptr<const ViolatingRows> violating_rows;
  // May be set from any thread.
  const std::atomic<bool>* is_cancelled = nullptr;

  // Mixed into the random seed. Pass the shard id, so that shards generate different UUIDs.
  uint64_t random_salt = 0;
  types::HostFunctions* host_functions = nullptr;
};

enum class ExecuteOutcome : uint8_t {
  kOk,
  // The statement failed on this data, as it would on any placement. A unique violation is 23505
  // with SQLite's message in Error::detail. A second line there has the last arguments of
  // kintsugi_note_key(), if any, as hexadecimal row codec.
  kUserError,
  kBudgetExceeded,  // kWorkBudgetExceededCode.
  kResultTooLarge,  // 54000: max_result_bytes.
  kCancelled,       // 57014.
  // 55000: avoids_disk_reads. Repeat the statement after ShardFile::PrefetchPages.
  kPageNotInMemory,
  // An I/O error (58030), a full disk (53100), a bad checksum (XX001) or memory exhaustion (53200).
  // A ShardFile's connection must not be used again until ShardFile::Close.
  kStorageFault,
};

struct ExecuteResult {
  bool ok() const { return outcome == ExecuteOutcome::kOk; }

  // With any other outcome than kOk, `status` holds the error and the statement changed nothing.
  ExecuteOutcome outcome = ExecuteOutcome::kOk;
  Status status;
  // The failure also undid everything since the last commit, savepoints included. This happens when
  // a write is cancelled, meets a storage fault, or runs far beyond its budget without calling a
  // function. It also happens when a read or write is refused memory.
  bool is_transaction_rolled_back = false;
  // With kPageNotInMemory.
  uint32_t missing_page_number = 0;
  // The open transaction has created pending triggers. Until it commits, SQLite parses the schema
  // and every statement again after each failed write. Only the first such failure reports it.
  bool has_reset_schema = false;

  std::string rows;  // Row codec.
  uint32_t column_count = 0;
  uint64_t row_count = 0;
  // Cursors only: another Fetch may return more rows.
  bool has_more_rows = false;

  // Rows that the statement itself inserted, updated or deleted; those of triggers do not count.
  uint64_t changed_row_count = 0;
  // Covers the old and new values of all changed rows, those of triggers too, but not their order.
  // Zero if no row changed.
  uint64_t effect_digest = 0;
  bool has_locked_rows = false;  // By FOR UPDATE and the like, or by ON CONFLICT DO UPDATE.
  // What a write has enlarged the shard by, unless it is a DELETE.
  int64_t added_page_bytes = 0;
  // Its triggers only checked rows, so the statement has the same effect without them.
  bool may_skip_triggers = false;
  // Ordered by table and row id.
  ReferenceRows reference_rows;
  // With is_logged: the resolved statements, or null if there are none.
  std::shared_ptr<LoggedWrite> resolved_write;
  // The row id before the first one that the statement allocated, or zero.
  int64_t previous_row_id = 0;
  std::vector<rpc::DeferredCheck> deferred_checks;
  std::vector<rpc::KeyEvent> key_events;  // Without duplicates.
  std::string captured_rows;              // See rpc::CapturedTable.
};

}  // namespace kintsugi::storage
