#pragma once

#include <algorithm>
#include <array>
#include <boost/describe/class.hpp>
#include <cmath>
#include <complex>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/core/enum_names.hpp"

// All per-unit values are on kBaseMva (100 MVA) and Bus::base_kv. The model holds in-service equipment only.
namespace wabp {

/// Indices into the vectors of GridModel. A substation's index equals its NodeId, and a bus's index its BusId.
using SubstationIndex = std::uint32_t;
using BusIndex = std::uint32_t;
using BranchIndex = std::uint32_t;
using SwitchIndex = std::uint32_t;
using Impedance = std::complex<double>;

/// Planar coordinates: x to the east, y to the north.
struct Position {
  double x_km = 0;
  double y_km = 0;
};
BOOST_DESCRIBE_STRUCT(Position, (), (x_km, y_km))

inline double compute_distance_km(const Position& first, const Position& second) {
  const double x_km = first.x_km - second.x_km;
  const double y_km = first.y_km - second.y_km;
  return std::sqrt(x_km * x_km + y_km * y_km);
}

struct GridSubstation {
  std::string name;
  Position position;
};
BOOST_DESCRIBE_STRUCT(GridSubstation, (), (name, position))

struct CurrentTransformer {
  /// In primary amperes; 0 if unknown. See CurrentThresholds.
  double rating_a = 0;
  double noise_a = 0;
  /// As the input spells it; see classify_ct_class.
  std::optional<std::string> accuracy_class;

  bool operator==(const CurrentTransformer&) const = default;
};
BOOST_DESCRIBE_STRUCT(CurrentTransformer, (), (rating_a, noise_a, accuracy_class))

/// A connectivity node: a busbar section, or a point between switches.
struct Bus {
  std::string name;
  SubstationIndex substation = 0;
  double base_kv = 0;
  /// Constant-power load P + jQ. Either part may be negative.
  std::complex<double> load_pu;
  /// Shunt admittance G + jB in the positive and negative sequence. Loads and shunts are ungrounded.
  std::complex<double> shunt_pu;
  /// Initial value for the power flow: the input's solution, or 1 where it has none. Excludes clock_number shifts.
  std::complex<double> initial_voltage_pu = 1.0;
  CurrentTransformer feeder_ct;
  /// Set if the input lists a load, generator or converter at the bus without its power. It needs a feeder terminal.
  std::optional<bool> has_idle_feeder;
  /// Set by a revision where the names alone would change a main bus, or the order of a double busbar. Where the layout
  /// leaves that choice, the lower index comes first.
  std::optional<std::uint32_t> sort_index;
};
BOOST_DESCRIBE_STRUCT(Bus, (),
                      (name, substation, base_kv, load_pu, shunt_pu, initial_voltage_pu, feeder_ct, has_idle_feeder,
                       sort_index))

using BusSortKey = std::pair<std::uint32_t, std::string_view>;

/// Orders the busbars of a double busbar.
inline BusSortKey get_sort_key(const Bus& bus) { return {bus.sort_index.value_or(0), bus.name}; }

/// A pi section. The negative-sequence values equal the positive-sequence values.
struct BranchSection {
  /// Never zero. The reactance is negative for a series capacitor or an arm of a three-winding transformer.
  Impedance impedance_pu;
  Impedance zero_sequence_impedance_pu;
  /// Total charging susceptance; half is at each end of the section. On a line, 0 is unknown.
  double susceptance_pu = 0;
  double zero_sequence_susceptance_pu = 0;
  double length_km = 0;

  bool operator==(const BranchSection&) const = default;
};
BOOST_DESCRIBE_STRUCT(BranchSection, (),
                      (impedance_pu, zero_sequence_impedance_pu, susceptance_pu, zero_sequence_susceptance_pu,
                       length_km))

enum class BranchKind : std::uint8_t { line, transformer };
BOOST_DESCRIBE_ENUM(BranchKind, line, transformer)

/// Zero-sequence current passes between two grounded wyes; a grounded wye opposite a delta is a shunt to ground.
enum class Winding : std::uint8_t { grounded_wye, wye, delta };
BOOST_DESCRIBE_ENUM(Winding, grounded_wye, wye, delta)

struct BranchEnd {
  CurrentTransformer ct;
  /// See TerminalConfig::reactor_pu. The grid simulator leaves the reactor out.
  double reactor_pu = 0;

  bool operator==(const BranchEnd&) const = default;
};
BOOST_DESCRIBE_STRUCT(BranchEnd, (), (ct, reactor_pu))

/// The winding of a transformer at Branch::buses[2].
struct ThirdWinding {
  Winding winding = Winding::delta;
  /// The lag of buses[2] behind buses[0] in multiples of 30 degrees.
  int clock_number = 0;
  /// Continuous rating; 0 if unknown.
  double rating_mva = 0;

