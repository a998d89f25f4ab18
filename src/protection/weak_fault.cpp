#include "protection/weak_fault.hpp"

#include "protection/alignment.hpp"
#include "protection/fault_rule.hpp"
#include "protection/rotation_fit.hpp"

namespace wabp {
namespace {

/// The share of the shunt current's uncertainty that an open pole or an angle error of kMaxReferenceTolerance puts in
/// phase with the voltage.
constexpr std::int64_t kActiveShuntPercent = 25;
/// 10 degrees.
constexpr int kMaxReferenceTolerance = kAngleUnitsPerTurn / 36;
/// The same for two phases whose class 3P VTs and 5P CTs have opposite angle errors.
constexpr std::int64_t kUnbalancedShuntPercent = 8;

struct CheckpointMismatch {
  /// See BranchCurrents::compute_relative_mismatch().
  BranchCurrents::Phases phases;
  std::int64_t shunt_bound = 0;
  /// The least active current that is reported.
  std::int64_t threshold = 0;
};

/// Returns nothing unless an end has measured the angle of a normal voltage.
std::optional<CheckpointMismatch> measure_mismatch(const ZoneSettings& settings, ZoneRecords records,
                                                   std::size_t index) {
  std::optional<int> voltage_angle;
  BranchCurrents currents;
  std::int64_t shunt_bound = 0;
  for (const TerminalRecord* record : records.first(std::min(records.size(), kMaxZoneTerminals))) {
    if (index >= record->checkpoints.size()) {
      return std::nullopt;
    }
    const Checkpoint& checkpoint = record->checkpoints[index];
    if (!checkpoint.is_usable() || checkpoint.get_condition() == CheckpointCondition::inconclusive) {
      return std::nullopt;
    }
    if (checkpoint.get_condition() == CheckpointCondition::normal && checkpoint.voltage_angle.is_known() &&
        checkpoint.voltage_angle.get_tolerance() <= kMaxReferenceTolerance) {
      voltage_angle = checkpoint.voltage_angle.get_angle();
    }
    currents.add_end(checkpoint.currents);
    shunt_bound += std::abs(checkpoint.currents.charging_bound * get_scale(checkpoint.currents));
  }
  if (!voltage_angle) {
    return std::nullopt;
  }
  const ZoneSettings reporting = make_reporting_settings(settings);
  const std::int64_t threshold = std::max(reporting.pickup_milli_pu * kCurrentUnitsPerPu / 1000,
                                          currents.get_largest_current() * reporting.slope1_percent / 100);
  return CheckpointMismatch{currents.compute_relative_mismatch(*voltage_angle), shunt_bound,
                            threshold * kDropoutPercent / 100};
}

/// Returns whether one phase's active current differs from both others' by more than `threshold`. An error of the
/// reference angle affects all phases alike, and the coupling to an open pole affects the other two oppositely.
bool has_active_unbalance(const CheckpointMismatch& mismatch) {
  const auto& [a, b, c] = mismatch.phases;
  std::array active{a.real, b.real, c.real};
  std::ranges::sort(active);
  const auto [min_reactive, max_reactive] = std::minmax({a.imaginary, b.imaginary, c.imaginary});
  return std::abs(active[0] + active[2] - 2 * active[1]) >
         std::max({mismatch.threshold, mismatch.shunt_bound * kUnbalancedShuntPercent / 100,
                   (max_reactive - min_reactive) * kActiveShuntPercent / 100});
}

/// A shunt that is switched changes the reactive current most, and one that is not has the same error at both times.
bool has_active_step(const CheckpointMismatch& mismatch, const CheckpointMismatch& earlier) {
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    const IntegerPhasor step = mismatch.phases[phase] - earlier.phases[phase];
    if (step.real > std::max({mismatch.threshold, earlier.threshold, std::abs(step.imaginary)})) {
      return true;
    }
  }
  return false;
}

bool exceeds_active_shunt_current(const CheckpointMismatch& mismatch) {
  const std::int64_t threshold = std::max(mismatch.threshold, mismatch.shunt_bound * kActiveShuntPercent / 100);
  return std::ranges::any_of(mismatch.phases,
                             [threshold](IntegerPhasor phase) { return std::abs(phase.real) > threshold; });
}

}  // namespace

bool has_active_mismatch(const ZoneSettings& settings, ZoneRecords records, std::size_t index) {
  const std::optional<CheckpointMismatch> mismatch = measure_mismatch(settings, records, index);
  if (!mismatch || exceeds_active_shunt_current(*mismatch)) {
    return mismatch.has_value();
  }
  if (mismatch->shunt_bound * kActiveShuntPercent / 100 <= mismatch->threshold) {
    return false;
  }
  const std::optional<CheckpointMismatch> oldest =
      measure_mismatch(settings, records, get_checkpoint_count(settings) - 1);
  return has_active_unbalance(*mismatch) || (oldest && has_active_step(*mismatch, *oldest));
}

bool has_reportable_mismatch(const ZoneSettings& settings, ZoneRecords records) {
  if (!exceeds_pickup(settings, records, kDropoutPercent)) {
    return false;
  }
  // A switching transient does not last for two checkpoints.
  return make_differential(settings, records).exceeds_characteristic(100) ||
         make_differential(make_reporting_settings(settings), records).exceeds_characteristic(kDropoutPercent) ||
         (std::ranges::all_of(records, [](const TerminalRecord* record) { return record->checkpoints.size() > 1; }) &&
          has_active_mismatch(settings, records, 0) && has_active_mismatch(settings, records, 1));
}

bool has_unexplained_mismatch(const ZoneSettings& settings, Tick tick, const RecordSummary& summary) {
  const ZoneRecords records = summary.get_records();
  return has_reportable_mismatch(settings, records) && !is_mismatch_a_rotation(tick, records);
}

}  // namespace wabp
