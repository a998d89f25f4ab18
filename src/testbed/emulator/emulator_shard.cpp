#include "testbed/emulator/emulator_shard.hpp"

#include "common/wire/datagram.hpp"
#include "platform/runtime/clock.hpp"
#include "testbed/emulator/delay_line.hpp"

namespace wabp {
namespace {

constexpr Duration kHolderCheckInterval = 1ms;
constexpr Duration kStartupReportInterval = 50ms;
/// While a datagram is overdue by more than this, the shard leaves new ones in its socket, which bounds its memory.
constexpr Duration kMaxDeliveryBacklog = 100ms;
/// These let several threads deliver one broadcast or flood.
constexpr std::size_t kBroadcastQueueCount = 4;
constexpr std::size_t kFloodQueueCount = 4;
/// The copies of a flood that fall due within one such interval are sent together at its end.
using FloodBatchInterval = std::chrono::duration<std::int64_t, std::ratio<1, 2000>>;
/// In batches of copies. Bounds the memory of a queue to 20 MB.
constexpr std::size_t kMaxFloodQueueSize = 16'000;
/// Exceeds the interval at which a busy shard reads its socket.
constexpr Duration kSharedQueueCheckInterval = 250us;
constexpr std::size_t kDatagramsInFlightPerPath = 20;

bool has_command(ByteSpan datagram) {
  MessageReader reader(datagram);
  for (Message message; reader.read_message(message);) {
    if (std::holds_alternative<Command>(message) || std::holds_alternative<StagedDecision>(message)) {
      return true;
    }
  }
  return false;
}

}  // namespace

EmulatorShard::EmulatorShard(const ShardContext& context, ShardSettings settings, UdpSocket socket)
    : context_(context),
      settings_(std::move(settings)),
      area_(get_area(context.plan, get_node(context.plan, settings_.sources.front()).area)),
      socket_(std::move(socket)),
      network_(context.plan, context.scenario.network, context.scenario.seed, to_underlying(settings_.sources.front())),
      recorder_(context.topology),
      forwarder_(network_, context.shared_queues, recorder_, std::bind_front(&EmulatorShard::schedule_delivery, this)) {
  const auto add_exclusive_queues = [this](std::span<const NodeId> destinations) {
    for (const NodeId destination : destinations) {
      for (NetworkIndex network = 0; network < network_.count_networks(destination, destination); ++network) {
        exclusive_queues_.emplace(Interface{destination, network}, nullptr);
      }
    }
  };
  for (const NodeId source : settings_.sources) {
    for (NetworkIndex network = 0; network < network_.count_networks(source, source); ++network) {
      sources_by_address_[get_address({source, network})] = {source, network};
    }
    for (const AreaConfig& area : context.plan.areas) {
      if (area.id == area_.id || std::ranges::count(area.tie_substations, source) > 0) {
        prepare_paths(source, area.masters);
        add_exclusive_queues(area.masters);
        reported_epochs_[area.id] = {};
      }
    }
    if (is_master(area_, source)) {
      add_exclusive_queues({area_.witnesses.data(), area_.witnesses.size()});
    }
    if (is_master(area_, source) || std::ranges::count(area_.witnesses, source) > 0) {
      prepare_paths(source, get_served_substations(area_));
      shared_queue_count_ = kBroadcastQueueCount;
    }
  }
  create_queues();
}

void EmulatorShard::create_queues() {
  const auto append_shared_queues = [this](std::size_t count, std::size_t capacity) {
    std::generate_n(std::back_inserter(queues_), count,
                    [&] { return std::make_unique<DeliveryQueue>(DatagramSender(socket_, std::nullopt), capacity); });
  };
  append_shared_queues(shared_queue_count_, area_.substations.size());
  for (auto& [destination, queue] : exclusive_queues_) {
    const SocketAddress address = find_delay_line(destination.first).value_or(get_address(destination));
    queues_.push_back(std::make_unique<DeliveryQueue>(DatagramSender(socket_, address),
                                                      kDatagramsInFlightPerPath * settings_.sources.size()));
    queue = queues_.back().get();
  }
  append_shared_queues(kFloodQueueCount, 0);
}

void EmulatorShard::prepare_paths(NodeId source, std::span<const NodeId> destinations) {
  const Timestamp now = read_system_time();
  for (const NodeId destination : destinations) {
    if (destination != source) {
      const Duration delay = network_.get_conditions(source, destination, now).delay;
      min_path_delay_ = std::min(min_path_delay_, find_delay_line(destination) ? Duration{} : delay);
    }
  }
}

DeliveryQueue& EmulatorShard::select_queue(Interface destination) {
  const auto entry = exclusive_queues_.find(destination);
  return entry != exclusive_queues_.end() ? *entry->second
                                          : *queues_[to_underlying(destination.first) % shared_queue_count_];
}

std::optional<SocketAddress> EmulatorShard::find_delay_line(NodeId destination) const {
  return context_.delay_lines.empty() ? std::nullopt : context_.delay_lines[to_underlying(destination)];
}

void EmulatorShard::queue_datagram(DeliveryQueue& queue, Interface destination, Timestamp sent_at, Timestamp due_at,
                                   Delivery delivery, ByteSpan bytes) const {
  if (const std::optional<SocketAddress> delay_line = find_delay_line(destination.first)) {
    delivery.destination = *delay_line;
    queue.push_datagram(sent_at, delivery, as_span(make_held_datagram(bytes, sent_at, due_at)));
  } else {
    delivery.destination = get_address(destination);
    queue.push_datagram(due_at, delivery, bytes);
  }
}

void EmulatorShard::apply_request(const EmulatorRequest& request) {
  const std::lock_guard lock(receive_mutex_);
  std::visit([this](const auto& alternative) { this->handle_request(alternative); }, request);
}

bool EmulatorShard::poll_socket(Timestamp now, Duration min_interval, std::vector<EmulatorReport>& reports) {
  std::unique_lock lock(receive_mutex_, std::defer_lock);
  if (now <= drained_at_.load() + min_interval || is_overloaded(now) || !lock.try_lock()) {
    return false;
  }
  const bool has_backlog = receive_datagrams();
  if (!has_backlog) {
    drained_at_ = now;
  }
  for (auto& [source, flood] : floods_) {
    flood.send_due_copies(now, forwarder_);
  }
  forwarder_.advance_to(now);
  if (context_.shared_queues != nullptr) {
    next_queue_check_ = forwarder_.has_queued_datagrams() ? now + kSharedQueueCheckInterval : kNever;
  }
  queue_flood_batches(now);
  report_activity(now);
  report_traffic(now);
  std::ranges::move(reports_, std::back_inserter(reports));
  reports_.clear();
  return has_backlog;
}

bool EmulatorShard::send_due_datagrams(Timestamp now, DeliveryLog& log) {
  bool has_sent = false;
  for (const std::unique_ptr<DeliveryQueue>& queue : queues_) {
    has_sent |= queue->send_due_datagrams(now, log);
  }
  return has_sent;
}

Timestamp EmulatorShard::get_next_due_time() const {
  Timestamp due_at = next_queue_check_.load(std::memory_order_relaxed);
  for (const std::unique_ptr<DeliveryQueue>& queue : queues_) {
    due_at = std::min(due_at, queue->get_next_due_time());
  }
  return due_at;
}

std::uint64_t EmulatorShard::count_overflows() const {
  return socket_.count_receive_drops() + dropped_copy_count_ - startup_overflow_count_;
}

void EmulatorShard::handle_request(const BeginScenario& /*request*/) {
  is_starting_ = false;
  startup_overflow_count_ = count_overflows();
}

void EmulatorShard::handle_request(const NetworkChange& change) { network_.add_change(change); }

void EmulatorShard::handle_request(const DecisionTrigger& trigger) {
  if (has_source(trigger.master)) {
    detectors_.emplace_back(trigger);
  }
}

void EmulatorShard::handle_request(const SetFloodRate& request) {
  floods_.erase(request.node);
  if (request.datagrams_per_second > 0 && has_source(request.node)) {
    floods_.try_emplace(request.node, request.datagrams_per_second, read_system_time());
  }
}

void EmulatorShard::handle_request(const UnsentDatagram& datagram) {
  if (const std::optional<DatagramHeader> header = decode_header(datagram.bytes);
      header && has_source(datagram.source)) {
    receive_datagrams();
    forwarder_.record_unsent_datagram(
        {.source = datagram.source, .destination = header->receiver, .bytes = datagram.bytes, .sent_at = datagram.at});
  }
}

bool EmulatorShard::is_overloaded(Timestamp now) const {
  return std::any_of(queues_.begin(), queues_.end() - kFloodQueueCount,
                     [&](const auto& queue) { return queue->get_next_due_time() < now - kMaxDeliveryBacklog; });
}

bool EmulatorShard::receive_datagrams() {
  const std::span<const ReceivedDatagram> batch = socket_.receive_batch();
  for (const ReceivedDatagram& datagram : batch) {
    const auto source = sources_by_address_.find(datagram.source);
    const std::optional<DatagramHeader> header = decode_header(datagram.bytes);
    if (!header || to_underlying(header->receiver) >= context_.node_addresses.size()) {
      continue;
    }
    if (source != sources_by_address_.end()) {
      accept_datagram(source->second, header->receiver, datagram);
    } else if (header->is_from_watchdog() && has_source(header->sender)) {
      // A watchdog sends from a port of the kernel's choice.
      const bool is_second = network_.count_networks(header->sender, header->receiver) > 1 &&
                             datagram.source.host == get_address({header->sender, 1}).host;
      accept_datagram({header->sender, is_second ? 1 : 0}, header->receiver, datagram);
    }
  }
  return batch.size() == socket_.get_batch_size();
}

void EmulatorShard::accept_datagram(Interface source, NodeId destination, const ReceivedDatagram& datagram) {
  check_triggers(source.first, datagram);
  SentDatagram sent{source.first,           destination,    source.second,
                    datagram.traffic_class, datagram.bytes, datagram.received_at};
  if (const auto flood = floods_.find(source.first); flood != floods_.end() && is_master(area_, destination)) {
    flood->second.set_datagram(sent);
  }
  forwarder_.forward_datagram(sent);
}

void EmulatorShard::schedule_delivery(const SentDatagram& datagram, Transmission& transmission) {
  const Interface destination{datagram.destination, datagram.network};
  for (Timestamp& due_at : transmission.delivery_times) {
    if (!datagram.is_flood_copy) {
      queue_datagram(select_queue(destination), destination, datagram.sent_at, due_at,
                     {.is_command = is_master(area_, datagram.source) && has_command(datagram.bytes)}, datagram.bytes);
      continue;
    }
    due_at = std::chrono::ceil<FloodBatchInterval>(due_at);
    if (FloodBatch& batch = flood_batches_[{due_at, {datagram.source, destination}}]; batch.copy_count++ == 0) {
      batch.bytes.assign(datagram.bytes.begin(), datagram.bytes.end());
    }
  }
}

void EmulatorShard::check_triggers(NodeId source, const ReceivedDatagram& datagram) {
  detectors_.remove_if([&](DecisionDetector& detector) {
    const DecisionTrigger& trigger = detector.get_trigger();
    const TriggerOutcome outcome =
        trigger.master == source ? detector.observe_datagram(datagram.bytes) : TriggerOutcome::waiting;
    if (outcome == TriggerOutcome::waiting) {
      return false;
    }
    if (std::optional<NetworkChange> cut = trigger.cut; cut && outcome == TriggerOutcome::fired) {
      cut->from = datagram.received_at;
      network_.add_change(*cut);
    }
    reports_.emplace_back(TriggerFiring{trigger.id, datagram.received_at, outcome});
    return true;
  });
}

void EmulatorShard::queue_flood_copies(Timestamp now, Timestamp due_at, Interface destination, ByteSpan bytes,
                                       std::size_t copy_count) {
  while (copy_count > 0) {
    const Delivery delivery{.copy_count = std::min(copy_count, Delivery::kMaxCopyCount)};
    copy_count -= delivery.copy_count;
    DeliveryQueue& queue = *queues_[queues_.size() - 1 - flood_batch_count_++ % kFloodQueueCount];
    if (queue.get_size() < kMaxFloodQueueSize) {
      queue_datagram(queue, destination, now, due_at, delivery, bytes);
    } else {
      dropped_copy_count_ += delivery.copy_count;
    }
  }
}

void EmulatorShard::queue_flood_batches(Timestamp now) {
  for (const auto& [key, batch] : std::exchange(flood_batches_, {})) {
    queue_flood_copies(now, key.first, key.second.second, batch.bytes, batch.copy_count);
  }
}

void EmulatorShard::report_traffic(Timestamp now) {
  if (context_.streams_record && now >= next_traffic_report_) {
    next_traffic_report_ = now - now.time_since_epoch() % kChunkInterval + kChunkInterval;
    reports_.emplace_back(
        TrafficReport{traffic_report_count_++,
                      now,
                      {settings_.sources.front(), change_tracker_.collect_changes(recorder_.get_record(), now)}});
  }
}

std::optional<TrafficReport> EmulatorShard::make_final_traffic_report(Timestamp now) {
  if (!context_.streams_record) {
    return std::nullopt;
  }
  return TrafficReport{traffic_report_count_++,
                       now,
                       {settings_.sources.front(), change_tracker_.collect_final_changes(recorder_.get_record())}};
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
      reports_.emplace_back(ActivityReport{area, settings_.sources.front(), activity});
    }
  }
}

}  // namespace wabp
