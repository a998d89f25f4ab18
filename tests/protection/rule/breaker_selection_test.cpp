#include "protection/rule/breaker_selection.hpp"

#include <gmock/gmock.h>

#include "protection/measurement/record_encoding.hpp"
#include "protection/rule/differential.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;

std::vector<TerminalId> make_ids(std::initializer_list<std::uint32_t> values) {
  std::vector<TerminalId> ids;
  std::ranges::transform(values, std::back_inserter(ids), [](std::uint32_t value) { return TerminalId{value}; });
  return ids;
}

/// A line between two bays: terminals 0 and 1 in substation 0, and terminals 2 and 3 in substation 1.
class BreakerSelectionTest : public testing::Test {
 protected:
  BreakerSelectionTest() {
    for (std::uint32_t id = 0; id < 4; ++id) {
      zone.terminals.push_back({TerminalId{id}, static_cast<NodeId>(id / 2)});
      evidence.records.push_back({{.terminal = TerminalId{id}, .end = {static_cast<std::uint8_t>(id / 2 + 1)}}});
    }
    zone.breakers = zone.terminals;
    zone.ends = {{make_ids({0, 1}), make_ids({0, 1})}, {make_ids({2, 3}), make_ids({2, 3})}};
  }

  static PhaseCurrents encode_phase_a(double current_pu) { return encode_currents<std::int16_t>({current_pu}, {}); }
  TerminalRecord& get_record(std::size_t index) { return evidence.records[index].record; }

  void set_currents(const std::array<double, 4>& currents_pu) {
    for (std::size_t index = 0; index < currents_pu.size(); ++index) {
      get_record(index).currents = encode_phase_a(currents_pu[index]);
      get_record(index).end.is_coupled = currents_pu[index] != -currents_pu[index ^ 1U];
    }
  }

  void isolate_end(std::size_t end) {
    get_record(2 * end).end.is_isolated = get_record(2 * end + 1).end.is_isolated = true;
  }

  std::vector<std::uint32_t> select_ids() const {
    std::vector<std::uint32_t> ids;
    for (const ZoneTerminal& breaker : select_breakers(zone, evidence)) {
      ids.push_back(to_underlying(breaker.terminal));
    }
    return ids;
  }

  ZoneConfig zone;
  Evidence evidence;
};

TEST_F(BreakerSelectionTest, ConnectedEndTripsWithoutInfeed) {
  set_currents({4, 3, 1, -1});
  EXPECT_THAT(select_ids(), ElementsAre(0, 1, 2, 3));
}

TEST_F(BreakerSelectionTest, OpenDisconnectorLimitsTheTripToItsFaultedSide) {
  isolate_end(0);
  set_currents({4, 3, 1, -1});
  EXPECT_THAT(select_ids(), ElementsAre(0, 1));
  set_currents({1, -1, 4, 3});
  EXPECT_THAT(select_ids(), ElementsAre(2, 3));
}

TEST_F(BreakerSelectionTest, EndThatFeedsTheFaultTripsWhateverItsPositionReads) {
  isolate_end(0);
  set_currents({0.3, 0.1, 4, 3});
  EXPECT_THAT(select_ids(), ElementsAre(0, 1, 2, 3));
}

TEST_F(BreakerSelectionTest, SaturatedThroughCurrentOfTheHealthyBayAddsNoBreaker) {
  const std::array<const TerminalRecord*, 4> records{&get_record(0), &get_record(1), &get_record(2), &get_record(3)};
  isolate_end(0);
  set_currents({4, 3, 1, -3});
  get_record(2).end.is_coupled = get_record(3).end.is_coupled = false;
  get_record(2).set_flag(TerminalFlag::breaker_closed);
  get_record(0).end.voltage_change = 100;
  EXPECT_FALSE(are_disconnectors_proven(zone.settings, records));
  get_record(0).since_age_ms = kPersistenceTickCount;
  EXPECT_TRUE(are_disconnectors_proven(zone.settings, records));
  EXPECT_THAT(select_ids(), ElementsAre(0, 1));
  get_record(0).end.is_coupled = get_record(1).end.is_coupled = false;
  EXPECT_FALSE(are_disconnectors_proven(zone.settings, records));
}

