#pragma once

#include <algorithm>
#include <chrono>

#include "common/core/measurement.hpp"
#include "common/core/protection_settings.hpp"

namespace wabp {

/// A zone is healthy only below this share of the characteristic, so that noise cannot split one fault in two.
inline constexpr int kDropoutPercent = 85;

/// A differential current is reported once it has exceeded compute_reporting_threshold() for this long.
inline constexpr std::chrono::milliseconds kReportingDelay{10};

/// Outside a heavy fault, a terminal with two cores sends TerminalRecord::voltages only at these ticks.
constexpr bool is_voltage_report_tick(Tick tick) { return tick.time_since_epoch().count() % 8 == 0; }

/// Returns the latest tick, up to `tick`, at which every closed line terminal sends TerminalRecord::voltages, even if
/// it is undisturbed. These are every third tick of the idle frames.
constexpr Tick get_idle_voltage_tick(Tick tick) {
  return tick - tick.time_since_epoch() % std::chrono::milliseconds{50};
}

/// Returns the characteristic above which a differential current must be reported even if it cannot trip: the
/// documented pickup, with a slope that just exceeds the ratio errors of healthy CTs.
constexpr ZoneSettings make_reporting_settings(ZoneSettings settings) {
  settings.pickup_milli_pu *= 2;
  settings.slope1_percent = std::min(settings.slope1_percent, 10);
  return settings;
}

/// Returns the dropout level of that characteristic in per unit: by default 0.34, or 8.5% of `through_current_pu`.
constexpr double compute_reporting_threshold(const ZoneSettings& settings, double through_current_pu) {
  const ZoneSettings reporting = make_reporting_settings(settings);
  return std::max(reporting.pickup_milli_pu / 1e3, through_current_pu * reporting.slope1_percent / 100) *
         kDropoutPercent / 100;
}

/// Returns `reading`, or `other` if that core of the same CT reads clearly more. A core that opens, saturates or has
/// shorted turns reads too little, but the magnitudes do not tell which core is reversed.
inline Phasor select_core_reading(Phasor reading, Phasor other) {
  constexpr double kMinMagnitudeRatio = 0.95;
  return std::norm(reading) < kMinMagnitudeRatio * kMinMagnitudeRatio * std::norm(other) ? other : reading;
}

}  // namespace wabp
