#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "metadata/snapshot.h"

namespace kintsugi::coordinator {

// The counter of a sequence that an open transaction has created or altered.
struct PrivateSequence {
  Result<std::vector<int64_t>> DrawValues(const catalog::Sequence& sequence, uint64_t value_count);
  Status SetValue(const catalog::Sequence& sequence, int64_t value, bool is_value_called);
  // Fails with 40001 if the commit would rewind the `published` counter past values that other
  // sessions have drawn since the ALTER SEQUENCE. PostgreSQL blocks those sessions instead.
  Status CheckConcurrentDraws(const catalog::Sequence& sequence,
                              const metadata::SequenceCounter& published) const;

  int64_t last_value = 0;
  bool is_called = false;
  // The sequence's id at the first nextval or setval, or zero. Only a used counter is committed.
  catalog::ObjectId used_id = 0;
  int64_t assigned_value = 0;  // Of the last setval.
  // The published value that the counter was copied from. Absent after CREATE and RESTART.
  std::optional<int64_t> copied_value;
};

// A rollback to a savepoint restores the map, but not the counters' values.
using PrivateSequences = std::map<catalog::ObjectId, std::shared_ptr<PrivateSequence>>;

}  // namespace kintsugi::coordinator
