// Measures how many frames a second one master core takes from a UDP socket, at one frame a datagram. The frames are
// those of a storm. Sender threads keep a few ticks queued, so the master never waits and none is dropped.

#include <fmt/core.h>
#include <CLI/CLI.hpp>
#include <atomic>
#include <random>
#include <thread>

#include "node/master/master.hpp"
#include "planning/planner/node_config.hpp"
#include "platform/runtime/clock.hpp"
#include "platform/runtime/receive_ring.hpp"
#include "platform/runtime/scheduling.hpp"
#include "platform/runtime/udp_socket.hpp"
#include "protection/measurement/station_monitor.hpp"
#include "protocol/replication/deterministic_log_service.hpp"
#include "protocol/replication/memory_log_store.hpp"
#include "testbed/power/virtual_equipment.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {
namespace {

constexpr std::size_t kFaultCount = 100;
constexpr int kMaxSenderCount = 6;
constexpr std::size_t kQueuedTicks = 8;
/// About the mean of a storm's urgent and periodic blocks.
constexpr int kBlockTickCount = 8;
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

using Datagram = std::vector<std::uint8_t>;

struct RecordingTransport final : Transport {
  Timestamp send_datagram(NodeId /*node*/, ByteSpan datagram, TrafficClass /*traffic_class*/) override {
    ticks.back().emplace_back(datagram.begin(), datagram.end());
    return kStart;
  }

  std::vector<std::vector<Datagram>> ticks;
};

struct FrameSource {
  FrameSource(const Plan& plan, NodeId node, const KeyRing& keys, Transport& transport)
      : config(make_substation_config(plan, node)), monitor(config), endpoint(node, keys, transport, kStart) {}

  void send_frame(const Measurement& measurement, NodeId master) {
    const std::span<const TerminalRecord> records = monitor.process_measurement(measurement, /*is_clock_good=*/true);
    queued_ticks.emplace_back(records.begin(), records.end());
    const Duration phase = measurement.tick.time_since_epoch() + to_underlying(config.id) * 1ms;
    if (phase % (kBlockTickCount * 1ms) == 0ms || measurement.tick + 2ms >= kStart + kDuration) {
      send_queued_ticks(measurement.tick, master);
    }
    if (measurement.tick.time_since_epoch() % kHeartbeatInterval ==
        to_underlying(config.id) * 1ms % kHeartbeatInterval) {
      endpoint.send_message(master, SubstationHeartbeat{}, measurement.tick);
    }
  }

  void send_queued_ticks(Tick tick, NodeId master) {
    Frame frame{.tick = tick};
    for (std::size_t index = 0; index < config.terminals.size(); ++index) {
      std::vector<const TerminalRecord*> records;
      for (const std::vector<TerminalRecord>& queued : queued_ticks) {
        records.push_back(&queued[index]);
      }
      for (std::span remaining(records); !remaining.empty();) {
        std::optional<RecordBlock> block;
        for (std::size_t count = remaining.size(); !block; count /= 2) {
          block = encode_block(remaining.first(count));
        }
        remaining = remaining.subspan(block->tick_count);
        block->tick_offset = static_cast<std::int8_t>(-std::ssize(remaining));
        block->tags.resize(config.terminals[index].remote_substations.size());
        if (!try_add_block(frame, *block)) {
          endpoint.send_message(master, frame, tick);
          frame.blocks = {*block};
        }
      }
    }
    endpoint.send_message(master, frame, tick);
    queued_ticks.clear();
  }

  std::vector<std::vector<TerminalRecord>> queued_ticks;
  SubstationConfig config;
  StationMonitor monitor;
  Endpoint endpoint;
};

/// Returns the datagrams of each tick, for each sender thread. One thread sends all datagrams of a substation.
std::vector<RecordingTransport> record_storm(const Scenario& scenario, const Plan& plan, const MasterConfig& config,
                                             const std::vector<KeyRing>& keys) {
  GridSimulator grid(plan, make_grid_events(scenario), scenario.seed);
  VirtualEquipment equipment(plan, grid, scenario.seed);
  grid.start_scenario(kStart);
  std::vector<RecordingTransport> recordings(std::clamp(count_available_cores() - 1, 1, kMaxSenderCount));
  std::deque<FrameSource> sources;
  for (const NodeId node : config.area.substations) {
    sources.emplace_back(plan, node, keys[to_underlying(node)], recordings[sources.size() % recordings.size()]);
  }
  const NodeId peer_id = get_peer_master(config.area, config.id);
  Endpoint peer(peer_id, keys[to_underlying(peer_id)], recordings.front(), kStart);
  for (Timestamp now = kStart; now < kStart + kDuration; now += 1ms) {
    equipment.advance_to(now);
    for (RecordingTransport& recording : recordings) {
      recording.ticks.emplace_back();
    }
    if ((now - kStart) % 5ms == 0ms) {
      peer.send_message(config.id, RefusalNotice{}, now);
    }
    for (FrameSource& source : sources) {
      while (const Measurement* measurement = equipment.get_source(source.config.id).read_measurement(now)) {
        source.send_frame(*measurement, config.id);
      }
    }
  }
  return recordings;
}

/// Sends a tick once the master has received as many datagrams as precede it by kQueuedTicks ticks.
class StormSender {
 public:
  StormSender(std::vector<RecordingTransport> recordings, const UdpSocket& receiver)
      : recordings_(std::move(recordings)), release_counts_(kQueuedTicks), running_count_(recordings_.size()) {
    for (std::size_t tick = 0; tick < recordings_.front().ticks.size(); ++tick) {
      release_counts_.push_back(release_counts_.back());
      for (const RecordingTransport& recording : recordings_) {
        release_counts_.back() += recording.ticks[tick].size();
      }
    }
    for (const RecordingTransport& recording : recordings_) {
      threads_.emplace_back([this, &recording, &receiver] { send_recording(recording, receiver); });
    }
  }

