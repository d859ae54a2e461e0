#pragma once

#include <span>
#include <vector>

#include "types/type.h"
#include "types/value.h"

// One-dimensional arrays. An array is text that holds, in the row codec, the element type's OID,
// the lower bound and then the elements.
namespace kintsugi::types {

// Pass `lower_bound` 0 for int2vector and oidvector.
Value MakeArray(Oid element_type, std::span<const ValueView> elements, int32_t lower_bound = 1);
Value MakeArray(Oid element_type, std::span<const Value> elements, int32_t lower_bound = 1);

struct ArrayView {
  Oid element_type = oid::kText;
  int32_t lower_bound = 1;
  std::vector<ValueView> elements;  // They point into the array's bytes.
};

// Decodes a non-NULL array value.
ArrayView DecodeArray(ValueView array);
// Also gives enum elements their own type, in place of oid::kEnumValue.
ArrayView DecodeArray(ValueView array, Oid array_type);

}  // namespace kintsugi::types
