#include "area_replay.hpp"

#include <fmt/core.h>

#include <tuple>
#include <utility>

#include "common/core/errors.hpp"
#include "protection/rule/differential.hpp"
#include "protection/rule/faulted_phases.hpp"

namespace wabp {

AreaReplay::AreaReplay(const MasterConfig& master, const std::vector<RecordedStation>& stations, Tick first_tick,
                       std::chrono::milliseconds round_trip)
    : master_(master),
      stations_(stations),
      record_start_(stations.front().get_record_start()),
      now_(first_tick),
      engine_(std::make_unique<DecisionEngine>(master, first_tick, static_cast<DecisionListener&>(*this),
                                               static_cast<ConflictBounds&>(*this))),
      commands_(master.area.timing, round_trip) {
  monitors_.reserve(stations.size());
  for (const RecordedStation& station : stations) {
    monitors_.emplace_back(station.get_config());
    commands_.add_substation(station.get_config());
  }
}

void AreaReplay::run_until(Tick end_tick) {
  for (; now_ < end_tick; now_ += 1ms) {
    for (std::size_t index = 0; index < stations_.size(); ++index) {
      const RecordedStation& station = stations_[index];
      records_.clear();
      const Measurement& measurement = station.get_measurement(now_);
      const auto records = monitors_[index].process_measurement(measurement, station.is_clock_good(now_));
      commands_.add_tick(station.get_config().id, measurement, records, monitors_[index]);
      for (const TerminalRecord& record : records) {
        records_.push_back({record});
      }
      engine_->on_records(station.get_config().id, now_, records_, now_);
    }
    engine_->on_timer(now_);
    commands_.process_commands(now_, *engine_);
    if (!master_.area.starts_in_shadow_mode) {
      start_failure_timers();
    }
    if (traced_zone_ != nullptr && now_ >= record_start_) {
      print_trace();
    }
  }
}

nlohmann::json AreaReplay::run_branch(Tick end_tick) {
  auto state = std::tuple(now_, monitors_, std::make_unique<DecisionEngine>(*engine_), commands_, refusals_);
  run_until(end_tick);
  nlohmann::json events = get_events();
  std::tie(now_, monitors_, engine_, commands_, refusals_) = std::move(state);
  return events;
}

nlohmann::json AreaReplay::get_events() const {
  nlohmann::json events = refusals_;
  for (const ReplayedCommand& command : commands_.get_commands()) {
    nlohmann::json signals_ms;
    for (const RecordedStation& station : stations_) {
      const SubstationConfig& config = station.get_config();
      for (const TerminalConfig& terminal : config.terminals) {
        if (std::ranges::count(command.zone->breakers, terminal.id, &ZoneTerminal::terminal) == 0) {
          continue;
        }
        nlohmann::json& signal_ms = signals_ms[terminal.name];
        if (command.signal_ticks.contains(config.id)) {
          signal_ms = (command.signal_ticks.at(config.id) - record_start_).count();
        } else if (command.deadline >= now_) {
          // The end of a run must not hide a healthy trip.
          signal_ms = (command.deadline - record_start_).count();
        }
      }
    }
    events.push_back({{"type", "trip"},
                      {"zone", command.zone->name},
                      {"time_ms", (command.evidence.tick - record_start_).count()},
                      {"signals_ms", signals_ms}});
  }
  return events;
}

void AreaReplay::start_trace(const std::string& zone_name) {
  const auto zone = std::ranges::find(master_.zones, zone_name, &ZoneConfig::name);
  if (zone == master_.zones.end() && !zone_name.empty()) {
    throw InputError(fmt::format(R"(traced_zone = "{}": the plan has no such zone)", zone_name));
  }
  traced_zone_ = zone_name.empty() ? nullptr : &*zone;
}

void AreaReplay::on_decision(const ZoneConfig& zone, const Window& window, const Evidence& evidence,
                             Timestamp /*evidence_at*/) {
  commands_.add_decision(zone, window, evidence);
}

void AreaReplay::start_failure_timers() {
  for (const ReplayedCommand& command : commands_.get_commands()) {
    for (const ZoneTerminal& breaker : command.zone->breakers) {
      const auto signal = command.signal_ticks.find(breaker.substation);
      if (signal == command.signal_ticks.end() || signal->second != now_) {
        continue;
      }
      const auto station = std::ranges::find(
          stations_, breaker.substation, [](const RecordedStation& candidate) { return candidate.get_config().id; });
      monitors_.at(station - stations_.begin())
          .on_trip(breaker.terminal, command.window, now_, find_faulted_phases(*command.zone, command.evidence));
    }
  }
}

void AreaReplay::on_refusal(const Refusal& refusal) {
  refusals_.push_back({{"type", "refusal"},
                       {"zone", std::ranges::find(master_.zones, refusal.window.zone, &ZoneConfig::id)->name},
                       {"time_ms", (refusal.window.start - record_start_).count()},
                       {"reason", get_name(refusal.reason)}});
}

/// Prints each terminal's direction, flags, overcurrent bits and core bits (with * if the cores disagree), its present
/// and earlier samples, then each element's operate, restraint and threshold.
void AreaReplay::print_trace() const {
  std::vector<const TerminalRecord*> records;
  std::string line = std::to_string((now_ - record_start_).count());
  for (const ZoneTerminal& member : traced_zone_->terminals) {
    const TerminalRecord* record = records.emplace_back(engine_->find_record(member.terminal, now_));
    const CoreEvidence cores = record->cores.value_or(CoreEvidence{});
    line += fmt::format(" {}/{:02x}/{:02x}/{:02x}/{:02x}{}", get_name(record->direction), record->flags,
                        record->currents.overcurrent_phases, cores.bits, cores.distorted_phases,
                        cores.other_currents ? "*" : "");
    if (const auto& samples = record->samples) {
      const auto format_values = [&](const auto& mantissas) {
        const double scale_pu = static_cast<double>(samples->get_scale()) / kCurrentUnitsPerPu;
        return fmt::format("{:.1f},{:.1f},{:.1f}", scale_pu * mantissas[0], scale_pu * mantissas[1],
                           scale_pu * mantissas[2]);
      };
      line += fmt::format("({};{})", format_values(samples->latest[0]), format_values(samples->earlier));
    }
  }
  for (const DifferentialValues& values : compute_differential(traced_zone_->settings, records)) {
    line += fmt::format(" | {} {} {}", values.operate_milli_pu, values.restraint_milli_pu, values.threshold_milli_pu);
  }
  fmt::print(stderr, "{}\n", line);
}

}  // namespace wabp
