#pragma once

#include <algorithm>
#include <vector>

namespace wabp {

/// Sorts `values` in ascending order and removes duplicates.
template <class Value>
void sort_unique(std::vector<Value>& values) {
  std::sort(values.begin(), values.end());
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

}  // namespace wabp
