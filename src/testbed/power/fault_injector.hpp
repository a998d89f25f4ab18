#pragma once

#include <memory>
#include <vector>

#include "testbed/power/end_fault_site.hpp"
#include "testbed/power/planned_fault.hpp"
#include "testbed/power/power_system.hpp"

namespace wabp {

/// Takes each fault from inception to clearance, acts as the local relays, and records the ground truth.
class FaultInjector {
 public:
  static constexpr Duration kZone2Delay = 333ms;
  /// From inception until local relays trip the breakers around a stuck one.
  static constexpr Duration kLocalBreakerFailureDelay = kZone2Delay + 120ms;
  /// A fault that two stuck breakers keep alive ends after this time.
  static constexpr Duration kMaxFaultLength = 650ms;

  explicit FaultInjector(PowerSystem& system) : system_(system) {}

  /// `planned` must outlive the injector.
  void inject_fault(const PlannedFault& planned, const FaultPlacement& placement);
  /// Solves the network with the active faults, and ends those that are no longer energized.
  void solve_network();
  bool is_faulted(ZoneId zone) const;
  std::size_t get_active_fault_count() const { return active_faults_.size(); }

 private:
  /// One period of a fault.
  struct ActiveFault {
    const FaultAction* action = nullptr;
    FaultPlacement placement;
    ShortCircuit short_circuit;
    std::size_t record_index = 0;
    /// The breakers around the element at inception.
    std::vector<TerminalId> breakers;
    /// Those, and the breakers around a stuck one.
    std::vector<TerminalId> isolating_breakers;
    /// The breakers whose trip input is asserted, once for each trip, with its tick.
    std::vector<std::pair<TerminalId, Tick>> asserted_inputs;
    bool is_reclosed = false;
    bool is_extinguished = false;
    /// The CTs are selected by the first solution with the fault.
    bool is_saturation_pending = false;
    /// The largest phase current at `solved_at`, in multiples of the documented pickup.
    double pickup_multiple = 0;
    Tick solved_at;
    /// The integral of `pickup_multiple` while it was at least 1.
    double pickup_integral_ms = 0;
    /// The open element of GridRecord::stuck_breaker_gaps.
    std::optional<std::size_t> gap_index;
    std::optional<EndFaultSite> end_fault;
  };

  void place_end_fault(const EndFaultSite& site, ActiveFault& fault, InjectedFault& record) const;
  /// Adds `current` to the reading of the CT of an end fault.
  void publish_end_fault_current(const ActiveFault& fault, const ThreePhase& current);
  void begin_period(const ActiveFault& fault);
  void schedule_primary_relays(const std::shared_ptr<ActiveFault>& fault);
  void schedule_backup_relays(const std::shared_ptr<ActiveFault>& fault);
  /// Calls `action` after `delay`, unless the period has ended.
  void schedule_while_active(const std::shared_ptr<ActiveFault>& fault, Duration delay,
                             std::function<void(ActiveFault&)> action);
  /// The input falls after the fault has ended.
  void assert_trip_input(ActiveFault& fault, TerminalId breaker);
  void trip_by_backup_relay(const std::vector<TerminalId>& breakers);
  /// Returns the breakers behind those of `breakers` that are closed without a DC supply, up to the first with one.
  std::vector<TerminalId> find_remote_breakers(std::vector<TerminalId> breakers) const;
  void update_detectability(ActiveFault& fault, const ThreePhase& current);
  void record_stuck_breaker_gap(ActiveFault& fault);
  void end_extinguished_periods();
  void end_period(const ActiveFault& fault);
  void reclose_element(const ActiveFault& fault);
  void set_isolating(const ActiveFault& fault, bool is_isolating);

  PowerSystem& system_;
  std::vector<std::shared_ptr<ActiveFault>> active_faults_;
};

}  // namespace wabp
