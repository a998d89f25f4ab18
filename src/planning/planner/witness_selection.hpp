#pragma once

#include "planning/planner/cut_analysis.hpp"

namespace wabp {

/// The witness count of an area in which no five witnesses let a handover meet the deadline.
inline constexpr std::size_t kReducedWitnessCount = 3;

/// Returns five, or the largest odd number that a smaller area allows.
constexpr std::size_t get_witness_count(std::size_t substation_count) {
  return std::min<std::size_t>(5, (substation_count - 1) | 1U);
}

/// Selects each area's witnesses, keeping their number if it has any: first so that a handover meets the deadline, then
/// so that no cut interrupts a majority, then for the shortest worst-case handover. Orders AreaConfig::substations by
/// their merit as witnesses. Shortens the bid interval and the failure timeout where that can save a trip.
/// With `only_area`, the other areas stay as they are.
void select_witnesses(Plan& plan, const CutAnalysis& cuts, std::optional<AreaId> only_area = std::nullopt);

}  // namespace wabp