  void count_received(std::size_t datagram_count) { received_count_ += datagram_count; }
  bool has_finished() const { return running_count_ == 0; }

 private:
  void send_recording(const RecordingTransport& recording, const UdpSocket& receiver) {
    const UdpSocket socket{SocketAddress{}};
    socket.connect_to(receiver.get_local_address());
    for (std::size_t tick = 0; tick < recording.ticks.size(); ++tick) {
      while (received_count_ < release_counts_[tick]) {
        std::this_thread::sleep_for(50us);
      }
      for (const Datagram& datagram : recording.ticks[tick]) {
        ::send(socket.get_descriptor(), datagram.data(), datagram.size(), 0);
      }
    }
    --running_count_;
  }

  std::vector<RecordingTransport> recordings_;
  std::vector<std::size_t> release_counts_;
  std::atomic<std::size_t> received_count_ = 0;
  std::atomic<std::size_t> running_count_;
  std::vector<std::jthread> threads_;
};

struct Timings {
  Duration total{};
  Duration receive{};
  /// Time in which the senders had left the queue empty. It is part of `total`.
  Duration idle{};
};

/// The master's clock follows the send times of the datagrams.
Timings receive_storm(StormSender& sender, DatagramReceiver& receiver, Master& master) {
  Timings timings;
  const Duration start = read_monotonic_time();
  Timestamp now = kStart;
  for (bool is_drained = false; !is_drained;) {
    const bool has_sender_finished = sender.has_finished();
    const Duration receive_start = read_monotonic_time();
    const std::span<const ReceivedDatagram> batch = receiver.receive_batch();
    timings.receive += batch.empty() ? Duration{} : read_monotonic_time() - receive_start;
    for (const ReceivedDatagram& datagram : batch) {
      now = std::max(now, decode_header(datagram.bytes).value().sent_at);
      master.on_datagram(datagram.bytes, now, {now, now - kStart});
    }
    master.on_timer({now, now - kStart}, now);
    sender.count_received(batch.size());
    timings.idle += batch.empty() ? read_monotonic_time() - receive_start : Duration{};
    is_drained = has_sender_finished && batch.empty();
  }
  timings.total = read_monotonic_time() - start;
  return timings;
}

bool run_benchmark(std::uint32_t seed, bool uses_receive_ring) {
  const Scenario scenario = parse_scenario(fmt::format(kScenario, seed, kFaultCount), "ingest.toml");
  const Plan plan = make_plan(scenario);
  const std::vector<KeyRing> keys = make_key_rings(plan);
  UdpSocket master_socket{SocketAddress{}};
  std::optional<ReceiveRing> ring;
  DatagramReceiver& receiver =
      uses_receive_ring ? static_cast<DatagramReceiver&>(ring.emplace(master_socket)) : master_socket;
  const UdpSocket command_sink{SocketAddress{}};
  SocketTransport command_transport(command_sink);
  const MasterConfig config = make_master_config(plan, plan.areas.front().masters.front());
  MemoryLogStore store;
  const auto log = make_deterministic_log_service(config, store, Incarnation{1});
  Master master(config, keys[to_underlying(config.id)], command_transport, *log, {kStart});

  StormSender sender(record_storm(scenario, plan, config, keys), master_socket);
  pin_to_core(::sched_getcpu());
  const Timings timings = receive_storm(sender, receiver, master);
  const std::uint64_t sent_count = config.area.substations.size() * (kDuration / 1ms);

  MasterStatus status;
  master.fill_status(status);
  const auto frame_count = static_cast<std::int64_t>(status.frame_count);
  fmt::print(
      "seed {}: {} of {} frames, {} of {} faults decided, {} refusals; {} ns a frame, {} of them to receive it, {} "
      "idle; {} "
      "frames/s\n",
      seed, frame_count, sent_count, status.outcomes.decision_count, kFaultCount, status.refusal_count,
      (timings.total / frame_count).count(), (timings.receive / frame_count).count(),
      (timings.idle / frame_count).count(), frame_count * 1s / timings.total);
  return status.frame_count == sent_count && status.outcomes.decision_count == kFaultCount;
}

}  // namespace
}  // namespace wabp

int main(int argc, char** argv) {
  std::uint32_t seed = std::random_device()();
  bool uses_receive_ring = false;
  CLI::App parser("Measures the frame rate of one master core");
  parser.add_option("seed", seed, "Seed of the grid and the storm");
  parser.add_flag("--receive-ring", uses_receive_ring, "As with runtime.receive_ring");
  CLI11_PARSE(parser, argc, argv);
  return wabp::run_benchmark(seed, uses_receive_ring) ? EXIT_SUCCESS : EXIT_FAILURE;
}
