#pragma once

#include <map>

#include "planning/planner/plan.hpp"

namespace wabp {

/// A terminal's id stands for one CT with one meaning, so it is renewed when the plant around it changes. This finds
/// the terminal that the same CT and breaker have now.
class DeviceIndex {
 public:
  /// `plan` must outlive the object.
  explicit DeviceIndex(const Plan& plan);

  /// Returns the registry's entry for the permanent id `terminal`, or nullptr.
  [[nodiscard]] const TerminalIdentity* find_identity(TerminalId terminal) const;

  /// Returns the plan's terminal with the permanent id `terminal`, or nullptr.
  [[nodiscard]] const PlanTerminal* find_terminal(TerminalId terminal) const;

  /// Maps each of `former_ids`, the permanent ids of an earlier revision's terminals, to the plan's terminal of the
  /// same device. Omits those whose device is gone.
  [[nodiscard]] std::map<TerminalId, const PlanTerminal*> match_terminals(const std::set<TerminalId>& former_ids) const;

  /// Returns the registry's entries for the device of the plan's terminal with the permanent id `terminal`.
  [[nodiscard]] const std::vector<const TerminalIdentity*>& get_device_identities(TerminalId terminal) const;

 private:
  /// A listed breaker, and whether the terminal is its opposite one; or a bus, with the name of the branch that ends
  /// there or "" for its feeder.
  using DeviceKey = std::tuple<std::optional<std::uint32_t>, bool, BusId, std::string_view>;

  [[nodiscard]] DeviceKey make_device_key(const TerminalIdentity& identity) const;

  std::map<ZoneId, std::string_view> branch_names_;
  std::map<TerminalId, const TerminalIdentity*> identities_;
  std::map<TerminalId, const PlanTerminal*> terminals_;
  std::map<DeviceKey, TerminalId> device_terminals_;
  std::map<DeviceKey, std::vector<const TerminalIdentity*>> device_identities_;
};

/// Returns the permanent ids of the present and former zones whose branch, bus or breaker `plan` has, under any id.
std::set<ZoneId> list_zones_with_remaining_plant(const Plan& plan);

}  // namespace wabp
