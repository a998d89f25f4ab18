#pragma once

#include <array>
#include <optional>
#include <vector>

#include "core/config.hpp"
#include "wire/message.hpp"

namespace wabp {

/// Decides whether a node's clock can be trusted, from its steps, its synchronization and its offset from the peers.
///
/// The offset from a peer is half the difference between the least one-way delays of the two directions. The clock is
/// bad after the start and after each fault, until the peers agree with it.
class ClockMonitor {
 public:
  ClockMonitor(const AreaConfig& area, std::size_t peer_count, const ClockReading& start);

  /// Returns true if the clock stepped or turned bad since the previous call.
  bool detect_fault(const ClockReading& clock);
  bool is_good() const { return is_good_; }
  Duration get_monotonic_time() const { return last_reading_.monotonic; }
  /// For a process that replaces one whose clock was good.
  void trust_clock();

  void on_datagram(std::size_t peer_index, const Envelope& envelope) {
    Duration& minimum = peers_[peer_index].minima.front();
    minimum = std::min(minimum, envelope.received_at - envelope.sent_at);
  }
  /// `outbound_delay` is the peer's get_inbound_delay(), or nullopt if the peer is no reference.
  void on_peer_report(std::size_t peer_index, std::optional<Duration> outbound_delay);
  std::optional<Duration> get_inbound_delay(std::size_t peer_index) const;

 private:
  struct Peer {
    /// The least inbound delay of each recent period, newest first.
    std::array<Duration, 7> minima{};
    std::optional<Duration> offset;
    Duration reported_at{};
    /// The usual round trip of the reports that agreed, and their number on the present route.
    Duration base_round_trip{};
    std::int64_t base_report_count = 0;
    /// Consecutive reports with an offset above the tolerance that no change of the round trip explains.
    int drift_report_count = 0;
  };

  enum class Agreement : std::uint8_t { unknown, agreed, disagreed, drifted };

  void detect_drift(Peer& peer, Duration offset, Duration round_trip) const;

  void rotate_minima();
  /// Returns Agreement::unknown if too few peers have reported.
  Agreement check_peer_agreement() const;
  void update_state();

  Duration error_bound_;
  Duration offset_tolerance_;
  std::vector<Peer> peers_;
  ClockReading last_reading_;
  bool is_good_ = false;
  /// Sum of the steps since the clock was last good.
  Duration net_step_{};
  // Monotonic times.
  Duration next_rotation_{};
  Duration next_comparison_{};
  Duration earliest_recovery_{};
  Duration last_agreement_{};
};

}  // namespace wabp
