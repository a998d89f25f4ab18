#pragma once

#include <functional>
#include <map>

#include "common/core/random.hpp"
#include "protocol/replication/log_service.hpp"

namespace wabp {

/// Connects log services through paths with delay, jitter and loss.
class MessageNetwork final : private MessageSender {
 public:
  explicit MessageNetwork(std::uint64_t seed) : random_(seed) {}

  /// Delivers the messages that are due, then runs each service's timer. A null service is a node that is down.
  template <class Services>
  void run_step(const Services& services, Timestamp now) {
    for (; !in_flight_.empty() && in_flight_.begin()->first <= now; in_flight_.erase(in_flight_.begin())) {
      const Transmission& transmission = in_flight_.begin()->second;
      if (const auto& service = services.at(to_underlying(transmission.destination))) {
        service->on_message(transmission.sender, transmission.message);
      }
    }
    for (std::size_t index = 0; index < services.size(); ++index) {
      sender_ = static_cast<NodeId>(index);
      if (services[index]) {
        services[index]->on_timer(now, *this);
      }
    }
  }

  struct Transmission {
    NodeId sender{};
    NodeId destination{};
    ReplicationMessage message;
  };

  Duration delay = 9ms;
  Duration jitter = 200us;
  double loss_probability = 0;
  std::uint64_t sent_count = 0;
  /// Called with each message, whether or not it is then lost.
  std::function<void(const Transmission&)> observer = [](const Transmission&) {};

 private:
  Timestamp send_message(NodeId destination, const Message& message, Timestamp now) override {
    Transmission transmission{sender_, destination};
    std::visit(
        [&]<class T>(const T& alternative) {
          if constexpr (AlternativeOf<T, ReplicationMessage>) {
            transmission.message = alternative;
          }
        },
        message);
    ++sent_count;
    observer(transmission);
    if (!random_.draw_bernoulli(loss_probability)) {
      in_flight_.emplace(now + delay + from_milliseconds(random_.draw_uniform(0, to_milliseconds(jitter))),
                         transmission);
    }
    return now;
  }

  Random random_;
  NodeId sender_{};
  std::multimap<Timestamp, Transmission> in_flight_;
};

}  // namespace wabp
