#pragma once

#include <cstdint>
#include <string_view>

#include "catalog/catalog.pb.h"
#include "common/status.h"

namespace kintsugi::catalog {

// Returns the result of nextval for a counter. Fails with 2200H at the end of the sequence.
Result<int64_t> GetNextValue(const Sequence& sequence, int64_t last_value, bool is_called);
// Returns how many of `max_count` values from `first_value` on are in the range, and at least 1.
uint64_t LimitValueCount(const Sequence& sequence, int64_t first_value, uint64_t max_count);
// Checks the argument of setval.
Status CheckAssignedValue(const Sequence& sequence, int64_t value);
// Checks the value of the option `name`, START or RESTART.
Status CheckWithinBounds(const Sequence& sequence, std::string_view name, int64_t value);
// Whether equal counters yield equal values.
bool HaveSameValues(const Sequence& left, const Sequence& right);

}  // namespace kintsugi::catalog
