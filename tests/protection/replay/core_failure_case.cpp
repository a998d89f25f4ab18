#include "protection/replay/core_failure_case.hpp"

#include <fmt/core.h>
#include <numbers>

namespace wabp {
namespace {

/// Returns the CTs of `element`, which is a bus such as "B" or a line.
std::vector<std::string> list_cts(const RadialGridCase& grid, const std::string& element) {
  std::vector<std::string> cts{"feeder@A", "feeder@B", "feeder@C", "AB@A", "AB@B", "BC@B", "BC@C", "BC2@B", "BC2@C"};
  std::erase_if(cts, [&](const std::string& ct) {
    return (ct.starts_with("BC2") && !grid.has_parallel_line) ||
           !(ct.starts_with(element + "@") || ct.ends_with("@" + element));
  });
  return cts;
}

template <class Range>
auto draw_element(Random& random, const Range& values) {
  return values[random.draw_index(values.size())];
}

/// Half of the grids are radial. The loads are heavy, around the bus sum's tolerance, or nearly 0.
void draw_loading(Random& random, RecloseNetwork& network) {
  const bool is_radial = random.draw_bernoulli(0.5);
  const double load_scale = draw_element(random, std::array{1.0, 1.0, 0.15, 0.15, 0.001});
  for (std::size_t bus = 0; bus < network.feeders.size(); ++bus) {
    Phasor& voltage = network.feeders[bus].source_voltage;
    voltage = is_radial && bus > 0 ? 0 : std::polar(std::abs(voltage), load_scale * std::arg(voltage));
    network.feeders[bus].load_conductance *= load_scale;
  }
}

PhaseSet draw_fault_phases(Random& random) {
  return draw_element(random, std::array{1U, 2U, 4U, 1U, 2U, 4U, 3U, 6U, 7U, 7U});
}

PoleClosures make_closures(PhaseSet phases, ContactClosure closure) {
  PoleClosures closures;
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    closures[phase].resize(phases[phase] ? 1 : 0, closure);
  }
  return closures;
}

/// The breakers of `element` clear its fault. `energizing_ct`, unless empty, closes onto it, and the others stay open.
void draw_clearing(Random& random, const std::string& element, const std::string& energizing_ct, double delay_ms,
                   RecloseCase& primary) {
  const double inception_ms = primary.grid.inception_ms;
  const double part_ms = inception_ms + delay_ms + random.draw_uniform(45, 80);
  for (const std::string& ct : list_cts(primary.grid, element)) {
    ContactClosure closure{.part_ms = part_ms + random.draw_uniform(0, 15)};
    if (ct == energizing_ct) {
      closure.close_ms = inception_ms;
    } else if (!energizing_ct.empty()) {
      closure.close_ms = RadialGridCase::kNeverMs;
    }
    primary.network.breaker_closures[ct].fill({closure});
  }
}

CoreFailure draw_core_failure(Random& random, const RadialGridCase& grid, const std::string& element,
                              PhaseSet faulted_phases) {
  CoreFailure failure{draw_element(random, list_cts(grid, element)), random.draw_index(2)};
  // Each step leads to another CT of the same bus or line.
  while (random.draw_bernoulli(0.35)) {
    const std::string& ct = failure.instrument;
    const bool is_bus_step = ct.starts_with("feeder") || random.draw_bernoulli(0.5);
    failure.instrument =
        draw_element(random, list_cts(grid, is_bus_step ? ct.substr(ct.size() - 1) : ct.substr(0, ct.find('@'))));
  }
  failure.phases = draw_element(random, std::array{faulted_phases, PhaseSet{}.set(), draw_fault_phases(random)});
  failure.gain = draw_element(
      random, std::array{0.0, 0.0, -1.0, 1.0, random.draw_uniform(0.1, 0.95), random.draw_uniform(1.05, 3)});
  if (failure.gain == 1) {
    const double magnitude_pu = draw_log_uniform(random, 0.06, 10);
    failure.spurious_current_pu = std::polar(magnitude_pu, random.draw_uniform(0, 2 * std::numbers::pi));
  }
  return failure;
}

/// Returns the time from the failure to the inception. A disagreement of the cores counts as standing after 1 s.
double draw_failure_lead_ms(Random& random) {
  const auto [low_ms, high_ms] =
      draw_element(random, std::array<std::pair<double, double>, 7>{
                               {{5000, 5000}, {1000, 1200}, {900, 1000}, {30, 300}, {2, 30}, {-2, 2}, {-60, -2}}});
  return random.draw_uniform(low_ms, high_ms);
}

/// Returns CoreFailureCase::faulted_zone.
std::string draw_fault_location(Random& random, const std::string& element, RadialGridCase& grid,
                                RecloseNetwork& network) {
  std::string zone = element;
  if (element.size() == 1) {
    network.faulted_bus_index = element[0] - 'A';
    grid.is_feeder_fault = random.draw_bernoulli(0.35);
    zone = grid.is_feeder_fault || (element == "B" && !grid.is_feeder_b_metered) ? "" : element + " 220kV";
  } else {
    network.faulted_line = element;
    network.fault_position = std::clamp(random.draw_uniform(-0.2, 1.2), 0.01, 0.99);
  }
  network.fault_resistance = draw_log_uniform(random, 1e-3, 0.4);
  return zone;
}

/// Adds a load step or a feeder's fault that begins in the 250 ms before the inception. Returns its description.
std::string draw_earlier_event(Random& random, RecloseCase& primary) {
  auto& [bus_index, resistance, closures] = primary.network.switched_resistance;
  bus_index = random.draw_index(3);
  resistance = draw_log_uniform(random, 0.01, 5);
  const double close_ms = primary.grid.inception_ms - draw_log_uniform(random, 30, 250);
  // Only a load outlasts the inception.
  const double part_ms = resistance > 0.5 ? RadialGridCase::kNeverMs : (close_ms + primary.grid.inception_ms) / 2;
  closures = make_closures(draw_fault_phases(random), {close_ms, part_ms});
  return fmt::format(", after {:.3f} pu at bus {} from {:+.0f} ms", resistance, bus_index,
                     close_ms - primary.grid.inception_ms);
}

}  // namespace

