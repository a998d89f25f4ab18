#pragma once

#include <array>
#include <boost/describe/class.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/core/authority_settings.hpp"
#include "common/core/decision.hpp"
#include "common/core/operator_order.hpp"
#include "common/core/protection_settings.hpp"
#include "common/core/station_layout.hpp"

namespace wabp {

/// Each terminal has a `breaker_failure` zone of its own, whose windows are stage 2. Those of a `dead_station` zone are
/// stage 3. It has no ZoneConfig::terminals, because its evidence is that of ZoneConfig::dead_station.
enum class ZoneKind : std::uint8_t { line, transformer, bus, breaker_failure, dead_station };
BOOST_DESCRIBE_ENUM(ZoneKind, line, transformer, bus, breaker_failure, dead_station)

constexpr bool is_branch_kind(ZoneKind kind) { return kind == ZoneKind::line || kind == ZoneKind::transformer; }

struct ZoneTerminal {
  TerminalId terminal{};
  NodeId substation{};

  bool operator==(const ZoneTerminal&) const = default;
};
BOOST_DESCRIBE_STRUCT(ZoneTerminal, (), (terminal, substation))

struct FormerArea {
  AreaId area{};
  /// The revision that moved the zone out of `area`; see AreaConfig::revision.
  std::uint32_t until_revision = 0;
  /// When release 0.6.0 planned the move, `area` was in shadow mode by AreaConfig::starts_in_shadow_mode alone.
  std::optional<bool> was_in_initial_shadow_mode;
};
BOOST_DESCRIBE_STRUCT(FormerArea, (), (area, until_revision, was_in_initial_shadow_mode))

/// A zone of an earlier revision that had some of another zone's plant.
struct ZonePredecessor {
  ZoneId zone{};
  /// Its last ZoneConfig::generation with that plant.
  std::uint32_t generation = 0;
  /// It was removed without an identified successor, so it may be other plant, and may return.
  std::optional<bool> is_unmatched;
};
BOOST_DESCRIBE_STRUCT(ZonePredecessor, (), (zone, generation, is_unmatched))

/// `breaker` has replaced the id `predecessor` of an earlier revision. A breaker whose id has returned after it was
/// replaced is in a new generation, and has the one before as a predecessor.
struct BreakerPredecessor {
  TerminalId breaker{};
  TerminalId predecessor{};
  /// The last generation of `predecessor` that it replaced.
  std::uint32_t generation = 0;
  /// See ZonePredecessor::is_unmatched.
  std::optional<bool> is_unmatched;
};
BOOST_DESCRIBE_STRUCT(BreakerPredecessor, (), (breaker, predecessor, generation, is_unmatched))

/// The terminals around one node at which a line or transformer ends, and their breakers.
struct ZoneEnd {
  std::vector<TerminalId> terminals;
  std::vector<TerminalId> breakers;

  bool operator==(const ZoneEnd&) const = default;
};
BOOST_DESCRIBE_STRUCT(ZoneEnd, (), (terminals, breakers))

/// The breakers at the other ends of the line or transformer in front of `terminal`.
struct FarBreakers {
  TerminalId terminal{};
  std::vector<TerminalId> breakers;

  bool operator==(const FarBreakers&) const = default;
};
BOOST_DESCRIBE_STRUCT(FarBreakers, (), (terminal, breakers))

/// Ends the name of a breaker's second terminal, and so of that terminal's failure zone.
inline constexpr const char* kOppositeTerminalSuffix = " (reverse)";

struct TerminalName {
  TerminalId terminal{};
  std::string name;

  bool operator==(const TerminalName&) const = default;
};
BOOST_DESCRIBE_STRUCT(TerminalName, (), (terminal, name))

/// A terminal in another substation that faces a line of a dead station.
struct FarTerminal {
  TerminalId terminal{};
  NodeId substation{};
  /// The lag of the line's voltage behind that of the zone's other lines, in steps of 30 degrees.
  int clock_number = 0;

  bool operator==(const FarTerminal&) const = default;
};
BOOST_DESCRIBE_STRUCT(FarTerminal, (), (terminal, substation, clock_number))

struct DeadStationConfig {
  NodeId substation{};
  /// From the onset until the window's start.
  Duration delay{};
  /// The magnitude of the substation's planned load and shunts.
  std::int32_t load_milli_pu = 0;
  std::vector<FarTerminal> far_terminals;

