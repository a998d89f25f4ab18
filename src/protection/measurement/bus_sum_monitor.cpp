#include "protection/measurement/bus_sum_monitor.hpp"

#include "common/core/reporting_threshold.hpp"

namespace wabp {
namespace {

/// Spans two idle frames after the loss of a third.
constexpr std::chrono::milliseconds kBusMismatchHoldTime = 50ms;

bool has_core_mismatch(const ZoneSettings& settings, std::span<const TerminalMeasurement* const> readings,
                       bool prefers_second_core) {
  return std::ranges::any_of(std::array{0, 1, 2}, [&](std::size_t phase) {
    Phasor sum;
    double largest_norm = 0;
    for (const TerminalMeasurement* reading : readings) {
      const Phasor first = reading->current[phase];
      const Phasor second =
          reading->second_core && reading->second_core->is_valid ? reading->second_core->current[phase] : first;
      const Phasor current =
          prefers_second_core ? select_core_reading(second, first) : select_core_reading(first, second);
      sum += current;
      largest_norm = std::max(largest_norm, std::norm(current));
    }
    return std::sqrt(std::norm(sum)) > compute_reporting_threshold(settings, std::sqrt(largest_norm));
  });
}

}  // namespace

ZoneSettings find_bus_settings(std::span<const TerminalConfig> terminals, const SubstationConfig& config) {
  const auto zone = std::ranges::find_if(config.zones, [&](const ZoneConfig& candidate) {
    return candidate.kind == ZoneKind::bus && !terminals.empty() &&
           std::ranges::count(candidate.terminals, terminals.front().id, &ZoneTerminal::terminal) > 0;
  });
  if (zone == config.zones.end()) {
    return kDefaultBusSettings;
  }
  ZoneSettings settings = zone->settings;
  const ZoneSettings alternate = zone->alternate_settings.value_or(settings);
  settings.pickup_milli_pu = std::min(settings.pickup_milli_pu, alternate.pickup_milli_pu);
  settings.slope1_percent = std::min(settings.slope1_percent, alternate.slope1_percent);
  return settings;
}

bool BusSumMonitor::add_readings(Tick tick, std::span<const TerminalMeasurement* const> readings) {
  if (!has_core_mismatch(settings_, readings, false) && !has_core_mismatch(settings_, readings, true)) {
    mismatch_start_ = Tick::max();
  } else if (mismatch_start_ = std::min(mismatch_start_, tick); tick >= mismatch_start_ + kReportingDelay) {
    hold_until_ = tick + kBusMismatchHoldTime;
  }
  return tick < hold_until_;
}

}  // namespace wabp
