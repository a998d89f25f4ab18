#include "protection/rule/standing_differential.hpp"

#include <numbers>
#include <utility>

#include "protection/rule/alignment.hpp"

namespace wabp {
namespace {

/// Local relays clear any fault within this time.
constexpr Duration kStandingPeriod = 1s;
constexpr Duration kMaxSampleInterval = kStandingPeriod / 4;
/// A smaller share of the through current is the error of healthy CTs, which ends with that current.
constexpr std::int64_t kLoadErrorPercent = 3;
/// A shunt's current rises with the voltage, and overshoots when that changes.
constexpr std::int64_t kStandingMarginPercent = 150;

/// Returns the largest phase's differential current that exceeds `slope_percent` of its restraint.
std::int64_t find_mismatch_milli_pu(const Differential& differential, std::int64_t slope_percent) {
  std::int64_t mismatch_milli_pu = 0;
  for (const DifferentialValues& values : differential.get_values()) {
    if (values.element <= DifferentialElement::phase_c &&
        values.operate_milli_pu * 100 > slope_percent * values.restraint_milli_pu) {
      mismatch_milli_pu = std::max(mismatch_milli_pu, values.operate_milli_pu);
    }
  }
  return mismatch_milli_pu;
}

/// Returns whether the newest checkpoint's differential current is too large for its load. Between substations only its
/// active part counts, which neither wrong charging data nor an admissible clock error can make that large.
bool has_ratio_error(const ZoneSettings& settings, ZoneRecords records) {
  // Exceeds the range of a tap changer, and the sine of kMaxMisalignment.
  constexpr double kMaxErrorRatio = 0.25;
  // As shares of the pickup: the noise, and a transformer's magnetizing current.
  constexpr double kMinActiveShare = 0.075;
  constexpr double kMinTotalShare = 0.5;
  if (!std::ranges::all_of(records, [](const TerminalRecord* record) {
        return !record->checkpoints.empty() && record->checkpoints.front().is_usable();
      })) {
    return false;
  }
  const VoltageAngle angle = records.front()->checkpoints.front().voltage_angle;
  const double pickup = settings.pickup_milli_pu / 1e3 * kCurrentUnitsPerPu;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    IntegerPhasor sum;
    std::int64_t largest = 0;
    for (const TerminalRecord* record : records) {
      const IntegerPhasor current = decode_phase(record->checkpoints.front().currents, phase);
      sum += current;
      largest = std::max(largest, compute_magnitude(current));
    }
    const double turns = angle.get_angle() / double{kAngleUnitsPerTurn} - static_cast<double>(phase) / kPhaseCount;
    const Phasor mismatch = Phasor(static_cast<double>(sum.real), static_cast<double>(sum.imaginary)) *
                            std::polar(1.0, -2 * std::numbers::pi * turns);
    const double tolerance = kMaxErrorRatio * static_cast<double>(largest);
    if (angle.is_present() ? angle.is_known() && std::abs(mismatch.real()) > tolerance + kMinActiveShare * pickup
                           : std::abs(mismatch) > tolerance + kMinTotalShare * pickup) {
      return true;
    }
  }
  return false;
}

}  // namespace

void StandingDifferential::add_records(const ZoneSettings& settings, Tick tick, const RecordSummary& summary) {
  const ZoneRecords records = summary.get_records();
  // Behind a cut, a master has only the forwarded records of faults, which say nothing about the time between them.
  if (tick > std::exchange(last_sample_tick_, tick) + kMaxSampleInterval) {
    period_start_ = tick;
  }
  // Without its voltage a shunt takes no current, which says nothing about the plant.
  if (summary.has_undervoltage() || !summary.has_usable_evidence()) {
    period_start_ = tick;
    return;
  }
  Period sample;
  if (exceeds_pickup(settings, records, kDropoutPercent) && !summary.has_flag(TerminalFlag::instrument_failed) &&
      !is_misaligned(records)) {
    // Under load, a reactive shunt current looks like a small clock error, so a rotation counts too.
    sample = {find_mismatch_milli_pu(make_differential(settings, records), kLoadErrorPercent),
              has_reportable_mismatch(settings, records)};
  }
  sample.has_ratio_error = !summary.has_flag(TerminalFlag::instrument_failed) && has_ratio_error(settings, records);
  period_ = {std::min(period_.least_current_milli_pu, sample.least_current_milli_pu),
             period_.looks_faulted && sample.looks_faulted, period_.has_ratio_error && sample.has_ratio_error};
  if (tick >= period_start_ + kStandingPeriod) {
    last_period_ = std::exchange(period_, sample);
    period_start_ = tick;
  }
}

bool StandingDifferential::explains_mismatch(const ZoneSettings& settings, ZoneRecords records) const {
  return last_period_.least_current_milli_pu > 0 &&
         find_mismatch_milli_pu(make_differential(settings, records), 0) * 100 <
             kStandingMarginPercent * last_period_.least_current_milli_pu;
}

}  // namespace wabp
