#pragma once

#include "common/core/terminal_record.hpp"
#include "protection/measurement/bus_sample.hpp"

namespace wabp {

inline constexpr double kLostVoltagePu = 0.5;

/// Notes in one terminal's record when another fault may have masked a fault of its zones by taking their voltage.
class MaskingMonitor {
 public:
  /// Sets TerminalFlag::undervoltage and each checkpoint's condition. The rest of `record` is complete.
  void update_record(const BusSample& sample, bool has_failed_vt, TerminalRecord& record);

 private:
  /// Squared magnitudes of the three phase-to-ground and the three phase-to-phase voltages, in per unit.
  using LoopVoltages = std::array<double, 6>;

  CheckpointCondition classify_checkpoint(Tick tick, bool has_failed_vt, const TerminalRecord& record);
  LoopVoltages& get_checkpoint_voltages(Tick tick, std::size_t index);

  std::array<LoopVoltages, kMaxCheckpoints> checkpoint_voltages_{};
  Tick undervoltage_since_ = Tick::max();
  /// The latest tick at which the terminal's current differed from its reference.
  Tick last_change_tick_;
};

}  // namespace wabp
