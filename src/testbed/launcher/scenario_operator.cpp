#include "testbed/launcher/scenario_operator.hpp"

#include <fmt/core.h>

#include "operations/monitor/order_client.hpp"
#include "planning/planner/deployment.hpp"
#include "platform/config/config_file.hpp"
#include "platform/runtime/clock.hpp"
#include "testbed/scenario/target_resolver.hpp"

namespace wabp {

struct ScenarioOperator::Deployment {
  OperatorKey key;
  /// The masters on this host.
  std::map<NodeId, MasterDaemonConfig> masters;
};

ScenarioOperator::ScenarioOperator(const RunSetup& setup, std::vector<int> cpu_indices)
    : setup_(setup), cpu_indices_(std::move(cpu_indices)), deployment_(std::make_unique<Deployment>()) {
  for (const NodeId id : setup.placement.get_host_nodes(setup.host_index)) {
    if (const PlanNode& node = get_node(setup.plan, id); node.is_master && has_orders(setup.scenario)) {
      deployment_->masters.emplace(id, read_master_config(get_node_config_path(setup.output_directory, node)));
    }
  }
  if (!deployment_->masters.empty()) {
    deployment_->key = read_operator_key(setup.output_directory / "operator.key");
  }
}

ScenarioOperator::~ScenarioOperator() = default;

void ScenarioOperator::send_order(OrderRecord record) {
  for (const OrderAnswer& answer : record.answers) {
    if (!deployment_->masters.contains(answer.master)) {
      throw PlacementError(fmt::format("{} does not run on the coordinator's host, which gives the orders",
                                       get_node(setup_.plan, answer.master).name));
    }
  }
  clients_.push_back(std::async(std::launch::async, &ScenarioOperator::execute_order, this, std::move(record)));
}

OrderRecord ScenarioOperator::execute_order(OrderRecord record) const {
  restore_default_priority();
  set_cpu_affinity(cpu_indices_);
  std::this_thread::sleep_for(record.order.issued_at - read_system_time());
  MasterClients masters;
  for (const OrderAnswer& answer : record.answers) {
    masters.emplace_back(deployment_->masters.at(answer.master));
  }
  const auto get_answer = [&](NodeId master) -> OrderAnswer& {
    return *std::ranges::find(record.answers, master, &OrderAnswer::master);
  };
  const OrderObserver observer{
      .on_accepted = [&](NodeId master) { get_answer(master).accepted_at = read_system_time(); },
      .on_logged = [&](NodeId master) { get_answer(master).logged_at = read_system_time(); },
      .on_confirmed = [&] { record.confirmed_at = read_system_time(); }};
  wabp::execute_order(masters, record.order, deployment_->key, kDefaultOrderTimeout, observer);
  return record;
}

std::vector<OrderRecord> ScenarioOperator::take_records() {
  std::vector<OrderRecord> records;
  std::ranges::transform(clients_, std::back_inserter(records), [](auto& client) { return client.get(); });
  clients_.clear();
  return records;
}

}  // namespace wabp
