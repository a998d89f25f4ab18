#include "protocol/replication/deterministic_log_service.hpp"

#include "protocol/replication/log_worker.hpp"
#include "protocol/replication/queued_log_service.hpp"

namespace wabp {
namespace {

class InlineLogService final : public DeterministicLogService, public QueuedLogService {
 public:
  InlineLogService(const LogRole& role, LogStore& store, Incarnation incarnation)
      : QueuedLogService(role), worker_(role, store, get_channel(), incarnation, [](const StoreError&) {}) {}

  void flush_entries() override {
    worker_.flush_entries();
    next_step_at_ = {};
  }

 private:
  void schedule_worker(bool has_input) override {
    if (has_input || get_monotonic_time() >= next_step_at_) {
      next_step_at_ = worker_.run_step(get_monotonic_time());
    }
  }

  LogWorker worker_;
  Timestamp next_step_at_;
};

}  // namespace

std::unique_ptr<DeterministicLogService> make_deterministic_log_service(const MasterConfig& config, LogStore& store,
                                                                        Incarnation incarnation, LogCatalog catalog) {
  return std::make_unique<InlineLogService>(make_log_role(config, std::move(catalog)), store, incarnation);
}

std::unique_ptr<DeterministicLogService> make_deterministic_log_service(const SubstationConfig& config, LogStore& store,
                                                                        Incarnation incarnation, LogCatalog catalog) {
  return std::make_unique<InlineLogService>(make_log_role(config, std::move(catalog)), store, incarnation);
}

}  // namespace wabp
