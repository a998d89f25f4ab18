#pragma once

#include "testbed/power/element_index.hpp"
#include "testbed/power/power_system.hpp"

// Each function starts one disturbance on the timeline's present tick.
namespace wabp {

/// Swings the western half of the sources of `area` against all others.
void start_power_swing(PowerSystem& system, AreaId area, Duration duration);

/// Ramps the loads of `area` up and, at the end, down again.
void start_overload(PowerSystem& system, AreaId area, Duration duration);

/// Affects one phase or all three. A `vt_fuse` failure affects the voltage of the terminal's bus.
void start_instrument_failure(PowerSystem& system, TerminalId terminal, const InstrumentFailureAction& action);

void start_open_end(PowerSystem& system, TerminalId terminal, std::optional<Duration> duration);

void start_dc_loss(PowerSystem& system, NodeId substation, std::optional<Duration> duration);

/// `action.kind` is that of a position, and `action.target` names a switch or a substation.
void start_position_failure(PowerSystem& system, const InstrumentFailureAction& action);

/// Throws std::bad_optional_access if no switch has the action's name.
void operate_switch(PowerSystem& system, const SwitchAction& action);

/// Saturates the CT of the fault's terminal, and the one through which most current reaches the node behind it.
void start_ct_saturation(PowerSystem& system, const FaultPlacement& placement, const FaultAction& action);

}  // namespace wabp
