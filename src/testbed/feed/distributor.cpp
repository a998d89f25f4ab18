#include "testbed/feed/distributor.hpp"

namespace wabp {
namespace {

/// The lookahead minus this interval must cover a substation's sleep between two idle frames.
constexpr Duration kSendInterval = 10ms;
constexpr std::size_t kMaxEarlyBatchCount = 1024;

}  // namespace

Distributor::Distributor(AreaId area, UdpSocket socket, const SocketAddress& service_address)
    : socket_(std::move(socket)), service_address_(service_address), receiver_(to_underlying(area)) {}

void Distributor::process_events(Timestamp now) {
  receive_feed_datagrams(socket_, [this](const FeedDatagram& datagram, const ReceivedDatagram& received) {
    on_datagram(datagram, received.source);
  });
  if (const std::optional<FeedRequest> request = receiver_.take_request(now)) {
    send_feed_datagram(socket_, service_address_, {*request});
  }
  const Tick horizon = receiver_.get_horizon();
  const Duration idle_interval = std::max(kSendInterval, (horizon - now) / 3);
  for (auto& [substation, sender] : senders_) {
    sender.send_if_due(socket_, horizon, sender.has_unsent_updates() ? kSendInterval : idle_interval);
  }
  next_deadline_ = now + FeedReceiver::kRequestInterval;
}

void Distributor::on_batch(const FeedBatch& batch, ByteSpan payload) {
  early_batches_.insert_or_assign(batch.first_sequence, StoredBatch{batch, {payload.begin(), payload.end()}});
  std::erase_if(early_batches_, [this](const auto& entry) {
    return receiver_.on_batch(entry.second.batch, entry.second.payload, [this](const StationUpdate& update) {
      senders_[update.substation].append_update(update);
    });
  });
  if (early_batches_.size() > kMaxEarlyBatchCount) {
    early_batches_.erase(std::prev(early_batches_.end()));
  }
}

void Distributor::on_datagram(const FeedDatagram& datagram, const SocketAddress& source) {
  if (const auto* batch = std::get_if<FeedBatch>(&datagram.message)) {
    on_batch(*batch, datagram.payload);
  } else if (const auto* request = std::get_if<FeedRequest>(&datagram.message)) {
    senders_[NodeId{request->stream}].on_request(*request, source);
  } else if (const auto* trip = std::get_if<FeedTrip>(&datagram.message)) {
    trip_sources_[trip->substation] = source;
    send_feed_datagram(socket_, service_address_, {*trip});
  } else if (const auto* acknowledgement = std::get_if<FeedTripAcknowledgement>(&datagram.message)) {
    if (const auto entry = trip_sources_.find(acknowledgement->trip.substation); entry != trip_sources_.end()) {
      send_feed_datagram(socket_, entry->second, {*acknowledgement});
    }
  }
}

}  // namespace wabp
