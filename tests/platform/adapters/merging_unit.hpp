#pragma once

#include <functional>
#include <numbers>

#include "platform/adapters/iec61850/ethernet_frame.hpp"
#include "platform/adapters/iec61850/sampled_values.hpp"
#include "platform/adapters/phasor/phasor_estimator.hpp"
#include "platform/adapters/test_station.hpp"

namespace wabp {

/// Returns the instantaneous values of the balanced set whose phase A is `phasor`.
inline PhaseSamples sample_balanced_set(Phasor phasor, double frequency_hz, Timestamp time) {
  const double cycle_count = frequency_hz * to_milliseconds(time.time_since_epoch() % 1s) / 1e3;
  PhaseSamples samples;
  for (int phase = 0; phase < 3; ++phase) {
    samples[phase] =
        (phasor * std::polar(std::numbers::sqrt2, 2 * std::numbers::pi * (cycle_count - phase / 3.0))).real();
  }
  return samples;
}

/// Encodes the frames of a 9-2LE stream from waveforms in per unit.
struct MergingUnit {
  std::string sv_id;
  std::function<PhaseSamples(Timestamp)> sample_currents;
  std::function<PhaseSamples(Timestamp)> sample_voltages;
  int sample_rate = 4000;
  int asdu_count = 1;
  std::uint32_t conf_rev = 1;
  std::uint8_t smp_synch = 2;
  std::uint32_t quality = 0;
  EthernetHeader header{.destination = {0x01, 0x0C, 0xCD, 0x04, 0, 1},
                        .source = {0x02, 0, 0, 0, 0, 1},
                        .vlan_tci = 0x8005,
                        .ether_type = EtherType::sampled_values,
                        .appid = 0x4000};
  /// Counted from the Unix epoch.
  std::int64_t next_sample = 0;

  Timestamp get_sample_time(std::int64_t sample) const {
    return Timestamp{sample / sample_rate * 1s + Duration(1s) * (sample % sample_rate) / sample_rate};
  }
  Timestamp get_next_frame_time() const { return get_sample_time(next_sample + asdu_count - 1); }

  FrameBuffer encode_values(std::int64_t sample) const {
    FrameBuffer values;
    const auto append_values = [&](const PhaseSamples& samples, double units_per_pu) {
      for (const double value : {samples[0], samples[1], samples[2], 0.0}) {
        append_sampled_value(values, {static_cast<std::int32_t>(value * units_per_pu), quality});
      }
    };
    append_values(sample_currents(get_sample_time(sample)), 1e3 * kAmperesPerPu);
    append_values(sample_voltages(get_sample_time(sample)), 1e2 * kVoltsPerPu);
    return values;
  }

  FrameBuffer encode_next_frame() {
    std::vector<FrameBuffer> data_sets(asdu_count);
    AsduList asdus;
    for (FrameBuffer& values : data_sets) {
      values = encode_values(next_sample);
      asdus.push_back(
          {sv_id, static_cast<std::uint16_t>(next_sample++ % sample_rate), conf_rev, smp_synch, as_span(values)});
    }
    return encode_ethernet_frame({header, as_span(encode_sampled_values(asdus))});
  }
};

}  // namespace wabp
