#include "testbed/simulation/simulation.hpp"

#include <fmt/core.h>
#include <map>

#include "planning/planner/node_config.hpp"
#include "testbed/network/flood.hpp"
#include "testbed/power/virtual_equipment.hpp"
#include "testbed/record/traffic_recorder.hpp"
#include "testbed/scenario/scenario_executor.hpp"
#include "testbed/simulation/buffered_environment.hpp"
#include "testbed/simulation/recovery.hpp"
#include "testbed/simulation/rollout.hpp"
#include "testbed/simulation/simulated_operator.hpp"
#include "testbed/simulation/wakeup_schedule.hpp"
#include "testbed/simulation/worker_pool.hpp"

namespace wabp {
namespace {

constexpr std::uint64_t kRandomStream = 0x7369'6D00;
/// A simulation starts in the second that follows this instant.
constexpr Timestamp kEarliestStart = std::chrono::sys_days{std::chrono::year{2027} / 1 / 1};
constexpr Duration kStartupTimeout = 10s;
/// With more threads, a round takes as long as its masters do.
constexpr std::size_t kMinNodesPerThread = 10;

class Simulation final : private Testbed, private NodeEnvironment, private Rollout::Controls {
 public:
  Simulation(const Scenario& scenario, const Plan& plan, const SimulationOptions& options)
      : scenario_(scenario),
        plan_(plan),
        options_(options),
        random_(scenario.seed, kRandomStream),
        now_(kEarliestStart + std::chrono::milliseconds(random_.draw_index(1000))),
        next_grid_advance_(now_),
        topology_(make_topology(plan)),
        recorder_(topology_),
        network_(plan, scenario.network, scenario.seed),
        rollout_(scenario.grid_change ? std::make_optional<Rollout>(scenario_, plan) : std::nullopt),
        grid_(plan, make_grid_events(scenario_), scenario.seed),
        equipment_(plan, grid_, scenario.seed, scenario.one_core_percent, scenario.uses_waveforms),
        schedule_(plan.nodes.size()),
        min_path_delay_(from_milliseconds(plan.delay_range.value_or(DelayRange{}).min_ms)),
        needs_disk_snapshots_(uses_old_disk(scenario)) {
    std::vector<KeyRing> key_rings = make_key_rings(plan, scenario.seed);
    NodeEnvironment& environment = *this;
    for (const PlanNode& node : plan.nodes) {
      SimulatedSource* source = node.is_master ? nullptr : &equipment_.get_source(node.id);
      nodes_.push_back(std::make_unique<SimulatedNode>(
          node.id, make_node_files(plan, node, std::move(key_rings[to_underlying(node.id)])), source,
          environments_.emplace_back(environment)));
      if (node.is_master) {
        nodes_.back()->set_slowdown(options.master_slowdown);
      }
      if (rollout_ && rollout_->has_step(node.id)) {
        nodes_.back()->enable_replacement();
      }
    }
  }

  SimulationResult run_scenario() {
    const bool is_started = start_nodes();
    const Timestamp time_zero = to_tick(now_ + kDefaultLookahead + VirtualEquipment::kAdvanceInterval);
    if (is_started) {
      run_events(time_zero);
    } else {
      record_.invalid_reasons.push_back(
          fmt::format("not every area was protected {} ms after the start", to_milliseconds(kStartupTimeout)));
    }
    SimulationResult result{.degradations = find_degradations()};
    complete_record(time_zero);
    result.record = std::move(record_);
    for (const PlanNode& node : plan_.nodes) {
      if (node.is_master) {
        result.master_disks.emplace(node.id, get_disk(node.id).get_store());
      }
    }
    if (is_started && options_.checks_recovery) {
      end_failures();
      wait_for_recovery(result);
    }
    return result;
  }

 private:
  bool start_nodes() {
    for (const PlanNode& node : plan_.nodes) {
      start_process(node.id, now_ + from_milliseconds(random_.draw_uniform(0, 5)));
    }
    const auto is_ready = [this](const AreaConfig& area) { return is_area_protected(area); };
    for (const Timestamp timeout = now_ + kStartupTimeout; now_ < timeout;) {
      run_until(now_ + VirtualEquipment::kAdvanceInterval);
      if (std::all_of(plan_.areas.begin(), plan_.areas.end(), is_ready)) {
        return true;
      }
    }
    return false;
  }

