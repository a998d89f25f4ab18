#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <span>

#include "common/core/measurement.hpp"
#include "common/core/static_vector.hpp"
#include "common/core/station_layout.hpp"

// Finds the part of a double busbar that a trip must isolate. The currents decide, and the positions of the selector
// disconnectors only propose: one bay's positions may be wrong.
namespace wabp {

using BusbarSet = std::bitset<kMaxBusbars>;
/// Bit `index`: BusbarLayout::bays[`index`].
using BaySet = std::bitset<kMaxBusbarBays>;
/// For each bay, the busbars to which it is connected. A bay on several ties them.
using BayConnections = std::array<BusbarSet, kMaxBusbarBays>;
/// For each bay and core, the current out of its busbar.
using BayCurrents = std::array<std::array<ThreePhase, 2>, kMaxBusbarBays>;

struct BusbarBay {
  /// The busbars of its selector disconnectors, if it has any.
  BusbarSet selectable_busbars;
  /// Of a coupler: the busbar that its current enters. It has no selectors.
  std::optional<std::size_t> coupled_busbar;
};

struct BusbarLayout {
  std::size_t busbar_count = 0;
  StaticVector<BusbarBay, kMaxBusbarBays> bays;
  /// A smaller sum of currents is no mismatch.
  double tolerance_pu = 0;
};

/// The busbars to isolate, and the bays whose breakers bound them.
struct BusbarSelection {
  BusbarSet busbars;
  BaySet bays;
  /// Those that explain the currents.
  BayConnections connections{};

  bool operator==(const BusbarSelection& other) const { return busbars == other.busbars && bays == other.bays; }
};

/// Bit sets of phases.
struct CtLinearity {
  /// The CT lacks two of the three signs of linearity, as each does until the zone's fault is proven.
  unsigned unproven_phases = 0;
  /// Those of them in which its waveform is distorted, or its cores disagree.
  unsigned saturated_phases = 0;
};

struct BusbarEvidence {
  /// According to the position inputs.
  const BayConnections& connections;
  /// From before the disturbance.
  const BayCurrents& reference;
  BayCurrents currents;
  const std::array<CtLinearity, kMaxBusbarBays>& linearities;
  /// The phasors hold nothing from before the disturbance.
  bool is_settled = false;
  /// The load has shown a switching that no position input did.
  bool has_unreported_switching = false;
  /// Those whose breakers are open.
  BaySet open_bays{};
  /// For each busbar, those whose voltages differ from its own.
  std::array<BusbarSet, kMaxBusbars> separate_busbars{};
  /// A tie may have closed too recently for `reference` to hold its current.
  bool is_reference_outdated = false;
  /// The bays with a selector whose position is unknown. `connections` has that selector closed.
  BaySet unknown_bays{};
  /// The couplers that have read open ever since their CTs carried no current.
  BaySet open_couplers{};
  /// The couplers that have carried current for a cycle, so that the voltages hold nothing from before a closure.
  BaySet settled_couplers{};
  /// A coupler that does not read open has, or had in `reference`, a CT with one core or with no valid one.
  bool has_unverified_coupler = false;
};

/// The currents check the inputs of one bay at a time, so they cannot replace those of several.
inline bool has_too_few_positions(BaySet unknown_bays) { return unknown_bays.count() > 1; }

/// Finds a current that begins to pass between two parts outside their CTs. The increments show such a tie in its
/// first tick, and the phasors only after a cycle.
class TieOnsetDetector {
 public:
  /// `increments` holds CoreMeasurement::increment in the real parts. `is_quiet`: no terminal has picked up.
  void add_increments(Tick tick, const BusbarLayout& layout, const BayConnections& connections,
                      const BayCurrents& increments, bool is_quiet);
  /// Returns the last tick at which both sets of cores showed such a current.
  Tick get_last_tick() const { return last_tick_; }

 private:
  /// For each phase, a decaying peak of the errors of linear CTs.
  std::array<double, 3> errors_pu_{};
  /// The mean of the magnitudes of the parts' sums in quiet ticks.
  double noise_pu_ = 0;
  Tick last_tick_;
};

/// Returns the only part whose currents do not sum to zero. Returns nothing if the evidence fits no single part, or
/// if one bay's wrong inputs would change the closed breakers to trip.
std::optional<BusbarSelection> select_faulted_busbars(const BusbarLayout& layout, const BusbarEvidence& evidence);

/// The same for the parts on both sides of the breaker of `bay`, while no busbar is faulted.
std::optional<BusbarSelection> select_adjacent_busbars(const BusbarLayout& layout, const BusbarEvidence& evidence,
                                                       std::size_t bay);

/// Returns the parts on both sides of the breaker of `bay`.
BusbarSelection get_adjacent_busbars(const BusbarLayout& layout, const BayConnections& connections, std::size_t bay);

/// Returns whether the currents of each part sum to zero, or their changes from `reference` if there is one.
bool are_busbars_balanced(const BusbarLayout& layout, const BayConnections& connections, const BayCurrents& currents,
                          const BayCurrents* reference = nullptr);

/// Returns the bays that could be moved without unbalancing `currents`, or all if `connections` do not balance them.
BaySet find_unproven_bays(const BusbarLayout& layout, const BayConnections& connections, const BayCurrents& currents);

/// Returns the only connections that differ from `connections` in one bay and balance `currents`, if there are such.
std::optional<BayConnections> correct_connections(const BusbarLayout& layout, const BayConnections& connections,
                                                  const BayCurrents& currents);

}  // namespace wabp
