#pragma once

#include <complex>

namespace wabp {

/// Like std::polar, but with the same bits on every x86-64 processor, as the replicas of the grid simulator require.
/// The C library selects its double-precision sine and cosine by the processor's features, and they round differently.
inline std::complex<double> make_portable_polar(double magnitude, long double angle) {
  return {magnitude * static_cast<double>(std::cos(angle)), magnitude * static_cast<double>(std::sin(angle))};
}

}  // namespace wabp
