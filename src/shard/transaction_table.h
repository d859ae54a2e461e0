#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/function.h"
#include "common/shard_lock.h"
#include "replication/lock_totals.h"
#include "shard/lock_table.h"
#include "shard/replication_names.h"
#include "storage/execution/row_lock_set.h"

namespace kintsugi::shard {

// A transaction on one shard's leader. Its locks guarantee that running `writes` again has the same
// effect, so the leader can undo them whenever another request needs the connection.
struct Transaction {
  // The totals after a WRITE.
  struct WriteEnd {
    size_t statement_count = 0;
    uint64_t request_bytes = 0;
    int64_t claimed_bytes = 0;
  };

  WriteEnd GetLastWriteEnd() const { return write_ends.empty() ? WriteEnd() : write_ends.back(); }
  TransactionKey key() const { return MakeTransactionKey(id); }

  rpc::TransactionId id;
  uint64_t number = 0;  // Rises with each TransactionTable::Begin().
  ConnectionId connection_id = 0;
  int32_t process_id = 0;  // See rpc::Write.
  // The statements of the WRITEs that succeeded. PREPARE moves them into the shard's state.
  StatementList writes;
  // Disk space for the log entry, from an eviction until the next write. Otherwise the connection
  // reserves it. The pool owns the budget.
  std::shared_ptr<storage::PagePool> reservation_pool;
  std::unique_ptr<storage::DiskReservation> entry_reservation;
  replication::FollowerClaimPointer follower_claim;    // Null until it enlarges the shard.
  std::shared_ptr<types::UpsertedRows> upserted_rows;  // If its last write is a batch of an upsert.
  std::shared_ptr<storage::ViolatingRows> violating_rows;  // Null until a write has reported one.
  std::vector<WriteEnd> write_ends;                        // One for each WRITE that succeeded.
  bool is_long = false;            // Undoing or repeating `writes` is too slow for the event loop.
  bool was_repeated = false;       // It was long when the shard's connection repeated `writes`.
  bool needs_undo = false;         // One of its writes has failed without undo information.
  int cold_repeat_count = 0;       // How often repeating `writes` has needed the disk.
  bool has_own_migration = false;  // The next repetition of `writes` renews their digests.
  bool is_prepared = false;        // See TransactionTable::MarkPrepared().
  bool is_marked = false;          // A Handover measures when it ends.
  bool has_ended = false;

  // The keys whose rows it may have changed or locked, unless it `covers_shard`.
  std::vector<uint64_t> key_hashes;
  bool covers_shard = false;
  bool locks_shard = false;  // Exclusively.
  bool has_exclusive_locks = false;
  bool has_row_locks = false;
  bool has_read_locks = false;        // It is serializable, and its reads have been validated.
  bool has_untracked_writes = false;  // Only kExclusive covers one of its changes.
  bool has_unlisted_tables = false;   // Only kExclusive covers a row that it has changed or locked.
  bool has_unannounced_tables = false;  // It has kExclusive for a request that names no tables.
  bool is_idle = false;                 // See rpc::TransactionReference::IDLE.
  std::vector<uint64_t> lock_tags;
  // On the tables that its statements may yet use. Only a request that needs its keys respects
  // them.
  storage::LockMap announced_locks;
  uint64_t changed_row_count = 0;                              // Without cascades.
  std::unique_ptr<replication::LockTotals::Share> lock_share;  // Null while those are few.
  int64_t last_active_time_us = 0;
  int64_t last_idle_notice_time_us = 0;  // Its coordinator was alive then.
  // The monotonic time at which one of its statements last started or ended.
  int64_t last_statement_time_us = 0;

  // The other fields are set once it is prepared.
  ShardId deciding_shard_id = 0;
  bool has_prepared_writes = false;          // Otherwise it holds only locks.
  std::shared_ptr<const void> registration;  // See SnapshotRegistry::RegisterPreparedWrite().
  uint64_t effect_digest = 0;                // Of the replay for COMMIT_PREPARED.
  // It had no decision at this TransactionTable::DrawEventNumber().
  uint64_t undecided_event_number = 0;
  // A lower bound of its decision's timestamp, and the state of GET_DECISION.
  LogicalTime min_commit_timestamp;
  bool has_asked_for_decision = false;
  bool is_awaiting_decision = false;
  bool is_known_committed = false;
};

using storage::MakeKeyLocks;

// The order in which transactions give way to each other.
bool IsYounger(const rpc::TransactionId& left, const rpc::TransactionId& right);

// Returns those of `locks` that stand for changed rows, in the modes that make a transaction with
// an older snapshot fail. kExclusive counts only if `has_untracked_writes`.
std::vector<ShardLock> SelectWriteLocks(std::vector<ShardLock> locks, bool has_untracked_writes);
// Returns kRead for those of `locks` that stand for a duplicate which a write may have found.
std::vector<ShardLock> SelectDuplicateReads(std::vector<ShardLock> locks);
// Returns kKeyShare for those of `locks` that have kDeferredReference.
std::vector<ShardLock> SelectDeferredReferences(std::vector<ShardLock> locks);

// The open and prepared transactions of a shard, and their locks. Requests run one at a time, so
// one outside a transaction needs no lock, only the absence of blockers.
class TransactionTable {
 public:
  using Map = absl::btree_map<TransactionKey, std::shared_ptr<Transaction>>;

