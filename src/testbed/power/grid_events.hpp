#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "common/core/enum_names.hpp"
#include "common/core/identifiers.hpp"
#include "common/core/time.hpp"

namespace wabp {

inline constexpr std::string_view kFaultTerminalPrefix = "terminal:";

/// A `stub` is a node inside the zone of a line or transformer.
enum class FaultElement : std::uint8_t { line, bus, tie_line, parallel_line, radial_line, transformer, stub };
BOOST_DESCRIBE_ENUM(FaultElement, line, bus, tie_line, parallel_line, radial_line, transformer, stub)

enum class FaultType : std::uint8_t { abc, ag, bc, bcg };
BOOST_DESCRIBE_ENUM(FaultType, abc, ag, bc, bcg)

enum class FaultRelation : std::uint8_t { same, parallel, adjacent };
BOOST_DESCRIBE_ENUM(FaultRelation, same, parallel, adjacent)

enum class InstrumentFailureKind : std::uint8_t {
  vt_fuse,
  ct_open,
  ct_reversed,
  wrong_position,
  missing_position,
  trip_input_stuck,
  trip_input_lost
};
BOOST_DESCRIBE_ENUM(InstrumentFailureKind, vt_fuse, ct_open, ct_reversed, wrong_position, missing_position,
                    trip_input_stuck, trip_input_lost)

constexpr bool is_position_failure(InstrumentFailureKind kind) {
  return kind == InstrumentFailureKind::wrong_position || kind == InstrumentFailureKind::missing_position;
}

/// What the fault rule assumes of a CT with one core.
inline constexpr std::uint8_t kDefaultMinTimeToSaturateMs = 4;

struct FaultAction {
  FaultElement element = FaultElement::line;
  /// `type` and `position` are drawn from the seed if absent.
  std::optional<FaultType> type;
  /// From 0 to 1, measured from the end that `terminal:NAME` denotes.
  std::optional<double> position;
  double resistance_ohm = 0;
  std::string name;
  /// The breaker at `terminal:NAME` does not open.
  bool stuck_breaker = false;
  bool ct_saturation = false;
  std::uint8_t min_time_to_saturate_ms = kDefaultMinTimeToSaturateMs;
  /// Time from inception until primary relays have opened the breakers.
  std::optional<Duration> local_clear;
  /// Time from clearance to the automatic reclose.
  std::optional<Duration> reclose_after;
  bool permanent = false;
  std::optional<FaultType> evolve_to;
  Duration evolve_after = 20ms;
  /// Name of another fault, or empty.
  std::string relative_to;
  FaultRelation relation = FaultRelation::same;
  /// If not empty, the element of this name instead of a drawn one. `element` selects among elements of one name.
  std::string element_name;
  /// If not empty, the breaker of this name does not open, whatever `stuck_breaker` says.
  std::string stuck_breaker_name;
  /// If not empty, the fault lies between the breaker of this name and its CT, which is on the side of `element_name`.
  std::string end_fault_breaker_name;
  /// Primary relays first clear a line's `ag` fault with one pole of each breaker.
  bool single_pole = false;
  /// Primary relays do not operate after the reclose onto a permanent fault.
  bool fails_at_reclose = false;
  /// The reclose omits each breaker that wabp has locked out.
  bool obeys_lockout = false;

  bool has_named_plant() const { return !element_name.empty() || !stuck_breaker_name.empty(); }
};

struct StormAction {
  std::size_t count = 20;
  Duration duration = 1s;
  double zipf_exponent = 0;
  /// See FaultAction. The primary relays fail for `local_failure_percent` of the faults.
  std::optional<Duration> local_clear;
  double local_failure_percent = 0;
};

struct PowerSwingAction {
  Duration duration = 1s;
};

struct OverloadAction {
  Duration duration = 1s;
};

struct InstrumentFailureAction {
  /// `terminal:NAME`, a terminal's name, a substation's name (one of its line terminals is drawn), or empty (a line
  /// terminal of the area is drawn). For a position, the name of a switch, or of a substation for all of its own.
  std::string target;
  InstrumentFailureKind kind = InstrumentFailureKind::ct_open;
  /// Lasts to the end of the run if absent.
  std::optional<Duration> duration;
};

struct OpenEndAction {
  /// As InstrumentFailureAction::target.
  std::string target;
  std::optional<Duration> duration;
};

enum class SwitchState : std::uint8_t { open, closed };
BOOST_DESCRIBE_ENUM(SwitchState, open, closed)

struct SwitchAction {
  /// Of a breaker or a disconnector.
  std::string name;
  SwitchState state = SwitchState::open;
  /// How long its position input still reads the former state.
  Duration position_delay{};
};

/// A substation loses its DC supply. The scenario's executor stops its process, and restarts it at the end.
struct DcLossAction {
  /// `terminal:NAME` or a substation's name.
  std::string target;
  std::optional<Duration> duration;
};

using GridAction = std::variant<FaultAction, StormAction, PowerSwingAction, OverloadAction, InstrumentFailureAction,
                                OpenEndAction, SwitchAction, DcLossAction>;

/// One occurrence of a scenario event: the caller expands `repeat`.
struct GridEvent {
  std::size_t event_index = 0;
  /// Offset from scenario time 0.
  Duration at{};
  AreaId area{};
  GridAction action;
};

}  // namespace wabp
