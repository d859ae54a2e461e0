#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "common/ids.h"
#include "common/status.h"
#include "replication/statement_list.h"
#include "rpc/logical_time.h"
#include "rpc/peer.pb.h"
#include "storage/execution/database.h"

namespace kintsugi::replication {

// (origin, sequence) of a TransactionId.
using TransactionKey = std::pair<uint32_t, uint64_t>;

inline TransactionKey MakeTransactionKey(const rpc::TransactionId& id) {
  return {id.origin(), id.sequence()};
}

using EpochHistory = google::protobuf::RepeatedPtrField<rpc::EpochRange>;

// What a client is told about a write that succeeded.
struct WriteResult {
  std::string rows;
  uint64_t row_count = 0;
  uint64_t changed_row_count = 0;
  bool has_lost_rows = false;  // `rows` exceeded the limit for one result, or for all.
};

// Makes `result` part of a WRITE entry, so that every placement stores the same.
void AttachResult(const WriteResult& result, rpc::LogEntry& entry);

struct PreparedTransaction {
  rpc::PreparedTransaction header;  // Without statements.
  StatementList statements;
};

// The replicated state of a shard besides its tables. It is a function of the applied entries, and
// is committed in the same SQLite transaction as they are.
class ShardState {
 public:
  // An empty `bytes` is the state of a new shard. Call ReadPreparedTables before any replay.
  static Result<ShardState> Parse(std::string_view bytes);
  // Reads the statements that the record left out, from the commit that holds the record.
  Status ReadPreparedTables(storage::Database& database,
                            const std::shared_ptr<storage::PagePool>& pool);
  // Updates the tables of replication/prepared_tables.h, for the commit that follows.
  Status WritePreparedTables(storage::Database& database);
  // Whether WritePreparedTables has anything to do.
  bool HasPendingTableChanges() const;
  // Requires !has_fragments().
  Result<std::string> Serialize() const;

  // Records that the entry at `lsn` is applied, after its statements have run with `result`.
  // The statements of a PREPARE entry are in `statements` instead.
  void Record(Lsn lsn, rpc::LogEntry entry, WriteResult result, StatementList statements = {});
  // Records a FRAGMENT entry. Returns the whole serialized entry after the last piece, and the
  // caller then records that entry at the same `lsn`. Returns null after the other pieces.
  Result<std::unique_ptr<storage::PooledBuffer>> RecordFragment(
      Lsn lsn, const rpc::LogEntry& entry, const std::shared_ptr<storage::PagePool>& pool);
  bool has_fragments() const { return fragments_ != nullptr; }
  // Keeps only the LSN, the schema version and the row id counter. It aborts the prepared
  // transactions, and makes all entries count as those of epoch 1.
  void ResetForNewCluster();

  Lsn applied_lsn() const { return applied_lsn_; }
  Epoch applied_epoch() const { return epochs_.empty() ? Epoch() : epochs_.back().epoch; }
  // Returns the epoch of an applied entry, unless it is too old to be remembered.
  std::optional<Epoch> GetEpochAt(Lsn lsn) const;
  // Returns the remembered epochs, newest first.
  EpochHistory GetHistory() const;
  uint64_t schema_version() const { return schema_version_; }
  // The highest timestamp of an applied entry.
  LogicalTime max_timestamp() const { return max_timestamp_; }
  int64_t max_commit_time_us() const { return max_commit_time_us_; }
  // No logged statement has a higher row id: see storage/execution/row_identity.h.
  int64_t last_row_id() const { return last_row_id_; }
  // See rpc::ShardStateRecord.
  NodeId creator_node_id() const { return creator_node_id_; }
  void set_creator_node_id(NodeId node_id) { creator_node_id_ = node_id; }

  // Returns the result of a request that was applied, or null.
  const WriteResult* FindResult(uint32_t origin, uint64_t sequence) const;
  // Whether the request is so old that its result, if any, may have been dropped.
  bool IsBelowFloor(uint32_t origin, uint64_t sequence) const;

  const std::map<TransactionKey, PreparedTransaction>& prepared() const { return prepared_; }
  // Whether a transaction that version 0.3 prepared is unresolved. Its statements will run as they
  // were written, so no other write may precede them.
  bool HasUnsafePreparedTransaction() const;
  const std::map<TransactionKey, rpc::CommitDecision>& decisions() const { return decisions_; }

 private:
  struct EpochStart {
    Epoch epoch;
    Lsn first_lsn;
  };
  struct StoredResult : WriteResult {
    Lsn lsn = 0;
  };
  struct OriginResults {
    uint64_t sequence_floor = 0;
    // The results of this range were dropped because there were too many. Zero if none was.
    uint64_t first_dropped_sequence = 0;
    uint64_t last_dropped_sequence = 0;
    std::map<uint64_t, StoredResult> results;
  };

  void Advance(Lsn lsn, Epoch epoch);
  void StoreResult(const rpc::LogEntry& entry, WriteResult result);
  void AddResult(uint32_t origin_id, uint64_t sequence, StoredResult result);
  void DropFirstResult(uint32_t origin_id, OriginResults& origin);
  void DropRows(uint32_t origin_id, uint64_t sequence, StoredResult& result);

  Lsn applied_lsn_ = 0;
  uint64_t schema_version_ = 0;
  LogicalTime max_timestamp_;
  int64_t max_commit_time_us_ = 0;
  int64_t last_row_id_ = 0;
  NodeId creator_node_id_ = 0;
  std::vector<EpochStart> epochs_;
  std::map<uint32_t, OriginResults> origins_;
  // (LSN, origin, sequence) of each result that has rows, and the size of those.
  std::set<std::tuple<Lsn, uint32_t, uint64_t>> results_with_rows_;
  size_t row_bytes_ = 0;
  std::map<TransactionKey, PreparedTransaction> prepared_;
  // The transactions that have ended, but still have a table.
  std::vector<rpc::TransactionId> obsolete_table_ids_;
  std::map<TransactionKey, rpc::CommitDecision> decisions_;
  std::unique_ptr<storage::PooledBuffer> fragments_;
};

}  // namespace kintsugi::replication
