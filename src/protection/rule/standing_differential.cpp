#include "protection/rule/standing_differential.hpp"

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
  period_ = {std::min(period_.least_current_milli_pu, sample.least_current_milli_pu),
             period_.looks_faulted && sample.looks_faulted};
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
