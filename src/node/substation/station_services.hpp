#pragma once

#include "common/core/equipment_ports.hpp"
#include "common/wire/authenticator.hpp"
#include "common/wire/endpoint.hpp"
#include "node/substation/core_reporter.hpp"
#include "node/substation/dead_station_exchange.hpp"
#include "node/substation/disturbance_recorder.hpp"
#include "node/substation/far_end_monitor.hpp"
#include "node/substation/lockout_monitor.hpp"
#include "node/substation/persistence_interlock.hpp"
#include "node/substation/record_history.hpp"
#include "node/substation/trip_input_monitor.hpp"
#include "node/substation/urgency_detector.hpp"
#include "protection/measurement/station_monitor.hpp"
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
  StationMonitor monitor;
  PersistenceInterlock interlock;
  FarEndExchange far_ends;
  FarEndMonitor far_end_monitor;
  DeadStationExchange dead_stations;
  CoreReporter core_reporter;
  RecordHistory history;
  DisturbanceRecorder recorder{config, monitor, log};
  UrgencyDetector urgency_detector{config};
  TripInputMonitor trip_inputs{config};
  LockoutMonitor lockouts{config, breaker_driver};
  /// In the order of SubstationConfig::areas.
  std::vector<const OrderReplica*> order_replicas;
};

}  // namespace wabp
