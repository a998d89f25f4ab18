#include <gmock/gmock.h>

#include "protection/measurement/busbar_selection.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

constexpr BusbarSet kFirst = 0b01;
constexpr BusbarSet kSecond = 0b10;
constexpr BusbarSet kBoth = 0b11;

/// Bays 0 and 1 are on the first busbar, and 2 and 3 on the second. Bay 4 couples the second to the first.
class BusbarSelectionTest : public testing::Test {
 protected:
  static BayCurrents make_currents(std::array<double, 5> currents_pu) {
    BayCurrents currents{};
    for (std::size_t bay = 0; bay < currents_pu.size(); ++bay) {
      currents[bay].fill({currents_pu[bay]});
    }
    return currents;
  }

  /// Returns the selected bays as a mask, or 0 for a refusal.
  unsigned long select_bays(const BayCurrents& currents) const {
    return select_faulted_busbars(layout, {connections, loads, currents, are_cts_linear})
        .value_or(BusbarSelection{})
        .bays.to_ulong();
  }

  BusbarLayout layout{2, {{kBoth}, {kBoth}, {kBoth}, {kBoth}, {.coupled_busbar = 0}}, 0.1};
  BayConnections connections{kFirst, kFirst, kSecond, kSecond, kSecond};
  BayCurrents loads = make_currents({3, 1, -2.5, -1.5, 4});
  BayCurrents first_busbar_fault = make_currents({-20, -7, -12, -15, 27});
  bool are_cts_linear = true;
};

TEST_F(BusbarSelectionTest, SelectsTheUnbalancedBusbar) {
  EXPECT_EQ(select_bays(first_busbar_fault), 0b10011);
  EXPECT_EQ(select_bays(make_currents({-20, -7, -12, -15, -27})), 0b11100);
}

TEST_F(BusbarSelectionTest, NoSingleWrongPositionSelectsAnotherBay) {
  for (std::size_t bay = 0; bay < 4; ++bay) {
    for (const BusbarSet wrong : {BusbarSet(), kFirst, kSecond, kBoth}) {
      const BusbarSet right = std::exchange(connections[bay], wrong);
      EXPECT_EQ(select_bays(first_busbar_fault), 0b10011) << bay << " " << wrong;
      connections[bay] = right;
    }
  }
}

TEST_F(BusbarSelectionTest, RefusesWhileAnIdleInfeedMayBeOnEitherBusbar) {
  loads = {};
  EXPECT_EQ(select_bays(make_currents({-20, 0, 0, 0, 0})), 0);
}

TEST_F(BusbarSelectionTest, AFailedCoreOfTheCouplerSelectsNoHealthyBusbar) {
  first_busbar_fault[4][0] = loads[4][0] = {};
  EXPECT_EQ(select_bays(first_busbar_fault), 0b10011);
  BayCurrents fed_by_coupler = make_currents({3, 1, -12, -15, 27});
  fed_by_coupler[4][0] = {};
  loads = make_currents({3, 1, -2, -2, 4});
  loads[4][0] = {};
  EXPECT_THAT(select_bays(fed_by_coupler), testing::AnyOf(0, 0b10011));
}

TEST_F(BusbarSelectionTest, ASaturatedCouplerIsRefusedAlsoBesideAWrongTie) {
  first_busbar_fault[4].fill({10.0});
  are_cts_linear = false;
  EXPECT_EQ(select_bays(first_busbar_fault), 0);
  connections[1] = kBoth;
  EXPECT_EQ(select_bays(first_busbar_fault), 0);
}

TEST_F(BusbarSelectionTest, RefusesATieThatParallelCircuitsLeaveIdle) {
  connections[1] = kBoth;
  loads = make_currents({-4, 2, 2, 0, -2});
  EXPECT_EQ(select_bays(make_currents({-20, -9, -9, 0, 9})), 0);
}

TEST_F(BusbarSelectionTest, RefusesATieThatEqualLoadsLeaveIdleInAFault) {
  connections[1] = kBoth;
  loads = make_currents({-2, 1, 1, 0, -1});
  EXPECT_EQ(select_bays(make_currents({-20, 0.9, 0.9, 0, -0.9})), 0);
}

TEST_F(BusbarSelectionTest, AnIdleBayOnAnotherBusbarThanItsInputsShowIsNotTripped) {
  loads = make_currents({4, 0, -2.5, -1.5, 4});
  // Bay 1 has been moved to the second busbar, and both of its positions are late.
  const std::size_t bays = select_bays(make_currents({-20, 0, -12, -15, 27}));
  expect_known_failure("a bay without current follows its position inputs", [&] { EXPECT_FALSE(BaySet(bays)[1]); });
}

TEST_F(BusbarSelectionTest, ARealTieMergesTheBusbars) {
  connections[1] = kBoth;
  loads[4].fill({2.0});
  first_busbar_fault[4].fill({15.0});
  are_cts_linear = false;
  EXPECT_EQ(select_bays(first_busbar_fault), 0b01111);
}

}  // namespace
}  // namespace wabp
