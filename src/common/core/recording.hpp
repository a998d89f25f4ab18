#pragma once

#include <cmath>

#include "common/core/decision.hpp"
#include "common/core/measurement.hpp"

// A substation's own record of a disturbance. Field order and kTypeCode are the stored format.

namespace wabp {

/// Three phasors in per unit, encoded like BlockCurrents.
struct RecordedPhasors {
  /// The exponent of a reading that was invalid or absent.
  static constexpr std::uint8_t kMissing = 0xFF;
  std::uint8_t exponent = kMissing;
  std::array<std::int16_t, 6> mantissas{};

  bool is_missing() const { return exponent > kCurrentBits; }
  /// Requires that the reading is not missing.
  Phasor get_phasor(std::size_t phase) const {
    return Phasor(mantissas[2 * phase], mantissas[2 * phase + 1]) *
           (static_cast<double>(1U << exponent) / kCurrentUnitsPerPu);
  }
  bool operator==(const RecordedPhasors&) const = default;
};

struct RecordedSample {
  /// From the bus into the element, without compensation.
  RecordedPhasors currents;
  RecordedPhasors voltages;
  /// As in TerminalRecord.
  Direction direction = Direction::none;
  std::uint8_t flags = 0;

  bool operator==(const RecordedSample&) const = default;
};

struct RecordedPoint {
  /// After RecordingEntry::time.
  std::uint16_t offset_ms = 0;
  RecordedSample sample;

  bool operator==(const RecordedPoint&) const = default;
};

/// One terminal's measurements. Between two points, the phasors follow a straight line and the other fields hold.
struct RecordingEntry {
  static constexpr std::uint8_t kTypeCode = 20;
  /// Each master takes it from the substation.
  static constexpr bool kIsLocal = true;
  TerminalId terminal{};
  Timestamp time;
  /// The nominal line-to-line voltage.
  std::uint32_t base_volts = 0;
  std::uint32_t frequency_millihertz = 0;
  /// An entry of this size stays within one page of the log's file.
  StaticVector<RecordedPoint, 96> points;

  bool operator==(const RecordingEntry&) const = default;
};

/// A breaker's position input changed at `time`.
struct SwitchingEntry {
  static constexpr std::uint8_t kTypeCode = 21;
  static constexpr bool kIsLocal = true;
  TerminalId terminal{};
  Timestamp time;
  bool is_closed = false;

  bool operator==(const SwitchingEntry&) const = default;
};

enum class BreakerEvent : std::uint8_t {
  /// The command that was judged at this time sent a trip signal. It is logged unless the verdict is
  /// Verdict::executed, which says so of every breaker.
  trip_signal,
  /// The position input chatters. Its changes in up to kChatterInterval from this time have no SwitchingEntry.
  position_chatter,
  /// The position has been unknown for longer than a breaker travels, so a change may have no SwitchingEntry. One with
  /// the same time dates the return of the position, and not the change.
  position_unknown,
};
BOOST_DESCRIBE_ENUM(BreakerEvent, trip_signal, position_chatter, position_unknown)

struct BreakerEventEntry {
  static constexpr std::uint8_t kTypeCode = 22;
  static constexpr bool kIsLocal = true;
  TerminalId terminal{};
  Timestamp time;
  BreakerEvent event = BreakerEvent::trip_signal;

  bool operator==(const BreakerEventEntry&) const = default;
};

inline constexpr Duration kChatterInterval = 10s;
inline constexpr std::chrono::milliseconds kRecordingInterval{4};
/// Two cycles at 50 Hz before an inception that took 60 ms to detect.
inline constexpr std::chrono::milliseconds kRecordingLeadTime{100};
/// With the lead time, 32 cycles at 50 Hz.
inline constexpr std::chrono::milliseconds kRecordingLagTime{540};
/// No entry lasts longer.
inline constexpr std::chrono::milliseconds kMaxRecordingLength{800};
/// The longest time for which a substation keeps a recording back while its area streams.
inline constexpr Duration kMaxRecordingHoldTime = 3s;

/// A breaker failure's window starts when its timer expires, so its recording reaches back to the fault before it.
constexpr Tick get_recording_start(const Window& window) {
  return window.start - kRecordingLeadTime - (window.stage == 1 ? 0ms : 420ms);
}

}  // namespace wabp
