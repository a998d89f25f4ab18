#include "protection/measurement/one_core/one_core_supervisor.hpp"

#include <functional>

#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

constexpr std::size_t kDecayTestAge = 8;
constexpr double kDecayNoisePu = 0.011;
/// A failed CT's error equals the bus mismatch, apart from the ratio errors of the healthy CTs.
constexpr double kMismatchMargin = 1.25;
constexpr double kHealthyCtErrorRatio = 0.02;
constexpr Duration kMaxSaturationDuration = 200ms;
/// A saturated CT's error rotates by less than 45 degrees as it decays.
constexpr double kMinDecayCosine = 0.7;
/// In each tick: a time constant of 65 ms.
constexpr double kOffsetDecayRatio = 0.985;

/// BusSample::offset_bounds_pu holds the values of the previous tick.
void update_offset_bounds(BusSample& sample) {
  for (std::size_t index = 0; index < sample.currents.size(); ++index) {
    for (std::size_t phase = 0; phase < sample.voltage.size(); ++phase) {
      double& bound_pu = sample.offset_bounds_pu[index][phase];
      bound_pu = std::max(kOffsetDecayRatio * bound_pu, get_magnitude(sample.currents[index][phase]));
    }
  }
}

/// Returns the lowest ratio of any voltage, to ground or between phases, to its earlier value; at most 1.
double compute_voltage_ratio(const ThreePhase& voltage, const ThreePhase& earlier) {
  double ratio = 1;
  for (std::size_t phase = 0; phase < voltage.size(); ++phase) {
    const std::size_t next = (phase + 1) % voltage.size();
    for (const double weight : {0.0, 1.0}) {
      const double before = std::norm(earlier[phase] - weight * earlier[next]);
      ratio = before > kLostVoltagePu * kLostVoltagePu
                  ? std::min(ratio, std::norm(voltage[phase] - weight * voltage[next]) / before)
                  : ratio;
    }
  }
  return std::sqrt(ratio);
}

bool are_parallel(const TerminalConfig& first, const TerminalConfig& second) {
  return first.kind != TerminalKind::feeder && first.kind == second.kind &&
         first.remote_substations == second.remote_substations;
}

bool is_feeder(const TerminalConfig& terminal) { return terminal.kind == TerminalKind::feeder; }

/// A branch without the key counts as a source, which can cost a trip but causes none.
bool has_source(const TerminalConfig& terminal) { return terminal.has_source.value_or(!is_feeder(terminal)); }

bool is_transformer(const TerminalConfig& terminal) { return terminal.kind == TerminalKind::transformer; }

TerminalSet find_terminals(std::span<const TerminalConfig> terminals,
                           const std::function<bool(const TerminalConfig&)>& predicate) {
  TerminalSet matches;
  for (std::size_t position = 0; position < terminals.size(); ++position) {
    matches[position] = predicate(terminals[position]);
  }
  return matches;
}

std::vector<TerminalSet> find_parallel_circuits(std::span<const TerminalConfig> terminals) {
  std::vector<TerminalSet> circuits(terminals.size());
  for (std::size_t position = 0; position < terminals.size(); ++position) {
    circuits[position] =
        find_terminals(terminals, std::bind_front(are_parallel, std::cref(terminals[position]))).reset(position);
  }
  return circuits;
}

/// An open CT's reading leaves the phasor filter at least as fast as a fault can lower the voltage.
PhaseSet find_conducting_phases(const ThreePhase& current, const ThreePhase& earlier_current, double voltage_ratio) {
  PhaseSet phases;
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    phases[phase] =
        get_magnitude(current[phase]) > voltage_ratio * get_magnitude(earlier_current[phase]) + kDecayNoisePu;
  }
  return phases;
}

}  // namespace

OneCoreSupervisor::OneCoreSupervisor(std::span<const TerminalConfig> terminals)
    : transformers_(find_terminals(terminals, is_transformer)),
      history_(terminals.size()),
      ct_supervisor_(find_parallel_circuits(terminals), find_terminals(terminals, is_feeder),
                     find_terminals(terminals, has_source)),
      classifier_(terminals.size()) {}

BusVerdict OneCoreSupervisor::assess_bus(BusSample& sample, bool has_failed_vt) {
  if (sample.is_from_waveforms) {
    update_offset_bounds(sample);
  }
  history_.add_sample(sample);
  ct_supervisor_.on_sample(history_, has_failed_vt);
  classifier_.on_sample(history_, has_failed_vt);
  if (classifier_.get_state() == BusState::ct_failed) {
    ct_supervisor_.on_ct_failure();
  }
  voltage_ratio_ = compute_voltage_ratio(sample.voltage, history_.get_sample(kDecayTestAge).voltage);
  ct_error_pu_ = estimate_ct_error();
  return {classifier_.get_state(), classifier_.get_onset(), ct_supervisor_.has_failed_pair()};
}

