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
  *this = {value, is_value_called};
  return {};
}

}  // namespace kintsugi::coordinator
