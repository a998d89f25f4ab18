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
/// A switching's error bound raises the tolerance up to this. An end that may have an open pole has a larger one.
constexpr int kMaxSwitchingTolerance = 3 * kMaxReferenceTolerance;
/// kActiveShuntPercent for two phases whose class 3P VTs and 5P CTs have opposite angle errors.
constexpr std::int64_t kUnbalancedShuntPercent = 8;
/// A checkpoint with a larger charging bound reads 0 because a reclosure has discarded its currents.
constexpr std::int64_t kMaxChargingBound = 1000 * kCurrentUnitsPerPu;
/// The voltage phasor of a bus that a line energizes rises in less time.
constexpr Duration kMinVoltageLossTime = 20ms;

struct CheckpointMismatch {
  /// See BranchCurrents::compute_relative_mismatch().
  BranchCurrents::Phases phases;
  /// Raised in proportion to an angle tolerance above kMaxReferenceTolerance.
  std::int64_t shunt_bound = 0;
  /// The same if every end had the largest end's bound.
  std::int64_t symmetric_shunt_bound = 0;
  /// The least active current that is reported.
  std::int64_t threshold = 0;
};

template <class Mantissa>
std::int64_t compute_largest_current(const BlockCurrents<Mantissa>& currents) {
  BranchCurrents end;
  end.add_end(currents);
  return end.get_largest_current();
}

std::int64_t get_charging_bound(const BlockCurrents<std::int8_t>& currents) {
  return std::abs(currents.charging_bound * get_scale(currents));
}

/// Returns whether an end measured no current at `checkpoint`.
bool has_no_current(const ZoneSettings& settings, const Checkpoint& checkpoint) {
  const std::int64_t limit = settings.pickup_milli_pu * kCurrentUnitsPerPu / 2000;
  return compute_largest_current(checkpoint.currents) < limit &&
         get_charging_bound(checkpoint.currents) < kMaxChargingBound;
}

std::int64_t compute_reporting_threshold(const ZoneSettings& settings, const BranchCurrents& currents) {
  const ZoneSettings reporting = make_reporting_settings(settings);
  const std::int64_t threshold = std::max(reporting.pickup_milli_pu * kCurrentUnitsPerPu / 1000,
                                          currents.get_largest_current() * reporting.slope1_percent / 100);
  return threshold * kDropoutPercent / 100;
}

/// Returns nothing unless an end has measured the angle of a normal voltage.
std::optional<CheckpointMismatch> measure_mismatch(const ZoneSettings& settings, ZoneRecords records,
                                                   std::size_t index) {
  std::optional<int> voltage_angle;
  int tolerance = kMaxSwitchingTolerance;
  BranchCurrents currents;
  std::int64_t shunt_bound = 0;
  std::int64_t max_end_bound = 0;
  for (const TerminalRecord* record : records.first(std::min(records.size(), kMaxZoneTerminals))) {
    if (index >= record->checkpoints.size()) {
      return std::nullopt;
    }
    const Checkpoint& checkpoint = record->checkpoints[index];
    if (!checkpoint.is_usable() ||
        (checkpoint.get_condition() == CheckpointCondition::inconclusive && !has_no_current(settings, checkpoint))) {
      return std::nullopt;
    }
    if (checkpoint.get_condition() == CheckpointCondition::normal && checkpoint.voltage_angle.is_known() &&
        checkpoint.voltage_angle.get_tolerance() <= tolerance) {
      tolerance = std::max(checkpoint.voltage_angle.get_tolerance(), kMaxReferenceTolerance);
      voltage_angle = checkpoint.voltage_angle.get_angle();
    }
    currents.add_end(checkpoint.currents);
    shunt_bound += get_charging_bound(checkpoint.currents);
    max_end_bound = std::max(max_end_bound, get_charging_bound(checkpoint.currents));
  }
  if (!voltage_angle) {
    return std::nullopt;
  }
  return CheckpointMismatch{currents.compute_relative_mismatch(*voltage_angle),
                            shunt_bound * tolerance / kMaxReferenceTolerance,
                            max_end_bound * std::ssize(records) * tolerance / kMaxReferenceTolerance,
                            compute_reporting_threshold(settings, currents)};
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

/// Returns whether every phase draws an active current. A load turns the ends' voltages in opposite directions from the
/// reference, so that error cancels as far as the reactive current shows all their shunts in the same state.
bool has_balanced_active_current(const CheckpointMismatch& mismatch) {
  return std::ranges::all_of(mismatch.phases, [&](IntegerPhasor phase) {
    return phase.real >
           std::max({mismatch.threshold, mismatch.shunt_bound * kUnbalancedShuntPercent / 100,
                     (mismatch.symmetric_shunt_bound - std::abs(phase.imaginary)) * kActiveShuntPercent / 100});
  });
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

/// Returns whether `end` has pointed forward for a cycle, and has lost its voltage since its checkpoint at `index`.
bool has_forward_voltage_loss(const TerminalRecord& end, std::size_t index) {
  return end.direction == Direction::forward && std::chrono::milliseconds{end.since_age_ms} >= kMinVoltageLossTime &&
         end.has_flag(TerminalFlag::undervoltage) && end.has_flag(TerminalFlag::breaker_closed) &&
         end.checkpoints[index].get_condition() == CheckpointCondition::normal &&
         end.checkpoints[index].voltage_angle.is_known();
}

/// Returns whether an end has lost its voltage by feeding a branch that had no current at the oldest checkpoint. The
/// charging bound covers a failed VT, but a VT does not fail as the current starts, and no shunt lowers a voltage so
/// far.
bool has_closed_onto_fault(const ZoneSettings& settings, ZoneRecords records) {
  const std::size_t index = get_checkpoint_count(settings) - 1;
  BranchCurrents currents;
  for (const TerminalRecord* record : records) {
    if (records.size() > kMaxZoneTerminals || index >= record->checkpoints.size() ||
        !record->checkpoints[index].is_usable() || !has_no_current(settings, record->checkpoints[index])) {
      return false;
    }
    currents.add_end(record->currents);
  }
  const std::int64_t threshold = compute_reporting_threshold(settings, currents);
  return currents.compute_mismatch() > threshold && std::ranges::any_of(records, [&](const TerminalRecord* record) {
           return has_forward_voltage_loss(*record, index) && compute_largest_current(record->currents) > threshold;
         });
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
  return has_active_unbalance(*mismatch) || (records.size() == 2 && has_balanced_active_current(*mismatch)) ||
         (oldest && has_active_step(*mismatch, *oldest));
}

bool has_reportable_mismatch(const ZoneSettings& settings, ZoneRecords records) {
  if (!exceeds_pickup(settings, records, kDropoutPercent)) {
    return false;
  }
  // A switching transient does not last for two checkpoints.
  return make_differential(settings, records).exceeds_characteristic(100) ||
         make_differential(make_reporting_settings(settings), records).exceeds_characteristic(kDropoutPercent) ||
         has_closed_onto_fault(settings, records) ||
         (std::ranges::all_of(records, [](const TerminalRecord* record) { return record->checkpoints.size() > 1; }) &&
          has_active_mismatch(settings, records, 0) && has_active_mismatch(settings, records, 1));
}

bool has_unexplained_mismatch(const ZoneSettings& settings, Tick tick, const RecordSummary& summary) {
  const ZoneRecords records = summary.get_records();
  return has_reportable_mismatch(settings, records) && !is_mismatch_a_rotation(tick, records);
}

}  // namespace wabp
