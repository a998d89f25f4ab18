#pragma once

#include <array>
#include <utility>

#include "common/wire/bit_stream.hpp"

// Codes the successive values of one number, or of one short array, without loss; see docs/internals/wire-format.md.
// `Stream` is BitWriter or BitReader. Arithmetic wraps around, so a reader accepts every residual.

namespace wabp {

inline constexpr std::size_t kMaxSeriesLength = 16;
inline constexpr std::size_t kMaxLaneCount = 8;

/// The elements of an array, in one SIMD register. Unused lanes are 0.
using Lanes [[gnu::vector_size(16)]] = std::uint16_t;
using SignedLanes [[gnu::vector_size(16)]] = std::int16_t;

template <class Value>
struct Series {
  std::size_t length = 0;
  /// For each value, its exponent minus that of the previous one. nullptr if the exponent is constant.
  const std::int8_t* shifts = nullptr;
  /// A reader is given the first, and fills in the others.
  std::array<Value, kMaxSeriesLength> values;
};

inline constexpr int kMaxShift = 15;

/// Returns `value` for an exponent that is `shift` higher. `shift` is at most kMaxShift in magnitude.
inline std::uint32_t rescale_value(std::uint32_t value, int shift) {
  return shift >= 0 ? static_cast<std::int32_t>(value) >> shift : value << -shift;
}

inline Lanes shift_right_signed(Lanes value, int shift) {
  return std::bit_cast<Lanes>(std::bit_cast<SignedLanes>(value) >> shift);
}

inline Lanes rescale_value(Lanes value, int shift) {
  return shift >= 0 ? shift_right_signed(value, shift) : value << -shift;
}

inline Lanes encode_zigzag(Lanes value) { return value << 1 ^ shift_right_signed(value, 15); }
inline Lanes decode_zigzag(Lanes code) { return code >> 1 ^ -(code & 1); }

/// Returns the bit width of the largest lane.
inline int get_width(Lanes codes) {
  const auto [low, high] = std::bit_cast<std::array<std::uint64_t, 2>>(codes);
  std::uint64_t bits = low | high;
  bits |= bits >> 32U;
  bits |= bits >> 16U;
  return std::countl_zero(static_cast<std::uint32_t>((bits & UINT16_MAX) << 1U | 1U)) ^ 31;
}

/// Codes the lanes from `kFirst` to before `kEnd` in `width` bits each. A reader's other lanes are 0.
template <std::size_t kFirst, std::size_t kEnd, class Stream>
[[gnu::always_inline]] inline Lanes code_packed_lanes(Stream& stream, Lanes codes, int width) {
  constexpr std::size_t kLanesPerWord = kMaxBitCount / 16;
  Lanes result{};
#pragma GCC unroll 3
  for (std::size_t first = kFirst; first < kEnd; first += kLanesPerWord) {
    const int count = static_cast<int>(std::min(kLanesPerWord, kEnd - first));
    std::uint64_t word = 0;
#pragma GCC unroll 3
    for (int index = 0; index < count; ++index) {
      word |= std::uint64_t{codes[first + index]} << index * width;
    }
    word = stream.code_bits(word, count * width);
#pragma GCC unroll 3
    for (int index = 0; index < count; ++index) {
      result[first + index] = static_cast<std::uint16_t>(word >> index * width);
    }
  }
  return Stream::kIsWriter ? codes : result & static_cast<std::uint16_t>((1U << width) - 1);
}

/// Codes the width of the largest of `codes`. The value 15 stands for 16.
template <class Stream>
int code_width(Stream& stream, Lanes codes) {
  const auto code = static_cast<int>(stream.code_bits(std::min(get_width(codes), 15), 4));
  return code + (code + 1) / 16;
}

/// Codes the lanes from `kFirst` to before `kEnd` of `value`, whose other lanes are 0.
template <std::size_t kFirst, std::size_t kEnd, class Stream>
[[gnu::always_inline]] inline Lanes code_lanes(Stream& stream, Lanes value) {
  const Lanes codes = encode_zigzag(value);
  const int width = code_width(stream, codes);
  return decode_zigzag(code_packed_lanes<kFirst, kEnd>(stream, codes, width));
}

/// Returns phases B and C, in lanes 2 to 5, of the balanced set whose phase A is in lanes 0 and 1 of `phasors`.
inline Lanes predict_balanced_phases(Lanes phasors) {
  constexpr int kSinOf120Degrees = 887;  // in units of 1 / 1024
  const int real = static_cast<std::int16_t>(phasors[0]);
  const int imaginary = static_cast<std::int16_t>(phasors[1]);
  const auto combine = [](int halved, int rotated) {
    return static_cast<std::uint16_t>((kSinOf120Degrees * rotated - 512 * halved + 512) >> 10);
  };
  return Lanes{
      0, 0, combine(real, imaginary), combine(imaginary, -real), combine(real, -imaginary), combine(imaginary, real)};
}

/// Codes an array of `kCount` elements. Six are taken for the real and imaginary parts of three phasors.
template <std::size_t kCount, class Stream>
[[gnu::always_inline]] inline Lanes code_array(Stream& stream, Lanes value) {
  if constexpr (kCount == 6) {
    constexpr Lanes kPhaseA{UINT16_MAX, UINT16_MAX};
    const Lanes phase_a = code_lanes<0, 2>(stream, value & kPhaseA);
    const Lanes others = value & ~kPhaseA;
    const Lanes balanced = predict_balanced_phases(phase_a);
    const bool is_balanced =
        code_flag(stream, get_width(encode_zigzag(others - balanced)) < get_width(encode_zigzag(others)));
    const Lanes prediction = balanced * static_cast<std::uint16_t>(is_balanced);
    return phase_a + prediction + code_lanes<2, kCount>(stream, others - prediction);
  } else {
    return code_lanes<0, kCount>(stream, value);
  }
}

/// Codes an array as its difference from `reference`, or by itself if that is much shorter.
template <std::size_t kCount, class Stream>
[[gnu::always_inline]] inline Lanes code_array_difference(Stream& stream, Lanes value, Lanes reference) {
  bool is_independent = false;
  if constexpr (Stream::kIsWriter) {
    BitCounter counter;
    code_array<kCount>(counter, value);
    is_independent = counter.bit_count < 4 + int{kCount} * get_width(encode_zigzag(value - reference));
  }
  return code_flag(stream, is_independent) ? code_array<kCount>(stream, value)
                                           : reference + code_lanes<0, kCount>(stream, value - reference);
}

/// Predicts the next value of a series from the three latest.
class LanePredictor {
 public:
  enum class Kind : std::uint8_t { previous, mean, linear, sinusoid };
  static constexpr int kKindCount = 4;

