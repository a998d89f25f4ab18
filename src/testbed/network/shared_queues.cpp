#include "testbed/network/shared_queues.hpp"

#include <numeric>

namespace wabp {
namespace {

constexpr double kWitnessRateFactor = 2;
/// A datagram on a longer path bypasses its receiver's queue, so that its record does not wait that long.
constexpr Duration kMaxQueuedPathDelay = 100ms;

std::optional<double> get_access_mbit_s(const Plan& plan, const NetworkSettings& settings, const PlanNode& node) {
  if (node.is_master) {
    return settings.master_access_mbit_s;
  }
  if (settings.substation_access_mbit_s && std::ranges::count(get_area(plan, node.area).witnesses, node.id) > 0) {
    return kWitnessRateFactor * *settings.substation_access_mbit_s;
  }
  return settings.substation_access_mbit_s;
}

}  // namespace

Duration SharedQueues::Queue::get_serialization_time(const Transit& transit) const {
  return compute_serialization_time(nanoseconds_per_byte, transit.datagram.bytes.size());
}

SharedQueues::Transit& SharedQueues::Queue::pop_transit(std::size_t class_index) {
  Transit& transit = *waiting[class_index].front();
  waiting[class_index].pop_front();
  backlogs[class_index] -= get_serialization_time(transit);
  return transit;
}

SharedQueues::SharedQueues(const Plan& plan, const NetworkSettings& settings, Duration lookahead)
    : lookahead_(lookahead),
      shared_links_(plan.communication.links.size()),
      first_egress_index_(2 * shared_links_.size()),
      first_ingress_index_(first_egress_index_ + kMaxNetworkCount * plan.nodes.size()),
      queues_(first_ingress_index_ + kMaxNetworkCount * plan.nodes.size()) {
  const auto create_queues = [this](std::size_t first_index, std::size_t second_index, double rate_mbit_s) {
    queues_[first_index].nanoseconds_per_byte = to_nanoseconds_per_byte(rate_mbit_s);
    queues_[second_index].nanoseconds_per_byte = to_nanoseconds_per_byte(rate_mbit_s);
    is_empty_ = false;
  };
  const std::vector<double> loads_percent =
      settings.bandwidth_mbit_s ? std::vector<double>{} : compute_link_loads_percent(plan);
  for (std::size_t link = 0; link < loads_percent.size(); ++link) {
    if (is_overloaded(plan, loads_percent[link])) {
      shared_links_[link] = true;
      create_queues(2 * link, 2 * link + 1, plan.communication.links[link].bandwidth_mbit_s);
    }
  }
  for (const PlanNode& node : plan.nodes) {
    const std::optional<double> rate_mbit_s = get_access_mbit_s(plan, settings, node);
    for (NetworkIndex network = 0; rate_mbit_s && network < kMaxNetworkCount; ++network) {
      const std::uint32_t egress_index = get_egress_index(node.id, network);
      create_queues(egress_index, egress_index + first_ingress_index_ - first_egress_index_, *rate_mbit_s);
    }
  }
}

std::uint32_t SharedQueues::get_egress_index(NodeId node, NetworkIndex network) const {
  return first_egress_index_ + kMaxNetworkCount * to_underlying(node) + network;
}

bool SharedQueues::add_transit(Transit& transit) {
  const std::lock_guard lock(mutex_);
  const SentDatagram& datagram = transit.datagram;
  const auto prepend_queue = [&](std::uint32_t queue_index) {
    if (queues_[queue_index].nanoseconds_per_byte > 0) {
      transit.queue_indices.push_back(queue_index);
    }
  };
  // A datagram that its path loses still occupies its sender's access link.
  if (const std::optional<Timestamp> arrival = transit.transmission.get_first_delivery()) {
    if (*arrival - datagram.sent_at <= kMaxQueuedPathDelay) {
      prepend_queue(get_egress_index(datagram.destination, datagram.network) + first_ingress_index_ -
                    first_egress_index_);
    }
    std::for_each(transit.transmission.shared_links.rbegin(), transit.transmission.shared_links.rend(), prepend_queue);
  }
  prepend_queue(get_egress_index(datagram.source, datagram.network));
  if (transit.queue_indices.empty()) {
    return false;
  }
  transit.queued_at = datagram.sent_at;
  route_transit(transit);
  return true;
}

void SharedQueues::advance_to(Timestamp now, std::vector<Transit*>& finished, std::vector<Transit*>& output) {
  const std::lock_guard lock(mutex_);
  while (!events_.empty() && events_.top().due_at <= now) {
    const Event event = events_.top();
    events_.pop();
    if (event.transit != nullptr) {
      enqueue_transit(event.queue_index, *event.transit);
    } else {
      serve_queue(event.queue_index);
    }
  }
  finished.swap(output);
}

Timestamp SharedQueues::get_next_event_time() const {
  const std::lock_guard lock(mutex_);
  return events_.empty() ? kNever : events_.top().due_at;
}

void SharedQueues::schedule_event(Timestamp time, std::uint32_t queue_index, Transit* transit) {
  events_.push({is_ingress(queue_index) ? time - lookahead_ : time, event_count_++, queue_index, transit});
}

void SharedQueues::route_transit(Transit& transit) {
  if (transit.queue_indices.empty()) {
    transit.finished->push_back(&transit);
    return;
  }
  const std::uint32_t queue_index = transit.queue_indices.back();
  transit.queue_indices.pop_back();
  if (is_ingress(queue_index)) {
    transit.queued_at = transit.transmission.delivery_times.front();
  }
  schedule_event(transit.queued_at, queue_index, &transit);
}

void SharedQueues::enqueue_transit(std::uint32_t queue_index, Transit& transit) {
  Queue& queue = queues_[queue_index];
  if (!queue.is_service_scheduled && queue.busy_until <= transit.queued_at) {
    start_transmission(queue_index, transit, transit.queued_at);
    return;
  }
  const std::size_t class_index = to_underlying(transit.datagram.traffic_class);
  const Duration shortest_wait =
      std::accumulate(queue.backlogs.begin() + class_index, queue.backlogs.end(), queue.busy_until - transit.queued_at);
  if (shortest_wait > NetworkModel::kMaxQueueDelay) {
    drop_transit(transit);
    return;
  }
  queue.waiting.resize(kTrafficClassCount);
  queue.waiting[class_index].push_back(&transit);
  queue.backlogs[class_index] += queue.get_serialization_time(transit);
  if (!std::exchange(queue.is_service_scheduled, true)) {
    schedule_event(queue.busy_until, queue_index, nullptr);
  }
}

void SharedQueues::serve_queue(std::uint32_t queue_index) {
  Queue& queue = queues_[queue_index];
  const Timestamp now = queue.busy_until;
  bool has_started = false;
  queue.is_service_scheduled = false;
  for (std::size_t class_index = kTrafficClassCount; class_index-- > 0;) {
    const std::deque<Transit*>& waiting = queue.waiting[class_index];
    while (!waiting.empty() && now - waiting.front()->queued_at > NetworkModel::kMaxQueueDelay) {
      drop_transit(queue.pop_transit(class_index));
    }
    if (!waiting.empty() && !std::exchange(has_started, true)) {
      Transit& transit = queue.pop_transit(class_index);
      start_transmission(queue_index, transit, std::max(now, transit.queued_at));
    }
    queue.is_service_scheduled |= !waiting.empty();
  }
  if (queue.is_service_scheduled) {
    schedule_event(queue.busy_until, queue_index, nullptr);
  }
}

void SharedQueues::start_transmission(std::uint32_t queue_index, Transit& transit, Timestamp now) {
  Queue& queue = queues_[queue_index];
  queue.busy_until = now + queue.get_serialization_time(transit);
  // A link's delay includes one datagram's serialization; an access link has no delay of its own.
  const Timestamp departure = is_link(queue_index) ? now : queue.busy_until;
  transit.transmission.queue_wait += now - transit.queued_at;
  for (Timestamp& arrival : transit.transmission.delivery_times) {
    arrival += departure - transit.queued_at;
  }
  transit.queued_at = departure;
  route_transit(transit);
}

void SharedQueues::drop_transit(Transit& transit) {
  transit.transmission.delivery_times.clear();
  transit.transmission.is_queue_drop = true;
  transit.finished->push_back(&transit);
}

}  // namespace wabp
