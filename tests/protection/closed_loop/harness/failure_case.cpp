#include "protection/closed_loop/harness/failure_case.hpp"

#include <fmt/core.h>

#include "common/core/random.hpp"

namespace wabp {
namespace {

/// Longer than a case.
constexpr int kFailureDurationMs = 1000;
constexpr int kCycleMs = 17;
constexpr std::pair kNearbyInceptionRangeMs{-140, 60};

class CaseBuilder {
 public:
  CaseBuilder(const Plan& plan, std::uint64_t seed) : plan_(plan), random_(seed, 2), core_random_(seed, 4) {
    case_.seed = seed;
    case_.bus = static_cast<BusIndex>(random_.draw_index(plan.grid.buses.size()));
  }

  FailureCase build_case() {
    const TerminalId terminal = draw_terminal(get_bus_zone(plan_, case_.bus));
    add_fault(terminal, random_.draw_bernoulli(0.4), 0);
    if (random_.draw_bernoulli(0.2)) {
      case_.saturated_ct_count = case_.faults[0].zone == get_bus_zone(plan_, case_.bus).id ? 1 : 2;
    }
    if (random_.draw_bernoulli(0.3)) {
      add_nearby_fault(kNearbyInceptionRangeMs);
    } else if (case_.faults[0].short_circuit.site.branch && random_.draw_bernoulli(0.2)) {
      case_.unprotected_zone = case_.faults[0].zone;
    }
    if (random_.draw_bernoulli(0.75)) {
      add_failures(random_.draw_bernoulli(0.7) ? terminal : draw_terminal(get_bus_zone(plan_, case_.bus)));
    }
    if (random_.draw_bernoulli(0.1)) {
      add_outage();
    }
    return case_;
  }

  FailureCase build_coincident_case() {
    const ZoneConfig& bus_zone = get_bus_zone(plan_, case_.bus);
    add_fault(draw_terminal(bus_zone), random_.draw_bernoulli(0.2), 0);
    if (random_.draw_bernoulli(0.6)) {
      case_.saturated_ct_count = case_.faults[0].zone == bus_zone.id ? 1 : draw_integer(1, 2);
    }
    for (int count = draw_integer(0, 3); count > 0; --count) {
      add_nearby_fault(random_.draw_bernoulli(0.5) ? std::pair{-10, 20} : kNearbyInceptionRangeMs);
    }
    const CaseFault& fault = case_.faults[random_.draw_index(case_.faults.size())];
    const int event_ms = random_.draw_bernoulli(0.8) ? fault.inception_ms : fault.openings[0].second;
    const int from_ms = event_ms + (random_.draw_bernoulli(0.6) ? draw_integer(-2, 5) : draw_integer(-25, 25));
    const bool is_at_fault =
        get_terminal(plan_, fault.terminal).config.bus == BusId{case_.bus} && random_.draw_bernoulli(0.7);
    const TerminalId terminal = is_at_fault ? fault.terminal : draw_terminal(bus_zone);
    if (random_.draw_bernoulli(0.8)) {
      add_failure(terminal, draw_ct_failure_kind(), from_ms);
    }
    return case_;
  }

  FailureCase build_paired_case() {
    const ZoneConfig& bus_zone = get_bus_zone(plan_, case_.bus);
    const TerminalId terminal = draw_terminal(bus_zone);
    const bool has_outage = random_.draw_bernoulli(0.4);
    const int inception_ms = has_outage && random_.draw_bernoulli(0.6) ? draw_integer(0, 60) : 0;
    add_fault(terminal, random_.draw_bernoulli(0.3), inception_ms);
    if (random_.draw_bernoulli(0.3)) {
      case_.saturated_ct_count = case_.faults[0].zone == bus_zone.id ? 1 : 2;
    }
    if (random_.draw_bernoulli(0.7)) {
      add_nearby_fault({-100, 40});
    }
    const int event_ms = case_.faults[random_.draw_index(case_.faults.size())].inception_ms;
    add_failure_pair(bus_zone, event_ms + (random_.draw_bernoulli(0.4) ? 0 : draw_offset_ms()));
    if (has_outage) {
      add_outage();
    }
    return case_;
  }

  FailureCase build_remanence_case() {
    const ZoneConfig& bus_zone = get_bus_zone(plan_, case_.bus);
    add_fault(draw_terminal(bus_zone), false, 0);
    case_.saturated_ct_count = 2;
    const int cycle_start_ms = kCycleMs * draw_integer(0, 5);
    const int inception_ms = cycle_start_ms + 4 - draw_integer(0, 3);
    const TerminalId terminal = draw_terminal(bus_zone);
    if (terminal != case_.faults[0].terminal && get_terminal(plan_, terminal).branch) {
      add_fault(terminal, false, inception_ms);
      add_failure(terminal, InstrumentFailureKind::ct_reversed, inception_ms - draw_integer(0, 1));
    }
    return case_;
  }

