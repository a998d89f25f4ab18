#include "protection/measurement/two_cores/core_comparison.hpp"

#include <utility>

#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

/// The increment of the unchanged core, as a share of the changed core's.
constexpr double kMaxUnchangedRatio = 0.15;
/// A core that opens changes its waveform by the peak of the load, and one that reverses by twice that.
constexpr double kOpeningLoadMultiple = 1.5;
constexpr double kReversalLoadMultiple = 2 * kOpeningLoadMultiple;

/// A DC offset saturates one core alone as well, so `unchanged` must have carried no more than a load or a swing.
/// If `changed` reads between `unchanged` and the earlier `load_pu`, then `unchanged` has fallen further.
bool has_changed_alone(const CoreMonitor& changed, const CoreMonitor& unchanged, double load_pu, bool is_swinging) {
  const std::size_t phase = wabp::find_largest_phase(changed.get_reading().increment);
  const double increment_pu = std::abs(changed.get_reading().increment[phase]);
  return increment_pu > changed.get_onset_threshold() &&
         (sum_norms(changed.get_reading().current) < sum_norms(unchanged.get_reading().current) ||
          get_max_magnitude(changed.get_reading().current) > load_pu) &&
         get_max_value(unchanged.get_reading().increment) < kMaxUnchangedRatio * increment_pu &&
         increment_pu < kReversalLoadMultiple * get_magnitude(unchanged.get_reading().current[phase]) &&
         (is_swinging || !unchanged.may_have_offset()) && !unchanged.is_distorted(phase);
}

bool is_quiet(const CoreMonitor& core) {
  return !core.may_be_external() && get_max_value(core.get_reading().increment) < core.get_onset_threshold();
}

}  // namespace

void CoreComparison::add_readings(const std::array<CoreMonitor, 2>& cores, const VoltageMonitor& voltage) {
  failed_core_.reset();
  falsely_external_core_.reset();
  if (is_quiet(cores[0]) && is_quiet(cores[1])) {
    changed_core_.reset();
    attenuated_cores_.reset();
    load_pu_ =
        std::max(get_max_magnitude(cores[0].get_reading().current), get_max_magnitude(cores[1].get_reading().current));
    comparable_until_ = voltage.get_tick() + kErrorHoldTime;
    return;
  }
  detect_failure(cores, voltage);
  compare_directions(cores, voltage.get_tick());
}

void CoreComparison::detect_failure(const std::array<CoreMonitor, 2>& cores, const VoltageMonitor& voltage) {
  const std::optional<std::size_t> previous_core = std::exchange(changed_core_, std::nullopt);
  for (std::size_t index = 0; index < cores.size() && voltage.is_unchanged(); ++index) {
    changed_core_ =
        has_changed_alone(cores[index], cores[1 - index], load_pu_, voltage.is_swinging()) ? index : changed_core_;
  }
  failed_core_ = changed_core_ == previous_core ? changed_core_ : std::nullopt;
}

void CoreComparison::compare_directions(const std::array<CoreMonitor, 2>& cores, Tick tick) {
  const PhaseSamples& first = cores[0].get_reading().increment;
  const PhaseSamples& second = cores[1].get_reading().increment;
  const double threshold_pu = cores[0].get_onset_threshold();
  const double max_opening_increment_pu = kOpeningLoadMultiple * load_pu_ + threshold_pu / 2;
  for (std::size_t phase = 0; phase < first.size(); ++phase) {
    const double excess_pu = std::abs(first[phase]) - std::abs(second[phase]);
    if (std::abs(excess_pu) > max_opening_increment_pu) {
      attenuated_cores_.set(excess_pu > 0 ? 1 : 0);
    }
    // One core is reversed. The other may saturate later, and would then look open.
    if (first[phase] * second[phase] < 0 &&
        std::min(std::abs(first[phase]), std::abs(second[phase])) > max_opening_increment_pu) {
      comparable_until_ = {};
    }
  }
  if (tick >= comparable_until_ || cores[0].may_be_external() == cores[1].may_be_external()) {
    return;
  }
  const std::size_t external_index = cores[0].may_be_external() ? 0 : 1;
  const PhaseSamples& forward_increment = cores[1 - external_index].get_reading().increment;
  const std::size_t phase = wabp::find_largest_phase(forward_increment);
  if (!attenuated_cores_[1 - external_index] &&
      std::min(std::abs(forward_increment[phase]), std::abs(first[phase] + second[phase])) >
          kReversalLoadMultiple * load_pu_ + threshold_pu) {
    falsely_external_core_ = external_index;
  }
}

}  // namespace wabp
