#pragma once

#include <functional>
#include <memory>

#include "node/master/master_status.hpp"
#include "node/substation/substation_status.hpp"
#include "operations/admin/order_gateway.hpp"
#include "platform/config/daemon_config.hpp"
#include "platform/runtime/pollable.hpp"

namespace wabp {

/// Starts the node's HTTP API. The returned objects join the node's event loop, from which they call the functions.
/// `config` and `log_service` must outlive it. Throws InputError.
std::vector<std::shared_ptr<Pollable>> start_admin_service(const MasterDaemonConfig& config, LogService& log_service,
                                                           std::function<void(MasterStatus&)> fill_status,
                                                           OrderGateway::SubmitFunction submit_order,
                                                           RejectionLimiter::CopyFunction copy_rejection = {});

/// Requires `config.admin`. See HttpServer for `waits_for_address`.
std::shared_ptr<Pollable> start_admin_service(const SubstationDaemonConfig& config,
                                              std::function<void(SubstationStatus&)> fill_status,
                                              bool waits_for_address);

}  // namespace wabp
