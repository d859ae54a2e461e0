#include "coordinator/schema/private_sequence.h"

#include <algorithm>

#include "catalog/sequence_values.h"

namespace kintsugi::coordinator {

Result<metadata::SequenceBlock> PrivateSequence::ReserveValues(const catalog::Sequence& sequence,
                                                               uint64_t max_count) {
  if (has_unused_restart) RecordAssignment();
  ASSIGN_OR_RETURN(const int64_t first_value,
                   catalog::GetNextValue(sequence, last_value, is_called));
  const metadata::SequenceBlock block{
      .first_value = first_value,
      .increment = sequence.increment(),
      .value_count = catalog::LimitValueCount(sequence, first_value, max_count),
      .reset_count = UINT64_MAX};
  last_value = block.GetLastValue();
  is_called = true;
  return block;
}

Status PrivateSequence::SetValue(const catalog::Sequence& sequence, int64_t value,
                                 bool is_value_called) {
  RETURN_IF_ERROR(catalog::CheckAssignedValue(sequence, value));
  last_value = value;
  is_called = is_value_called;
  RecordAssignment();
  return {};
}

void PrivateSequence::RecordAssignment() {
  const int64_t lowest = is_called && last_value < INT64_MAX ? last_value + 1 : last_value;
  const int64_t highest = is_called && last_value > INT64_MIN ? last_value - 1 : last_value;
  const auto [old_lowest, old_highest] = assigned_bounds.value_or(std::pair(lowest, highest));
  assigned_bounds.emplace(std::min(lowest, old_lowest), std::max(highest, old_highest));
  has_unused_restart = false;
}

metadata::SequenceGuard PrivateSequence::MakeGuard(const catalog::Sequence& sequence) const {
  metadata::SequenceGuard guard;
  guard.set_sequence_id(sequence.id());
  guard.set_copied_value(known_counter->last_value);
  guard.set_copied_is_called(known_counter->is_called);
  const auto [lowest, highest] = assigned_bounds.value();
  guard.set_assigned_value(sequence.increment() < 0 ? highest : lowest);
  guard.set_is_descending(sequence.increment() < 0);
  guard.set_has_unfinished_draws(has_unfinished_draws);
  return guard;
}

}  // namespace kintsugi::coordinator
