#pragma once

#include <bitset>
#include <map>

#include "platform/runtime/udp_socket.hpp"
#include "testbed/launcher/control_messages.hpp"
#include "testbed/launcher/run_setup.hpp"
#include "testbed/process/control_channel.hpp"

namespace wabp {

using ProbeRequest = std::variant<BeginScenario, StopRun>;
/// The HostRecord holds the probe's results only.
using ProbeReport = std::variant<ClockMeasurement, HostRecord>;

/// Returns how many pairs fell due in the last `duration` before a pair that was sent `lateness` after its due time.
std::int64_t count_due_pairs(Duration lateness, Duration duration);

/// Measures the real network with bare UDP datagrams that bypass the daemons and the link emulator: this host's clock
/// against the coordinator's, and the paths from this host's masters to their substations, two at once as for a trip.
/// Echoes other hosts' probes.
class UdpProbe {
 public:
  /// The arguments must outlive the probe.
  UdpProbe(const RunSetup& setup, ControlChannel& channel);

  /// Sends the first ClockMeasurement once it is known, and the results at the time of a StopRun.
  void run_until_stopped();

 private:
  struct ProbeDatagram;

  struct CommandPath {
    SocketAddress address;
    /// The time that the real network may take without making a command late.
    Duration slack{};
  };

  /// The paths from a master to two substations of one zone.
  struct PathPair {
    /// A pair counts as late until both its probes have proved timely.
    ProbePairCounts counts;
    std::array<CommandPath, 2> paths;
  };

  /// A pair of probes whose echoes may still arrive.
  struct PendingPair {
    std::uint64_t pair_index = 0;
    /// How long after its due time the pair was sent.
    Duration send_lateness{};
    std::bitset<2> timely_paths;
    /// The least slack that its timely probes have left.
    Duration margin = Duration::max();
  };

  /// The fastest probe in each direction among consecutive clock probes; each includes the clock offset.
  struct ClockWindow {
    std::size_t sample_count = 0;
    Duration min_outbound = Duration::max();
    Duration min_inbound = Duration::max();
  };

  struct PathStatistics {
    std::uint64_t late_count = 0;
    /// A stalled host sends no probe, but its master's deadlines run. So these two count a pair for each interval of a
    /// stall too, and time each pair from when it was due.
    std::int64_t due_pair_count = 0;
    std::int64_t timely_due_pair_count = 0;
    LatenessRecorder one_way;
    LatenessRecorder round_trip;
  };

  void add_path_pairs(NodeId master);
  void send_due_probes(Timestamp now);
  void send_pair(Duration lateness);
  void send_probe(const SocketAddress& destination, const ProbeDatagram& probe) const;
  void receive_probes();
  void record_echo(const ProbeDatagram& probe, Timestamp received_at);
  void record_clock_sample(Duration outbound, Duration inbound);
  HostRecord make_results() const;

  const RunSetup& setup_;
  ControlChannel& channel_;
  UdpSocket socket_;
  /// Probed in turn.
  std::vector<PathPair> pairs_;
  std::uint64_t sent_pair_count_ = 0;
  /// The latest pairs, each at its index modulo the size.
  std::vector<PendingPair> pending_pairs_;
  Timestamp next_clock_probe_at_;
  Timestamp next_path_probe_at_ = kNever;
  Timestamp stop_at_ = kNever;
  ClockWindow clock_window_;
  /// The largest magnitudes over all windows.
  std::optional<ClockMeasurement> worst_clock_;
  PathStatistics statistics_;
};

}  // namespace wabp
