#include <algorithm>

#include "testbed/checker/report_json.hpp"

namespace wabp {
namespace {

constexpr std::size_t kListedStallCount = 100;

double to_kilobits(std::uint64_t byte_count) { return static_cast<double>(byte_count) * 8 / 1000; }

double compute_on_time_share(const ProbePairCounts& counts) {
  return 1 - static_cast<double>(counts.late_count) / static_cast<double>(counts.pair_count);
}

ReportJson make_lateness_json(const LatenessSummary& lateness, ReportJson json = ReportJson::object()) {
  json.update({{"count", lateness.sample_count},
               {"p50_ms", to_milliseconds(lateness.p50)},
               {"p99_ms", to_milliseconds(lateness.p99)},
               {"p99.9_ms", to_milliseconds(lateness.p999)},
               {"max_ms", to_milliseconds(lateness.max)}});
  return json;
}

ReportJson make_lag_json(const TestbedRecord& testbed) {
  if (!testbed.simulator_lag) {
    return nullptr;
  }
  ReportJson json = make_lateness_json(*testbed.simulator_lag);
  for (const auto& [area, lag] : testbed.replica_lags) {
    json["areas"].push_back(make_lateness_json(lag, {{"area", to_underlying(area)}}));
  }
  return json;
}

ReportJson make_host_json(const RunFacts& facts, const HostRecord& host) {
  ReportJson json{{"name", host.name},
                  {"node_count", host.nodes.size()},
                  {"clock_error_ms", host.clock_error ? ReportJson(to_milliseconds(*host.clock_error)) : ReportJson()},
                  {"lateness", ReportJson::array()},
                  {"stall_count", host.stalls.size()},
                  {"longest_stalls", ReportJson::array()},
                  {"measurements", ReportJson::object()}};
  for (const LatenessSummary& lateness : host.lateness) {
    json["lateness"].push_back(make_lateness_json(lateness, {{"component", lateness.component}}));
  }
  std::vector<HostStall> stalls = host.stalls;
  std::ranges::sort(stalls, std::greater<>(), &HostStall::duration);
  stalls.resize(std::min(stalls.size(), kListedStallCount));
  for (const HostStall& stall : stalls) {
    json["longest_stalls"].push_back(
        {{"at_ms", facts.to_scenario_ms(stall.at)}, {"duration_ms", to_milliseconds(stall.duration)}});
  }
  for (const HostMeasurement& measurement : host.measurements) {
    json["measurements"][measurement.name] = measurement.value;
  }
  return json;
}

ReportJson make_outages_json(const RunFacts& facts) {
  const auto get_time = [&](Timestamp time) {
    return time == Timestamp{} || time == kNever ? ReportJson() : ReportJson(facts.to_scenario_ms(time));
  };
  const std::vector<HostEntry>& hosts = facts.record.failures.hosts;
  ReportJson outages = ReportJson::array();
  for (const Outage& outage : facts.record.failures.outages) {
    outages.push_back({{"kind", get_name(outage.kind)},
                       {"host", hosts.at(outage.host_index).name},
                       {"peer", outage.peer_index ? ReportJson(hosts.at(*outage.peer_index).name) : ReportJson()},
                       {"node_count", outage.nodes.size()},
                       {"at_ms", get_time(outage.from)},
                       {"until_ms", get_time(outage.until)},
                       {"unobserved_until_ms", get_time(outage.unobserved_until)},
                       {"disk_lost", outage.is_disk_lost},
                       {"clock_step_ms", to_milliseconds(outage.clock_step)}});
  }
  return outages;
}

}  // namespace

ReportJson make_testbed_json(const RunFacts& facts) {
  std::vector<double> stalls_ms;
  std::vector<double> clock_errors_ms;
  ReportJson hosts = ReportJson::array();
  for (const HostRecord& host : facts.record.hosts) {
    hosts.push_back(make_host_json(facts, host));
    for (const HostStall& stall : host.stalls) {
      stalls_ms.push_back(to_milliseconds(stall.duration));
    }
    if (host.clock_error) {
      clock_errors_ms.push_back(to_milliseconds(*host.clock_error));
    }
  }
  std::vector<double> trip_delays_ms;
  std::ranges::transform(facts.record.trip_signals, std::back_inserter(trip_delays_ms),
                         [](const TripSignal& signal) { return to_milliseconds(signal.get_delay()); });
  return {{"stall_ms", summarize_values(stalls_ms)},
          {"trip_signal_delay_ms", summarize_values(trip_delays_ms)},
          {"simulator_lag", make_lag_json(facts.record.testbed)},
          {"clock_error_ms", summarize_values(clock_errors_ms)},
          {"outages", make_outages_json(facts)},
          {"hosts", hosts}};
}

ReportJson make_probe_json(const RunRecord& record, std::optional<AreaId> area) {
  ProbePairCounts total;
  std::map<ZoneId, ProbePairCounts> zone_totals;
  for (const HostRecord& host : record.hosts) {
    for (const ProbePairCounts& counts : host.probe_pairs) {
      const AreaId zone_area = record.description.value().topology.zones.at(to_underlying(counts.zone)).area;
      if (counts.pair_count > 0 && zone_area == area.value_or(zone_area)) {
        for (ProbePairCounts* sum : {&total, &zone_totals[counts.zone]}) {
          sum->pair_count += counts.pair_count;
          sum->late_count += counts.late_count;
        }
      }
    }
  }
  if (total.pair_count == 0) {
    return nullptr;
  }
  std::vector<double> fault_shares;
  for (const InjectedFault& fault : record.grid.faults) {
    if (const auto counts = zone_totals.find(fault.zone); counts != zone_totals.end()) {
      fault_shares.push_back(compute_on_time_share(counts->second));
    }
  }
  return {
      {"pair_count", total.pair_count},
      {"late_count", total.late_count},
      {"on_time_share", compute_on_time_share(total)},
      {"faulted_lines_on_time_share", fault_shares.empty() ? ReportJson() : summarize_values(fault_shares)["mean"]}};
}

ReportJson make_bandwidth_json(const RunFacts& facts) {
  std::vector<double> path_peaks;
  std::map<NodeId, double> source_peaks;
  std::map<std::array<NodeId, 2>, double> peaks_by_path;
  PathTraffic total;
  for (const PathTraffic& path : facts.record.traffic.paths) {
    path_peaks.push_back(to_kilobits(path.peak_bytes_per_second));
    peaks_by_path[{path.source, path.destination}] = path_peaks.back();
    source_peaks[path.source] += path_peaks.back();
    total.datagram_count += path.datagram_count;
    total.dropped_count += path.dropped_count;
    total.byte_count += path.byte_count;
  }
  std::vector<double> substation_peaks;
  std::vector<double> master_peaks;
  for (const auto& [source, peak] : source_peaks) {
    (facts.is_any_master(source) ? master_peaks : substation_peaks).push_back(peak);
  }
  std::vector<double> link_peaks;
  std::vector<double> link_loads;
  for (const DirectedLink& link : facts.description.topology.links) {
    double peak = 0;
    for (const std::array<NodeId, 2>& path : link.paths) {
      peak += peaks_by_path[path];
    }
    link_peaks.push_back(peak);
    link_loads.push_back(100 * peak / (1000 * link.bandwidth_mbit_s));
  }
  return {{"datagram_count", total.datagram_count},
          {"dropped_count", total.dropped_count},
          {"byte_count", total.byte_count},
          {"path_peak_kbit_per_second", summarize_values(path_peaks)},
          {"substation_peak_kbit_per_second", summarize_values(substation_peaks)},
          {"master_peak_kbit_per_second", summarize_values(master_peaks)},
          {"link_peak_kbit_per_second", summarize_values(link_peaks)},
          {"link_peak_load_percent", summarize_values(link_loads)}};
}

}  // namespace wabp
