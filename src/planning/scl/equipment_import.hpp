#pragma once

#include "planning/scl/signal_mapping.hpp"
#include "platform/config/daemon_config.hpp"

namespace wabp {

struct EquipmentImportOptions {
  /// Each defaults to the interface in the existing tables, and the second one to the first.
  std::string interface;
  std::string goose_interface;
  /// Permits another scale for a configured CT core or VT, and another device for a configured source. It is off
  /// because commissioning or a revision of the plan may have changed a polarity or a name that the mapping still has;
  /// see journal/scd-import.md.
  bool replaces_scales = false;
};

struct EquipmentImport {
  EquipmentConfig equipment;
  /// The optional signals that are not mapped, and what an engineer should check.
  std::vector<std::string> notes;
};

/// Returns the tables of `mapping`, with those settings of `config.equipment` that SCL does not describe. Throws an
/// InputError that lists every row and every required signal that cannot be mapped.
EquipmentImport import_equipment(const SclModel& model, const SignalMapping& mapping,
                                 const SubstationDaemonConfig& config, const EquipmentImportOptions& options);

}  // namespace wabp
