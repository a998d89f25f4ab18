#pragma once

#include <bit>
#include <vector>

#include "common/core/config.hpp"
#include "common/core/measurement.hpp"

namespace wabp {

/// A trip of one breaker by main protection: the rising edges of two of its trip inputs.
struct MainTrip {
  Tick first_edge;
  /// If one of the two inputs is wrong, the real trip is no later than this.
  Tick second_edge;

  bool operator==(const MainTrip&) const = default;
};

enum class TripState : std::uint8_t {
  ended,
  /// It needs an input that has become invalid while asserted.
  suspended,
  asserted
};

/// Detects the trips of main protection, and the trip inputs that have failed. A stuck breaker and one that was never
/// tripped give the same measurements, so only a second input can verify an input. See journal/trip-inputs.md.
class TripInputMonitor {
 public:
  /// No other member function allocates.
  explicit TripInputMonitor(const SubstationConfig& config) : terminals_(config.terminals.size()) {}

  /// `measurement` must have the readings of the opposite terminals.
  void add_measurement(const Measurement& measurement);

  /// Returns the two latest edges of the inputs of the terminal's breaker that have not fallen, and are not stuck.
  /// An input that is invalid, as after a lost GOOSE repetition, has not fallen.
  std::optional<MainTrip> find_trip(std::size_t terminal_index) const { return terminals_[terminal_index].trip; }
  /// Returns the state of the trip that needs an input which rose at `trip.second_edge`, and another which rose from
  /// `trip.first_edge` to then.
  TripState get_trip_state(std::size_t terminal_index, const MainTrip& trip) const;
  bool has_trip() const { return has_trip_; }
  /// Returns whether the terminal's breaker has enough valid inputs for a trip.
  bool has_valid_inputs(std::size_t terminal_index) const {
    return std::popcount(terminals_[terminal_index].inputs.valid) >= static_cast<int>(TripInputs::kMinCount);
  }
  /// Returns whether an input of the terminal's breaker has been asserted at `tick` or later.
  bool has_asserted_input_since(std::size_t terminal_index, Tick tick) const {
    return terminals_[terminal_index].last_asserted_tick >= tick;
  }
  /// Returns whether an input of the terminal's breaker is invalid or stuck.
  bool has_failed_input(std::size_t terminal_index) const { return terminals_[terminal_index].has_failed; }
  bool has_failed_input() const { return std::ranges::any_of(terminals_, &Terminal::has_failed); }

 private:
  struct Terminal {
    TripInputs inputs;
    std::optional<MainTrip> trip;
    /// The inputs whose latest valid value is true.
    std::uint8_t held_inputs = 0;
    /// Those of them that had a rising edge, and are not stuck.
    std::uint8_t risen_inputs = 0;
    /// For each of `held_inputs`, the first tick of that assertion.
    std::array<Tick, TripInputs::kMaxCount> asserted_since{};
    Tick last_asserted_tick;
    bool has_failed = false;
  };

  static void update_terminal(Terminal& terminal, Tick tick, const TripInputs& inputs, bool follows_gap);

  std::vector<Terminal> terminals_;
  Tick last_tick_;
  bool has_trip_ = false;
};

}  // namespace wabp
