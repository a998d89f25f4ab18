#pragma once

#include "control/order_replica.hpp"
#include "core/equipment_ports.hpp"
#include "measurement/station_monitor.hpp"
#include "replication/log_service.hpp"
#include "substation/core_reporter.hpp"
#include "substation/persistence_interlock.hpp"
#include "substation/record_history.hpp"
#include "substation/urgency_detector.hpp"
#include "timing/clock_monitor.hpp"
#include "wire/authenticator.hpp"
#include "wire/endpoint.hpp"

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
  CoreReporter core_reporter;
  RecordHistory history;
  UrgencyDetector urgency_detector{config};
  /// In the order of SubstationConfig::areas.
  std::vector<const OrderReplica*> order_replicas;
};

}  // namespace wabp
