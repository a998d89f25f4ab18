#include "node/area_harness/area_harness.hpp"

#include <fmt/core.h>

#include "planning/planner/node_config.hpp"
#include "platform/replacement/snapshot_format.hpp"

namespace wabp {
namespace {

constexpr Duration kPathDelay = 3ms;
constexpr Duration kTimeStep = 100us;
constexpr Duration kReplacementTime = 3ms;

}  // namespace

Timestamp AreaHarness::Host::send_datagram(NodeId destination, ByteSpan datagram, TrafficClass /*traffic_class*/) {
  std::vector<std::uint8_t> bytes(datagram.begin(), datagram.end());
  if (harness.alter_datagram) {
    harness.alter_datagram(bytes);
  }
  for (NetworkIndex network = 0; !bytes.empty() && network < harness.network_count_; ++network) {
    if (const std::optional<Duration> delay =
            harness.impair_copy ? harness.impair_copy({id, destination, network, bytes.size()}) : Duration{}) {
      harness.in_flight_.emplace(harness.now + kPathDelay + *delay + harness.extra_delays[{id, destination}],
                                 std::tuple(destination, network, bytes));
    }
  }
  return read_clock().time;
}

const Measurement* AreaHarness::Host::read_measurement(Timestamp time) {
  const Measurement* measurement = harness.equipment.get_source(id).read_measurement(time);
  if (measurement == nullptr || !alter_measurement) {
    return measurement;
  }
  altered_measurement = *measurement;
  alter_measurement(altered_measurement);
  return &altered_measurement;
}

AreaHarness::AreaHarness(const std::string& events, int area_count, NetworkIndex network_count)
    : AreaHarness(parse_scenario(fmt::format("seed = 5\nduration_ms = 600000\n[grid]\nsubstations = {}\nareas = {}\n{}",
                                             8 * area_count, area_count, events),
                                 "area.toml"),
                  network_count) {}

AreaHarness::AreaHarness(Scenario parsed_scenario, NetworkIndex network_count)
    : scenario(std::move(parsed_scenario)),
      plan(make_plan(scenario)),
      area(plan.areas.front()),
      grid(plan, make_grid_events(scenario), scenario.seed),
      equipment(plan, grid, scenario.seed),
      network_count_(network_count) {
  for (AreaConfig& planned_area : plan.areas) {
    planned_area.operators = {make_operator_config(operator_key)};
  }
  const std::vector<KeyRing> key_rings = make_key_rings(plan, scenario.seed);
  for (const PlanNode& node : plan.nodes) {
    Host& host = *hosts.emplace_back(std::make_unique<Host>(*this, node.id));
    host.keys = key_rings[to_underlying(node.id)];
    if (node.is_master) {
      host.master_config = make_master_config(plan, node.id);
    } else {
      host.substation_config = make_substation_config(plan, node.id);
    }
    start_node(node.id);
  }
  run_for(1500ms);
  grid.start_scenario(now);
}

void AreaHarness::run_for(Duration duration) {
  for (const Timestamp end = now + duration; now < end; now += kTimeStep) {
    if (now.time_since_epoch() % VirtualEquipment::kAdvanceInterval == 0ms) {
      equipment.advance_to(now);
    }
    std::vector<bool> has_input(hosts.size());
    for (; !in_flight_.empty() && in_flight_.begin()->first <= now; in_flight_.erase(in_flight_.begin())) {
      const auto& [destination, network, datagram] = in_flight_.begin()->second;
      if (Node* process = get_host(destination).process.get()) {
        const ClockReading clock = get_host(destination).read_clock();
        process->on_datagram(datagram, clock.time, clock, network);
        has_input[to_underlying(destination)] = true;
      }
    }
    for (const auto& host : hosts) {
      const ClockReading clock = host->read_clock();
      if (host->process && (has_input[to_underlying(host->id)] || host->process->get_next_deadline() <= clock.time)) {
        host->process->on_timer(clock, clock.time);
      }
    }
  }
}

void AreaHarness::kill_node(NodeId node) {
  get_host(node).process.reset();
  get_host(node).log.reset();
}

void AreaHarness::start_node(NodeId node, const std::optional<SubstationSnapshot>& snapshot) {
  Host& host = get_host(node);
  const Incarnation incarnation{static_cast<std::uint64_t>(now.time_since_epoch().count()) + to_underlying(node)};
  if (get_node(plan, node).is_master) {
    host.log = make_deterministic_log_service(host.master_config, host.disk, incarnation);
    host.process = std::make_unique<Master>(host.master_config, host.keys, host, *host.log, host.read_clock());
  } else {
    auto state = std::make_unique<MeasurementState>(host.substation_config);
    // The predecessor's measurements stand for those that a replacement records.
    if (snapshot && snapshot->layout == get_layout(host.substation_config)) {
      const std::vector<PackedMeasurement> measurements = host.source->take_measurements();
      for (const PackedMeasurement& packed : state->begin_warm_up(*snapshot, measurements)) {
        state->warm_up(packed);
      }
    }
    host.source.emplace(host, host.substation_config);
    host.log = make_deterministic_log_service(host.substation_config, host.disk, incarnation);
    auto substation = std::make_unique<Substation>(host.substation_config, host.keys, host, *host.log, *host.source,
                                                   host, host.read_clock(), std::move(state));
    if (snapshot) {
      substation->restore_snapshot(*snapshot);
    } else {
      equipment.get_source(node).discard_backlog();
    }
    host.process = std::move(substation);
  }
  host.process->on_timer(host.read_clock(), host.read_clock().time);
}

void AreaHarness::replace_node(NodeId node) {
  std::optional<SubstationSnapshot> snapshot;
  if (auto* substation = dynamic_cast<Substation*>(get_host(node).process.get())) {
    while (!substation->is_replaceable()) {
      run_for(1ms);
    }
    snapshot = decode_snapshot(encode_snapshot(substation->make_snapshot()));
    substation->get_recorder().flush_entries();
    get_host(node).log->flush_entries();
  } else if (submit_order(node, {.action = OrderAction::handover, .target = to_underlying(node)}) ==
             OrderResult::accepted) {
    run_for(100ms);
  }
  kill_node(node);
  run_for(kReplacementTime);
  start_node(node, snapshot);
  run_for(snapshot ? 100ms : 700ms);
}

OrderResult AreaHarness::submit_order(NodeId master, OperatorOrder order) {
  order.issued_at = now;
  return get_master(master).submit_order(sign_order(std::move(order), operator_key));
}

MasterStatus AreaHarness::get_status(NodeId master) {
  MasterStatus status;
  get_master(master).fill_status(status);
  return status;
}

NodeId AreaHarness::get_holder() {
  for (const NodeId master : area.masters) {
    if (get_host(master).process && get_status(master).authority.holds_authority) {
      return master;
    }
  }
  throw std::runtime_error("the area has no holder");
}

std::size_t AreaHarness::count_faults_cleared_by(TripOrigin origin) const {
  return std::ranges::count(grid.get_record().faults, origin,
                            [](const InjectedFault& fault) { return fault.periods.front().cleared_by; });
}

std::size_t AreaHarness::count_remote_trips() const {
  return std::ranges::count(grid.get_record().breaker_operations, TripOrigin::wabp, &BreakerOperation::origin);
}

}  // namespace wabp
