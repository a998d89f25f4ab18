#include "measurement/shunt_switching_bound.hpp"

#include "core/phasor_math.hpp"

namespace wabp {
namespace {

/// 200 Mvar, and the phasor filter's overshoot.
constexpr double kMaxShuntCurrentPu = 2.3;
constexpr double kMinSwitchingVoltagePu = 0.85;
constexpr double kMaxSwitchingVoltageChangePu = 0.08;
/// The steepest slope of the phasor filter's response to that change.
constexpr double kMaxSwitchingVoltageStepPu = 0.012;
/// The poles of a breaker close within 5 ms, and the last one's current may then start at a zero.
constexpr std::chrono::milliseconds kPoleClosingTime = 8ms;
/// From then on, the second largest phase has at least this share of the largest.
constexpr double kMinSecondPoleRatio = 0.15;
/// Between these ages the phasors have settled, and the reference still precedes the event.
constexpr std::chrono::milliseconds kMinSettledAge = kPoleClosingTime + kFilterSettlingTime;
constexpr std::chrono::milliseconds kMaxSettledAge = 50ms;
/// Of the smallest phase to the largest.
constexpr double kMinBalanceRatio = 0.7;
/// No checkpoint from before the event is left at this age, so no window can start.
constexpr Duration kMaxSwitchingAge = kCheckpointInterval * (kMaxCheckpoints + 1);
constexpr double kSwitchingMargin = 1.1;

bool may_be_switching(const TerminalChange& change, Duration age) {
  std::array<double, 3> currents_pu{};
  std::ranges::transform(change.current_change, currents_pu.begin(), get_magnitude);
  std::ranges::sort(currents_pu);
  const auto [smallest_pu, median_pu, largest_pu] = currents_pu;
  const bool is_load_current = std::max(largest_pu, change.tick_change_pu) < kMaxShuntCurrentPu;
  const bool is_voltage_normal = change.lowest_voltage_pu > kMinSwitchingVoltagePu &&
                                 change.voltage_change_pu < kMaxSwitchingVoltageChangePu &&
                                 change.voltage_step_pu < kMaxSwitchingVoltageStepPu;
  const bool is_unbalanced = (age > kPoleClosingTime && median_pu < kMinSecondPoleRatio * largest_pu) ||
                             (age > kMinSettledAge && smallest_pu < kMinBalanceRatio * largest_pu);
  return is_load_current && is_voltage_normal && age < kMaxSwitchingAge && (!is_unbalanced || age > kMaxSettledAge);
}

}  // namespace

void ShuntSwitchingBound::update_bound(const TerminalChange& change) {
  if (!change.is_disturbed) {
    *this = {};
    last_undisturbed_tick_ = change.tick;
    return;
  }
  is_refuted_ = is_refuted_ || !may_be_switching(change, change.tick - last_undisturbed_tick_);
  peak_change_pu_ = std::max(peak_change_pu_, get_max_magnitude(change.current_change));
}

double ShuntSwitchingBound::get_bound() const { return is_refuted_ ? 0 : kSwitchingMargin * peak_change_pu_; }

}  // namespace wabp
