#include "testbed/launcher/host_agent.hpp"

#include <fmt/core.h>
#include <csignal>

#include "common/core/errors.hpp"
#include "platform/runtime/clock.hpp"
#include "testbed/clock/elastic_clock.hpp"
#include "testbed/launcher/core_balancer.hpp"
#include "testbed/launcher/cpu_usage.hpp"
#include "testbed/launcher/grid_processes.hpp"
#include "testbed/launcher/host_files.hpp"
#include "testbed/launcher/link_emulator.hpp"
#include "testbed/launcher/node_deployment.hpp"
#include "testbed/launcher/node_process.hpp"
#include "testbed/launcher/process_bus_setup.hpp"
#include "testbed/launcher/record_streaming.hpp"
#include "testbed/launcher/stall_monitor.hpp"
#include "testbed/launcher/startup_monitor.hpp"
#include "testbed/launcher/udp_probe.hpp"
#include "testbed/record/run_directory.hpp"

namespace wabp {
namespace {

constexpr Duration kNodePollInterval = 200us;
constexpr Duration kExitCheckInterval = 100ms;
constexpr Duration kStopTimeout = 30s;
/// The checker's tolerances cover an action that is applied this late.
constexpr Duration kMaxActionLateness = 20ms;
/// When all processes of a host are killed, the agent may see some end before it does. It reports a daemon's exit or
/// another failure only after this time.
constexpr Duration kFailureReportDelay = 300ms;

/// Ends the host's share of the run, which is no failure of the testbed.
class SessionEnded : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Returns for how long the elastic clock has been held.
Duration read_clock_hold_time() { return read_host_monotonic_time() - read_monotonic_time(); }

class HostAgent {
 public:
  HostAgent(RunSetup& setup, ControlChannel& coordinator)
      : setup_(setup),
        coordinator_(coordinator),
        emulator_(coordinator, [this](const TrafficReport& report) { streaming_->send_request(report); }) {}

  /// A node that is killed alone needs a core to exit, which the others may deny it.
  ~HostAgent() {
    for (const pid_t process_id : get_process_ids()) {
      ::kill(process_id, SIGKILL);
    }
  }

  void run_until_stopped() {
    start_probe();
    while (!stop_request_) {
      if (coordinator_.is_closed()) {
        throw SessionEnded("the connection to the coordinator was lost");
      }
      wait_and_receive();
      apply_due_actions();
      poll_nodes();
      check_for_exits();
    }
    stop_processes(*stop_request_);
    finish_session();
  }

 private:
  void wait_and_receive() {
    std::vector<pollfd> entries;
    emulator_.append_poll_entries(entries);
    const auto shard_count = std::ssize(entries);
    entries.push_back(coordinator_.make_poll_entry());
    if (streaming_) {
      streaming_->append_poll_entries(entries);
    }
    const Timestamp action_due_at = scheduled_actions_.empty() ? kNever : scheduled_actions_.begin()->first;
    wait_for_events(entries, std::min(polled_nodes_.empty() ? kExitCheckInterval : kNodePollInterval,
                                      action_due_at - read_system_time()));
    coordinator_.receive_messages<HostRequest>([this](const auto& request) { this->handle_request(request); });
    if (std::any_of(entries.begin(), entries.begin() + shard_count, std::mem_fn(&pollfd::revents))) {
      emulator_.receive_reports();
    }
    receive_probe_reports();
    receive_streaming_reports();
  }

  /// After a step of the clock, the host's times can be compared neither with each other nor with other hosts'.
  void receive_streaming_reports() {
    if (!streaming_) {
      return;
    }
    streaming_->receive_reports();
    if (const std::optional<Duration> step = streaming_->get_clock_step()) {
      for (auto& [id, node] : nodes_) {
        node.kill_daemon(FailureScope::host);
      }
      distributors_.clear();
      streaming_->stop_heartbeats({});
      streaming_->wait_for_recorder();
      throw SessionEnded(
          fmt::format("this host's clock was stepped by {:.3f} ms; expected at most {} ms. Start the host again once "
                      "it is synchronized",
                      to_milliseconds(*step), to_milliseconds(kMaxClockError)));
    }
  }

  void finish_session() {
    if (!streaming_) {
      write_run_record(setup_.output_directory, setup_.get_host().name, record_);
      coordinator_.send_message(HostReport{HostFinished{}});
      return;
    }
    streaming_->receive_reports();
    streaming_->send_request(SessionResult{std::move(record_)});
    streaming_->wait_for_recorder();
    mark_run_finished(setup_);
    coordinator_.send_message(HostReport{HostFinished{}});
    // Other hosts may still need this one's collector.
    while (!has_run_ended_ && !coordinator_.is_closed()) {
      coordinator_.wait_for_input(1s);
      coordinator_.receive_messages<HostRequest>([this]<class Request>(const Request& /*request*/) {
        has_run_ended_ |= std::is_same_v<Request, EndRun> || std::is_same_v<Request, AbortRun>;
      });
    }
  }

