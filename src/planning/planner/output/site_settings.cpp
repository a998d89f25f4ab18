#include "planning/planner/output/site_settings.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "platform/config/toml_traits.hpp"

namespace wabp {
namespace {

using NewNames = std::map<std::string, std::string>;

template <class Config>
void copy_host_settings(const Config& existing, Config& config) {
  RuntimeConfig runtime = existing.runtime;
  runtime.listen_address = std::move(config.runtime.listen_address);
  runtime.listen_address_b = std::move(config.runtime.listen_address_b);
  runtime.peers = std::move(config.runtime.peers);
  runtime.key_file = std::move(config.runtime.key_file);
  config.runtime = std::move(runtime);
  config.admin = existing.admin;
}

template <class Item>
NewNames find_new_names(const std::vector<Item>& old_items, const std::vector<Item>& items) {
  NewNames names;
  for (const Item& old_item : old_items) {
    if (const auto item = std::ranges::find(items, old_item.id, &Item::id); item != items.end()) {
      names[old_item.name] = item->name;
    }
  }
  return names;
}

/// A disconnector is known by its index at a terminal that keeps its id.
NewNames find_new_disconnector_names(const SubstationConfig& existing, const SubstationConfig& config) {
  NewNames names;
  for (const TerminalConfig& old_terminal : existing.terminals) {
    const auto terminal = std::ranges::find(config.terminals, old_terminal.id, &TerminalConfig::id);
    if (terminal != config.terminals.end() && terminal->disconnectors && old_terminal.disconnectors &&
        terminal->disconnectors->size() == old_terminal.disconnectors->size()) {
      for (std::size_t index = 0; index < terminal->disconnectors->size(); ++index) {
        names[(*old_terminal.disconnectors)[index].name] = (*terminal->disconnectors)[index].name;
      }
    }
  }
  return names;
}

/// Replaces the names under any of `keys` in `value`, which is under the key `key`.
template <class T>
void replace_names(const NewNames& names, const std::set<std::string_view>& keys, std::string_view key, T& value) {
  if constexpr (std::is_same_v<T, std::string>) {
    if (keys.contains(key) && names.contains(value)) {
      value = names.at(value);
    }
  } else if constexpr (TomlOptional<T>) {
    if (value) {
      replace_names(names, keys, key, *value);
    }
  } else if constexpr (TomlArray<T>) {
    for (auto& item : value) {
      replace_names(names, keys, key, item);
    }
  } else if constexpr (TomlStruct<T>) {
    for_each_toml_member(value,
                         [&](const std::string& name, auto& member) { replace_names(names, keys, name, member); });
  }
}

/// Makes the boolean of each removed terminal a spare one until it returns, so that no other boolean moves.
void update_spare_booleans(const SubstationConfig& existing, const SubstationConfig& config, const NewNames& new_names,
                           std::vector<std::string>& names) {
  const auto is_added = [&](const std::string& name) {
    const auto terminal = std::ranges::find(config.terminals, name, &TerminalConfig::name);
    return terminal != config.terminals.end() &&
           std::ranges::count(existing.terminals, terminal->id, &TerminalConfig::id) == 0;
  };
  constexpr std::string_view kPrefix = GooseTripConfig::kSparePrefix;
  for (std::string& name : names) {
    if (name.starts_with(kPrefix) && is_added(name.substr(kPrefix.size()))) {
      name.erase(0, kPrefix.size());
    } else if (std::ranges::count(existing.terminals, name, &TerminalConfig::name) > 0 && !new_names.contains(name) &&
               !is_added(name)) {
      name.insert(0, kPrefix);
    }
  }
}

}  // namespace

void copy_site_settings(const MasterDaemonConfig& existing, MasterDaemonConfig& config) {
  copy_host_settings(existing, config);
  config.outstation = existing.outstation;
}

void copy_site_settings(const SubstationDaemonConfig& existing, SubstationDaemonConfig& config) {
  copy_host_settings(existing, config);
  config.substation.measurement = existing.substation.measurement;
  config.equipment = existing.equipment;
  const std::vector<TerminalConfig>& old_terminals = existing.substation.terminals;
  // The default order would move each later boolean to another breaker's subscriber.
  if (auto& trips = config.equipment.goose_trips;
      trips && trips->terminals.empty() &&
      !std::ranges::equal(old_terminals, config.substation.terminals, {}, &TerminalConfig::id, &TerminalConfig::id)) {
    for (const TerminalConfig& terminal : old_terminals) {
      if (!terminal.opposite_of) {
        trips->terminals.push_back(terminal.name);
      }
    }
  }
  const NewNames names = find_new_names(old_terminals, config.substation.terminals);
  if (config.equipment.goose_trips) {
    update_spare_booleans(existing.substation, config.substation, names, config.equipment.goose_trips->terminals);
  }
  replace_names(names, {"terminal", "terminals", "unmetered_feeders"}, "", config.equipment);
  replace_names(find_new_names(existing.substation.buses, config.substation.buses), {"bus"}, "", config.equipment);
  replace_names(find_new_disconnector_names(existing.substation, config.substation), {"disconnector"}, "",
                config.equipment);
}

}  // namespace wabp
