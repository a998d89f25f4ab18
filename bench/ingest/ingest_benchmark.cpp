// Measures how many frames a second one master core takes from a UDP socket, at one frame a datagram. The frames are
// those of a storm. They are queued in the socket one tick at a time, and only the draining is timed.

#include <fmt/core.h>
#include <barrier>
#include <random>
#include <thread>

#include "master/master.hpp"
#include "measurement/station_monitor.hpp"
#include "planner/node_config.hpp"
#include "replication/deterministic_log_service.hpp"
#include "replication/memory_log_store.hpp"
#include "runtime/clock.hpp"
#include "runtime/scheduling.hpp"
#include "runtime/udp_socket.hpp"
#include "testbed/power/virtual_equipment.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {
namespace {

constexpr std::size_t kFaultCount = 100;
constexpr Duration kDuration = 5500ms;
constexpr Timestamp kStart{1'800'000'000s};
constexpr std::string_view kScenario = R"(
seed = {}
duration_ms = 5500
grid.substations = 120
grid.areas = 1
event = [{{at_ms = 300, action = "fault", local_clear_ms = 60, repeat = {}, every_ms = 50}}]
)";

struct SocketTransport final : Transport {
  explicit SocketTransport(const UdpSocket& receiver) : destination(receiver.get_local_address()) {}
  Timestamp send_datagram(NodeId /*node*/, ByteSpan datagram, TrafficClass traffic_class) override {
    socket.send_datagram(destination, datagram, traffic_class);
    return kStart;
  }

  UdpSocket socket{SocketAddress{}};
  SocketAddress destination;
};

struct FrameSource {
  FrameSource(const Plan& plan, NodeId node, const KeyRing& keys, Transport& transport)
      : config(make_substation_config(plan, node)), monitor(config), endpoint(node, keys, transport, kStart) {}

  void send_frame(const Measurement& measurement, NodeId master) {
    std::vector<TaggedRecord> records;
    for (const TerminalRecord& record : monitor.process_measurement(measurement, /*is_clock_good=*/true)) {
      const std::size_t tag_count = config.terminals[records.size()].remote_substations.size();
      records.emplace_back(TaggedRecord{record}).tags.resize(tag_count);
    }
    Frame frame{.tick = measurement.tick};
    for (std::span<const TaggedRecord> remaining = records; !remaining.empty(); ++frame.part_index) {
      remaining = fill_records(frame, remaining);
      endpoint.send_message(master, frame, measurement.tick);
    }
  }

  SubstationConfig config;
  StationMonitor monitor;
  Endpoint endpoint;
};

struct Timings {
  Duration total{};
  Duration receive{};
};

/// The master's clock follows the send times of the datagrams.
void drain_socket(UdpSocket& socket, Master& master, Timings& timings) {
  const Duration start = read_monotonic_time();
  for (std::size_t batch_size = socket.get_batch_size(); batch_size == socket.get_batch_size();) {
    const Duration receive_start = read_monotonic_time();
    const std::span<const ReceivedDatagram> batch = socket.receive_batch();
    timings.receive += read_monotonic_time() - receive_start;
    batch_size = batch.size();
    for (const ReceivedDatagram& datagram : batch) {
      const Timestamp now = decode_header(datagram.bytes).value().sent_at;
      master.on_datagram(datagram.bytes, now, {now, now - kStart});
    }
  }
  timings.total += read_monotonic_time() - start;
}

bool run_benchmark(std::uint32_t seed) {
  const Scenario scenario = parse_scenario(fmt::format(kScenario, seed, kFaultCount), "ingest.toml");
  const Plan plan = make_plan(scenario);
  const std::vector<KeyRing> keys = make_key_rings(plan);
  GridSimulator grid(plan, make_grid_events(scenario), seed);
  VirtualEquipment equipment(plan, grid, seed);
  grid.start_scenario(kStart);

  UdpSocket master_socket{SocketAddress{}};
  const UdpSocket command_sink{SocketAddress{}};
  SocketTransport frame_transport(master_socket);
  SocketTransport command_transport(command_sink);
  const MasterConfig config = make_master_config(plan, plan.areas.front().masters.front());
  MemoryLogStore store;
  const auto log = make_deterministic_log_service(config, store, Incarnation{1});
  Master master(config, keys[to_underlying(config.id)], command_transport, *log, {kStart});
  std::deque<FrameSource> sources;
  for (const NodeId node : config.area.substations) {
    sources.emplace_back(plan, node, keys[to_underlying(node)], frame_transport);
  }

  Timings timings;
  std::uint64_t sent_count = 0;
  // The senders have their own thread, so that they do not evict the master's data from its core's cache.
  std::barrier turn(2);
  std::jthread sender([&] {
    for (Timestamp now = kStart; now < kStart + kDuration; now += 1ms) {
      equipment.advance_to(now);
      for (FrameSource& source : sources) {
        while (const Measurement* measurement = equipment.get_source(source.config.id).read_measurement(now)) {
          source.send_frame(*measurement, config.id);
          ++sent_count;
        }
      }
      turn.arrive_and_wait();
      turn.arrive_and_wait();
    }
  });
  pin_to_core(::sched_getcpu());
  for (Timestamp now = kStart; now < kStart + kDuration; now += 1ms) {
    turn.arrive_and_wait();
    drain_socket(master_socket, master, timings);
    master.on_timer({now, now - kStart}, now);
    turn.arrive_and_wait();
  }

  MasterStatus status;
  master.fill_status(status);
  const auto frame_count = static_cast<std::int64_t>(status.frame_count);
  fmt::print("seed {}: {} of {} frames, {} of {} faults decided; {} ns a frame, {} of them in recvmmsg; {} frames/s\n",
             seed, frame_count, sent_count, status.outcomes.decision_count, kFaultCount,
             (timings.total / frame_count).count(), (timings.receive / frame_count).count(),
             frame_count * 1s / timings.total);
  return status.frame_count == sent_count && status.outcomes.decision_count == kFaultCount;
}

}  // namespace
}  // namespace wabp

int main(int argc, char** argv) {
  return wabp::run_benchmark(argc > 1 ? std::stoul(argv[1]) : std::random_device()()) ? EXIT_SUCCESS : EXIT_FAILURE;
}
