#include "planning/scl/equipment_import.hpp"

#include <fmt/format.h>
#include <limits>

#include "common/core/errors.hpp"
#include "planning/scl/mapping_notes.hpp"
#include "planning/scl/wiring_conflicts.hpp"
#include "platform/adapters/equipment.hpp"

namespace wabp {
namespace {

/// Returns the factor from the units of 9-2LE, mA and 10 mV, to those of `mapped`, with the sign of its polarity.
double get_scale(const MappedSignal& mapped) {
  const double unit = mapped.target.kind == SignalKind::voltage ? 1e-2 : 1e-3;
  return (mapped.is_reversed ? -1 : 1) * mapped.signal.get_member().scale_factor.value_or(unit) / unit;
}

GoosePositionInput make_position_input(const MappedSignal& mapped) {
  const bool is_disconnector = mapped.target.kind == SignalKind::disconnector;
  return {.terminal = is_disconnector ? "" : mapped.target.name,
          .gocb_ref = mapped.signal.block->get_gocb_ref(),
          .conf_rev = mapped.signal.block->conf_rev,
          .entry_index = mapped.signal.member_index,
          .quality_index = find_quality_index(mapped.signal),
          .disconnector = is_disconnector ? std::optional(mapped.target.name) : std::nullopt};
}

class EquipmentImporter {
 public:
  EquipmentImporter(const SclModel& model, const SignalMapping& mapping, const SubstationDaemonConfig& config,
                    const EquipmentImportOptions& options)
      : model_(model), mapping_(mapping), config_(config), options_(options), errors_(mapping.errors) {}

  EquipmentConfig make_equipment() {
    EquipmentConfig equipment{.sampled_values = make_sampled_values(),
                              .goose_trips = make_goose_trips(),
                              .goose_positions = make_goose_positions(),
                              .unmetered_feeders = config_.equipment.unmetered_feeders};
    std::erase_if(equipment.unmetered_feeders, [&](const std::string& name) {
      return mapping_.find_signal({SignalKind::current, name}) != nullptr;
    });
    check_required_signals(equipment);
    assign_interfaces(equipment);
    if (!options_.replaces_scales) {
      for (const auto& [target, problem] : find_wiring_conflicts(config_, equipment)) {
        if (const MappedSignal* mapped = mapping_.find_signal(target)) {
          add_error(*mapped, problem + ", or pass --replace-scales if the configuration is wrong");
        }
      }
    }
    if (!errors_.empty()) {
      throw InputError(fmt::format("{} cannot be imported:\n{}", model_.file_name, fmt::join(errors_, "\n")));
    }
    return equipment;
  }

 private:
  void add_error(const MappedSignal& mapped, std::string_view problem) {
    errors_.push_back(
        fmt::format("{}:{}: {}: {}", mapping_.file_name, mapped.line, format_target(mapped.target), problem));
  }

  void check_required_signals(const EquipmentConfig& equipment) {
    const auto has_row = [&](const SignalTarget& target) {
      return mapping_.find_signal(target) != nullptr || std::ranges::count(mapping_.failed_targets, target) > 0;
    };
    const std::vector<SignalTarget> targets = list_signal_targets(config_.substation);
    const bool has_trip_row = std::ranges::any_of(
        targets, [&](const SignalTarget& target) { return target.kind == SignalKind::trip_output && has_row(target); });
    for (const SignalTarget& target : targets) {
      const bool is_metered = std::ranges::count(equipment.unmetered_feeders, target.name) == 0 ||
                              has_row({SignalKind::second_core, target.name});
      const bool is_required = target.kind == SignalKind::voltage ||
                               (target.kind == SignalKind::current && is_metered) ||
                               (target.kind == SignalKind::trip_output && has_trip_row);
      if (is_required && !has_row(target)) {
        errors_.push_back(fmt::format("{}: {} has no row with a source", mapping_.file_name, format_target(target)));
      }
    }
    if (!has_trip_row && !equipment.goose_trips) {
      errors_.push_back(mapping_.file_name +
                        ": no trip_output has a source, and the configuration has no [equipment.goose_trips]");
    }
  }

  void assign_interfaces(EquipmentConfig& equipment) {
    std::string& interface = equipment.sampled_values->interface;
    interface = options_.interface.empty() ? interface : options_.interface;
    if (interface.empty()) {
      errors_.emplace_back("the configuration names no interface of the process bus; pass --interface");
    }
    const auto assign_goose_interface = [&](auto& table) {
      if (table && (!options_.goose_interface.empty() || table->interface.empty())) {
        table->interface = options_.goose_interface.empty() ? interface : options_.goose_interface;
      }
    };
    assign_goose_interface(equipment.goose_trips);
    assign_goose_interface(equipment.goose_positions);
  }

  SampledValuesConfig make_sampled_values() {
    SampledValuesConfig streams = config_.equipment.sampled_values.value_or(SampledValuesConfig{});
    if (config_.equipment.comtrade) {
      streams.phase_rotation = config_.equipment.comtrade->phase_rotation;
    }
    streams.inputs.clear();
    const MappedSignal* first = nullptr;
    for (const MappedSignal& mapped : mapping_.signals) {
      if (!is_sampled(mapped.target.kind)) {
        continue;
      }
      first = first == nullptr ? &mapped : first;
      check_channel(mapped, *first);
      if (mapped.target.kind != SignalKind::second_core) {
        streams.inputs.push_back(make_sampled_input(mapped));
      }
    }
    if (first != nullptr && errors_.empty()) {
      streams.sample_rate = static_cast<std::uint16_t>(get_sample_rate(*first));
    }
    return streams;
  }

