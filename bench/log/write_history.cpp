// Writes a master's log with many line trips, each of six entries.

#include <CLI/CLI.hpp>

#include "platform/config/config_file.hpp"
#include "platform/storage/sqlite_log_store.hpp"
#include "synthetic_trips.hpp"

namespace wabp {
namespace {

constexpr std::size_t kDecisionsPerCommit = 10'000;

/// As large as in a storm.
void append_recordings(LogAppender& appender, const ZoneConfig& zone, Tick start, Random& random) {
  constexpr int kPointCount = 65;
  for (const ZoneTerminal& terminal : zone.terminals) {
    RecordingEntry entry{terminal.terminal, start - kRecordingLeadTime, 230'000, 60'000};
    for (int index = 0; index < kPointCount; ++index) {
      RecordedPhasors phasors{.exponent = 0};
      std::ranges::generate(phasors.mantissas, [&] { return static_cast<std::int16_t>(random.draw_bits()); });
      entry.points.push_back({static_cast<std::uint16_t>(10 * index), {phasors, phasors}});
    }
    appender.append_entry(encode_entry(entry));
    appender.append_entry(encode_entry(SwitchingEntry{terminal.terminal, start + 60ms, false}));
    appender.append_entry(encode_entry(SwitchingEntry{terminal.terminal, start + 360ms, true}));
  }
}

void write_synthetic_history(const std::filesystem::path& data_directory, const MasterConfig& config,
                             std::size_t decision_count, std::uint64_t seed, bool has_recordings) {
  std::vector<ZoneConfig> lines = config.zones;
  std::erase_if(lines, [](const ZoneConfig& zone) { return zone.kind != ZoneKind::line; });
  std::filesystem::create_directories(data_directory);
  SqliteLogStore store(data_directory, AccessMode::read_write);
  LogState state = store.open_log();
  LogAppender appender(store, state);
  Random random(seed);
  Tick start = kHistoryStart;
  for (std::size_t written_count = 0; written_count < decision_count; written_count += kDecisionsPerCommit) {
    store.begin_transaction();
    // Without a coverage entry at its start, each query would search the log for the outages of release 0.4.0.
    appender.append_entry(encode_entry(CoverageEntry{config.id, config.area.id, kHistoryStart}));
    for (std::size_t index = 0; index < std::min(kDecisionsPerCommit, decision_count - written_count); ++index) {
      start += std::chrono::milliseconds(1 + random.draw_index(100));
      const ZoneConfig& zone = lines.at(random.draw_index(lines.size()));
      append_trip(appender, config.area, zone, start, random);
      if (has_recordings) {
        append_recordings(appender, zone, start, random);
      }
    }
    store.start_commit(state, Timestamp{});
  }
}

}  // namespace
}  // namespace wabp

int main(int argc, char** argv) try {
  CLI::App parser("Writes a synthetic decision log");
  std::string config_file;
  std::string data_directory;
  std::size_t decision_count = 1'000'000;
  std::uint64_t seed = 1;
  bool has_recordings = false;
  parser.add_option("--config", config_file, "A master's configuration file")->required();
  parser.add_option("--output", data_directory, "The data directory to write")->required();
  parser.add_option("--decisions", decision_count);
  parser.add_option("--seed", seed);
  parser.add_flag("--recordings", has_recordings, "Adds each end's recording, opening and closing");
  CLI11_PARSE(parser, argc, argv);
  wabp::write_synthetic_history(data_directory, wabp::read_master_config(config_file).master, decision_count, seed,
                                has_recordings);
} catch (const std::exception& error) {
  std::fprintf(stderr, "write_history: %s\n", error.what());
  return EXIT_FAILURE;
}
