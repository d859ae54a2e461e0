#pragma once

#include <cstdint>

#include "catalog/catalog.pb.h"
#include "common/status.h"

namespace kintsugi::catalog {

// Returns the result of nextval for a counter. Fails with 2200H at the end of the sequence.
Result<int64_t> GetNextValue(const Sequence& sequence, int64_t last_value, bool is_called);
// Checks the argument of setval.
Status CheckAssignedValue(const Sequence& sequence, int64_t value);

}  // namespace kintsugi::catalog
