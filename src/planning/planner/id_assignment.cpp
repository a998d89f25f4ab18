#include "planning/planner/id_assignment.hpp"

#include <fmt/format.h>
#include <sodium.h>
#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <boost/crc.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <map>
#include <set>

#include "planning/grid/node_groups.hpp"
#include "planning/grid/unique_names.hpp"
#include "planning/planner/described_json.hpp"

namespace wabp {
namespace {

std::string make_file_safe_name(const std::string& name) {
  constexpr std::size_t kMaxByteCount = 80;
  std::string safe_name = boost::locale::conv::utf_to_utf<char>(name.substr(0, kMaxByteCount));
  const auto is_unsafe = [](unsigned char byte) { return byte < 0x80 && std::isalnum(byte) == 0 && byte != '-'; };
  std::ranges::replace_if(safe_name, is_unsafe, '_');
  boost::trim_if(safe_name, [](char character) { return character == '_' || character == '-'; });
  return safe_name.empty() ? "substation" : safe_name;
}

std::string get_master_name(AreaId area, std::size_t master_index) {
  return fmt::format("area{}-{}", to_underlying(area), master_index == 0 ? "primary" : "standby");
}

/// Returns a ZoneConfig::plant_tag for a bus or branch that has no id yet.
std::uint32_t compute_plant_tag(const auto& identity) {
  constexpr std::uint32_t kMaxPlanInteger = 1'000'000'000;
  const std::string text = encode_json(identity).dump(-1, ' ', false, OrderedJson::error_handler_t::replace);
  boost::crc_32_type checksum;
  checksum.process_bytes(text.data(), text.size());
  return checksum.checksum() % kMaxPlanInteger + 1;
}

/// Issues the ids above all that are in use.
template <class Id>
class IdAllocator {
 public:
  explicit IdAllocator(std::string_view noun) : noun_(noun) {}

  void reserve_id(Id id) {
    if (!used_ids_.insert(id).second) {
      throw IdError(fmt::format("the {} id {} is assigned twice", noun_, to_underlying(id)));
    }
  }

  Id issue_id() {
    const std::uint64_t next = used_ids_.empty() ? 0 : std::uint64_t{to_underlying(*used_ids_.rbegin())} + 1;
    if (next >= std::numeric_limits<std::underlying_type_t<Id>>::max()) {
      throw IdError(fmt::format("the plan has used all {} {} ids", next, noun_));
    }
    return *used_ids_.insert(used_ids_.end(), static_cast<Id>(next));
  }

 private:
  std::string_view noun_;
  std::set<Id> used_ids_;
};

struct IdAllocators {
  explicit IdAllocators(const IdRegistry& registry) {
    for (const SubstationIdentity& substation : registry.substations) {
      nodes.reserve_id(substation.id);
      if (substation.dead_station_zone) {
        zones.reserve_id(*substation.dead_station_zone);
      }
    }
    for (const AreaIdentity& area : registry.areas) {
      areas.reserve_id(area.id);
      nodes.reserve_id(area.masters[0]);
      nodes.reserve_id(area.masters[1]);
    }
    for (const BusIdentity& bus : registry.buses) {
      buses.reserve_id(bus.id);
      zones.reserve_id(bus.zone);
    }
    for (const BranchIdentity& branch : registry.branches) {
      zones.reserve_id(branch.zone);
    }
    for (const TerminalIdentity& terminal : registry.terminals) {
      terminals.reserve_id(terminal.id);
      zones.reserve_id(terminal.breaker_failure_zone);
    }
  }

  IdAllocator<NodeId> nodes{"node"};
  IdAllocator<AreaId> areas{"area"};
  IdAllocator<BusId> buses{"bus"};
  IdAllocator<TerminalId> terminals{"terminal"};
  IdAllocator<ZoneId> zones{"zone"};
};

/// Finds the identities of one kind by a key.
template <class Identity, class Key>
class IdentityIndex {
 public:
  IdentityIndex(std::vector<Identity>& identities, Key (*get_key)(const Identity&))
      : identities_(identities), get_key_(get_key) {
    for (std::size_t index = 0; index < identities.size(); ++index) {
      indices_[get_key(identities[index])] = index;
    }
  }

