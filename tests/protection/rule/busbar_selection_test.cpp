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
    return select_faulted_busbars(layout, {connections, loads, currents, linearities, is_settled,
                                           has_unreported_switching, open_bays, separate_busbars})
        .value_or(BusbarSelection{})
        .bays.to_ulong();
  }

  BusbarLayout layout{2, {{kBoth}, {kBoth}, {kBoth}, {kBoth}, {.coupled_busbar = 0}}, 0.1};
  BayConnections connections{kFirst, kFirst, kSecond, kSecond, kSecond};
  BayCurrents loads = make_currents({3, 1, -2.5, -1.5, 4});
  BayCurrents first_busbar_fault = make_currents({-20, -7, -12, -15, 27});
  std::array<CtLinearity, kMaxBusbarBays> linearities{};
  bool is_settled = false;
  bool has_unreported_switching = false;
  BaySet open_bays;
  std::array<BusbarSet, kMaxBusbars> separate_busbars{};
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

TEST_F(BusbarSelectionTest, ACouplerWithAnOpenAndASaturatedCoreSelectsNoHealthyBusbar) {
  // The first busbar's own breakers have opened, and its fault is fed through the stuck coupler.
  BayCurrents currents = make_currents({0, 0, -12, -15, 15});
  currents[4][0] = {};
  EXPECT_EQ(select_bays(currents), 0);
}

TEST_F(BusbarSelectionTest, ASaturatedCouplerIsRefusedAlsoBesideAWrongTie) {
  first_busbar_fault[4].fill({10.0});
  linearities[4] = {0b111, 0b111};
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
  const BayCurrents fault = make_currents({-20, 0, -12, -15, 27});
  has_unreported_switching = true;
  EXPECT_EQ(select_bays(fault), 0);
  open_bays[1] = true;
  EXPECT_EQ(select_bays(fault), 0b10011);
}

TEST_F(BusbarSelectionTest, AnIdleBayFollowsItsInputsOnlyIfTheCouplersLoadWouldHaveShownATransfer) {
  const BayCurrents fault = make_currents({-20, 0, -12, -15, 27});
  loads = make_currents({4, 0, -2.5, -1.5, 4});
  EXPECT_EQ(select_bays(fault), 0b10011);
  loads = make_currents({0.3, 0, -2.5, 2.2, 0.3});
  EXPECT_EQ(select_bays(fault), 0);
}

TEST_F(BusbarSelectionTest, RefusesBesideAClosedIdleBayThatReadsOnNoBusbar) {
  loads = make_currents({4, 0, -2.5, -1.5, 4});
  connections[1] = {};
  EXPECT_EQ(select_bays(make_currents({-20, 0, -12, -15, 27})), 0);
}

TEST_F(BusbarSelectionTest, RefusesIfASelectorThatReadsOpenWouldCarryNoCurrent) {
  const BayCurrents fault = make_currents({-20, -27, -4, -5, 9});
  loads = make_currents({-4, 3, 0.5, 0.5, -1});
  EXPECT_EQ(select_bays(fault), 0);
  loads = make_currents({-4, 2, 1, 1, -2});
  EXPECT_EQ(select_bays(fault), 0b10011);
}

TEST_F(BusbarSelectionTest, RefusesAnIdleTieBesideACouplerWithASelectorsImpedance) {
  // Bay 1 is on both busbars, and has the coupler's current, so its second selector carries none.
  loads = make_currents({-4, 2, 1, 1, -2});
  EXPECT_THAT(select_bays(make_currents({-20, -9, -4, -5, 9})),
              has_known_bug("a tie that reads open is missed beside a coupler of low impedance", 0UL, 0b10011UL));
}

TEST_F(BusbarSelectionTest, MovesNoBayIfATieExplainsTheMismatchToo) {
  // Bay 1 is on both busbars. Its tie carries as much as bay 2 feeds, in the load and in the fault.
  loads = make_currents({8, -4, -1, -3, 3});
  EXPECT_EQ(select_bays(make_currents({-20, -24, -6, -18, 18})), 0);
  loads = make_currents({4.5, -0.5, -1, -3, 3});
  EXPECT_EQ(select_bays(make_currents({-20, -3, -6, -18, 18})), 0b10111);
}

TEST_F(BusbarSelectionTest, WithAnOpenCouplerOnlyTheVoltagesExcludeATie) {
  open_bays[4] = true;
  loads = make_currents({-2, 2, 1, -1, 0});
  const BayCurrents fault = make_currents({-20, -9, 1, -1, 0});
  EXPECT_EQ(select_bays(fault), 0);
  separate_busbars = {kSecond, kFirst};
  EXPECT_EQ(select_bays(fault), 0b10011);
}

/// The tie of bay 1 carries 2 pu of the load.
class BusbarTieTest : public BusbarSelectionTest {
 protected:
  BusbarTieTest() {
    connections[1] = kBoth;
    loads[4].fill({2.0});
  }
};

TEST_F(BusbarTieTest, MergesTheBusbarsIfItConductsInALinearPhase) {
  first_busbar_fault[4].fill({15.0});
  linearities[4] = {0b111, 0b110};
  EXPECT_EQ(select_bays(first_busbar_fault), 0b01111);
  linearities[4] = {0b111, 0b111};
  EXPECT_EQ(select_bays(first_busbar_fault), 0);
}

TEST_F(BusbarTieTest, MustCarryMoreThanUndistortedCtsCanLose) {
  first_busbar_fault[4].fill({20.0});
  EXPECT_EQ(select_bays(first_busbar_fault), 0b01111);
  linearities.fill({.unproven_phases = 0b111});
  EXPECT_EQ(select_bays(first_busbar_fault), 0);
}

TEST_F(BusbarTieTest, IsRefusedWhileItsCurrentMayBeLeavingThePhasors) {
  EXPECT_EQ(select_bays(first_busbar_fault), 0);
  const BayCurrents with_tie_load = make_currents({-20, -7, -4, -4, 6});
  EXPECT_EQ(select_bays(with_tie_load), 0);
  is_settled = true;
  EXPECT_EQ(select_bays(with_tie_load), 0b01111);
  EXPECT_EQ(select_bays(first_busbar_fault), 0);
}

}  // namespace
}  // namespace wabp
