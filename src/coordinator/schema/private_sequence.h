#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"

namespace kintsugi::coordinator {

// The counter of a sequence that an open transaction has created or restarted.
struct PrivateSequence {
  Result<std::vector<int64_t>> DrawValues(const catalog::Sequence& sequence, uint64_t value_count);
  Status SetValue(const catalog::Sequence& sequence, int64_t value, bool is_value_called);

  int64_t last_value = 0;
  bool is_called = false;
};

// A rollback to a savepoint restores the map, but not the counters' values.
using PrivateSequences = std::map<catalog::ObjectId, std::shared_ptr<PrivateSequence>>;

}  // namespace kintsugi::coordinator
