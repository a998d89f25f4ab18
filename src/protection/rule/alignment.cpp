#include "protection/rule/alignment.hpp"

#include "protection/rule/rotation_fit.hpp"
#include "protection/rule/two_core_check.hpp"

namespace wabp {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

/// Two clocks that drift apart by 5,000 ppm each.
constexpr microseconds kMaxDriftPerTick = 10us;
/// The ends of a branch prove that they are under a cycle apart; see VoltageAngle::make_unproven().
constexpr microseconds kUnverifiedMisalignment = 16ms;
/// For a branch within a substation, whose records do not hold the frequency.
constexpr int kMaxFrequencyHz = 60;
/// Covers a rotation since the newest checkpoint by ten times kMaxDriftPerTick.
constexpr int kMaxSuddenRotation = kAngleUnitsPerTurn / 5;
/// Bounds the angle between two buses of a branch: a synchronism check closes no breaker across more.
constexpr int kMaxAngleTolerance = kAngleUnitsPerTurn / 8;
/// The ratio and angle errors of class 5P CTs at two ends, as a share of the through current.
constexpr std::int64_t kThroughErrorPercent = 4;
constexpr std::int64_t kMismatchNoise = kCurrentUnitsPerPu / 50;
/// Just over the units in a radian, which covers the arcsine of a ratio up to one half.
constexpr std::int64_t kUnitsPerCurrentRatio = 171;

/// The largest angle between two ends, in angle units, is within these limits.
struct AngleRange {
  int lower = 0;
  int upper = 0;
};

std::size_t count_checkpoints(ZoneRecords records) {
  std::size_t count = kMaxCheckpoints;
  for (const TerminalRecord* record : records) {
    count = std::min(count, record->checkpoints.size());
  }
  return count;
}

/// Returns nothing if the ends share one clock.
std::optional<int> find_frequency_hz(ZoneRecords records) {
  if (records.size() <= kMaxZoneTerminals) {
    for (const TerminalRecord* record : records) {
      for (const Checkpoint& checkpoint : record->checkpoints) {
        if (checkpoint.voltage_angle.is_present()) {
          return checkpoint.voltage_angle.get_frequency_hz();
        }
      }
    }
  }
  return std::nullopt;
}

microseconds to_time(int angle, int frequency_hz) {
  return microseconds{1s} * angle / (kAngleUnitsPerTurn * frequency_hz);
}

int to_angle(microseconds time, int frequency_hz) {
  return static_cast<int>(time * frequency_hz * kAngleUnitsPerTurn / 1s);
}

AngleRange compare_angles(VoltageAngle left, VoltageAngle right) {
  const int difference = std::abs(left.get_angle() - right.get_angle());
  const int distance = std::min(difference, kAngleUnitsPerTurn - difference);
  const int tolerance = std::min(left.get_tolerance() + right.get_tolerance(), kMaxAngleTolerance);
  return {distance - tolerance, distance + tolerance};
}

std::optional<AngleRange> compare_voltages(ZoneRecords records, std::size_t index) {
  AngleRange range;
  for (std::size_t first = 0; first < records.size(); ++first) {
    const VoltageAngle left = records[first]->checkpoints[index].voltage_angle;
    if (!left.is_known()) {
      return std::nullopt;
    }
    for (const TerminalRecord* other : records.first(first)) {
      const AngleRange pair = compare_angles(left, other->checkpoints[index].voltage_angle);
      range = {std::max(range.lower, pair.lower), std::max(range.upper, pair.upper)};
    }
  }
  return range;
}

std::int64_t compute_ct_error(const BranchCurrents& currents) {
  return currents.get_largest_current() * kThroughErrorPercent / 100 + kMismatchNoise;
}

std::int64_t compute_tolerance(const BranchCurrents& currents) {
  return currents.get_error_bound() + compute_ct_error(currents);
}

/// A changing current is shifted in time as well as rotated, so the ends can agree by coincidence.
bool is_steady_reference(ZoneRecords records, std::size_t index) {
  const auto is_unchanged_after = [records](std::size_t start_index) {
    return std::ranges::all_of(records, [start_index](const TerminalRecord* record) {
      return start_index < record->checkpoints.size() &&
             record->checkpoints[start_index].change_offset_ms == kCheckpointInterval.count();
    });
  };
  return std::ranges::all_of(records,
                             [index](const TerminalRecord* record) {
                               const Checkpoint& checkpoint = record->checkpoints[index];
                               return checkpoint.is_usable() && !checkpoint.voltage_angle.is_expired();
                             }) &&
         (is_unchanged_after(index + 1) || (index > 0 && is_unchanged_after(index)));
}

/// Returns the largest rotation of one end that the through current allows, if it is large enough to show one.
std::optional<int> compare_currents(ZoneRecords records, std::size_t index) {
  if (!is_steady_reference(records, index)) {
    return std::nullopt;
  }
  const BranchCurrents currents = collect_checkpoint_currents(records, index);
  const std::int64_t mismatch = currents.compute_mismatch() + compute_tolerance(currents);
  const std::int64_t through_current = currents.get_smallest_current();
  return 2 * mismatch < through_current
             ? std::optional(static_cast<int>(mismatch * kUnitsPerCurrentRatio / through_current))
             : std::nullopt;
}

/// Returns whether the voltages at checkpoint `index` have turned against each other with an overcurrent, by more than
/// any drift since an older checkpoint. A bolted fault reverses the voltage that the nearer end computes behind it.
bool is_reversed_by_fault(ZoneRecords records, std::size_t index, AngleRange range) {
  if (std::ranges::none_of(records,
                           [index](const auto* record) { return record->checkpoints[index].has_overcurrent(); })) {
    return false;
  }
  for (std::size_t older_index = index + 1; older_index < count_checkpoints(records); ++older_index) {
    if (const std::optional<AngleRange> older = compare_voltages(records, older_index);
        older && range.lower > older->upper + kMaxSuddenRotation) {
      return true;
    }
  }
  return false;
}

/// A fault moves the ends' voltage angles apart too, but its currents do not sum to zero under the same rotations.
bool is_checkpoint_misaligned(ZoneRecords records, std::size_t index, int frequency_hz) {
  const std::optional<AngleRange> range = compare_voltages(records, index);
  if (!range || to_time(range->lower, frequency_hz) <= kMaxMisalignment ||
      is_reversed_by_fault(records, index, *range)) {
    return false;
  }
  BranchCurrents currents;
  for (std::size_t end = 0; end < records.size(); ++end) {
    currents.add_terminal(records[end]->checkpoints[index].currents, 0);
    currents.rotate_end(end, -records[end]->checkpoints[index].voltage_angle.get_angle());
  }
  const std::int64_t uncertainty =
      currents.get_largest_current() * (range->upper - range->lower) / 2 / kUnitsPerCurrentRatio;
  return compare_currents(records, index).value_or(range->lower) >= range->lower &&
         currents.compute_mismatch() <= compute_tolerance(currents) + uncertainty;
}

bool has_misaligned_checkpoint(ZoneRecords records, int frequency_hz) {
  if (std::ranges::any_of(records, [](const TerminalRecord* record) {
        return !record->checkpoints.empty() && record->checkpoints.front().voltage_angle.is_unproven();
      })) {
    return true;
  }
  for (std::size_t index = 0; index < count_checkpoints(records); ++index) {
    if (is_checkpoint_misaligned(records, index, frequency_hz)) {
      return true;
    }
  }
  return false;
}

/// Returns a bound on the time between the ends' records at `tick` that holds if the branch is healthy. The currents
/// give a bound only if `has_all_ends`.
microseconds bound_misalignment(Tick tick, ZoneRecords records, int frequency_hz, bool has_all_ends = true) {
  microseconds bound = find_frequency_hz(records) ? kUnverifiedMisalignment : bound_unit_skew(records);
  // The voltages show the clocks of their own merging units only.
  const int skew_angle = to_angle(bound_unit_skew(records), frequency_hz);
  microseconds drift = kMaxDriftPerTick * (tick - get_checkpoint_tick(tick)).count();
  for (std::size_t index = 0; index < count_checkpoints(records) && drift < bound; ++index) {
    const std::optional<AngleRange> range = compare_voltages(records, index);
    for (const std::optional<int> angle : {range ? std::optional(range->upper + skew_angle) : std::nullopt,
                                           has_all_ends ? compare_currents(records, index) : std::nullopt}) {
      // An angle near half a turn may be a longer time in the other direction.
      if (angle && *angle < kAngleUnitsPerTurn * 3 / 8) {
        bound = std::min(bound, to_time(*angle, frequency_hz) + drift);
      }
    }
    drift += kMaxDriftPerTick * kCheckpointInterval.count();
  }
  return bound;
}

/// Returns whether the branch carried no current until at most kEnergizationTime before `tick`.
bool is_energizing(Tick tick, ZoneRecords records) {
  Tick checkpoint_tick = get_checkpoint_tick(tick);
  for (std::size_t index = 0; index < count_checkpoints(records); ++index, checkpoint_tick -= kCheckpointInterval) {
    const auto has_just_changed = [&](const TerminalRecord* record) {
      const Checkpoint& checkpoint = record->checkpoints[index];
      return checkpoint.is_usable() &&
             tick - checkpoint_tick - milliseconds{checkpoint.change_offset_ms} < kEnergizationTime;
    };
    if (std::ranges::all_of(records, has_just_changed) &&
        collect_checkpoint_currents(records, index).get_largest_current() < 2 * kMismatchNoise) {
      return true;
    }
  }
  return false;
}

/// Returns nullptr unless all ends but one are open.
const TerminalRecord* find_only_closed_end(ZoneRecords records) {
  const auto is_closed = [](const TerminalRecord* record) { return record->direction != Direction::open; };
  return std::ranges::count_if(records, is_closed) == 1 ? *std::ranges::find_if(records, is_closed) : nullptr;
}

/// Returns whether `closed_end` carried more than the charging current already `misalignment` ago. The open ends would
/// show that current by now if it passed through them, however late their records are.
bool has_outlasted_misalignment(Tick tick, ZoneRecords records, const TerminalRecord& closed_end,
                                microseconds misalignment) {
  std::int64_t charging_bound = kMismatchNoise;
  for (const TerminalRecord* record : records) {
    charging_bound += std::abs(record->currents.charging_bound * get_scale(record->currents));
  }
  // A trapped charge doubles the charging current.
  return closed_end.rising_current &&
         closed_end.rising_current->estimate_magnitude(misalignment) > 2 * charging_bound &&
         is_energizing(tick, records);
}

/// Returns the largest mismatch of a healthy branch's `currents`, apart from their rotation, if the ends are up to
/// `misalignment` apart.
std::int64_t bound_mismatch(Tick tick, ZoneRecords records, const BranchCurrents& currents, microseconds misalignment) {
  std::int64_t largest_step = 0;
  std::int64_t step_sum = 0;
  for (const TerminalRecord* record : records) {
    // Only the error bound has the step of a core that disagrees.
    const bool has_other_core = record->cores && record->cores->other_currents;
    const std::int64_t other_step = has_other_core ? record->currents.error_bound * get_scale(record->currents) : 0;
    const std::int64_t end_step =
        sum_over_end(records, record, [](const TerminalRecord& terminal) { return terminal.current_step.get_value(); });
    largest_step = std::max({largest_step, end_step, other_step});
    step_sum += record->current_step.get_value();
  }
  const std::int64_t shift = largest_step * misalignment / milliseconds{1};
  // While the currents rise from zero, the later end has a part of the earlier end's.
  const std::int64_t max_shift = is_energizing(tick, records) ? std::min(shift, currents.get_largest_current()) : shift;
  // The ends' error bounds allow for one step already.
  return compute_tolerance(currents) - std::min(step_sum, currents.get_error_bound()) + max_shift;
}

bool is_pure_rotation(const BranchCurrents& currents) {
  const std::int64_t ct_error = compute_ct_error(currents);
  return currents.compute_mismatch() > 3 * ct_error && currents.compute_least_mismatch(kMaxSuddenRotation) <= ct_error;
}

/// What a misalignment can do to the currents of a healthy branch.
struct Allowance {
  int max_angle = 0;
  std::int64_t mismatch = 0;

