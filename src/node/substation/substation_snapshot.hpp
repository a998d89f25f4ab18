#pragma once

#include <optional>
#include <vector>

#include "common/core/input_state.hpp"
#include "common/core/measurement_layout.hpp"
#include "common/core/operator_order.hpp"
#include "common/core/terminal_record.hpp"
#include "node/substation/lockout_monitor.hpp"

namespace wabp {

/// What a substation process passes to its replacement, so that protection does not pause.
struct SubstationSnapshot {
  struct AreaState {
    AreaId area{};
    Epoch epoch{};
    bool has_all_orders = false;
    /// See CoverageReporter::close_interval().
    std::optional<Tick> covered_until;
  };

  struct TickRecords {
    Tick tick;
    std::vector<TerminalRecord> records;
  };

  struct OffsetMargin {
    NodeId far_end{};
    /// See OffsetBound::get_margin().
    Duration margin{};
  };

  struct OpenCore {
    TerminalId terminal{};
    bool is_second_core = false;
  };

  bool is_clock_good = false;
  std::vector<LockoutState> lockouts;
  /// The breakers of the bays that may have been transferred to another busbar without a change of their inputs.
  std::vector<TerminalId> suspect_bays;
  /// See CtMonitor::get_suspected_open_core().
  std::vector<OpenCore> suspected_open_cores;
  std::vector<OffsetMargin> offset_margins;
  std::vector<AreaState> areas;
  std::vector<SignedOrder> orders;
  /// The latest tick that the process has handled.
  Tick last_tick;
  /// Of `records`.
  MeasurementLayout layout;
  /// The latest records as they were sent, oldest first, on which a command in flight may rest.
  std::vector<TickRecords> records;
  /// The last stNum of the GOOSE trip data set, or 0.
  std::uint32_t goose_st_num = 0;
  std::vector<InputState> goose_inputs;
};

}  // namespace wabp