/// A mismatch that has rotated away from its peak may be the sum of two errors: that of a saturated CT, then a failed
/// one.
double OneCoreSupervisor::estimate_ct_error() {
  const BusSample& sample = history_.get_sample(0);
  if (classifier_.get_state() != BusState::unbalanced ||
      sample.tick >= classifier_.get_onset() + kMaxSaturationDuration) {
    peak_mismatch_ = {};
  } else if (compute_complex_power(sample.mismatch, peak_mismatch_).real() <
             kMinDecayCosine * std::sqrt(sum_norms(sample.mismatch) * sum_norms(peak_mismatch_))) {
    return std::max(sample.mismatch_pu, get_max_magnitude(subtract_phasors(sample.mismatch, peak_mismatch_)));
  } else if (sample.mismatch_pu > get_max_magnitude(peak_mismatch_)) {
    peak_mismatch_ = sample.mismatch;
  }
  return sample.mismatch_pu;
}

void OneCoreSupervisor::update_record(std::size_t position, TerminalInput input, TerminalMonitor& monitor,
                                      TerminalRecord& record) const {
  if (classifier_.has_failed_ct(position)) {
    record.set_flag(TerminalFlag::bad_quality);
  }
  const BusSample& sample = history_.get_sample(0);
  const double step_pu =
      get_max_magnitude(subtract_phasors(sample.currents[position], history_.get_sample(1).currents[position]));
  input.error_pu = step_pu + kMismatchMargin * ct_error_pu_ + kHealthyCtErrorRatio * sample.restraint_pu +
                   (transformers_[position] ? kInrushToSecondHarmonicRatio * input.measurement.second_harmonic_pu : 0);
  // Both ends of a through current report its step, and a clock error causes at most one step of differential current.
  input.margin_pu = step_pu / 2;
  monitor.update_record(input, record);

  CtAssessment ct = ct_supervisor_.assess_ct(history_, position);
  // Only the bus sum verifies a CT. The direction does not, because a failed CT gives a wrong one, or none.
  if (sample.has_unmetered_feeder && record.direction != Direction::open && ct.status == CtStatus::verified) {
    ct.status = CtStatus::steady;
  }
  if (ct.status != CtStatus::verified) {
    record.currents.overcurrent_phases |= kCtUnverifiedBit;
  }
  if (is_disturbed(record.direction) || record.is_ct_unverified() || monitor.is_idle_voltage_due(sample.tick, record) ||
      (record.has_flag(TerminalFlag::undervoltage) && record.has_flag(TerminalFlag::breaker_closed))) {
    monitor.add_voltages(input.bus, collect_evidence(position, ct, monitor, record), record);
  } else if (record.direction == Direction::open) {
    monitor.add_voltages(input.bus, 0, record);
  }
}

/// Returns BranchVoltages::ct_evidence.
std::uint8_t OneCoreSupervisor::collect_evidence(std::size_t position, CtAssessment ct, const TerminalMonitor& monitor,
                                                 const TerminalRecord& record) const {
  const BusSample& sample = history_.get_sample(0);
  const ThreePhase& current = sample.currents[position];
  const InceptionTracker& inceptions = monitor.get_inceptions();
  const bool may_be_external =
      inceptions.may_have_external_fault(record.get_reverse_fault_phases() != 0,
                                         monitor.is_reference_reverse() || get_min_magnitude(current) < kDecayNoisePu);
  const PhaseSet decaying_phases = monitor.encode_phases(
      ~find_conducting_phases(current, history_.get_sample(kDecayTestAge).currents[position], voltage_ratio_));
  const bool is_steady = ct.status == CtStatus::verified
                             ? (ct.evidence & kCtSteadyBit) != 0 && !inceptions.may_be_distorted()
                             : ct.status == CtStatus::steady &&
                                   (!transformers_[position] || record.has_flag(TerminalFlag::bus_unbalanced));
  const bool is_loss_visible = ct.status != CtStatus::verified || !ct_supervisor_.may_saturation_cancel(sample.tick);
  return (~decaying_phases).to_ulong() | (ct.evidence & ~kCtSteadyBit) | (is_steady ? kCtSteadyBit : 0U) |
         (may_be_external ? kExternalFaultBit : 0U) |
         (is_loss_visible && !sample.has_unmetered_feeder ? kSaturationVisibleBit : 0U);
}

}  // namespace wabp
