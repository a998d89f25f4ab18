#pragma once

#include <map>

#include "platform/config/daemon_config.hpp"

namespace wabp {

/// Looks up an area's zones and node names. A log may refer to some that the configuration no longer has.
class AreaCatalog {
 public:
  /// `config` must outlive the catalog.
  explicit AreaCatalog(const MasterDaemonConfig& config);

  const MasterConfig& get_master() const { return config_.master; }
  const AreaConfig& get_area() const { return config_.master.area; }
  const std::optional<std::string>& get_plan_id() const { return config_.runtime.plan_id; }
  /// Returns nullptr for an unknown zone.
  const ZoneConfig* find_zone(ZoneId zone) const;
  bool has_terminal(TerminalId terminal) const { return terminal_substations_.contains(terminal); }
  std::optional<NodeId> find_substation(TerminalId terminal) const {
    return has_terminal(terminal) ? std::optional(terminal_substations_.at(terminal)) : std::nullopt;
  }
  std::string get_node_name(NodeId node) const;
  /// Returns "<substation>/<terminal id>".
  std::string get_terminal_name(TerminalId terminal) const;

  template <class Nodes>
  std::vector<std::string> get_node_names(const Nodes& nodes) const {
    std::vector<std::string> names;
    names.reserve(nodes.size());
    for (const NodeId node : nodes) {
      names.push_back(get_node_name(node));
    }
    return names;
  }

 private:
  const MasterDaemonConfig& config_;
  std::map<NodeId, std::string> node_names_;
  std::map<ZoneId, const ZoneConfig*> zones_;
  std::map<TerminalId, NodeId> terminal_substations_;
  std::map<TerminalId, std::string> terminal_names_;
};

}  // namespace wabp
