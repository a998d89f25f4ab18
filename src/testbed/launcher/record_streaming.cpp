#include "testbed/launcher/record_streaming.hpp"

#include <fmt/core.h>

#include "planning/planner/deployment.hpp"
#include "testbed/launcher/host_files.hpp"
#include "testbed/launcher/host_layout.hpp"
#include "testbed/recording/clock_step_detector.hpp"
#include "testbed/recording/heartbeat_monitor.hpp"
#include "testbed/recording/record_collector.hpp"

namespace wabp {
namespace {

/// At the end, a recorder gives up on a collector that confirms nothing for this long.
constexpr Duration kReceiptTimeout = 10s;

struct ClockStepReport {
  Duration step{};
};

RecorderSettings make_recorder_settings(const RunSetup& setup, const BeginSession& session, std::size_t shard_count) {
  RecorderSettings settings{.run_id = session.run_id,
                            .host_index = static_cast<std::uint32_t>(setup.host_index),
                            .session_index = session.session_index,
                            .shard_count = shard_count};
  for (std::uint32_t index = 0; index <= session.session_index; ++index) {
    settings.stream_files.push_back(get_stream_path(setup, index));
  }
  if (const std::size_t index = find_collector_index(setup.plan, setup.placement, setup.host_index);
      index != setup.host_index) {
    settings.collector = get_collector_address(setup.placement.hosts[index]);
  }
  for (const NodeId node : setup.placement.get_host_nodes(setup.host_index)) {
    settings.data_directories[node] =
        get_node_directory(setup.output_directory, get_node(setup.plan, node)) / kDataDirectoryName;
  }
  return settings;
}

/// Returns false if the collector stopped confirming chunks.
bool deliver_remaining_chunks(ChunkSender& sender) {
  Duration deadline = read_monotonic_time() + kReceiptTimeout;
  while (const std::size_t unconfirmed_count = sender.get_unconfirmed_count()) {
    pollfd entry = sender.make_poll_entry();
    wait_for_events({&entry, 1}, kChunkInterval);
    sender.process_events();
    if (sender.get_unconfirmed_count() < unconfirmed_count) {
      deadline = read_monotonic_time() + kReceiptTimeout;
    } else if (read_monotonic_time() > deadline) {
      return false;
    }
  }
  return true;
}

int run_recorder(const RecorderSettings& settings, ControlChannel& agent) {
  // The shards report within 20 ms of each multiple of the interval. The hosts' different phases spread their sends.
  const Duration phase = 25ms + 1ms * (settings.host_index % 50);
  const ClockStepDetector clock;
  HostRecorder recorder(settings);
  ChunkSender* const sender = recorder.get_sender();
  for (Timestamp due_at; !recorder.has_ended();) {
    std::array entries{agent.make_poll_entry(), sender != nullptr ? sender->make_poll_entry() : pollfd{.fd = -1}};
    wait_for_events(entries, std::min(due_at - read_system_time(), kChunkInterval));
    const Timestamp now = read_system_time();
    agent.receive_messages<RecorderRequest>([&](const RecorderRequest& request) { recorder.add_request(request); });
    if (recorder.has_ended()) {
      break;
    }
    if (const Duration step = clock.measure_step(); std::chrono::abs(step) > kMaxClockError) {
      agent.send_message(std::variant<ClockStepReport>{ClockStepReport{step}});
      recorder.write_clock_step(step);
    } else if (now >= due_at) {
      due_at = now - (now - phase).time_since_epoch() % kChunkInterval + kChunkInterval;
      recorder.write_chunk(now);
    }
    if (sender != nullptr) {
      sender->process_events();
    }
  }
  if (sender != nullptr && !deliver_remaining_chunks(*sender)) {
    fmt::print(stderr,
               "Warning: the collector at {} lacks the end of this host's record, so `wabp check` also needs {}\n",
               to_string(*settings.collector), settings.stream_files.back().parent_path().string());
  }
  return EXIT_SUCCESS;
}

int run_heartbeat_monitor(const RunSetup& setup, std::uint64_t run_id, ControlChannel& agent) {
  const Placement& placement = setup.placement;
  const HostEntry host = make_host_entries(setup.plan, placement)[setup.host_index];
  std::map<std::uint32_t, SocketAddress> peers;
  for (const std::uint32_t peer_index : host.peer_indices) {
    peers[peer_index] = placement.heartbeat_addresses[peer_index];
  }
  apply_scheduling({kEmulatorProcess.realtime_priority});
  HeartbeatMonitor monitor(run_id, setup.host_index,
                           placement.get_bind_address(placement.heartbeat_addresses[setup.host_index]), peers,
                           read_system_time());
  for (Timestamp stop_at = kNever; read_system_time() < stop_at;) {
    for (const HostSilence& silence : monitor.exchange_heartbeats(read_system_time())) {
      agent.send_message(std::variant<HostSilence>{silence});
    }
    agent.wait_for_input(HeartbeatMonitor::kInterval);
    agent.receive_messages<std::variant<StopRun>>([&](const StopRun& request) { stop_at = request.at; });
  }
  return EXIT_SUCCESS;
}

std::optional<ChildProcess> start_collector(const RunSetup& setup, const BeginSession& session) {
  if (!setup.placement.is_collector(setup.host_index)) {
    return std::nullopt;
  }
  return ChildProcess::fork_function("wabp-collector", [&]() -> int {
    RecordCollector collector(setup.placement.get_bind_address(get_collector_address(setup.get_host())),
                              get_collected_stream_path(setup, session.session_index), session.run_id);
    while (true) {
      collector.process_events();
    }
  });
}

void check_worker(WorkerProcess& worker, std::string_view name) {
  if (worker.channel.is_closed() && worker.process.wait_for_exit() != 0) {
    throw std::runtime_error(fmt::format("the {} {}", name, describe_wait_status(worker.process.wait_for_exit())));
  }
}

}  // namespace

RecordStreaming::RecordStreaming(const RunSetup& setup, const BeginSession& session, std::size_t shard_count)
    : collector_(start_collector(setup, session)),
      recorder_(WorkerProcess::fork_worker(
          "wabp-recorder", std::bind_front(run_recorder, make_recorder_settings(setup, session, shard_count)))),
      monitor_(WorkerProcess::fork_worker("wabp-heartbeat",
                                          std::bind_front(run_heartbeat_monitor, std::cref(setup), session.run_id))) {}

void RecordStreaming::append_poll_entries(std::vector<pollfd>& entries) const {
  entries.push_back(recorder_.channel.make_poll_entry());
  entries.push_back(monitor_.channel.make_poll_entry());
}

void RecordStreaming::receive_reports() {
  monitor_.channel.receive_messages<std::variant<HostSilence>>(
      [this](const HostSilence& silence) { send_request(silence); });
  recorder_.channel.receive_messages<std::variant<ClockStepReport>>(
      [this](const ClockStepReport& report) { clock_step_ = report.step; });
  check_worker(monitor_, "heartbeat monitor");
  check_worker(recorder_, "recorder");
  if (const std::optional<int> wait_status = collector_ ? collector_->poll_exit() : std::nullopt) {
    throw std::runtime_error("the collector " + describe_wait_status(*wait_status));
  }
}

void RecordStreaming::wait_for_recorder() {
  while (!recorder_.channel.is_closed()) {
    recorder_.channel.wait_for_input(1s);
    receive_reports();
  }
}

}  // namespace wabp
