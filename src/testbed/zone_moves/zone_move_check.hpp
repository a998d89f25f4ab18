#pragma once

#include <list>

#include "testbed/zone_moves/racing_operator.hpp"

namespace wabp {

/// Judges a deployment against what its operators have been promised. Each function describes the first violation.
class ZoneMoveCheck {
 public:
  /// All arguments must outlive the check.
  ZoneMoveCheck(const Plan& plan, ChangingDeployment& deployment, const SimulatedDirectory& directory,
                const std::list<RacingOperator>& operators)
      : plan_(plan), deployment_(deployment), directory_(directory), operators_(operators) {}

  bool is_moved(ZoneId zone) const;
  std::optional<std::string> find_trip_problem(ZoneId zone, TerminalId breaker, Timestamp time) const;
  /// Most blocks meet no fault. So each holder must also know every confirmed one, and none that was lifted.
  std::optional<std::string> find_block_problem();
  /// Every zone of `areas` must be healthy. With `pending_alarm`, the moved zones and no others must read that.
  std::optional<std::string> find_status_problem(const std::vector<MasterConfig>& areas,
                                                 std::optional<Alarm> pending_alarm);

 private:
  std::optional<NodeId> find_holder(const AreaConfig& area);
  bool has_operator(const OperatorOrder& setting) const;
  bool forbids_trip(const RacingOperator& racer, ZoneId zone, TerminalId breaker, Timestamp time) const;
  std::optional<std::string> find_zone_problem(const RacingOperator& racer, const ZoneConfig& zone,
                                               const std::vector<OperatorOrder>& active_orders) const;

  const Plan& plan_;
  ChangingDeployment& deployment_;
  const SimulatedDirectory& directory_;
  const std::list<RacingOperator>& operators_;
};

}  // namespace wabp
