#include "protection/replay/reclose_case.hpp"

#include <numbers>

#include "platform/adapters/simulated/magnetizing_branch.hpp"

namespace wabp {
namespace {

Phasor draw_impedance(Random& random, double min_reactance_pu, double max_reactance_pu) {
  const double reactance_pu = draw_log_uniform(random, min_reactance_pu, max_reactance_pu);
  return {reactance_pu / random.draw_uniform(6, 35), reactance_pu};
}

void draw_fault_sequence(Random& random, RecloseCase& result) {
  RecloseNetwork& network = result.network;
  network.faulted_line = random.draw_bernoulli(0.7) ? "BC" : "AB";
  network.fault_position = std::clamp(random.draw_uniform(-0.2, 1.2), 0.01, 0.99);
  network.fault_resistance = draw_log_uniform(random, 1e-4, 0.05);
  result.is_permanent = random.draw_bernoulli(0.5);
  const double inception_ms = result.grid.inception_ms = random.draw_uniform(300, 320);
  const double clearing_delay_ms = random.draw_uniform(30, 80);
  result.reclose_delay_ms = clearing_delay_ms + draw_log_uniform(random, 120, 600);
  const double reclose_ms = inception_ms + result.reclose_delay_ms;
  result.grid.duration_ms = reclose_ms + 300;
  const std::size_t first_phase = random.draw_index(3);
  const std::size_t phase_count = std::max<std::size_t>(random.draw_index(4), 1);
  for (std::size_t index = 0; index < phase_count; ++index) {
    network.fault_closures[(first_phase + index) % 3] = {
        {inception_ms, result.is_permanent ? result.grid.duration_ms : inception_ms + clearing_delay_ms}};
  }
  const bool is_single_pole = phase_count == 1 && random.draw_bernoulli(0.4);
  const std::size_t leading_end = random.draw_index(2);
  const double lag_ms = std::array{0.0, random.draw_uniform(0, 30), RadialGridCase::kNeverMs}[random.draw_index(3)];
  const double max_scatter_ms = random.draw_bernoulli(0.5) ? 3 : 0;
  for (std::size_t end = 0; end < 2; ++end) {
    PoleClosures& poles = network.breaker_closures[network.faulted_line + "@" + network.faulted_line[end]];
    const double delay_ms = clearing_delay_ms + random.draw_uniform(0, 15);
    const double close_ms = reclose_ms + (end == leading_end ? 0 : lag_ms);
    for (std::size_t phase = 0; phase < poles.size(); ++phase) {
      poles[phase].emplace_back();
      if (phase == first_phase || !is_single_pole) {
        poles[phase].back().part_ms = inception_ms + delay_ms;
        poles[phase].push_back(
            {close_ms + random.draw_uniform(0, max_scatter_ms),
             result.is_permanent ? std::max(reclose_ms + delay_ms, close_ms + 20) : result.grid.duration_ms});
      }
    }
  }
}

struct SaturatingCore {
  double knee_pu = 0;
  double gain = 1;
  std::vector<MagnetizingBranch> phases{};
};

SaturatingCore draw_core(Random& random, double knee_pu, double max_remanence) {
  SaturatingCore core{knee_pu * draw_log_uniform(random, 0.7, 1.4), random.draw_uniform(0.99, 1.01)};
  std::generate_n(std::back_inserter(core.phases), 3,
                  [&] { return MagnetizingBranch(random.draw_uniform(-max_remanence, max_remanence)); });
  return core;
}

}  // namespace

double draw_log_uniform(Random& random, double low, double high) {
  return low * std::pow(high / low, random.draw_uniform());
}

void draw_steady_state(Random& random, RecloseCase& result) {
  result.grid.has_parallel_line = random.draw_bernoulli(0.3);
  result.grid.is_feeder_b_metered = random.draw_bernoulli(0.85);
  result.grid.line_impedance_pu = draw_impedance(random, 0.01, 0.1);
  result.grid.line_susceptance_pu = result.grid.line_impedance_pu.imag() * (random.draw_bernoulli(0.5) ? 1.6 : 0.01);
  for (std::size_t bus = 0; bus < result.network.feeders.size(); ++bus) {
    const double voltage_pu = random.draw_bernoulli(std::array{1.0, 0.4, 0.8}[bus]) ? 1.03 : 0;
    result.network.feeders[bus] = {std::polar(voltage_pu, random.draw_uniform(-0.15, 0.15)),
                                   draw_impedance(random, 0.008, 0.1), draw_log_uniform(random, 0.1, 2)};
  }
}

/// Cores are equal in all CTs, within each CT, or not at all. The knee is at least a fifth of the CT's peak current,
/// which is about half of the symmetrical RMS value.
void draw_instruments(Random& random, RecloseCase& result) {
  InstrumentWaveforms waveforms = simulate_network(result.network, result.grid);
  const std::size_t diversity = random.draw_index(4);
  const double max_remanence = random.draw_bernoulli(0.5) ? 0.7 : 0;
  const double common_knee_pu = draw_log_uniform(random, 10, 100);
  const SaturatingCore common_core = draw_core(random, common_knee_pu, max_remanence);
  std::map<std::string, std::array<SaturatingCore, 2>> cts;
  for (const auto& [instrument, samples] : waveforms) {
    const double knee_pu = diversity == 3 ? draw_log_uniform(random, 10, 100) : common_knee_pu;
    auto& [first, second] = cts[instrument];
    first = diversity == 0 ? common_core : draw_core(random, knee_pu, max_remanence);
    second = diversity == 0 || random.draw_bernoulli(0.5) ? first : draw_core(random, knee_pu, max_remanence);
    for (const PhaseSamples& sample : samples) {
      const double min_knee_pu = std::max({std::abs(sample[0]), std::abs(sample[1]), std::abs(sample[2])}) / 5;
      first.knee_pu = std::max(first.knee_pu, min_knee_pu);
      second.knee_pu = std::max(second.knee_pu, min_knee_pu);
    }
  }
  result.grid.distort_samples = [random, cts, waveforms = std::move(waveforms)](const std::string& instrument,
                                                                                std::size_t core_index, double time_ms,
                                                                                PhaseSamples& samples) mutable {
    samples = waveforms.at(instrument).at(std::lround(4 * time_ms));
    SaturatingCore& core = cts.at(instrument)[core_index];
    for (std::size_t phase = 0; instrument.size() > 1 && phase < samples.size(); ++phase) {
      const double loss = core.phases[phase].advance_flux(samples[phase] / core.knee_pu, std::numbers::pi / 40);
      samples[phase] = core.gain * (samples[phase] - core.knee_pu * loss) + random.draw_uniform(-0.007, 0.007);
    }
  };
}

RecloseCase draw_reclose_case(std::uint64_t seed) {
  Random random(seed);
  RecloseCase result{.grid = {.faulted_phase_count = 0}};
  draw_steady_state(random, result);
  draw_fault_sequence(random, result);
  if (random.draw_bernoulli(0.5)) {
    set_position_inputs(result.network, random.draw_uniform(0, 12), result.grid);
  }
  draw_instruments(random, result);
  return result;
}

}  // namespace wabp
