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

uint64_t LimitValueCount(const Sequence& sequence, int64_t first_value, uint64_t max_count) {
  const __int128_t limit = sequence.increment() > 0 ? sequence.maximum() : sequence.minimum();
  return static_cast<uint64_t>(
      std::clamp<__int128_t>(max_count, 1, (limit - first_value) / sequence.increment() + 1));
}

Status CheckAssignedValue(const Sequence& sequence, int64_t value) {
  if (value >= sequence.minimum() && value <= sequence.maximum()) return {};
  return MakeError(sqlstate::kNumericValueOutOfRange,
                   "setval: value {} is out of bounds for sequence \"{}\" ({}..{})", value,
                   sequence.name(), sequence.minimum(), sequence.maximum());
}

Status CheckWithinBounds(const Sequence& sequence, std::string_view name, int64_t value) {
  if (value < sequence.minimum()) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "{} value ({}) cannot be less than MINVALUE ({})", name, value,
                     sequence.minimum());
  }
  if (value > sequence.maximum()) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "{} value ({}) cannot be greater than MAXVALUE ({})", name, value,
                     sequence.maximum());
  }
  return {};
}

bool HaveSameValues(const Sequence& left, const Sequence& right) {
  return left.increment() == right.increment() && left.minimum() == right.minimum() &&
         left.maximum() == right.maximum() && left.is_cyclic() == right.is_cyclic();
}

}  // namespace kintsugi::catalog