  bool operator==(const DeadStationConfig&) const = default;
};
BOOST_DESCRIBE_STRUCT(DeadStationConfig, (), (substation, delay, load_milli_pu, far_terminals))

struct ZoneConfig {
  ZoneId id{};
  std::string name;
  ZoneKind kind = ZoneKind::line;
  AreaId area{};
  /// The terminals whose records the fault rule requires.
  std::vector<ZoneTerminal> terminals;
  /// The breakers that a decision may trip: those of `terminals`, or for a breaker failure all others of both adjacent
  /// zones.
  std::vector<ZoneTerminal> breakers;
  ZoneSettings settings;
  /// Also accepted by a substation, so that settings can be changed one node at a time.
  std::optional<ZoneSettings> alternate_settings;
  /// The earlier owners, oldest first.
  std::optional<std::vector<FormerArea>> former_areas;
  /// For plant that a revision added: a nonzero hash of its first name and its buses. It tells apart the elements to
  /// which diverged copies of a plan gave one id.
  std::optional<std::uint32_t> plant_tag;
  /// Drawn anew when the zone changes area. With it or with `former_areas`, the zone trips only once it is adopted.
  std::optional<std::uint32_t> ownership_id;
  /// A revision gave the zone a breaker whose earlier blocks only other areas hold.
  std::optional<bool> has_gained_breaker;
  /// Every end of a transformer with three windings, or of a line or transformer of which one end has several
  /// terminals, a disconnector or an opposite terminal. Such a zone trips only with two cores in every CT.
  std::optional<std::vector<ZoneEnd>> ends;
  /// Of a breaker failure: one element for each side of the breaker whose line or transformer has a disconnector.
  std::optional<std::vector<FarBreakers>> far_breakers;
  /// Of those of `terminals` and `breakers` that the grid's tables name.
  std::optional<std::vector<TerminalName>> terminal_names;
  /// Those of `breakers` that trip only if they bound the faulted part of a double busbar; see OmittedBreakers.
  std::optional<std::vector<TerminalId>> busbar_breakers;
  /// Of a breaker failure: the breaker is that of a feeder at a junction, so it bounds one branch and no other zone.
  std::optional<bool> is_junction_feeder;
  /// Present exactly in a zone of the kind `dead_station`.
  std::optional<DeadStationConfig> dead_station;
  /// Counts the revisions in which the zone kept its id, but gained another zone's plant or lost some to one.
  std::optional<std::uint32_t> generation;
  /// Their blocks and shadow modes bind this zone too.
  std::optional<std::vector<ZonePredecessor>> predecessors;
  /// Of `breakers`. A predecessor's block binds its breaker too.
  std::optional<std::vector<BreakerPredecessor>> breaker_predecessors;
  /// Replaces `id` in the IEC 60870-5-104 addresses, which a zone with a new id keeps from its namesake.
  std::optional<std::uint32_t> point_id;

