#pragma once

#include <cstdint>
#include <string_view>

#include "catalog/catalog.pb.h"
#include "common/status.h"

namespace kintsugi::catalog {

// Returns the result of nextval for a counter. Fails with 2200H at the end of the sequence.
Result<int64_t> GetNextValue(const Sequence& sequence, int64_t last_value, bool is_called);
// Checks the argument of setval.
Status CheckAssignedValue(const Sequence& sequence, int64_t value);
// Checks the value of the option `name`, START or RESTART.
Status CheckWithinBounds(const Sequence& sequence, std::string_view name, int64_t value);
// Whether equal counters yield equal values.
bool HaveSameValues(const Sequence& left, const Sequence& right);

}  // namespace kintsugi::catalog