TEST_F(BreakerSelectionTest, FailedCoreOfTheHealthyBayAddsNoBreaker) {
  isolate_end(0);
  set_currents({4, 3, 0, -1});
  get_record(2).cores.emplace().other_currents = encode_phase_a(1);
  EXPECT_THAT(select_ids(), ElementsAre(0, 1));
}

TEST_F(BreakerSelectionTest, BreakerFailureOmitsAFarBreakerOnlyIfEverySideThatListsItDoes) {
  zone.kind = ZoneKind::breaker_failure;
  zone.ends.reset();
  zone.far_breakers = {{TerminalId{9}, make_ids({1, 2})}, {TerminalId{8}, make_ids({2, 3})}};
  evidence.records = {{{.terminal = TerminalId{9}}}};
  EXPECT_THAT(select_ids(), ElementsAre(0, 1, 2, 3));
  get_record(0).end = {.failure_sides = {FailureSide::omitted, FailureSide::reads_open}};
  EXPECT_THAT(select_ids(), ElementsAre(0, 2, 3));
  get_record(0).end = {.failure_sides = {FailureSide::connected, FailureSide::omitted}};
  EXPECT_THAT(select_ids(), ElementsAre(0, 1, 2));
  get_record(0).end.failure_sides[0] = FailureSide::omitted;
  EXPECT_THAT(select_ids(), ElementsAre(0));
}

TEST_F(BreakerSelectionTest, IdleDisconnectorThatReadsClosedNeedsEachClosedSideToTakePartInTheFault) {
  const std::array<const TerminalRecord*, 4> records{&get_record(0), &get_record(1), &get_record(2), &get_record(3)};
  set_currents({4, 3, 1, -1});
  for (std::size_t index = 0; index < 2; ++index) {
    get_record(index).set_flag(TerminalFlag::breaker_closed);
  }
  get_record(2).set_flag(TerminalFlag::breaker_closed);
  EXPECT_TRUE(are_disconnectors_proven(zone.settings, records));
  get_record(0).end.is_unproven = get_record(1).end.is_unproven = true;
  EXPECT_FALSE(are_disconnectors_proven(zone.settings, records));
  get_record(2).set_flag(TerminalFlag::breaker_closed, false);
  EXPECT_TRUE(are_disconnectors_proven(zone.settings, records));
  get_record(2).set_flag(TerminalFlag::breaker_closed);
  get_record(2).end.is_coupled = true;
  EXPECT_TRUE(are_disconnectors_proven(zone.settings, records));
}

TEST_F(BreakerSelectionTest, ClosedEndWithoutInfeedIsOmittedOnlyIfItsVoltageOrASecondPositionAgrees) {
  const std::array<const TerminalRecord*, 4> records{&get_record(0), &get_record(1), &get_record(2), &get_record(3)};
  isolate_end(0);
  set_currents({4, 3, 1, -1});
  get_record(0).end.voltage_change = 100;
  get_record(2).end.voltage_change = 95;
  EXPECT_TRUE(are_disconnectors_proven(zone.settings, records));
  get_record(0).since_age_ms = kPersistenceTickCount;
  get_record(2).set_flag(TerminalFlag::breaker_closed);
  EXPECT_FALSE(are_disconnectors_proven(zone.settings, records));
  get_record(2).end.voltage_change = 80;
  EXPECT_TRUE(are_disconnectors_proven(zone.settings, records));
  get_record(2).end.is_coupled = true;
  EXPECT_FALSE(are_disconnectors_proven(zone.settings, records));
  isolate_end(1);
  EXPECT_TRUE(are_disconnectors_proven(zone.settings, records));
}

/// The breaker of terminal 0 has failed, and substation 1 judges its own.
class FarConnectionTest : public BreakerSelectionTest {
 protected:
  FarConnection judge_far_end(FailureSide side, const EndState& far) {
    const SubstationConfig config{
        .id = NodeId{1}, .terminals = {{.id = TerminalId{2}}, {.id = TerminalId{3}}}, .zones = {zone}};
    const ZoneConfig failure{.kind = ZoneKind::breaker_failure,
                             .terminals = {zone.terminals[0]},
                             .far_breakers = {{{TerminalId{0}, make_ids({2, 3})}}}};
    get_record(0).end = {.voltage_dip = 12, .failure_sides = {side}};
    get_record(2).end = get_record(3).end = far;
    return find_far_connection(failure, {.breakers = {TerminalId{1}, TerminalId{2}, TerminalId{3}}}, evidence, config,
                               std::array{get_record(2), get_record(3)});
  }
};

