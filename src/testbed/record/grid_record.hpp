#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/core/enum_names.hpp"
#include "common/core/identifiers.hpp"
#include "common/core/time.hpp"
#include "testbed/record/node_breaker_model.hpp"

namespace wabp {

/// What tripped a breaker, or the last breaker that fed a fault. `none`: the fault was not cleared by a breaker.
enum class TripOrigin : std::uint8_t { none, wabp, primary_relay, backup_relay };
BOOST_DESCRIBE_ENUM(TripOrigin, none, wabp, primary_relay, backup_relay)

/// An interval in which fault current flowed.
struct FaultPeriod {
  Timestamp from;
  /// Absent if the run ended first.
  std::optional<Timestamp> until;
  TripOrigin cleared_by = TripOrigin::none;
  /// False if the current of this period stayed under the pickup, as after a reclose onto a de-energized bus.
  bool is_detectable = true;
  /// Time from `from` until the current first reached the pickup, while another fault held the voltage down.
  Duration masked_duration{};
};

/// The ground truth of one fault.
struct InjectedFault {
  std::size_t event_index = 0;
  /// The zone that covers the faulted element.
  ZoneId zone{};
  /// The scenario's name for the fault, or empty.
  std::string name;
  /// "abc", "ag", "bc" or "bcg".
  std::string type;
  double position = 0;
  /// 0 for a bolted fault.
  double resistance_ohm = 0;
  /// The first starts at inception; each further one at a reclose onto the fault. Never empty.
  std::vector<FaultPeriod> periods;
  /// The breakers around the element that were closed at inception. With `element`, the checker derives them itself.
  std::vector<TerminalId> necessary_breakers;
  std::optional<TerminalId> stuck_breaker;
  /// False if the fault current stayed under the documented pickup.
  bool is_detectable = true;
  /// In Topology::plant. Absent in a record of release 0.6.0 or earlier.
  std::optional<VertexIndex> element;
  /// Of a reclose that obeys lockouts, and the breakers that it omitted.
  std::optional<Timestamp> automatic_reclose_at;
  std::vector<TerminalId> locked_out_breakers;
};

/// One trip signal, as the grid simulator received it. Includes trips of open and of stuck breakers.
struct BreakerOperation {
  TerminalId breaker{};
  TripOrigin origin = TripOrigin::wabp;
  Timestamp tripped_at;
  /// Absent if this trip did not open the breaker.
  std::optional<Timestamp> opened_at;
};

struct InstrumentFailure {
  TerminalId terminal{};
  /// "vt_fuse", "ct_open", "ct_reversed", or "wrong_position" or "missing_position" of one of the terminal's switches.
  std::string kind;
  Timestamp from;
  std::optional<Timestamp> until;
};

/// An interval in the first period of a fault in which its stuck breaker carried no detectable current.
struct StuckBreakerGap {
  TerminalId breaker{};
  Timestamp from;
  /// kNever if the run ended first.
  Timestamp until;
};

/// A change of the power flow that is not a fault: a swing, an overload, CT saturation or a switch's movement.
struct GridDisturbance {
  Timestamp from;
  Timestamp until;
  /// The breaker or disconnector that moved. Each is closed at first; a normally open one moves at the epoch of time.
  std::optional<TerminalId> breaker;
  std::optional<ConnectionIndex> disconnector;
};

/// The grid simulator's part of a run record.
struct GridRecord {
  std::vector<InjectedFault> faults;
  std::vector<BreakerOperation> breaker_operations;
  std::vector<InstrumentFailure> instrument_failures;
  std::vector<StuckBreakerGap> stuck_breaker_gaps;
  /// Absent in a record of release 0.4.0 or earlier, whose logs also lack coverage entries.
  std::optional<std::vector<GridDisturbance>> disturbances;
};

}  // namespace wabp
