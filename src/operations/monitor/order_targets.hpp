#pragma once

#include "operations/monitor/master_client.hpp"

namespace wabp {

/// What an operator named on the command line. Without `zone` and `breaker` it is the whole area.
struct TargetSelection {
  std::optional<std::uint16_t> area;
  /// A zone's NameOrId.
  std::string zone;
  /// "SUBSTATION/" and a NameOrId: a terminal's id or name, or the name of the breaker's line or transformer.
  std::string breaker;
  /// Also accepts the form in which the status prints a target that the configuration no longer has.
  bool allows_removed_target = false;
  /// Has the substations' files, which name the terminals.
  std::filesystem::path deployment_directory;
  /// Selects OrderTarget::opposite_zone instead.
  bool selects_opposite_zone = false;
};

struct OrderTarget {
  OrderScope scope = OrderScope::area;
  /// See OperatorOrder::target.
  std::uint32_t id = 0;
  std::optional<TargetLocation> location;
  /// See OperatorOrder::zone_generation.
  std::uint32_t generation = 0;
  /// The areas that can trip it, according to the client's files.
  std::set<AreaId> areas;
  /// The zone by whose name it was selected, in those files, or nullptr. A terminal's name is that of its failure zone.
  const ZoneConfig* named_zone = nullptr;
  /// Its entry of ZoneConfig::terminal_names in those files if it was selected by that, or nullptr.
  const TerminalName* listed_name = nullptr;
  /// For the failure zone of a breaker with two directions, that of the other one.
  std::optional<ZoneId> opposite_zone;
  /// It is a failure zone whose breaker may have another direction in an area that the client's files lack.
  bool may_lack_opposite_zone = false;
};

/// Throws InputError unless the selection names exactly one target.
OrderTarget resolve_targets(const MasterClients& masters, const TargetSelection& selection);

}  // namespace wabp
