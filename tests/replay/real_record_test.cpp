#include <gmock/gmock.h>

#include "adapters/comtrade/comtrade_reader.hpp"
#include "replay/record_replay.hpp"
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

INSTANTIATE_TEST_SUITE_P(SecondCores, RealRecordTest, testing::Bool(), testing::PrintToStringParamName());

}  // namespace
}  // namespace wabp
