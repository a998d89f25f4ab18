#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>

namespace wabp {

inline constexpr int kAngleUnitsPerTurn = 1024;

/// The positive-sequence angle of the voltage at a branch's midpoint or junction, as one end computes it. On a healthy
/// branch the ends differ only by their clock errors; see docs/internals/clocks.md. Angles are in
/// 1 / kAngleUnitsPerTurn turns.
struct VoltageAngle {
  /// From the lowest bit: the angle (10 bits), the tolerance code (5 bits), and whether the grid runs at 60 Hz. All
  /// are 0 if the branch's ends share one clock.
  std::array<std::uint8_t, 2> bytes{};

  /// The result is unknown if `tolerance` exceeds the largest that can be encoded, about 40 degrees.
  static constexpr VoltageAngle encode(int angle, int tolerance, bool is_60_hz) {
    int code = 1;
    while (code < kUnknownCode && decode_tolerance(code) < tolerance) {
      ++code;
    }
    const unsigned bits = (code == kUnknownCode ? 0U : static_cast<unsigned>(angle) % kAngleUnitsPerTurn) |
                          static_cast<unsigned>(code) << 10U | static_cast<unsigned>(is_60_hz) << 15U;
    return {{static_cast<std::uint8_t>(bits), static_cast<std::uint8_t>(bits >> 8U)}};
  }

  /// Returns an unknown angle whose checkpoint says nothing about the present clock, which may have stepped since.
  static constexpr VoltageAngle make_expired(bool is_60_hz) {
    return {{1, encode(0, kAngleUnitsPerTurn, is_60_hz).bytes[1]}};
  }

  /// Returns an expired angle which states that the offset from another end's clock may be a cycle or more.
  static constexpr VoltageAngle make_unproven(bool is_60_hz) {
    return {{kUnprovenAngle, make_expired(is_60_hz).bytes[1]}};
  }

  constexpr bool is_unproven() const { return get_code() == kUnknownCode && get_angle() == kUnprovenAngle; }
  constexpr bool is_expired() const { return get_code() == kUnknownCode && get_angle() != 0; }
  constexpr bool is_present() const { return bytes[0] != 0 || bytes[1] != 0; }
  constexpr bool is_known() const { return get_code() != 0 && get_code() != kUnknownCode; }
  constexpr int get_angle() const { return bytes[0] + bytes[1] % 4 * 256; }
  /// Bound on the error of the angle from instruments and from the branch's model.
  constexpr int get_tolerance() const { return decode_tolerance(get_code()); }
  constexpr int get_frequency_hz() const { return bytes[1] >= 128 ? 60 : 50; }
  bool operator==(const VoltageAngle&) const = default;

 private:
  static constexpr int kUnknownCode = 31;
  static constexpr std::uint8_t kUnprovenAngle = 2;

  static constexpr int decode_tolerance(int code) { return code * code / 8; }
  constexpr int get_code() const { return bytes[1] / 4 % 32; }
};

/// The magnitude of a current in one byte, as a float with 5 exponent and 3 mantissa bits.
struct CompactCurrent {
  std::uint8_t code = 0;

  /// Rounds `current`, in current units, up. Saturates.
  static constexpr CompactCurrent encode(std::int64_t current) {
    CompactCurrent result;
    while (result.code < kMaxCode && result.get_value() < current) {
      result.code += CompactCurrent{static_cast<std::uint8_t>(result.code + 8)}.get_value() < current ? 8 : 1;
    }
    return result;
  }

  constexpr std::int64_t get_value() const {
    const unsigned limited = code < kMaxCode ? code : kMaxCode;
    return limited == 0 ? 0 : std::int64_t{8 + limited % 8} << limited / 8;
  }
  bool operator==(const CompactCurrent&) const = default;

 private:
  static constexpr unsigned kMaxCode = 160;
};

/// A bound on the clock error of a terminal's merging unit against the others of its substation.
struct UnitSkew {
  static constexpr std::array<std::int16_t, 16> kLevelsUs{0,    150,  250,  350,  500,  750,  1000, 1500,
                                                          2100, 2500, 3000, 4000, 5000, 7000, 9000, 12000};

  /// An index into kLevelsUs.
  std::uint8_t code = 0;

  /// Rounds `skew` up. Saturates.
  static constexpr UnitSkew encode(std::chrono::nanoseconds skew) {
    UnitSkew result;
    while (result.get_value() < skew && result.code + 1U < kLevelsUs.size()) {
      ++result.code;
    }
    return result;
  }

  constexpr std::chrono::microseconds get_value() const {
    return std::chrono::microseconds{kLevelsUs[code % kLevelsUs.size()]};
  }
  bool operator==(const UnitSkew&) const = default;
};

/// A current that starts from zero keeps its direction within 60 degrees for this long.
inline constexpr std::chrono::milliseconds kEnergizationTime{8};

/// The recent past of a terminal's current, for kEnergizationTime after it has started from zero.
struct RisingCurrent {
  static constexpr std::chrono::milliseconds kMinAge{2};

  /// The largest phase at kMinAge before the record's tick, and at the ticks before that.
  std::array<CompactCurrent, 3> magnitudes{};

  /// Returns a low estimate of the magnitude at `age`, in current units, or 0 if `magnitudes` do not reach back so far.
  constexpr std::int64_t estimate_magnitude(std::chrono::microseconds age) const {
    constexpr std::chrono::microseconds kTick{1000};
    const std::chrono::microseconds offset = std::max<std::chrono::microseconds>(age - kMinAge, {});
    const auto index = static_cast<std::size_t>(offset / kTick);
    if (index + 1 >= magnitudes.size()) {
      return 0;
    }
    // The codes are logarithmic, so their interpolation does not exceed a current that grows as a power of the time.
    const auto code =
        (magnitudes[index].code * (kTick - offset % kTick) + magnitudes[index + 1].code * (offset % kTick)) / kTick;
    // The codes were rounded up.
    return CompactCurrent{static_cast<std::uint8_t>(std::max<std::int64_t>(code - 1, 0))}.get_value();
  }
  bool operator==(const RisingCurrent&) const = default;
};

}  // namespace wabp
