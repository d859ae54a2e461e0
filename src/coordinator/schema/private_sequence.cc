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

Status PrivateSequence::CheckConcurrentDraws(const catalog::Sequence& sequence,
                                             const metadata::SequenceCounter& published) const {
  const bool is_rewound = sequence.increment() > 0 ? assigned_value <= published.last_value
                                                   : assigned_value >= published.last_value;
  if (!is_rewound || copied_value.value_or(published.last_value) == published.last_value) return {};
  return MakeError(sqlstate::kSerializationFailure,
                   "could not serialize setval of sequence \"{}\" due to a concurrent nextval",
                   sequence.name());
}

}  // namespace kintsugi::coordinator
