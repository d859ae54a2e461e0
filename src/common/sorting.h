#pragma once

#include <algorithm>
#include <vector>

namespace kintsugi {

template <typename T>
void SortAndDeduplicate(std::vector<T>& values) {
  std::sort(values.begin(), values.end());
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

}  // namespace kintsugi