  void run_events(Timestamp time_zero) {
    grid_.start_scenario(time_zero);
    if (rollout_) {
      rollout_->start_scenario(time_zero);
    }
    Testbed& testbed = *this;
    ScenarioExecutor& executor = executor_.emplace(scenario_, plan_, testbed, time_zero);
    while (now_ < executor.get_end_time()) {
      run_until(std::min(executor.get_end_time(), next_grid_advance_));
      if (options_.report_progress) {
        options_.report_progress(now_ - time_zero, executor.get_end_time() - time_zero);
      }
    }
    record_.orders = operator_.get_records();
    record_.events = executor.get_injected_events();
    if (rollout_) {
      std::ranges::copy(rollout_->get_injected_events(), std::back_inserter(record_.events));
      record_.removed_terminals = rollout_->list_removed_terminals();
    }
    record_.invalid_reasons = executor.get_invalid_reasons();
    std::ranges::move(grid_.get_invalid_reasons(), std::back_inserter(record_.invalid_reasons));
  }

  void end_failures() {
    executor_.reset();
    detectors_.clear();
    floods_.clear();
    network_.clear_changes();
    for (const PlanNode& node : plan_.nodes) {
      get_simulated_node(node.id).end_failures(now_);
      update_schedule(node.id);
      if (!get_simulated_node(node.id).is_running()) {
        restart_node(node.id, DiskMode::keep);
      }
    }
  }

  void wait_for_recovery(SimulationResult& result) {
    RecoveryCheck check(scenario_, plan_, nodes_, grid_, network_, now_);
    result.recovery_defects = check.find_defects({});
    while (!result.recovery_defects.empty() && result.recovery_time < kMaxRecoveryTime) {
      run_until(now_ + RecoveryCheck::kSampleInterval);
      result.recovery_time += RecoveryCheck::kSampleInterval;
      result.recovery_defects = check.find_defects(result.recovery_time);
    }
  }

  void run_until(Timestamp end) {
    while (now_ < end) {
      next_event_ = executor_ ? executor_->get_next_deadline() : kNever;
      Timestamp limit = std::min(end, next_grid_advance_);
      for (const auto& [node, flood] : floods_) {
        limit = std::min(limit, flood.get_next_send_time());
      }
      run_nodes_until(limit);
      if (now_ >= next_grid_advance_) {
        advance_grid();
      }
      if (executor_) {
        executor_->advance_to(now_);
      }
      send_floods();
    }
  }

  /// Runs the shared queues until `limit`, a scenario event or a node's wake-up. Returns the time of that wake-up.
  Timestamp advance_queues(Timestamp limit) {
    for (Timestamp time = forwarder_.get_next_event_time();
         time <= std::min({limit, next_event_, schedule_.get_earliest().time});
         time = forwarder_.get_next_event_time()) {
      forwarder_.advance_to(time);
    }
    return schedule_.get_earliest().time;
  }

  /// Returns earlier if a scenario event is due.
  void run_nodes_until(Timestamp limit) {
    while (advance_queues(limit) < std::min(limit, next_event_)) {
      const auto [time, node] = schedule_.get_earliest();
      now_ = time;
      if (may_fire_trigger(node)) {
        get_simulated_node(node).run_iteration(time, next_event_);
        update_schedule(node);
        continue;
      }
      // A trigger affects other nodes at once. Nodes that wake at one instant, as on a tick, are independent even then.
      const Duration lookahead = std::max(detectors_.empty() ? min_path_delay_ : Duration{}, Duration{1});
      run_round(std::min({limit, next_event_, time + lookahead}));
    }
    now_ = std::max(now_, std::min(limit, next_event_));
  }

  bool may_fire_trigger(NodeId node) const { return !detectors_.empty() && get_node(plan_, node).is_master; }

  /// No datagram that a node has yet to send may arrive before `end`, so that the nodes are independent until then.
  void run_round(Timestamp end) {
    round_end_ = end;
    round_tasks_.clear();
    while (schedule_.get_earliest().time < end && !may_fire_trigger(schedule_.get_earliest().node)) {
      const NodeId node = schedule_.get_earliest().node;
      round_tasks_.push_back(get_task_index(node));
      schedule_.set_time(node, kNever);
    }
    workers_.run_tasks(round_tasks_, std::min(options_.get_thread_limit(), nodes_.size() / kMinNodesPerThread));
    for (const std::size_t task_index : round_tasks_) {
      const NodeId node = get_task_node(task_index);
      environments_[to_underlying(node)].flush_effects();
      update_schedule(node);
    }
  }

  /// The masters have the highest identifiers, and their tasks are the longest.
  std::size_t get_task_index(NodeId node) const { return nodes_.size() - 1 - to_underlying(node); }
  NodeId get_task_node(std::size_t task_index) const { return static_cast<NodeId>(nodes_.size() - 1 - task_index); }

  /// Runs on any thread.
  void run_task(std::size_t task_index) {
    const NodeId node = get_task_node(task_index);
    environments_[to_underlying(node)].start_buffering();
    SimulatedNode& simulated_node = get_simulated_node(node);
    for (Timestamp time = simulated_node.get_wakeup_time(); time < round_end_;
         time = simulated_node.get_wakeup_time()) {
      simulated_node.run_iteration(time, next_event_);
    }
  }