TEST_F(FarConnectionTest, CurrentThroughTheLineOutweighsEveryPosition) {
  EXPECT_EQ(judge_far_end(FailureSide::connected, {.voltage_dip = 12}), FarConnection::connected);
  EXPECT_EQ(judge_far_end(FailureSide::reads_open, {.is_isolated = true, .has_through_current = true}),
            FarConnection::connected);
}

TEST_F(FarConnectionTest, OneOpenPositionNeedsTheVoltagesOrOpenBreakers) {
  EXPECT_EQ(judge_far_end(FailureSide::reads_open, {.voltage_dip = 4}), FarConnection::separated);
  EXPECT_EQ(judge_far_end(FailureSide::connected, {.is_isolated = true, .voltage_dip = 4}), FarConnection::separated);
  EXPECT_EQ(judge_far_end(FailureSide::reads_open, {.voltage_dip = 11}), FarConnection::unknown);
  EXPECT_EQ(judge_far_end(FailureSide::reads_open, {.is_isolated = true, .voltage_dip = 12}), FarConnection::separated);
  get_record(2).direction = get_record(3).direction = Direction::open;
  EXPECT_EQ(judge_far_end(FailureSide::reads_open, {.voltage_dip = 12}), FarConnection::separated);
}

TEST_F(FarConnectionTest, IdleClosedPositionNeedsAFarEndThatTheLineAloneEnergizes) {
  EXPECT_EQ(judge_far_end(FailureSide::reads_closed, {.voltage_dip = 12}), FarConnection::unknown);
  EXPECT_EQ(judge_far_end(FailureSide::connected, {.is_unproven = true, .voltage_dip = 12}), FarConnection::unknown);
  EXPECT_EQ(judge_far_end(FailureSide::reads_closed, {.is_coupled = true, .voltage_dip = 4}), FarConnection::unknown);
  EXPECT_EQ(judge_far_end(FailureSide::reads_closed, {.is_coupled = true, .voltage_dip = 12}),
            FarConnection::connected);
}

TEST_F(BreakerSelectionTest, SaturatedInflowIsRestrainedOnlyByALinearOutflow) {
  const std::array<const TerminalRecord*, 4> records{&get_record(0), &get_record(1), &get_record(2), &get_record(3)};
  set_currents({4, 9, 3, -1});
  for (std::size_t index = 0; index < records.size(); ++index) {
    get_record(index).direction = index < 3 ? Direction::forward : Direction::reverse;
    get_record(index).cores.emplace();
  }
  get_record(0).cores->bits = 1;
  get_record(3).cores->bits = to_underlying(CoreFlag::external);
  EXPECT_EQ(bound_saturation_errors(zone.settings, records)[0], 3 * kCurrentUnitsPerPu / 2);
  EXPECT_TRUE(make_differential(zone.settings, records).exceeds_threshold(100));
  get_record(3).cores->bits |= 1;
  EXPECT_FALSE(make_differential(zone.settings, records).exceeds_threshold(100));
  get_record(3).cores->distorted_phases = kWithinRatingBit;
  EXPECT_TRUE(make_differential(zone.settings, records).exceeds_threshold(100));
}

TEST_F(BreakerSelectionTest, RestraintIsTheLargestCurrentOfACtOrOfAnEnd) {
  const auto get_restraint = [this] {
    const std::array<const TerminalRecord*, 4> records{&get_record(0), &get_record(1), &get_record(2), &get_record(3)};
    return compute_differential(zone.settings, records)[0].restraint_milli_pu;
  };
  set_currents({20, -19, 0, 0});
  EXPECT_EQ(get_restraint(), 20'000);
  set_currents({5, 5, -5, -4});
  EXPECT_EQ(get_restraint(), 10'000);
}

}  // namespace
}  // namespace wabp
