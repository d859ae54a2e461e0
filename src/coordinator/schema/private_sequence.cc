#include "coordinator/schema/private_sequence.h"

#include "catalog/sequence_values.h"

namespace kintsugi::coordinator {

Result<std::vector<int64_t>> PrivateSequence::DrawValues(const catalog::Sequence& sequence,
                                                         uint64_t value_count) {
  std::vector<int64_t> values;
  while (values.size() < value_count) {
    ASSIGN_OR_RETURN(last_value, catalog::GetNextValue(sequence, last_value, is_called));
    is_called = true;
    values.push_back(last_value);
  }
  return values;
}

Status PrivateSequence::SetValue(const catalog::Sequence& sequence, int64_t value,
                                 bool is_value_called) {
  RETURN_IF_ERROR(catalog::CheckAssignedValue(sequence, value));
  last_value = assigned_value = value;
  is_called = is_value_called;
  return {};
}

metadata::SequenceGuard PrivateSequence::MakeGuard(const catalog::Sequence& sequence) const {
  metadata::SequenceGuard guard;
  guard.set_sequence_id(sequence.id());
  guard.set_copied_value(copied_value.value());
  guard.set_copied_is_called(copied_is_called);
  guard.set_assigned_value(assigned_value);
  guard.set_is_descending(sequence.increment() < 0);
  return guard;
}

}  // namespace kintsugi::coordinator
