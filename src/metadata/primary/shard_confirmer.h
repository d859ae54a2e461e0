#pragma once

#include <map>
#include <optional>

#include "metadata/primary/context.h"

namespace kintsugi::metadata {

// The logs that the workers hold at the start of a generation.
struct Inventories {
  struct Inventory {
    Incarnation incarnation = 0;
    std::map<ShardId, std::pair<Epoch, Lsn>> log_ends;
  };

  std::map<NodeId, Inventory> by_node_id;
  int absent_worker_count = 0;  // Of the workers that have sent none.
};

// Decides who serves an unconfirmed shard. Lost entries may have moved it or failed it over, so the
// newest log counts, wherever it is. Returns nothing if there is nothing to change yet.
std::optional<ShardConfirmation> DecideConfirmation(const Snapshot& state, const Shard& shard,
                                                    const Inventories& inventories);

// Collects the workers' inventories while the state has unconfirmed shards, and confirms those.
class ShardConfirmer {
 public:
  explicit ShardConfirmer(PrimaryContext& context)
      : context_(context), reported_at_us_(context.GetTimeUs()) {}

  void HandleInventory(NodeId node_id, const rpc::Inventory& inventory);
  void Tick();

 private:
  void CountAbsentWorkers();

  PrimaryContext& context_;
  Inventories inventories_;
  int64_t reported_at_us_;  // When the last worker sent its first inventory.
  int64_t next_decision_at_us_ = 0;
  PrimaryContext::Ticket ticket_ = 0;
};

}  // namespace kintsugi::metadata