  std::span<const ZonePredecessor> get_predecessors() const {
    return predecessors ? std::span(*predecessors) : std::span<const ZonePredecessor>();
  }
  std::span<const BreakerPredecessor> get_breaker_predecessors() const {
    return breaker_predecessors ? std::span(*breaker_predecessors) : std::span<const BreakerPredecessor>();
  }
  std::span<const ZoneEnd> get_ends() const { return ends ? std::span(*ends) : std::span<const ZoneEnd>(); }
  std::span<const FarBreakers> get_far_breakers() const {
    return far_breakers ? std::span(*far_breakers) : std::span<const FarBreakers>();
  }
};
BOOST_DESCRIBE_STRUCT(ZoneConfig, (),
                      (id, name, kind, area, terminals, breakers, settings, alternate_settings, former_areas, plant_tag,
                       ownership_id, has_gained_breaker, ends, far_breakers, terminal_names, busbar_breakers,
                       is_junction_feeder, dead_station, generation, predecessors, breaker_predecessors, point_id))

struct TimingSettings {
  /// From the last required frame to the last instant at which a command may execute.
  Duration command_deadline = 15ms;
  Duration window_length = 90ms;
  /// Longest interval between copies of a command. The first copies follow each other sooner.
  Duration retransmit_interval = 1ms;
  /// How long an area streams after its last pickup.
  Duration stream_hold = 200ms;
  /// The period of the streamed records that cannot complete a decision, from 1 to 16 ticks.
  Duration max_frame_hold = 16ms;
  /// Largest offset from the peers, including half the path asymmetry, without Alarm::clock_offset. Also the largest
  /// drift of a master's clock that is not a clock fault.
  Duration clock_offset_tolerance = 500us;
};
BOOST_DESCRIBE_STRUCT(TimingSettings, (),
                      (command_deadline, window_length, retransmit_interval, stream_hold, max_frame_hold,
                       clock_offset_tolerance))

/// Returns the least time from a window's start until a refusal of any node but the holder is final: 500 ms by default.
constexpr Duration get_deferral_time(const TimingSettings& timing) {
  return timing.window_length + timing.command_deadline + 395ms;
}

struct AreaConfig {
  AreaId id{};
  /// The primary, then the standby.
  std::array<NodeId, 2> masters{};
  /// The initial witnesses.
  std::vector<NodeId> witnesses;
  /// The area's own substations, best witness candidate first.
  std::vector<NodeId> substations;
  /// Substations of other areas at the far ends of the tie lines that this area owns.
  std::vector<NodeId> tie_substations;
  TimingSettings timing;
  AuthoritySettings authority;
  /// Those whose orders the area's nodes accept.
  std::vector<OperatorConfig> operators;
  /// Holds until an operator first turns shadow mode on or off.
  bool starts_in_shadow_mode = false;
  /// In a master: the latest revision with which release 0.6.0 moved a zone into or out of the area. A plan numbers its
  /// revisions that move zones from 1.
  std::optional<std::uint32_t> revision;
};
BOOST_DESCRIBE_STRUCT(AreaConfig, (),
                      (id, masters, witnesses, substations, tie_substations, timing, authority, operators,
                       starts_in_shadow_mode, revision))

struct MasterConfig {
  NodeId id{};
  std::string name;
  AreaConfig area;
  /// The zones that the area owns.
  std::vector<ZoneConfig> zones;
};
BOOST_DESCRIBE_STRUCT(MasterConfig, (), (id, name, area, zones))

struct SubstationConfig {
  NodeId id{};
  std::string name;
  double frequency_hz = 60;
  /// The substation's own area, then each area that owns one of its tie lines.
  std::vector<AreaConfig> areas;
  std::vector<BusConfig> buses;
  std::vector<TerminalConfig> terminals;
  /// Every zone with a terminal or a breaker in this substation.
  std::vector<ZoneConfig> zones;
  MeasurementSettings measurement;
};
BOOST_DESCRIBE_STRUCT(SubstationConfig, (), (id, name, frequency_hz, areas, buses, terminals, zones, measurement))

/// Returns the distinct substations of `terminals` in ascending order. Throws InputError past kMaxTargetSubstations.
SubstationSet get_substations(const std::vector<ZoneTerminal>& terminals);

/// Returns the distinct substations of `station.far_terminals` in ascending order.
SubstationSet get_far_substations(const DeadStationConfig& station);

BreakerDigest compute_breaker_digest(const ZoneConfig& zone);

/// Returns the nominal voltage of the terminal's bus, which `config` must have.
double get_base_kv(const SubstationConfig& config, const TerminalConfig& terminal);

/// Returns the index of `terminal` in SubstationConfig::terminals, or their count if it is another substation's.
std::size_t find_terminal_index(const SubstationConfig& config, TerminalId terminal);

/// Returns the indexes of the terminals of `config` at the same element of ZoneConfig::ends as `terminal`, which is one
/// of them.
std::vector<std::size_t> find_end_terminals(const SubstationConfig& config, TerminalId terminal);

bool is_master(const AreaConfig& area, NodeId node);
/// Returns whether `node` is one of the area's own substations or of its tie substations.
bool is_served(const AreaConfig& area, NodeId node);

/// Returns the index of `master` in AreaConfig::masters.
std::size_t get_master_index(const AreaConfig& area, NodeId master);

/// Returns the master of `area` that is not `master`.
NodeId get_peer_master(const AreaConfig& area, NodeId master);

/// Returns the only master of `area` that can hold `epoch`.
NodeId get_epoch_master(const AreaConfig& area, Epoch epoch);

}  // namespace wabp
