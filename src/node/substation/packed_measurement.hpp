#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/core/measurement_layout.hpp"

namespace wabp {

/// A Measurement in single precision: 37 bytes a bus, and about 80 a CT core.
struct PackedMeasurement {
  Tick tick;
  std::vector<std::uint8_t> readings;
};

/// Does not allocate if `packed` has the capacity.
void pack_measurement(const Measurement& measurement, PackedMeasurement& packed);

/// Returns false unless `packed` has the numbers of buses and terminals of `measurement`. Does not allocate.
bool unpack_measurement(const PackedMeasurement& packed, Measurement& measurement);

/// Skips a fault at the start of `measurements`, because a monitor takes its first measurement for the load.
std::span<const PackedMeasurement> skip_initial_fault(std::span<const PackedMeasurement> measurements,
                                                      const SubstationConfig& config);

}  // namespace wabp
