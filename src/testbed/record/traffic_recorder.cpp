#include "testbed/record/traffic_recorder.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "testbed/record/authority_recorder.hpp"
#include "testbed/record/frame_recorder.hpp"
#include "testbed/record/load_recorder.hpp"

namespace wabp {
namespace {

/// Activity older than this does not count towards is_protected(). It covers the polling interval of remote hosts.
constexpr Duration kActivityTimeout = 250ms;

struct PathState {
  PathTraffic* traffic = nullptr;
  PathDisruption* latest_disruption = nullptr;
  std::chrono::sys_seconds current_second;
  std::uint64_t current_second_byte_count = 0;
};

using CommandKey = std::tuple<Window, NodeId, NodeId, Epoch, bool, Timestamp>;

}  // namespace

struct TrafficRecorder::Parts {
  explicit Parts(const Topology& run_topology) : topology(run_topology) {}

  void record_path(const DatagramObservation& datagram, NodeId destination) {
    PathState& state = paths[{datagram.source, destination}];
    if (state.traffic == nullptr) {
      state.traffic = &record.paths.emplace_back(PathTraffic{datagram.source, destination});
    }
    loads.record_master_load(datagram, destination);
    loads.record_disruption(datagram, destination, state.latest_disruption);
    PathTraffic& path = *state.traffic;
    ++path.datagram_count;
    path.dropped_count += datagram.delivered_at ? 0 : 1;
    path.byte_count += kPacketHeaderSize + datagram.bytes.size();
    const auto second = std::chrono::floor<std::chrono::seconds>(datagram.sent_at);
    if (std::exchange(state.current_second, second) != second) {
      state.current_second_byte_count = 0;
    }
    state.current_second_byte_count += kPacketHeaderSize + datagram.bytes.size();
    path.peak_bytes_per_second = std::max(path.peak_bytes_per_second, state.current_second_byte_count);
    if (path.segments.empty() || path.segments.back().conditions != datagram.conditions) {
      path.segments.push_back({.first_at = datagram.sent_at, .conditions = datagram.conditions});
    }
    path.segments.back().last_at = datagram.sent_at;
  }

  void store_traces(const Window& window, NodeId substation, Tick first_tick, Tick last_tick) {
    if (to_underlying(window.zone) >= topology.zones.size()) {
      return;
    }
    const ZoneConfig& zone = topology.zones[to_underlying(window.zone)];
    for (const NodeId master : topology.areas[to_underlying(zone.area)].masters) {
      frames.store_trace(zone, substation, master, first_tick, last_tick);
    }
  }

  void record_breaker_commands(const DatagramObservation& datagram, NodeId substation, const ProvenDecision& content) {
    const Window& window = content.decision.window;
    if (to_underlying(window.zone) >= topology.zones.size()) {
      return;
    }
    const ZoneConfig& zone = topology.zones[to_underlying(window.zone)];
    for (const ZoneTerminal& breaker : zone.breakers) {
      if (breaker.substation != substation || !is_master(topology.areas[to_underlying(zone.area)], datagram.source) ||
          !content.commands_breaker(breaker.terminal)) {
        continue;
      }
      BreakerCommand*& command = breaker_commands[{window, datagram.source, breaker.terminal}];
      if (command == nullptr) {
        command = &record.breaker_commands.emplace_back(
            BreakerCommand{datagram.source, window, breaker.terminal, datagram.sent_at});
      }
      command->last_sent_at = datagram.sent_at;
    }
  }

  void record_command(const DatagramObservation& datagram, const DatagramHeader& header, const ProvenDecision& content,
                      bool is_staged) {
    const Decision& decision = content.decision;
    CommandTraffic*& command =
        commands[{decision.window, header.sender, header.receiver, content.epoch, is_staged, content.deadline}];
    if (command == nullptr || !std::ranges::equal(command->breakers, as_span(decision.breakers))) {
      command =
          &record.commands.emplace_back(CommandTraffic{.master = header.sender,
                                                       .substation = header.receiver,
                                                       .window = decision.window,
                                                       .breakers = {decision.breakers.begin(), decision.breakers.end()},
                                                       .epoch = content.epoch,
                                                       .is_staged = is_staged,
                                                       .evidence_tick = content.evidence_tick,
                                                       .deadline = content.deadline,
                                                       .first_issued_at = header.sent_at,
                                                       .first_sent_at = datagram.sent_at});
      store_traces(decision.window, header.receiver, content.evidence_tick, content.evidence_tick);
    }
    record_breaker_commands(datagram, header.receiver, content);
    command->last_issued_at = std::max(command->last_issued_at, header.sent_at);
    if (datagram.delivered_at) {
      command->first_delivered_at = std::min(command->first_delivered_at.value_or(kNever), *datagram.delivered_at);
    } else if (!command->first_delivered_at) {
      ++command->initial_drop_count;
    }
  }

  void record_acknowledgement(Timestamp sent_at, const Acknowledgement& acknowledgement) {
    const auto& [window, result] = acknowledgement;
    if (acknowledgements.emplace(window, result.substation, result.verdict, result.epoch).second) {
      record.acknowledgements.push_back({window, result, sent_at});
      store_traces(window, result.substation, window.start, to_tick(result.time));
    }
  }

  void record_confirmation(const DatagramHeader& header, Timestamp sent_at, const LogConfirmation& confirmation) {
    LogConfirmation& latest = confirmations[header.sender];
    if (latest.position != confirmation.position || latest.incarnation != confirmation.incarnation) {
      latest = confirmation;
      record.confirmations.push_back({header.sender, header.receiver, confirmation.position, sent_at});
    }
  }

