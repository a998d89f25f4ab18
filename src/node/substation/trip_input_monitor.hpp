#pragma once

#include <vector>

#include "common/core/config.hpp"
#include "common/core/measurement.hpp"

namespace wabp {

/// Detects the rising edges of the trip inputs from main protection, and the inputs that have failed.
class TripInputMonitor {
 public:
  /// No other member function allocates.
  explicit TripInputMonitor(const SubstationConfig& config) : terminals_(config.terminals.size()) {}

  /// `measurement` must have the readings of the opposite terminals.
  void add_measurement(const Measurement& measurement);

  /// Returns the tick of the latest rising edge of an input of the terminal's breaker, while that input stays asserted
  /// and is not stuck.
  std::optional<Tick> find_edge(std::size_t terminal_index) const { return terminals_[terminal_index].edge_tick; }
  bool has_edge() const { return has_edge_; }
  bool has_valid_input(std::size_t terminal_index) const { return terminals_[terminal_index].inputs.valid != 0; }
  /// Returns whether an input of the terminal's breaker is invalid or stuck.
  bool has_failed_input(std::size_t terminal_index) const { return terminals_[terminal_index].has_failed; }
  bool has_failed_input() const { return std::ranges::any_of(terminals_, &Terminal::has_failed); }

 private:
  void discard_edges();

  struct Terminal {
    TripInputs inputs;
    std::optional<Tick> edge_tick;
    /// The inputs that rose at `edge_tick`.
    std::uint8_t edge_inputs = 0;
    /// How long any input has been asserted without a pause.
    Duration asserted_duration{};
    bool has_failed = false;
  };

  std::vector<Terminal> terminals_;
  Tick last_tick_;
  bool has_edge_ = false;
};

}  // namespace wabp
