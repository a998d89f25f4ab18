#include "testbed/checker/scripted_run.hpp"

namespace wabp {
namespace {

constexpr Timestamp kIssueTime = kInception - 1s;
const OperatorOrder kLineBlock{.scope = OrderScope::zone, .target = to_underlying(kWestLine), .issued_at = kIssueTime};

class Orders : public ScriptedRun {
 protected:
  Orders() { add_leader_term(); }

  OrderRecord& add_order(const OperatorOrder& order, NodeId master, bool is_confirmed) {
    return record.orders.emplace_back(
        OrderRecord{.order = order,
                    .answers = {{master, order.issued_at + 20ms}},
                    .confirmed_at = is_confirmed ? std::optional(order.issued_at + 100ms) : std::nullopt});
  }
  static OperatorOrder make_unblock(Timestamp issued_at) {
    OperatorOrder order = kLineBlock;
    order.action = OrderAction::unblock;
    order.issued_at = issued_at;
    return order;
  }
};

TEST_F(Orders, CommandAfterTheMastersAcceptanceIsAViolation) {
  add_order(kLineBlock, kPrimary, false);
  add_trip({.verdict = Verdict::blocked});
  expect_violation(Promise::p7, "primary sent a command for breaker t0");
}

TEST_F(Orders, TripAfterTheConfirmationIsAViolationOfAnyMaster) {
  add_order({.scope = OrderScope::breaker, .target = 1, .issued_at = kIssueTime}, kStandby, true);
  add_trip();
  expect_violation(Promise::p7, "breaker t1 was tripped");
}

TEST_F(Orders, CommandInFlightAtTheAcceptanceMustNotTrip) {
  add_order({.action = OrderAction::shadow_on, .issued_at = kEvidenceTime - 18ms}, kPrimary, false);
  add_trip();
  expect_violation(Promise::p7, "breaker t0 was tripped");
}

TEST_F(Orders, UnconfirmedBlockDoesNotBindTheOtherMaster) {
  add_order(kLineBlock, kStandby, false);
  add_trip();
  expect_no_violation();
}

TEST_F(Orders, BlockOfAnotherZoneOrAfterItsReversalAllowsTheTrip) {
  add_order({.scope = OrderScope::zone, .target = to_underlying(kEastLine), .issued_at = kStart}, kPrimary, true);
  add_order(kLineBlock, kPrimary, true);
  add_order(make_unblock(kInception), kStandby, false);
  add_trip();
  expect_no_violation();
}

TEST_F(Orders, MasterThatRestartsAfterTheConfirmationIsBound) {
  add_order(kLineBlock, kStandby, true);
  restart_node(kPrimary, kInception - 500ms).is_disk_replaced = true;
  add_trip({.verdict = Verdict::blocked});
  expect_violation(Promise::p7, "primary sent a command");
}

TEST_F(Orders, MasterThatRestartsWithTheOrderOnItsDiskIsBound) {
  add_order(kLineBlock, kPrimary, false).answers[0].logged_at = kIssueTime + 50ms;
  restart_node(kPrimary, kInception - 500ms);
  add_trip({.verdict = Verdict::blocked});
  expect_violation(Promise::p7, "primary sent a command");
}

TEST_F(Orders, InhibitionWithoutAnOrderIsAViolation) {
  add_trip({.verdict = Verdict::shadow});
  expect_violation(Promise::p7, "with no such order in force");
}

TEST_F(Orders, InhibitionAfterAConfirmedUnblockIsAViolation) {
  add_order(kLineBlock, kPrimary, true);
  add_order(make_unblock(kIssueTime + 300ms), kPrimary, true);
  add_trip({.verdict = Verdict::blocked});
  expect_violation(Promise::p7, "with no such order in force");
}

TEST_F(Orders, OutsideBlockOfABreakerThatTwoAreasTripExplainsItsInhibition) {
  record.description->is_virtual_time = false;
  add_trip({.verdict = Verdict::blocked});
  for (const AreaId area : {AreaId{0}, AreaId{1}}) {
    for (const std::uint32_t breaker : {0, 1}) {
      const OperatorOrder block{
          .area = area, .scope = OrderScope::breaker, .target = breaker, .issued_at = kIssueTime + breaker * 1ms};
      logs[kWest].entries.emplace_back(make_order_entry(block));
    }
  }
  for (const Violation& violation : check_record().violations) {
    EXPECT_THAT(violation.detail, testing::Not(testing::HasSubstr("with no such order in force")));
  }
}

}  // namespace
}  // namespace wabp
