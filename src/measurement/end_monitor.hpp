#pragma once

#include <span>
#include <vector>

#include "core/terminal_record.hpp"
#include "measurement/opposite_terminals.hpp"

namespace wabp {

/// Checks the disconnectors of each of the substation's ZoneConfig::ends against its currents, and sets
/// TerminalRecord::end.
class EndMonitor {
 public:
  /// No other member function allocates.
  explicit EndMonitor(const SubstationConfig& config);

  /// The currents and flags of `records` must be final.
  void update_records(const Measurement& measurement, const OppositeTerminals& opposites,
                      std::span<TerminalRecord> records);
  /// `is_partial`: the decision omitted some of its zone's breakers.
  void on_trip(std::size_t terminal_index, bool is_partial) {
    terminals_[terminal_index].was_trip_partial = is_partial;
  }
  void reset_state();

 private:
  struct End {
    /// Indexes into SubstationConfig::terminals.
    std::vector<std::size_t> terminals;
    std::uint8_t number = 0;
    /// The sum of the CTs' CurrentThresholds::pickup.
    double noise_pu = 0;
    bool is_isolated = false;
    /// The currents sum to zero at the latest tick.
    bool is_balanced = false;
    /// Consecutive ticks at which a disconnector read open, and `is_balanced` differed from `is_isolated`.
    int disagreement_count = 0;
  };

  struct Terminal {
    std::optional<std::size_t> end_index;
    bool was_trip_partial = false;
    /// The omissions of the present breaker failure, which must be the same at each of its ticks.
    std::optional<std::pair<bool, bool>> omissions;
  };

  static void update_end(End& end, const Measurement& measurement, std::span<const TerminalRecord> records);
  bool may_omit_far_breakers(std::size_t terminal_index, const TerminalRecord& record) const;

  std::vector<End> ends_;
  /// For each of SubstationConfig::terminals.
  std::vector<Terminal> terminals_;
};

}  // namespace wabp
