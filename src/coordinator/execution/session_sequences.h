#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "coordinator/execution/cancellation.h"
#include "coordinator/execution/executor.h"
#include "coordinator/execution/loop_context.h"
#include "coordinator/schema/schema_transaction.h"
#include "io/task.h"
#include "metadata/client.h"

namespace kintsugi::coordinator {

// One session's view of the sequences: currval, lastval, and the values that CACHE has reserved.
class SessionSequences {
 public:
  SessionSequences(LoopContext& context, SchemaTransaction& schema_transaction)
      : context_(context), schema_transaction_(schema_transaction) {}

  // Has the effect of `value_count` calls of nextval. A failure keeps that of the earlier calls.
  Task<Result<std::vector<int64_t>>> DrawValues(catalog::ObjectId sequence_id, uint64_t value_count,
                                                Cancellation* cancellation);
  void DiscardCachedValues(catalog::ObjectId sequence_id) { blocks_.erase(sequence_id); }
  // Implements DISCARD SEQUENCES.
  void DiscardAll();

  // Call these before a schema transaction's commit, and after its success. The values that the
  // session has cached from the transaction's own counters then stay valid.
  void DiscardStaleBlocks();
  void AdoptCommittedCounters();

  SequenceValues& values() { return values_; }

 private:
  // A block is valid while its sequence has the same origin as before the reservation.
  struct Origin {
    bool operator==(const Origin&) const = default;

    uint64_t options_version = 0;
    uint64_t drain_count = 0;  // See SequenceCache::GetDrainCount.
    // Null unless the open transaction has started a new counter for the sequence.
    std::shared_ptr<const PrivateSequence> counter;
  };
  struct Block {
    Origin origin;
    metadata::SequenceBlock values;
  };

  catalog::CatalogPtr GetCatalog() const;
  Origin GetOrigin(const catalog::Sequence& sequence) const;
  bool IsStale(catalog::ObjectId sequence_id, const Block& block) const;

  LoopContext& context_;
  SchemaTransaction& schema_transaction_;
  SequenceValues values_;
  std::map<catalog::ObjectId, Block> blocks_;  // None is empty.
};

}  // namespace kintsugi::coordinator
