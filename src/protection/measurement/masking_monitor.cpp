#include "protection/measurement/masking_monitor.hpp"

#include <algorithm>
#include <cmath>

namespace wabp {
namespace {

/// No fault holds the voltage down for longer, so the terminal is then de-energized or its VT has failed.
constexpr std::chrono::milliseconds kMaxMaskingDuration = 3s;
/// Local relays clear any one fault within this time.
constexpr std::chrono::milliseconds kMaxMaskingFaultDuration = 1s;
/// A fault's current must rise by more than this to get from the differential's dropout level to its pickup.
constexpr double kUnmaskingRatio = 1.1;
constexpr double kVoltageNoisePu = 0.001;

bool is_voltage_lost(double squared_voltage) { return squared_voltage < kLostVoltagePu * kLostVoltagePu; }

bool is_masking_unchanged(double squared_voltage_before, double squared_voltage) {
  return !is_voltage_lost(squared_voltage_before) ||
         std::sqrt(squared_voltage) + kVoltageNoisePu < kUnmaskingRatio * std::sqrt(squared_voltage_before);
}

}  // namespace

void MaskingMonitor::update_record(const BusSample& sample, bool has_failed_vt, TerminalRecord& record) {
  const auto& [a, b, c] = sample.voltage;
  const LoopVoltages voltages{std::norm(a),         std::norm(b),         std::norm(c),
                              std::norm(a - b) / 3, std::norm(b - c) / 3, std::norm(c - a) / 3};
  record.set_flag(TerminalFlag::undervoltage, std::ranges::any_of(voltages, is_voltage_lost));
  last_change_tick_ = has_current_change(record.direction) ? sample.tick : last_change_tick_;
  if (sample.tick == get_checkpoint_tick(sample.tick) && !record.checkpoints.empty()) {
    get_checkpoint_voltages(sample.tick, 0) = voltages;
    record.checkpoints.front().set_condition(classify_checkpoint(sample.tick, has_failed_vt, record));
  }
  for (std::size_t index = 0; index < record.checkpoints.size(); ++index) {
    Checkpoint& checkpoint = record.checkpoints[index];
    if (checkpoint.get_condition() == CheckpointCondition::undervoltage &&
        !std::ranges::equal(get_checkpoint_voltages(sample.tick, index), voltages, is_masking_unchanged)) {
      checkpoint.set_condition(CheckpointCondition::inconclusive);
    }
  }
}

CheckpointCondition MaskingMonitor::classify_checkpoint(Tick tick, bool has_failed_vt, const TerminalRecord& record) {
  const bool has_undervoltage =
      record.has_flag(TerminalFlag::breaker_closed) && record.has_flag(TerminalFlag::undervoltage);
  undervoltage_since_ = has_undervoltage ? std::min(undervoltage_since_, tick) : Tick::max();
  // Behind a failed VT, only the currents show a fault nearby. It can draw the terminal's current down as well as up.
  const bool may_mask = has_undervoltage && (has_failed_vt ? record.checkpoints.front().has_overcurrent() ||
                                                                 tick < last_change_tick_ + kMaxMaskingFaultDuration
                                                           : tick < undervoltage_since_ + kMaxMaskingDuration);
  if (!record.has_flag(TerminalFlag::bus_unbalanced) && !record.has_flag(TerminalFlag::instrument_failed)) {
    return may_mask ? CheckpointCondition::undervoltage : CheckpointCondition::normal;
  }
  return may_mask || record.has_flag(TerminalFlag::bus_faulted) ? CheckpointCondition::inconclusive
                                                                : CheckpointCondition::bus_unbalanced;
}

MaskingMonitor::LoopVoltages& MaskingMonitor::get_checkpoint_voltages(Tick tick, std::size_t index) {
  const auto number = static_cast<std::size_t>(tick.time_since_epoch() / kCheckpointInterval);
  return checkpoint_voltages_[(number - index) % kMaxCheckpoints];
}

}  // namespace wabp
