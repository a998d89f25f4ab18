#pragma once

#include <boost/circular_buffer.hpp>

#include "decision/decision_engine.hpp"
#include "replication/log_service.hpp"

namespace wabp {

/// Logs the records around each decision and refusal, one terminal at a time.
class TraceRecorder {
 public:
  TraceRecorder(const DecisionEngine& engine, LogService& log);

  void request_trace(const ZoneConfig& zone, const Window& window, Tick evidence_tick);
  /// For a refusal, whose first records are no longer stored.
  void request_latest_trace(const ZoneConfig& zone, const Window& window, Timestamp now);
  void on_timer(Timestamp drained_until);

 private:
  struct Request {
    Window window;
    TerminalId terminal{};
    Tick first_tick;
  };

  const DecisionEngine& engine_;
  LogService& log_;
  boost::circular_buffer<Request> requests_;
};

}  // namespace wabp
