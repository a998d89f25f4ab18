#pragma once

#include <memory>
#include <vector>

#include "common/core/equipment_ports.hpp"
#include "platform/adapters/iec61850/goose_position_source.hpp"
#include "platform/adapters/iec61850/goose_trip_driver.hpp"
#include "platform/config/daemon_config.hpp"
#include "platform/runtime/pollable.hpp"

namespace wabp {

/// The measurement source and breaker driver that a substation's configuration selects.
struct Equipment {
  std::shared_ptr<MeasurementSource> measurement_source;
  std::shared_ptr<BreakerDriver> breaker_driver;
  std::vector<std::shared_ptr<Pollable>> pollables;
  /// Present if it is `breaker_driver`. It publishes once it is polled, so it is not among `pollables`.
  std::shared_ptr<GooseTripDriver> goose_publisher;
  /// Present if it is `measurement_source`.
  std::shared_ptr<GoosePositionSource> goose_subscriber;
};

/// Throws InputError if the equipment configuration does not fit the substation.
Equipment open_equipment(const SubstationDaemonConfig& config);

bool has_acb_rotation(const EquipmentConfig& equipment);

/// Returns `config.substation` with the phase shifts that its equipment measures.
SubstationConfig apply_phase_rotation(const SubstationDaemonConfig& config);

/// Throws the InputError of open_equipment() for all that does not depend on the node's host.
void validate_equipment(const SubstationDaemonConfig& config);

}  // namespace wabp
