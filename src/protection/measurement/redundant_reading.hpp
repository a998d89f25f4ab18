#pragma once

#include "protection/measurement/bus_sample.hpp"

namespace wabp {

/// A terminal's current, as far as it is known without relying on any one core.
struct RedundantReading {
  /// The smaller core of each phase; 0 unless two cores are valid.
  CoreMeasurement smaller_core{};
  /// What the other CTs of the bus section leave for the terminal. 0 beside an unmetered feeder, and in a phase where
  /// that is within their errors or contradicts the terminal's reading.
  CoreMeasurement bus_balance{};
  /// The larger core of each phase; 0 unless two cores are valid.
  CoreMeasurement larger_core{};
  /// `bus_balance`. With one valid core, which may have opened, also in the phases where it contradicts that core.
  CoreMeasurement bus_remainder{};
};

/// `measurement` holds both cores of the terminal at `position` of `sample`, whether or not they are in use.
RedundantReading compute_redundant_reading(const TerminalMeasurement& measurement, const BusSample& sample,
                                           std::size_t position);

}  // namespace wabp
