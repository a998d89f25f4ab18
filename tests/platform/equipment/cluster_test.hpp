#pragma once

#include <set>

#include "apps/end_to_end/program_test.hpp"
#include "planning/planner/deployment.hpp"
#include "planning/planner/node_config.hpp"
#include "platform/adapters/test_station.hpp"
#include "platform/runtime/udp_socket.hpp"
#include "platform/storage/log_directory.hpp"
#include "support/star_plan.hpp"

namespace wabp {

/// Runs the daemons of a 220 kV, 50 Hz grid without the testbed.
class ClusterTest : public ProgramTest {
 protected:
  /// Long enough for the daemons to verify their clocks and for a master to gain authority.
  static constexpr std::chrono::seconds kStartupTime = 3s;

  using EquipmentFactory = std::function<EquipmentConfig(const SubstationConfig&)>;

  void start_cluster(const std::vector<double>& susceptances_pu, const EquipmentFactory& make_equipment) {
    write_cluster(susceptances_pu, make_equipment);
    start_daemons();
  }

  void write_cluster(const std::vector<double>& susceptances_pu, const EquipmentFactory& make_equipment) {
    plan = make_star_plan(susceptances_pu);
    // Deadlines are tested in virtual time.
    plan.areas[0].timing.command_deadline = plan.areas[0].timing.window_length = 1s;
    std::vector<UdpSocket> port_reservations;
    std::generate_n(std::back_inserter(port_reservations), plan.nodes.size(),
                    [] { return UdpSocket(SocketAddress{}); });
    write_deployment(
        plan, make_key_rings(plan), directory.get_path(),
        {.get_listen_address =
             [&](NodeId node) { return to_string(port_reservations[to_underlying(node)].get_local_address()); },
         .customize_master = [](MasterDaemonConfig& config) { config.runtime.polling = PollingMode::sleep; },
         .customize_substation =
             [&](SubstationDaemonConfig& config) { config.equipment = make_equipment(config.substation); }});
  }

  void start_daemons() {
    for (const PlanNode& node : plan.nodes) {
      daemons.push_back(start_program({node.is_master ? "wabp-master" : "wabp-substation", "--config",
                                       get_node_config_path(directory.get_path(), node)}));
    }
  }

  /// Returns "<substation> <zone>" for each command in the breaker logs that was executed.
  std::multiset<std::string> stop_cluster() {
    std::multiset<std::string> trips;
    for (const PlanNode& node : plan.nodes) {
      daemons[to_underlying(node.id)].send_signal(SIGTERM);
      expect_exit_status(daemons[to_underlying(node.id)], 0);
      for (const LogEntry& entry : read_log(get_node_directory(directory.get_path(), node) / "data").entries) {
        const auto* command = std::get_if<CommandEntry>(&entry);
        if (command != nullptr && command->verdict == Verdict::executed && !node.is_master) {
          trips.insert(node.name + " " + plan.zones[to_underlying(command->decision.window.zone)].name);
        }
      }
    }
    return trips;
  }

  const std::chrono::sys_seconds start_time =
      std::chrono::ceil<std::chrono::seconds>(read_system_time()) + kStartupTime;
  Plan plan;
  std::vector<ChildProcess> daemons;
};

}  // namespace wabp