  double get_sample_rate(const MappedSignal& mapped) const {
    const SclControlBlock& block = *mapped.signal.block;
    return block.smp_rate * (block.is_rate_per_period ? config_.substation.frequency_hz : 1);
  }

  /// `first` is the first sampled signal of the mapping.
  void check_channel(const MappedSignal& mapped, const MappedSignal& first) {
    const SclControlBlock& block = *mapped.signal.block;
    const std::size_t first_index = mapped.signal.member_index / 2;
    const double rate = get_sample_rate(mapped);
    const std::string rate_text =
        fmt::format("{}:{}: {} has {} samples a second", model_.file_name, block.line, block.get_reference(), rate);
    if (rate < 1000 || rate > std::numeric_limits<std::uint16_t>::max()) {
      add_error(mapped, rate_text + "; expected 1000 to 65535. Check its smpRate and smpMod");
    } else if (rate != get_sample_rate(first)) {
      add_error(mapped, fmt::format("{}; expected the {} of line {}", rate_text, get_sample_rate(first), first.line));
    }
    if (first_index > std::numeric_limits<std::uint8_t>::max()) {
      add_error(mapped, fmt::format("it is value {} of {}; expected at most 255", first_index, block.data_set));
    }
  }

  SampledValuesInput make_sampled_input(const MappedSignal& mapped) const {
    SampledValuesInput input{{.scale = get_scale(mapped)},
                             mapped.signal.block->id,
                             mapped.signal.block->conf_rev,
                             static_cast<std::uint8_t>(mapped.signal.member_index / 2)};
    (mapped.target.kind == SignalKind::voltage ? input.bus : input.terminal) = mapped.target.name;
    const MappedSignal* second = mapping_.find_signal({SignalKind::second_core, mapped.target.name});
    if (input.terminal && second != nullptr) {
      input.second_scale = get_scale(*second);
      input.second_sv_id = second->signal.block->id;
      input.second_conf_rev = second->signal.block->conf_rev;
      input.second_first_index = static_cast<std::uint8_t>(second->signal.member_index / 2);
    }
    return input;
  }

  std::optional<GoosePositionConfig> make_goose_positions() const {
    GoosePositionConfig positions{config_.equipment.goose_positions.value_or(GoosePositionConfig{}).interface};
    std::vector<GoosePositionInput> trip_inputs;
    for (const MappedSignal& mapped : mapping_.signals) {
      if (!is_sampled(mapped.target.kind) && mapped.target.kind != SignalKind::trip_output) {
        (mapped.target.kind == SignalKind::trip_input ? trip_inputs : positions.inputs)
            .push_back(make_position_input(mapped));
      }
    }
    if (!trip_inputs.empty()) {
      positions.trip_inputs = std::move(trip_inputs);
    }
    return positions.inputs.empty() && !positions.trip_inputs ? std::nullopt : std::optional(positions);
  }

  std::optional<GooseTripConfig> make_goose_trips() {
    const auto is_output = [](const MappedSignal& mapped) { return mapped.target.kind == SignalKind::trip_output; };
    const auto first = std::ranges::find_if(mapping_.signals, is_output);
    if (first == mapping_.signals.end()) {
      return config_.equipment.goose_trips;
    }
    const SclControlBlock& block = *first->signal.block;
    const auto other_member = std::ranges::find_if(
        block.members, [](const SclMember& member) { return member.is_nested || member.basic_type != "BOOLEAN"; });
    if (other_member != block.members.end()) {
      add_error(*first,
                fmt::format("{}:{}: the data set {} has {}; expected only FCDAs whose daName is a BOOLEAN",
                            model_.file_name, other_member->line, block.data_set, other_member->get_reference()));
    }
    if (!block.address.appid) {
      add_error(*first, fmt::format("{}:{}: {} has no APPID", model_.file_name, block.line, block.get_reference()));
    }
    GooseTripConfig trips = config_.equipment.goose_trips.value_or(GooseTripConfig{});
    trips.destination = block.address.mac_address;
    trips.appid = block.address.appid.value_or(0);
    trips.vlan_id = block.address.vlan_id;
    trips.vlan_priority = block.address.vlan_priority.value_or(trips.vlan_priority);
    trips.gocb_ref = block.get_gocb_ref();
    trips.dat_set = block.ld_name + "/LLN0$" + block.data_set;
    trips.go_id = block.id;
    trips.conf_rev = block.conf_rev;
    trips.min_interval = block.address.min_time.value_or(trips.min_interval);
    trips.max_interval = block.address.max_time.value_or(trips.max_interval);
    trips.terminals.clear();
    for (const SclMember& member : block.members) {
      trips.terminals.push_back(std::string(GooseTripConfig::kSparePrefix) + member.get_reference());
    }
    for (const MappedSignal& mapped : mapping_.signals) {
      if (is_output(mapped)) {
        trips.terminals[mapped.signal.member_index] = mapped.target.name;
      }
    }
    return trips;
  }

  const SclModel& model_;
  const SignalMapping& mapping_;
  const SubstationDaemonConfig& config_;
  const EquipmentImportOptions& options_;
  std::vector<std::string> errors_;
};

}  // namespace

EquipmentImport import_equipment(const SclModel& model, const SignalMapping& mapping,
                                 const SubstationDaemonConfig& config, const EquipmentImportOptions& options) {
  SubstationDaemonConfig imported = config;
  imported.equipment = EquipmentImporter(model, mapping, config, options).make_equipment();
  try {
    validate_equipment(imported);
  } catch (const InputError& error) {
    throw InputError(
        fmt::format("{} cannot be imported with {}: {}", model.file_name, mapping.file_name, error.what()));
  }
  return {imported.equipment, list_mapping_notes(model, mapping, config)};
}

}  // namespace wabp
