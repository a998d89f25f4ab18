#include "testbed/feed/grid_replica.hpp"

#include "common/wire/codec.hpp"

namespace wabp {
namespace {

/// The lookahead minus this interval must cover a substation's sleep between two idle frames.
constexpr Duration kSendInterval = 10ms;
/// How often the measurements of a substation follow its drifting clock.
constexpr Duration kDriftUpdateInterval = 5ms;
/// Between two statuses of a replica that reaches no checkpoint. Each subscribes it to the log.
constexpr Duration kMaxStatusInterval = 2 * kDigestInterval;
/// Between two statuses of a replica that is missing inputs. Each requests a batch of those.
constexpr Duration kRetransmissionRequestInterval = 10ms;

}  // namespace

GridReplica::GridReplica(const Plan& plan, const std::vector<GridEvent>& events, std::uint64_t seed, UdpSocket socket,
                         ReplicaSettings settings)
    : plan_(plan),
      settings_(std::move(settings)),
      socket_(std::move(socket)),
      simulator_(plan, events, seed),
      status_{.area = settings_.area} {
  simulator_.enable_adaptive_step();
  simulator_.restrict_updates(settings_.area);
  // A stream has less than one update a nanosecond, so this exceeds every sequence number of an earlier replica.
  const auto first_sequence = static_cast<std::uint64_t>(settings_.read_time().time_since_epoch().count());
  if (settings_.area) {
    for (const NodeId substation : get_area(plan, *settings_.area).substations) {
      senders_.try_emplace(substation, first_sequence);
    }
  }
}

void GridReplica::process_events(Timestamp now) {
  receive_feed_datagrams(socket_, [this](const FeedDatagram& datagram, const ReceivedDatagram& received) {
    on_datagram(datagram, received.source);
  });
  const Tick previous_horizon = simulator_.get_horizon();
  if (previous_horizon < status_.sealed_horizon) {
    update_clock_offsets(now);
    simulate_step(select_step_end());
  }
  send_updates(now);
  record_progress(previous_horizon);
  const Duration status_interval = status_.is_missing_inputs ? kRetransmissionRequestInterval : kMaxStatusInterval;
  if (std::exchange(is_status_due_, false) || now >= status_sent_at_ + status_interval) {
    send_status(now);
  }
  next_deadline_ = simulator_.get_horizon() < status_.sealed_horizon ? now : status_sent_at_ + status_interval;
}

void GridReplica::on_datagram(const FeedDatagram& datagram, const SocketAddress& source) {
  if (const auto* batch = std::get_if<InputBatch>(&datagram.message)) {
    on_input_batch(*batch, datagram.payload);
  } else if (const auto* request = std::get_if<FeedRequest>(&datagram.message)) {
    if (const auto entry = senders_.find(NodeId{request->stream}); entry != senders_.end()) {
      entry->second.on_request(*request, source);
    }
  } else if (const auto* trip = std::get_if<FeedTrip>(&datagram.message)) {
    trip_sources_[trip->substation] = source;
    send_feed_datagram(socket_, settings_.sequencer_address, {*trip});
  } else if (const auto* acknowledgement = std::get_if<FeedTripAcknowledgement>(&datagram.message)) {
    if (const auto entry = trip_sources_.find(acknowledgement->trip.substation); entry != trip_sources_.end()) {
      send_feed_datagram(socket_, entry->second, {*acknowledgement});
    }
  }
}

void GridReplica::on_input_batch(const InputBatch& batch, ByteSpan payload) {
  Decoder decoder(payload);
  std::uint64_t end_index = batch.first_index;
  for (; !decoder.is_at_end(); ++end_index) {
    const auto input = decoder.read_value<SequencedInput>();
    const auto* trip = std::get_if<BreakerTrip>(&input.action);
    if (!decoder.is_valid() || (trip != nullptr && to_underlying(trip->breaker) >= plan_.terminals.size())) {
      return;
    }
    if (end_index >= status_.input_count) {
      out_of_order_inputs_.try_emplace(end_index, input);
    }
  }
  const std::uint64_t previous_count = status_.input_count;
  while (auto entry = out_of_order_inputs_.extract(status_.input_count)) {
    inputs_.push_back(entry.mapped());
    ++status_.input_count;
  }
  if (status_.input_count >= end_index) {
    status_.sealed_horizon = std::max(status_.sealed_horizon, batch.horizon);
  }
  known_log_size_ = std::max(known_log_size_, end_index);
  const bool was_missing_inputs = std::exchange(status_.is_missing_inputs, status_.input_count < known_log_size_);
  is_status_due_ |= status_.is_missing_inputs && (!was_missing_inputs || status_.input_count > previous_count);
}

Tick GridReplica::select_step_end() const {
  const Tick horizon = simulator_.get_horizon();
  if (horizon == Tick{}) {
    // The grid is in its steady state until the first input.
    return inputs_.empty() ? status_.sealed_horizon : std::min(status_.sealed_horizon, inputs_.front().tick);
  }
  return std::min(status_.sealed_horizon, horizon - horizon.time_since_epoch() % kDigestInterval + kDigestInterval);
}

void GridReplica::simulate_step(Tick step_end) {
  const UpdateHandler append_update = [this](const StationUpdate& update) {
    senders_.at(update.substation).append_update(update);
  };
  for (; !inputs_.empty() && inputs_.front().tick <= step_end; inputs_.pop_front()) {
    simulator_.simulate_to(inputs_.front().tick, append_update);
    std::visit([this](const auto& action) { this->apply_input(action); }, inputs_.front().action);
  }
  simulator_.simulate_to(step_end, append_update);
}

/// An offset changes no solution, so it can follow this host's clock instead of the log's ticks.
void GridReplica::update_clock_offsets(Timestamp now) {
  while (!pending_clock_changes_.empty() && pending_clock_changes_.begin()->first <= now) {
    const ClockErrorChange change = pending_clock_changes_.extract(pending_clock_changes_.begin()).mapped();
    if (senders_.contains(change.substation)) {
      drifting_clocks_[change.substation] = change.error;
      next_drift_update_ = now;
    }
  }
  if (now >= next_drift_update_) {
    next_drift_update_ = now + kDriftUpdateInterval;
    for (const auto& [substation, error] : drifting_clocks_) {
      simulator_.set_clock_offset(substation, error.get_offset(now));
    }
    std::erase_if(drifting_clocks_, [](const auto& entry) { return entry.second.drift_ppm == 0; });
  }
}

void GridReplica::send_updates(Timestamp now) {
  const Tick horizon = simulator_.get_horizon();
  const Duration idle_interval = std::max(kSendInterval, (horizon - now) / 3);
  for (auto& [substation, sender] : senders_) {
    sender.send_if_due(socket_, horizon, sender.has_unsent_updates() ? kSendInterval : idle_interval);
  }
}

void GridReplica::record_progress(Tick previous_horizon) {
  const Tick horizon = simulator_.get_horizon();
  if (horizon == previous_horizon) {
    return;
  }
  const Timestamp due_horizon = settings_.read_time() + settings_.lookahead;
  for (Tick tick = horizon; tick > std::max(previous_horizon, horizon - kDigestInterval); tick -= 1ms) {
    lags_.at((tick.time_since_epoch() % kDigestInterval).count()) = due_horizon - tick;
  }
  if (horizon.time_since_epoch() % kDigestInterval == 0ms) {
    status_.checkpoint = horizon;
    status_.digest = simulator_.get_digest();
    status_.lags = lags_;
    is_status_due_ = true;
  }
}

void GridReplica::send_status(Timestamp now) {
  status_sent_at_ = now;
  status_.idle_until = inputs_.empty() ? simulator_.find_idle_end(now) : std::nullopt;
  std::array<std::uint8_t, kMaxFeedPayloadSize> buffer;
  Encoder payload(buffer);
  payload.write(status_);
  send_feed_datagram(socket_, settings_.sequencer_address, {ReplicaReport{}, payload.get_bytes()});
}

}  // namespace wabp
