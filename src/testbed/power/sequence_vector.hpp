#pragma once

#include <array>
#include <complex>
#include <cstdint>

namespace wabp {

using Complex = std::complex<double>;

enum class Sequence : std::uint8_t { zero, positive, negative };

/// Indexed by Sequence.
using SequenceValues = std::array<Complex, 3>;

/// One complex number of each sequence network, with element-wise arithmetic. The positive and the negative sequence
/// share each SIMD instruction.
struct SequenceVector {
  using Pair = double __attribute__((vector_size(2 * sizeof(double))));

  Complex zero;
  Pair real{};
  Pair imag{};

  static SequenceVector pack_values(const SequenceValues& values) {
    return {values[0], Pair{values[1].real(), values[2].real()}, Pair{values[1].imag(), values[2].imag()}};
  }
  static SequenceVector fill_values(Complex value) { return pack_values({value, value, value}); }
  SequenceValues unpack_values() const { return {zero, Complex{real[0], imag[0]}, Complex{real[1], imag[1]}}; }

  /// By reciprocity, the entries (i, j) and (j, i) of a network's matrices differ only by this exchange of the positive
  /// and the negative sequence.
  SequenceVector transpose() const { return {zero, Pair{real[1], real[0]}, Pair{imag[1], imag[0]}}; }

  SequenceVector& operator+=(const SequenceVector& other) {
    zero += other.zero;
    real += other.real;
    imag += other.imag;
    return *this;
  }
  SequenceVector& operator-=(const SequenceVector& other) {
    zero -= other.zero;
    real -= other.real;
    imag -= other.imag;
    return *this;
  }
  SequenceVector operator*(const SequenceVector& other) const {
    return {zero * other.zero, real * other.real - imag * other.imag, real * other.imag + imag * other.real};
  }
};

/// Returns the vector whose value in each sequence is `compute_value(sequence_index)`.
SequenceVector make_sequence_vector(const auto& compute_value) {
  return SequenceVector::pack_values({compute_value(0), compute_value(1), compute_value(2)});
}

}  // namespace wabp
