#pragma once

#include <vector>

#include "common/core/config.hpp"
#include "platform/adapters/phasor/tick_estimator.hpp"
#include "platform/config/equipment_config.hpp"

namespace wabp {

/// Three sampled phases: a bus's voltages, or the currents of one core of a terminal's CT.
struct Waveform {
  InstrumentInput input;
  bool is_second_core = false;
};

/// Turns the samples of a substation's instruments into its measurements.
class MeasurementAssembler {
 public:
  /// Each waveform gets a copy of `estimator`.
  /// Throws InputError unless each bus and terminal has exactly one input or is an unmetered feeder.
  MeasurementAssembler(const SubstationConfig& substation, const std::vector<Waveform>& waveforms,
                       const std::vector<std::string>& unmetered_feeders, PhaseRotation rotation,
                       const TickEstimator& estimator);

  /// `values` are in primary volts or amperes.
  void add_sample(std::size_t waveform_index, Timestamp time, PhaseSamples values);
  void clear_samples();
  const TickEstimator& get_estimator(std::size_t waveform_index) const { return inputs_[waveform_index].estimator; }

  /// Returns the phasors of the window that ends at `tick`. Leaves the breaker positions unchanged.
  Measurement& assemble_measurement(Tick tick);

 private:
  enum class Target { bus, first_core, second_core };
  struct Input {
    Target target = Target::bus;
    /// Into Measurement::buses or Measurement::terminals.
    std::size_t index = 0;
    double pu_scale = 1;
    TickEstimator estimator;
  };
  /// One core of an unmetered feeder.
  struct Balance {
    Target target = Target::first_core;
    std::size_t terminal_index = 0;
    /// The same core of each other terminal of the bus.
    std::vector<std::size_t> input_indices;
  };

  static Input make_input(const SubstationConfig& substation, const Waveform& waveform, const TickEstimator& estimator);
  void add_unmetered_feeder(const SubstationConfig& substation, const std::string& name);
  void check_input_count(Target target, std::size_t index, const std::string& name) const;
  std::optional<PhasorEstimate> compute_balance(const Balance& balance, Tick tick) const;
  void store_estimate(Target target, std::size_t index, const std::optional<PhasorEstimate>& estimate);

  PhaseRotation rotation_;
  std::vector<Input> inputs_;
  std::vector<Balance> balances_;
  Measurement measurement_;
};

}  // namespace wabp