  explicit LanePredictor(Lanes first) : previous_(first), second_(first), third_(first) {}

  Lanes predict_value(Kind kind) const {
    const Lanes step = previous_ - second_;
    const Lanes step_sum = step + (previous_ - third_);
    switch (kind) {
      case Kind::mean:
        // The weights are 2, 1 and 1. A tie is rounded towards the previous value.
        return previous_ - shift_right_signed(step_sum + (step_sum >> 15) + 1, 2);
      case Kind::linear:
        return previous_ + step;
      case Kind::sinusoid:
        // 15 / 8 is near twice the cosine of one tick's angle at both 50 and 60 Hz.
        return previous_ + step - shift_right_signed(previous_ + 4, 3);
      default:
        return previous_;
    }
  }

  void add_value(Lanes value) { third_ = std::exchange(second_, std::exchange(previous_, value)); }

  void rescale_values(const std::int8_t* shifts, std::size_t index) {
    if (shifts != nullptr && shifts[index] != 0) {
      previous_ = rescale_value(previous_, shifts[index]);
      second_ = rescale_value(second_, shifts[index]);
      third_ = rescale_value(third_, shifts[index]);
    }
  }

 private:
  Lanes previous_;
  Lanes second_;
  Lanes third_;
};

inline LanePredictor::Kind select_predictor(const Series<Lanes>& series) {
  std::array<int, LanePredictor::kKindCount> width_sums{};
  LanePredictor predictor(series.values[0]);
  for (std::size_t index = 1; index < series.length; ++index) {
    predictor.rescale_values(series.shifts, index);
#pragma GCC unroll 4
    for (int kind = 0; kind < LanePredictor::kKindCount; ++kind) {
      const Lanes prediction = predictor.predict_value(static_cast<LanePredictor::Kind>(kind));
      width_sums[kind] += get_width(encode_zigzag(series.values[index] - prediction));
    }
    predictor.add_value(series.values[index]);
  }
  return static_cast<LanePredictor::Kind>(std::ranges::min_element(width_sums) - width_sums.begin());
}

/// Codes the residuals of one tick after those that had `width`, and updates `width`.
template <std::size_t kCount, class Stream>
[[gnu::always_inline]] inline Lanes code_residuals(Stream& stream, Lanes residuals, int& width) {
  const Lanes codes = encode_zigzag(residuals);
  const std::int64_t change = decode_zigzag(stream.code_exp_golomb(encode_zigzag(get_width(codes) - width), 0));
  const bool is_valid = width + change >= 0 && width + change <= 16;
  stream.check_condition(is_valid);
  width = is_valid ? static_cast<int>(width + change) : 0;
  return decode_zigzag(code_packed_lanes<0, kCount>(stream, codes, width));
}

/// The stream is passed by value, so that its state stays in registers.
template <std::size_t kCount, class Stream>
[[gnu::noinline, gnu::flatten]] Stream code_array_series(Stream stream, Series<Lanes>& series) {
  auto kind = LanePredictor::Kind::previous;
  if (series.length > 2) {
    kind = Stream::kIsWriter ? select_predictor(series) : kind;
    kind = static_cast<LanePredictor::Kind>(stream.code_bits(static_cast<std::uint64_t>(kind), 2));
  }
  LanePredictor predictor(series.values[0]);
  int width = 4;
  for (std::size_t index = 1; index < series.length; ++index) {
    predictor.rescale_values(series.shifts, index);
    const Lanes prediction = predictor.predict_value(kind);
    const Lanes residuals = Stream::kIsWriter ? series.values[index] - prediction : Lanes{};
    predictor.add_value(series.values[index] = prediction + code_residuals<kCount>(stream, residuals, width));
  }
  return stream;
}

/// Codes a series that repeats `source` one tick later, exactly or but for a change of the exponent.
template <std::size_t kCount, class Stream>
[[gnu::noinline, gnu::flatten]] Stream code_delayed_series(Stream stream, Series<Lanes>& series,
                                                           const Series<Lanes>& source) {
  bool is_exact = true;
  for (std::size_t index = 1; Stream::kIsWriter && index < series.length; ++index) {
    is_exact &= (series.shifts != nullptr && series.shifts[index] != 0) ||
                get_width(series.values[index] ^ source.values[index - 1]) == 0;
  }
  is_exact = code_flag(stream, is_exact);
  int width = 1;
  for (std::size_t index = 1; index < series.length; ++index) {
    const int shift = series.shifts == nullptr ? 0 : series.shifts[index];
    Lanes value = source.values[index - 1];
    if (shift != 0 || !is_exact) {
      value = rescale_value(value, shift);
      value += code_residuals<kCount>(stream, Stream::kIsWriter ? series.values[index] - value : Lanes{}, width);
    }
    series.values[index] = value;
  }
  return stream;
}

/// Codes the changes of a number that are not 0, or states that it counts up.
template <class Stream>
[[gnu::noinline, gnu::flatten]] Stream code_number_series(Stream stream, Series<std::uint32_t>& series) {
  const auto predict_value = [&](std::size_t index) {
    return series.shifts == nullptr ? series.values[index - 1]
                                    : rescale_value(series.values[index - 1], series.shifts[index]);
  };
  const int change_count = static_cast<int>(series.length) - 1;
  std::array<std::uint32_t, kMaxSeriesLength> codes{};
  std::uint32_t change_mask = 0;
  bool is_counter = true;
  int width_sum = 0;
  for (std::size_t index = 1; Stream::kIsWriter && index < series.length; ++index) {
    const auto change = static_cast<std::int32_t>(series.values[index] - predict_value(index));
    codes[index] = static_cast<std::uint32_t>(encode_zigzag(change));
    change_mask |= (change != 0 ? 1U : 0U) << (index - 1);
    is_counter &= change == 1;
    width_sum += static_cast<int>(std::bit_width(codes[index]));
  }
  if (code_flag(stream, is_counter)) {
    codes.fill(encode_zigzag(1));
  } else {
    change_mask = stream.code_bits(change_mask, change_count);
    const int mean_width = width_sum / std::max(std::popcount(change_mask), 1);
    const int order = 1 + 2 * static_cast<int>(stream.code_bits(std::clamp((mean_width - 1) / 2, 0, 3), 2));
    for (; change_mask != 0; change_mask &= change_mask - 1) {
      std::uint32_t& code = codes[std::countr_zero(change_mask) + 1];
      code = static_cast<std::uint32_t>(stream.code_exp_golomb(code - 1, order) + 1);
    }
  }
  for (std::size_t index = 1; !Stream::kIsWriter && index < series.length; ++index) {
    series.values[index] = predict_value(index) + static_cast<std::uint32_t>(decode_zigzag(codes[index]));
  }
  return stream;
}

}  // namespace wabp
