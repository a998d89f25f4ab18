#include "planning/planner/output/site_settings.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <set>

#include "common/core/errors.hpp"
#include "platform/config/toml_traits.hpp"

namespace wabp {
namespace {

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

/// Returns what `name` becomes in [equipment]. The name of removed plant stays, so that its entries serve again if it
/// returns, unless other plant has taken that name.
std::string get_new_name(const Renames& new_names, const std::string& name) {
  if (new_names.contains(name)) {
    return new_names.at(name);
  }
  const bool is_taken = std::ranges::any_of(new_names, [&](const auto& entry) { return entry.second == name; });
  return is_taken ? make_former_name(name) : name;
}

/// Replaces the names under any of `keys` in `value`, which is under the key `key`.
template <class T>
void replace_names(const Renames& names, const std::set<std::string_view>& keys, std::string_view key, T& value) {
  if constexpr (std::is_same_v<T, std::string>) {
    if (keys.contains(key)) {
      value = get_new_name(names, value);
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

/// Keeps each boolean at its index. That of a removed terminal is a spare one until the terminal returns.
void update_trip_booleans(const SubstationConfig& existing, const SubstationConfig& config, const Renames& new_names,
                          std::vector<std::string>& names) {
  const auto has_terminal = [](const SubstationConfig& substation, const std::string& name) {
    return std::ranges::count(substation.terminals, name, &TerminalConfig::name) > 0;
  };
  // The default order would move each later boolean to another breaker's subscriber.
  if (names.empty() &&
      !std::ranges::equal(existing.terminals, config.terminals, {}, &TerminalConfig::id, &TerminalConfig::id)) {
    for (const TerminalConfig& terminal : existing.terminals) {
      if (!terminal.opposite_of) {
        names.push_back(terminal.name);
      }
    }
  }
  const std::string prefix(GooseTripConfig::kSparePrefix);
  for (std::string& name : names) {
    if (!name.starts_with(prefix)) {
      const bool was_terminal = has_terminal(existing, name);
      name = get_new_name(new_names, name);
      name.insert(0, was_terminal && !has_terminal(config, name) ? prefix : "");
    } else if (const std::string device = name.substr(prefix.size()); !new_names.contains(device)) {
      const std::string new_name = get_new_name(new_names, device);
      name = has_terminal(config, new_name) ? new_name : prefix + new_name;
    }
  }
}

/// `source` has the new names.
template <class Source>
void keep_ct_polarities(const WiringChanges& wiring, const std::string& node_name, std::optional<Source>& source) {
  if (!source) {
    return;
  }
  for (InstrumentInput& input : source->inputs) {
    const auto entry = wiring.ct_directions.find(input.terminal.value_or(""));
    const CtDirection direction = entry == wiring.ct_directions.end() ? CtDirection::unchanged : entry->second;
    if (direction == CtDirection::unknown) {
      throw InputError(fmt::format(
          R"("{0}" has other connections than when its input was entered, so the polarity of its CT is unknown. )"
          R"(If a node only has a new name, pass --rename for it. Otherwise delete the input of "{0}" from )"
          "[equipment] of {1}, and enter it again after this revision",
          entry->first, node_name));
    }
    if (direction == CtDirection::reversed) {
      input.scale = -input.scale;
      input.second_scale = input.second_scale ? std::optional(-*input.second_scale) : std::nullopt;
    }
  }
}

}  // namespace

void copy_site_settings(const MasterDaemonConfig& existing, MasterDaemonConfig& config) {
  copy_host_settings(existing, config);
  config.outstation = existing.outstation;
}

void copy_site_settings(const SubstationDaemonConfig& existing, const WiringChanges& wiring,
                        SubstationDaemonConfig& config) {
  copy_host_settings(existing, config);
  config.substation.measurement = existing.substation.measurement;
  EquipmentConfig& equipment = config.equipment = existing.equipment;
  if (equipment.goose_trips) {
    update_trip_booleans(existing.substation, config.substation, wiring.terminals, equipment.goose_trips->terminals);
  }
  replace_names(wiring.terminals, {"terminal", "unmetered_feeders"}, "", equipment);
  replace_names(wiring.buses, {"bus"}, "", equipment);
  replace_names(wiring.disconnectors, {"disconnector"}, "", equipment);
  keep_ct_polarities(wiring, existing.substation.name, equipment.sampled_values);
  keep_ct_polarities(wiring, existing.substation.name, equipment.comtrade);
}

}  // namespace wabp
