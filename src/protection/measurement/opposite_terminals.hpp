#pragma once

#include <vector>

#include "common/core/config.hpp"
#include "common/core/measurement.hpp"

namespace wabp {

/// Derives the readings of each terminal with TerminalConfig::opposite_of from those of the terminal that it names.
class OppositeTerminals {
 public:
  /// No other member function allocates.
  explicit OppositeTerminals(const SubstationConfig& config);

  void add_measurement(const Measurement& measurement);
  /// `measurement` must be the latest. Returns it with the derived readings.
  const Measurement& get_completed(const Measurement& measurement) const {
    return pairs_.empty() ? measurement : completed_;
  }
  /// Returns the index of the other terminal of the same breaker, if it has two.
  std::optional<std::size_t> find_opposite(std::size_t terminal_index) const;

 private:
  /// Indexes into SubstationConfig::terminals.
  struct Pair {
    std::size_t measured = 0;
    std::size_t derived = 0;
  };

  std::vector<Pair> pairs_;
  Measurement completed_;
};

}  // namespace wabp
