#include "platform/adapters/simulated/simulated_equipment.hpp"

#include <sys/time.h>

namespace wabp {
namespace {

constexpr Duration kPollInterval = 3ms;
/// The distributor sends at most every 10 ms.
constexpr Duration kPollIntervalAfterBatch = 8500us;

SocketAddress select_local_address(const SocketAddress& distributor_address) {
  return {distributor_address.host == INADDR_LOOPBACK ? INADDR_LOOPBACK : INADDR_ANY, 0};
}

/// The injection library shifts clock_gettime, but not gettimeofday.
Timestamp read_unshifted_time() {
  timeval time{};
  ::gettimeofday(&time, nullptr);
  return Timestamp{std::chrono::seconds{time.tv_sec} + std::chrono::microseconds{time.tv_usec}};
}

SimulatedSourceConfig make_source_config(const SubstationConfig& substation, const SimulatedEquipmentConfig& equipment,
                                         bool is_sampled) {
  std::vector<TerminalId> terminals(substation.terminals.size());
  std::ranges::transform(substation.terminals, terminals.begin(), &TerminalConfig::id);
  SimulatedSourceConfig config =
      make_source_config(substation.id, substation.buses.size(), terminals, substation.frequency_hz,
                         equipment.one_core_percent, static_cast<std::uint64_t>(equipment.seed));
  config.is_sampled = is_sampled;
  return config;
}

}  // namespace

SimulatedEquipment::SimulatedEquipment(const SubstationConfig& substation, const SimulatedEquipmentConfig& config,
                                       bool is_sampled)
    : substation_(substation.id),
      distributor_address_(resolve_address(config.distributor_address)),
      socket_(select_local_address(distributor_address_), kFeedSocketOptions),
      receiver_(to_underlying(substation.id)),
      source_(make_source_config(substation, config, is_sampled)) {
  unacknowledged_trips_.reserve(2 * substation.terminals.size());
}

const Measurement* SimulatedEquipment::read_measurement(Timestamp now) {
  const bool is_past_horizon = now >= source_.get_first_tick_past_horizon();
  if (std::chrono::abs(now - last_poll_at_) >= (is_past_horizon ? 500us : poll_interval_)) {
    process_events(now);
  }
  return source_.read_measurement(now);
}

void SimulatedEquipment::trip_breaker(TerminalId breaker, Timestamp /*now*/) {
  send_trip(breaker, read_unshifted_time());
}

void SimulatedEquipment::set_lockout(TerminalId breaker, bool is_locked_out) {
  if (is_locked_out) {
    send_trip(breaker, read_unshifted_time(), /*is_lockout=*/true);
  }
}

void SimulatedEquipment::send_trip(TerminalId breaker, Timestamp tripped_at, bool is_lockout) {
  std::erase_if(unacknowledged_trips_,
                [&](const FeedTrip& trip) { return trip.breaker == breaker && trip.is_lockout == is_lockout; });
  unacknowledged_trips_.push_back({substation_, breaker, tripped_at, is_lockout});
  send_feed_datagram(socket_, distributor_address_, {unacknowledged_trips_.back()});
}

void SimulatedEquipment::process_events(Timestamp now) {
  last_poll_at_ = now;
  const Tick previous_horizon = receiver_.get_horizon();
  receive_feed_datagrams(socket_,
                         [this](const FeedDatagram& datagram, const auto& /*received*/) { on_datagram(datagram); });
  poll_interval_ = receiver_.get_horizon() > previous_horizon ? kPollIntervalAfterBatch : kPollInterval;
  if (const std::optional<FeedRequest> request = receiver_.take_request(now - source_.get_clock_offset())) {
    send_feed_datagram(socket_, distributor_address_, {*request});
  }
  for (const FeedTrip& trip : unacknowledged_trips_) {
    send_feed_datagram(socket_, distributor_address_, {trip});
  }
}

void SimulatedEquipment::on_datagram(const FeedDatagram& datagram) {
  if (const auto* batch = std::get_if<FeedBatch>(&datagram.message)) {
    receiver_.on_batch(*batch, datagram.payload, [this](const StationUpdate& update) {
      if (source_.add_update(update)) {
        source_.follow_clock_offset(update.clock_offset);
      }
    });
    source_.set_horizon(receiver_.get_horizon());
  } else if (const auto* acknowledgement = std::get_if<FeedTripAcknowledgement>(&datagram.message)) {
    std::erase(unacknowledged_trips_, acknowledgement->trip);
  }
}

Timestamp SimulatedEquipment::get_next_deadline() const {
  const bool is_first_poll = last_poll_at_ == Timestamp{};
  return is_first_poll || receiver_.has_gap() || !unacknowledged_trips_.empty() ? last_poll_at_ + kPollInterval
                                                                                : kNever;
}

}  // namespace wabp
