#include "protection/rule/remote_tap.hpp"

#include "protection/rule/rotation_fit.hpp"
#include "protection/rule/two_core_check.hpp"

namespace wabp {
namespace {

/// Shares of the through current: a shift by any angle, and a step of 12 degrees since the checkpoint.
constexpr std::int64_t kUnverifiedTapErrorPercent = 200;
constexpr std::int64_t kTapStepPercent = 21;
/// The positive and the negative sequence add up to at most 1.16 times the largest phase.
constexpr std::int64_t kTapMarginPercent = 125;

/// Returns the largest error of the planned ratio that the through currents of the checkpoints allow.
std::int64_t bound_tap_error_percent(ZoneRecords records) {
  std::int64_t error_percent = kUnverifiedTapErrorPercent;
  for (std::size_t index = 0; index < kMaxCheckpoints; ++index) {
    if (!std::ranges::all_of(records, [index](const TerminalRecord* record) {
          return index < record->checkpoints.size() && record->checkpoints[index].is_usable();
        })) {
      continue;
    }
    BranchCurrents currents;
    for (const TerminalRecord* record : records) {
      currents.add_terminal(record->checkpoints[index].currents, record->end.number);
    }
    const std::int64_t mismatch = currents.compute_mismatch() + currents.get_error_bound();
    error_percent = std::min(error_percent, kTapStepPercent + 100 * mismatch / (currents.get_smallest_current() + 1));
  }
  return error_percent;
}

}  // namespace

bool may_be_remote_tap_error(const ZoneSettings& settings, ZoneRecords records) {
  if (records.size() > kMaxBranchTerminals || std::ranges::none_of(records, &TerminalRecord::has_voltage_angles)) {
    return false;
  }
  const std::int64_t error_percent = bound_tap_error_percent(records) * kTapMarginPercent / 100;
  return any_core_choice(records, [&](const auto& choice) {
    BranchCurrents currents;
    for (std::size_t index = 0; index < choice.size(); ++index) {
      currents.add_terminal(*choice[index], records[index]->end.number);
    }
    const std::int64_t half_pickup = settings.pickup_milli_pu * kCurrentUnitsPerPu / 2000;
    return currents.get_end_count() == 2 &&
           currents.compute_mismatch() <=
               half_pickup + currents.get_error_bound() + currents.get_smallest_current() * error_percent / 100;
  });
}

}  // namespace wabp
