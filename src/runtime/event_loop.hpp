#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "runtime/clock.hpp"
#include "runtime/datagram_receiver.hpp"
#include "runtime/descriptor_set.hpp"
#include "runtime/pollable.hpp"

namespace wabp {

/// Drives one Node from a socket and the system clock. The thread that runs it is the node's decision thread.
class EventLoop {
 public:
  EventLoop(Node& node, DatagramReceiver& receiver, std::vector<std::shared_ptr<Pollable>> pollables,
            bool is_busy_polling);

  /// Waits for input or the next deadline, then processes one batch of datagrams and the timers.
  void run_iteration();

 private:
  /// Returns a recent time at which the socket was empty, if the wait showed that.
  std::optional<Timestamp> wait_for_work();
  /// Returns the time before which all datagrams have been delivered to the node.
  Timestamp deliver_datagrams();
  void process_pollables();

  Node& node_;
  DatagramReceiver& receiver_;
  std::vector<std::shared_ptr<Pollable>> pollables_;
  /// One for each pollable, then the socket.
  std::vector<pollfd> descriptors_;
  /// Absent for a lone socket, such as a master's, because it adds to the cost of each arrival.
  std::optional<DescriptorSet> descriptor_set_;
  bool is_busy_polling_;
  bool has_pollable_descriptor_ = false;
  bool has_backlog_ = true;
  SystemClock clock_;
};

}  // namespace wabp
