#pragma once

#include <boost/container/static_vector.hpp>
#include <cstddef>
#include <span>

namespace wabp {

/// A vector with inline storage, for code that must not allocate.
template <class T, std::size_t Capacity>
using StaticVector = boost::container::static_vector<T, Capacity>;

template <class T, std::size_t Capacity>
std::span<const T> as_span(const StaticVector<T, Capacity>& items) {
  return {items.data(), items.size()};
}

}  // namespace wabp
