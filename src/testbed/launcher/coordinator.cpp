#include "testbed/launcher/coordinator.hpp"

#include <fmt/format.h>
#include <random>

#include "platform/runtime/clock.hpp"
#include "protocol/timing/clock_monitor.hpp"
#include "testbed/launcher/grid_client.hpp"
#include "testbed/launcher/host_connections.hpp"
#include "testbed/launcher/host_layout.hpp"
#include "testbed/launcher/scenario_operator.hpp"
#include "testbed/record/run_directory.hpp"
#include "testbed/scenario/scenario_executor.hpp"

namespace wabp {
namespace {

constexpr std::chrono::seconds kProtectionTimeout{45};
/// A scenario's network may leave a master without a timely path, so the run also starts after this time.
constexpr Duration kRedundancyTimeout = 1s;
constexpr std::chrono::seconds kFinishTimeout{300};
constexpr Duration kMaxPollInterval = 5ms;

/// Margins that are larger between machines.
struct CoordinationTiming {
  /// From the announcement of time 0, and of the end, to that instant.
  Duration start_notice;
  Duration stop_notice;
  /// From the sending of an action to its time. Targets such as the holder are resolved that much earlier.
  Duration action_notice;
};

constexpr CoordinationTiming kLocalTiming{50ms, 0ms, 0ms};
constexpr CoordinationTiming kDistributedTiming{500ms, 500ms, 25ms};

class Coordinator final : Testbed {
 public:
  Coordinator(RunSetup& setup, WorkerProcess& local_agent)
      : setup_(setup),
        timing_(setup.is_distributed() ? kDistributedTiming : kLocalTiming),
        grid_(setup, local_agent.process.get_id()),
        hosts_(setup, std::move(local_agent.channel), [this](const HostReport& report) { handle_report(report); }) {}

  std::vector<CommandDelivery> run_scenario() {
    std::vector<int> cpu_indices = get_cpu_affinity();
    apply_scheduling(setup_.coordinator_scheduling);
    try {
      start_nodes();
      operator_.emplace(setup_, std::move(cpu_indices));
    } catch (const std::exception& error) {
      hosts_.broadcast_request(AbortRun{error.what()});
      throw;
    }
    const Timestamp time_zero = to_tick(read_system_time() + timing_.start_notice);
    grid_.start_scenario(time_zero);
    executor_.emplace(setup_.scenario, setup_.plan, static_cast<Testbed&>(*this), time_zero);
    hosts_.broadcast_request(BeginScenario{});
    while (read_system_time() < grid_.get_abort_time().value_or(executor_->get_end_time()) &&
           hosts_.get_failures().empty()) {
      process_events(executor_->get_next_deadline() - timing_.action_notice);
      send_due_actions();
    }
    const Timestamp ended_at = read_system_time() + timing_.stop_notice;
    hosts_.broadcast_request(StopRun{ended_at});
    process_until([] { return false; }, timing_.stop_notice);
    RunRecord record = make_record(time_zero, ended_at);
    const auto describe_unfinished = [this] {
      return hosts_.describe_hosts(std::bind_front(&HostConnections::is_finishing, &hosts_));
    };
    if (!process_until([&] { return describe_unfinished().empty(); }, kFinishTimeout)) {
      record.invalid_reasons.push_back(describe_unfinished() + " did not finish");
    }
    hosts_.broadcast_request(EndRun{});
    if (setup_.is_distributed()) {
      record.failures = hosts_.get_record();
    }
    std::ranges::copy(hosts_.get_failures(), std::back_inserter(record.invalid_reasons));
    restore_default_priority();
    record.orders = operator_->take_records();
    write_run_record(setup_.output_directory, "scenario@" + setup_.get_host().name, record);
    throw_if_host_failed();
    return std::move(command_deliveries_);
  }

 private:
  void await_hosts() {
    if (setup_.is_distributed()) {
      fmt::print(stderr, "Waiting for {} hosts\n", setup_.placement.hosts.size());
    }
    await_startup_step([this] { return hosts_.have_all_joined(); }, setup_.join_timeout);
    const std::string absent_hosts =
        hosts_.describe_hosts([this](std::size_t index) { return !hosts_.get_clock_offset(index); });
    if (!absent_hosts.empty()) {
      fmt::print(stderr,
                 "Warning: {} did not reach {} over both TCP and UDP, with a correct clock, within {:g} s. The run "
                 "starts without them\n",
                 absent_hosts, to_string(setup_.get_host().address), to_milliseconds(setup_.join_timeout) / 1000);
    }
  }

  std::vector<Duration> find_clock_errors() const {
    std::vector<Duration> clock_errors;
    for (const AreaConfig& area : setup_.plan.areas) {
      Duration& clock_error = clock_errors.emplace_back();
      for (const NodeId node : get_area_nodes(area)) {
        clock_error = std::max(clock_error, hosts_.get_clock_offset(get_host_index(node)).value_or(Duration{}));
      }
    }
    return clock_errors;
  }

