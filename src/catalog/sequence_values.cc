#include "catalog/sequence_values.h"

namespace kintsugi::catalog {

Result<int64_t> GetNextValue(const Sequence& sequence, int64_t last_value, bool is_called) {
  const bool is_ascending = sequence.increment() > 0;
  const int64_t limit = is_ascending ? sequence.maximum() : sequence.minimum();
  const __int128_t value = __int128_t{last_value} + (is_called ? sequence.increment() : 0);
  if (is_ascending ? value <= limit : value >= limit) return static_cast<int64_t>(value);
  if (sequence.is_cyclic()) return is_ascending ? sequence.minimum() : sequence.maximum();
  return MakeError(sqlstate::kSequenceLimitExceeded,
                   "nextval: reached {} value of sequence \"{}\" ({})",
                   is_ascending ? "maximum" : "minimum", sequence.name(), limit);
}

Status CheckAssignedValue(const Sequence& sequence, int64_t value) {
  if (value >= sequence.minimum() && value <= sequence.maximum()) return {};
  return MakeError(sqlstate::kNumericValueOutOfRange,
                   "setval: value {} is out of bounds for sequence \"{}\" ({}..{})", value,
                   sequence.name(), sequence.minimum(), sequence.maximum());
}

}  // namespace kintsugi::catalog
