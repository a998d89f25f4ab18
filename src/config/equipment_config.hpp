#pragma once

#include <boost/describe/class.hpp>
#include <cstdint>
#include <optional>
#include <string>

namespace wabp {

/// Measurements from, and trips to, a grid simulator.
struct SimulatedEquipmentConfig {
  /// "host:port" of the area's distributor.
  std::string distributor_address;
  /// Seeds the noise and the instrument errors.
  std::int64_t seed = 0;
};
BOOST_DESCRIBE_STRUCT(SimulatedEquipmentConfig, (), (distributor_address, seed))

struct EquipmentConfig {
  std::optional<SimulatedEquipmentConfig> simulated;
};
BOOST_DESCRIBE_STRUCT(EquipmentConfig, (), (simulated))

}  // namespace wabp
