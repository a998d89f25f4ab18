#include "planning/grid/switch_table_reader.hpp"

#include <fmt/core.h>
#include <boost/pending/disjoint_sets.hpp>

namespace wabp {
namespace {

constexpr ColumnNames kSwitchNameColumn = "name|breaker name|switch name|breaker|switch|id";
constexpr ColumnNames kSwitchKindColumn = "kind|type";
constexpr ColumnNames kNormallyOpenColumn = "normally_open|normal open";

SwitchKind read_switch_kind(const CsvRow& row) {
  const std::string text = row.get_text(kSwitchKindColumn);
  if (matches_label(text, "disconnector|disconnect|disconnect switch|isolator|ds")) {
    return SwitchKind::disconnector;
  }
  if (!text.empty() && !matches_label(text, "breaker|circuit breaker|cb")) {
    row.throw_error(kSwitchKindColumn, "is neither breaker nor disconnector");
  }
  return SwitchKind::breaker;
}

/// A flag also accepts the words "open" and "closed", as no and yes.
bool read_normally_open(const CsvRow& row) {
  if (const std::string text = row.get_text(kNormallyOpenColumn); matches_label(text, "open|closed")) {
    return matches_label(text, "open");
  }
  return row.get_flag(kNormallyOpenColumn).value_or(false);
}

class SwitchTableReader {
 public:
  SwitchTableReader(const StationTables& stations, GridDraft& draft)
      : stations_(stations), draft_(draft), grid_(draft.grid), levels_(grid_.buses.size()) {}

  void read_switch(const CsvRow& row) {
    Switch device{
        .name = row.get_required_text(kSwitchNameColumn),
        .kind = read_switch_kind(row),
        .buses = {stations_.resolve_listed_bus(row, kFromColumn), stations_.resolve_listed_bus(row, kToColumn)},
        .is_normally_open = read_normally_open(row)};
    if (const auto [entry, is_new] = name_lines_.emplace(fold_name(device.name), row.line); !is_new) {
      row.throw_error(kSwitchNameColumn,
                      fmt::format("is a duplicate of line {}; a name must be unique in the grid, so prefix it with "
                                  "its substation",
                                  entry->second));
    }
    join_buses(row, device.buses[0], device.buses[1]);
    device.ct = read_current_transformer(row, {""}, [&] {
      return fmt::format(R"(the zones at "{}" and "{}")", grid_.buses[device.buses[0]].name,
                         grid_.buses[device.buses[1]].name);
    });
    if (device.kind == SwitchKind::disconnector && std::exchange(device.ct, {}) != CurrentTransformer{}) {
      ++ignored_ct_count_;
    }
    grid_.switches.push_back(std::move(device));
  }

  void read_omitted_switch(const CsvRow& row) {
    if (matches_label(row.get_text(kInServiceColumn), "open")) {
      row.throw_error(kInServiceColumn, "would leave the switch out of the grid; use the column normally_open");
    }
    for (const ColumnNames column : {kFromColumn, kToColumn}) {
      if (const std::optional<BusIndex> bus = stations_.find_listed_bus(row.get_text(column))) {
        unswitched_buses_.emplace(*bus, fmt::format("{}:{}", row.table->get_file_name(), row.line));
      }
    }
  }

  std::map<BusIndex, std::string> finish_table() {
    for (const Switch& device : grid_.switches) {
      for (const BusIndex bus : device.buses) {
        grid_.buses[bus].base_kv = get_level_kv(bus);
        unswitched_buses_.erase(bus);
      }
    }
    add_assumption(grid_, ignored_ct_count_, grid_.switches.size(),
                   "switches are disconnectors with CT columns: ignored, because only a breaker has a CT");
    return std::move(unswitched_buses_);
  }

 private:
  double& get_level_kv(BusIndex bus) { return grid_.buses[levels_.find_set(bus)].base_kv; }

  void join_buses(const CsvRow& row, BusIndex from, BusIndex to) {
    if (from == to) {
      row.throw_error(kToColumn, "is the same bus as the switch's other end");
    }
    const std::string& from_substation = draft_.bus_locations[from].substation_name;
    const std::string& to_substation = draft_.bus_locations[to].substation_name;
    if (from_substation != to_substation) {
      row.throw_error(kToColumn, fmt::format(R"(is in substation "{}", but "{}" is in "{}")", to_substation,
                                             grid_.buses[from].name, from_substation));
    }
    const double from_kv = get_level_kv(from);
    const double to_kv = get_level_kv(to);
    if (from_kv > 0 && to_kv > 0 && from_kv != to_kv) {
      row.throw_error(kToColumn,
                      fmt::format(R"(is at {:g} kV, but "{}" is at {:g} kV)", to_kv, grid_.buses[from].name, from_kv));
    }
    levels_.union_set(from, to);
    get_level_kv(from) = std::max(from_kv, to_kv);
  }

  const StationTables& stations_;
  GridDraft& draft_;
  GridModel& grid_;
  /// The buses that switches join. The representative of a set has its voltage.
  boost::disjoint_sets_with_storage<> levels_;
  std::map<std::string, std::size_t> name_lines_;
  std::map<BusIndex, std::string> unswitched_buses_;
  std::size_t ignored_ct_count_ = 0;
};

}  // namespace

std::map<BusIndex, std::string> read_switch_table(const TableSet& tables, const StationTables& stations,
                                                  GridDraft& draft) {
  SwitchTableReader reader(stations, draft);
  tables.read_rows(
      kBreakersFile, kFromColumn, draft.grid, [&](const CsvRow& row) { reader.read_switch(row); },
      [&](const CsvRow& row) { reader.read_omitted_switch(row); });
  return reader.finish_table();
}

}  // namespace wabp
