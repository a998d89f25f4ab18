#include "measurement/one_core/bus_fault_proof.hpp"

#include <numbers>

#include "core/phasor_math.hpp"
#include "measurement/one_core/mismatch_signatures.hpp"

namespace wabp {
namespace {

/// Longer than the phasor filter, so that no transition between two gains of a CT lasts as long.
constexpr int kProofTickCount = 22;
/// A breaker conducts before its position input changes, and its CT may have failed while it was open.
constexpr int kPositionDelayTickCount = 30;
/// The ratio and phase errors of class 5P together.
constexpr double kLinearCtErrorRatio = 0.025;
/// A saturated core loses at most this multiple of its distortion.
constexpr double kLossToDistortionRatio = 10;
/// The loss grows without a bound as the distortion approaches this share of the reading.
constexpr double kMaxBoundedDistortionRatio = 0.7;
constexpr double kUnboundedLossRatio = 100;
/// The distortion of a smaller reading is noise.
constexpr double kMinDistortedCurrentPu = 0.05;
/// A DC offset may block a core that reads under this share of its recent peak.
constexpr double kBlockedCoreRatio = 0.3;
/// The voltage across the reactance between the VT and a bus fault, and its share of that across the resistance.
constexpr double kMaxReactiveVoltagePu = 0.02;
constexpr double kMaxReactiveVoltageRatio = 0.25;
/// Only magnitudes exclude a reversed CT, so they must differ by this share beyond every bounded error.
constexpr double kReversalMarginRatio = 0.1;
/// Of the largest current. A DC offset can take current from both cores of a CT without distorting them.
constexpr double kSecondCoreMarginRatio = 0.5;
/// An external fault can leave a core at its knee, where a low distortion is no proof of a low loss.
constexpr double kStressedLossRatio = 1.25;
constexpr std::chrono::milliseconds kStressHoldTime = 100ms;
/// A bus fault unbalances its bus section sooner after it has disturbed the voltage.
constexpr int kExternalFaultTickCount = 4;
constexpr int kDirectionCount = 120;

/// The primary currents that a core with the right ratio and polarity may carry in one phase: its reading, plus a loss
/// that lags the reading by up to 90 degrees, plus an error in any direction.
class CurrentRegion {
 public:
  CurrentRegion() = default;
  CurrentRegion(const CoreMeasurement& core, std::size_t phase, double offset_bound_pu, bool is_stressed)
      : reading_(core.current[phase]) {
    const double reading_pu = get_magnitude(reading_);
    const double distortion_pu = core.distortion_pu[phase];
    const double margin_pu = reading_pu - distortion_pu / kMaxBoundedDistortionRatio;
    error_pu_ =
        kNoiseCurrentPu + kOffsetLeakage * offset_bound_pu + kLinearCtErrorRatio * reading_pu + core.impulse_error_pu;
    if (std::max(reading_pu, distortion_pu) > kMinDistortedCurrentPu) {
      max_loss_ratio_ = margin_pu > 0
                            ? std::min(kLossToDistortionRatio * distortion_pu / margin_pu, kUnboundedLossRatio)
                            : kUnboundedLossRatio;
    }
    max_loss_ratio_ = std::max(max_loss_ratio_, is_stressed ? kStressedLossRatio : 0);
    blocked_current_pu_ = reading_pu < kBlockedCoreRatio * offset_bound_pu ? offset_bound_pu : 0;
  }

  /// Returns the largest component, in the unit `direction`, of any current in the region.
  double compute_max_component(Phasor direction) const {
    const Phasor relative = multiply_phasor(reading_, std::conj(direction));
    const Phasor loss{std::max(relative.real(), 0.0), std::max(relative.imag(), 0.0)};
    return relative.real() + max_loss_ratio_ * get_magnitude(loss) + error_pu_ + blocked_current_pu_;
  }

  /// Returns a bound on compute_max_component() if the core is reversed.
  double compute_reversed_component(Phasor direction) const {
    return compute_max_component(-direction) + kReversalMarginRatio * get_magnitude(reading_);
  }

  /// Returns whether compute_max_component() is negative with any loss and any gain from 0.
  bool opposes_direction(Phasor direction) const {
    const Phasor relative = multiply_phasor(reading_, std::conj(direction));
    return std::max(relative.real(), relative.imag()) + error_pu_ < 0;
  }

