#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "core/protection_settings.hpp"
#include "core/terminal_record.hpp"

namespace wabp {

/// One tick's records in the order of ZoneConfig::terminals; nullptr for a missing record.
using ZoneRecords = std::span<const TerminalRecord* const>;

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

/// Returns the values of each differential element, for reports. No record may be missing.
std::array<DifferentialValues, kDifferentialElementCount> compute_differential(const ZoneSettings& settings,
                                                                               ZoneRecords records);

}  // namespace wabp