  void receive_probe_reports() {
    if (!probe_) {
      return;
    }
    probe_->channel.receive_messages<ProbeReport>([this]<class Report>(const Report& report) {
      if constexpr (std::is_same_v<Report, HostRecord>) {
        host_record_.clock_error = report.clock_error;
        host_record_.measurements = report.measurements;
        host_record_.probe_pairs = report.probe_pairs;
        std::ranges::copy(report.lateness, std::back_inserter(host_record_.lateness));
      } else {
        coordinator_.send_message(HostReport{report});
      }
    });
    if (probe_->channel.is_closed() && probe_->process.wait_for_exit() != 0) {
      throw std::runtime_error("the UDP probe " + describe_wait_status(probe_->process.wait_for_exit()));
    }
  }

  static void handle_request(const AbortRun& request) {
    if (request.is_input_error) {
      throw InputError(request.reason);
    }
    throw SessionEnded(request.reason);
  }

  static void handle_request(const JoinAccepted& /*request*/) {}
  void handle_request(const BeginSession& request) { session_ = request; }
  void handle_request(const EndRun& /*request*/) { has_run_ended_ = true; }

  void start_probe() {
    if (!setup_.is_distributed()) {
      coordinator_.send_message(HostReport{ClockMeasurement{}});
      return;
    }
    probe_ = WorkerProcess::fork_worker("wabp-probe", [this](ControlChannel& channel) {
      UdpProbe probe(setup_, channel);
      apply_scheduling({kEmulatorProcess.realtime_priority});
      probe.run_until_stopped();
      return EXIT_SUCCESS;
    });
  }

  void handle_request(const PrepareNodes& request) {
    setup_.apply_clock_errors(request.clock_errors);
    distributors_ = start_grid_replicas(setup_);
    const std::map<NodeId, SocketAddress> shard_addresses = emulator_.start_shards(setup_);
    if (setup_.has_process_bus) {
      switchyards_ = start_switchyards(setup_);
    }
    write_node_files(setup_, shard_addresses, request.key_seed);
    if (setup_.is_distributed()) {
      mark_run_unfinished(setup_, session_.run_id);
      streaming_.emplace(setup_, session_, emulator_.get_shard_count());
    }
    if (setup_.scheduling.is_idle_polling) {
      start_idle_pollers();
    }
    apply_scheduling({kAgentPriority});
    for (const NodeId node : node_ids_) {
      const std::size_t page_index = nodes_.size();
      NodeProcess& process = nodes_.try_emplace(node, setup_, node, pages_, page_index, record_).first->second;
      if (session_.session_index > 0) {
        process.archive_log();
      }
    }
  }

  void handle_request(const StartDaemons& /*request*/) {
    if (stop_request_) {
      return;
    }
    has_started_daemons_ = true;
    if (streaming_) {
      streaming_->send_request(DaemonStart{read_system_time(), setup_.has_kept_files});
    }
    for (auto& [id, node] : nodes_) {
      if (!initially_down_nodes_.contains(id)) {
        node.start_daemon();
      }
    }
  }

  void start_idle_pollers() {
    for (const int cpu_index : setup_.scheduler.get_dedicated_cpu_indices()) {
      idle_pollers_.push_back(ChildProcess::fork_function("wabp-idle", [=]() -> int { poll_while_idle(cpu_index); }));
    }
  }

  void monitor_substation_cores() {
    std::set<ThreadScheduling> schedulings;
    std::vector<pid_t> process_ids;
    for (const auto& [node, scheduling] : setup_.scheduler.get_substation_schedulings()) {
      schedulings.insert(scheduling);
      if (const std::optional<pid_t> process_id = nodes_.at(node).get_process_id()) {
        process_ids.push_back(*process_id);
      }
    }
    stall_monitor_.start_threads(schedulings);
    core_balancer_.emplace(process_ids);
  }

  void handle_request(const BeginScenario& request) {
    initial_cpu_sample_ = read_cpu_sample(get_process_groups());
    initial_clock_hold_time_ = read_clock_hold_time();
    if (!setup_.is_distributed()) {
      monitor_substation_cores();
    }
    is_starting_ = false;
    emulator_.broadcast_request(request);
    if (probe_) {
      probe_->channel.send_message(ProbeRequest{request});
    }
  }

  void handle_request(const StopRun& request) { stop_request_ = request; }

  void handle_request(const NetworkChange& change) { emulator_.broadcast_request(change); }

