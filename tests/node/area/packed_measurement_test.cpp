#include "node/substation/packed_measurement.hpp"

#include <gtest/gtest.h>
#include <boost/pfr/ops_fields.hpp>

#include "platform/replacement/recording_source.hpp"

namespace wabp {
namespace {

CoreMeasurement make_distinct_core(double base) {
  return {.current = {Phasor(base, 1), Phasor(2, 3), Phasor(4, 5)},
          .is_valid = true,
          .second_harmonic_pu = base + 0.5,
          .tick_current = {Phasor(6, base), Phasor(7, 8), Phasor(9, 10)},
          .increment = {-base, 0.25, 11},
          .distortion_pu = {12, 13, base}};
}

TEST(PackedMeasurementTest, KeepsEveryFieldAndRejectsAnotherLayout) {
  const SubstationConfig config{.buses = {{}}, .terminals = {{}, {}}};
  Measurement original{.tick = Tick{5ms},
                       .buses = {{.voltage = {1.0, 2.0, Phasor(3, 4)}, .is_valid = true, .increment = {5, 6, 7}}},
                       .terminals = {{make_distinct_core(20)}, {make_distinct_core(30)}}};
  original.terminals[0].second_core = make_distinct_core(40);
  original.terminals[0].is_breaker_closed = false;
  original.terminals[0].open_disconnectors = 2;
  original.terminals[0].unknown_disconnectors = 4;
  original.terminals[1].is_metered = false;
  PackedMeasurement packed;
  pack_measurement(original, packed);

  Measurement copy = make_empty_measurement(get_layout(config));
  copy.terminals[1].second_core.emplace();
  ASSERT_TRUE(unpack_measurement(packed, copy));
  EXPECT_EQ(copy.tick, original.tick);
  EXPECT_TRUE(boost::pfr::eq_fields(copy.buses[0], original.buses[0]));
  EXPECT_TRUE(boost::pfr::eq_fields(CoreMeasurement(copy.terminals[0]), make_distinct_core(20)));
  EXPECT_TRUE(boost::pfr::eq_fields(CoreMeasurement(copy.terminals[1]), make_distinct_core(30)));
  EXPECT_TRUE(boost::pfr::eq_fields(copy.terminals[0].second_core.value(), make_distinct_core(40)));
  EXPECT_FALSE(copy.terminals[0].is_breaker_closed);
  EXPECT_FALSE(copy.terminals[1].is_metered);
  EXPECT_FALSE(copy.terminals[1].second_core);
  EXPECT_TRUE(copy.terminals[0].has_position);
  EXPECT_EQ(copy.terminals[0].open_disconnectors, 2);
  EXPECT_EQ(copy.terminals[0].unknown_disconnectors, 4);

  for (const std::size_t terminal_count : {1, 3}) {
    copy.terminals.resize(terminal_count);
    EXPECT_FALSE(unpack_measurement(packed, copy));
  }
}

TEST(RecordingSourceTest, RepeatsTheTicksThatItHasNotHandedOut) {
  struct CountingSource : MeasurementSource {
    const Measurement* read_measurement(Timestamp /*now*/) override {
      measurement.tick += 1ms;
      return &measurement;
    }
    Timestamp get_wakeup_time(Tick required_tick) const override { return required_tick; }
    Measurement measurement{.terminals = {{make_distinct_core(20)}}};
  } counter;
  RecordingSource source(counter, {.terminals = {{}}});
  while (counter.measurement.tick < Tick{1s}) {
    source.read_measurement({});
  }
  const std::vector<PackedMeasurement> measurements = source.take_measurements(10);
  EXPECT_EQ(measurements.size(), RecordingSource::kTickCount - 10);
  EXPECT_EQ(measurements.back().tick, Tick{990ms});
  source.rewind_to(Tick{995ms});
  EXPECT_EQ(source.take_measurements().back().tick, Tick{995ms});
  source.stop_recording();
  for (Tick tick{996ms}; tick <= Tick{1010ms}; tick += 1ms) {
    const Measurement& measurement = *source.read_measurement({});
    EXPECT_EQ(measurement.tick, tick);
    EXPECT_EQ(measurement.terminals[0].increment[0], -20);
  }
  EXPECT_EQ(source.take_measurements().back().tick, Tick{1s});
}

}  // namespace
}  // namespace wabp
