#include "planning/planner/revision/rename_check.hpp"

#include <fmt/format.h>

#include "common/core/errors.hpp"
#include "planning/planner/described_json.hpp"

namespace wabp {
namespace {

/// An element's data, and the elements that it is connected to.
struct ElementSignature {
  std::string name;
  /// Permanent, and unique in the plan.
  std::string id;
  /// Both have the data. One has the neighbors' names, and the other their ids.
  std::set<std::string> by_names;
  std::set<std::string> by_ids;

  void add_neighbor(const ElementSignature& neighbor) {
    by_names.insert(neighbor.name);
    by_ids.insert(neighbor.id);
  }
};

using ElementSignatures = std::vector<ElementSignature>;

struct GridSignatures {
  ElementSignatures substations;
  ElementSignatures buses;
  ElementSignatures branches;
  ElementSignatures switches;
};

GridSignatures make_signatures(const Plan& plan) {
  const PermanentIds& ids = plan.permanent_ids;
  GridSignatures signatures;
  const auto add_element = [](ElementSignatures& elements, const std::string& name, std::string_view noun,
                              std::uint32_t id, const auto& data) {
    const std::string text = encode_json(data).dump(-1, ' ', false, OrderedJson::error_handler_t::replace);
    elements.push_back({name, fmt::format("{} {}", noun, id), {text}, {text}});
  };
  const auto connect_elements = [](ElementSignature& first, ElementSignature& second) {
    first.add_neighbor(second);
    second.add_neighbor(first);
  };
  for (const GridSubstation& substation : plan.grid.substations) {
    add_element(signatures.substations, substation.name, "node",
                to_underlying(ids.nodes[signatures.substations.size()]), substation.position);
  }
  for (const Bus& bus : plan.grid.buses) {
    add_element(signatures.buses, bus.name, "bus", to_underlying(ids.buses[signatures.buses.size()]), bus.base_kv);
    connect_elements(signatures.buses.back(), signatures.substations[bus.substation]);
  }
  for (const Branch& branch : plan.grid.branches) {
    Branch data = branch;
    data.name.clear();
    data.buses.clear();
    data.has_restored_name.reset();
    add_element(signatures.branches, branch.name, "zone", to_underlying(ids.zones[signatures.branches.size()]), data);
    for (const BusIndex bus : branch.buses) {
      connect_elements(signatures.branches.back(), signatures.buses[bus]);
    }
  }
  for (const Switch& device : plan.grid.switches) {
    const auto& switch_ids = device.kind == SwitchKind::breaker ? ids.breakers : ids.disconnectors;
    add_element(signatures.switches, device.name, get_name(device.kind), switch_ids.at(signatures.switches.size()),
                device.kind);
    for (const BusIndex bus : device.buses) {
      connect_elements(signatures.switches.back(), signatures.buses[bus]);
    }
  }
  return signatures;
}

/// A rename can take effect twice only if both its names exist before and after it.
void check_repeated_renames(const ElementSignatures& old_elements, const ElementSignatures& elements,
                            const Renames& renames, const IdRegistry& old_registry) {
  const NameIndices old_indices = index_names(old_elements);
  const NameIndices indices = index_names(elements);
  const auto has_both = [&](const std::string& name) { return old_indices.contains(name) && indices.contains(name); };
  for (const auto& [old_name, new_name] : renames) {
    if (old_name == new_name || !has_both(old_name) || !has_both(new_name)) {
      continue;
    }
    const ElementSignature& old_element = old_elements[old_indices.at(old_name)];
    const bool fits_rename = old_element.by_ids == elements[indices.at(new_name)].by_ids;
    const bool fits_old_name = old_element.by_names == elements[indices.at(old_name)].by_names;
    const bool is_repeated =
        old_registry.last_renames && std::ranges::count(*old_registry.last_renames, std::array{old_name, new_name}) > 0;
    if (fits_rename == fits_old_name ? is_repeated : fits_old_name) {
      throw InputError(fmt::format(
          R"(--rename "{0}" "{1}" seems to be in the plan already: {2}. Omit it if so. Otherwise rename "{0}" to an )"
          R"(unused name in one revision, and that to "{1}" in the next)",
          old_name, new_name,
          is_repeated ? "the last revision with renames had it too"
                      : fmt::format(R"("{}" has the same connections and data as there)", old_name)));
    }
  }
}

void check_undeclared_renames(const ElementSignatures& old_elements, const ElementSignatures& elements,
                              const Renames& renames) {
  std::map<std::string_view, const ElementSignature*> elements_by_id;
  for (const ElementSignature& element : elements) {
    elements_by_id[element.id] = &element;
  }
  // The elements that are gone or have other connections or data, by their former ones.
  std::map<std::set<std::string>, const ElementSignature*> changed_elements;
  std::vector<const ElementSignature*> candidates;
  for (const ElementSignature& old_element : old_elements) {
    const auto entry = elements_by_id.find(old_element.id);
    const bool is_gone = entry == elements_by_id.end();
    if (is_gone || entry->second->by_ids != old_element.by_ids) {
      changed_elements[old_element.by_ids] = &old_element;
      if (!is_gone && !renames.contains(old_element.name)) {
        candidates.push_back(entry->second);
      }
    }
  }
  for (const ElementSignature* element : candidates) {
    if (const auto other = changed_elements.find(element->by_ids); other != changed_elements.end()) {
      throw InputError(
          fmt::format(R"("{1}" now has the connections that "{0}" had. If it is that element with a new name, pass )"
                      R"(--rename "{0}" "{1}"; if it is the same "{1}" as before, pass --rename "{1}" "{1}")",
                      other->second->name, element->name));
    }
  }
}

}  // namespace

void check_renames(const Plan& previous, const Plan& plan, const Renames& renames) {
  const GridSignatures old_signatures = make_signatures(previous);
  const GridSignatures signatures = make_signatures(plan);
  for (const auto table :
       {&GridSignatures::substations, &GridSignatures::buses, &GridSignatures::branches, &GridSignatures::switches}) {
    check_repeated_renames(old_signatures.*table, signatures.*table, renames, previous.registry);
  }
  // A branch with other connections gets new ids, and its data may be corrected to those of a parallel circuit.
  for (const auto table : {&GridSignatures::buses, &GridSignatures::switches}) {
    check_undeclared_renames(old_signatures.*table, signatures.*table, renames);
  }
}

}  // namespace wabp