  template <class Action>
  void handle_request(const Scheduled<Action>& request) {
    scheduled_actions_.emplace(request.at, [this, request] {
      if constexpr (!std::is_same_v<Action, DecisionTrigger>) {
        record_lateness(request.action.node, request.at);
      }
      this->apply_action(request.action);
    });
    apply_due_actions();
  }

  void apply_due_actions() {
    // One machine has no notice, and a step of its clock must not delay an action.
    while (!scheduled_actions_.empty() && (!streaming_ || scheduled_actions_.begin()->first <= read_system_time())) {
      scheduled_actions_.extract(scheduled_actions_.begin()).mapped()();
    }
  }

  void record_lateness(NodeId node, Timestamp due_at) {
    if (const Timestamp now = read_system_time();
        streaming_ && has_started_daemons_ && now - due_at > kMaxActionLateness) {
      streaming_->send_request(LateAction{node, due_at, now});
    }
  }

  // Before StartDaemons, the actions are those that the host has missed or has applied in an earlier session. They only
  // restore the state that the scenario has given each node.

  void apply_action(const KillNode& action) {
    if (!has_started_daemons_) {
      initially_down_nodes_.insert(action.node);
    }
    nodes_.at(action.node).check_for_exit();
    nodes_.at(action.node).kill_daemon(action.scope);
  }

  void apply_action(const RestartNode& action) {
    if (!has_started_daemons_) {
      initially_down_nodes_.erase(action.node);
      return;
    }
    nodes_.at(action.node).begin_restart(action.disk);
    polled_nodes_.insert(action.node);
  }

  void apply_action(const SetNodeCondition& action) {
    nodes_.at(action.node).set_condition(action.condition, action.is_active);
  }

  void apply_action(const SetClockError& action) { nodes_.at(action.node).set_clock_error(action.error); }
  void apply_action(const SetFloodRate& action) { emulator_.send_request(action.node, action); }

  void apply_action(const DecisionTrigger& trigger) {
    if (!has_started_daemons_) {
      return;
    }
    if (trigger.effect == TriggerEffect::none) {
      emulator_.send_request(trigger.master, trigger);
    } else {
      nodes_.at(trigger.master).arm_trigger(trigger);
      polled_nodes_.insert(trigger.master);
    }
  }

  /// Passes on what the nodes have added to `record_`, so that the loss of the host does not lose it.
  void stream_node_records() {
    for (ArchivedLog& archive : std::exchange(record_.archived_logs, {})) {
      streaming_->send_request(std::move(archive));
    }
    if (record_.unexpected_exits.empty()) {
      exits_due_at_ = read_monotonic_time() + kExitCheckInterval + kFailureReportDelay;
    } else if (read_monotonic_time() >= exits_due_at_) {
      for (const std::string& message : std::exchange(record_.unexpected_exits, {})) {
        streaming_->send_request(UnexpectedExit{message});
      }
    }
  }

  void poll_nodes() {
    for (const NodeId node : polled_nodes_) {
      nodes_.at(node).poll_restart();
      if (const std::optional<FiredTrigger> fired = nodes_.at(node).poll_trigger()) {
        coordinator_.send_message(HostReport{fired->firing});
        if (fired->unsent_datagram) {
          emulator_.send_request(node, *fired->unsent_datagram);
        }
      }
    }
    std::erase_if(polled_nodes_, [this](NodeId node) { return !nodes_.at(node).needs_polling(); });
  }

  void check_for_exits() {
    if (read_monotonic_time() < next_exit_check_) {
      return;
    }
    next_exit_check_ = read_monotonic_time() + kExitCheckInterval;
    for (auto& [id, node] : nodes_) {
      node.check_for_exit();
    }
    if (is_starting_ && !record_.unexpected_exits.empty()) {
      throw std::runtime_error(record_.unexpected_exits.front());
    }
    if (streaming_) {
      stream_node_records();
    }
    if (is_starting_ && !is_clock_elastic()) {
      startup_monitor_.check_processes(get_process_ids(), read_monotonic_time());
    }
    for (ChildProcess& distributor : distributors_) {
      if (const std::optional<int> wait_status = distributor.poll_exit()) {
        throw std::runtime_error("a distributor " + describe_wait_status(*wait_status));
      }
    }
  }

  std::vector<pid_t> get_process_ids() const {
    std::vector<pid_t> process_ids;
    for (const auto& [id, node] : nodes_) {
      if (const std::optional<pid_t> process_id = node.get_process_id()) {
        process_ids.push_back(*process_id);
      }
    }
    return process_ids;
  }

