#include "testbed/feed/grid_sequencer.hpp"

#include <algorithm>

#include "common/wire/codec.hpp"

namespace wabp {
namespace {

constexpr Duration kSealInterval = 2ms;

}  // namespace

GridSequencer::GridSequencer(const Plan& plan, UdpSocket socket, const FeedSettings& settings, Timestamp now)
    : plan_(plan),
      socket_(std::move(socket)),
      lookahead_(settings.lookahead),
      monitor_(plan, settings),
      sealed_horizon_(to_tick(now + lookahead_)) {}

void GridSequencer::process_events(Timestamp now) {
  receive_feed_datagrams(socket_, [&](const FeedDatagram& datagram, const ReceivedDatagram& received) {
    if (std::holds_alternative<ReplicaReport>(datagram.message)) {
      on_report(datagram.payload, received.source, now);
    } else if (const auto* trip = std::get_if<FeedTrip>(&datagram.message)) {
      on_trip(*trip, received);
    }
  });
  if (now < next_seal_at_) {
    return;
  }
  next_seal_at_ = to_tick(now) + kSealInterval;
  monitor_.check_replicas(now);
  if (monitor_.get_failure() && !std::exchange(is_cancelled_, true)) {
    append_input(EventCancellation{});
  }
  sealed_horizon_ = std::max({sealed_horizon_, to_tick(now + lookahead_),
                              std::min(to_tick(now + kIdleLookahead), idle_until_.value_or(Tick{}))});
  stream_inputs();
}

void GridSequencer::stream_inputs() {
  *std::shift_left(sealed_log_sizes_.begin(), sealed_log_sizes_.end(), 1) = log_.size();
  std::uint64_t end_index = log_.size();
  for (const auto& [area, address] : subscribers_) {
    end_index = send_batch(address, stream_index_);
  }
  stream_index_ = end_index < log_.size() ? end_index : std::max(stream_index_, sealed_log_sizes_.front());
}

void GridSequencer::append_input(const InputAction& action) {
  log_.push_back({sealed_horizon_, action});
  idle_until_.reset();
  if (const auto* start = std::get_if<ScenarioStart>(&action)) {
    monitor_.start_scenario(start->time_zero);
  }
}

void GridSequencer::on_report(ByteSpan payload, const SocketAddress& source, Timestamp now) {
  Decoder decoder(payload);
  const auto status = decoder.read_value<ReplicaStatus>();
  if (!decoder.is_valid() || status.input_count > log_.size() ||
      (status.area && to_underlying(*status.area) >= plan_.areas.size())) {
    return;
  }
  subscribers_[status.area] = source;
  if (status.is_missing_inputs) {
    send_batch(source, status.input_count);
  }
  if (status.input_count == log_.size()) {
    idle_until_ = std::max(idle_until_, status.idle_until);
  }
  monitor_.on_status(status, now);
}

void GridSequencer::on_trip(const FeedTrip& trip, const ReceivedDatagram& received) {
  if (to_underlying(trip.breaker) >= plan_.terminals.size() ||
      get_terminal(plan_, trip.breaker).substation != trip.substation) {
    return;
  }
  const bool is_new = known_trips_.emplace(trip.tripped_at, trip.breaker, trip.is_lockout).second;
  if (is_new && trip.is_lockout) {
    append_input(BreakerLockout{trip.breaker});
  } else if (is_new) {
    trip_signals_.push_back({trip.breaker, trip.tripped_at, received.received_at});
    append_input(BreakerTrip{trip.breaker, received.received_at});
  }
  send_feed_datagram(socket_, received.source, {FeedTripAcknowledgement{trip}});
}

std::uint64_t GridSequencer::send_batch(const SocketAddress& destination, std::uint64_t first_index) const {
  InputBatch batch{.first_index = first_index, .horizon = sealed_horizon_};
  std::array<std::uint8_t, kMaxFeedPayloadSize> buffer;
  Encoder payload(buffer);
  std::uint64_t index = first_index;
  for (; index < log_.size() && payload.get_size() + get_encoded_size(log_[index]) <= buffer.size(); ++index) {
    payload.write(log_[index]);
  }
  if (index < log_.size()) {
    batch.horizon = log_[index].tick;
  }
  send_feed_datagram(socket_, destination, {batch, payload.get_bytes()});
  return index;
}

}  // namespace wabp
