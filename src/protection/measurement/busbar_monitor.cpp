#include "protection/measurement/busbar_monitor.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <bit>
#include <utility>

#include "common/core/errors.hpp"
#include "common/core/phasor_math.hpp"
#include "common/core/terminal_ratings.hpp"
#include "protection/measurement/bus_sample.hpp"
#include "protection/measurement/busbar_parts.hpp"
#include "protection/measurement/record_encoding.hpp"

namespace wabp {
namespace {

/// A fault unbalances the zone sooner than this, so the older reference precedes it.
constexpr Duration kBusbarReferenceInterval = 8ms;
/// A reference is kept through an external fault and the failure of its breaker.
constexpr Duration kMaxBusbarReferenceAge = 500ms;
/// Merging units that are apart by a part of a tick can point to another busbar for one tick.
constexpr int kSelectionTickCount = 2;
/// The fault of a second busbar gets a window once that of the first has left the phasors.
constexpr int kReselectionTickCount = 10;
/// Outlasts the settling of the phasors after any event.
constexpr int kSwitchingSampleCount = 4;
/// Of the sum of the bays' changes over the sum of their magnitudes. Loads and sources differ in angle.
constexpr double kMinInfeedRatio = 0.75;
/// The errors of two class 3P VTs.
constexpr double kBusbarVoltageTolerancePu = 0.1;
/// The voltages across a coupler that reads open must differ for this long after its current has settled. It outlasts
/// the phasors' transient after a closure, and the decay of the current's phasor after an interruption.
constexpr Duration kEndFaultConfirmationTime = kFilterSettlingTime + 5ms;

CtLinearity assess_linearity(const TerminalRecord& record) {
  const unsigned phases = record.get_nonlinear_phases();
  return {phases, record.cores && !record.cores->other_currents ? phases & record.cores->distorted_phases : phases};
}

OmittedBreakers omit_unselected(std::span<const std::size_t> listed_bays, const BusbarSelection& selection) {
  OmittedBreakers omitted;
  for (std::size_t index = 0; index < listed_bays.size(); ++index) {
    omitted.mask |= selection.bays[listed_bays[index]] ? 0U : 1U << index;
  }
  return omitted;
}

/// Sets the current of `bay` to what the other bays leave for it while no busbar is faulted.
void balance_bay(const BusbarLayout& layout, std::size_t bay, BayCurrents& currents) {
  for (std::size_t other = 0; other < layout.bays.size(); ++other) {
    if (other != bay && !layout.bays[other].coupled_busbar) {
      std::ranges::transform(currents[bay], currents[other], currents[bay].begin(), subtract_phasors);
    }
  }
}

}  // namespace

BusbarMonitor::BusbarMonitor(const SubstationConfig& config, std::size_t main_index) : bus_indices_{main_index} {
  for (std::size_t index = 0; index < config.buses.size(); ++index) {
    if (config.buses[index].main_busbar == config.buses[main_index].id) {
      bus_indices_.push_back(index);
    }
  }
  layout_.busbar_count = bus_indices_.size();
  for (std::size_t index = 0; index < config.terminals.size(); ++index) {
    if (std::ranges::count(bus_indices_, config.terminals[index].bus,
                           [&](std::size_t bus) { return config.buses[bus].id; }) > 0) {
      add_bay(config, index);
    }
  }
  add_zones(config);
}

void BusbarMonitor::add_bay(const SubstationConfig& config, std::size_t terminal_index) {
  const TerminalConfig& terminal = config.terminals[terminal_index];
  const auto find_busbar = [&](BusId id) -> std::size_t {
    const auto busbar = std::ranges::find(bus_indices_, id, [&](std::size_t bus) { return config.buses[bus].id; });
    if (busbar == bus_indices_.end() || bus_indices_.size() > kMaxBusbars || bays_.size() == kMaxBusbarBays) {
      throw InputError(fmt::format(
          R"(terminal "{}": expected busbar {} among at most {} busbars of its bus, with at most {} terminals)",
          terminal.name, to_underlying(id), kMaxBusbars, kMaxBusbarBays));
    }
    return busbar - bus_indices_.begin();
  };
  Bay bay{terminal_index, terminal.get_breaker()};
  bay.spare_records.fill({.terminal = terminal.id});
  BusbarBay layout;
  for (std::size_t index = 0; terminal.disconnectors && index < terminal.disconnectors->size(); ++index) {
    if (const std::optional<BusId> busbar = (*terminal.disconnectors)[index].busbar) {
      layout.selectable_busbars.set(find_busbar(*busbar));
      bay.selector_masks[find_busbar(*busbar)] = 1U << index;
    }
  }
  const std::size_t front_busbar = find_busbar(terminal.busbar.value_or(terminal.bus));
  if (const std::size_t own_busbar = find_busbar(terminal.bus); own_busbar != 0) {
    bay.fixed_busbars.set(own_busbar);
    layout.coupled_busbar = front_busbar;
  } else if (layout.selectable_busbars.none()) {
    bay.fixed_busbars.set(front_busbar);
  }
  // The noise of all CTs together stays under that of the largest times the root of their number.
  layout_.tolerance_pu =
      std::hypot(layout_.tolerance_pu, derive_thresholds_pu(terminal, get_base_kv(config, terminal)).pickup);
  layout_.bays.push_back(layout);
  bays_.push_back(bay);
}

void BusbarMonitor::add_zones(const SubstationConfig& config) {
  const auto find_bay = [&](TerminalId breaker) -> std::size_t {
    return std::ranges::find(bays_, breaker, &Bay::breaker) - bays_.begin();
  };
  for (const ZoneConfig& zone : config.zones) {
    if (!zone.busbar_breakers) {
      continue;
    }
    const std::size_t index = find_terminal_index(config, zone.terminals.front().terminal);
    if (index == config.terminals.size() || find_bay(config.terminals[index].get_breaker()) == bays_.size()) {
      continue;
    }
    std::vector<std::size_t> listed_bays;
    std::ranges::transform(*zone.busbar_breakers, std::back_inserter(listed_bays), find_bay);
    if (std::ranges::count(listed_bays, bays_.size()) > 0) {
      throw InputError(fmt::format(R"(zone "{}": each of busbar_breakers must be on its busbars)", zone.name));
    }
    zone_ids_.push_back(zone.id);
    if (zone.kind == ZoneKind::bus) {
      bus_zone_id_ = zone.id;
      listed_bays_ = std::move(listed_bays);
    } else {
      failure_zones_.push_back({index, find_bay(config.terminals[index].get_breaker()), std::move(listed_bays)});
    }
  }
}

void BusbarMonitor::read_selectors(Tick tick, std::size_t bay_index, TerminalMeasurement& reading) {
  Bay& bay = bays_[bay_index];
  BusbarSet busbars = bay.fixed_busbars;
  bool is_unknown = false;
  for (std::size_t busbar = 0; busbar < layout_.busbar_count; ++busbar) {
    busbars[busbar] = busbars[busbar] || (bay.selector_masks[busbar] & ~reading.open_disconnectors) != 0;
    is_unknown |= (bay.selector_masks[busbar] & reading.unknown_disconnectors) != 0;
    reading.open_disconnectors &= ~bay.selector_masks[busbar];
  }
  unknown_bays_[bay_index] = is_unknown;
  if (!is_unknown && std::exchange(bay.known_busbars, busbars) != busbars) {
    suspect_bays_.reset(bay_index);
  }
  if (std::exchange(read_connections_[bay_index], busbars) != busbars) {
    connections_[bay_index] = busbars;
    position_change_tick_ = tick;
    mismatch_sample_count_ = 0;
  }
}

void BusbarMonitor::select_voltages(Measurement& measurement, std::span<const TerminalRecord> records) {
  for (std::size_t index = 0; index < bays_.size(); ++index) {
    Bay& bay = bays_[index];
    if (bay.terminal_index >= measurement.terminals.size()) {
      continue;
    }
    TerminalMeasurement& reading = measurement.terminals[bay.terminal_index];
    read_selectors(measurement.tick, index, reading);
    if (layout_.bays[index].coupled_busbar) {
      continue;
    }
    if (connections_[index].any() && !connections_[index][bay.voltage_busbar]) {
      bay.spare_records[bay.voltage_busbar] = records[bay.terminal_index];
      bay.voltage_busbar = std::countr_zero(connections_[index].to_ulong());
    }
    reading.voltage_bus_index = bus_indices_[bay.voltage_busbar];
    reading.shares_voltage_unit &= bay.voltage_busbar == 0;
  }
}

void BusbarMonitor::swap_foreign_records(std::size_t busbar, std::span<TerminalRecord> records) {
  for (std::size_t index = 0; index < bays_.size(); ++index) {
    if (Bay& bay = bays_[index]; !layout_.bays[index].coupled_busbar && bay.voltage_busbar != busbar) {
      std::swap(records[bay.terminal_index], bay.spare_records[busbar]);
    }
  }
}

void BusbarMonitor::store_readings(std::size_t bay_index, std::array<const CoreMeasurement*, 2> cores) {
  for (std::size_t core = 0; core < cores.size(); ++core) {
    const auto [a, b, c] = cores[core]->increment;
    currents_[bay_index][core] = cores[core]->is_valid ? cores[core]->current : ThreePhase{};
    increments_[bay_index][core] = cores[core]->is_valid ? ThreePhase{a, b, c} : ThreePhase{};
  }
}

void BusbarMonitor::read_currents(const Measurement& measurement, std::span<const TerminalRecord> records) {
  are_cts_linear_ = true;
  has_unknown_current_ = false;
  std::optional<std::size_t> unmeasured_bay;
  for (std::size_t index = 0; index < bays_.size(); ++index) {
    const TerminalRecord& record = records[bays_[index].terminal_index];
    linearities_[index] = assess_linearity(record);
    are_cts_linear_ &= record.get_nonlinear_phases() == 0;
    open_bays_[index] = record.direction == Direction::open;
    if (bays_[index].terminal_index < measurement.terminals.size()) {
      const TerminalMeasurement& first = measurement.terminals[bays_[index].terminal_index];
      const CoreMeasurement& second = first.second_core && first.second_core->is_valid ? *first.second_core : first;
      if (layout_.bays[index].coupled_busbar && first.is_breaker_closed && !(first.second_core && second.is_valid)) {
        last_unverified_coupler_tick_ = measurement.tick;
        has_unknown_current_ |= !second.is_valid;
      } else if (first.is_breaker_closed && !second.is_valid) {
        has_unknown_current_ |= std::exchange(unmeasured_bay, index).has_value();
      }
      store_readings(index, {first.is_valid ? &static_cast<const CoreMeasurement&>(first) : &second, &second});
    }
  }
  // The bus zone then trips nothing, but a breaker failure still needs the positions confirmed.
  if (unmeasured_bay) {
    balance_bay(layout_, *unmeasured_bay, currents_);
    balance_bay(layout_, *unmeasured_bay, increments_);
  }
}

void BusbarMonitor::update_couplers(Tick tick, std::span<const TerminalRecord> records) {
  for (std::size_t index = 0; index < bays_.size(); ++index) {
    if (Bay& bay = bays_[index]; layout_.bays[index].coupled_busbar) {
      const bool is_idle = !has_bay_current(layout_, currents_, index);
      bay.last_idle_tick = is_idle ? tick : bay.last_idle_tick;
      const TerminalRecord& record = records[bay.terminal_index];
      if (!record.is_unmeasured()) {
        open_couplers_[index] =
            !record.has_flag(TerminalFlag::breaker_closed) && (open_bays_[index] || open_couplers_[index]);
      }
      // Equal voltages restart the confirmation time, but not the settling time.
      if ((separate_busbars_[*layout_.bays[index].coupled_busbar] & read_connections_[index]).none()) {
        bay.last_idle_tick = std::max(bay.last_idle_tick, tick - kFilterSettlingTime - 1ms);
      }
      settled_couplers_[index] = tick > bay.last_idle_tick + kFilterSettlingTime +
                                            (open_couplers_[index] ? kEndFaultConfirmationTime : Duration{});
    }
  }
}

void BusbarMonitor::compare_voltages(const Measurement& measurement) {
  for (std::size_t first = 0; first < layout_.busbar_count; ++first) {
    for (std::size_t second = 0; second < layout_.busbar_count; ++second) {
      const auto [lower, higher] = std::minmax(bus_indices_[first], bus_indices_[second]);
      separate_busbars_[first][second] =
          higher < measurement.buses.size() && measurement.buses[lower].is_valid &&
          measurement.buses[higher].is_valid &&
          get_max_magnitude(subtract_phasors(measurement.buses[lower].voltage, measurement.buses[higher].voltage)) >
              kBusbarVoltageTolerancePu;
    }
  }
}

bool BusbarMonitor::has_unverified_coupler(const References& references) const {
  return last_unverified_coupler_tick_ >= references.tick - kBusbarReferenceInterval;
}

BusbarEvidence BusbarMonitor::make_evidence(const References& references, bool is_settled) const {
  return {.connections = read_connections_,
          .reference = references.older,
          .currents = currents_,
          .linearities = linearities_,
          .is_settled = is_settled,
          .has_unreported_switching = unreported_switching_start_ != Tick::max(),
          .open_bays = open_bays_,
          .separate_busbars = separate_busbars_,
          .unknown_bays = unknown_bays_,
          .open_couplers = open_couplers_,
          .settled_couplers = settled_couplers_,
          .has_unverified_coupler = has_unverified_coupler(references)};
}

/// Returns the record of a bay whose BusMonitor has found a fault, or else a mismatch.
const TerminalRecord* BusbarMonitor::find_leading_record(std::span<const TerminalRecord> records) const {
  for (const TerminalFlag flag : {TerminalFlag::bus_faulted, TerminalFlag::bus_unbalanced}) {
    for (const Bay& bay : bays_) {
      if (records[bay.terminal_index].has_flag(flag)) {
        return &records[bay.terminal_index];
      }
    }
  }
  return nullptr;
}

bool BusbarMonitor::References::add_sample(Tick sample_tick, const BayCurrents& currents) {
  if (sample_tick < tick + kBusbarReferenceInterval) {
    return false;
  }
  older = std::exchange(newer, currents);
  tick = sample_tick;
  return true;
}

/// A bay's transfer unbalances the busbars while both of its selectors are closed. If the bay's load is within the
/// errors of the sums, that is the only sign, so it holds until its own inputs change or the currents prove them.
void BusbarMonitor::detect_unreported_switching(Tick tick) {
  const bool was_mismatch = mismatch_sample_count_ == kSwitchingSampleCount;
  if (was_mismatch && !are_cts_linear_) {
    return;
  }
  const bool is_mismatch = are_cts_linear_ && tick > position_change_tick_ + kFilterSettlingTime &&
                           !(are_busbars_balanced(layout_, read_connections_, currents_) &&
                             are_busbars_balanced(layout_, read_connections_, currents_, &quiet_references_.older));
  mismatch_sample_count_ = is_mismatch ? std::min(mismatch_sample_count_ + 1, kSwitchingSampleCount) : 0;
  const BaySet candidates = was_mismatch && !is_mismatch ? BaySet().set() : suspect_bays_;
  if (candidates.any()) {
    suspect_bays_ = candidates & find_unproven_bays(layout_, read_connections_, currents_) & ~open_bays_;
  }
  const bool is_suspected = mismatch_sample_count_ == kSwitchingSampleCount || suspect_bays_.any();
  unreported_switching_start_ = is_suspected ? std::min(unreported_switching_start_, tick) : Tick::max();
}

bool BusbarMonitor::lacks_positions(ZoneId zone) const {
  bool may_have_unknown_tie = false;
  for (std::size_t index = 0; unknown_bays_.any() && index < bays_.size(); ++index) {
    may_have_unknown_tie |= unknown_bays_[index] && read_connections_[index].count() > 1;
  }
  const bool lacks_currents =
      has_unknown_current_ || (zone == bus_zone_id_ && has_unverified_coupler(recent_references_));
  return (may_have_unknown_tie || has_too_few_positions(unknown_bays_) || lacks_currents) &&
         std::ranges::count(zone_ids_, zone) > 0;
}

void BusbarMonitor::append_suspect_bays(std::vector<TerminalId>& breakers) const {
  for (std::size_t index = 0; index < bays_.size(); ++index) {
    if (suspect_bays_[index]) {
      breakers.push_back(bays_[index].breaker);
    }
  }
}

void BusbarMonitor::restore_suspect_bays(std::span<const TerminalId> breakers) {
  for (std::size_t index = 0; index < bays_.size(); ++index) {
    if (std::ranges::count(breakers, bays_[index].breaker) > 0) {
      suspect_bays_.set(index);
      // The alarm continues without a new delay.
      unreported_switching_start_ = Tick{};
    }
  }
}

void BusbarMonitor::update_reference(Tick tick, bool is_picked_up) {
  if (recent_references_.add_sample(tick, currents_)) {
    detect_unreported_switching(tick);
  }
  // The phasors take a cycle to follow the currents of new positions.
  const bool is_outdated =
      quiet_references_.tick < position_change_tick_ + kFilterSettlingTime + 2 * kBusbarReferenceInterval ||
      tick >= quiet_references_.tick + kMaxBusbarReferenceAge;
  if ((is_picked_up && !is_outdated) || !quiet_references_.add_sample(tick, currents_)) {
    return;
  }
  if (are_busbars_balanced(layout_, read_connections_, currents_)) {
    mismatch_start_ = Tick::max();
    connections_ = read_connections_;
  } else {
    mismatch_start_ = std::min(mismatch_start_, tick);
    connections_ = has_unverified_coupler(quiet_references_)
                       ? read_connections_
                       : correct_connections(layout_, read_connections_, currents_).value_or(read_connections_);
  }
}

/// The saturation of a CT by a through current unbalances the zone by only a part of that current at first.
bool BusbarMonitor::is_fed_by_all_bays() const {
  ThreePhase sum{};
  double magnitude_sum_pu = 0;
  for (std::size_t index = 0; index < bays_.size(); ++index) {
    if (!layout_.bays[index].coupled_busbar) {
      const ThreePhase change = subtract_phasors(currents_[index][0], recent_references_.older[index][0]);
      sum = add_phasors(sum, change);
      magnitude_sum_pu += get_max_magnitude(change);
    }
  }
  return get_max_magnitude(sum) > kMinInfeedRatio * magnitude_sum_pu;
}

/// Returns whether `fault_` is the present one.
bool BusbarMonitor::update_fault(Tick tick, const TerminalRecord& leading) {
  BusbarEvidence evidence = make_evidence(
      recent_references_, tick > recent_references_.tick + kBusbarReferenceInterval + kFilterSettlingTime);
  evidence.is_reference_outdated = tie_onsets_.get_last_tick() > recent_references_.tick - kBusbarReferenceInterval;
  std::optional<BusbarSelection> selection = select_faulted_busbars(layout_, evidence);
  // Saturation can unbalance the healthy part before the zone's differential operates.
  if (selection) {
    candidate_expiry_ = is_fed_by_all_bays() ? tick + kFilterSettlingTime : tick;
  } else if (!fault_ || fault_->last_tick + 1ms < tick) {
    const bool is_held = !are_cts_linear_ && candidate_tick_count_ >= kSelectionTickCount && tick < candidate_expiry_;
    selection = is_held ? candidate_ : std::nullopt;
  }
  candidate_tick_count_ = std::exchange(candidate_, selection) == selection ? candidate_tick_count_ + 1 : 1;
  if (!leading.has_flag(TerminalFlag::bus_faulted)) {
    return false;
  }
  const Tick onset = tick - std::chrono::milliseconds{leading.bus_age_ms};
  if (fault_ && fault_->onset != onset && fault_->last_tick + 1ms < tick) {
    fault_.reset();
  }
  if (selection && (fault_ ? (selection->busbars & fault_->selection.busbars).none() &&
                                 selection != fault_->selection && candidate_tick_count_ >= kReselectionTickCount
                           : candidate_tick_count_ >= kSelectionTickCount)) {
    fault_ = {*selection, onset, fault_ ? tick : onset};
    connections_ = selection->connections;
  }
  if (fault_) {
    fault_->onset = onset;
    fault_->last_tick = tick;
  }
  return fault_.has_value();
}

void BusbarMonitor::update_failure(Tick tick, FailureZone& zone, TerminalRecord& record) const {
  if (!record.has_flag(TerminalFlag::breaker_failed)) {
    zone.omitted = record.monitor_state.has_failure_timer ? zone.omitted : std::nullopt;
    return;
  }
  if (!zone.omitted) {
    const std::optional<BusbarSelection> selection =
        fault_ && fault_->last_tick == tick
            ? get_adjacent_busbars(layout_, fault_->selection.connections, zone.bay)
            : select_adjacent_busbars(layout_, make_evidence(quiet_references_, true), zone.bay);
    zone.omitted = selection ? std::optional(omit_unselected(zone.listed_bays, *selection)) : std::nullopt;
  }
  record.omitted_breakers = zone.omitted.value_or(OmittedBreakers{});
  if (!zone.omitted) {
    record.set_flag(TerminalFlag::bad_quality);
  }
}

void BusbarMonitor::update_records(const Measurement& measurement, std::span<TerminalRecord> records) {
  const Tick tick = measurement.tick;
  read_currents(measurement, records);
  compare_voltages(measurement);
  update_couplers(tick, records);
  const bool is_picked_up =
      std::ranges::any_of(bays_, [&](const Bay& bay) { return records[bay.terminal_index].is_picked_up(); });
  tie_onsets_.add_increments(tick, layout_, connections_, increments_, !is_picked_up);
  const TerminalRecord* leading = find_leading_record(records);
  const bool is_faulted = leading != nullptr && update_fault(tick, *leading);
  if (leading == nullptr) {
    candidate_.reset();
    update_reference(tick, is_picked_up);
  }
  const std::uint16_t age_ms = is_faulted           ? encode_age(tick, fault_->window_start)
                               : leading != nullptr ? leading->bus_age_ms
                                                    : 0;
  const bool has_second_fault = is_faulted && has_unselected_mismatch(layout_, fault_->selection, currents_);
  for (std::size_t index = 0; index < bays_.size(); ++index) {
    TerminalRecord& record = records[bays_[index].terminal_index];
    record.omitted_breakers = {};
    if (leading != nullptr && !layout_.bays[index].coupled_busbar && !record.is_unmeasured()) {
      record.set_flag(TerminalFlag::bus_unbalanced);
      record.set_flag(TerminalFlag::bus_faulted, is_faulted);
      record.bus_age_ms = age_ms;
      record.has_bus_mismatch = is_faulted ? has_second_fault : record.has_bus_mismatch;
      record.omitted_breakers = is_faulted ? omit_unselected(listed_bays_, fault_->selection) : OmittedBreakers{};
    }
  }
  for (FailureZone& zone : failure_zones_) {
    TerminalRecord& record = records[zone.terminal_index];
    if (zone.terminal_index != bays_[zone.bay].terminal_index) {
      record.omitted_breakers = {};
    }
    update_failure(tick, zone, record);
  }
}

std::vector<BusbarMonitor> make_busbar_monitors(const SubstationConfig& config) {
  std::vector<BusbarMonitor> monitors;
  for (std::size_t index = 0; index < config.buses.size(); ++index) {
    if (std::ranges::count(config.buses, config.buses[index].id, &BusConfig::main_busbar) > 0) {
      monitors.emplace_back(config, index);
    }
  }
  return monitors;
}

}  // namespace wabp
