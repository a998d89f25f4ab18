#pragma once

#include <map>

#include "node/master/master_status.hpp"
#include "protocol/orders/order_confirmation.hpp"
#include "testbed/network/network_model.hpp"
#include "testbed/power/virtual_equipment.hpp"
#include "testbed/simulation/simulated_node.hpp"
#include "testbed/simulation/wakeup_schedule.hpp"

namespace wabp {

/// All nodes of a plan in virtual time, under a scenario's network and faults. Unlike in simulate_scenario(), the
/// caller advances the time, and may give the nodes the files of any revision that keeps the grid.
class ChangingDeployment final : public OrderPort, private NodeEnvironment {
 public:
  /// `plan` must outlive the deployment. Its indices are the permanent ids.
  ChangingDeployment(const Scenario& scenario, const Plan& plan);

  /// Is called after each VirtualEquipment::kAdvanceInterval.
  std::function<void()> on_step = [] {};
  std::function<void(ZoneId, TerminalId breaker, Timestamp)> on_trip = [](auto...) {};

  void start_faults() { grid_.start_scenario(now_ + kDefaultLookahead + VirtualEquipment::kAdvanceInterval); }

  /// Returns the nodes that do not have their files of `revision`, or that it lacks and that have any.
  std::vector<NodeId> list_outdated_nodes(const Plan& revision) const;
  /// Restarts, replaces, starts or stops `node`.
  void deploy_node(const Plan& revision, NodeId node);
  bool is_running(NodeId node) const { return nodes_[to_underlying(node)]->is_running(); }
  void kill_node(NodeId node);
  /// Does nothing if the node runs or has no files.
  void restart_node(NodeId node, DiskMode disk);

  /// Both return nullptr unless `node` is a running master. The status is valid until the next call.
  const MasterConfig* find_master_config(NodeId node) const;
  const MasterStatus* find_master_status(NodeId node);
  /// Returns whether `master` runs and accepts `order`.
  bool submit_order(NodeId master, const SignedOrder& order);

  OrderState fetch_state(NodeId master) override;
  void post_orders(NodeId master, std::span<const SignedOrder> orders) override;
  std::string get_node_name(NodeId node) const override { return get_node(plan_, node).name; }
  Timestamp read_time() override { return now_; }
  void wait_for(Duration duration) override;

 private:
  std::optional<NodeFiles> make_files(const Plan& revision, NodeId node) const;
  SimulatedNode& get_simulated_node(NodeId node) { return *nodes_[to_underlying(node)]; }
  void update_schedule(NodeId node) { schedule_.set_time(node, get_simulated_node(node).get_wakeup_time()); }
  bool transmit_datagram(SentDatagram sent) override;
  void trip_breaker(TerminalId breaker, Timestamp now) override;

  const Plan& plan_;
  Random random_;
  Timestamp now_ = std::chrono::sys_days{std::chrono::year{2027} / 1 / 1};
  NetworkModel network_;
  GridSimulator grid_;
  VirtualEquipment equipment_;
  std::vector<std::unique_ptr<SimulatedNode>> nodes_;
  /// The configuration that each node runs, or starts with.
  std::map<NodeId, DaemonConfig> configs_;
  WakeupSchedule schedule_;
  /// Each substation's trip signals for which it has yet to send the acknowledgement that names the zone.
  std::map<NodeId, std::vector<std::pair<TerminalId, Timestamp>>> unacknowledged_trips_;
  MasterStatus status_;
};

}  // namespace wabp
