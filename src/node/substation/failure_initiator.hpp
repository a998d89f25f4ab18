#pragma once

#include "node/substation/local_zone.hpp"
#include "node/substation/order_receiver.hpp"
#include "node/substation/station_services.hpp"

namespace wabp {

/// Starts the breaker-failure timers of one area's zones for trips that wabp has not sent: those of main protection,
/// and its own in shadow mode. A trip of main protection needs two trip inputs, and counts only once the substation has
/// proven, by the fault rule and the persistence interlock, that a zone of its breaker is faulted. See
/// journal/trip-inputs.md.
class FailureInitiator {
 public:
  /// All arguments must outlive the initiator. No other member function allocates.
  FailureInitiator(StationServices& station, const std::vector<LocalZone>& zones, const OrderReceiver& order_receiver);

  /// Call it for each tick, once the history has its records.
  void on_tick(Tick tick, Timestamp now);
  /// Takes a verified `decision` of `zone` that shadow mode has inhibited.
  void on_shadow_trip(const ZoneConfig& zone, const Decision& decision, const Evidence& evidence);
  void discard_trips();

  bool has_pending_trip() const { return has_pending_trip_; }

 private:
  /// A fault that the breaker must interrupt.
  struct ProvenFault {
    Window window;
    Tick evidence_tick;
    TripPhases phases;
    bool is_partial = false;
    bool is_from_shadow_trip = false;
    /// The zone's trip delay has run out, and another of its breakers has opened.
    bool is_main_trip_overdue = false;
  };
  /// A trip that may start the timer. Each edge of a further input adds one, and leaves the earlier ones running.
  struct Initiation {
    /// That of the trip inputs or, if they start no timer, the shadow trip.
    MainTrip trip;
    std::optional<ProvenFault> fault;
    bool has_input = false;
    /// The records show that `trip` was not for this zone.
    bool was_healthy_at_trip = false;
    /// `trip` has started the timer, or never will.
    bool is_finished = false;
  };
  /// A breaker of a line, transformer or bus zone.
  struct Member {
    const LocalZone* zone = nullptr;
    /// In ZoneConfig::terminals. The coupler of a double busbar is only in ZoneConfig::breakers.
    std::optional<std::size_t> record_index;
    /// In SubstationConfig::terminals.
    std::size_t terminal_index = 0;
    /// Oldest first. Each unfinished one needs an input of its own for its second edge, or is the shadow trip.
    StaticVector<Initiation, TripInputs::kMaxCount + 2> initiations{};
    /// The zone's latest shadow trip, until it has started the timer.
    std::optional<ProvenFault> shadow_fault;

    bool is_finished() const { return std::ranges::all_of(as_span(initiations), &Initiation::is_finished); }
    /// Replaces the oldest finished one if `initiations` is full.
    void add_initiation(const Initiation& initiation);
  };

  void update_member(Member& member, Tick tick, Timestamp now);
  void update_initiation(Member& member, Initiation& initiation, Tick tick, Timestamp now);
  /// Makes Member::shadow_fault the trip of a finished `member`, unless its inputs show that the relays are only slow.
  void apply_shadow_trip(Member& member, Tick tick);
  /// Examines the latest ticks with all records of the zone. Sets Initiation::fault or ::is_finished if they decide.
  void prove_fault(const Member& member, Initiation& initiation, Tick tick);
  /// Returns false unless `evidence_` now has every record of `zone` at `tick`.
  bool collect_evidence(const LocalZone& zone, Tick tick);
  bool is_breaker_closed(const Member& member, const Evidence& evidence) const;
  /// Returns nullopt unless `breakers` has the member's, and that reads closed at the tick of `evidence`.
  std::optional<ProvenFault> make_fault(const Member& member, const Window& window, const Evidence& evidence,
                                        std::span<const TerminalId> breakers) const;
  /// Returns whether the member's breaker also bounds a line that is not proven to have been healthy at `trip`.
  bool may_trip_be_for_other_line(const Member& member, const MainTrip& trip) const;
  /// `initiation` must have a fault.
  void start_timer(const Member& member, const Initiation& initiation, Tick started_at, Tick tick);

  StationServices& station_;
  const OrderReceiver& order_receiver_;
  std::vector<Member> members_;
  Evidence evidence_;
  Tick last_tick_;
  bool has_pending_trip_ = false;
};

}  // namespace wabp
