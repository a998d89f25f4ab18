#pragma once

#include <vector>

#include "adapters/phasor/tick_estimator.hpp"
#include "config/equipment_config.hpp"
#include "core/config.hpp"

namespace wabp {

/// Turns the samples of a substation's instruments into its measurements.
class MeasurementAssembler {
 public:
  /// Each input gets a copy of `estimator`.
  /// Throws InputError unless each bus and terminal has exactly one input or is an unmetered feeder.
  MeasurementAssembler(const SubstationConfig& substation, const std::vector<InstrumentInput>& inputs,
                       const std::vector<std::string>& unmetered_feeders, const TickEstimator& estimator);

  /// `values` are in primary volts or amperes.
  void add_sample(std::size_t input_index, Timestamp time, PhaseSamples values);
  void clear_samples();
  const TickEstimator& get_estimator(std::size_t input_index) const { return inputs_[input_index].estimator; }

  /// Returns the phasors of the window that ends at `tick`. Leaves the breaker positions unchanged.
  Measurement& assemble_measurement(Tick tick);

 private:
  struct Input {
    bool is_voltage = false;
    /// Into Measurement::buses or Measurement::terminals.
    std::size_t index = 0;
    double pu_scale = 1;
    TickEstimator estimator;
  };
  struct UnmeteredFeeder {
    std::size_t terminal_index = 0;
    std::vector<std::size_t> other_terminal_indices;
  };

  static Input make_input(const SubstationConfig& substation, const InstrumentInput& input,
                          const TickEstimator& estimator);
  static UnmeteredFeeder make_unmetered_feeder(const SubstationConfig& substation, const std::string& name);
  void check_input_count(bool is_voltage, std::size_t index, const std::string& name) const;

  std::vector<Input> inputs_;
  std::vector<UnmeteredFeeder> unmetered_feeders_;
  Measurement measurement_;
};

}  // namespace wabp
