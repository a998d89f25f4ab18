#pragma once

#include "common/core/identifiers.hpp"
#include "common/core/measurement.hpp"

namespace wabp {

/// After a smaller backward clock step, no tick is processed until the clock has caught up. After a larger one, ticks
/// repeat. It exceeds a leap second, and the age at which a receiver drops a datagram as stale.
inline constexpr Duration kMaxTickRegression = 1050ms;

class MeasurementSource {
 public:
  virtual ~MeasurementSource() = default;
  /// Returns the oldest unread measurement that is available at `now`, or nullptr. Valid until the next call.
  virtual const Measurement* read_measurement(Timestamp now) = 0;
  /// Returns when to read again: when `required_tick` becomes available, or earlier if a tick before it may show a
  /// disturbance. A source whose input wakes the event loop may return kNever.
  virtual Timestamp get_wakeup_time(Tick required_tick) const = 0;
  /// Returns whether an input has failed that leaves the measurements valid, such as a breaker position.
  virtual bool has_failed_input(Timestamp /*now*/) const { return false; }
};

class BreakerDriver {
 public:
  virtual ~BreakerDriver() = default;
  /// Never blocks.
  virtual void trip_breaker(TerminalId breaker, Timestamp now) = 0;
  /// Sets the output that blocks the automatic reclosing of `breaker`. Each trip sets it anew. Never blocks.
  virtual void set_lockout(TerminalId /*breaker*/, bool /*is_locked_out*/) {}
  virtual bool has_lockout_output() const { return false; }
  /// Exercises the trip output without opening the breaker, if the equipment has a test mode. Never blocks.
  virtual void test_breaker(TerminalId /*breaker*/, Timestamp /*now*/) {}
  /// Returns whether the latest signal or supervision message could not be sent.
  virtual bool has_failed_output() const { return false; }
  /// Withdraws the latest trip of `breaker` unless a retransmission carries it by `deadline`. Never blocks.
  virtual void set_send_deadline(TerminalId /*breaker*/, Timestamp /*deadline*/) {}
  /// Returns whether a retransmission has carried the latest trip of `breaker`, whose first signal could not be sent.
  virtual bool has_sent_trip(TerminalId /*breaker*/) const { return false; }
  /// Tells equipment that publishes timestamps whether the substation trusts its clock. Never blocks.
  virtual void set_clock_state(bool /*is_good*/) {}
};

}  // namespace wabp
