#pragma once

#include <functional>
#include <memory>

#include "node/master/master_status.hpp"
#include "node/substation/substation_status.hpp"
#include "operations/admin/order_gateway.hpp"
#include "platform/config/daemon_config.hpp"
#include "platform/runtime/pollable.hpp"
#include "protocol/replication/event_feed.hpp"

namespace wabp {

/// Starts the node's HTTP API and, with `event_feed`, its event log and outstation. The returned objects join the
/// node's event loop, from which they call the functions. `config`, `log_service` and `event_feed` must outlive them.
/// Throws InputError.
std::vector<std::shared_ptr<Pollable>> start_admin_service(const MasterDaemonConfig& config, LogService& log_service,
                                                           std::function<void(MasterStatus&)> fill_status,
                                                           OrderGateway::SubmitFunction submit_order,
                                                           RejectionLimiter::CopyFunction copy_rejection = {},
                                                           EventFeed* event_feed = nullptr);

/// Requires `config.admin`. See HttpServer for `waits_for_address`.
std::shared_ptr<Pollable> start_admin_service(const SubstationDaemonConfig& config,
                                              std::function<void(SubstationStatus&)> fill_status,
                                              bool waits_for_address);

}  // namespace wabp
