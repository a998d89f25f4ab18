#pragma once

#include <memory>

#include "common/core/config.hpp"
#include "protocol/replication/log_catalog.hpp"
#include "protocol/replication/log_service.hpp"

namespace wabp {

/// Runs the log thread's work inside on_timer(). Destroying it models a crash: queued entries are lost.
class DeterministicLogService : public virtual LogService {
 public:
  /// Models a clean shutdown: commits the queued entries unless the disk is stalled or full.
  virtual void flush_entries() = 0;
};

/// `store` must outlive the service. `incarnation` must be a new random number at each start of the node.
std::unique_ptr<DeterministicLogService> make_deterministic_log_service(const MasterConfig& config, LogStore& store,
                                                                        Incarnation incarnation,
                                                                        LogCatalog catalog = {});
std::unique_ptr<DeterministicLogService> make_deterministic_log_service(const SubstationConfig& config, LogStore& store,
                                                                        Incarnation incarnation,
                                                                        LogCatalog catalog = {});

}  // namespace wabp
