#include "testbed/emulator/emulator_shard.hpp"

#include <linux/sock_diag.h>

#include "runtime/clock.hpp"
#include "wire/datagram.hpp"

namespace wabp {
namespace {

constexpr Duration kMaxSleep = 20ms;
constexpr Duration kHolderCheckInterval = 1ms;
constexpr Duration kStartupReportInterval = 50ms;
/// With shorter path delays, a shard that has datagrams in flight still wakes for each arrival.
constexpr Duration kMinDelayForTimedReceive = 1ms;

std::uint64_t count_receive_overflows(const UdpSocket& socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof values;
  ::getsockopt(socket.get_descriptor(), SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  return values[SK_MEMINFO_DROPS];
}

}  // namespace

EmulatorShard::EmulatorShard(const Scenario& scenario, const Plan& plan, const Topology& topology,
                             ShardSettings settings, UdpSocket& socket, ControlChannel& channel)
    : settings_(std::move(settings)),
      area_(get_area(plan, get_node(plan, settings_.sources.front()).area)),
      socket_(socket),
      channel_(channel),
      network_(plan, scenario.network, scenario.seed, to_underlying(settings_.sources.front())),
      recorder_(topology) {
  const Timestamp now = read_system_time();
  const auto prepare_paths = [&](NodeId source, std::span<const NodeId> destinations) {
    for (const NodeId destination : destinations) {
      if (destination != source) {
        min_path_delay_ = std::min(min_path_delay_, network_.get_conditions(source, destination, now).delay);
      }
    }
  };
  for (const NodeId source : settings_.sources) {
    sources_by_address_[settings_.node_addresses[to_underlying(source)]] = source;
    for (const AreaConfig& area : plan.areas) {
      if (area.id == area_.id || std::ranges::count(area.tie_substations, source) > 0) {
        prepare_paths(source, area.masters);
        reported_epochs_[area.id] = {};
      }
    }
    if (is_master(area_, source) || std::ranges::count(area_.witnesses, source) > 0) {
      prepare_paths(source, area_.substations);
      prepare_paths(source, area_.tie_substations);
    }
  }
}

TrafficRecord EmulatorShard::run_until_stopped() {
  for (Timestamp now = read_system_time(); now < stop_at_; now = read_system_time()) {
    deliver_due_datagrams();
    const bool has_backlog = receive_datagrams();
    generate_floods(now);
    report_activity(now);
    wait_for_work(now, has_backlog);
  }
  summary_.overflow_count += count_receive_overflows(socket_);
  channel_.send_message(ShardReport{summary_});
  return recorder_.take_record();
}

void EmulatorShard::handle_request(const BeginScenario& /*request*/) {
  is_starting_ = false;
  summary_ = {.overflow_count = -count_receive_overflows(socket_)};
}

void EmulatorShard::handle_request(const StopRun& request) { stop_at_ = request.at; }

void EmulatorShard::handle_request(const NetworkChange& change) { network_.add_change(change); }

void EmulatorShard::handle_request(const DecisionTrigger& trigger) { detectors_.emplace_back(trigger); }

void EmulatorShard::handle_request(const SetFloodRate& request) {
  floods_.erase(request.node);
  if (request.datagrams_per_second > 0) {
    floods_.try_emplace(request.node, request.node, request.datagrams_per_second, read_system_time());
  }
}

void EmulatorShard::handle_request(const UnsentDatagram& datagram) {
  receive_datagrams();
  if (const std::optional<DatagramHeader> header = decode_header(datagram.bytes)) {
    recorder_.record_datagram({datagram.source, datagram.bytes, datagram.at, std::nullopt,
                               network_.get_conditions(datagram.source, header->receiver, datagram.at)});
  }
}

bool EmulatorShard::receive_datagrams() {
  const std::span<const ReceivedDatagram> batch = socket_.receive_batch();
  for (const ReceivedDatagram& datagram : batch) {
    const auto source = sources_by_address_.find(datagram.source);
    const std::optional<DatagramHeader> header = decode_header(datagram.bytes);
    if (source != sources_by_address_.end() && header &&
        to_underlying(header->receiver) < settings_.node_addresses.size()) {
      accept_datagram(source->second, header->receiver, datagram);
    }
  }
  return batch.size() == socket_.get_batch_size();
}

void EmulatorShard::accept_datagram(NodeId source, NodeId destination, const ReceivedDatagram& datagram) {
  check_triggers(source, datagram);
  const Transmission transmission = transmit_datagram(source, destination, datagram.bytes, datagram.received_at);
  recorder_.record_datagram(
      {source, datagram.bytes, datagram.received_at, transmission.get_first_delivery(), transmission.conditions});
  if (const auto flood = floods_.find(source); flood != floods_.end() && is_master(area_, destination)) {
    flood->second.set_datagram(destination, datagram.bytes, transmission);
  }
}

void EmulatorShard::check_triggers(NodeId source, const ReceivedDatagram& datagram) {
  detectors_.remove_if([&](DecisionDetector& detector) {
    const DecisionTrigger& trigger = detector.get_trigger();
    if (trigger.master != source || !detector.observe_datagram(datagram.bytes)) {
      return false;
    }
    if (std::optional<NetworkChange> cut = trigger.cut) {
      cut->from = datagram.received_at;
      network_.add_change(*cut);
    }
    channel_.send_message(ShardReport{TriggerFiring{trigger.id, datagram.received_at}});
    return true;
  });
}

Transmission EmulatorShard::transmit_datagram(NodeId source, NodeId destination, ByteSpan bytes, Timestamp sent_at) {
  Transmission transmission = network_.transmit_datagram(source, destination, bytes.size(), sent_at);
  for (const Timestamp due_at : transmission.delivery_times) {
    queue_.push_datagram(due_at, settings_.node_addresses[to_underlying(destination)], bytes);
  }
  return transmission;
}

void EmulatorShard::generate_floods(Timestamp now) {
  for (auto& [source, flood] : floods_) {
    flood.send_due_copies(now, recorder_, [this](auto... arguments) { return this->transmit_datagram(arguments...); });
  }
}

void EmulatorShard::deliver_due_datagrams() {
  Timestamp now = read_system_time();
  for (Timestamp due_at; (due_at = queue_.get_next_due_time()) <= now;) {
    const DelayedDatagram& datagram = queue_.pop_datagram();
    if (!socket_.send_datagram(datagram.destination, as_span(datagram.bytes)) && errno == EAGAIN) {
      ++summary_.overflow_count;
    }
    now = read_system_time();
    summary_.lateness.record_action(due_at, now);
  }
}

void EmulatorShard::report_activity(Timestamp now) {
  if (now < next_activity_check_) {
    return;
  }
  next_activity_check_ =
      now + (is_master(area_, settings_.sources.back()) ? kHolderCheckInterval : kStartupReportInterval);
  const bool is_report_due = is_starting_ && now >= next_activity_report_;
  if (is_report_due) {
    next_activity_report_ = now + kStartupReportInterval;
  }
  for (auto& [area, reported_epoch] : reported_epochs_) {
    const AreaActivity activity = recorder_.get_area_activity(area, now);
    const Epoch epoch = std::max(activity.masters[0].claimed_epoch, activity.masters[1].claimed_epoch);
    if (std::exchange(reported_epoch, epoch) != epoch || is_report_due) {
      channel_.send_message(ShardReport{ActivityReport{area, settings_.sources.front(), activity}});
    }
  }
}

void EmulatorShard::wait_for_work(Timestamp woke_at, bool has_backlog) {
  // A delay counts from the kernel's receive timestamp, so a busy shard need not wake for each arrival. That also
  // spares each sender the cost of a wake-up.
  const bool is_busy = queue_.get_next_due_time() != kNever;
  const bool is_receive_timed = is_busy && min_path_delay_ >= kMinDelayForTimedReceive;
  const Duration max_sleep = is_receive_timed ? std::min(min_path_delay_ / 2, kMaxSleep) : kMaxSleep;
  // Shards that share a core then share one timer interrupt.
  const Duration interval = settings_.min_wake_interval;
  const Timestamp next_multiple{(woke_at.time_since_epoch() / interval + 1) * interval};
  const Timestamp wake_at =
      std::min({std::max(queue_.get_next_due_time(), next_multiple), woke_at + max_sleep, stop_at_});
  std::array descriptors{channel_.make_poll_entry(), pollfd{.fd = socket_.get_descriptor(), .events = POLLIN}};
  wait_for_events(std::span(descriptors).first(is_receive_timed ? 1 : 2),
                  has_backlog ? Duration{} : wake_at - read_system_time());
  if (descriptors[0].revents != 0) {
    channel_.receive_messages<ShardRequest>([this](const auto& request) { this->handle_request(request); });
  }
}

}  // namespace wabp
