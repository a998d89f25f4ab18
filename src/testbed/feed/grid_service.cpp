#include "testbed/feed/grid_service.hpp"

#include <algorithm>

namespace wabp {
namespace {

constexpr Duration kAdvanceInterval = 2ms;
/// A service that is behind real time publishes its progress in steps of this length.
constexpr Duration kMaxCatchUpStep = 8ms;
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
  const Timestamp target = next_deadline_ == Timestamp{} ? now : std::min(now, next_deadline_ + kMaxCatchUpStep);
  simulator_.advance_to(target, [this](const StationUpdate& update) {
    senders_[to_underlying(get_node(plan_, update.substation).area)].append_update(update);
  });
  for (FeedSender& sender : senders_) {
    sender.send_if_due(socket_, simulator_.get_horizon(), kAdvanceInterval);
  }
  next_deadline_ = to_tick(target) + kAdvanceInterval;
}

void GridService::on_trip(const FeedTrip& trip, const ReceivedDatagram& received) {
  if (to_underlying(trip.breaker) >= plan_.terminals.size() ||
      get_terminal(plan_, trip.breaker).substation != trip.substation) {
    return;
  }
  if (std::find(recent_trips_.rbegin(), recent_trips_.rend(), trip) == recent_trips_.rend()) {
    recent_trips_.push_back(trip);
    simulator_.trip_breaker(trip.breaker, received.received_at);
  }
  send_feed_datagram(socket_, received.source, {FeedTripAcknowledgement{trip}});
}

}  // namespace wabp
