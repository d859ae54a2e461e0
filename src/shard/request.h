#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "replication/host.h"
#include "replication/snapshot_registry.h"
#include "shard/transaction_table.h"
#include "storage/execution/lock_collector.h"

namespace kintsugi::shard {

struct LockReservation;

// A request's wait for one lock, which is enough to keep it from running.
struct LockWait {
  ShardLock lock;
  int64_t deadline_us = INT64_MAX;  // Of its lock timeout.
  int64_t weight = 1;               // The cost of checking it again, in units of about 3 us.
};

// A client's request from its arrival to its response.
struct PendingRequest {
  std::span<const uint64_t> key_hashes() const {
    return {request.key_hashes().data(), static_cast<size_t>(request.key_hashes_size())};
  }

  // See rpc::Write::lock_rules_version.
  bool LocksRows() const {
    return request.write().lock_rules_version() != 0 || request.write().locks_deferred_references();
  }
  // For a request whose rules have turned out to be incomplete.
  void RequireExclusiveLocks() {
    request.mutable_write()->clear_lock_rules_version();
    request.mutable_write()->clear_lock_rules();
    request.mutable_write()->clear_table_use();
    if (request.write().has_row_key()) request.clear_key_hashes();
    locks.clear();
  }
  // Whether ListTableLocks() covers all that it uses.
  bool NamesItsTables() const {
    const rpc::Write& write = request.write();
    return write.has_table_use() &&
           write.table_use().schema_version() == request.schema_version() &&
           (!write.lock_rules().empty() || request.statement().sql().empty() ||
            (request.has_transaction() &&
             request.statement().transaction_state().written_table_id() == 0));
  }
  // Returns locks on all rows that it may change, lock or reference, and with `includes_scans`
  // read.
  std::vector<ShardLock> ListTableLocks(bool includes_scans = false) const {
    std::vector<ShardLock> table_locks;
    storage::LockCollector collector(request, /*max_value_count=*/0);
    collector.LockTables();
    if (includes_scans) collector.LockScannedTables();
    collector.AppendLocks(&table_locks);
    return table_locks;
  }
  LockModes GetKeyLockMode() const {
    return LocksRows() ? lock_mode::kAccess : lock_mode::kExclusive;
  }
  // The keys on whose rows its outcome may depend.
  std::span<const uint64_t> GetReadKeys() const {
    return request.write().has_row_key() ? std::span<const uint64_t>() : key_hashes();
  }
  // Those of its keys, and the row locks that its last execution needed.
  std::span<const ShardLock> GetLocks() {
    if (locks.empty()) locks = MakeKeyLocks(key_hashes(), GetKeyLockMode());
    return locks;
  }

  bool IsPlainRead() const { return request.has_read() && !request.has_transaction(); }

  bool IsExactlyOnce() const {
    return request.has_commit() || (request.has_write() && !request.has_transaction());
  }
  // With `origin`, it identifies a request across its attempts.
  uint64_t GetFirstSequence() const {
    return request.first_sequence() != 0 ? request.first_sequence() : request.sequence();
  }

  // The same for all requests of one client statement, for EventLoop::RunLongJob().
  uint64_t GetJobGroupId() const {
    constexpr int kOriginShift = 44;
    return uint64_t{origin} << kOriginShift ^
           request.statement().context().statement_timestamp_us();
  }
  // A fence is a WRITE that does nothing but wait for the transactions that are open.
  bool IsFence() const {
    return !request.has_transaction() && request.key_hashes().empty() &&
           request.statement().sql().empty();
  }

  // See rpc::STALE_REFERENCES.
  bool HasStaleReferences(const replication::ClusterView& cluster) const {
    return request.sender_reference_version() < cluster.reference_schema_version &&
           (request.names_reference_tables() ||
            (request.has_write() && !request.statement().sql().empty()));
  }

  bool HasStaleFencingToken(replication::Host& host) const {
    return host.fencing_tokens().IsStale(origin, request.fencing_token());
  }

  // Starts the request's wait for other transactions if it is new, and returns its duration.
  int64_t MeasureWaitUs(int64_t now_us) {
    if (blocked_since_us == 0) blocked_since_us = now_us;
    return now_us - blocked_since_us;
  }
  void EndWait() {
    lock_wait.reset();
    reservation = nullptr;
    shard_wait = nullptr;
  }
  // Whether it is time for an rpc::BlockerReport.
  bool IsReportDue(int64_t now_us) const {
    constexpr int64_t kReportIntervalUs = 100'000;
    return now_us - std::max(blocked_since_us, last_report_time_us) >= kReportIntervalUs;
  }

