#include "node/substation/lockout_monitor.hpp"

#include "common/core/phasor_math.hpp"
#include "common/core/terminal_ratings.hpp"

namespace wabp {
namespace {

constexpr Duration kDefaultLockoutReset = 3s;
/// A breaker that the previous process tripped has opened by then.
constexpr Duration kMinStartupDuration = 200ms;
/// A publisher of positions repeats them about once a second.
constexpr Duration kMaxStartupDuration = 2s;

}  // namespace

LockoutMonitor::LockoutMonitor(const SubstationConfig& config, BreakerDriver& driver)
    : driver_(driver), reset_time_(config.measurement.lockout_reset.value_or(kDefaultLockoutReset)) {
  for (std::size_t index = 0; index < config.terminals.size(); ++index) {
    if (const TerminalConfig& terminal = config.terminals[index]; !terminal.opposite_of) {
      breakers_.push_back({terminal.id, index, derive_thresholds_pu(terminal, get_base_kv(config, terminal)).detector});
    }
  }
}

void LockoutMonitor::add_measurement(const Measurement& measurement) {
  for (Breaker& breaker : breakers_) {
    if (!(breaker.is_locked_out || startup_duration_) || breaker.terminal_index >= measurement.terminals.size()) {
      continue;
    }
    const TerminalMeasurement& reading = measurement.terminals[breaker.terminal_index];
    // A stuck pole conducts although the breaker has not been closed, and a failed core can read 0.
    const auto conducts = [&](const CoreMeasurement& core) {
      return core.is_valid && get_min_magnitude(core.current) > breaker.detector_pu;
    };
    const bool has_current =
        reading.is_metered && (conducts(reading) || (reading.second_core && conducts(*reading.second_core)));
    const bool is_closed = reading.has_position ? reading.is_breaker_closed : has_current;
    breaker.has_state = breaker.is_restored || reading.has_position || has_current;
    breaker.closed_duration = is_closed ? breaker.closed_duration + 1ms : Duration{};
    if (breaker.is_locked_out && breaker.closed_duration >= reset_time_) {
      breaker.is_locked_out = false;
      driver_.set_lockout(breaker.id, false);
    }
  }
  if (startup_duration_) {
    *startup_duration_ += 1ms;
    if (*startup_duration_ >=
        (std::ranges::all_of(breakers_, &Breaker::has_state) ? kMinStartupDuration : kMaxStartupDuration)) {
      finish_startup();
    }
  }
}

void LockoutMonitor::finish_startup() {
  startup_duration_.reset();
  for (Breaker& breaker : breakers_) {
    if (!breaker.is_restored) {
      breaker.is_locked_out = breaker.closed_duration == Duration{};
      driver_.set_lockout(breaker.id, breaker.is_locked_out);
    }
  }
}

std::vector<LockoutState> LockoutMonitor::make_snapshot() const {
  std::vector<LockoutState> states;
  for (const Breaker& breaker : breakers_) {
    if (!startup_duration_ || breaker.is_restored) {
      states.push_back({breaker.id, breaker.is_locked_out, breaker.closed_duration});
    }
  }
  return states;
}

void LockoutMonitor::restore_snapshot(std::span<const LockoutState> states) {
  for (Breaker& breaker : breakers_) {
    if (const auto state = std::ranges::find(states, breaker.id, &LockoutState::breaker); state != states.end()) {
      breaker.is_locked_out = state->is_locked_out;
      breaker.closed_duration = state->closed_duration;
      breaker.is_restored = true;
      driver_.set_lockout(breaker.id, breaker.is_locked_out);
    }
  }
}

void LockoutMonitor::on_trip(TerminalId breaker) {
  if (startup_duration_) {
    finish_startup();
  }
  if (const auto tripped = std::ranges::find(breakers_, breaker, &Breaker::id); tripped != breakers_.end()) {
    tripped->closed_duration = {};
    tripped->is_locked_out = true;
    driver_.set_lockout(breaker, true);
  }
}

bool LockoutMonitor::is_locked_out(TerminalId breaker) const {
  const auto match = std::ranges::find(breakers_, breaker, &Breaker::id);
  return match != breakers_.end() && match->is_locked_out;
}

}  // namespace wabp
