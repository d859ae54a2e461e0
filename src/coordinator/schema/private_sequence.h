#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "metadata/command.pb.h"
#include "metadata/snapshot.h"

namespace kintsugi::coordinator {

// The counter of a sequence that an open transaction has created or altered.
struct PrivateSequence {
  Result<std::vector<int64_t>> DrawValues(const catalog::Sequence& sequence, uint64_t value_count);
  Status SetValue(const catalog::Sequence& sequence, int64_t value, bool is_value_called);
  // Keeps the commit from rewinding the published counter past values that other sessions have
  // drawn since the ALTER SEQUENCE. PostgreSQL blocks those sessions instead. Requires
  // `copied_value`.
  metadata::SequenceGuard MakeGuard(const catalog::Sequence& sequence) const;

  int64_t last_value = 0;
  bool is_called = false;
  // The sequence's id at the first nextval or setval, or zero. Only a used counter is committed.
  catalog::ObjectId used_id = 0;
  int64_t assigned_value = 0;  // Of the last setval.
  // The published value that the counter was copied from. Absent after CREATE and RESTART.
  std::optional<int64_t> copied_value;
  bool copied_is_called = false;  // The first draw changes nothing else.
};

// A rollback to a savepoint restores the map, but not the counters' values.
using PrivateSequences = std::map<catalog::ObjectId, std::shared_ptr<PrivateSequence>>;

}  // namespace kintsugi::coordinator