  bool covers_currents(const BranchCurrents& currents, std::int64_t further_mismatch = 0) const {
    return currents.compute_least_mismatch(max_angle) <= mismatch + further_mismatch;
  }
};

/// A phase that may be saturated says nothing about the rotation of the others, so it is fitted alone. Its saturation
/// bound allows for kMaxMisalignment and the instruments' errors already, so only `excess` adds to it.
bool fits_healthy_branch(const BranchCurrents& currents, Allowance whole, Allowance excess,
                         const PhaseBounds& saturation_errors) {
  unsigned linear_phases = 0;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    if (saturation_errors[phase] == 0) {
      linear_phases |= 1U << phase;
    } else if (const BranchCurrents selection = currents.select_phases(1U << phase);
               !whole.covers_currents(selection) && !excess.covers_currents(selection, saturation_errors[phase])) {
      return false;
    }
  }
  return whole.covers_currents(currents.select_phases(linear_phases));
}

bool has_known_angle(const TerminalRecord* record) {
  return std::ranges::any_of(record->checkpoints,
                             [](const Checkpoint& checkpoint) { return checkpoint.voltage_angle.is_known(); });
}

/// A load's tap is dead until its line closes, so it has no voltage angle. Returns whether the other ends, aligned by
/// their voltages, feed more than such ends can take if their records are `misalignment` late.
bool is_fed_by_aligned_ends(Tick tick, ZoneRecords records, int frequency_hz, microseconds misalignment,
                            const PhaseBounds& saturation_errors) {
  StaticVector<const TerminalRecord*, kMaxZoneTerminals> aligned_records;
  BranchCurrents aligned_currents;
  std::int64_t mismatch = 0;
  for (const TerminalRecord* record : records) {
    if (record->cores && record->cores->other_currents) {
      return false;
    }
    // The current of an end without an angle is the sum of all others, and changes with each of them.
    mismatch += record->current_step.get_value() * misalignment / milliseconds{1};
    if (has_known_angle(record)) {
      aligned_records.push_back(record);
      aligned_currents.add_terminal(record->currents, get_clock_group(*record));
    } else {
      BranchCurrents currents;
      currents.add_terminal(record->currents, 0);
      mismatch += currents.get_largest_current() + compute_tolerance(currents);
    }
  }
  if (aligned_records.size() == records.size() || aligned_currents.get_end_count() < 2) {
    return false;
  }
  const microseconds bound = bound_misalignment(tick, as_span(aligned_records), frequency_hz, false);
  const Allowance allowance{to_angle(bound, frequency_hz), mismatch + compute_tolerance(aligned_currents)};
  return !fits_healthy_branch(aligned_currents, allowance, allowance, saturation_errors);
}

}  // namespace

