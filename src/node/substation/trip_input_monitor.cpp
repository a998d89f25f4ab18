#include "node/substation/trip_input_monitor.hpp"

#include <utility>

namespace wabp {
namespace {

/// No relay holds its trip for this long after a fault.
constexpr Duration kStuckInputTime = 2s;

}  // namespace

void TripInputMonitor::add_measurement(const Measurement& measurement) {
  const Tick tick = measurement.tick;
  // An input may have fallen and risen in a gap.
  if (std::exchange(last_tick_, tick) != tick - 1ms) {
    discard_edges();
  }
  has_edge_ = false;
  for (std::size_t index = 0; index < std::min(terminals_.size(), measurement.terminals.size()); ++index) {
    Terminal& terminal = terminals_[index];
    const TripInputs& inputs = measurement.terminals[index].trip_inputs;
    const TripInputs previous = std::exchange(terminal.inputs, inputs);
    if (const std::uint8_t risen = inputs.asserted & previous.valid & ~previous.asserted; risen != 0) {
      terminal.edge_tick = tick;
      terminal.edge_inputs = risen;
    }
    if (terminal.edge_tick &&
        ((terminal.edge_inputs & inputs.asserted) == 0 || tick >= *terminal.edge_tick + kStuckInputTime)) {
      terminal.edge_tick.reset();
    }
    terminal.asserted_duration = inputs.asserted != 0 ? terminal.asserted_duration + 1ms : Duration{};
    terminal.has_failed = inputs.valid != inputs.configured || terminal.asserted_duration > kStuckInputTime;
    has_edge_ |= terminal.edge_tick.has_value();
  }
}

void TripInputMonitor::discard_edges() {
  for (Terminal& terminal : terminals_) {
    terminal.edge_tick.reset();
  }
}

}  // namespace wabp