  const Map& transactions() const { return transactions_; }
  std::shared_ptr<Transaction> Find(const rpc::TransactionId& id) const;
  std::shared_ptr<Transaction> Begin(const rpc::TransactionId& id, ConnectionId connection_id);
  void MarkPrepared(Transaction& transaction);
  size_t prepared_count() const { return prepared_count_; }
  // Sets Transaction::has_read_locks.
  void MarkReader(Transaction& transaction);
  bool has_readers() const { return reader_count_ != 0; }
  // Releases the transaction's locks.
  void End(Transaction& transaction);
  // Ends a transaction whose coordinator has not asked for that. `cause` must be a literal.
  void Abort(Transaction& transaction, std::string_view cause);
  // Explains why a transaction that has written to this shard is not in the table.
  std::string_view FindAbortCause(const rpc::TransactionId& id) const;

  std::shared_ptr<const LockTable> lock_table() const { return lock_table_; }
  // `handler` is called whenever a transaction has ended or weakened its locks.
  void set_release_handler(Function<void(const Transaction&)> handler) {
    release_handler_ = std::move(handler);
  }
  // Returns the transactions other than `requester` whose locks conflict with `locks`.
  std::vector<Transaction*> FindBlockers(const Transaction* requester,
                                         std::span<const ShardLock> locks,
                                         bool is_prepared_only = false) const;
  // Whether another transaction has any lock within `key_hashes`. No keys means the whole shard.
  bool HasKeyHolders(const Transaction* requester, std::span<const uint64_t> key_hashes) const;
  // Returns the prepared transactions that have one.
  std::vector<Transaction*> FindPreparedKeyHolders(std::span<const uint64_t> key_hashes) const;
  // These require that there are no blockers. `mode` is kAccess or kExclusive.
  void LockKeys(Transaction& transaction, std::span<const uint64_t> key_hashes, LockModes mode);
  void AddLocks(Transaction& transaction, std::span<const ShardLock> locks);
  // Replaces kExclusive by kAccess. Requires that its other locks cover its rows.
  void ShareKeys(Transaction& transaction);
  // Whether a statement of `transaction` that needs `locks` may depend on its earlier writes.
  bool OverlapsOwnWrites(const Transaction& transaction, std::span<const ShardLock> locks) const;
  // Whether `locks`, which `transaction` has, defer a lock on a row that others could still lock.
  bool HasDeferredLocks(const Transaction& transaction, std::span<const ShardLock> locks) const;
  std::vector<ShardLock> ListLocks(const Transaction& transaction) const;

  // These store the locks in a PREPARE entry, and take them from one.
  void SaveLocks(const Transaction& transaction, rpc::PreparedTransaction& prepared) const;
  void RestoreLocks(Transaction& transaction, const rpc::PreparedTransaction& prepared);

  // Returns rising numbers, which order the arrival of requests with the events of transactions.
  uint64_t DrawEventNumber() { return ++last_event_number_; }

 private:
  struct AbortRecord {
    TransactionKey key;
    int64_t start_time_us = 0;
    std::string_view cause;
  };

  // Returns whether the transaction had no lock on that tag.
  bool AddLock(Transaction& transaction, ShardLock lock);

  Map transactions_;
  std::vector<AbortRecord> recent_aborts_;
  int64_t max_discarded_start_time_us_ = INT64_MIN;  // Of the older AbortRecords.
  // Statements with SKIP LOCKED share it, and may outlive the leader.
  const std::shared_ptr<LockTable> lock_table_ = std::make_shared<LockTable>();
  Function<void(const Transaction&)> release_handler_;
  size_t prepared_count_ = 0;
  size_t reader_count_ = 0;
  uint64_t last_event_number_ = 0;
};

}  // namespace kintsugi::shard