 private:
  Phasor reading_;
  double max_loss_ratio_ = 0;
  double error_pu_ = 0;
  double blocked_current_pu_ = 0;
};

/// Returns the CTs whose failure cannot explain the mismatch of `phase`.
/// The currents of a healthy bus section sum to 0. A failure is therefore excluded by any direction in which that sum
/// stays negative, whichever currents of their regions the CTs carry.
TerminalSet find_cleared_cts(const BusSample& sample, const BusReadings& readings, std::size_t phase,
                             bool is_stressed) {
  const std::size_t terminal_count = readings.terminals.size();
  std::array<CurrentRegion, kMaxZoneTerminals> regions;
  std::array<std::optional<CurrentRegion>, kMaxZoneTerminals> second_regions;
  for (std::size_t index = 0; index < terminal_count; ++index) {
    const TerminalMeasurement& terminal = *readings.terminals[index];
    regions[index] = {terminal, phase, sample.offset_bounds_pu[index][phase], is_stressed};
    if (terminal.second_core && terminal.second_core->is_valid) {
      second_regions[index] = {*terminal.second_core, phase, sample.offset_bounds_pu[index][phase], is_stressed};
    }
  }
  const Phasor rotation = std::polar(1.0, 2 * std::numbers::pi / kDirectionCount);
  Phasor direction = 1;
  TerminalSet cleared_of_gain_error;
  TerminalSet cleared_of_reversal;
  for (int step = 0; step < kDirectionCount; ++step, direction = multiply_phasor(direction, rotation)) {
    std::array<double, kMaxZoneTerminals> components{};
    double sum = 0;
    for (std::size_t index = 0; index < terminal_count; ++index) {
      sum += components[index] = regions[index].compute_max_component(direction);
    }
    for (std::size_t index = 0; index < terminal_count; ++index) {
      const double others = sum - components[index];
      const auto& second_region = second_regions[index];
      const bool is_confirmed =
          second_region && std::max(sum, others + second_region->compute_max_component(direction)) <
                               -kSecondCoreMarginRatio * sample.restraint_pu;
      if (is_confirmed || (others < 0 && regions[index].opposes_direction(direction))) {
        cleared_of_gain_error.set(index);
      }
      if (is_confirmed || others + regions[index].compute_reversed_component(direction) < 0) {
        cleared_of_reversal.set(index);
      }
    }
  }
  return cleared_of_gain_error & cleared_of_reversal;
}

/// Returns whether the voltage locates the mismatch at the bus section: no reactance lies between them.
bool is_mismatch_resistive(const BusSample& sample) {
  const Phasor voltage = project_on_mismatch(sample.voltage, sample);
  return std::abs(voltage.imag()) < kMaxReactiveVoltagePu + kMaxReactiveVoltageRatio * voltage.real();
}

}  // namespace

void BusFaultProof::on_sample(const SampleHistory& history, const BusReadings& readings, bool has_forward_terminal) {
  const BusSample& sample = history.get_sample(0);
  for (std::size_t index = 0; index < readings.terminals.size(); ++index) {
    current_check_.add_reading(index, *readings.terminals[index], sample.closed_breakers[index]);
  }
  const PhaseSet flowing_phases = current_check_.finish_tick(readings.bus);
  const bool is_balanced = sample.mismatch_pu <= get_mismatch_pickup(sample);
  external_tick_count_ = is_balanced && readings.is_voltage_disturbed ? external_tick_count_ + 1 : 0;
  if (external_tick_count_ >= kExternalFaultTickCount) {
    stressed_until_ = sample.tick + kStressHoldTime;
  }
  is_complete_ = false;
  if (is_balanced || has_forward_terminal || !readings.is_voltage_disturbed ||
      sample.tick != history.get_sample(1).tick + 1ms || !is_mismatch_resistive(sample)) {
    tick_count_ = 0;
    return;
  }
  const PhaseSet faulted_phases = find_dominant_phases(sample);
  TerminalSet cleared_cts;
  for (std::size_t phase = 0; phase < faulted_phases.size(); ++phase) {
    if (faulted_phases[phase]) {
      cleared_cts |= find_cleared_cts(sample, readings, phase, sample.tick < stressed_until_);
    }
  }
  tick_count_ = cleared_cts.any() && (history.get_conducting_terminals() & ~cleared_cts).none() ? tick_count_ + 1 : 0;
  const bool relies_on_position = cleared_cts.count() < readings.terminals.size();
  is_complete_ = tick_count_ >= kProofTickCount + (relies_on_position ? kPositionDelayTickCount : 0) &&
                 (flowing_phases & faulted_phases).any();
}

}  // namespace wabp
