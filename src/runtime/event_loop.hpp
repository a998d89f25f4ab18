#pragma once

#include <memory>
#include <vector>

#include "runtime/clock.hpp"
#include "runtime/pollable.hpp"
#include "runtime/udp_socket.hpp"

namespace wabp {

/// Drives one Node from a socket and the system clock. The thread that runs it is the node's decision thread.
class EventLoop {
 public:
  EventLoop(Node& node, UdpSocket& socket, std::vector<std::shared_ptr<Pollable>> pollables, bool is_busy_polling);

  /// Waits for input or the next deadline, then processes one batch of datagrams and the timers.
  void run_iteration();

 private:
  void wait_for_work();
  /// Returns the time before which all datagrams have been delivered to the node.
  Timestamp deliver_datagrams();
  void process_pollables();

  Node& node_;
  UdpSocket& socket_;
  std::vector<std::shared_ptr<Pollable>> pollables_;
  /// One for each pollable, then the socket.
  std::vector<pollfd> descriptors_;
  bool is_busy_polling_;
  bool has_pollable_descriptor_ = false;
  bool has_backlog_ = true;
  SystemClock clock_;
};

}  // namespace wabp
