#pragma once

#include <algorithm>
#include <boost/describe/class.hpp>
#include <optional>
#include <string>
#include <vector>

#include "common/core/enum_names.hpp"
#include "common/core/identifiers.hpp"

namespace wabp {

struct BusConfig {
  BusId id{};
  std::string name;
  /// Nominal line-to-line voltage.
  double base_kv = 0;
  /// A line or transformer ends here without a CT of its own. The node has a VT, but no current sum and no bus zone.
  std::optional<bool> is_junction;
  /// Of each busbar of a double busbar but the first: that one, which has all bays and the bus zone. This one is then a
  /// junction, and its only terminals are couplers.
  std::optional<BusId> main_busbar;
};
BOOST_DESCRIBE_STRUCT(BusConfig, (), (id, name, base_kv, is_junction, main_busbar))

/// A `feeder` terminal connects a bus section's generation, load and shunts; it is in no line or transformer zone.
enum class TerminalKind : std::uint8_t { line, transformer, feeder };
BOOST_DESCRIBE_ENUM(TerminalKind, line, transformer, feeder)

/// The series impedance of a line or transformer: the same at each of its terminals, and for a tapped line the sum over
/// its sections.
struct BranchImpedance {
  double resistance_pu = 0;
  double reactance_pu = 0;
  double zero_sequence_resistance_pu = 0;
  double zero_sequence_reactance_pu = 0;
  /// The part between this terminal and the junction of a tapped line; 0.5 for a branch with two ends.
  double share = 0.5;
};
BOOST_DESCRIBE_STRUCT(BranchImpedance, (),
                      (resistance_pu, reactance_pu, zero_sequence_resistance_pu, zero_sequence_reactance_pu, share))

inline constexpr std::size_t kMaxTerminalDisconnectors = 6;
/// Of one double busbar, with its sections. Its couplers count as bays.
inline constexpr std::size_t kMaxBusbars = 4;
inline constexpr std::size_t kMaxBusbarBays = 32;

/// A disconnector whose position is an input of a terminal.
struct DisconnectorConfig {
  std::string name;
  /// Of a selector: the busbar to which it connects the terminal.
  std::optional<BusId> busbar;
};
BOOST_DESCRIBE_STRUCT(DisconnectorConfig, (), (name, busbar))

/// A CT with an orientation. Its current is positive from `bus`, whose VT it uses, into its element.
struct TerminalConfig {
  TerminalId id{};
  std::string name;
  TerminalKind kind = TerminalKind::line;
  BusId bus{};
  /// The other substations of the lines and transformers on both sides of the terminal's breaker, in ascending order.
  std::vector<NodeId> remote_substations;
  /// This terminal's share of the element's positive-sequence and zero-sequence charging susceptance.
  double charging_susceptance_pu = 0;
  double zero_sequence_susceptance_pu = 0;
  /// Off-nominal ratio and phase shift of an ideal transformer at this terminal: the positive-sequence voltage on the
  /// element's side is the bus voltage divided by `ratio * exp(j * phase_shift)`.
  double ratio = 1;
  double phase_shift_degrees = 0;
  /// True on every terminal of a transformer that does not pass zero-sequence current unchanged.
  bool removes_zero_sequence = false;
  /// Without it, the terminal's records carry no voltages, and its branch cannot trip while a CT is unverified.
  std::optional<BranchImpedance> impedance;
  /// A source feeds a fault of the bus through this terminal, so a reading of 0 in such a fault means an open CT.
  /// Optional, so that a rewritten file of release 0.2.0 still opens there.
  std::optional<bool> has_source;
  /// Primary amperes; see CurrentThresholds. The rating defaults by voltage level, and the noise by rating.
  std::optional<double> ct_rating_a;
  std::optional<double> ct_noise_a;
  /// Upper bound on this terminal's share of a charging susceptance that `charging_susceptance_pu` does not include.
  /// For a line where that is 0, the default is the bound for an overhead line of `impedance`.
  std::optional<double> unknown_charging_pu;
  /// Magnitude of the susceptance of the shunt reactors on the element's side of the CT. They may be in or out.
  std::optional<double> reactor_pu;
  /// The part of `phase_shift_degrees` that is the vector group's, in steps of 30 degrees. A-C-B rotation negates it.
  std::optional<int> clock_number;
  /// The terminal with the same CT and breaker in the opposite orientation. That terminal has the inputs, and its id is
  /// the breaker's.
  std::optional<TerminalId> opposite_of;
  /// Each but a selector is in series between the terminal's end and its line or transformer, and isolates that.
  std::optional<std::vector<DisconnectorConfig>> disconnectors;
  /// In a double busbar: that of a bay without selectors, or the one that a coupler's current enters.
  std::optional<BusId> busbar;

  TerminalId get_breaker() const { return opposite_of.value_or(id); }
  bool has_line_disconnector() const {
    return disconnectors && std::ranges::count(*disconnectors, std::optional<BusId>(), &DisconnectorConfig::busbar) > 0;
  }
};
BOOST_DESCRIBE_STRUCT(TerminalConfig, (),
                      (id, name, kind, bus, remote_substations, charging_susceptance_pu, zero_sequence_susceptance_pu,
                       ratio, phase_shift_degrees, removes_zero_sequence, impedance, has_source, ct_rating_a,
                       ct_noise_a, unknown_charging_pu, reactor_pu, clock_number, opposite_of, disconnectors, busbar))

}  // namespace wabp
