#pragma once

#include <functional>
#include <numbers>

#include "adapters/iec61850/ethernet_frame.hpp"
#include "adapters/phasor/phasor_estimator.hpp"
#include "adapters/test_station.hpp"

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

  FrameBuffer encode_asdu(std::int64_t sample) const {
    FrameBuffer values;
    const auto append_values = [&](const PhaseSamples& samples, double units_per_pu) {
      for (const double value : {samples[0], samples[1], samples[2], 0.0}) {
        append_bytes(values, to_big_endian(static_cast<std::int32_t>(value * units_per_pu)));
        append_bytes(values, to_big_endian(quality));
      }
    };
    append_values(sample_currents(get_sample_time(sample)), 1e3 * kAmperesPerPu);
    append_values(sample_voltages(get_sample_time(sample)), 1e2 * kVoltsPerPu);
    FrameBuffer asdu;
    append_string(asdu, 0x80, sv_id);
    append_element(asdu, 0x82, to_big_endian(static_cast<std::uint16_t>(sample % sample_rate)));
    append_element(asdu, 0x83, to_big_endian(conf_rev));
    append_unsigned(asdu, 0x85, smp_synch);
    append_element(asdu, 0x87, as_span(values));
    return asdu;
  }

  FrameBuffer encode_next_frame() {
    FrameBuffer asdus;
    for (int index = 0; index < asdu_count; ++index) {
      append_element(asdus, 0x30, as_span(encode_asdu(next_sample++)));
    }
    FrameBuffer content;
    append_unsigned(content, 0x80, asdu_count);
    append_element(content, 0xA2, as_span(asdus));
    FrameBuffer apdu;
    append_element(apdu, 0x60, as_span(content));
    return encode_ethernet_frame({header, as_span(apdu)});
  }
};

}  // namespace wabp
