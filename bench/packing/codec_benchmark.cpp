// Measures the time and the size of a record block, for the records of a storm and for blocks of several lengths.

#include <benchmark/benchmark.h>
#include <deque>

#include "common/wire/authenticator.hpp"
#include "planning/planner/node_config.hpp"
#include "protection/measurement/station_monitor.hpp"
#include "testbed/power/virtual_equipment.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {
namespace {

constexpr Timestamp kStart{1'800'000'000s};
constexpr Duration kWarmupTime = 400ms;
constexpr Duration kDuration = 1400ms;
constexpr std::string_view kScenario = R"(
seed = 1
duration_ms = 1400
grid.substations = 120
grid.areas = 1
event = [{at_ms = 300, action = "fault", local_clear_ms = 60, repeat = 22, every_ms = 50}]
)";
/// Too many for a branch predictor to learn.
constexpr std::size_t kBlockCount = 8192;

using RecordSeries = std::vector<TerminalRecord>;

/// Returns the records of each terminal.
std::vector<RecordSeries> record_storm() {
  const Scenario scenario = parse_scenario(kScenario, "codec.toml");
  const Plan plan = make_plan(scenario);
  GridSimulator grid(plan, make_grid_events(scenario), scenario.seed);
  VirtualEquipment equipment(plan, grid, scenario.seed);
  grid.start_scenario(kStart);
  std::deque<SubstationConfig> configs;
  std::deque<StationMonitor> monitors;
  for (const NodeId node : make_master_config(plan, plan.areas.front().masters.front()).area.substations) {
    monitors.emplace_back(configs.emplace_back(make_substation_config(plan, node)));
  }
  std::vector<RecordSeries> terminals;
  for (Timestamp now = kStart; now < kStart + kDuration; now += 1ms) {
    equipment.advance_to(now);
    for (std::size_t index = 0; index < configs.size(); ++index) {
      while (const Measurement* measurement = equipment.get_source(configs[index].id).read_measurement(now)) {
        const auto records = monitors[index].process_measurement(*measurement, /*is_clock_good=*/true);
        for (const TerminalRecord& record : records.first(now < kStart + kWarmupTime ? 0 : records.size())) {
          terminals.resize(std::max<std::size_t>(terminals.size(), to_underlying(record.terminal) + 1));
          terminals[to_underlying(record.terminal)].push_back(record);
        }
      }
    }
  }
  std::erase_if(terminals, [](const RecordSeries& series) { return series.empty(); });
  return terminals;
}

struct Sample {
  std::span<const TerminalRecord> records;
  RecordBlock block;
};

std::optional<RecordBlock> encode_records(std::span<const TerminalRecord> records) {
  StaticVector<const TerminalRecord*, kMaxBlockTickCount> pointers;
  std::ranges::transform(records, std::back_inserter(pointers), [](const TerminalRecord& record) { return &record; });
  return encode_block(as_span(pointers));
}

/// Draws blocks of the benchmark's tick count, and reports their mean size.
std::vector<Sample> draw_samples(benchmark::State& state) {
  static const std::vector<RecordSeries> terminals = record_storm();
  const auto tick_count = static_cast<std::size_t>(state.range(0));
  Random random(1);
  std::vector<Sample> samples;
  double byte_count = 0;
  while (samples.size() < kBlockCount) {
    const std::span series(terminals[random.draw_bits() % terminals.size()]);
    const auto records = series.subspan(random.draw_bits() % (series.size() - tick_count), tick_count);
    if (const std::optional<RecordBlock> block = encode_records(records)) {
      samples.push_back({records, *block});
      byte_count += static_cast<double>(block->bytes.size());
    }
  }
  state.counters["bytes"] = byte_count / kBlockCount;
  return samples;
}

void measure_encoding(benchmark::State& state) {
  const std::vector<Sample> samples = draw_samples(state);
  for (std::size_t index = 0; state.KeepRunning(); ++index) {
    // A substation has just written its records, so they are in the cache.
    const std::span<const TerminalRecord> next_records = samples[(index + 1) % kBlockCount].records;
    for (std::size_t offset = 0; offset < next_records.size_bytes(); offset += 64) {
      __builtin_prefetch(&std::as_bytes(next_records)[offset]);
    }
    benchmark::DoNotOptimize(encode_records(samples[index % kBlockCount].records));
  }
}

void measure_decoding(benchmark::State& state) {
  const std::vector<Sample> samples = draw_samples(state);
  RecordSeries records(state.range(0));
  std::vector<TerminalRecord*> pointers;
  std::ranges::transform(records, std::back_inserter(pointers), [](TerminalRecord& record) { return &record; });
  for (const Sample& sample : samples) {
    if (!decode_block(sample.block, pointers) || !std::ranges::equal(records, sample.records)) {
      state.SkipWithError("the decoded records differ from the encoded ones");
    }
  }
  for (std::size_t index = 0; state.KeepRunning(); ++index) {
    benchmark::DoNotOptimize(decode_block(samples[index % kBlockCount].block, pointers));
  }
}

/// The floor of decoding: writing the records.
void measure_copying(benchmark::State& state) {
  const std::vector<Sample> samples = draw_samples(state);
  RecordSeries records(state.range(0));
  for (std::size_t index = 0; state.KeepRunning(); ++index) {
    std::ranges::fill(records, samples[index % 64].records.front());
    benchmark::DoNotOptimize(records.data());
  }
}

void measure_tagging(benchmark::State& state) {
  const std::vector<Sample> samples = draw_samples(state);
  const TagAuthenticator authenticator(NodeId{1}, {{NodeId{2}, Key{1}}});
  for (std::size_t index = 0; state.KeepRunning(); ++index) {
    benchmark::DoNotOptimize(authenticator.compute_block_tag(TagDomain::terminal_record, NodeId{2}, to_tick(kStart),
                                                             samples[index % kBlockCount].block));
  }
}

BENCHMARK(measure_encoding)->Arg(1)->Arg(2)->Arg(16);
BENCHMARK(measure_decoding)->Arg(1)->Arg(2)->Arg(16);
BENCHMARK(measure_copying)->Arg(1)->Arg(2)->Arg(16);
BENCHMARK(measure_tagging)->Arg(1)->Arg(2)->Arg(16);

}  // namespace
}  // namespace wabp

BENCHMARK_MAIN();
