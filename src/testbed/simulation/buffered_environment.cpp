#include "testbed/simulation/buffered_environment.hpp"

namespace wabp {

bool BufferedEnvironment::transmit_datagram(SentDatagram datagram) {
  if (!is_buffering_) {
    return target_.transmit_datagram(std::move(datagram));
  }
  const ByteSpan payload = datagram.bytes;
  payloads_.insert(payloads_.end(), payload.begin(), payload.end());
  datagrams_.push_back({std::move(datagram), payload.size()});
  return true;
}

void BufferedEnvironment::trip_breaker(TerminalId breaker, Timestamp now) {
  if (is_buffering_) {
    trips_.emplace_back(breaker, now);
  } else {
    target_.trip_breaker(breaker, now);
  }
}

void BufferedEnvironment::lock_out_breaker(TerminalId breaker) {
  if (is_buffering_) {
    lockouts_.push_back(breaker);
  } else {
    target_.lock_out_breaker(breaker);
  }
}

void BufferedEnvironment::flush_effects() {
  is_buffering_ = false;
  ByteSpan remaining_payloads = payloads_;
  for (auto& [datagram, size] : datagrams_) {
    datagram.bytes = remaining_payloads.first(size);
    remaining_payloads = remaining_payloads.subspan(size);
    target_.transmit_datagram(std::move(datagram));
  }
  for (const auto& [breaker, time] : trips_) {
    target_.trip_breaker(breaker, time);
  }
  for (const TerminalId breaker : lockouts_) {
    target_.lock_out_breaker(breaker);
  }
  lockouts_.clear();
  datagrams_.clear();
  payloads_.clear();
  trips_.clear();
}

}  // namespace wabp
