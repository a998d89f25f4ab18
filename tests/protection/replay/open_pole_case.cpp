#include "protection/replay/open_pole_case.hpp"

#include <numbers>

#include "protection/replay/core_failure_case.hpp"

namespace wabp {
namespace {

PhaseSet draw_phase_set(Random& random) { return std::array{1U, 1U, 2U, 3U, 6U, 7U, 7U}[random.draw_index(7)]; }

void set_closures(PhaseSet phases, const std::vector<ContactClosure>& closures, PoleClosures& poles) {
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    poles[phase] = phases[phase] ? closures : poles[phase];
  }
}

/// The fault is on BC with `has_line_fault`, and otherwise on the bus `bus_index`.
RecloseCase draw_one_core_fault(Random& random, bool has_line_fault, std::size_t bus_index) {
  RecloseCase primary{.grid = {.core_count = 1, .faulted_phase_count = 0}};
  draw_steady_state(random, primary);
  primary.grid.inception_ms = random.draw_uniform(300, 332);
  primary.grid.duration_ms = primary.grid.inception_ms + 220;
  RecloseNetwork& network = primary.network;
  if (has_line_fault) {
    network.faulted_line = "BC";
  } else {
    network.faulted_bus_index = bus_index;
  }
  network.fault_position = random.draw_uniform(0.01, 0.99);
  network.fault_resistance = draw_log_uniform(random, 1e-3, 1);
  set_closures(draw_phase_set(random), {{primary.grid.inception_ms, primary.grid.inception_ms + 100}},
               network.fault_closures);
  return primary;
}

}  // namespace

RadialGridCase draw_open_position_case(std::uint64_t seed, bool has_line_fault) {
  Random random(seed);
  RecloseCase primary = draw_one_core_fault(random, has_line_fault, 2);
  const double inception_ms = primary.grid.inception_ms;
  if (random.draw_bernoulli(0.4)) {
    primary.network.breaker_closures["BC@B"].fill({{.close_ms = inception_ms + random.draw_uniform(-100, 5)}});
  }
  PoleClosures& poles = primary.network.breaker_closures["BC@C"];
  const PhaseSet closing_poles = random.draw_bernoulli(0.6) ? PhaseSet{}.set() : draw_phase_set(random);
  const double close_ms = inception_ms + (random.draw_bernoulli(0.7) ? random.draw_uniform(-10, 10) : -1000);
  const double part_ms = inception_ms + random.draw_uniform(30, 80);
  for (std::size_t phase = 0; !has_line_fault && phase < poles.size(); ++phase) {
    poles[phase].resize(closing_poles[phase] ? 1 : 0, {close_ms + random.draw_uniform(0, 4), part_ms});
  }
  set_position_inputs(primary.network, random.draw_uniform(0, 30), primary.grid);
  if (random.draw_bernoulli(0.5)) {
    primary.grid.is_breaker_closed = [is_closed = primary.grid.is_breaker_closed](const std::string& instrument,
                                                                                  double time_ms) {
      return instrument != "BC@C" && is_closed(instrument, time_ms);
    };
  }
  draw_instruments(random, primary);
  return add_core_failure(primary.grid, {.instrument = "BC@C", .phases = has_line_fault ? 0U : 7U});
}

RadialGridCase draw_open_pole_case(std::uint64_t seed, bool has_line_fault) {
  Random random(seed);
  RecloseCase primary = draw_one_core_fault(random, has_line_fault, 1);
  primary.grid.is_feeder_b_metered = false;
  if (has_line_fault) {
    draw_instruments(random, primary);
    return primary.grid;
  }
  if (random.draw_bernoulli(0.6)) {
    primary.network.fault_closures = {};
  }
  const double inception_ms = primary.grid.inception_ms;
  const double part_ms = inception_ms + random.draw_uniform(-180, 70);
  const double reclose_ms = std::max(part_ms + 100, inception_ms + random.draw_uniform(-20, 200));
  PoleClosures& poles = primary.network.breaker_closures["BC@B"];
  poles.fill({ContactClosure{}});
  set_closures(draw_phase_set(random), {{.part_ms = part_ms}, {.close_ms = reclose_ms}}, poles);
  if (random.draw_bernoulli(0.7)) {
    set_position_inputs(primary.network, random.draw_uniform(0, 30), primary.grid);
  }
  const double current_pu = draw_log_uniform(random, 0.3, 30);
  const CoreFailure failure{.instrument = "BC@B",
                            .phases = draw_phase_set(random),
                            .gain = 1,
                            .spurious_current_pu = std::polar(current_pu, random.draw_uniform(0, 2 * std::numbers::pi)),
                            .start_ms = inception_ms + std::max(0.0, random.draw_uniform(-20, 20))};
  draw_instruments(random, primary);
  return add_core_failure(primary.grid, failure);
}

}  // namespace wabp
