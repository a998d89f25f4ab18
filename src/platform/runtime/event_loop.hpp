#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "platform/runtime/clock.hpp"
#include "platform/runtime/datagram_receiver.hpp"
#include "platform/runtime/descriptor_set.hpp"
#include "platform/runtime/pollable.hpp"

namespace wabp {

/// Drives one Node from its sockets and the system clock. The thread that runs it is the node's decision thread.
class EventLoop {
 public:
  /// `receivers` is indexed by NetworkIndex. The node gets their datagrams in the order of arrival.
  EventLoop(Node& node, const std::vector<DatagramReceiver*>& receivers,
            std::vector<std::shared_ptr<Pollable>> pollables, bool is_busy_polling);

  /// Waits for input or the next deadline, then processes one batch of datagrams and the timers.
  void run_iteration();

 private:
  struct Input {
    DatagramReceiver* receiver = nullptr;
    /// What the node has yet to get of the latest batch.
    std::span<const ReceivedDatagram> pending;
    /// The receiver may hold datagrams that are older than another input's pending ones.
    bool may_have_more = false;
  };

  /// Returns the input whose next datagram arrived first, or nullptr.
  Input* find_oldest_input();
  /// Returns a recent time at which the socket was empty, if the wait showed that.
  std::optional<Timestamp> wait_for_work();
  /// Returns the time before which all datagrams have been delivered to the node.
  Timestamp deliver_datagrams();
  void process_pollables();

  Node& node_;
  std::vector<Input> inputs_;
  std::vector<std::shared_ptr<Pollable>> pollables_;
  /// One for each pollable, then the sockets.
  std::vector<pollfd> descriptors_;
  /// Absent if only sockets have descriptors, as in a master, because it adds to the cost of each arrival.
  std::optional<DescriptorSet> descriptor_set_;
  bool is_busy_polling_;
  bool has_pollable_descriptor_ = false;
  bool has_backlog_ = true;
  SystemClock clock_;
};

}  // namespace wabp
