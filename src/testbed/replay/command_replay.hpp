#pragma once

#include <deque>
#include <map>

#include "node/substation/persistence_interlock.hpp"
#include "protection/decision/decision_engine.hpp"

namespace wabp {

/// One decision on its way to the breakers.
struct ReplayedCommand {
  const ZoneConfig* zone = nullptr;
  Window window;
  Evidence evidence;
  /// The first later evidence with a persistent differential.
  std::optional<Evidence> follow_up;
  /// The last tick at which a trip signal may leave.
  Tick deadline;
  /// By substation: when it sent its trip signals.
  std::map<NodeId, Tick> signal_ticks;

  bool is_complete() const { return signal_ticks.size() == get_substations(zone->breakers).size(); }
  /// Returns whether a substation withheld its signals although its end of the zone was not open.
  bool is_withheld_at_closed_end() const;
};

/// Passes a decision engine's commands through the substations' interlocks, for replays that have no network.
class CommandReplay {
 public:
  /// `round_trip` runs from a tick of the evidence to the command's arrival. Half of it precedes the deadline's start,
  /// and the path between the ends of a branch takes that half too, up to 5 ms.
  CommandReplay(const TimingSettings& timing, std::chrono::milliseconds round_trip)
      : timing_(timing), round_trip_(round_trip) {}

  void add_substation(const SubstationConfig& config) { stations_.emplace(config.id, config); }
  /// Takes each tick's `measurement` of `substation`, after `monitor` has turned it into `records`.
  void add_tick(NodeId substation, const Measurement& measurement, std::span<const TerminalRecord> records,
                const StationMonitor& monitor);
  /// `zone` must outlive the replay.
  void add_decision(const ZoneConfig& zone, const Window& window, const Evidence& evidence);
  /// Call after add_tick() and `engine` have processed `tick`.
  void process_commands(Tick tick, const DecisionEngine& engine);

  const std::vector<ReplayedCommand>& get_commands() const { return commands_; }

 private:
  struct Station {
    explicit Station(const SubstationConfig& config)
        : interlock(config), urgencies(config), far_ends(config), history(config.terminals.size()) {}

    PersistenceInterlock interlock;
    UrgencyDetector urgencies;
    FarEndExchange far_ends;
    RecordHistory history;
  };
  struct Datagram {
    NodeId source{};
    NodeId destination{};
    FarEndRecord message;
    Timestamp sent_at;
  };
  class DatagramSender;

  TimingSettings timing_;
  std::chrono::milliseconds round_trip_;
  std::map<NodeId, Station> stations_;
  /// In the order of their send times.
  std::deque<Datagram> datagrams_;
  std::vector<ReplayedCommand> commands_;
};

}  // namespace wabp
