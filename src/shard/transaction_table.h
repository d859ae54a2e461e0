#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "shard/replication_names.h"

namespace kintsugi::shard {

// A transaction on one shard's leader. Its locks guarantee that running `writes` again has the same
// effect, so the leader can undo them whenever another request needs the connection.
struct Transaction {
  TransactionKey key() const { return MakeTransactionKey(id); }

  rpc::TransactionId id;
  ConnectionId connection_id = 0;
  // One for each WRITE that succeeded. PREPARE moves them into the shard's state.
  StatementList writes;
  uint64_t size_bytes = 0;
  bool is_long = false;     // Undoing or repeating `writes` is too slow for the event loop.
  bool needs_undo = false;  // One of its writes has failed without undo information.
  bool is_prepared = false;
  bool is_recovered = false;  // Prepared under an earlier leadership.
  bool has_ended = false;

  std::vector<uint64_t> key_hashes;
  bool locks_shard = false;
  int64_t last_active_time_us = 0;
};

// The open and prepared transactions of a shard, and their exclusive locks: on distribution keys,
// or on the whole shard. Requests run one at a time, so one outside a transaction needs no lock,
// only the absence of blockers.
class TransactionTable {
 public:
  using Map = std::map<TransactionKey, std::shared_ptr<Transaction>>;

  const Map& transactions() const { return transactions_; }
  std::shared_ptr<Transaction> Find(const rpc::TransactionId& id) const;
  std::shared_ptr<Transaction> Begin(const rpc::TransactionId& id, ConnectionId connection_id);
  // Releases the transaction's locks.
  void End(Transaction& transaction);

  // Returns the transactions other than `requester` whose locks conflict with `key_hashes`. No keys
  // means the whole shard.
  std::vector<Transaction*> FindBlockers(const Transaction* requester,
                                         std::span<const uint64_t> key_hashes) const;
  // Requires that there are no blockers.
  void Lock(Transaction& transaction, std::span<const uint64_t> key_hashes);

 private:
  Map transactions_;
  absl::flat_hash_map<uint64_t, Transaction*> key_holders_;
  Transaction* shard_holder_ = nullptr;
};

}  // namespace kintsugi::shard
