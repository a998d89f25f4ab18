#include "planning/scl/signal_mapping.hpp"

#include <fmt/format.h>
#include <cmath>

#include "common/core/enum_names.hpp"
#include "common/core/errors.hpp"
#include "planning/grid/csv_table.hpp"
#include "planning/grid/input_file.hpp"
#include "planning/grid/name_folding.hpp"

namespace wabp {
namespace {

/// A voltage level may carry its highest voltage, such as 245 kV for 220 kV.
constexpr double kMaxVoltageDeviation = 0.15;

SignalKind read_signal_kind(const CsvRow& row) {
  const std::string text = row.get_required_text("signal");
  std::optional<SignalKind> result;
  std::vector<std::string_view> names;
  for_each_enumerator<SignalKind>([&](SignalKind kind) {
    names.push_back(get_name(kind));
    result = matches_label(text, names.back()) ? kind : result;
  });
  if (!result) {
    row.throw_error("signal", fmt::format("is unknown; expected one of {}", fmt::join(names, ", ")));
  }
  return *result;
}

SignalTarget read_target(const CsvRow& row, const std::vector<SignalTarget>& targets) {
  SignalTarget target{read_signal_kind(row), row.get_required_text("name")};
  if (std::ranges::count(targets, target) > 0) {
    return target;
  }
  // The template puts an apostrophe before a name that a spreadsheet would take for a formula.
  if (target.name.starts_with('\'') && target.name.find_first_of("=+-@") == 1) {
    target.name.erase(0, 1);
    if (std::ranges::count(targets, target) > 0) {
      return target;
    }
  }
  std::vector<std::string> names;
  std::vector<std::string> matches;
  for (const SignalTarget& candidate : targets) {
    if (candidate.kind == target.kind) {
      names.push_back('"' + candidate.name + '"');
      if (fold_name(candidate.name) == fold_name(target.name)) {
        matches.push_back(candidate.name);
      }
    }
  }
  if (matches.size() != 1) {
    row.throw_error("name", fmt::format("has no {} in this substation; expected one of [{}]", get_name(target.kind),
                                        fmt::join(names, ", ")));
  }
  return {target.kind, matches[0]};
}

/// SCL does not say in which direction a current is positive, so each CT needs a polarity.
bool read_is_reversed(const CsvRow& row, SignalKind kind) {
  const std::string text = row.get_text("polarity");
  const bool is_reversed = matches_label(text, "reversed");
  if (!is_sampled(kind) && !text.empty()) {
    row.throw_error("polarity", fmt::format("does not apply to a {}", get_name(kind)));
  }
  const bool is_required = is_sampled(kind) && kind != SignalKind::voltage;
  if ((is_required || !text.empty()) && !is_reversed && !matches_label(text, "normal")) {
    row.throw_error("polarity",
                    "must be normal or reversed. A normal current has the positive_direction of `wabp scd --template`");
  }
  return is_reversed;
}

void check_ratings(const MappedSignal& mapped, const SclModel& model, const SubstationConfig& substation) {
  const SclEquipment* equipment = mapped.signal.equipment;
  if (equipment == nullptr) {
    return;
  }
  const SignalTarget& target = mapped.target;
  const auto terminal = std::ranges::find_if(substation.terminals, [&](const TerminalConfig& candidate) {
    return target.kind == SignalKind::disconnector
               ? candidate.disconnectors &&
                     std::ranges::count(*candidate.disconnectors, target.name, &DisconnectorConfig::name) > 0
               : candidate.name == target.name;
  });
  const double base_kv = target.kind == SignalKind::voltage
                             ? std::ranges::find(substation.buses, target.name, &BusConfig::name)->base_kv
                             : get_base_kv(substation, *terminal);
  if (std::abs(equipment->voltage_kv.value_or(base_kv) - base_kv) > kMaxVoltageDeviation * base_kv) {
    throw_line_error(model.file_name, equipment->line,
                     fmt::format("{} is at {} kV; expected {} kV", equipment->path, *equipment->voltage_kv, base_kv));
  }
  if (equipment->frequency_hz.value_or(substation.frequency_hz) != substation.frequency_hz) {
    throw_line_error(model.file_name, equipment->line,
                     fmt::format("{} has a nomFreq of {} Hz; expected {} Hz", equipment->path, *equipment->frequency_hz,
                                 substation.frequency_hz));
  }
}

/// Returns whether two signals have an attribute in common, or are positions of one switch.
bool is_same_source(const MappedSignal& first, const MappedSignal& second) {
  const auto list_references = [](const MappedSignal& mapped) {
    std::vector<std::string> references(is_sampled(mapped.target.kind) ? 3 : 1);
    for (std::size_t phase = 0; phase < references.size(); ++phase) {
      references[phase] = mapped.signal.get_member(phase).get_reference();
    }
    return references;
  };
  const std::vector<std::string> references = list_references(first);
  return std::ranges::find_first_of(references, list_references(second)) != references.end() ||
         (!is_sampled(first.target.kind) && first.signal.equipment != nullptr &&
          first.signal.equipment == second.signal.equipment);
}

void check_conflict(const MappedSignal& mapped, const MappedSignal& earlier) {
  const bool are_trip_inputs =
      mapped.target.kind == SignalKind::trip_input && earlier.target.kind == SignalKind::trip_input;
  const bool is_output = mapped.target.kind == SignalKind::trip_output;
  const bool is_earlier_output = earlier.target.kind == SignalKind::trip_output;
  const SclControlBlock& block = *mapped.signal.block;
  const std::string earlier_row = fmt::format("{} in line {}", format_target(earlier.target), earlier.line);
  // One relay can trip several breakers, and one breaker can have several relays.
  if (mapped.target == earlier.target && !are_trip_inputs) {
    throw InputError("it repeats " + earlier_row);
  }
  if (is_same_source(mapped, earlier) && (!are_trip_inputs || mapped.target == earlier.target)) {
    throw InputError("it is also the source of " + earlier_row);
  }
  if (is_output && is_earlier_output && &block != earlier.signal.block) {
    throw InputError(fmt::format("it is in {}, but {} is in {}; expected one control block for all trips",
                                 block.get_reference(), earlier_row, earlier.signal.block->get_reference()));
  }
  if (is_output != is_earlier_output && block.ied_name == earlier.signal.block->ied_name) {
    throw InputError(fmt::format(R"(IED "{}" also publishes {}; expected the trip outputs in an IED of their own)",
                                 block.ied_name, earlier_row));
  }
}

}  // namespace

std::string format_target(const SignalTarget& target) {
  return fmt::format(R"({} "{}")", get_name(target.kind), target.name);
}

std::vector<SignalTarget> list_signal_targets(const SubstationConfig& substation) {
  std::vector<SignalTarget> targets(substation.buses.size());
  std::ranges::transform(substation.buses, targets.begin(), [](const BusConfig& bus) {
    return SignalTarget{SignalKind::voltage, bus.name};
  });
  for (const TerminalConfig& terminal : substation.terminals) {
    for (const SignalKind kind : {SignalKind::current, SignalKind::second_core, SignalKind::breaker,
                                  SignalKind::trip_input, SignalKind::trip_output}) {
      if (!terminal.opposite_of) {
        targets.push_back({kind, terminal.name});
      }
    }
    for (const DisconnectorConfig& disconnector : terminal.disconnectors.value_or(std::vector<DisconnectorConfig>{})) {
      if (const SignalTarget target{SignalKind::disconnector, disconnector.name};
          std::ranges::count(targets, target) == 0) {
        targets.push_back(target);
      }
    }
  }
  return targets;
}

const MappedSignal* SignalMapping::find_signal(const SignalTarget& target) const {
  const auto mapped = std::ranges::find(signals, target, &MappedSignal::target);
  return mapped == signals.end() ? nullptr : &*mapped;
}

SignalMapping parse_signal_mapping(std::string_view text, const std::string& file_name, const SclModel& model,
                                   const SubstationConfig& substation) {
  constexpr std::size_t kMaxRowCount = 5000;
  const CsvTable table(text, file_name, "signal");
  if (!table.find_column("source")) {
    throw_line_error(file_name, 1, R"(the column "source" is missing)");
  }
  if (table.get_rows().size() > kMaxRowCount) {
    throw_line_error(file_name, table.get_rows()[kMaxRowCount].line,
                     fmt::format("the table exceeds the limit of {} rows", kMaxRowCount));
  }
  const SignalLookup lookup(model);
  const std::vector<SignalTarget> targets = list_signal_targets(substation);
  SignalMapping mapping{.file_name = file_name};
  for (const CsvRow& row : table.get_rows()) {
    MappedSignal mapped{.line = row.line};
    std::string error_prefix;
    try {
      const std::string source = row.get_text("source");
      if (source.empty()) {
        continue;
      }
      mapped.target = read_target(row, targets);
      mapped.is_reversed = read_is_reversed(row, mapped.target.kind);
      error_prefix = fmt::format(R"({}:{}: {} from "{}": )", file_name, row.line, format_target(mapped.target), source);
      mapped.signal = lookup.find_signal(mapped.target.kind, source, row.get_text("control_block"));
      check_ratings(mapped, model, substation);
      for (const MappedSignal& earlier : mapping.signals) {
        check_conflict(mapped, earlier);
      }
      mapping.signals.push_back(mapped);
    } catch (const InputError& error) {
      mapping.errors.push_back(error_prefix + error.what());
      mapping.failed_targets.push_back(mapped.target);
    }
  }
  return mapping;
}

}  // namespace wabp
