#pragma once

#include <functional>
#include <memory>

#include "admin/order_gateway.hpp"
#include "config/daemon_config.hpp"
#include "master/master_status.hpp"
#include "runtime/pollable.hpp"
#include "substation/substation_status.hpp"

namespace wabp {

/// Starts the node's HTTP API. The returned objects join the node's event loop, from which they call the functions.
/// `config` must outlive it. Throws InputError.
std::vector<std::shared_ptr<Pollable>> start_admin_service(const MasterDaemonConfig& config,
                                                           std::function<void(MasterStatus&)> fill_status,
                                                           OrderGateway::SubmitFunction submit_order);

/// Requires `config.admin`.
std::shared_ptr<Pollable> start_admin_service(const SubstationDaemonConfig& config,
                                              std::function<void(SubstationStatus&)> fill_status);

}  // namespace wabp
