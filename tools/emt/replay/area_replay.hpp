#pragma once

#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "recorded_station.hpp"
#include "testbed/replay/command_replay.hpp"

namespace wabp {

/// The substations' monitors and interlocks and one master's decision engine, in virtual time and without a network.
class AreaReplay final : private DecisionListener, private ConflictBounds {
 public:
  /// `master` and `stations` must outlive the replay.
  AreaReplay(const MasterConfig& master, const std::vector<RecordedStation>& stations, Tick first_tick,
             std::chrono::milliseconds round_trip);

  /// Processes the ticks before `end_tick`.
  void run_until(Tick end_tick);
  /// Returns the events at `end_tick`, and then restores the present state.
  nlohmann::json run_branch(Tick end_tick);
  /// Prints the records of each further tick of the zone `zone_name` to standard error; none if it is empty.
  void start_trace(const std::string& zone_name);
  /// Times are in milliseconds from the start of the records.
  nlohmann::json get_events() const;

 private:
  void on_decision(const ZoneConfig& zone, const Window& window, const Evidence& evidence,
                   Timestamp evidence_at) override;
  void on_refusal(const Refusal& refusal) override;
  // There is no other master.
  Timestamp get_refusal_bound(const ZoneConfig& /*zone*/, Timestamp /*time*/) const override { return {}; }
  Timestamp get_leader_term_start() const override { return {}; }
  bool may_refuse(const Window& /*window*/) const override { return true; }

  void start_failure_timers();
  void print_trace() const;

  const MasterConfig& master_;
  const std::vector<RecordedStation>& stations_;
  Tick record_start_;
  Tick now_;
  /// In the order of `stations_`.
  std::vector<StationMonitor> monitors_;
  std::unique_ptr<DecisionEngine> engine_;
  std::vector<TaggedRecord> records_;
  const ZoneConfig* traced_zone_ = nullptr;
  CommandReplay commands_;
  nlohmann::json refusals_ = nlohmann::json::array();
};

}  // namespace wabp
