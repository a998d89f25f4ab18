#include "node/substation/trip_input_monitor.hpp"

#include <utility>

namespace wabp {
namespace {

/// No relay holds its trip for this long after a fault.
constexpr Duration kStuckInputTime = 2s;

}  // namespace

void TripInputMonitor::add_measurement(const Measurement& measurement) {
  const bool follows_gap = std::exchange(last_tick_, measurement.tick) != measurement.tick - 1ms;
  has_trip_ = false;
  for (std::size_t index = 0; index < std::min(terminals_.size(), measurement.terminals.size()); ++index) {
    update_terminal(terminals_[index], measurement.tick, measurement.terminals[index].trip_inputs, follows_gap);
    has_trip_ |= terminals_[index].trip.has_value();
  }
}

void TripInputMonitor::update_terminal(Terminal& terminal, Tick tick, const TripInputs& inputs, bool follows_gap) {
  const TripInputs previous = std::exchange(terminal.inputs, inputs);
  // An input may have fallen and risen in a gap.
  terminal.risen_inputs =
      ((follows_gap ? 0 : terminal.risen_inputs) | (previous.valid & ~previous.asserted)) & inputs.asserted;
  terminal.has_failed = inputs.valid != inputs.configured;
  terminal.last_asserted_tick = inputs.asserted != 0 ? tick : std::min(terminal.last_asserted_tick, tick);
  terminal.trip.reset();
  std::optional<Tick> latest_edge;
  for (std::size_t input = 0; inputs.asserted >> input != 0; ++input) {
    const unsigned mask = 1U << input;
    Tick& since = terminal.asserted_since[input];
    since = (previous.asserted & mask) != 0 ? std::min(since, tick) : tick;
    if (tick >= since + kStuckInputTime) {
      terminal.has_failed |= (inputs.asserted & mask) != 0;
    } else if ((terminal.risen_inputs & mask) != 0) {
      if (latest_edge) {
        const Tick first_edge = std::min(since, *latest_edge);
        terminal.trip = {terminal.trip ? std::max(first_edge, terminal.trip->first_edge) : first_edge,
                         std::max(since, *latest_edge)};
      }
      latest_edge = std::max(since, latest_edge.value_or(since));
    }
  }
}

}  // namespace wabp