  ProcessGroups get_process_groups() const {
    ProcessGroups groups{{"emulator", emulator_.get_process_ids()}};
    for (const auto& [id, node] : nodes_) {
      if (const std::optional<pid_t> process_id = node.get_process_id()) {
        groups[get_node(setup_.plan, id).is_master ? "master" : "substation"].push_back(*process_id);
      }
    }
    for (const ChildProcess& distributor : distributors_) {
      groups["distributor"].push_back(distributor.get_id());
    }
    return groups;
  }

  void record_peak_memory() {
    std::map<std::string, double> peaks_mb;
    for (const auto& [id, node] : nodes_) {
      double& peak_mb = peaks_mb[get_node(setup_.plan, id).is_master ? "master_peak_rss_mb" : "substation_peak_rss_mb"];
      peak_mb = std::max(peak_mb, node.read_peak_memory_mb());
    }
    for (const auto& [name, peak_mb] : peaks_mb) {
      host_record_.measurements.push_back({name, peak_mb});
    }
  }

  /// The network stops first, so that the nodes' exits cause no handover.
  void stop_processes(const StopRun& request) {
    const ProcessGroups groups = get_process_groups();
    const std::vector<HostMeasurement> cpu_usage =
        compute_cpu_usage(initial_cpu_sample_, read_cpu_sample(groups), groups);
    emulator_.broadcast_request(request);
    if (streaming_) {
      streaming_->stop_heartbeats(request);
    }
    if (probe_) {
      probe_->channel.send_message(ProbeRequest{request});
      while (!probe_->channel.is_closed()) {
        probe_->channel.wait_for_input(1s);
        receive_probe_reports();
      }
    }
    std::this_thread::sleep_until(request.at);
    std::ranges::copy(cpu_usage, std::back_inserter(host_record_.measurements));
    if (is_clock_elastic()) {
      const Duration hold_time = std::max(read_clock_hold_time() - initial_clock_hold_time_, Duration{});
      host_record_.measurements.push_back({"clock_hold_time_ms", to_milliseconds(hold_time)});
    }
    if (const std::optional<std::string> starvation = stall_monitor_.stop_threads(host_record_)) {
      record_.invalid_reasons.push_back(*starvation);
    }
    record_peak_memory();
    for (auto& [id, node] : nodes_) {
      node.request_stop();
    }
    restore_default_priority();
    if (const std::optional<std::string> overload = emulator_.wait_for_shards(host_record_)) {
      record_.invalid_reasons.push_back(*overload);
    }
    record_.hosts = {host_record_};
    const Timestamp deadline = read_system_time() + kStopTimeout;
    for (auto& [id, node] : nodes_) {
      node.finish_stop(deadline);
    }
  }

  RunSetup& setup_;
  ControlChannel& coordinator_;
  std::vector<NodeId> node_ids_ = setup_.placement.get_host_nodes(setup_.host_index);
  SharedArray<InjectionPage> pages_{node_ids_.size()};
  RunRecord record_;
  HostRecord host_record_{.name = setup_.get_host().name, .nodes = node_ids_};
  std::optional<WorkerProcess> probe_;
  std::vector<ChildProcess> distributors_;
  std::vector<ChildProcess> idle_pollers_;
  std::vector<ChildProcess> switchyards_;
  LinkEmulator emulator_;
  BeginSession session_;
  /// Only in a run on several machines.
  std::optional<RecordStreaming> streaming_;
  StartupMonitor startup_monitor_;
  StallMonitor stall_monitor_;
  std::optional<CoreBalancer> core_balancer_;
  std::map<NodeId, NodeProcess> nodes_;
  std::set<NodeId> polled_nodes_;
  std::set<NodeId> initially_down_nodes_;
  std::multimap<Timestamp, std::function<void()>> scheduled_actions_;
  Duration next_exit_check_{};
  Duration exits_due_at_{};
  CpuSample initial_cpu_sample_;
  Duration initial_clock_hold_time_{};
  bool is_starting_ = true;
  bool has_started_daemons_ = false;
  bool has_run_ended_ = false;
  std::optional<StopRun> stop_request_;
};

}  // namespace

AgentStatus run_host_agent(RunSetup& setup, ControlChannel& coordinator) {
  try {
    HostAgent(setup, coordinator).run_until_stopped();
    return AgentStatus::finished;
  } catch (const std::exception& error) {
    if (dynamic_cast<const SessionEnded*>(&error) == nullptr || setup.is_coordinator()) {
      std::this_thread::sleep_for(setup.is_distributed() ? kFailureReportDelay : Duration{});
      coordinator.send_message(HostReport{HostFailure{error.what()}});
    }
    if (!setup.is_coordinator()) {
      fmt::print(stderr, "wabp: {}\n", error.what());
    }
    return dynamic_cast<const InputError*>(&error) != nullptr ? AgentStatus::bad_input : AgentStatus::failed;
  }
}

}  // namespace wabp
