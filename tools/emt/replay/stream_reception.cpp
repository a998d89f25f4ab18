#include "stream_reception.hpp"

#include <random>

#include "platform/adapters/iec61850/ethernet_frame.hpp"
#include "platform/adapters/iec61850/sampled_values_source.hpp"

namespace wabp {
namespace {

constexpr int kSamplesPerCycle = 80;
/// A long delay lets the merging unit run furthest ahead, and the longest accepted timeout furthest behind.
constexpr Duration kLeastDelay = 2ms;
constexpr Duration kMaxJitter = 300us;
constexpr Duration kStreamTimeout = 500ms;
constexpr std::chrono::milliseconds kStreamLeadTime = 100ms;
constexpr std::string_view kSvId = "MU01";

/// Only the timing matters. Like a real waveform, `value` must differ between two samples that have the same count.
FrameBuffer encode_frame(std::uint16_t smp_cnt, std::int32_t value) {
  FrameBuffer values;
  for (int phase = 0; phase < 3; ++phase) {
    append_sampled_value(values, {value});
  }
  AsduList asdus;
  asdus.push_back({kSvId, smp_cnt, 1, SampledValuesAsdu::kGlobalSynchronization, as_span(values)});
  return encode_ethernet_frame(
      {{.source = {2}, .ether_type = EtherType::sampled_values}, as_span(encode_sampled_values(asdus))});
}

}  // namespace

std::vector<StreamState> receive_stream(double frequency_hz, const ClockError& error, Tick record_start,
                                        Tick first_tick, std::size_t tick_count) {
  const auto sample_rate = static_cast<std::uint16_t>(kSamplesPerCycle * frequency_hz);
  SampledValuesSource source(
      {.frequency_hz = frequency_hz, .buses = {{.name = "bus", .base_kv = 1}}},
      {.sample_rate = sample_rate, .max_delay = kStreamTimeout, .inputs = {{{.bus = "bus"}, std::string(kSvId), 1, 0}}},
      {});
  std::mt19937_64 generator(std::hash<double>{}(error.start_ms));
  std::uniform_int_distribution<Duration::rep> jitter(0, kMaxJitter.count());
  std::vector<StreamState> states;
  Timestamp now;
  // Samples are counted from the start of the record, which is a whole second.
  const auto get_offset = [&](std::int64_t sample) { return Duration{1s} * sample / sample_rate; };
  for (std::int64_t sample = (first_tick - kStreamLeadTime - record_start) * sample_rate / 1s;
       states.size() < tick_count; ++sample) {
    // After a step, the unit samples at the instant of its new time that is nearest to the old one.
    const Duration clock_error = error.compute_error(get_offset(sample));
    const std::int64_t count = sample + std::llround(to_milliseconds(clock_error) * sample_rate / 1e3);
    now = std::max(now, record_start + get_offset(count) - clock_error + kLeastDelay + Duration{jitter(generator)});
    const auto smp_cnt = static_cast<std::uint16_t>((count % sample_rate + sample_rate) % sample_rate);
    source.on_frame(as_span(encode_frame(smp_cnt, static_cast<std::int32_t>(sample))), now);
    source.on_drained(now);
    while (const Measurement* measurement = source.read_measurement(now)) {
      if (measurement->tick >= first_tick) {
        states.push_back({measurement->buses.front().is_valid, measurement->clocks_continuous_since});
      }
    }
  }
  return states;
}

}  // namespace wabp