  void advance_grid() {
    next_grid_advance_ += VirtualEquipment::kAdvanceInterval;
    equipment_.advance_to(now_);
    operator_.advance_to(now_);
    if (rollout_) {
      rollout_->advance_to(now_, *this);
    }
    std::erase_if(detectors_, [this](const DecisionDetector& detector) {
      const std::optional<Tick>& latest_start = detector.get_trigger().latest_window_start;
      return latest_start && *latest_start + TimingSettings{}.window_length < now_;
    });
    for (const auto& node : nodes_) {
      node->trim_queue(now_);
      if (needs_disk_snapshots_) {
        node->get_disk().take_snapshot();
      }
    }
  }

  void send_floods() {
    for (auto& [source, flood] : floods_) {
      flood.send_due_copies(now_, forwarder_);
    }
  }

  bool is_area_protected(const AreaConfig& area) const {
    return is_protected(area, recorder_.get_area_activity(area.id, now_), now_);
  }

  std::vector<std::string> find_degradations() {
    std::vector<std::string> degradations;
    for (const AreaConfig& area : plan_.areas) {
      if (!is_area_protected(area)) {
        degradations.push_back(fmt::format("area {} is not fully protected", to_underlying(area.id)));
      }
      for (const NodeId master : area.masters) {
        const std::optional<LogStatus> status = get_simulated_node(master).get_log_status();
        if (status && (status->unsaved_decision_count > 0 || !status->is_history_complete)) {
          degradations.push_back(fmt::format("{} has unsaved_decision_count = {} and is_history_complete = {}",
                                             get_node(plan_, master).name, status->unsaved_decision_count,
                                             status->is_history_complete));
        }
      }
    }
    return degradations;
  }

  void complete_record(Timestamp time_zero) {
    HostRecord& host = record_.hosts.emplace_back(HostRecord{.name = "simulation"});
    for (const PlanNode& node : plan_.nodes) {
      host.nodes.push_back(node.id);
      get_simulated_node(node.id).flush_log();
      record_.final_logs.push_back(get_disk(node.id).read_log());
    }
    record_.grid = grid_.get_record();
    forwarder_.advance_to(kNever);
    record_.traffic = recorder_.take_record();
    record_.description = {.scenario_name = scenario_.name,
                           .seed = scenario_.seed,
                           .is_virtual_time = true,
                           .started_at = time_zero,
                           .ended_at = now_,
                           .topology = topology_};
  }

  SimulatedNode& get_simulated_node(NodeId node) override { return *nodes_[to_underlying(node)]; }
  SimulatedDisk& get_disk(NodeId node) { return get_simulated_node(node).get_disk(); }

  void update_schedule(NodeId node) {
    if (const Timestamp time = get_simulated_node(node).get_wakeup_time(); time != schedule_.get_time(node)) {
      schedule_.set_time(node, time);
    }
  }

  void start_process(NodeId node, Timestamp time) {
    get_simulated_node(node).start_process(time, Incarnation{random_.draw_bits()});
    update_schedule(node);
  }

  void stop_process(NodeId node) override {
    get_simulated_node(node).stop_process(now_);
    update_schedule(node);
  }

  void restart_process(NodeId node) override { restart_node(node, DiskMode::keep); }

  bool replace_process(NodeId node) override {
    const bool is_replaced = get_simulated_node(node).replace_process(now_, Incarnation{random_.draw_bits()});
    update_schedule(node);
    return is_replaced;
  }

  void deliver_datagram(const SentDatagram& datagram, const Transmission& transmission) {
    for (const Timestamp arrival : transmission.delivery_times) {
      if (options_.on_delivery) {
        options_.on_delivery(datagram, arrival);
      }
      get_simulated_node(datagram.destination).get_queue().add_datagram(datagram.bytes, arrival, datagram.network);
      if (arrival < schedule_.get_time(datagram.destination)) {
        update_schedule(datagram.destination);
      }
    }
  }

  /// Returns whether a trigger has killed or paused `source`.
  bool fire_triggers(NodeId source, ByteSpan datagram, Timestamp now) {
    bool is_source_stopped = false;
    std::erase_if(detectors_, [&](DecisionDetector& detector) {
      const DecisionTrigger& trigger = detector.get_trigger();
      const TriggerOutcome outcome =
          trigger.master == source ? detector.observe_datagram(datagram) : TriggerOutcome::waiting;
      if (outcome == TriggerOutcome::waiting) {
        return false;
      }
      executor_->end_trigger(trigger.id, outcome, now);
      next_event_ = executor_->get_next_deadline();
      is_source_stopped |= outcome == TriggerOutcome::fired && trigger.effect != TriggerEffect::none;
      return true;
    });
    return is_source_stopped;
  }

