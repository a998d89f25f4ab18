#pragma once

#include <vector>

#include "platform/adapters/simulated/simulated_source.hpp"
#include "testbed/power/grid_simulator.hpp"

namespace wabp {

SimulatedSourceConfig make_source_config(const Plan& plan, NodeId substation, double one_core_percent,
                                         std::uint64_t seed);

/// The measurement sources of all substations, connected directly to a grid simulator, for runs in virtual time.
class VirtualEquipment {
 public:
  /// With advance_to() called at this interval, no update arrives for a tick that a sleeping substation has to read.
  static constexpr Duration kAdvanceInterval = 8ms;

  /// See SimulatedSourceConfig for `is_sampled`.
  VirtualEquipment(const Plan& plan, GridSimulator& simulator, std::uint64_t seed, double one_core_percent = 0,
                   bool is_sampled = false);

  void advance_to(Timestamp now);
  SimulatedSource& get_source(NodeId substation) { return sources_[to_underlying(substation)]; }

 private:
  GridSimulator& simulator_;
  std::vector<SimulatedSource> sources_;
};

}  // namespace wabp