  /// Returns the index of the identity with the key of `identity`. If there is none, or if another element has claimed
  /// it, appends `identity` after `issue_ids` has completed it.
  std::size_t claim_identity(Identity identity, const auto& issue_ids) {
    if (const auto entry = indices_.extract(get_key_(identity))) {
      return entry.mapped();
    }
    issue_ids(identity);
    identities_.push_back(std::move(identity));
    return identities_.size() - 1;
  }

 private:
  std::vector<Identity>& identities_;
  Key (*get_key_)(const Identity&);
  std::map<Key, std::size_t> indices_;
};

/// Issues ids in the order of the plan's indices, so that a new plan's permanent ids equal them.
class IdAssignment {
 public:
  explicit IdAssignment(Plan& plan) : plan_(plan), registry_(plan.registry), ids_(plan.permanent_ids = {}) {}

  void assign_nodes(const std::vector<std::optional<AreaId>>& area_ids) {
    IdentityIndex index(
        registry_.substations, +[](const SubstationIdentity& identity) { return identity.name; });
    std::vector<std::size_t> identities;
    for (const GridSubstation& substation : plan_.grid.substations) {
      identities.push_back(index.claim_identity(
          {substation.name}, [&](SubstationIdentity& identity) { identity.id = allocators_.nodes.issue_id(); }));
      ids_.nodes.push_back(registry_.substations[identities.back()].id);
    }
    for (const std::optional<AreaId>& id : area_ids) {
      add_area(id);
    }
    name_substations(identities);
  }

  void assign_zones() {
    const std::vector<std::size_t> buses = assign_buses();
    assign_branches();
    for (const std::size_t index : buses) {
      ZoneId& zone = registry_.buses[index].zone;
      zone = index < known_bus_count_ ? zone : allocators_.zones.issue_id();
      ids_.zones.push_back(zone);
      ids_.plant_tags.push_back(registry_.buses[index].plant_tag);
    }
    ids_.breakers = assign_switches(SwitchKind::breaker, registry_.breakers);
    ids_.disconnectors = assign_switches(SwitchKind::disconnector, registry_.disconnectors);
    assign_terminals();
  }

 private:
  /// The plan_id identifies the plant of a new plan.
  void set_plant_tag(auto& identity) const {
    if (known_bus_count_ > 0) {
      identity.plant_tag = compute_plant_tag(identity);
    }
  }

  void add_area(std::optional<AreaId> id) {
    if (!id) {
      id = allocators_.areas.issue_id();
      registry_.areas.push_back({*id, {allocators_.nodes.issue_id(), allocators_.nodes.issue_id()}});
    }
    const auto area = std::ranges::find(registry_.areas, *id, &AreaIdentity::id);
    if (area == registry_.areas.end() || std::ranges::count(ids_.areas, *id) > 0) {
      throw IdError(
          fmt::format("area id {} is listed twice or was never assigned; a new area has no id", to_underlying(*id)));
    }
    ids_.areas.push_back(*id);
    for (const std::size_t master_index : {0, 1}) {
      plan_.nodes[ids_.nodes.size()].name = get_master_name(*id, master_index);
      ids_.nodes.push_back(area->masters[master_index]);
    }
  }

  void name_substations(const std::vector<std::size_t>& identities) {
    UniqueNames names;
    for (const AreaIdentity& area : registry_.areas) {
      names.issue_name(get_master_name(area.id, 0));
      names.issue_name(get_master_name(area.id, 1));
    }
    for (SubstationIdentity& identity : registry_.substations) {
      identity.node_name = identity.node_name.empty() ? "" : names.issue_name(identity.node_name);
    }
    for (SubstationIndex substation = 0; substation < identities.size(); ++substation) {
      SubstationIdentity& identity = registry_.substations[identities[substation]];
      if (identity.node_name.empty()) {
        identity.node_name = names.issue_name(make_file_safe_name(identity.name));
      }
      plan_.nodes[substation].name = identity.node_name;
    }
  }

