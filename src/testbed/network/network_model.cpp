#include "testbed/network/network_model.hpp"

#include <algorithm>
#include <limits>

namespace wabp {
namespace {

constexpr std::uint64_t kRandomStream = 0x6E65'7400;
/// Ethernet, IPv4 and UDP headers.
constexpr std::size_t kOverheadSize = 46;
/// An expired change is kept this long, because send times on different paths need not be in order.
constexpr Duration kChangeRetention = 1s;

Timestamp get_end(const NetworkChange& change) { return change.duration ? change.from + *change.duration : kNever; }

bool is_active(const NetworkChange& change, Timestamp now) { return change.from <= now && now < get_end(change); }

bool has_target_and_peer(const NetworkChange& change, NodeId target, NodeId peer) {
  return std::binary_search(change.targets.begin(), change.targets.end(), target) &&
         (change.peers.empty() || std::binary_search(change.peers.begin(), change.peers.end(), peer));
}

bool affects_path(const NetworkChange& change, NodeId source, NodeId destination) {
  return has_target_and_peer(change, source, destination) ||
         (!change.is_one_way && has_target_and_peer(change, destination, source));
}

bool uses_any_link(const NodePath& route, const std::vector<LinkIndex>& links) {
  return std::find_first_of(route.links.begin(), route.links.end(), links.begin(), links.end()) != route.links.end();
}

}  // namespace

Duration compute_serialization_time(double nanoseconds_per_byte, std::size_t payload_size) {
  return Duration{static_cast<Duration::rep>(nanoseconds_per_byte * static_cast<double>(payload_size + kOverheadSize))};
}

bool is_on_second_network(const NetworkSettings& settings, std::uint64_t seed, NodeId node) {
  constexpr std::uint64_t kFirstNodeStream = 0x6E65'7500'0000;
  return settings.network_count > 1 &&
         !Random(seed, kFirstNodeStream + to_underlying(node)).draw_bernoulli(settings.one_network_percent / 100);
}

NetworkModel::NetworkModel(const Plan& plan, const NetworkSettings& settings, std::uint64_t seed,
                           std::uint64_t shard_index)
    : plan_(&plan),
      settings_(settings),
      path_model_(plan),
      shared_links_(plan.communication.links.size()),
      random_(seed, kRandomStream + shard_index) {
  for (const PlanNode& node : plan.nodes) {
    network_counts_.push_back(is_on_second_network(settings, seed, node.id) ? 2 : 1);
  }
}

void NetworkModel::add_change(const NetworkChange& change) {
  changes_.push_back(change);
  ++change_count_;
}

void NetworkModel::clear_changes() {
  changes_.clear();
  ++change_count_;
}

Transmission NetworkModel::transmit_datagram(NodeId source, NodeId destination, std::size_t size, Timestamp now,
                                             NetworkIndex network) {
  const bool has_two_paths = count_networks(source, destination) > 1;
  const InjectedConditions best = has_two_paths ? get_conditions(source, destination, now) : InjectedConditions{};
  PathState& path = get_path(source, destination, network, now);
  Transmission transmission{.conditions = has_two_paths ? best : path.conditions,
                            .is_cut_drop = path.conditions.is_cut,
                            .shared_links = path.shared_links};
  const Timestamp departure = std::max(now, path.busy_until);
  transmission.is_queue_drop = !transmission.is_cut_drop && departure - now > kMaxQueueDelay;
  if (transmission.is_cut_drop || transmission.is_queue_drop) {
    return transmission;
  }
  // The path's delay includes one datagram's serialization, so only the wait behind earlier datagrams is added.
  transmission.queue_wait = departure - now;
  path.busy_until = departure + compute_serialization_time(path.nanoseconds_per_byte, size);
  if (draw_loss(path)) {
    return transmission;
  }
  const Timestamp arrival = departure + path.conditions.delay;
  auto& times = transmission.delivery_times;
  times.push_back(arrival + draw_jitter());
  if (settings_.duplicate_percent > 0 && random_.draw_bernoulli(settings_.duplicate_percent / 100)) {
    const Timestamp duplicate_arrival = arrival + draw_jitter();
    times = {std::min(times[0], duplicate_arrival), std::max(times[0], duplicate_arrival)};
  }
  return transmission;
}

InjectedConditions NetworkModel::get_conditions(NodeId source, NodeId destination, Timestamp now) {
  const InjectedConditions first = get_path(source, destination, 0, now).conditions;
  if (count_networks(source, destination) == 1) {
    return first;
  }
  const InjectedConditions second = get_path(source, destination, 1, now).conditions;
  return std::tie(second.is_cut, second.delay) < std::tie(first.is_cut, first.delay) ? second : first;
}

NetworkModel::PathState& NetworkModel::get_path(NodeId source, NodeId destination, NetworkIndex network,
                                                Timestamp now) {
  const std::uint64_t key =
      std::uint64_t{network} << 32U | std::uint32_t{to_underlying(source)} << 16U | to_underlying(destination);
  const auto [entry, is_new] = paths_.try_emplace(key);
  PathState& path = entry->second;
  if (is_new) {
    path.network = network;
    path.intact_route =
        network == 0 ? path_model_.find_path(source, destination) : path_model_.find_second_path(source, destination);
  }
  if (is_new || path.change_count != change_count_ || now >= path.valid_until) {
    update_path(path, source, destination, now);
  }
  return path;
}

void NetworkModel::update_path(PathState& path, NodeId source, NodeId destination, Timestamp now) {
  std::erase_if(changes_, [&](const NetworkChange& change) { return get_end(change) < now - kChangeRetention; });
  path.change_count = change_count_;
  path.valid_until = find_next_transition(now);
  InjectedConditions& conditions = path.conditions;
  conditions = {.jitter = settings_.jitter, .loss_percent = settings_.loss_percent};
  update_route(path, source, destination, now);
  for (const NetworkChange& change : changes_) {
    if (is_active(change, now) && affects_path(change, source, destination)) {
      conditions.is_cut |= change.kind == NetworkChangeKind::cut ||
                           (change.kind == NetworkChangeKind::cut_network && change.network == path.network);
      conditions.delay += change.extra_delay;
      conditions.loss_percent += (100 - conditions.loss_percent) * change.loss_percent / 100;
    }
  }
}

void NetworkModel::update_route(PathState& path, NodeId source, NodeId destination, Timestamp now) {
  std::vector<LinkIndex> rerouted_links;
  std::vector<LinkIndex> undetected_links;
  for (const NetworkChange& change : changes_) {
    if (path.network == 0 && is_active(change, now)) {
      auto& links = now >= change.from + settings_.reroute ? rerouted_links : undetected_links;
      links.insert(links.end(), change.links.begin(), change.links.end());
    }
  }
  const NodePath* route = path.intact_route ? &*path.intact_route : nullptr;
  std::optional<NodePath> detour;
  if (route != nullptr && uses_any_link(*route, rerouted_links)) {
    path.conditions.delay = route->delay;
    detour = path_model_.find_path(source, destination, rerouted_links);
    route = detour ? &*detour : nullptr;
  }
  path.conditions.is_cut = route == nullptr || uses_any_link(*route, undetected_links);
  if (route != nullptr) {
    path.conditions.delay = route->delay;
    update_links(path, source, *route);
  }
}

void NetworkModel::update_links(PathState& path, NodeId source, const NodePath& route) const {
  double bottleneck_mbit_s = std::numeric_limits<double>::infinity();
  path.shared_links.clear();
  for (const LinkDirection direction : get_link_directions(*plan_, source, route.links)) {
    if (shared_links_[direction / 2]) {
      path.shared_links.push_back(direction);
    } else {
      bottleneck_mbit_s = std::min(bottleneck_mbit_s, plan_->communication.links[direction / 2].bandwidth_mbit_s);
    }
  }
  path.nanoseconds_per_byte = to_nanoseconds_per_byte(settings_.bandwidth_mbit_s.value_or(bottleneck_mbit_s));
}

Timestamp NetworkModel::find_next_transition(Timestamp now) const {
  Timestamp next_transition = kNever;
  for (const NetworkChange& change : changes_) {
    for (const Timestamp transition : {change.from, change.from + settings_.reroute, get_end(change)}) {
      if (transition > now) {
        next_transition = std::min(next_transition, transition);
      }
    }
  }
  return next_transition;
}

/// The two-state Gilbert model. Bursts are longer than configured where the loss rate cannot be reached otherwise.
bool NetworkModel::draw_loss(PathState& path) {
  const double loss = path.conditions.loss_percent / 100;
  if (loss <= 0 || loss >= 1) {
    path.is_in_loss_burst = false;
    return loss >= 1;
  }
  const double loss_odds = loss / (1 - loss);
  const double exit_probability = 1 / std::max(settings_.loss_burst_length, loss_odds);
  path.is_in_loss_burst =
      random_.draw_bernoulli(path.is_in_loss_burst ? 1 - exit_probability : loss_odds * exit_probability);
  return path.is_in_loss_burst;
}

Duration NetworkModel::draw_jitter() {
  return std::chrono::duration_cast<Duration>(settings_.jitter * random_.draw_uniform());
}

}  // namespace wabp