  bool operator==(const ThirdWinding&) const = default;
};
BOOST_DESCRIBE_STRUCT(ThirdWinding, (), (winding, clock_number, rating_mva))

/// A line or transformer. Its ends may be in one substation. An end has a breaker and a CT of its own unless its bus is
/// a node of a Switch; see find_switched_buses().
struct Branch {
  std::string name;
  BranchKind kind = BranchKind::line;
  /// The distinct buses at the ends: two, three for a three-winding transformer, or three or four for a tapped line.
  std::vector<BusIndex> buses;
  /// With two ends, one section from buses[0] to buses[1]. With more, section i runs from buses[i] to a common
  /// junction, which is not a bus and has no breaker.
  std::vector<BranchSection> sections;
  /// Continuous rating; 0 if unknown.
  double rating_mva = 0;
  /// An ideal transformer at buses[0], as in MATPOWER: the section's positive-sequence voltage is the bus voltage
  /// divided by `ratio * exp(j * get_total_shift_degrees(branch))`.
  double ratio = 1;
  double phase_shift_degrees = 0;
  /// Vector group: the windings at buses[0] and buses[1], and the lag of buses[1] in multiples of 30 degrees.
  Winding from_winding = Winding::grounded_wye;
  Winding to_winding = Winding::grounded_wye;
  int clock_number = 0;
  /// An unloaded delta winding, in which zero-sequence current circulates. The grid simulator leaves it out.
  bool has_stabilizing_winding = false;
  /// One for each of `buses`, or none if the input has no such data.
  std::vector<BranchEnd> ends;
  /// Set if a revision gave the branch its former name in place of the one that its row now gets.
  std::optional<bool> has_restored_name;
  /// Set for each transformer with three ends. Its `sections` are the arms of the star equivalent.
  std::optional<ThirdWinding> third_winding;
};
BOOST_DESCRIBE_STRUCT(Branch, (),
                      (name, kind, buses, sections, rating_mva, ratio, phase_shift_degrees, from_winding, to_winding,
                       clock_number, has_stabilizing_winding, ends, has_restored_name, third_winding))

struct BranchEndIndex {
  BranchIndex branch = 0;
  /// Index into Branch::buses.
  std::uint32_t end_index = 0;

  bool operator==(const BranchEndIndex&) const = default;
};

inline double get_total_shift_degrees(const Branch& branch) {
  return branch.phase_shift_degrees + 30.0 * branch.clock_number;
}

/// The winding and the ideal transformer at one end of a branch: the section's positive-sequence voltage is the bus
/// voltage divided by `ratio * exp(j * shift_degrees)`.
struct EndWinding {
  Winding winding = Winding::grounded_wye;
  double ratio = 1;
  double shift_degrees = 0;
  /// The vector group's part of `shift_degrees`, from 0 to 11 steps of 30 degrees.
  int clock_number = 0;
};

EndWinding get_end_winding(const Branch& branch, std::size_t end_index);

/// Returns whether `branch` is a line whose input gives no charging susceptance. No real line has none.
inline bool has_unknown_charging(const Branch& branch) {
  return branch.kind == BranchKind::line &&
         std::ranges::count(branch.sections, 0.0, &BranchSection::susceptance_pu) == std::ssize(branch.sections);
}

/// All generation at one bus, as a voltage behind its subtransient impedance. A bus has at most one source.
struct Source {
  BusIndex bus = 0;
  double rating_mva = 0;
  /// Dispatch. The source holds its bus at `voltage_setpoint_pu`, with no reactive limit.
  double active_power_pu = 0;
  double voltage_setpoint_pu = 1;
  /// Exactly one source of each island is the slack. An island has a source unless only open switches connect it.
  bool is_slack = false;
  /// Positive and negative sequence.
  Impedance subtransient_impedance_pu;
  /// To ground; never zero.
  Impedance zero_sequence_impedance_pu;
};
BOOST_DESCRIBE_STRUCT(Source, (),
                      (bus, rating_mva, active_power_pu, voltage_setpoint_pu, is_slack, subtransient_impedance_pu,
                       zero_sequence_impedance_pu))

enum class SwitchKind : std::uint8_t { breaker, disconnector };
BOOST_DESCRIBE_ENUM(SwitchKind, breaker, disconnector)

/// A row of breakers.csv: a connection without impedance between two buses of one substation and voltage.
struct Switch {
  /// Unique among the switches.
  std::string name;
  SwitchKind kind = SwitchKind::breaker;
  /// The columns `from` and `to`.
  std::array<BusIndex, 2> buses{};
  bool is_normally_open = false;
  /// A breaker has a CT at the same point. A disconnector has none.
  CurrentTransformer ct;
};
BOOST_DESCRIBE_STRUCT(Switch, (), (name, kind, buses, is_normally_open, ct))

struct GridModel {
  std::string name;
  double frequency_hz = 60;
  std::vector<GridSubstation> substations;
  std::vector<Bus> buses;
  std::vector<Branch> branches;
  std::vector<Source> sources;
  /// One sentence for each kind of data that the input lacked or that was left out.
  std::vector<std::string> assumptions;
  std::vector<Switch> switches;
  /// The substations whose positions are derived. It is not stored in a plan.
  std::vector<SubstationIndex> unlocated_substations;
  /// Nor are these: the substations that are named after their first bus, the names that were made unique by the order
  /// of their rows, and the branches whose name a row out of service would also have.
  std::vector<SubstationIndex> unnamed_substations;
  std::set<std::string> numbered_names;
  std::set<BranchIndex> branches_with_omitted_circuit;
};
BOOST_DESCRIBE_STRUCT(GridModel, (), (name, frequency_hz, substations, buses, branches, sources, assumptions, switches))

/// Returns the distinct substations at the ends of `branch` in ascending order.
std::vector<SubstationIndex> get_branch_substations(const GridModel& grid, const Branch& branch);

/// Returns for each bus whether it is a node of a switch. A branch that ends at such a bus has no breaker or CT of its
/// own there. A feeder has its own at any bus.
std::vector<bool> find_switched_buses(const GridModel& grid);

/// Returns for each bus whether it has a feeder: a source, a load, a shunt or a feeder CT.
std::vector<bool> find_feeder_buses(const GridModel& grid);

}  // namespace wabp
