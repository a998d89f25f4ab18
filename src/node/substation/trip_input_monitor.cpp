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

TripState TripInputMonitor::get_trip_state(std::size_t terminal_index, const MainTrip& trip) const {
  const Terminal& terminal = terminals_[terminal_index];
  const auto forms_trip = [&](unsigned inputs) {
    std::size_t count = 0;
    bool has_second_edge = false;
    for (std::size_t input = 0; input < TripInputs::kMaxCount; ++input) {
      const Tick edge = terminal.asserted_since[input];
      if ((inputs >> input & 1U) != 0 && edge >= trip.first_edge && edge <= trip.second_edge) {
        ++count;
        has_second_edge |= edge == trip.second_edge;
      }
    }
    return has_second_edge && count >= TripInputs::kMinCount;
  };
  if (forms_trip(terminal.risen_inputs & terminal.inputs.asserted)) {
    return TripState::asserted;
  }
  return forms_trip(terminal.risen_inputs) ? TripState::suspended : TripState::ended;
}

void TripInputMonitor::update_terminal(Terminal& terminal, Tick tick, const TripInputs& inputs, bool follows_gap) {
  const TripInputs previous = std::exchange(terminal.inputs, inputs);
  const std::uint8_t previously_held = terminal.held_inputs;
  terminal.held_inputs = inputs.asserted | (previously_held & ~inputs.valid);
  const unsigned edges = previous.valid & ~previous.asserted & inputs.asserted;
  // An input may have fallen and risen in a gap.
  terminal.risen_inputs = ((follows_gap ? 0 : terminal.risen_inputs) | edges) & terminal.held_inputs;
  terminal.has_failed = inputs.valid != inputs.configured;
  terminal.last_asserted_tick = inputs.asserted != 0 ? tick : std::min(terminal.last_asserted_tick, tick);
  terminal.trip.reset();
  std::optional<Tick> latest_edge;
  for (std::size_t input = 0; terminal.held_inputs >> input != 0; ++input) {
    const unsigned mask = 1U << input;
    Tick& since = terminal.asserted_since[input];
    since = (previously_held & mask) != 0 ? std::min(since, tick) : tick;
    if (tick >= since + kStuckInputTime) {
      terminal.has_failed |= (inputs.asserted & mask) != 0;
      terminal.risen_inputs &= ~mask;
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
