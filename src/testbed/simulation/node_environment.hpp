#pragma once

#include "testbed/network/sent_datagram.hpp"

namespace wabp {

// The modelled processing times; see docs/internals/simulation.md.
inline constexpr Duration kWakeupLatency = 10us;
inline constexpr Duration kReceiveTime = 1us;
inline constexpr Duration kSendTime = 5us;
inline constexpr Duration kTimerTime = 1us;
// A master's further times, which count only with SimulationOptions::master_slowdown.
inline constexpr Duration kBlockDecodingTime = 300ns;
inline constexpr Duration kRecordDecodingTime = 50ns;
inline constexpr Duration kRecordEvaluationTime = 170ns;

/// The rest of the simulation, as one node sees it. Times are true times.
class NodeEnvironment {
 public:
  virtual ~NodeEnvironment() = default;
  /// Returns false, without transmitting, if the datagram fired a trigger that killed or paused its source.
  virtual bool transmit_datagram(SentDatagram datagram) = 0;
  /// Returns the number of networks that both nodes are on.
  virtual NetworkIndex count_networks(NodeId /*source*/, NodeId /*destination*/) const { return 1; }
  virtual void trip_breaker(TerminalId breaker, Timestamp now) = 0;
  virtual void lock_out_breaker(TerminalId /*breaker*/) {}
};

}  // namespace wabp