  void start_nodes() {
    await_hosts();
    PrepareNodes request{.clock_errors = find_clock_errors()};
    setup_.apply_clock_errors(request.clock_errors);
    if (std::random_device source; setup_.is_distributed()) {
      request.key_seed = std::uniform_int_distribution<std::uint64_t>()(source);
      fmt::print(stderr, "The largest measured clock offset is {:.3f} ms\n",
                 to_milliseconds(std::ranges::max(request.clock_errors)));
    }
    const std::size_t master_count = 2 * setup_.plan.areas.size();
    fmt::print(stderr, "Starting {} substations and {} masters\n", setup_.plan.nodes.size() - master_count,
               master_count);
    const Duration started_at = read_monotonic_time();
    hosts_.broadcast_request(request);
    hosts_.begin_sessions();
    if (!await_startup_step([this] { return !describe_unprotected_area(); }, kProtectionTimeout)) {
      throw std::runtime_error(fmt::format("after {} s, {}; see the nodes' output.log files in {}",
                                           kProtectionTimeout.count(), describe_unprotected_area().value_or(""),
                                           setup_.output_directory.string()));
    }
    if (std::ranges::none_of(setup_.plan.areas, [this](const AreaConfig& area) { return can_start(area); })) {
      throw std::runtime_error("no area has both its distributor and a master on a host that has joined");
    }
    hosts_.end_startup();
    const auto is_redundant = [this](const AreaConfig& area) {
      return is_redundancy_confirmed(area, get_activity(area.id));
    };
    await_startup_step([&] { return std::ranges::all_of(setup_.plan.areas, is_redundant); }, kRedundancyTimeout);
    fmt::print(stderr, "Every area is protected after {:.1f} s; running the scenario for {:g} s\n",
               to_milliseconds(read_monotonic_time() - started_at) / 1000,
               to_milliseconds(setup_.scenario.duration) / 1000);
  }

  /// Like process_until(), but throws at the first failure of a host.
  bool await_startup_step(const std::function<bool()>& is_done, Duration timeout) {
    const bool has_ended = process_until([&] { return !hosts_.get_failures().empty() || is_done(); }, timeout);
    throw_if_host_failed();
    return has_ended;
  }

  void throw_if_host_failed() const {
    if (!hosts_.get_failures().empty()) {
      throw std::runtime_error(hosts_.get_failures().front());
    }
  }

  /// Returns false if `timeout` passes first.
  bool process_until(const std::function<bool()>& is_done, Duration timeout) {
    const Duration deadline = read_monotonic_time() + timeout;
    while (!is_done()) {
      if (read_monotonic_time() >= deadline) {
        return false;
      }
      process_events(kNever);
    }
    return true;
  }

  void process_events(Timestamp deadline) {
    hosts_.process_events(std::min(deadline - read_system_time(), kMaxPollInterval));
    grid_.receive_reports();
    check_host_clock();
  }

  void send_due_actions() {
    for (Timestamp now = read_system_time(); executor_->get_next_deadline() <= now + timing_.action_notice;) {
      action_time_ = std::max(now, executor_->get_next_deadline());
      executor_->advance_to(action_time_);
    }
  }

  void check_host_clock() {
    if (host_clock_monitor_.detect_fault(host_clock_.read_clock()) && !std::exchange(has_host_clock_failed_, true)) {
      fmt::print(stderr,
                 "Warning: this host's clock was stepped or lost its synchronization. Every node then raises "
                 "clock_fault and refuses faults until the clock is steady\n");
    }
  }

  void handle_report(const HostReport& report) {
    if (const auto* activity = std::get_if<ActivityReport>(&report)) {
      activities_[activity->area][activity->first_source] = activity->activity;
    } else if (const auto* firing = std::get_if<TriggerFiring>(&report); firing != nullptr && executor_) {
      action_time_ = firing->at;
      executor_->end_trigger(firing->trigger_id, firing->outcome, firing->at);
    } else if (const auto* delivery = std::get_if<CommandDelivery>(&report)) {
      command_deliveries_.push_back(*delivery);
    }
  }

  AreaActivity get_activity(AreaId area) {
    AreaActivity total;
    for (const auto& [shard, activity] : activities_[area]) {
      if (executor_ || is_node_running(shard)) {
        merge_area_activity(total, activity);
      }
    }
    return total;
  }

  std::size_t get_host_index(NodeId node) const { return setup_.placement.get_location(node).host_index; }
  bool is_node_running(NodeId node) const { return hosts_.is_running(get_host_index(node)); }
  bool has_feed(AreaId area) const {
    return hosts_.is_running(setup_.placement.distributors[to_underlying(area)].host_index);
  }
  bool can_start(const AreaConfig& area) const {
    return has_feed(area.id) && (is_node_running(area.masters[0]) || is_node_running(area.masters[1]));
  }

