#include <gmock/gmock.h>

#include "planning/grid/grid_fixtures.hpp"
#include "planning/planner/planner.hpp"
#include "platform/adapters/comtrade/comtrade_reader.hpp"
#include "protection/replay/record_replay.hpp"
#include "support/star_plan.hpp"

namespace wabp {
namespace {

/// The parameter is StationRecord::has_second_cores. The records include the clearing and what follows it.
class RealRecordTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    if (!std::filesystem::exists(record_directory)) {
      GTEST_SKIP() << record_directory << " is absent";
    }
  }

  StationRecord read_record(const std::string& name, std::vector<std::size_t> first_channels, Duration offset) const {
    return {read_comtrade(record_directory / (name + ".cfg")), std::move(first_channels), offset, {}, GetParam()};
  }

  const std::filesystem::path record_directory = WABP_SOURCE_DIRECTORY "/../shared/data/comtrade";
};

// See RealFaultReplayTest for the offsets. A charging susceptance of 0 is unknown.
TEST_P(RealRecordTest, GroundFaultOnACableTripsOnlyItsLine) {
  EXPECT_THAT(replay_records(make_star_plan({0.33}), {read_record("line220_2020_AG_endA", {7, 1}, 0us),
                                                      read_record("line220_2020_AG_endB", {7, 1}, 5875us)}),
              testing::ElementsAre("line1"));
}

TEST_P(RealRecordTest, GroundFaultSeenByThreeStationsTripsOnlyItsLine) {
  for (const std::vector<double>& susceptances_pu : {std::vector{0.08, 0.01}, {0.0, 0.0}}) {
    EXPECT_THAT(replay_records(make_star_plan(susceptances_pu), {read_record("area220_2023_xtz", {1, 33, 13}, 0us),
                                                                 read_record("area220_2023_ygz", {1, 45}, 1530us),
                                                                 read_record("area220_2023_ymz", {1, 17}, 130'110us)}),
                testing::ElementsAre("line1"));
  }
}

TEST_P(RealRecordTest, FaultWhosePhasorsNeverSettleTripsOnlyItsLine) {
  const Plan plan = make_plan(
      import_files(
          {{"substations.csv", "name,kv,frequency_hz,load_mw,generation_mw\nA,500,60,100,100\nB,500,60,100,100\n"},
           {"lines.csv", "name,from,to,length_km,r_ohm,x_ohm,b_us\nL,A,B,100,5.3,98.4,864\n"}}),
      {});
  EXPECT_THAT(replay_records(plan, {read_record("line500_2019_CAG_endA", {7, 1}, 0us),
                                    read_record("line500_2019_CAG_endB", {7, 1}, 3250us)}),
              testing::ElementsAre("L"));
}

INSTANTIATE_TEST_SUITE_P(SecondCores, RealRecordTest, testing::Bool(), testing::PrintToStringParamName());

}  // namespace
}  // namespace wabp
