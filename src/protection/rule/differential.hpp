#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "common/core/decision.hpp"
#include "common/core/protection_settings.hpp"
#include "common/core/terminal_record.hpp"
#include "protection/rule/integer_phasor.hpp"

namespace wabp {

/// One tick's records in the order of ZoneConfig::terminals; nullptr for a missing record.
using ZoneRecords = std::span<const TerminalRecord* const>;

/// Returns the sum of `get_value` over the terminals at the same end as `record`.
template <class ValueGetter>
auto sum_over_end(ZoneRecords records, const TerminalRecord* record, ValueGetter get_value) {
  auto sum = get_value(*record);
  for (const TerminalRecord* other : record->end.number == 0 ? ZoneRecords{} : records) {
    if (other != record && other->end.number == record->end.number) {
      sum += get_value(*other);
    }
  }
  return sum;
}

enum class DifferentialElement : std::uint8_t { phase_a, phase_b, phase_c, negative_sequence, zero_sequence };
BOOST_DESCRIBE_ENUM(DifferentialElement, phase_a, phase_b, phase_c, negative_sequence, zero_sequence)

struct DifferentialValues {
  DifferentialElement element = DifferentialElement::phase_a;
  std::int64_t operate_milli_pu = 0;
  std::int64_t restraint_milli_pu = 0;
  /// The element operates if `operate_milli_pu` exceeds this.
  std::int64_t threshold_milli_pu = 0;
};
BOOST_DESCRIBE_STRUCT(DifferentialValues, (), (element, operate_milli_pu, restraint_milli_pu, threshold_milli_pu))

inline constexpr std::size_t kDifferentialElementCount = 5;

/// A magnitude for each phase, in current units.
using PhaseBounds = std::array<std::int64_t, kPhaseCount>;

/// What the records of CTs with one core show about their saturation. Phases are bit sets.
struct SaturationEvidence {
  /// How far the current that a saturated CT loses may appear to lead in a transient.
  std::int64_t lead_margin = 0;
  /// The phases that feed a fault behind a terminal whose bus is unbalanced, so that a CT of that bus is saturated.
  unsigned saturated_phases = 0;
  unsigned unsaturated_phases = 0;
};

/// What replaces the second slope if the CTs have two cores.
struct CoreRestraint {
  /// A current may pass through the zone that slightly saturates a CT.
  bool is_external = false;
  /// Each phase's least threshold, in current units.
  std::array<std::int64_t, kPhaseCount> bounds{};
};

/// The percentage differential of one zone at one tick.
class Differential {
 public:
  explicit Differential(const ZoneSettings& settings) : settings_(settings) {}

  /// Each CT restrains by itself, and so does the sum of those with the same nonzero EndState::number.
  void add_terminal(const PhaseCurrents& currents, std::size_t end_number = 0);
  void add_checkpoint(const Checkpoint& checkpoint, std::size_t end_number = 0);
  void set_evidence(const SaturationEvidence& evidence) { evidence_ = evidence; }
  void set_restraint(CoreRestraint restraint) { core_restraint_ = restraint; }

  /// Returns whether any element exceeds `level_percent` of its pickup and first slope.
  bool exceeds_characteristic(int level_percent) const;
  /// Returns whether any element exceeds `level_percent` of a threshold that allows for failed or saturated CTs.
  bool exceeds_threshold(int level_percent) const;
  /// Returns the bit set of the phases that exceed that threshold or, if none does, that can operate a sequence
  /// element.
  unsigned find_operating_phases() const;
  std::array<DifferentialValues, kDifferentialElementCount> get_values() const;
  /// Returns the differential currents that saturation can cause, whatever the angle between the ends.
  PhaseBounds bound_saturation_errors() const;

 private:
  using Thresholds = std::array<std::int64_t, kDifferentialElementCount>;

  struct Element {
    IntegerPhasor sum;
    IntegerPhasor largest;
  };
  using ElementCurrents = std::array<IntegerPhasor, kDifferentialElementCount>;

  template <class Mantissa>
  void add_currents(const BlockCurrents<Mantissa>& currents, std::size_t end_number);
  template <class Mantissa>
  void add_uncertainty(const BlockCurrents<Mantissa>& currents);
  bool may_be_distorted(std::size_t phase) const;
  std::int64_t get_distorted_slope(std::size_t phase) const;
  std::int64_t bound_saturation(std::size_t phase) const;
  Thresholds compute_thresholds(int level_percent, bool allows_for_errors) const;
  bool exceeds_level(int level_percent, bool allows_for_errors) const;

  ZoneSettings settings_;
  std::array<Element, kDifferentialElementCount> elements_{};
  StaticVector<ElementCurrents, kMaxZoneSubstations> end_sums_;
  std::int64_t error_bound_ = 0;
  std::int64_t charging_bound_ = 0;
  /// Bit sets of the phases with overcurrent at one or more terminals, and at two or more.
  unsigned overcurrent_phases_ = 0;
  unsigned through_fault_phases_ = 0;
  SaturationEvidence evidence_;
  std::optional<CoreRestraint> core_restraint_;
};

/// Returns the differential of the present currents. No record may be missing.
Differential make_differential(const ZoneSettings& settings, ZoneRecords records);

/// Returns Differential::bound_saturation_errors() for a branch whose ends may have one core, two, or some of each.
PhaseBounds bound_saturation_errors(const ZoneSettings& settings, ZoneRecords records);

/// Returns the differential of the checkpoints at `index`, which every record must have.
Differential make_checkpoint_differential(const ZoneSettings& settings, ZoneRecords records, std::size_t index);

/// Returns the values of each differential element, for reports. No record may be missing.
std::array<DifferentialValues, kDifferentialElementCount> compute_differential(const ZoneSettings& settings,
                                                                               ZoneRecords records);

/// A cheap precondition of Differential::exceeds_characteristic(). No record may be missing.
bool exceeds_pickup(const ZoneSettings& settings, ZoneRecords records, int level_percent);

}  // namespace wabp