RadialGridCase add_core_failure(RadialGridCase grid, const CoreFailure& failure) {
  grid.distort_samples = [failure, distort_samples = grid.distort_samples](
                             const std::string& instrument, std::size_t core, double time_ms, PhaseSamples& samples) {
    if (distort_samples) {
      distort_samples(instrument, core, time_ms, samples);
    }
    if (core != failure.core_index || time_ms < failure.start_ms || instrument != failure.instrument) {
      return;
    }
    for (std::size_t phase = 0; phase < samples.size(); ++phase) {
      const double angle = std::numbers::pi * (time_ms / 10 - 2 * static_cast<double>(phase) / 3);
      const double spurious_pu = (failure.spurious_current_pu * std::polar(std::numbers::sqrt2, angle)).real();
      samples[phase] = failure.phases[phase] ? failure.gain * samples[phase] + spurious_pu : samples[phase];
    }
  };
  return grid;
}

CoreFailureCase draw_core_failure_case(std::uint64_t seed) {
  Random random(seed);
  RecloseCase primary{.grid = {.faulted_phase_count = 0}};
  RadialGridCase& grid = primary.grid;
  RecloseNetwork& network = primary.network;
  draw_steady_state(random, primary);
  draw_loading(random, network);
  grid.is_feeder_b_metered = random.draw_bernoulli(0.7);
  const double lead_ms = draw_failure_lead_ms(random);
  const bool has_earlier_event = random.draw_bernoulli(0.3);
  grid.inception_ms = std::clamp(lead_ms, has_earlier_event ? 250.0 : 0.0, 1200.0) + random.draw_uniform(300, 332);

  const std::string element = draw_element(random, std::array{"A", "B", "B", "C", "C", "AB", "BC", "BC"});
  const std::string zone = draw_fault_location(random, element, grid, network);
  ContactClosure fault{grid.inception_ms};
  // The CT that faces the source at A.
  std::string energizing_ct;
  double delay_ms = 0;
  if (grid.is_feeder_fault) {
    fault.part_ms = grid.inception_ms + draw_log_uniform(random, 40, 600);
  } else {
    if (random.draw_bernoulli(0.15)) {
      energizing_ct = list_cts(grid, element).at(element == "B" || element == "C" ? 1 : 0);
    } else if (network.fault_resistance > 0.1 && random.draw_bernoulli(0.5)) {
      delay_ms = draw_log_uniform(random, 100, 2000);
      network.fault_rise_time_ms = random.draw_bernoulli(0.5) ? delay_ms : 0;
    }
    draw_clearing(random, element, energizing_ct, delay_ms, primary);
  }
  // No breaker responds to a trip, so each would fail in a longer fault.
  grid.starts_failure_timers = delay_ms == 0;
  const double fault_duration_ms = grid.is_feeder_fault ? fault.part_ms - grid.inception_ms : delay_ms + 100;
  grid.duration_ms = grid.inception_ms + fault_duration_ms + 250;
  const PhaseSet phases = draw_fault_phases(random);
  network.fault_closures = make_closures(phases, fault);
  const std::string earlier_event = has_earlier_event ? draw_earlier_event(random, primary) : "";
  CoreFailure failure = draw_core_failure(random, grid, element, phases);
  failure.start_ms = grid.inception_ms - lead_ms;
  draw_instruments(random, primary);
  const std::string description = fmt::format(
      "seed {}: fault of {}{}, phases {}, {:.3f} pu, at {:.0f} ms for {:.0f} ms{}{}{}{}; {} core {}, phases {}, gain "
      "{:.2f}, spurious "
      "{:.2f} pu, at {:+.0f} ms",
      seed, grid.is_feeder_fault ? "feeder@" : "", element, phases.to_string(), network.fault_resistance,
      grid.inception_ms, fault_duration_ms, network.fault_rise_time_ms > 0 ? ", growing" : "", earlier_event,
      energizing_ct.empty() ? "" : ", energized", grid.is_feeder_b_metered ? "" : ", B unmetered", failure.instrument,
      failure.core_index, failure.phases.to_string(), failure.gain, std::abs(failure.spurious_current_pu), -lead_ms);
  return {std::move(grid), failure, zone, fault_duration_ms, description};
}

}  // namespace wabp
