#pragma once

#include <boost/container/flat_map.hpp>

#include "common/wire/message.hpp"
#include "node/substation/dead_station_sampler.hpp"
#include "node/substation/far_end_monitor.hpp"
#include "protection/rule/dead_station_store.hpp"

namespace wabp {

/// A far end's part in the dead-station stage. It supervises each adjacent station, exchanges reports with that
/// station's other far ends, and verifies a command on the reports that it has received itself.
class DeadStationExchange {
 public:
  /// `config` and `sender` must outlive the exchange.
  DeadStationExchange(const SubstationConfig& config, MessageSender& sender, Timestamp started_at);

  /// Takes every tick. `measurement` is StationMonitor::get_completed().
  void on_records(const Measurement& measurement, std::span<const TerminalRecord> records, Timestamp now);
  /// Call it once in each kHeartbeatInterval.
  void send_probes(Timestamp now);
  void on_clock_fault(Timestamp now);
  /// Call it after each FarEndMonitor::on_answer().
  void update_polarities(const FarEndMonitor& monitor);

  /// Each returns false for an unexpected message.
  bool on_message(const Envelope& envelope, const StationProbe& probe, Timestamp now);
  bool on_message(const Envelope& envelope, const DeadStationReport& report, Timestamp now);
  bool on_message(const Envelope& envelope, const StationHeard& message, Timestamp now);

  /// Returns the first tick after `tick` at which a report may be due; Tick::max() if there is none.
  Tick get_next_send_tick(Tick tick, Timestamp now) const;

  /// Returns Verdict::not_persistent while a report is missing that may still arrive. Sets `evidence` with
  /// Verdict::executed. The zone of `window` must be a dead-station zone of the configuration.
  Verdict verify_window(const Window& window, const ZoneSettings& settings, Tick evidence_tick, Timestamp now,
                        Evidence& evidence) const;
  /// Returns why the substation could not verify a command for `zone` now, if the station were dead.
  std::optional<DryRunVerdict> find_evidence_error(ZoneId zone, Timestamp now) const;

 private:
  struct Zone {
    DeadStationStore store;
    DeadStationSampler sampler;
    const AreaConfig* area = nullptr;
    /// The last tick that the substation reports because another far end does.
    Tick echo_until;

    const DeadStationConfig& get_station() const { return *store.get_zone().dead_station; }
  };

  std::size_t find_zone_index(ZoneId zone) const;
  bool is_heard(NodeId substation, Duration timeout, Timestamp now) const {
    return now - heard_at_.at(substation) < timeout;
  }
  void mark_heard(NodeId substation, Timestamp time);
  void send_due_report(Zone& zone, Timestamp now);

  NodeId id_;
  MessageSender& sender_;
  std::vector<Zone> zones_;
  /// Of each station and each other far end.
  boost::container::flat_map<NodeId, Timestamp> heard_at_;
};

}  // namespace wabp