  bool transmit_datagram(SentDatagram datagram) override {
    if (fire_triggers(datagram.source, datagram.bytes, datagram.sent_at)) {
      forwarder_.record_unsent_datagram(datagram);
      return false;
    }
    if (const auto flood = floods_.find(datagram.source);
        flood != floods_.end() && get_node(plan_, datagram.destination).is_master) {
      flood->second.set_datagram(datagram);
    }
    forwarder_.forward_datagram(datagram);
    return true;
  }

  NetworkIndex count_networks(NodeId source, NodeId destination) const override {
    return network_.count_networks(source, destination);
  }

  void trip_breaker(TerminalId breaker, Timestamp now) override { grid_.trip_breaker(breaker, now); }
  void lock_out_breaker(TerminalId breaker) override { grid_.lock_out_breaker(breaker); }

  std::optional<NodeId> find_holder(AreaId area) override {
    return get_holder(get_area(plan_, area), recorder_.get_area_activity(area, now_));
  }

  std::optional<TerminalId> find_fault_terminal(std::string_view fault_name, Duration at) override {
    return grid_.find_fault_terminal(fault_name, at);
  }

  std::optional<Timestamp> find_fault_inception(AreaId area, Timestamp not_before) override {
    return find_first_inception(plan_, grid_.get_record(), area, not_before);
  }

  void kill_node(NodeId node, FailureScope scope) override {
    get_simulated_node(node).kill_process(scope, now_);
    update_schedule(node);
    if (floods_.contains(node)) {
      floods_.at(node).clear_datagrams();
    }
  }

  void restart_node(NodeId node, DiskMode disk) override {
    record_.archived_logs.push_back({now_, get_disk(node).prepare_restart(disk, random_.draw_bits())});
    start_process(node, now_);
  }

  void set_paused(NodeId node, bool is_paused) override {
    get_simulated_node(node).set_paused(is_paused, now_);
    update_schedule(node);
  }

  void set_watchdog_paused(NodeId node, bool is_paused) override {
    get_simulated_node(node).set_watchdog_paused(is_paused, now_);
    update_schedule(node);
  }

  void set_clock_error(NodeId node, const ClockError& error) override {
    get_simulated_node(node).set_clock_error(error, now_);
  }

  void set_disk_stalled(NodeId node, bool is_stalled) override { get_disk(node).set_stalled(is_stalled); }
  void set_disk_full(NodeId node, bool is_full) override { get_disk(node).set_full(is_full); }

  void set_flood_rate(NodeId node, double datagrams_per_second) override {
    floods_.erase(node);
    if (datagrams_per_second > 0) {
      floods_.try_emplace(node, datagrams_per_second, now_);
    }
  }

  void change_network(const NetworkChange& change) override { network_.add_change(change); }
  void arm_trigger(const DecisionTrigger& trigger) override { detectors_.emplace_back(trigger); }
  void send_order(OrderRecord order) override { operator_.send_order(std::move(order), now_); }

  Scenario scenario_;
  const Plan& plan_;
  const SimulationOptions& options_;
  Random random_;
  Timestamp now_;
  Timestamp next_grid_advance_;
  Timestamp next_event_ = kNever;
  Topology topology_;
  TrafficRecorder recorder_;
  NetworkModel network_;
  std::optional<Rollout> rollout_;
  GridSimulator grid_;
  VirtualEquipment equipment_;
  /// Both are indexed by NodeId.
  std::deque<BufferedEnvironment> environments_;
  std::vector<std::unique_ptr<SimulatedNode>> nodes_;
  SimulatedOperator operator_{plan_, nodes_};
  WakeupSchedule schedule_;
  Duration min_path_delay_;
  SharedQueues queues_{plan_, scenario_.network, min_path_delay_};
  DatagramForwarder forwarder_{network_, &queues_, recorder_, std::bind_front(&Simulation::deliver_datagram, this)};
  bool needs_disk_snapshots_;
  std::optional<ScenarioExecutor> executor_;
  std::vector<DecisionDetector> detectors_;
  std::map<NodeId, Flood> floods_;
  RunRecord record_;
  Timestamp round_end_;
  /// In the order of the nodes' wake-ups.
  std::vector<std::size_t> round_tasks_;
  WorkerPool workers_{plan_.nodes.size(), std::bind_front(&Simulation::run_task, this)};
};

}  // namespace

SimulationResult simulate_scenario(const Scenario& scenario, const Plan& plan, const SimulationOptions& options) {
  Plan simulated_plan = plan;
  for (AreaConfig& area : simulated_plan.areas) {
    if (has_orders(scenario)) {
      area.operators = {make_operator_config(SimulatedOperator::get_key())};
    }
  }
  return Simulation(scenario, simulated_plan, options).run_scenario();
}

}  // namespace wabp
