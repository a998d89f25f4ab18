#pragma once

#include <array>
#include <filesystem>
#include <string>
#include <variant>
#include <vector>

#include "planning/planner/scenario_plan.hpp"
#include "testbed/network/network_change.hpp"
#include "testbed/power/grid_events.hpp"
#include "testbed/record/run_record.hpp"
#include "testbed/scenario/decision_trigger.hpp"

// docs/internals/scenarios.md describes the file format.

namespace wabp {

/// The value of `target` or `peer`.
struct NodeSelector {
  enum class Kind : std::uint8_t {
    all,
    holder,
    standby,
    masters,
    killed,
    substations,
    random_substations,
    witnesses,
    terminal,
    node
  };

  Kind kind = Kind::all;
  /// For `random_substations` and `witnesses`.
  std::size_t count = 0;
  /// The fault's name for `terminal`, the node's for `node`.
  std::string name;
};

enum class DiskMode : std::uint8_t { keep, power_loss, empty, old, corrupt };
BOOST_DESCRIBE_ENUM(DiskMode, keep, power_loss, empty, old, corrupt)

/// The value of `on`: what an event waits for after `at_ms`.
enum class StartCondition : std::uint8_t { time, fault, decision };
BOOST_DESCRIBE_ENUM(StartCondition, time, fault, decision)

/// An action on nodes, their disks, their clocks or the network.
struct NodeAction {
  InjectedAction kind = InjectedAction::kill;
  NodeSelector target;
  NodeSelector peer;
  /// Lasts to the end of the run if absent.
  std::optional<Duration> duration;
  StartCondition start_condition = StartCondition::time;
  /// If set, only a fault within this time meets the start condition, and the run is valid even if none does.
  std::optional<Duration> start_timeout;
  /// For StartCondition::fault: the range of the uniform random time from inception to the action.
  std::array<Duration, 2> delay_after_fault{};
  /// For StartCondition::decision: how many datagrams of the decision are sent before the action.
  std::uint32_t sent_count = 0;
  FailureScope scope = FailureScope::process;
  DiskMode disk = DiskMode::keep;
  Duration clock_offset{};
  double drift_ppm = 0;
  double datagrams_per_second = 50'000;
  bool is_one_way = false;
  Duration extra_delay{};
  double loss_percent = 0;
  /// For `cut_network`, which has no target.
  NetworkIndex network = 0;
};

/// Corrects the clock of each node of the area, and restarts those that are down.
struct RestoreNodesAction {};

/// The value of `scope` in a block. The first three are zones of the target terminal.
enum class BlockScope : std::uint8_t { zone, bus, breaker_failure, breaker, area };
BOOST_DESCRIBE_ENUM(BlockScope, zone, bus, breaker_failure, breaker, area)

/// An operator's block, unblock or shadow order.
struct OrderEvent {
  OrderAction action = OrderAction::block;
  BlockScope scope = BlockScope::zone;
  /// A fault's terminal, or in `name` a zone or a terminal. Without a name, a terminal of the area is drawn.
  NodeSelector target;
  /// Lifts every block of the area's earlier events.
  bool is_for_all_blocks = false;
  NodeSelector masters{.kind = NodeSelector::Kind::masters};
  /// The time until the order's reversal is sent.
  std::optional<Duration> duration;
};

struct ScenarioEvent {
  /// "file:line", for messages.
  std::string location;
  Duration at{};
  AreaId area{};
  std::size_t repeat_count = 1;
  Duration repeat_interval{};
  std::variant<GridAction, NodeAction, RestoreNodesAction, OrderEvent> action;

  Duration get_occurrence_time(std::size_t occurrence_index) const {
    return at + repeat_interval * static_cast<std::int64_t>(occurrence_index);
  }
  /// Returns how many occurrences are due at or before `end`.
  std::size_t count_occurrences_until(Duration end) const;
};

BOOST_DEFINE_FIXED_ENUM_CLASS(GridChangeElement, std::uint8_t, line, substation, any)

/// The table [grid_change]: an element of `area` is out of service for `duration`. In the first half of that time it is
/// removed from the nodes' files, and in the second half it is added.
struct GridChangeSpecification {
  Duration at{};
  Duration duration{};
  AreaId area{};
  GridChangeElement element = GridChangeElement::line;
};

struct Scenario {
  /// The file's name without its extension.
  std::string name;
  std::uint64_t seed = 0;
  Duration duration{};
  GridSpecification grid;
  /// The share of the CTs that have one core instead of two.
  double one_core_percent = 0;
  /// The substations estimate their phasors from sampled waveforms.
  bool uses_waveforms = false;
  std::optional<DelayRange> delay_range;
  NetworkSettings network;
  /// Replace the settings of every area.
  std::optional<TimingSettings> timing;
  std::optional<AuthoritySettings> authority;
  /// Replaces Plan::default_trip_delay.
  std::optional<Duration> default_trip_delay;
  /// Replaces Plan::dead_station_delay.
  std::optional<Duration> dead_station_delay;
  std::vector<ScenarioEvent> events;
  /// Only the deterministic simulator runs it.
  std::optional<GridChangeSpecification> grid_change;
};

/// Both throw InputError. `file` is named in messages, and relative paths start at its directory.
Scenario read_scenario(const std::filesystem::path& file);
Scenario parse_scenario(std::string_view text, const std::filesystem::path& file);

/// Returns the plan with the scenario's settings. Throws InputError if an event names an area or a node that it lacks.
Plan make_plan(const Scenario& scenario);

/// Returns each occurrence of a grid action up to Scenario::duration, for GridSimulator.
std::vector<GridEvent> make_grid_events(const Scenario& scenario);

Topology make_topology(const Plan& plan);

bool has_orders(const Scenario& scenario);

/// Returns the zone whose name is the target of `event`, or nullptr.
const ZoneConfig* find_named_zone(const Plan& plan, const OrderEvent& event);

/// Returns whether the testbed must keep the disk copies that DiskMode::old needs.
bool uses_old_disk(const Scenario& scenario);

}  // namespace wabp