  // Advances the statement's clock_timestamp() by the part of its wait that is not yet counted.
  // Requires that it has waited.
  void AdvanceClock(int64_t now_us) {
    if (!request.statement().has_context()) return;
    rpc::StatementContext& context = *request.mutable_statement()->mutable_context();
    const int64_t waited_us = now_us - blocked_since_us;
    context.set_clock_offset_us(context.clock_offset_us() + waited_us - counted_wait_us);
    counted_wait_us = waited_us;
  }

  bool HasLargeInput() const {
    constexpr uint64_t kMaxShortInputRowCount = 256;
    uint64_t row_count = 0;
    for (const rpc::RowSet& input : request.statement().inputs()) row_count += input.row_count();
    return row_count > kMaxShortInputRowCount;
  }

  replication::SnapshotRegistry::Key GetSnapshotKey() const {
    return {origin, request.snapshot().id()};
  }
  LogicalTime GetSnapshotTimestamp() const {
    return LogicalTime::FromMessage(request.snapshot().timestamp());
  }
  const std::shared_ptr<const storage::ReferenceSnapshot>& GetReferences(
      const replication::ClusterView& cluster) const {
    return references ? references : cluster.references;
  }

  rpc::Request request;
  ConnectionId connection_id = 0;  // Zero if nobody receives the answer.
  uint32_t origin = 0;
  uint64_t sequence_floor = 0;
  LogicalTime sender_clock;
  uint64_t queue_number = 0;  // Its position in the order of arrival. Unique, and never zero.
  uint64_t arrival_event_number = 0;  // See TransactionTable::DrawEventNumber().
  // Those of its snapshot. Null means the latest.
  std::shared_ptr<const storage::ReferenceSnapshot> references;

  std::vector<ShardLock> locks;  // See GetLocks().
  bool locks_several_rows = false;
  bool escalates_locks = false;       // See LockTotals::MustEscalate().
  bool postpones_escalation = false;  // Its escalated locks have met another transaction.
  bool is_waiting_for_locks = false;
  std::unique_ptr<storage::LockCollector> lock_collector;  // Of the current execution, or null.
  bool has_collected_locks = false;  // `locks` cover the rows that its last execution has changed.
  bool takes_collected_locks = false;  // Otherwise it collects them only for the ShardHistory.
  bool omits_own_writes = false;  // The current execution runs without its transaction's writes.
  bool needs_own_writes = false;  // Such an execution has touched their rows.
  // See rpc::Write::compares_outcomes, and LockCollector::HashOutcome().
  bool needs_snapshot_outcome = false;
  std::optional<uint64_t> snapshot_outcome;

  bool is_long = false;          // It exceeded the event loop's work budget.
  bool needs_migration = false;  // It may not run on an older schema.
  bool is_waiting_for_page = false;
  int page_wait_count = 0;
  std::atomic<bool> is_cancelled = false;
  bool has_lock_timed_out = false;  // The cause of `is_cancelled`, if set.
  int64_t blocked_since_us = 0;     // When it first waited for a lock, or zero.
  int64_t counted_wait_us = 0;      // See AdvanceClock().
  int64_t last_report_time_us = 0;  // Of its blockers.
  int64_t last_probe_time_us = 0;
  TransactionKey last_probe_initiator;
  // For a fence: the transactions that were open when it first ran. For a request for several keys
  // or the shard: its blockers at `round_start_us`.
  std::optional<std::vector<std::shared_ptr<Transaction>>> earlier_transactions;
  // These three describe the wait of its last attempt, and end with the next one. See LockWaits.
  std::optional<LockWait> lock_wait;
  std::shared_ptr<LockReservation> reservation;
  std::shared_ptr<const void> shard_wait;
  int64_t round_start_us = 0;
  int64_t reservation_end_us = 0;
  bool is_awaited = false;  // A probe has shown that another request waits for its transaction.
};

// Shared with the background job that runs it.
using RequestPointer = std::shared_ptr<PendingRequest>;

// The result of one attempt to run a request.
enum class Step {
  kDone,     // Answered, or handed to a background job.
  kBlocked,  // Waits for locks or metadata, and later requests pass it.
  kStalled,  // Waits for the connection or the log, and so do later requests.
};

}  // namespace kintsugi::shard
