#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/data.pb.h"
#include "storage/execution/row_change.h"

namespace kintsugi::storage {

// Implements a statement's rpc::UnvalidatedKeys.
class ViolationTracker final : public RowChangeConsumer {
 public:
  // Queues a query, with parameters in the row codec, for the end of the statement.
  using CheckQueue = std::function<void(std::string_view sql, std::string parameters)>;

  // `state` and `events` must outlive it. `salt` tells apart the equal row ids of different shards.
  ViolationTracker(const rpc::TransactionState& state, uint64_t salt,
                   std::vector<rpc::KeyEvent>& events, CheckQueue queue_check);

  Status AddChange(const RowChange& change) override;

 private:
  struct Key {
    const rpc::UnvalidatedKey* definition = nullptr;
    absl::flat_hash_set<uint64_t> row_hashes;  // Of the violating rows that were updated.
  };

  Status AddUpdate(const RowChange& change, Key& key);

  const uint64_t salt_;
  std::vector<rpc::KeyEvent>& events_;
  const CheckQueue queue_check_;
  std::vector<Key> keys_;
};

}  // namespace kintsugi::storage
