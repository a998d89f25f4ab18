#pragma once

#include <bitset>
#include <span>
#include <vector>

#include "common/core/decision.hpp"
#include "common/core/terminal_record.hpp"
#include "protection/measurement/opposite_terminals.hpp"

namespace wabp {

/// Checks the disconnectors of each of the substation's ZoneConfig::ends against its currents, and sets
/// TerminalRecord::end.
class EndMonitor {
 public:
  /// No other member function allocates.
  explicit EndMonitor(const SubstationConfig& config);

  /// The currents and flags of `records` must be final, and EndState::voltage_change that of the terminal's VT.
  void update_records(const Measurement& measurement, const OppositeTerminals& opposites,
                      std::span<TerminalRecord> records);
  /// `is_partial`: the decision omitted some of its zone's breakers.
  void on_trip(std::size_t terminal_index, ZoneId zone, bool is_partial) {
    Terminal& terminal = terminals_[terminal_index];
    terminal.was_trip_partial = is_partial;
    terminal.was_element_tripped = terminal.end_index && ends_[*terminal.end_index].zone == zone;
  }
  void reset_state();

 private:
  /// The currents of both cores of each of an end's CTs.
  using CoreCurrents = StaticVector<std::array<ThreePhase, 2>, kMaxBranchTerminals>;

  struct End {
    /// Indexes into SubstationConfig::terminals, and into ::buses for each of those.
    std::vector<std::size_t> terminals;
    std::vector<std::size_t> buses;
    /// Every terminal of the substation at the end's nominal voltage.
    std::vector<std::size_t> level_terminals;
    /// Those of them that face another line or transformer.
    std::vector<std::size_t> other_branch_terminals;
    ZoneId zone{};
    std::uint8_t number = 0;
    /// Indexes into `ends_` of the element's other ends in this substation.
    std::vector<std::size_t> local_ends;
    std::size_t element_end_count = 0;
    std::size_t checkpoint_count = 0;
    bool has_disconnector = false;
    /// Of the whole element.
    double impedance_pu = 0;
    /// The sum of the CTs' CurrentThresholds::pickup.
    double noise_pu = 0;
    /// Bounds the shunt susceptance of the whole element.
    double shunt_pu = 0;

    const ThreePhase& get_voltage(const Measurement& measurement, std::size_t position) const {
      return measurement.get_terminal_bus(terminals[position], buses[position]).voltage;
    }
  };

  /// The readings at a checkpoint.
  struct Sample {
    Tick tick;
    CoreCurrents currents{};
    StaticVector<ThreePhase, kMaxBranchTerminals> voltages{};
    std::bitset<kMaxBranchTerminals> closed_breakers{};
    /// The element is the only source of the end's voltage: no CT of `End::level_terminals` carries a current, and no
    /// other branch is closed.
    bool has_no_other_source = false;
  };

  struct History {
    bool reads_open = false;
    /// At the latest tick, the currents of linear CTs do not sum to zero.
    bool has_proven_current = false;
    /// The currents have summed to zero for a cycle, and have not failed to for longer than a fault since.
    bool is_idle = false;
    /// The magnitude of the sum at the last tick at which it was not zero within the CTs' errors.
    double proven_sum_pu = 0;
    /// Consecutive ticks that contradicted `is_idle`.
    int disagreement_count = 0;
    /// Consecutive ticks with a low voltage behind a closed breaker.
    int dip_count = 0;
    bool is_coupled = false;
    bool has_through_current = false;
    /// Bound the drops along the element of the end's present current, and of its change in the present disturbance.
    double drop_pu = 0;
    double drop_change_pu = 0;
    /// In the present disturbance, the CTs have changed while their sum has not. Saturation can then unbalance them.
    bool has_passed_through = false;
    /// Ticks in which linear CTs have shown a large infeed, which has not ended since.
    int infeed_count = 0;
    /// Newest first. The oldest is the reference, as for the terminals' directions.
    StaticVector<Sample, kMaxCheckpoints> samples{};
    /// That of the reference, but held through a voltage dip.
    bool had_no_other_source = false;
  };

  struct Terminal {
    std::size_t bus_index = 0;
    std::optional<std::size_t> end_index;
    bool was_trip_partial = false;
    bool was_element_tripped = false;
    /// Those of the present breaker failure, which must be the same at each of its ticks.
    std::optional<std::array<FailureSide, 2>> failure_sides;

    /// Returns whether wabp or, by a trip input, main protection has tripped the breaker for the terminal's element.
    bool is_tripped(const TerminalRecord& record) const {
      return record.has_flag(TerminalFlag::tripped) || (record.monitor_state.is_from_trip_input && was_element_tripped);
    }
  };

  static void update_history(const End& end, const Measurement& measurement, std::span<const TerminalRecord> records,
                             History& history);
  static void add_sample(const End& end, const Measurement& measurement, const CoreCurrents& currents,
                         History& history);
  static bool detect_infeed(const End& end, const Measurement& measurement, std::span<const TerminalRecord> records,
                            CoreCurrents currents, History& history);
  EndState make_state(std::size_t terminal_index, const Measurement& measurement, const TerminalRecord& record) const;
  /// Returns nothing if the position of a disconnector decides about a local breaker, and is unproven.
  std::optional<FailureSide> find_failure_side(std::size_t terminal_index, const EndState& failed,
                                               std::span<const TerminalRecord> records) const;
  void update_failure(std::size_t terminal_index, const Measurement& measurement, std::optional<std::size_t> opposite,
                      std::span<TerminalRecord> records);

  std::vector<End> ends_;
  /// For each of `ends_`.
  std::vector<History> histories_;
  /// For each of SubstationConfig::terminals.
  std::vector<Terminal> terminals_;
};

}  // namespace wabp
