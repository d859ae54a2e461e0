#pragma once

#include <cstdint>
#include <vector>

#include "rpc/data.pb.h"
#include "storage/execution/row_change.h"

namespace kintsugi::storage {

// Fills the conditional rpc::KeyEvent of each of a statement's tracked keys.
class KeyEventCollector final : public RowChangeConsumer {
 public:
  // The arguments must outlive it. `salt` tells apart the equal row ids of different shards.
  KeyEventCollector(const rpc::TransactionState& state, uint64_t salt,
                    std::vector<rpc::KeyEvent>& events)
      : state_(state), salt_(salt), events_(events) {}

  Status AddChange(const RowChange& change) override;

 private:
  void AddToEvent(const rpc::TrackedKey& key, const TableLayout& table, const RowChange& change);

  const rpc::TransactionState& state_;
  const uint64_t salt_;
  std::vector<rpc::KeyEvent>& events_;
};

}  // namespace kintsugi::storage