  /// The start does not wait for the nodes of absent hosts, nor for substations without measurements.
  AreaActivity get_startup_activity(const AreaConfig& area, Timestamp now) {
    AreaActivity activity = get_activity(area.id);
    for (const NodeId node : get_area_nodes(area)) {
      if (!is_master(area, node)) {
        activity.ready_substation_count += is_node_running(node) && has_feed(get_node(setup_.plan, node).area) ? 0 : 1;
      } else if (!is_node_running(node)) {
        activity.masters[get_master_index(area, node)].bid_at = now;
      }
    }
    return activity;
  }

  std::optional<std::string> describe_unprotected_area() {
    const Timestamp now = read_system_time();
    for (const AreaConfig& area : setup_.plan.areas) {
      if (const AreaActivity activity = get_startup_activity(area, now);
          can_start(area) && !is_protected(area, activity, now)) {
        return fmt::format("area {} is not protected: it has {} holder, and {} of its {} substations are ready",
                           to_underlying(area.id), get_holder(area, activity) ? "a" : "no",
                           activity.ready_substation_count, area.substations.size() + area.tie_substations.size());
      }
    }
    return std::nullopt;
  }

  RunRecord make_record(Timestamp time_zero, Timestamp ended_at) {
    RunRecord record{.description = RunDescription{.scenario_name = setup_.scenario.name,
                                                   .seed = setup_.scenario.seed,
                                                   .started_at = time_zero,
                                                   .ended_at = ended_at,
                                                   .topology = setup_.topology,
                                                   .delay_mode = setup_.delay_mode},
                     .events = executor_->get_injected_events(),
                     .invalid_reasons = executor_->get_invalid_reasons()};
    grid_.finish_run(record);
    return record;
  }

  template <class Action>
  void send_to_host_of(NodeId node, const Action& action) {
    hosts_.send_request(get_host_index(node), Scheduled<Action>{action_time_, action});
  }

  std::optional<NodeId> find_holder(AreaId area) override {
    return get_holder(get_area(setup_.plan, area), get_activity(area));
  }
  std::optional<TerminalId> find_fault_terminal(std::string_view fault_name, Duration at) override {
    return grid_.find_fault_terminal(fault_name, at);
  }
  std::optional<Timestamp> find_fault_inception(AreaId area, Timestamp not_before) override {
    return grid_.find_fault_inception(area, not_before);
  }

  void kill_node(NodeId node, FailureScope scope) override { send_to_host_of(node, KillNode{node, scope}); }
  void restart_node(NodeId node, DiskMode disk) override { send_to_host_of(node, RestartNode{node, disk}); }
  void set_paused(NodeId node, bool is_paused) override {
    send_to_host_of(node, SetNodeCondition{node, NodeCondition::paused, is_paused});
  }
  void set_watchdog_paused(NodeId node, bool is_paused) override {
    send_to_host_of(node, SetNodeCondition{node, NodeCondition::watchdog_paused, is_paused});
  }
  void set_disk_stalled(NodeId node, bool is_stalled) override {
    send_to_host_of(node, SetNodeCondition{node, NodeCondition::disk_stalled, is_stalled});
  }
  void set_disk_full(NodeId node, bool is_full) override {
    send_to_host_of(node, SetNodeCondition{node, NodeCondition::disk_full, is_full});
  }
  void set_clock_error(NodeId node, const ClockError& error) override {
    send_to_host_of(node, SetClockError{node, error});
    if (!get_node(setup_.plan, node).is_master) {
      grid_.set_clock_error(node, error);
    }
  }
  void set_flood_rate(NodeId node, double datagrams_per_second) override {
    send_to_host_of(node, SetFloodRate{node, datagrams_per_second});
  }
  void change_network(const NetworkChange& change) override { hosts_.broadcast_request(change); }
  void arm_trigger(const DecisionTrigger& trigger) override { send_to_host_of(trigger.master, trigger); }
  void send_order(OrderRecord order) override { operator_->send_order(std::move(order)); }

  RunSetup& setup_;
  CoordinationTiming timing_;
  GridClient grid_;
  HostConnections hosts_;
  SystemClock host_clock_;
  ClockMonitor host_clock_monitor_{setup_.plan.areas.front(), 0, host_clock_.read_clock()};
  bool has_host_clock_failed_ = false;
  /// By area and then by shard.
  std::map<AreaId, std::map<NodeId, AreaActivity>> activities_;
  std::optional<ScenarioOperator> operator_;
  std::optional<ScenarioExecutor> executor_;
  /// When the actions that the executor is performing take effect.
  Timestamp action_time_;
  std::vector<CommandDelivery> command_deliveries_;
};

}  // namespace

std::vector<CommandDelivery> run_coordinator(RunSetup& setup, WorkerProcess& local_agent) {
  return Coordinator(setup, local_agent).run_scenario();
}

}  // namespace wabp
