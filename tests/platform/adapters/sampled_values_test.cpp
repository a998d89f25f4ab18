#include <fmt/format.h>
#include <gmock/gmock.h>

#include "common/core/errors.hpp"
#include "platform/adapters/iec61850/sampled_values_source.hpp"
#include "platform/adapters/merging_unit.hpp"
#include "platform/adapters/packet_capture.hpp"

namespace wabp {
namespace {

constexpr Phasor kCurrent{2, -1};

AsduList decode_frame(const FrameBuffer& frame) {
  const auto decoded = decode_ethernet_frame(as_span(frame), EtherType::sampled_values);
  return decoded ? decode_sampled_values(decoded->apdu) : AsduList{};
}

void expect_agreement_with_tshark(const std::vector<FrameBuffer>& frames) {
  std::vector<std::string> lines;
  for (const FrameBuffer& frame : frames) {
    std::vector<std::string_view> sv_ids;
    std::array<std::vector<std::int64_t>, 4> fields;
    for (const SampledValuesAsdu& asdu : decode_frame(frame)) {
      sv_ids.push_back(asdu.sv_id);
      fields[0].push_back(asdu.smp_cnt);
      fields[1].push_back(asdu.conf_rev);
      fields[2].push_back(asdu.smp_synch);
      for (std::size_t index = 0; index < asdu.get_value_count(); ++index) {
        fields[3].push_back(asdu.get_value(index).value);
      }
    }
    lines.push_back(fmt::format("{}", fmt::join(sv_ids, ",")));
    for (const std::vector<std::int64_t>& field : fields) {
      lines.back() += fmt::format("|{}", fmt::join(field, ","));
    }
  }
  const CaptureTools tools;
  EXPECT_EQ(lines, tools.decode_fields(tools.write_capture(frames), "sv",
                                       {"sv.svID", "sv.smpCnt", "sv.confRev", "sv.smpSynch", "sv.meas_value"}));
}

/// A stream of steady waveforms into a source.
class StreamRun {
 public:
  explicit StreamRun(double frequency_hz = 50, std::uint16_t sample_rate = 4000, int asdu_count = 1)
      : unit{"MU01", [=](Timestamp time) { return sample_balanced_set(kCurrent, frequency_hz, time); },
             [=](Timestamp time) { return sample_balanced_set(1, frequency_hz, time); }, sample_rate, asdu_count},
        source(make_test_station(frequency_hz), make_stream_config("MU01", sample_rate), {"feeder"}) {
    unit.next_sample = std::int64_t{1'700'000'000} * sample_rate - sample_rate / 10;
    count_valid_ticks(50ms);
  }

  /// Delivers each frame `copy_count(frame_index)` times, and checks the values of the valid measurements.
  int count_valid_ticks(
      Duration duration, const std::function<int(int)>& copy_count = [](int) { return 1; }) {
    int valid_count = 0;
    const Timestamp end = unit.get_next_frame_time() + duration;
    for (int frame_index = 0; unit.get_next_frame_time() < end; ++frame_index) {
      const Timestamp now = unit.get_next_frame_time() + 1500us;
      const FrameBuffer frame = unit.encode_next_frame();
      for (int copy = 0; copy < copy_count(frame_index); ++copy) {
        source.on_frame(as_span(frame), now);
      }
      source.on_drained(now);
      while (const Measurement* measurement = source.read_measurement(now)) {
        ++tick_count;
        if (measurement->terminals[1].is_valid) {
          ++valid_count;
          EXPECT_LT(std::abs(measurement->buses[0].voltage[0] - 1.0), 0.01);
          EXPECT_LT(std::abs(measurement->terminals[0].current[0] - kCurrent), 0.01 * std::abs(kCurrent));
          EXPECT_EQ(measurement->terminals[1].current[2], -measurement->terminals[0].current[2]);
        }
      }
    }
    return valid_count;
  }

  MergingUnit unit;
  SampledValuesSource source;
  int tick_count = 0;
};

TEST(SampledValuesTest, EveryTickIsValidAcrossTheCounterWrap) {
  for (const double frequency_hz : {50, 60}) {
    for (const auto& [sample_rate, asdu_count] : {std::pair(4000, 1), {4800, 1}, {4800, 2}, {12800, 8}}) {
      EXPECT_EQ(StreamRun(frequency_hz, sample_rate, asdu_count).count_valid_ticks(100ms), 100);
    }
  }
}

TEST(SampledValuesTest, ToleratesDuplicatesAndShortLosses) {
  EXPECT_EQ(StreamRun().count_valid_ticks(200ms, [](int index) { return index % 50 < 3 ? 0 : 1 + index % 2; }), 200);
}

TEST(SampledValuesTest, RecoversOneEstimatorWindowAfterABackwardClockStep) {
  StreamRun run;
  run.unit.next_sample -= std::int64_t{3600} * run.unit.sample_rate;
  EXPECT_THAT(run.count_valid_ticks(100ms), testing::AllOf(testing::Ge(76), testing::Le(77)));
}

TEST(SampledValuesTest, UnusableSamplesGiveInvalidTicksUntilTheStreamRecovers) {
  const std::vector<void (*)(MergingUnit&)> defects{[](MergingUnit& unit) { unit.quality = 0x1; },
                                                    [](MergingUnit& unit) { unit.quality = 0x800; },
                                                    [](MergingUnit& unit) { unit.smp_synch = 0; },
                                                    [](MergingUnit& unit) { unit.smp_synch = 1; },
                                                    [](MergingUnit& unit) { unit.conf_rev = 2; },
                                                    [](MergingUnit& unit) { unit.sv_id = "MU02"; },
                                                    [](MergingUnit& unit) { unit.header.is_simulated = true; }};
  for (const auto& apply_defect : defects) {
    StreamRun run;
    MergingUnit healthy_unit = run.unit;
    apply_defect(run.unit);
    run.tick_count = 0;
    EXPECT_EQ(run.count_valid_ticks(100ms), 0);
    EXPECT_GE(run.tick_count, 95);
    healthy_unit.next_sample = run.unit.next_sample;
    run.unit = healthy_unit;
    EXPECT_EQ(run.count_valid_ticks(100ms), 77);
  }
}

TEST(SampledValuesTest, StreamWithAnotherSampleRateIsNeverValid) {
  for (const auto& [configured_rate, actual_rate] : {std::pair(4000, 4800), {4800, 4000}}) {
    StreamRun run(50, configured_rate);
    run.count_valid_ticks(10ms, [](int) { return 0; });
    run.unit.next_sample = run.unit.next_sample * actual_rate / configured_rate;
    run.unit.sample_rate = actual_rate;
    EXPECT_EQ(run.count_valid_ticks(3s), 0);
  }
}

TEST(SampledValuesTest, ConfigurationErrorsNameTheInput) {
  const auto expect_error = [](const std::vector<std::string>& unmetered_feeders, const std::string& message) {
    EXPECT_THAT([&] { SampledValuesSource(make_test_station(), make_stream_config("MU01", 4000), unmetered_feeders); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(message)));
  };
  expect_error({}, R"(terminal "feeder" has 0 inputs)");
  expect_error({"line"}, "not a feeder");
  expect_error({"load"}, R"("load": expected one of "line", "feeder")");
}

TEST(SampledValuesTest, DecodesSeveralAsdusAsTsharkDoes) {
  StreamRun run(50, 12800, 8);
  std::vector<FrameBuffer> frames{run.unit.encode_next_frame()};
  run.unit.header.vlan_tci.reset();
  frames.push_back(run.unit.encode_next_frame());
  expect_agreement_with_tshark(frames);
  for (FrameBuffer& frame = frames[0]; !frame.empty();) {
    frame.pop_back();
    EXPECT_TRUE(decode_frame(frame).empty());
  }
}

TEST(SampledValuesTest, DecodesARealMergingUnit) {
  const std::filesystem::path capture = WABP_SOURCE_DIRECTORY "/../shared/data/captures/SV_Normal_Traffic.cap";
  if (!std::filesystem::exists(capture)) {
    GTEST_SKIP() << capture << " is absent";
  }
  const std::vector<FrameBuffer> frames = CaptureTools().read_frames(capture);
  expect_agreement_with_tshark(frames);

  SampledValuesSource source(make_test_station(60), make_stream_config("4001", 4800), {"feeder"});
  std::vector<double> voltages;
  for (std::int64_t sample = decode_frame(frames[0])[0].smp_cnt; const FrameBuffer& frame : frames) {
    const Timestamp now{1'700'000'000s + Duration(1s) * sample++ / 4800 + 1ms};
    source.on_frame(as_span(frame), now);
    const Measurement* measurement = source.read_measurement(now);
    if (measurement != nullptr && measurement->buses[0].is_valid) {
      voltages.push_back(std::abs(measurement->buses[0].voltage[0]));
    }
  }
  EXPECT_GT(voltages.size(), 2000);
  EXPECT_THAT(voltages, testing::Each(testing::DoubleNear(230 / kTestBaseKv, 0.01)));
}

}  // namespace
}  // namespace wabp
