#pragma once

#include <memory>

#include "common/core/equipment_ports.hpp"
#include "common/wire/authenticator.hpp"
#include "common/wire/endpoint.hpp"
#include "node/substation/dead_station_exchange.hpp"
#include "node/substation/end_fault_guard.hpp"
#include "node/substation/far_end_exchange.hpp"
#include "node/substation/far_end_monitor.hpp"
#include "node/substation/lockout_monitor.hpp"
#include "node/substation/measurement_state.hpp"
#include "node/substation/uplink.hpp"
#include "protocol/orders/order_replica.hpp"
#include "protocol/replication/log_service.hpp"
#include "protocol/timing/clock_monitor.hpp"

namespace wabp {

/// The parts of a substation that serve all of its areas.
struct StationServices {
  const SubstationConfig& config;
  LogService& log;
  BreakerDriver& breaker_driver;
  Endpoint endpoint;
  TagAuthenticator authenticator;
  ClockMonitor clock_monitor;
  std::unique_ptr<MeasurementState> measurements;
  StationMonitor& monitor = measurements->monitor;
  PersistenceInterlock& interlock = measurements->interlock;
  FarEndExchange far_ends;
  FarEndMonitor far_end_monitor;
  DeadStationExchange dead_stations;
  CoreReporter& core_reporter = measurements->core_reporter;
  RecordHistory& history = measurements->history;
  DisturbanceRecorder& recorder = measurements->recorder;
  UrgencyDetector& urgency_detector = measurements->urgency_detector;
  Uplink uplink{endpoint, config.terminals.size()};
  TripInputMonitor& trip_inputs = measurements->trip_inputs;
  EndFaultGuard end_fault_guard{config, history, far_ends};
  LockoutMonitor lockouts{config, breaker_driver};
  /// In the order of SubstationConfig::areas.
  std::vector<const OrderReplica*> order_replicas;
};

}  // namespace wabp
