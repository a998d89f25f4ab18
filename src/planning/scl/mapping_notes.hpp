#pragma once

#include "planning/scl/signal_mapping.hpp"
#include "platform/config/daemon_config.hpp"

namespace wabp {

/// Names each optional signal of `config` that `mapping` lacks, and each row that the SCL file makes implausible or
/// leaves incomplete.
std::vector<std::string> list_mapping_notes(const SclModel& model, const SignalMapping& mapping,
                                            const SubstationDaemonConfig& config);

}  // namespace wabp
