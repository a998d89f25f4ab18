#include "testbed/network/datagram_forwarder.hpp"

namespace wabp {

DatagramForwarder::DatagramForwarder(NetworkModel& network, SharedQueues* queues, TrafficRecorder& recorder,
                                     DeliveryHandler deliver)
    : network_(network),
      queues_(queues != nullptr && !queues->is_empty() ? queues : nullptr),
      recorder_(recorder),
      deliver_(std::move(deliver)) {
  if (queues_ != nullptr) {
    network_.set_shared_links(queues_->get_shared_links());
  }
}

void DatagramForwarder::forward_datagram(const SentDatagram& datagram) {
  Transmission transmission = network_.transmit_datagram(datagram.source, datagram.destination, datagram.bytes.size(),
                                                         datagram.sent_at, datagram.network);
  if (queues_ == nullptr) {
    deliver_(datagram, transmission);
    record_datagram(datagram, transmission);
  } else if (!queues_->add_transit(append_pending(datagram, transmission))) {
    deliver_(pending_.back().datagram, pending_.back().transmission);
    pending_.back().is_finished = true;
    record_finished_datagrams();
  }
}

void DatagramForwarder::record_unsent_datagram(const SentDatagram& datagram) {
  const InjectedConditions conditions =
      network_.get_conditions(datagram.source, datagram.destination, datagram.sent_at);
  append_pending(datagram, {.conditions = conditions}).is_finished = true;
  record_finished_datagrams();
}

void DatagramForwarder::advance_to(Timestamp now) {
  if (queues_ == nullptr) {
    return;
  }
  queues_->advance_to(now, finished_, deliverable_);
  for (SharedQueues::Transit* transit : deliverable_) {
    deliver_(transit->datagram, transit->transmission);
    static_cast<PendingDatagram*>(transit)->is_finished = true;
  }
  deliverable_.clear();
  record_finished_datagrams();
}

DatagramForwarder::PendingDatagram& DatagramForwarder::append_pending(const SentDatagram& datagram,
                                                                      const Transmission& transmission) {
  PendingDatagram& pending = pending_.emplace_back();
  pending.bytes.assign(datagram.bytes.begin(), datagram.bytes.end());
  pending.datagram = datagram;
  pending.datagram.bytes = pending.bytes;
  pending.transmission = transmission;
  pending.finished = &finished_;
  return pending;
}

void DatagramForwarder::record_finished_datagrams() {
  for (; !pending_.empty() && pending_.front().is_finished; pending_.pop_front()) {
    record_datagram(pending_.front().datagram, pending_.front().transmission);
  }
}

void DatagramForwarder::record_datagram(const SentDatagram& datagram, const Transmission& transmission) {
  const DatagramObservation observation{.source = datagram.source,
                                        .bytes = datagram.bytes,
                                        .sent_at = datagram.sent_at,
                                        .delivered_at = transmission.get_first_delivery(),
                                        .conditions = transmission.conditions,
                                        .queue_wait = transmission.queue_wait,
                                        .is_queue_drop = transmission.is_queue_drop,
                                        .is_cut_drop = transmission.is_cut_drop,
                                        .is_duplicated = transmission.delivery_times.size() > 1};
  const bool is_first_delivery =
      observation.delivered_at && datagram.is_delivered && !std::exchange(*datagram.is_delivered, true);
  // Any other copy would count as another frame.
  if (!datagram.is_flood_copy || is_first_delivery) {
    recorder_.record_datagram(observation);
  } else {
    recorder_.record_load(observation, datagram.destination);
  }
}

}  // namespace wabp