  /// Returns each bus's index in the registry. A new bus has no zone yet.
  std::vector<std::size_t> assign_buses() {
    IdentityIndex index(
        registry_.buses, +[](const BusIdentity& bus) { return std::pair(bus.name, bus.substation); });
    std::vector<std::size_t> identities;
    for (const Bus& bus : plan_.grid.buses) {
      identities.push_back(index.claim_identity({bus.name, ids_.nodes[bus.substation]}, [&](BusIdentity& identity) {
        set_plant_tag(identity);
        identity.id = allocators_.buses.issue_id();
      }));
      ids_.buses.push_back(registry_.buses[identities.back()].id);
    }
    return identities;
  }

  void assign_branches() {
    std::vector<BranchIdentity> branches;
    for (const Branch& branch : plan_.grid.branches) {
      BranchIdentity& identity = branches.emplace_back(BranchIdentity{branch.name, branch.kind});
      for (const BusIndex bus : branch.buses) {
        identity.buses.push_back(ids_.buses[bus]);
      }
      std::ranges::sort(identity.buses);
    }
    for (BranchIdentity& known : registry_.branches) {
      if (std::exchange(known.is_declared, false)) {
        check_renamed_branch(known, *std::ranges::find(branches, known.name, &BranchIdentity::name));
      }
    }
    IdentityIndex index(
        registry_.branches,
        +[](const BranchIdentity& branch) { return std::tuple(branch.name, branch.kind, branch.buses); });
    for (const BranchIdentity& branch : branches) {
      const std::size_t position = index.claim_identity(branch, [&](BranchIdentity& identity) {
        set_plant_tag(identity);
        identity.zone = allocators_.zones.issue_id();
      });
      ids_.zones.push_back(registry_.branches[position].zone);
      ids_.plant_tags.push_back(registry_.branches[position].plant_tag);
    }
  }

  /// Masters with old and new files must agree on the breakers of a branch's zone, whose records carry no digest. So a
  /// branch with other buses gets new ids. In the same substations it is still the same plant, which its name tells.
  void check_renamed_branch(const BranchIdentity& known, const BranchIdentity& current) const {
    const auto list_substations = [&](const BranchIdentity& branch) {
      std::multiset<NodeId> substations;
      for (const BusIdentity& bus : registry_.buses) {
        if (std::ranges::binary_search(branch.buses, bus.id)) {
          substations.insert(bus.substation);
        }
      }
      return substations;
    };
    const auto is_same_plant = [&] {
      return list_substations(known) == list_substations(current) &&
             std::ranges::count(registry_.branches, known.name, &BranchIdentity::name) == 1;
    };
    if (known.kind != current.kind || (known.buses != current.buses && !is_same_plant())) {
      throw IdError(fmt::format(
          R"(--rename: "{}" {} than the element it replaces, so it is a new element and needs new ids. Rename it )"
          "in a revision of its own, or omit this --rename after lifting the old element's blocks and deleting its "
          "override. If the substation or bus of an "
          "end only has a new name, pass --rename for that too",
          known.name, known.kind != current.kind ? "is of another kind" : "has other ends"));
    }
  }

  /// Returns the index in `registered` of each switch of `kind`.
  std::map<SwitchIndex, std::uint32_t> assign_switches(SwitchKind kind,
                                                       std::optional<std::vector<SwitchIdentity>>& registered) {
    std::vector<SwitchIdentity> identities = registered.value_or(std::vector<SwitchIdentity>());
    IdentityIndex index(
        identities, +[](const SwitchIdentity& device) { return std::pair(device.name, device.substation); });
    std::map<SwitchIndex, std::uint32_t> indices;
    for (SwitchIndex switch_index = 0; switch_index < plan_.grid.switches.size(); ++switch_index) {
      if (const Switch& device = plan_.grid.switches[switch_index]; device.kind == kind) {
        indices[switch_index] = index.claim_identity(
            {device.name, ids_.nodes[plan_.grid.buses[device.buses[0]].substation]}, [](SwitchIdentity& /*device*/) {});
      }
    }
    if (!identities.empty()) {
      registered = std::move(identities);
    }
    return indices;
  }

