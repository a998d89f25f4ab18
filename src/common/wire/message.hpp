#pragma once

#include <boost/mp11/algorithm.hpp>

#include "common/core/traffic_class.hpp"
#include "common/wire/authority_messages.hpp"
#include "common/wire/control_messages.hpp"
#include "common/wire/protection_messages.hpp"
#include "common/wire/replication_messages.hpp"

namespace wabp {

using Message = boost::mp11::mp_append<ProtectionMessage, AuthorityMessage, ReplicationMessage, ControlMessage>;

template <class T, class Variant>
concept AlternativeOf = boost::mp11::mp_contains<Variant, T>::value;

/// The authenticated origin and the times of a received message.
struct Envelope {
  NodeId sender{};
  /// On the sender's clock.
  Timestamp sent_at;
  /// Kernel receive time.
  Timestamp received_at;
  /// Such a datagram may be a replay, so its times do not measure the path.
  bool is_from_watchdog = false;
};

class MessageSender {
 public:
  virtual ~MessageSender() = default;
  /// Sends `message` at once in one datagram whose header has the send time `now`. Returns the time after the send.
  virtual Timestamp send_message(NodeId destination, const Message& message, Timestamp now) = 0;
  /// Sends `message` in `traffic_class`, or as `bulk` if the sender's link may have no room for it.
  virtual void send_optional_message(NodeId destination, const Message& message, TrafficClass /*traffic_class*/,
                                     Timestamp now) {
    send_message(destination, message, now);
  }
  /// Asks `relay` to pass on a copy of the latest datagram. A sender without a network does nothing.
  virtual void relay_last_datagram(NodeId /*relay*/, Timestamp /*now*/) {}
};

}  // namespace wabp
