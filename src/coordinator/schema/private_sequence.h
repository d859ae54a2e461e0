#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "catalog/catalog.h"
#include "common/status.h"
#include "metadata/client.h"
#include "metadata/command.pb.h"
#include "metadata/snapshot.h"

namespace kintsugi::coordinator {

// The counter of a sequence that an open transaction has created or altered.
struct PrivateSequence {
  // Stops at the end of the sequence's range. No reset of the published counter affects the block.
  Result<metadata::SequenceBlock> ReserveValues(const catalog::Sequence& sequence,
                                                uint64_t max_count);
  Status SetValue(const catalog::Sequence& sequence, int64_t value, bool is_value_called);
  // Extends `assigned_bounds` to the counter's current position.
  void RecordAssignment();
  // Keeps the commit from rewinding the published counter past values that other sessions have
  // drawn since the ALTER SEQUENCE. PostgreSQL blocks those sessions instead. Requires
  // `known_counter` and `assigned_bounds`.
  metadata::SequenceGuard MakeGuard(const catalog::Sequence& sequence) const;

  int64_t last_value = 0;
  bool is_called = false;
  // The sequence's id at the first nextval or setval, or zero. Only a used counter is committed.
  catalog::ObjectId used_id = 0;
  // The lowest and the highest value at which the transaction has let the counter continue, if it
  // ascends and if it descends.
  std::optional<std::pair<int64_t, int64_t>> assigned_bounds;
  // The next draw starts at the value of an ALTER's RESTART, and so extends `assigned_bounds`.
  bool has_unused_restart = false;
  // The published counter at the transaction's first change of the sequence, advanced by its own
  // later calls. Null after CREATE.
  std::shared_ptr<metadata::SequenceCounter> known_counter;
  bool has_unfinished_draws = false;  // See metadata::SequenceGuard.
  // No change has started a new counter, so setval takes effect at once, as in PostgreSQL.
  bool is_published = false;
};

// A rollback to a savepoint restores the map, but not the counters' values.
using PrivateSequences = std::map<catalog::ObjectId, std::shared_ptr<PrivateSequence>>;

}  // namespace kintsugi::coordinator
