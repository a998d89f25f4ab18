#include "testbed/feed/grid_service.hpp"

#include <algorithm>

namespace wabp {
namespace {

constexpr Duration kAdvanceInterval = 2ms;
/// A service that is behind real time publishes its progress in steps of this length.
constexpr Duration kMaxCatchUpStep = 8ms;
/// How often the measurements of a substation follow its drifting clock.
constexpr Duration kDriftUpdateInterval = 5ms;
constexpr std::size_t kRecentTripCount = 1024;

}  // namespace

GridService::GridService(const Plan& plan, GridSimulator& simulator, UdpSocket socket)
    : plan_(plan),
      simulator_(simulator),
      socket_(std::move(socket)),
      senders_(plan.areas.size()),
      recent_trips_(kRecentTripCount) {}

void GridService::process_events(Timestamp now) {
  receive_feed_datagrams(socket_, [this](const FeedDatagram& datagram, const ReceivedDatagram& received) {
    const auto* request = std::get_if<FeedRequest>(&datagram.message);
    if (request != nullptr && request->stream < senders_.size()) {
      senders_[request->stream].on_request(*request, received.source);
    } else if (const auto* trip = std::get_if<FeedTrip>(&datagram.message)) {
      on_trip(*trip, received);
    }
  });
  update_drifting_clocks(now);
  const Timestamp target = next_deadline_ == Timestamp{} ? now : std::min(now, next_deadline_ + kMaxCatchUpStep);
  simulator_.advance_to(target, [this](const StationUpdate& update) {
    senders_[to_underlying(get_node(plan_, update.substation).area)].append_update(update);
  });
  for (FeedSender& sender : senders_) {
    sender.send_if_due(socket_, simulator_.get_horizon(), kAdvanceInterval);
  }
  next_deadline_ = to_tick(target) + kAdvanceInterval;
}

void GridService::set_clock_error(NodeId substation, const ClockError& error, Timestamp now) {
  simulator_.set_clock_offset(substation, error.get_offset(now));
  drifting_clocks_.erase(substation);
  if (error.drift_ppm != 0) {
    drifting_clocks_[substation] = error;
  }
}

void GridService::update_drifting_clocks(Timestamp now) {
  if (now >= next_drift_update_) {
    next_drift_update_ = now + kDriftUpdateInterval;
    for (const auto& [substation, error] : drifting_clocks_) {
      simulator_.set_clock_offset(substation, error.get_offset(now));
    }
  }
}

void GridService::on_trip(const FeedTrip& trip, const ReceivedDatagram& received) {
  if (to_underlying(trip.breaker) >= plan_.terminals.size() ||
      get_terminal(plan_, trip.breaker).substation != trip.substation) {
    return;
  }
  if (std::find(recent_trips_.rbegin(), recent_trips_.rend(), trip) == recent_trips_.rend()) {
    recent_trips_.push_back(trip);
    trip_signals_.push_back({trip.breaker, trip.tripped_at, received.received_at});
    simulator_.trip_breaker(trip.breaker, received.received_at);
  }
  send_feed_datagram(socket_, received.source, {FeedTripAcknowledgement{trip}});
}

}  // namespace wabp
