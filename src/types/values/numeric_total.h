#pragma once

#include <cstdint>

#include "types/values/numeric.h"

namespace kintsugi::types {

// A sum from which terms can be removed. It has the largest scale of its terms.
class NumericTotal {
 public:
  void Add(const Numeric& term) {
    if (term.scale() > sum_.scale()) max_scale_count_ = 0;
    if (term.scale() >= sum_.scale()) ++max_scale_count_;
    sum_ += term;
  }

  // Returns false if the sum must be computed again from the remaining terms.
  bool Remove(const Numeric& term) {
    if (!term.is_finite()) return false;
    if (!sum_.is_finite()) return true;
    if (term.scale() == sum_.scale() && --max_scale_count_ == 0) return false;
    sum_ += -term;
    return true;
  }

  const Numeric& sum() const { return sum_; }

 private:
  Numeric sum_;
  int64_t max_scale_count_ = 0;
};

}  // namespace kintsugi::types
