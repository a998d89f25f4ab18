// Writes a node's log after years of service. Each catalog's period starts with a restart of both masters. It has one
// trip and one dropout of a substation each second, lifted blocks, and five quiet minutes at its end.

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "platform/catalog/catalog.hpp"
#include "platform/config/config_file.hpp"
#include "platform/storage/sqlite_log_store.hpp"
#include "protocol/orders/order_signature.hpp"
#include "synthetic_trips.hpp"

namespace wabp {
namespace {

constexpr auto kQuietTime = 5min;
constexpr auto kRestartTime = 2s;
constexpr auto kDropoutLength = 340ms;

struct OldLogOptions {
  std::string master_config_file;
  std::string substation_config_file;
  std::string key_file;
  std::string data_directory;
  std::size_t decision_count = 1'000'000;
  std::size_t dropout_count = 1'000'000;
  std::size_t catalog_count = 200;
  std::size_t order_count = 50'000;
};

class OldLogWriter {
 public:
  explicit OldLogWriter(const OldLogOptions& options)
      : options_(options),
        master_(read_master_config(options.master_config_file)),
        key_(read_operator_key(options.key_file)),
        store_(options.data_directory, AccessMode::read_write),
        state_(store_.open_log()) {
    if (!options.substation_config_file.empty()) {
      substation_ = read_substation_config(options.substation_config_file);
    }
  }

  /// Prints the start of a busy and of a quiet minute in the middle of the history, in Unix milliseconds.
  void write_log() {
    const AreaConfig& area = master_.master.area;
    const std::size_t second_count = std::max(options_.decision_count, options_.dropout_count) / options_.catalog_count;
    const auto busy_time = static_cast<std::int64_t>(second_count + 1) * 1s;
    for (std::size_t period = 0; period < options_.catalog_count; ++period) {
      process_start_ = kHistoryStart + static_cast<std::int64_t>(period) * (busy_time + kQuietTime + kRestartTime);
      store_.begin_transaction();
      append_catalog(options_.catalog_count - 1 - period);
      append_orders(period);
      if (!substation_) {
        append_seconds(second_count);
        append_open_intervals(process_start_ + busy_time + kQuietTime);
        for (const NodeId master : area.masters) {
          state_.merged_positions[master] = state_.end;
        }
        state_.saved_entry_count = state_.end.entry_count;
        state_.saved_decision_count = state_.decision_count;
      }
      store_.start_commit(state_, Timestamp{});
      if (period == options_.catalog_count / 2) {
        fmt::print(R"({{"busy_ms": {}, "quiet_ms": {}}})", (process_start_ + busy_time / 2).time_since_epoch() / 1ms,
                   (process_start_ + busy_time + kQuietTime / 2).time_since_epoch() / 1ms);
      }
      previous_end_ = process_start_ + busy_time + kQuietTime;
    }
  }

 private:
  void append_entry(const LogEntry& entry) { appender_.append_entry(encode_entry(entry)); }

  /// The catalog differs from the configuration in one setting, unless `age` is 0.
  void append_catalog(std::size_t age) {
    Catalog catalog = substation_ ? make_catalog(*substation_) : make_catalog(master_);
    catalog.zones.at(age % catalog.zones.size()).settings.pickup_milli_pu += static_cast<std::int32_t>(age);
    lines_ = catalog.zones;
    std::erase_if(lines_, [](const ZoneConfig& zone) { return zone.kind != ZoneKind::line; });
    const std::vector<CatalogEntry> parts = make_log_catalog(std::move(catalog), "").parts;
    std::ranges::for_each(parts, [this](const CatalogEntry& part) { append_entry(part); });
    for (const NodeId master : master_.master.area.masters) {
      if (!substation_) {
        append_entry(CatalogUseEntry{master, parts.front().hash, process_start_});
      }
    }
  }

