#include "protocol/replication/log_role.hpp"

#include <boost/container/flat_set.hpp>
#include <set>

#include "protocol/replication/log_record.hpp"

namespace wabp {
namespace {

constexpr std::size_t kKibibyte = 1024;
constexpr std::size_t kMebibyte = 1024 * kKibibyte;

constexpr TransferLimits kMasterLimits{.batch_size = 4 * kMebibyte, .max_retry_interval = 100ms};
constexpr TransferLimits kSubstationLimits{.batch_size = 16 * kKibibyte, .max_retry_interval = 400ms};

/// A trip's entries without its evidence, recordings and traces, and one record of that evidence.
constexpr std::size_t kTripSize = kKibibyte;
constexpr std::size_t kEvidenceRecordSize = 128;
/// A substation's recording of one terminal, or a master's traces of two, with the line trip that they belong to.
constexpr std::size_t kRecordingSize = 5 * kKibibyte / 2;

/// Makes room for `trip_count` trips of the largest of `zones`, besides as many recordings.
EntryQueueLimits make_queue_limits(const std::vector<ZoneConfig>& zones, std::size_t trip_count,
                                   std::size_t backlog_capacity) {
  std::size_t terminal_count = 0;
  for (const ZoneConfig& zone : zones) {
    terminal_count = std::max({terminal_count, zone.terminals.size(), zone.breakers.size()});
  }
  const std::size_t capacity = trip_count * (kTripSize + terminal_count * kEvidenceRecordSize + kRecordingSize);
  return {backlog_capacity, capacity - backlog_capacity, trip_count * kRecordingSize};
}

/// Selects the refusals, coverage, epochs, orders, rejections, recordings and commands, except duplicates, that concern
/// `area`. The area of a removed zone is unknown, so its refusals go to every area: no copy may hold the coverage
/// without them.
std::function<bool(const LogEntry&)> make_breaker_log_filter(const SubstationConfig& config,
                                                             const AreaConfig& area_config) {
  const AreaId area = area_config.id;
  std::set<ZoneId> foreign_zones;
  boost::container::flat_set<TerminalId> terminals;
  for (const ZoneConfig& zone : config.zones) {
    if (zone.area != area) {
      foreign_zones.insert(zone.id);
      continue;
    }
    for (const auto* members : {&zone.terminals, &zone.breakers}) {
      std::ranges::transform(*members, std::inserter(terminals, terminals.end()), &ZoneTerminal::terminal);
    }
  }
  return [area, masters = area_config.masters, foreign_zones, terminals](const LogEntry& entry) {
    if (const auto* recording = std::get_if<RecordingEntry>(&entry)) {
      return terminals.contains(recording->terminal);
    }
    if (const auto* switching = std::get_if<SwitchingEntry>(&entry)) {
      return terminals.contains(switching->terminal);
    }
    if (const auto* breaker_event = std::get_if<BreakerEventEntry>(&entry)) {
      return terminals.contains(breaker_event->terminal);
    }
    if (const auto* command = std::get_if<CommandEntry>(&entry)) {
      return command->area == area && command->verdict != Verdict::duplicate;
    }
    if (const auto* coverage = std::get_if<CoverageEntry>(&entry)) {
      return coverage->area == area;
    }
    if (const auto* epoch = std::get_if<EpochEntry>(&entry)) {
      // It proves that a master ran, even after both have lost their logs.
      return epoch->area == area && epoch->epoch != Epoch{};
    }
    if (const auto* rejection = std::get_if<RejectedOrderEntry>(&entry)) {
      return std::ranges::count(masters, rejection->master) > 0;
    }
    if (const auto* order = std::get_if<OrderEntry>(&entry)) {
      return order->signed_order.order.area == area;
    }
    const auto* refusal = std::get_if<RefusalEntry>(&entry);
    return refusal != nullptr && !foreign_zones.contains(refusal->refusal.window.zone);
  };
}

/// Selects the refusals of the zones that have left `area`. Its masters may not have merged those from before the move,
/// and the new owner's have skipped them.
std::function<bool(const LogEntry&)> make_moved_zone_filter(const SubstationConfig& config, AreaId area) {
  std::set<ZoneId> moved_zones;
  for (const ZoneConfig& zone : config.zones) {
    if (zone.former_areas && std::ranges::count(*zone.former_areas, area, &FormerArea::area) > 0) {
      moved_zones.insert(zone.id);
    }
  }
  return [moved_zones](const LogEntry& entry) {
    const auto* refusal = std::get_if<RefusalEntry>(&entry);
    return refusal != nullptr && moved_zones.contains(refusal->refusal.window.zone);
  };
}

}  // namespace

LogRole make_log_role(const MasterConfig& config, LogCatalog catalog) {
  const NodeId peer = get_peer_master(config.area, config.id);
  LogRole role{.peer_master = peer,
               .areas = {config.area.id},
               .sources = {{peer, kMasterLimits}},
               .subscribers = {{peer, kMasterLimits, is_replicated}},
               .entry_queue = make_queue_limits(config.zones, kMasterQueueTripCount, 8 * kMebibyte),
               .message_queue_capacity = 2 * kMebibyte,
               .catalog = std::move(catalog)};
  role.master = config.id;
  role.operators = config.area.operators;
  role.substations.assign(config.area.substations.begin(), config.area.substations.end());
  role.witnesses.assign(config.area.witnesses.begin(), config.area.witnesses.end());
  for (const ZoneConfig& zone : config.zones) {
    role.zone_targets[zone.id] = get_substations(zone.breakers);
  }
  for (const auto* substations : {&config.area.substations, &config.area.tie_substations}) {
    for (const NodeId substation : *substations) {
      role.sources.push_back({substation, kSubstationLimits});
    }
  }
  return role;
}

LogRole make_log_role(const SubstationConfig& config, LogCatalog catalog) {
  LogRole role{.entry_queue = make_queue_limits(config.zones, kSubstationQueueTripCount, 512 * kKibibyte),
               .message_queue_capacity = 32 * kKibibyte,
               .catalog = std::move(catalog)};
  for (const AreaConfig& area : config.areas) {
    role.areas.push_back(area.id);
    for (const NodeId master : area.masters) {
      role.subscribers.push_back(
          {master, kSubstationLimits, make_breaker_log_filter(config, area), make_moved_zone_filter(config, area.id)});
    }
  }
  return role;
}

}  // namespace wabp
