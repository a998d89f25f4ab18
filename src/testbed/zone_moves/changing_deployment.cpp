#include "testbed/zone_moves/changing_deployment.hpp"

#include "node/master/master.hpp"

namespace wabp {
namespace {

constexpr std::uint64_t kDeploymentStream = 0x6D6F'7600;

}  // namespace

ChangingDeployment::ChangingDeployment(const Scenario& scenario, const Plan& plan)
    : plan_(plan),
      random_(scenario.seed, kDeploymentStream),
      network_(plan, scenario.network, scenario.seed),
      grid_(plan, make_grid_events(scenario), scenario.seed),
      equipment_(plan, grid_, scenario.seed),
      schedule_(plan.nodes.size()) {
  NodeEnvironment& environment = *this;
  for (const PlanNode& node : plan.nodes) {
    NodeFiles files = make_files(plan, node.id).value();
    configs_[node.id] = files.config;
    SimulatedSource* source = node.is_master ? nullptr : &equipment_.get_source(node.id);
    nodes_.push_back(std::make_unique<SimulatedNode>(node.id, std::move(files), source, environment));
    nodes_.back()->enable_replacement();
    restart_node(node.id, DiskMode::keep);
  }
}

std::optional<NodeFiles> ChangingDeployment::make_files(const Plan& revision, NodeId node) const {
  const auto index = std::ranges::find(revision.permanent_ids.nodes, node) - revision.permanent_ids.nodes.begin();
  if (index == std::ssize(revision.nodes)) {
    return std::nullopt;
  }
  // A revision may connect any two nodes.
  KeyRing keys;
  for (const PlanNode& peer : plan_.nodes) {
    Random random(to_underlying(std::min(node, peer.id)), to_underlying(std::max(node, peer.id)));
    std::ranges::generate(keys.emplace_back(PeerKey{peer.id}).key, [&] { return random.draw_index(UINT8_MAX); });
  }
  return make_node_files(revision, revision.nodes[index], std::move(keys));
}

std::vector<NodeId> ChangingDeployment::list_outdated_nodes(const Plan& revision) const {
  std::vector<NodeId> outdated;
  for (const PlanNode& node : plan_.nodes) {
    const std::optional<NodeFiles> files = make_files(revision, node.id);
    if ((files ? format_config(files->config) : "") !=
        (configs_.contains(node.id) ? format_config(configs_.at(node.id)) : "")) {
      outdated.push_back(node.id);
    }
  }
  return outdated;
}

void ChangingDeployment::deploy_node(const Plan& revision, NodeId node) {
  SimulatedNode& simulated = get_simulated_node(node);
  configs_.erase(node);
  if (std::optional<NodeFiles> files = make_files(revision, node)) {
    configs_[node] = files->config;
    simulated.install_files(std::move(*files));
  }
  if (get_node(plan_, node).is_master || !simulated.is_running() || random_.draw_bernoulli(0.5) ||
      !simulated.replace_process(now_, Incarnation{random_.draw_bits()})) {
    simulated.stop_process(now_);
    restart_node(node, DiskMode::keep);
  }
  update_schedule(node);
}

void ChangingDeployment::kill_node(NodeId node) {
  get_simulated_node(node).kill_process(FailureScope::process, now_);
  update_schedule(node);
}

void ChangingDeployment::restart_node(NodeId node, DiskMode disk) {
  if (SimulatedNode& simulated = get_simulated_node(node); !simulated.is_running() && configs_.contains(node)) {
    simulated.get_disk().prepare_restart(disk, random_.draw_bits());
    simulated.start_process(now_, Incarnation{random_.draw_bits()});
    update_schedule(node);
  }
}

const MasterConfig* ChangingDeployment::find_master_config(NodeId node) const {
  const auto* config = is_running(node) ? std::get_if<MasterDaemonConfig>(&configs_.at(node)) : nullptr;
  return config != nullptr ? &config->master : nullptr;
}

const MasterStatus* ChangingDeployment::find_master_status(NodeId node) {
  const Master* master = get_simulated_node(node).find_responsive_master();
  if (master != nullptr) {
    master->fill_status(status_);
  }
  return master != nullptr ? &status_ : nullptr;
}

bool ChangingDeployment::submit_order(NodeId master, const SignedOrder& order) {
  Master* process = get_simulated_node(master).find_responsive_master();
  return process != nullptr && process->submit_order(order) == OrderResult::accepted;
}

OrderState ChangingDeployment::fetch_state(NodeId master) {
  const MasterStatus* status = find_master_status(master);
  if (status == nullptr) {
    throw std::runtime_error("not running");
  }
  return make_order_state(*status);
}

void ChangingDeployment::post_orders(NodeId master, std::span<const SignedOrder> orders) {
  if (!std::ranges::all_of(orders, [&](const SignedOrder& order) { return submit_order(master, order); })) {
    throw std::runtime_error("an order was not accepted");
  }
}

void ChangingDeployment::wait_for(Duration duration) {
  for (const Timestamp end = now_ + duration; now_ < end;) {
    equipment_.advance_to(now_);
    const Timestamp step_end = now_ + VirtualEquipment::kAdvanceInterval;
    while (schedule_.get_earliest().time < step_end) {
      const auto [time, node] = schedule_.get_earliest();
      get_simulated_node(node).run_iteration(time, kNever);
      update_schedule(node);
    }
    now_ = step_end;
    for (const auto& node : nodes_) {
      node->trim_queue(now_);
    }
    on_step();
  }
}

bool ChangingDeployment::transmit_datagram(SentDatagram sent) {
  const NodeId source = sent.source;
  const NodeId destination = sent.destination;
  const ByteSpan datagram = sent.bytes;
  const Timestamp now = sent.sent_at;
  for (const Timestamp arrival : network_.transmit_datagram(source, destination, datagram.size(), now).delivery_times) {
    get_simulated_node(destination).get_queue().add_datagram(datagram, arrival);
    if (arrival < schedule_.get_time(destination)) {
      update_schedule(destination);
    }
  }
  if (const auto trips = unacknowledged_trips_.find(source); trips != unacknowledged_trips_.end()) {
    const auto message = std::make_unique<Message>();
    for (MessageReader reader(datagram); reader.read_message(*message);) {
      if (const auto* acknowledgement = std::get_if<Acknowledgement>(message.get())) {
        for (const auto& [breaker, time] : trips->second) {
          on_trip(acknowledgement->window.zone, breaker, time);
        }
        unacknowledged_trips_.erase(trips);
        break;
      }
    }
  }
  return true;
}

void ChangingDeployment::trip_breaker(TerminalId breaker, Timestamp now) {
  grid_.trip_breaker(breaker, now);
  unacknowledged_trips_[get_terminal(plan_, breaker).substation].emplace_back(breaker, now);
}

}  // namespace wabp
