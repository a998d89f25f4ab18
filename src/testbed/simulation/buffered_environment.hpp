#pragma once

#include <vector>

#include "testbed/simulation/node_environment.hpp"

namespace wabp {

/// One node's environment, which can postpone the node's effects on the others so that nodes can run in parallel.
class BufferedEnvironment final : public NodeEnvironment {
 public:
  /// `target` must outlive this object.
  explicit BufferedEnvironment(NodeEnvironment& target) : target_(target) {}

  /// Until flush_effects(), only the const functions of the target are called. It must not refuse a datagram then.
  void start_buffering() { is_buffering_ = true; }
  void flush_effects();

  bool transmit_datagram(SentDatagram datagram) override;
  NetworkIndex count_networks(NodeId source, NodeId destination) const override {
    return target_.count_networks(source, destination);
  }
  void trip_breaker(TerminalId breaker, Timestamp now) override;
  void lock_out_breaker(TerminalId breaker) override;

 private:
  struct BufferedDatagram {
    /// Its `bytes` are not valid.
    SentDatagram datagram;
    std::size_t size = 0;
  };

  NodeEnvironment& target_;
  bool is_buffering_ = false;
  std::vector<BufferedDatagram> datagrams_;
  /// The payloads of `datagrams_`, concatenated.
  std::vector<std::uint8_t> payloads_;
  std::vector<std::pair<TerminalId, Timestamp>> trips_;
  std::vector<TerminalId> lockouts_;
};

}  // namespace wabp
