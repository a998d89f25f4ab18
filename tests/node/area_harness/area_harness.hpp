#pragma once

#include <functional>
#include <map>

#include "node/master/master.hpp"
#include "node/substation/substation.hpp"
#include "platform/replacement/recording_source.hpp"
#include "protocol/orders/order_signature.hpp"
#include "protocol/replication/deterministic_log_service.hpp"
#include "protocol/replication/memory_log_store.hpp"
#include "testbed/power/virtual_equipment.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {

/// One small area in virtual time, with access to each node's configuration, keys, state machine and datagrams.
class AreaHarness {
 public:
  struct Host final : Transport, BreakerDriver, MeasurementSource {
    Host(AreaHarness& owner, NodeId node) : harness(owner), id(node) {}
    Timestamp send_datagram(NodeId destination, ByteSpan datagram, TrafficClass traffic_class) override;
    bool has_second_network(NodeId /*peer*/) const override { return harness.network_count_ > 1; }
    void trip_breaker(TerminalId breaker, Timestamp time) override {
      if (!is_trip_output_down) {
        harness.grid.trip_breaker(breaker, time + 2ms * ((1 << lost_trip_frame_count) - 1));
      }
      stalled_until = time + stall_after_trip;
    }
    void set_lockout(TerminalId breaker, bool is_locked_out) override { lockouts[breaker] = is_locked_out; }
    bool has_lockout_output() const override { return true; }
    bool has_failed_output() const override { return is_trip_output_down; }
    bool has_sent_trip(TerminalId /*breaker*/) const override { return has_retransmitted_trips; }
    Timestamp read_time(Timestamp time) const override { return std::max(time, stalled_until); }
    void test_breaker(TerminalId breaker, Timestamp /*time*/) override { harness.tested_breakers.push_back(breaker); }
    const Measurement* read_measurement(Timestamp time) override;
    Timestamp get_wakeup_time(Tick tick) const override {
      return harness.equipment.get_source(id).get_wakeup_time(tick);
    }

    ClockReading read_clock() const {
      return {harness.now + clock_offset, harness.now.time_since_epoch(), is_clock_synchronized};
    }

    AreaHarness& harness;
    NodeId id;
    MasterConfig master_config;
    SubstationConfig substation_config;
    KeyRing keys;
    Duration clock_offset{};
    bool is_clock_synchronized = true;
    MemoryLogStore disk;
    std::unique_ptr<DeterministicLogService> log;
    /// May change each measurement before the substation reads it.
    std::function<void(Measurement&)> alter_measurement;
    Measurement altered_measurement;
    bool is_trip_output_down = false;
    /// What has_sent_trip() reports. No breaker receives such a trip.
    bool has_retransmitted_trips = false;
    /// How many frames of each trip signal are lost. GooseTripDriver repeats it after 2 ms, and at doubling intervals.
    int lost_trip_frame_count = 0;
    std::map<TerminalId, bool> lockouts;
    /// How far read_time() advances in each trip signal.
    Duration stall_after_trip{};
    Timestamp stalled_until;
    std::optional<RecordingSource> source;
    std::unique_ptr<Node> process;
  };

  /// A datagram on one network.
  struct Copy {
    NodeId source{};
    NodeId destination{};
    NetworkIndex network = 0;
    std::size_t size = 0;
  };

  /// `events` are the [[event]] tables of a scenario, with grid actions only. Time 0 is when the constructor returns.
  /// Each area has about 8 substations, and `area` is the first.
  explicit AreaHarness(const std::string& events, int area_count = 1, NetworkIndex network_count = 1);
  /// `parsed_scenario` gives the grid, and may have grid actions only.
  explicit AreaHarness(Scenario parsed_scenario, NetworkIndex network_count = 1);

  void run_for(Duration duration);
  void kill_node(NodeId node);
  void start_node(NodeId node, const std::optional<SubstationSnapshot>& snapshot = std::nullopt);
  /// Restarts a node with its current configuration and keys, by the steps of docs/changes.md.
  void replace_node(NodeId node);
  /// Signs `order` with the current time and gives it to `master`.
  OrderResult submit_order(NodeId master, OperatorOrder order);

  Host& get_host(NodeId node) { return *hosts.at(to_underlying(node)); }
  Master& get_master(NodeId node) { return dynamic_cast<Master&>(*get_host(node).process); }
  MasterStatus get_status(NodeId master);
  NodeId get_holder();
  ClockReading read_clock() const { return {now, now.time_since_epoch()}; }
  std::size_t count_faults_cleared_by(TripOrigin origin) const;
  std::size_t count_remote_trips() const;

  template <class Entry>
  std::vector<Entry> read_entries(NodeId node) {
    std::vector<Entry> entries;
    for (const LogEntry& entry : get_host(node).disk.get_contents().entries) {
      if (const auto* match = std::get_if<Entry>(&entry)) {
        entries.push_back(*match);
      }
    }
    return entries;
  }

  Timestamp now{1'800'000'000s};
  OperatorKey operator_key{.name = "dispatcher", .seed = {7}};
  Scenario scenario;
  Plan plan;
  const AreaConfig& area;
  GridSimulator grid;
  VirtualEquipment equipment;
  std::vector<std::unique_ptr<Host>> hosts;
  std::vector<TerminalId> tested_breakers;
  /// May change a datagram in flight, or clear it to drop it.
  std::function<void(std::vector<std::uint8_t>&)> alter_datagram;
  /// Added to the path delay, by sender and destination.
  std::map<std::pair<NodeId, NodeId>, Duration> extra_delays;
  /// Returns an extra delay, or nullopt to drop the copy.
  std::function<std::optional<Duration>(const Copy&)> impair_copy;

 private:
  NetworkIndex network_count_;
  std::multimap<Timestamp, std::tuple<NodeId, NetworkIndex, std::vector<std::uint8_t>>> in_flight_;
};

}  // namespace wabp
