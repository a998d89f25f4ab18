#include "planning/scl/wiring_conflicts.hpp"

#include <fmt/format.h>

namespace wabp {
namespace {

struct WiredSignal {
  SignalTarget target;
  /// The svID or gocbRef, and the index in its data set.
  std::pair<std::string, std::size_t> source;
  std::optional<std::uint32_t> conf_rev;
  double scale = 1;
};

void add_sampled_signals(const SampledValuesInput& input, std::vector<WiredSignal>& signals) {
  const std::string name = input.bus.value_or(input.terminal.value_or(""));
  const std::size_t index = input.first_index.value_or(input.bus ? 4 : 0);
  signals.push_back({{input.bus ? SignalKind::voltage : SignalKind::current, name},
                     {input.sv_id, index},
                     input.conf_rev,
                     input.scale});
  if (input.second_sv_id || input.second_first_index) {
    signals.push_back({{SignalKind::second_core, name},
                       {input.second_sv_id.value_or(input.sv_id), input.second_first_index.value_or(index)},
                       input.second_conf_rev || input.second_sv_id ? input.second_conf_rev : input.conf_rev,
                       input.second_scale.value_or(input.scale)});
  }
}

/// Omits the trip inputs, because one relay may trip several breakers.
std::vector<WiredSignal> list_wired_signals(const EquipmentConfig& equipment, const SubstationConfig& substation) {
  std::vector<WiredSignal> signals;
  const SampledValuesConfig streams = equipment.sampled_values.value_or(SampledValuesConfig{});
  for (const SampledValuesInput& input : streams.inputs) {
    add_sampled_signals(input, signals);
  }
  const GoosePositionConfig positions = equipment.goose_positions.value_or(GoosePositionConfig{});
  for (const GoosePositionInput& input : positions.inputs) {
    const SignalKind kind = input.disconnector ? SignalKind::disconnector : SignalKind::breaker;
    signals.push_back(
        {{kind, input.disconnector.value_or(input.terminal)}, {input.gocb_ref, input.entry_index}, input.conf_rev});
  }
  GooseTripConfig trips = equipment.goose_trips.value_or(GooseTripConfig{});
  if (equipment.goose_trips && trips.terminals.empty()) {
    for (const TerminalConfig& terminal : substation.terminals) {
      if (!terminal.opposite_of) {
        trips.terminals.push_back(terminal.name);
      }
    }
  }
  for (std::size_t index = 0; index < trips.terminals.size(); ++index) {
    if (!trips.terminals[index].starts_with(GooseTripConfig::kSparePrefix)) {
      signals.push_back({{SignalKind::trip_output, trips.terminals[index]}, {trips.gocb_ref, index}, trips.conf_rev});
    }
  }
  return signals;
}

/// An index has another meaning in another revision of its data set.
bool have_same_source(const WiredSignal& configured, const WiredSignal& imported) {
  return configured.source == imported.source && (!configured.conf_rev || configured.conf_rev == imported.conf_rev);
}

/// Returns "" if `signal` contradicts none of `configured`.
std::string describe_conflict(const std::vector<WiredSignal>& configured, const WiredSignal& signal) {
  auto former = std::ranges::find_if(configured, [&](const WiredSignal& other) {
    return other.target.name == signal.target.name && have_same_source(other, signal);
  });
  if (former == configured.end()) {
    const auto owner =
        std::ranges::find_if(configured, [&](const WiredSignal& other) { return have_same_source(other, signal); });
    if (owner != configured.end()) {
      return fmt::format(R"(its source is configured for "{}". Correct the names in the mapping)", owner->target.name);
    }
    former = std::ranges::find(configured, signal.target, &WiredSignal::target);
  }
  return former == configured.end() || former->scale == signal.scale
             ? ""
             : fmt::format("its scale would change from {} to {}. Correct its polarity", former->scale, signal.scale);
}

}  // namespace

std::vector<WiringConflict> find_wiring_conflicts(const SubstationDaemonConfig& existing,
                                                  const EquipmentConfig& imported) {
  const std::vector<SignalTarget> targets = list_signal_targets(existing.substation);
  std::vector<WiredSignal> configured = list_wired_signals(existing.equipment, existing.substation);
  std::erase_if(configured, [&](const WiredSignal& signal) { return std::ranges::count(targets, signal.target) == 0; });
  std::vector<WiringConflict> conflicts;
  for (const WiredSignal& signal : list_wired_signals(imported, existing.substation)) {
    if (std::string problem = describe_conflict(configured, signal); !problem.empty()) {
      conflicts.push_back({signal.target, std::move(problem)});
    }
  }
  return conflicts;
}

}  // namespace wabp
