#pragma once

#include <cstdint>

#include "types/type.h"
#include "types/value.h"

namespace kintsugi::types {

// The distribution hash. It decides which shard stores a row, so it must never change. Values that
// compare equal have equal hashes within each of these families: all integer widths and numeric;
// real and double precision; text, varchar and name. Convert any other key to the column's type
// first. NULL hashes to 0. Requires IsComparable(type).
uint64_t HashValue(Oid type, ValueView value);

// Whether HashValue agrees for equal values of the two types, so that they can be co-located.
bool AreHashCompatible(Oid left, Oid right);

}  // namespace kintsugi::types
