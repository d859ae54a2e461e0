#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "common/memory_account.h"
#include "rpc/data.pb.h"
#include "storage/execution/row_change.h"

namespace kintsugi::storage {

// The rows of one shard that a transaction has updated while they violated a NOT VALID key.
class ViolatingRows {
 public:
  // Removes the events that list violations from `events`, and keeps their rows as those of the
  // transaction's write `write_index`. Fails with 53200.
  Status AddWrite(size_t write_index, std::vector<rpc::KeyEvent>& events);
  // Drops the rows of all but the first `write_count` writes.
  void RollBack(size_t write_count);
  bool Contains(uint32_t constraint_id, uint64_t row_hash) const {
    return hashes_.contains(row_hash + constraint_id);
  }

 private:
  struct Write {
    size_t index = 0;
    size_t earlier_row_count = 0;
  };

  absl::flat_hash_set<uint64_t> hashes_;
  std::vector<uint64_t> ordered_hashes_;
  std::vector<Write> writes_;  // Those that have reported rows.
  NodeMemoryCharge charge_;
};

// Implements a statement's rpc::UnvalidatedKeys.
class ViolationTracker final : public RowChangeConsumer {
 public:
  // Queues a query, with parameters in the row codec, for the end of the statement.
  using CheckQueue = std::function<void(std::string_view sql, std::string parameters)>;

  // `state`, `earlier_rows`, which may be null, and `events` must outlive it. `salt` tells apart
  // the equal row ids of different shards.
  ViolationTracker(const rpc::TransactionState& state, const ViolatingRows* earlier_rows,
                   uint64_t salt, std::vector<rpc::KeyEvent>& events, CheckQueue queue_check);

  Status AddChange(const RowChange& change) override;

 private:
  struct Key {
    const rpc::UnvalidatedKey* definition = nullptr;
    absl::flat_hash_set<uint64_t> row_hashes;  // Of the violating rows that were updated.
  };

  Status AddUpdate(const RowChange& change, Key& key);

  const ViolatingRows* const earlier_rows_;
  const uint64_t salt_;
  std::vector<rpc::KeyEvent>& events_;
  const CheckQueue queue_check_;
  std::vector<Key> keys_;
};

}  // namespace kintsugi::storage