  std::optional<SwitchgearIdentity> identify_switchgear(const PlanTerminal& terminal, const NodeGroups& groups) const {
    SwitchgearIdentity identity{.is_opposite = terminal.config.opposite_of.has_value()};
    std::span<const BusIndex> sides(&terminal.node, 1);
    if (terminal.switch_index) {
      identity.breaker = ids_.breakers.at(*terminal.switch_index);
      sides = plan_.grid.switches[*terminal.switch_index].buses;
    } else if (!is_junction(plan_, terminal.node)) {
      return std::nullopt;
    }
    for (const BusIndex bus : sides) {
      identity.zones.push_back(ids_.get_id(plan_.bus_zones[bus]));
      if (const NodeGroup& group = groups.get_group(bus); group.branch_end) {
        std::ranges::transform(group.breakers, std::back_inserter(identity.junction_breakers),
                               [&](SwitchIndex breaker) { return ids_.breakers.at(breaker); });
        std::ranges::transform(group.feeder_buses, std::back_inserter(identity.junction_feeders),
                               [&](BusIndex feeder) { return ids_.buses[feeder]; });
      }
    }
    std::ranges::sort(identity.zones);
    std::ranges::sort(identity.junction_breakers);
    std::ranges::sort(identity.junction_feeders);
    return identity;
  }

  void assign_terminals() {
    const NodeGroups groups(plan_.grid);
    IdentityIndex index(
        registry_.terminals, +[](const TerminalIdentity& terminal) {
          return std::tuple(terminal.bus, terminal.element, terminal.switchgear);
        });
    for (const PlanTerminal& terminal : plan_.terminals) {
      const ZoneConfig& element = get_front_zone(plan_, terminal);
      // Several feeders may share a main bus, and a breaker stays the same when it gains an isolator.
      const BusId bus = terminal.switch_index ? terminal.config.bus : BusId{terminal.node};
      const std::size_t position = index.claim_identity({.bus = ids_.get_id(bus),
                                                         .element = ids_.get_id(element.id),
                                                         .switchgear = identify_switchgear(terminal, groups)},
                                                        [&](TerminalIdentity& identity) {
                                                          identity.id = allocators_.terminals.issue_id();
                                                          identity.breaker_failure_zone = allocators_.zones.issue_id();
                                                        });
      ids_.terminals.push_back(registry_.terminals[position].id);
      ids_.zones.push_back(registry_.terminals[position].breaker_failure_zone);
      ids_.plant_tags.push_back(ids_.plant_tags[to_underlying(element.id)]);
    }
  }

  Plan& plan_;
  IdRegistry& registry_;
  PermanentIds& ids_;
  IdAllocators allocators_{registry_};
  std::size_t known_bus_count_ = registry_.buses.size();
};

}  // namespace

void assign_permanent_ids(Plan& plan, const std::vector<std::optional<AreaId>>& area_ids) {
  IdAssignment assignment(plan);
  assignment.assign_nodes(area_ids);
  assignment.assign_zones();
  assign_dead_station_ids(plan);
}

void assign_dead_station_ids(Plan& plan) {
  PermanentIds& ids = plan.permanent_ids;
  ids.zones.resize(plan.zones.size());
  ids.plant_tags.resize(plan.zones.size());
  if (!plan.dead_station_delay) {
    return;
  }
  IdAllocators allocators(plan.registry);
  for (const ZoneConfig& zone : plan.zones) {
    if (zone.dead_station) {
      const NodeId station = ids.get_id(zone.dead_station->substation);
      std::optional<ZoneId>& id =
          std::ranges::find(plan.registry.substations, station, &SubstationIdentity::id)->dead_station_zone;
      id = ids.zones[to_underlying(zone.id)] = id ? *id : allocators.zones.issue_id();
    }
  }
}

void reset_permanent_ids(Plan& plan) {
  plan.registry = {};
  assign_permanent_ids(plan, std::vector<std::optional<AreaId>>(plan.areas.size()));
}

std::string compute_plan_id(const Plan& plan) {
  OrderedJson content = encode_json(plan.registry);
  // No node file has these ids, and release 0.7.0 assigned none.
  content.erase("disconnectors");
  for (const ZoneConfig& zone : plan.zones) {
    content["zone_areas"].push_back(zone.area);
  }
  const std::string text = content.dump(-1, ' ', false, OrderedJson::error_handler_t::replace);
  std::array<unsigned char, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const unsigned char*>(text.data()), text.size(),
                     nullptr, 0);
  return fmt::format("{:02x}", fmt::join(std::span(hash).first(8), ""));
}

}  // namespace wabp
