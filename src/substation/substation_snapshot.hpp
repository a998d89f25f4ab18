#pragma once

#include <vector>

#include "core/measurement.hpp"
#include "core/operator_order.hpp"

namespace wabp {

/// What a substation process passes to its replacement, so that protection does not pause.
struct SubstationSnapshot {
  struct AreaState {
    AreaId area{};
    Epoch epoch{};
    bool has_all_orders = false;
  };

  bool is_clock_good = false;
  std::vector<AreaState> areas;
  std::vector<SignedOrder> orders;
  /// The layout of `measurements`.
  std::vector<BusId> buses;
  std::vector<TerminalId> terminals;
  /// Oldest first.
  std::vector<Measurement> measurements;
};

}  // namespace wabp
