#include "platform/equipment/cluster_test.hpp"

namespace wabp {
namespace {

struct StationRecord {
  std::string file_name;
  Duration start_offset{};
  /// The channel of phase A for the bus, then for each line.
  std::vector<std::size_t> first_channels;
};

class RealFaultReplayTest : public ClusterTest {
 protected:
  void SetUp() override {
    if (!std::filesystem::exists(record_directory)) {
      GTEST_SKIP() << record_directory << " is absent";
    }
  }

  std::multiset<std::string> replay_records(const std::vector<double>& susceptances_pu,
                                            const std::vector<StationRecord>& records) {
    start_cluster(susceptances_pu, [&](const SubstationConfig& substation) {
      const StationRecord& record = records[to_underlying(substation.id)];
      ComtradeReplayConfig replay{record_directory / record.file_name,
                                  static_cast<std::uint32_t>(start_time.time_since_epoch().count()),
                                  record.start_offset};
      for (const std::size_t channel : record.first_channels) {
        const InstrumentInput input =
            replay.inputs.empty() ? InstrumentInput{.bus = substation.buses[0].name}
                                  : InstrumentInput{.terminal = substation.terminals[replay.inputs.size() - 1].name};
        replay.inputs.push_back({input, {channel, channel + 1, channel + 2}});
      }
      return EquipmentConfig{.comtrade = replay, .unmetered_feeders = {substation.terminals.back().name}};
    });
    std::this_thread::sleep_until(start_time + 2s);
    return stop_cluster();
  }

  const std::filesystem::path record_directory = WABP_SOURCE_DIRECTORY "/../shared/data/comtrade";
};

// The offset is the difference between the records' own start times.
TEST_F(RealFaultReplayTest, GroundFaultOnACableWithAWeakInfeedTripsBothEnds) {
  EXPECT_THAT(
      replay_records({0.33}, {{"line220_2020_AG_endA.cfg", 0us, {7, 1}}, {"line220_2020_AG_endB.cfg", 5875us, {7, 1}}}),
      testing::ElementsAre("s0 line1", "s1 line1"));
}

// The recorders' clocks differ by seconds, so the offsets align the inception and the pre-fault voltage angle.
TEST_F(RealFaultReplayTest, GroundFaultSeenByThreeStationsTripsOnlyItsLine) {
  EXPECT_THAT(replay_records({0.08, 0.01}, {{"area220_2023_xtz.cfg", 0us, {1, 33, 13}},
                                            {"area220_2023_ygz.cfg", 1530us, {1, 45}},
                                            {"area220_2023_ymz.cfg", 130'110us, {1, 17}}}),
              testing::ElementsAre("s0 line1", "s1 line1"));
}

}  // namespace
}  // namespace wabp