  void record_message(const DatagramObservation& datagram, const DatagramHeader& header) {
    if (const auto* frame = std::get_if<Frame>(&message)) {
      frames.record_frame(datagram, header, *frame);
    } else if (const auto* bid = std::get_if<Bid>(&message)) {
      authority.record_bid(header, datagram.sent_at, *bid);
    } else if (const auto* grant = std::get_if<Grant>(&message)) {
      authority.record_grant(header, datagram.sent_at, *grant);
    } else if (const auto* peer_grant = std::get_if<PeerGrant>(&message)) {
      authority.record_peer_grant(header, datagram.sent_at, *peer_grant);
    } else if (const auto* membership_lease = std::get_if<MembershipLease>(&message);
               membership_lease != nullptr && header.sender == datagram.source) {
      peer_obstacles[membership_lease->area][{header.sender, header.receiver}] = membership_lease->peer_obstacle;
    } else if (const auto* command = std::get_if<Command>(&message)) {
      record_command(datagram, header, command->content, false);
    } else if (const auto* staged = std::get_if<StagedDecision>(&message)) {
      record_command(datagram, header, staged->content, true);
    } else if (const auto* confirmation = std::get_if<LogConfirmation>(&message)) {
      record_confirmation(header, datagram.sent_at, *confirmation);
    } else if (const auto* acknowledgement = std::get_if<Acknowledgement>(&message);
               acknowledgement != nullptr && acknowledgement->result.substation == datagram.source) {
      record_acknowledgement(datagram.sent_at, *acknowledgement);
    }
  }

  const Topology& topology;
  TrafficRecord record;
  FrameRecorder frames{record};
  AuthorityRecorder authority{record};
  LoadRecorder loads{topology, record};
  Message message;
  boost::unordered_flat_map<std::pair<NodeId, NodeId>, PathState> paths;
  std::map<AreaId, boost::unordered_flat_map<std::pair<NodeId, NodeId>, CommandObstacle>> peer_obstacles;
  // These grow with the run, so they are trees: rehashing a large table would stall the emulator.
  std::map<CommandKey, CommandTraffic*> commands;
  std::map<std::tuple<Window, NodeId, TerminalId>, BreakerCommand*> breaker_commands;
  std::set<std::tuple<Window, NodeId, Verdict, Epoch>> acknowledgements;
  std::map<NodeId, LogConfirmation> confirmations;
};

TrafficRecorder::TrafficRecorder(const Topology& topology) : parts_(std::make_unique<Parts>(topology)) {}

TrafficRecorder::~TrafficRecorder() = default;

void TrafficRecorder::record_datagram(const DatagramObservation& datagram) {
  const std::optional<DatagramHeader> header = decode_header(datagram.bytes);
  if (!header) {
    return;
  }
  parts_->record_path(datagram, header->receiver);
  for (MessageReader reader(datagram.bytes); reader.read_message(parts_->message);) {
    parts_->record_message(datagram, *header);
  }
}

void TrafficRecorder::record_load(const DatagramObservation& datagram, NodeId destination) {
  parts_->loads.record_master_load(datagram, destination);
}

AreaActivity TrafficRecorder::get_area_activity(AreaId area, Timestamp now) const {
  const AreaConfig& config = parts_->topology.areas.at(to_underlying(area));
  const auto is_ready = [&](NodeId substation) {
    return std::ranges::all_of(config.masters, [&](NodeId master) {
      return parts_->frames.is_ready(substation, master, now - kActivityTimeout);
    });
  };
  const auto is_redundant = [](const auto& path) { return path.second == CommandObstacle::none; };
  return {{parts_->authority.get_activity(config.masters[0]), parts_->authority.get_activity(config.masters[1])},
          static_cast<std::uint32_t>(std::ranges::count_if(config.substations, is_ready) +
                                     std::ranges::count_if(config.tie_substations, is_ready)),
          static_cast<std::uint32_t>(std::ranges::count_if(parts_->peer_obstacles[area], is_redundant))};
}

const TrafficRecord& TrafficRecorder::get_record() const { return parts_->record; }

TrafficRecord TrafficRecorder::take_record() {
  return std::move(std::exchange(parts_, std::make_unique<Parts>(parts_->topology))->record);
}

void merge_area_activity(AreaActivity& total, const AreaActivity& part) {
  for (std::size_t index = 0; index < total.masters.size(); ++index) {
    if (part.masters[index].bid_at > total.masters[index].bid_at) {
      total.masters[index] = part.masters[index];
    }
  }
  total.ready_substation_count += part.ready_substation_count;
  total.redundant_path_count += part.redundant_path_count;
}

std::optional<NodeId> get_holder(const AreaConfig& area, const AreaActivity& activity) {
  const Epoch epoch = std::max(activity.masters[0].claimed_epoch, activity.masters[1].claimed_epoch);
  return epoch == Epoch{} ? std::nullopt : std::optional(get_epoch_master(area, epoch));
}

bool is_protected(const AreaConfig& area, const AreaActivity& activity, Timestamp now) {
  const auto& [primary, standby] = activity.masters;
  return std::min({primary.bid_at, standby.bid_at, std::max(primary.claimed_at, standby.claimed_at)}) >
             now - kActivityTimeout &&
         activity.ready_substation_count == area.substations.size() + area.tie_substations.size();
}

bool is_redundancy_confirmed(const AreaConfig& area, const AreaActivity& activity) {
  return activity.redundant_path_count == area.masters.size() * (area.substations.size() + area.tie_substations.size());
}

}  // namespace wabp