  /// The orders block and unblock every zone in turn.
  void append_orders(std::size_t period) {
    const std::vector<ZoneConfig>& zones = master_.master.zones;
    const std::size_t pair_count = options_.order_count / 2 / options_.catalog_count;
    for (std::size_t index = 0; index < 2 * pair_count; ++index) {
      append_entry(
          OrderEntry{sign_order({.area = master_.master.area.id,
                                 .action = index % 2 == 0 ? OrderAction::block : OrderAction::unblock,
                                 .scope = OrderScope::zone,
                                 .target = to_underlying(zones[(period * pair_count + index / 2) % zones.size()].id),
                                 .issued_at = process_start_ + static_cast<std::int64_t>(index) * 1ms},
                                key_)});
    }
  }

  void append_seconds(std::size_t second_count) {
    const AreaConfig& area = master_.master.area;
    for (const NodeId substation : area.substations) {
      interval_starts_[substation] = process_start_;
    }
    for (std::size_t second = 0; second < second_count; ++second) {
      const Tick tick = process_start_ + static_cast<std::int64_t>(second + 1) * 1s;
      if (second < options_.decision_count / options_.catalog_count) {
        append_trip(appender_, area, lines_.at(random_.draw_index(lines_.size())), tick - 200ms, random_);
      }
      if (second < options_.dropout_count / options_.catalog_count) {
        append_dropout(area.substations.at(random_.draw_index(area.substations.size())), tick);
        append_open_intervals(tick + 900ms);
      }
    }
  }

  CoverageEntry make_master_entry(NodeId master, Tick until) const {
    return {master,
            master_.master.area.id,
            until,
            {{kMasterServiceId, process_start_},
             {kMasterServiceId, process_start_},
             {kOwnOrdersId, previous_end_},
             {kDelayedFaultsId, process_start_},
             {kHostBootId, Tick{1ms}},
             {kHostBootTimeId, kHistoryStart - 1h},
             {kSynchronizedId, process_start_}}};
  }

  void append_dropout(NodeId substation, Tick tick) {
    const Tick from = std::exchange(interval_starts_[substation], tick + kDropoutLength);
    append_entry(CoverageEntry{substation, master_.master.area.id, tick, {{substation, from}}});
    for (const NodeId master : master_.master.area.masters) {
      CoverageEntry entry = make_master_entry(master, tick);
      entry.substations.push_back({substation, from});
      append_entry(entry);
    }
  }

  void append_open_intervals(Tick until) {
    for (const NodeId master : master_.master.area.masters) {
      CoverageEntry entry = make_master_entry(master, until);
      for (const auto& [substation, from] : interval_starts_) {
        if (entry.substations.size() == entry.substations.capacity()) {
          append_entry(std::exchange(entry, make_master_entry(master, until)));
        }
        entry.substations.push_back({substation, from});
      }
      append_entry(entry);
    }
  }

  const OldLogOptions& options_;
  MasterDaemonConfig master_;
  std::optional<SubstationDaemonConfig> substation_;
  OperatorKey key_;
  SqliteLogStore store_;
  LogState state_;
  LogAppender appender_{store_, state_};
  Random random_{1};
  std::vector<ZoneConfig> lines_;
  Tick process_start_;
  Tick previous_end_ = kHistoryStart;
  std::map<NodeId, Tick> interval_starts_;
};

}  // namespace
}  // namespace wabp

int main(int argc, char** argv) try {
  CLI::App parser("Writes a synthetic log with many decisions, dropouts, catalogs and orders");
  wabp::OldLogOptions options;
  parser.add_option("--config", options.master_config_file, "A master's configuration file")->required();
  parser.add_option("--substation-config", options.substation_config_file,
                    "Writes that substation's catalogs and orders instead");
  parser.add_option("--key", options.key_file, "An operator's key file")->required();
  parser.add_option("--output", options.data_directory, "The data directory to write")->required();
  parser.add_option("--decisions", options.decision_count);
  parser.add_option("--dropouts", options.dropout_count);
  parser.add_option("--catalogs", options.catalog_count)->check(CLI::PositiveNumber);
  parser.add_option("--orders", options.order_count);
  CLI11_PARSE(parser, argc, argv);
  std::filesystem::create_directories(options.data_directory);
  wabp::OldLogWriter(options).write_log();
} catch (const std::exception& error) {
  std::fprintf(stderr, "write_old_log: %s\n", error.what());
  return EXIT_FAILURE;
}