bool is_misaligned(ZoneRecords records) {
  const std::optional<int> frequency_hz = find_frequency_hz(records);
  return frequency_hz && has_misaligned_checkpoint(records, *frequency_hz);
}

std::optional<microseconds> bound_phase_offset(VoltageAngle local, VoltageAngle remote) {
  const int angle = compare_angles(local, remote).upper;
  return local.is_known() && remote.is_known() && angle <= kAngleUnitsPerTurn / 4
             ? std::optional(to_time(angle, local.get_frequency_hz()))
             : std::nullopt;
}

bool are_angles_opposed(VoltageAngle local, VoltageAngle remote) {
  return compare_angles(local, remote).lower > kAngleUnitsPerTurn / 4;
}

microseconds bound_unit_skew(ZoneRecords records) {
  microseconds skew{};
  for (const TerminalRecord* record : records) {
    skew = std::max(skew, record->unit_skew.get_value());
  }
  return skew;
}

bool are_polarities_verified(ZoneRecords records) {
  if (!find_frequency_hz(records)) {
    return true;
  }
  for (std::size_t index = 0; index < count_checkpoints(records); ++index) {
    if (const std::optional<AngleRange> range = compare_voltages(records, index);
        range && range->upper < kAngleUnitsPerTurn * 3 / 8) {
      return true;
    }
  }
  return false;
}