 private:
  void add_outage() {
    case_.outage_from_ms = draw_integer(-200, -50);
    case_.first_event_ms = std::min(case_.first_event_ms, *case_.outage_from_ms);
  }

  void add_failure_pair(const ZoneConfig& bus_zone, int from_ms) {
    const TerminalId first = draw_terminal(bus_zone);
    const TerminalId second = draw_terminal(bus_zone);
    add_failure(first, draw_ct_failure_kind(), from_ms);
    if (second == first) {
      return;
    }
    const int delay_ms = random_.draw_bernoulli(0.7) ? 0 : std::abs(draw_offset_ms());
    add_failure(second, draw_ct_failure_kind(), from_ms + delay_ms);
    if (random_.draw_bernoulli(0.6)) {
      case_.failures[1].kind = case_.failures[0].kind;
      case_.failures[1].gain = case_.failures[0].gain;
    }
  }

  InstrumentFailureKind draw_ct_failure_kind() {
    return random_.draw_bernoulli(0.5) ? InstrumentFailureKind::ct_open : InstrumentFailureKind::ct_reversed;
  }

  int draw_integer(int low, int high) { return low + static_cast<int>(random_.draw_index(high - low + 1)); }

  TerminalId draw_terminal(const ZoneConfig& zone) {
    return zone.terminals[random_.draw_index(zone.terminals.size())].terminal;
  }

  int draw_offset_ms() {
    const int limit = std::array{1, 5, 20, 80, 200}[random_.draw_index(5)];
    return draw_integer(-limit, std::min(limit, 100));
  }

  double draw_position() {
    return std::array{0.0, std::pow(10, random_.draw_uniform(-3, -1)), random_.draw_uniform(),
                      random_.draw_uniform()}[random_.draw_index(4)];
  }

  void add_fault(TerminalId terminal, bool is_on_bus, int inception_ms) {
    const PlanTerminal& end = get_terminal(plan_, terminal);
    CaseFault fault{.terminal = terminal, .inception_ms = inception_ms};
    FaultSite site{to_underlying(end.config.bus)};
    if (is_on_bus) {
      fault.zone = get_bus_zone(plan_, site.bus).id;
    } else if (end.branch) {
      fault.zone = get_branch_zone(plan_, *end.branch).id;
      fault.position = draw_position();
      site = make_branch_site(plan_, terminal, fault.position);
    }
    const auto type = static_cast<FaultType>(random_.draw_index(4));
    fault.short_circuit = make_short_circuit(
        plan_.grid, site, type, random_.draw_bernoulli(0.5) ? 0 : std::pow(10, random_.draw_uniform(-0.5, 2)));
    const int clearance_ms = inception_ms + draw_integer(50, 110);
    for (const ZoneTerminal& breaker :
         fault.zone ? plan_.zones[to_underlying(*fault.zone)].breakers : std::vector{ZoneTerminal{terminal}}) {
      fault.openings.emplace_back(breaker.terminal, clearance_ms + draw_integer(0, 17));
    }
    case_.faults.push_back(fault);
    case_.first_event_ms = std::min(case_.first_event_ms, inception_ms);
  }

  /// On a branch of the same bus or of a neighboring one.
  void add_nearby_fault(std::pair<int, int> inception_range_ms) {
    TerminalId terminal = draw_terminal(get_bus_zone(plan_, case_.bus));
    if (const auto branch = get_terminal(plan_, terminal).branch; branch && random_.draw_bernoulli(0.7)) {
      const BusId bus = get_terminal(plan_, draw_terminal(get_branch_zone(plan_, *branch))).config.bus;
      terminal = draw_terminal(get_bus_zone(plan_, to_underlying(bus)));
    }
    const auto branch = get_terminal(plan_, terminal).branch;
    const auto is_on_branch = [&](const CaseFault& fault) { return fault.short_circuit.site.branch == branch; };
    if (branch && std::ranges::none_of(case_.faults, is_on_branch)) {
      add_fault(terminal, false, draw_integer(inception_range_ms.first, inception_range_ms.second));
    }
  }

