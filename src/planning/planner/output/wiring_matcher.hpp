#pragma once

#include "planning/planner/revision/device_index.hpp"
#include "planning/planner/revision/element_matching.hpp"

namespace wabp {

/// The positive direction of a CT, relative to that in a substation's existing file.
enum class CtDirection : std::uint8_t { unchanged, reversed, unknown };

/// Returns the name in [equipment] of a removed device whose own name other plant has taken.
inline std::string make_former_name(const std::string& name) { return "former " + name; }

/// What became of the devices that the [equipment] of a substation's existing file can name.
struct WiringChanges {
  /// The new name of each device that remains, whether it differs or not.
  Renames terminals;
  Renames buses;
  Renames disconnectors;
  /// By the new name of the terminal.
  std::map<std::string, CtDirection> ct_directions;
  /// A disconnector with a position input was added or removed.
  bool has_other_disconnectors = false;
};

/// Follows the devices of existing node files into a plan by their permanent ids.
class WiringMatcher {
 public:
  /// `previous` is the plan that `plan` revises, or else `plan`. Both must outlive the object.
  WiringMatcher(const Plan& previous, const Plan& plan);

  /// `existing` and `config` are versions of one substation, with permanent ids.
  [[nodiscard]] WiringChanges match_wiring(const SubstationConfig& existing, const SubstationConfig& config) const;

 private:
  [[nodiscard]] Renames match_buses(const SubstationConfig& existing) const;
  [[nodiscard]] Renames match_disconnectors(const SubstationConfig& existing) const;
  [[nodiscard]] const std::string& find_planned_name(const TerminalConfig& terminal, std::size_t index) const;
  [[nodiscard]] CtDirection find_ct_direction(const TerminalIdentity& old_terminal, const PlanTerminal& terminal) const;
  [[nodiscard]] std::optional<bool> is_in_front(const PlanTerminal& terminal, BusId bus) const;

  const Plan& previous_;
  const Plan& plan_;
  DeviceIndex previous_devices_;
  DeviceIndex devices_;
  std::map<BusId, BusIndex> bus_indices_;
  /// The buses that one disconnector joins to each bus.
  std::multimap<BusIndex, BusIndex> bus_neighbors_;
  /// For each substation, the new names of the buses and the disconnectors of `previous_` that remain.
  std::map<NodeId, Renames> bus_names_;
  std::map<NodeId, Renames> disconnector_names_;
};

}  // namespace wabp