bool is_mismatch_a_rotation(Tick tick, ZoneRecords records) {
  if (const std::optional<int> frequency_hz = find_frequency_hz(records)) {
    BranchCurrents currents;
    for (const TerminalRecord* record : records) {
      currents.add_terminal(record->currents, get_clock_group(*record));
    }
    const int max_angle = to_angle(bound_misalignment(tick, records, *frequency_hz), *frequency_hz);
    return currents.compute_least_mismatch(max_angle) <= compute_ct_error(currents);
  }
  return false;
}

std::optional<RefusalReason> find_alignment_defect(const ZoneSettings& settings, Tick tick, ZoneRecords records) {
  std::optional<int> frequency_hz = find_frequency_hz(records);
  if (bound_unit_skew(records) > 0us && records.size() <= kMaxZoneTerminals) {
    frequency_hz = frequency_hz.value_or(kMaxFrequencyHz);
  }
  if (!frequency_hz) {
    return std::nullopt;
  }
  if (has_misaligned_checkpoint(records, *frequency_hz)) {
    return RefusalReason::misaligned;
  }
  const microseconds bound = bound_misalignment(tick, records, *frequency_hz);
  const TerminalRecord* const closed_end = find_only_closed_end(records);
  const bool needs_fit = bound > kMaxMisalignment &&
                         !(closed_end != nullptr && has_outlasted_misalignment(tick, records, *closed_end, bound));
  // Saturation of the only CT that carries a current cannot enlarge the mismatch.
  const PhaseBounds saturation_errors =
      needs_fit && closed_end == nullptr ? bound_saturation_errors(settings, records) : PhaseBounds{};
  const bool may_be_clock_error = any_core_choice(records, [&](const auto& choice) {
    BranchCurrents currents;
    for (std::size_t index = 0; index < choice.size(); ++index) {
      currents.add_terminal(*choice[index], get_clock_group(*records[index]));
    }
    if (const bool is_rotation = is_pure_rotation(currents); is_rotation || !needs_fit) {
      return is_rotation;
    }
    const auto compute_allowance = [&](microseconds misalignment) {
      return Allowance{to_angle(misalignment, *frequency_hz), bound_mismatch(tick, records, currents, misalignment)};
    };
    Allowance excess = compute_allowance(bound - kMaxMisalignment);
    excess.mismatch -= compute_allowance(0us).mismatch;
    return fits_healthy_branch(currents, compute_allowance(bound), excess, saturation_errors) &&
           !is_fed_by_aligned_ends(tick, records, *frequency_hz, bound, saturation_errors);
  });
  return may_be_clock_error ? std::optional(RefusalReason::alignment_unverified) : std::nullopt;
}

}  // namespace wabp