  void add_failures(TerminalId terminal) {
    const int from_ms = draw_offset_ms();
    if (random_.draw_bernoulli(0.1)) {
      add_failure(terminal, InstrumentFailureKind::vt_fuse, from_ms);
      return;
    }
    add_failure(terminal, draw_ct_failure_kind(), from_ms);
    const TerminalId second = draw_terminal(get_bus_zone(plan_, case_.bus));
    if (second != terminal && random_.draw_bernoulli(0.3)) {
      const InstrumentFailureKind kind = draw_ct_failure_kind();
      add_failure(second, kind, from_ms + std::abs(draw_offset_ms()));
    }
  }

  void add_failure(TerminalId terminal, InstrumentFailureKind kind, int from_ms) {
    const double failed_gain = kind == InstrumentFailureKind::ct_reversed ? -1 : 0;
    ThreePhase gain;
    gain.fill(random_.draw_bernoulli(0.5) ? failed_gain : 1);
    gain[random_.draw_index(gain.size())] = failed_gain;
    const int duration_ms = random_.draw_bernoulli(0.8) ? kFailureDurationMs : draw_integer(5, 200);
    case_.failures.push_back({terminal, kind, gain, from_ms, from_ms + duration_ms, core_random_.draw_index(2)});
    case_.first_event_ms = std::min(case_.first_event_ms, from_ms);
  }

  const Plan& plan_;
  Random random_;
  Random core_random_;
  FailureCase case_;
};

}  // namespace

FailureCase draw_failure_case(const Plan& plan, std::uint64_t seed) { return CaseBuilder(plan, seed).build_case(); }

FailureCase draw_coincident_case(const Plan& plan, std::uint64_t seed) {
  return CaseBuilder(plan, seed).build_coincident_case();
}

FailureCase draw_paired_case(const Plan& plan, std::uint64_t seed) {
  return CaseBuilder(plan, seed).build_paired_case();
}

FailureCase draw_remanence_case(const Plan& plan, std::uint64_t seed) {
  return CaseBuilder(plan, seed).build_remanence_case();
}

FailureCase freeze_failures(FailureCase failure_case, int time_ms) {
  std::erase_if(failure_case.failures, [&](const CaseFailure& failure) { return failure.from_ms > time_ms; });
  for (CaseFailure& failure : failure_case.failures) {
    failure.until_ms = failure.until_ms > time_ms ? failure.from_ms + kFailureDurationMs : failure.until_ms;
  }
  return failure_case;
}

std::optional<FailureCase> make_ordinary_case(const Plan& plan, const FailureCase& original, std::size_t fault_index,
                                              const ZoneConfig& zone) {
  const auto end = std::ranges::find_if(zone.terminals, [&](const ZoneTerminal& member) {
    return get_terminal(plan, member.terminal).config.bus == BusId{original.bus};
  });
  if (end == zone.terminals.end()) {
    return std::nullopt;
  }
  FailureCase ordinary = original;
  CaseFault& fault = ordinary.faults[fault_index];
  ordinary.failures.clear();
  fault.zone = zone.id;
  fault.short_circuit.site =
      zone.kind == ZoneKind::bus ? FaultSite{original.bus} : make_branch_site(plan, end->terminal, 0);
  return ordinary;
}

std::string format_failure_case(const Plan& plan, const FailureCase& failure_case) {
  std::string text =
      fmt::format("case {}, {} terminals{}{}", failure_case.seed, get_bus_zone(plan, failure_case.bus).terminals.size(),
                  failure_case.saturated_ct_count > 0 ? ", saturation" : "",
                  failure_case.unprotected_zone ? ", line as feeder" : "");
  if (failure_case.outage_from_ms) {
    text += fmt::format(", open from {} ms", *failure_case.outage_from_ms);
  }
  for (const CaseFault& fault : failure_case.faults) {
    const std::string element = fault.zone ? fmt::format("{} {}", get_name(plan.zones[to_underlying(*fault.zone)].kind),
                                                         to_underlying(*fault.zone))
                                           : "feeder";
    text += fmt::format("; {} {:.3f} pu on {} at {:.3f} from t{}, {}..{} ms", get_name(fault.short_circuit.type),
                        fault.short_circuit.resistance_pu, element, fault.position, to_underlying(fault.terminal),
                        fault.inception_ms, fault.openings[0].second);
  }
  for (const CaseFailure& failure : failure_case.failures) {
    text += fmt::format("; {} t{} core {} ({} {} {}), {}..{} ms", get_name(failure.kind),
                        to_underlying(failure.terminal), failure.core_index, failure.gain[0].real(),
                        failure.gain[1].real(), failure.gain[2].real(), failure.from_ms, failure.until_ms);
  }
  return text;
}

}  // namespace wabp
