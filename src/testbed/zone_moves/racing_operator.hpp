#pragma once

#include <set>

#include "protocol/orders/rollout_state.hpp"
#include "testbed/zone_moves/changing_deployment.hpp"

namespace wabp {

/// What the commands of one plan's directory share.
struct SimulatedDirectory {
  std::vector<MovedZone> moved_zones;
  std::optional<RolloutState> state;
  bool is_locked = false;
};

/// Gives one inhibiting order and its reversal in turn, as `wabp block` and `wabp shadow` do, and knows what each has
/// promised. It asks only one random master of each area, which lets the rollout's master know the least.
class RacingOperator {
 public:
  /// The referenced objects must outlive the operator. `inhibition` has its area only with OrderScope::area.
  RacingOperator(OperatorOrder inhibition, const Plan& plan, ChangingDeployment& deployment,
                 SimulatedDirectory& directory, Random& random)
      : inhibition_(std::move(inhibition)),
        plan_(plan),
        deployment_(deployment),
        directory_(directory),
        random_(random) {}

  void on_step();
  /// Unless the target is inhibited, gives the next order within a few round trips.
  void expedite_order();
  /// Gives no further order.
  void stop() {
    next_order_at_ = kNever;
    is_stopped_ = true;
  }

  const OperatorOrder& get_inhibition() const { return inhibition_; }
  /// Returns whether an inhibition that was confirmed by `time`, and whose reversal has not been issued, forbids the
  /// trip.
  bool forbids_trip(ZoneId zone, TerminalId breaker, Timestamp time) const;
  /// Returns whether the last order was a reversal that was confirmed by `time`.
  bool is_reversed(Timestamp time) const { return time >= reversed_at_; }
  std::size_t get_order_count() const { return order_count_; }
  std::size_t get_confirmed_count() const { return confirmed_count_; }

 private:
  struct Submission {
    NodeId master{};
    std::uint64_t order_id = 0;
    std::vector<ZoneId> zones;
  };
  enum class Stage : std::uint8_t { idle, confirming, saving };

  void send_order();
  void poll_masters();
  void finish_order(bool is_confirmed);

  OperatorOrder inhibition_;
  const Plan& plan_;
  ChangingDeployment& deployment_;
  SimulatedDirectory& directory_;
  Random& random_;
  Stage stage_ = Stage::idle;
  bool is_stopped_ = false;
  Timestamp next_order_at_;
  OperatorOrder order_{.action = OrderAction::unblock};
  /// Those that are not yet confirmed.
  std::vector<Submission> submissions_;
  /// The zones in the order's scope that the masters which have confirmed it run.
  std::set<ZoneId> confirmed_zones_;
  bool is_moved_ = false;
  bool has_failed_ = false;
  Timestamp confirmed_at_ = kNever;
  Timestamp reversed_at_ = kNever;
  std::size_t order_count_ = 0;
  std::size_t confirmed_count_ = 0;
};

}  // namespace wabp
