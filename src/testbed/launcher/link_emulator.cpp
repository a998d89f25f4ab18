#include "testbed/launcher/link_emulator.hpp"

#include <fmt/core.h>

#include "platform/runtime/clock.hpp"
#include "testbed/emulator/delay_line.hpp"
#include "testbed/emulator/shard_pool.hpp"
#include "testbed/launcher/control_messages.hpp"
#include "testbed/launcher/shard_plan.hpp"
#include "testbed/record/run_directory.hpp"

namespace wabp {
namespace {

/// Past either limit the emulator was overloaded throughout, as opposed to stalled now and then.
constexpr Duration kMaxMedianLateness = 2ms;
constexpr std::uint64_t kDatagramsPerToleratedOverflow = 100;

/// Returns the address at which a socket that is bound to `bound_address` is seen from its own host.
SocketAddress to_local_address(const SocketAddress& bound_address) {
  return {bound_address.host == INADDR_ANY ? INADDR_LOOPBACK : bound_address.host, bound_address.port};
}

std::vector<SocketAddress> get_node_addresses(const RunSetup& setup) {
  std::vector<SocketAddress> addresses;
  addresses.reserve(setup.placement.nodes.size());
  for (const auto& [host_index, address] : setup.placement.nodes) {
    const bool is_local = host_index == setup.host_index;
    addresses.push_back(is_local ? to_local_address(setup.placement.get_bind_address(address)) : address);
  }
  return addresses;
}

std::vector<std::optional<SocketAddress>> get_delay_lines(const RunSetup& setup) {
  std::vector<std::optional<SocketAddress>> delay_lines;
  if (setup.delay_mode == DelayMode::total) {
    for (const ProcessLocation& node : setup.placement.nodes) {
      const bool is_local = node.host_index == setup.host_index;
      delay_lines.push_back(is_local ? std::nullopt : std::optional(setup.placement.delay_lines[node.host_index]));
    }
  }
  return delay_lines;
}

/// Returns null if no queue is shared. The emulators of several machines cannot share one.
std::unique_ptr<SharedQueues> create_shared_queues(const RunSetup& setup) {
  // The other half of the shortest path delay is the time in which a shard must read its socket.
  const Duration lookahead = from_milliseconds(setup.plan.delay_range.value_or(DelayRange{}).min_ms / 2);
  auto queues = std::make_unique<SharedQueues>(setup.plan, setup.scenario.network, lookahead);
  return queues->is_empty() || setup.is_distributed() ? nullptr : std::move(queues);
}

int run_pool(const RunSetup& setup, const PoolPlan& plan, std::vector<UdpSocket>& sockets, SharedQueues* shared_queues,
             ControlChannel& channel) {
  ShardContext context{setup.scenario, setup.plan, setup.topology, get_node_addresses(setup), get_delay_lines(setup)};
  context.streams_record = setup.is_distributed();
  context.shared_queues = shared_queues;
  std::deque<EmulatorShard> shards;
  for (std::size_t index = 0; index < sockets.size(); ++index) {
    shards.emplace_back(context, plan.shards[index], std::move(sockets[index]));
  }
  const auto configure_thread = [&](std::size_t index) { apply_scheduling(plan.threads[index]); };
  const RunRecord record{.traffic =
                             ShardPool(shards, channel).run_until_stopped(plan.threads.size(), configure_thread)};
  if (!context.streams_record) {
    write_run_record(setup.output_directory,
                     fmt::format("traffic@{}", to_underlying(plan.shards.front().sources.front())), record);
  }
  return EXIT_SUCCESS;
}

}  // namespace

std::map<NodeId, SocketAddress> LinkEmulator::start_shards(RunSetup& setup) {
  is_distributed_ = setup.is_distributed();
  std::map<NodeId, SocketAddress> shard_addresses;
  std::vector<PoolPlan> plans =
      plan_pools(setup.plan, setup.placement.get_host_nodes(setup.host_index), setup.scheduler);
  const std::unique_ptr<SharedQueues> shared_queues = create_shared_queues(setup);
  if (shared_queues) {
    plans = {merge_pools(plans)};
  }
  for (const PoolPlan& plan : plans) {
    shard_count_ += plan.shards.size();
    std::vector<UdpSocket> sockets;
    for (const ShardSettings& shard : plan.shards) {
      sockets.emplace_back(setup.placement.get_bind_address(SocketAddress{}), kShardSocketOptions);
      for (const NodeId source : shard.sources) {
        pool_indices_[source] = pools_.size();
        shard_addresses[source] = to_local_address(sockets.back().get_local_address());
      }
    }
    pools_.push_back(WorkerProcess::fork_worker("wabp-emulator", [&](ControlChannel& channel) {
      return run_pool(setup, plan, sockets, shared_queues.get(), channel);
    }));
  }
  if (setup.delay_mode == DelayMode::total && is_distributed_ && !shard_addresses.empty()) {
    start_delay_line(setup);
  }
  return shard_addresses;
}

void LinkEmulator::start_delay_line(RunSetup& setup) {
  const std::vector<SocketAddress> addresses = get_node_addresses(setup);
  std::vector<std::optional<SocketAddress>> local_addresses(addresses.size());
  for (const NodeId node : setup.placement.get_host_nodes(setup.host_index)) {
    local_addresses[to_underlying(node)] = addresses[to_underlying(node)];
  }
  DelayLine line(UdpSocket(setup.placement.get_bind_address(setup.placement.delay_lines[setup.host_index]),
                           kDelayLineSocketOptions),
                 std::move(local_addresses));
  const ThreadScheduling scheduling = setup.scheduler.assign_process(kEmulatorProcess);
  pools_.push_back(WorkerProcess::fork_worker("wabp-delay-line", [&](ControlChannel& channel) {
    apply_scheduling(scheduling);
    line.run_until_stopped(channel);
    return EXIT_SUCCESS;
  }));
}

std::vector<pid_t> LinkEmulator::get_process_ids() const {
  std::vector<pid_t> process_ids;
  std::ranges::transform(pools_, std::back_inserter(process_ids),
                         [](const WorkerProcess& pool) { return pool.process.get_id(); });
  return process_ids;
}

void LinkEmulator::broadcast_request(const EmulatorRequest& request) {
  for (WorkerProcess& pool : pools_) {
    pool.channel.send_message(request);
  }
}

void LinkEmulator::send_request(NodeId source, const EmulatorRequest& request) {
  pools_[pool_indices_.at(source)].channel.send_message(request);
}

void LinkEmulator::append_poll_entries(std::vector<pollfd>& entries) const {
  for (const WorkerProcess& pool : pools_) {
    entries.push_back(pool.channel.make_poll_entry());
  }
}

void LinkEmulator::receive_reports() {
  for (WorkerProcess& pool : pools_) {
    pool.channel.receive_messages<EmulatorReport>([this]<class Report>(const Report& report) {
      if constexpr (std::is_same_v<Report, EmulatorSummary>) {
        total_.add_samples(report);
      } else if constexpr (std::is_same_v<Report, TrafficReport>) {
        handle_traffic_(report);
      } else if (!is_distributed_ || !std::is_same_v<Report, CommandDelivery>) {
        coordinator_.send_message(HostReport{report});
      }
    });
    if (pool.channel.is_closed() && pool.process.wait_for_exit() != 0) {
      throw std::runtime_error("a link emulator process " + describe_wait_status(pool.process.wait_for_exit()));
    }
  }
}

std::optional<std::string> LinkEmulator::wait_for_shards(HostRecord& host) {
  for (const WorkerProcess& pool : pools_) {
    while (!pool.channel.is_closed()) {
      pool.channel.wait_for_input(1s);
      receive_reports();
    }
  }
  const LatenessSummary& lateness = host.lateness.emplace_back(total_.lateness.make_summary("link emulator"));
  std::ranges::copy(total_.lateness.stalls, std::back_inserter(host.stalls));
  host.measurements.push_back({"link_emulator_overflow_count", static_cast<double>(total_.overflow_count)});
  total_.wake_lateness.add_measurements("emulator_thread", host);
  if (lateness.p50 <= kMaxMedianLateness &&
      total_.overflow_count <= lateness.sample_count / kDatagramsPerToleratedOverflow) {
    return std::nullopt;
  }
  return fmt::format(
      "the link emulator of host \"{}\" could not carry the load: it forwarded {} datagrams with a median "
      "lateness of {:.1f} ms and lost {} to buffer overflow",
      host.name, lateness.sample_count, to_milliseconds(lateness.p50), total_.overflow_count);
}

}  // namespace wabp
