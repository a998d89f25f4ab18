#include "testbed/record/outage_analysis.hpp"

#include <algorithm>

namespace wabp {
namespace {

/// From the last heartbeat of a host: until its next one was due, and then until its last grant has expired.
constexpr Duration kLastEffectDelay = 200ms;
/// A silence starts up to one heartbeat interval before the loss or the stall that causes it, and ends as long after.
constexpr Duration kSilenceTolerance = 100ms;

class OutageFinder {
 public:
  OutageFinder(const RunDescription& description, const std::vector<HostEntry>& hosts,
               const std::vector<std::vector<SessionObservation>>& observations)
      : description_(description), hosts_(hosts), observations_(observations), own_outages_(hosts.size()) {}

  std::vector<Outage> find_all() {
    for (std::uint32_t host_index = 0; host_index < hosts_.size(); ++host_index) {
      add_losses(host_index);
      add_delays(host_index);
    }
    std::vector<Outage> outages;
    for (std::uint32_t host_index = 0; host_index < hosts_.size(); ++host_index) {
      std::ranges::copy(own_outages_[host_index], std::back_inserter(outages));
      for (const SessionObservation& session : observations_[host_index]) {
        for (const HostSilence& silence : session.silences) {
          add_network_outage(host_index, silence, outages);
        }
      }
    }
    // Nodes of a host that joined late are still starting at time 0.
    std::erase_if(outages, [&](const Outage& outage) {
      return outage.kind != OutageKind::host_loss &&
             (outage.until < description_.started_at - 1s || outage.from >= description_.ended_at);
    });
    std::ranges::stable_sort(outages, {}, &Outage::from);
    return outages;
  }

 private:
  /// Returns the last time before `until` at which a peer may have received something from the host.
  Timestamp find_last_contact(std::uint32_t host_index, Timestamp until) const {
    std::optional<Timestamp> contact_at;
    for (const std::uint32_t peer_index : hosts_[host_index].peer_indices) {
      for (const SessionObservation& session : observations_.at(peer_index)) {
        Timestamp heard_until = std::min(session.observed_until, until);
        for (const HostSilence& silence : session.silences) {
          if (silence.peer_index == host_index && silence.until >= heard_until - kSilenceTolerance) {
            heard_until = std::min(heard_until, silence.from);
          }
        }
        // A peer whose own record ends notes no silence, but then nothing shows the host's effect on it either.
        if (heard_until > session.start.at + kSilenceTolerance) {
          contact_at = std::max(contact_at.value_or(heard_until), heard_until);
        }
      }
    }
    return contact_at.value_or(until);
  }

  void add_losses(std::uint32_t host_index) {
    const HostEntry& host = hosts_[host_index];
    const std::vector<SessionObservation>& sessions = observations_[host_index];
    if (sessions.empty() || host.sessions.front().is_late) {
      own_outages_[host_index].push_back(
          {.host_index = host_index, .nodes = host.nodes, .until = sessions.empty() ? kNever : sessions[0].start.at});
    }
    for (std::size_t index = 0; index < sessions.size(); ++index) {
      if (sessions[index].is_complete) {
        continue;
      }
      const SessionObservation* next = index + 1 < sessions.size() ? &sessions[index + 1] : nullptr;
      const Timestamp from = std::min(sessions[index].observed_until, description_.ended_at - 1ms);
      const Timestamp until = next != nullptr ? next->start.at : kNever;
      const Timestamp contact_at = find_last_contact(host_index, std::min(until, description_.ended_at));
      own_outages_[host_index].push_back(
          {.host_index = host_index,
           .nodes = host.nodes,
           .from = from,
           .until = until,
           .unobserved_until = std::max(contact_at, from + kChunkInterval) + kLastEffectDelay,
           .is_disk_lost = next == nullptr || !next->start.has_kept_files,
           .clock_step = sessions[index].clock_step});
    }
  }

  void add_delays(std::uint32_t host_index) {
    for (const SessionObservation& session : observations_[host_index]) {
      for (const HostSilence& silence : session.silences) {
        if (silence.peer_index == host_index) {
          own_outages_[host_index].push_back({.kind = OutageKind::host_stall,
                                              .host_index = host_index,
                                              .nodes = hosts_[host_index].nodes,
                                              .from = silence.from,
                                              .until = silence.until});
        }
      }
      for (const LateAction& action : session.late_actions) {
        own_outages_[host_index].push_back({.kind = OutageKind::late_action,
                                            .host_index = host_index,
                                            .nodes = {action.node},
                                            .from = action.due_at,
                                            .until = action.applied_at,
                                            .unobserved_until = action.applied_at});
      }
    }
  }

  bool is_explained_by_host(std::uint32_t host_index, const HostSilence& silence) const {
    return std::ranges::any_of(own_outages_.at(host_index), [&](const Outage& outage) {
      return outage.kind != OutageKind::late_action && outage.from <= silence.from + kSilenceTolerance &&
             silence.until - kSilenceTolerance <= outage.until;
    });
  }

  void add_network_outage(std::uint32_t host_index, const HostSilence& silence, std::vector<Outage>& outages) const {
    if (silence.peer_index == host_index) {
      return;
    }
    Outage outage{.kind = OutageKind::network,
                  .host_index = host_index,
                  .peer_index = silence.peer_index,
                  .nodes = hosts_[host_index].nodes,
                  .from = silence.from,
                  .until = silence.until};
    if (!outage.nodes.empty() && !hosts_.at(silence.peer_index).nodes.empty() &&
        !is_explained_by_host(silence.peer_index, silence)) {
      outages.push_back(outage);
    }
    outage.kind = OutageKind::feed;
    for (const auto& [station_index, source_index] :
         {std::pair(host_index, silence.peer_index), std::pair(silence.peer_index, host_index)}) {
      outage.nodes.clear();
      std::ranges::copy_if(hosts_.at(station_index).nodes, std::back_inserter(outage.nodes),
                           [&, index = source_index](NodeId node) {
                             return std::ranges::count(hosts_.at(index).fed_substations, node) > 0;
                           });
      if (!outage.nodes.empty() && !is_explained_by_host(station_index, silence)) {
        outages.push_back(outage);
      }
    }
  }

  const RunDescription& description_;
  const std::vector<HostEntry>& hosts_;
  const std::vector<std::vector<SessionObservation>>& observations_;
  /// The losses, stalls and late actions of each host.
  std::vector<std::vector<Outage>> own_outages_;
};

}  // namespace

std::vector<Outage> find_outages(const RunDescription& description, const std::vector<HostEntry>& hosts,
                                 const std::vector<std::vector<SessionObservation>>& observations) {
  return OutageFinder(description, hosts, observations).find_all();
}

}  // namespace wabp
