#pragma once

#include <string>
#include <vector>

#include "node/master/master_status.hpp"
#include "testbed/network/network_model.hpp"
#include "testbed/power/grid_simulator.hpp"
#include "testbed/scenario/scenario.hpp"
#include "testbed/simulation/simulated_node.hpp"

namespace wabp {

/// After the last failure has ended, each area is protected and has no alarm within this time.
inline constexpr Duration kMaxRecoveryTime = 60s;

/// Compares the nodes with those of a healthy, quiet deployment.
class RecoveryCheck {
 public:
  static constexpr Duration kSampleInterval = 100ms;

  /// `scenario`, `plan`, `grid` and `nodes`, which is indexed by NodeId, must outlive the check.
  RecoveryCheck(const Scenario& scenario, const Plan& plan, std::span<const std::unique_ptr<SimulatedNode>> nodes,
                const GridSimulator& grid, NetworkModel& network, Timestamp now);

  /// Describes each difference. Call it once in each kSampleInterval, `elapsed` after the last failure has ended.
  /// A held alarm counts only if its cause has recurred, or was too recent for it to end within kMaxRecoveryTime.
  std::vector<std::string> find_defects(Duration elapsed);

 private:
  struct NodeSample {
    std::uint64_t frame_count = 0;
    /// Of datagrams and commands, for the causes that raise a held alarm.
    std::uint64_t rejection_count = 0;
    Duration last_rejection_at{};
    /// One of its intact paths on the second network takes longer than the command deadline, which raises an alarm.
    bool has_slow_second_path = false;
  };

  void add_alarm_defects(const PlanNode& node, AlarmSet alarms, std::uint64_t rejection_count, Duration elapsed,
                         std::vector<std::string>& defects);
  void add_zone_defects(const PlanNode& node, const MasterStatus& status, std::vector<std::string>& defects) const;
  /// Returns whether `zone_name` is the bus zone of a double busbar with a closed coupler whose CT has one core.
  bool has_closed_one_core_coupler(NodeId substation, const std::string& zone_name) const;

  const Scenario& scenario_;
  const Plan& plan_;
  const GridSimulator& grid_;
  std::span<const std::unique_ptr<SimulatedNode>> nodes_;
  /// An instrument, a position input or a DC supply stays failed, which only the grid simulator could repair.
  bool has_failed_equipment_;
  /// A CT counts as repaired only once it has carried several times its noise, which a light load does not reach.
  bool had_failed_ct_;
  /// Indexed by NodeId.
  std::vector<NodeSample> samples_;
};

}  // namespace wabp
