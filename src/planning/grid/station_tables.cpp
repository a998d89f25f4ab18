#include "planning/grid/station_tables.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <numbers>
#include <regex>

#include "common/core/errors.hpp"
#include "common/core/measurement.hpp"
#include "planning/grid/ct_class.hpp"

namespace wabp {
namespace {

constexpr ColumnNames kStationNameColumn = "name|substation name|station name|substation|station|site";
constexpr ColumnNames kStationKeyColumn =
    "id|substation id|station id|code|name|substation name|station name|substation|station|site";
constexpr ColumnNames kBusKeyColumn = "id|bus id|bus|name|bus name";
constexpr ColumnNames kLatitudeColumn = "latitude|lat|latitude deg|lat deg";
constexpr ColumnNames kLongitudeColumn = "longitude|lon|lng|long|longitude deg|lon deg";
constexpr ColumnNames kEastColumn = "x_km|x|easting km";
constexpr ColumnNames kNorthColumn = "y_km|y|northing km";
constexpr ColumnNames kFrequencyColumn = "frequency_hz|frequency|hz";
constexpr double kMaxCoordinateKm = 20'000;
constexpr double kMaxCtRatingA = 100'000;

std::optional<double> read_voltage(const CsvRow& row, ColumnNames column) { return row.get_number(column, 0.1, 1500); }

std::optional<double> read_ct_rating_a(const CsvRow& row, std::string_view prefix) {
  const std::optional<double> rating_a =
      row.get_number(fmt::format("{0}ct_rating_a|{0}ct rating|{0}ct primary a", prefix), 1, kMaxCtRatingA);
  const std::string ratio_column = fmt::format("{}ct_ratio", prefix);
  if (const std::string ratio = row.get_text(ratio_column); !rating_a && !ratio.empty()) {
    static const std::regex kPattern("([1-9][0-9]{1,4}) ?A? ?[/:] ?[125] ?A?");
    std::smatch match;
    if (!std::regex_match(ratio, match, kPattern)) {
      row.throw_error(ratio_column, "is not a ratio of amperes such as 3000/1 or 1200:5");
    }
    return std::stod(match[1]);
  }
  return rating_a;
}

}  // namespace

CurrentTransformer read_current_transformer(const CsvRow& row, std::initializer_list<std::string_view> prefixes,
                                            const std::function<std::string()>& get_zone_names) {
  CurrentTransformer ct;
  std::string class_column;
  for (const std::string_view prefix : prefixes) {
    ct.rating_a = read_ct_rating_a(row, prefix).value_or(ct.rating_a);
    ct.noise_a = row.get_number(fmt::format("{}ct_noise_a", prefix), 1e-3, kMaxCtRatingA).value_or(ct.noise_a);
    const std::string column =
        fmt::format("{0}ct_class|{0}ct accuracy class|{0}ct accuracy|{0}accuracy class|ct class {0}", prefix);
    if (const std::string designation = row.get_text(column); !designation.empty()) {
      ct.accuracy_class = designation;
      class_column = column;
    }
  }
  if (const std::optional<std::string> error = find_ct_class_error(ct.accuracy_class.value_or(""))) {
    row.throw_error(class_column, fmt::format("{}. wabp does not arm {} with this CT", *error, get_zone_names()));
  }
  if (classify_ct_class(ct.accuracy_class.value_or("")) == CtPurpose::unknown) {
    ct.accuracy_class.reset();
  }
  return ct;
}

StationTables::StationTables(const TableSet& tables, GridDraft& draft) : draft_(draft) {
  tables.read_rows(kSubstationsFile, std::string(kStationNameColumn) + "|" + std::string(kStationKeyColumn), draft.grid,
                   [&](const CsvRow& row) { read_substation(row); });
  for (std::uint32_t index = 0; index < stations_.size(); ++index) {
    station_names_.add_name(stations_[index].location.substation_name, index);
  }
  tables.read_rows(kBusesFile, kBusKeyColumn, draft.grid, [&](const CsvRow& row) { read_bus(row); });
}

std::optional<Position> StationTables::read_position(const CsvRow& row) {
  const std::optional<double> latitude = row.get_number(kLatitudeColumn, -90, 90);
  const std::optional<double> longitude = row.get_number(kLongitudeColumn, -180, 360);
  const std::optional<double> east_km = row.get_number(kEastColumn, -kMaxCoordinateKm, kMaxCoordinateKm);
  const std::optional<double> north_km = row.get_number(kNorthColumn, -kMaxCoordinateKm, kMaxCoordinateKm);
  if (latitude && longitude) {
    return projection_.project_point(*latitude, *longitude);
  }
  if (east_km && north_km) {
    return Position{*east_km, *north_km};
  }
  for (const ColumnNames column : {kLatitudeColumn, kLongitudeColumn, kEastColumn, kNorthColumn}) {
    if (!row.get_text(column).empty()) {
      row.throw_error(column, "is given without the other coordinate");
    }
  }
  return std::nullopt;
}

void StationTables::read_frequency(const CsvRow& row) {
  double& grid_hz = draft_.grid.frequency_hz;
  const double row_hz = row.get_number(kFrequencyColumn).value_or(grid_hz);
  if (row_hz != grid_hz && (grid_hz != 0 || (row_hz != 50 && row_hz != 60))) {
    row.throw_error(kFrequencyColumn, "must be 50 or 60, and the same in all rows");
  }
  grid_hz = row_hz;
}

void StationTables::read_substation(const CsvRow& row) {
  const std::string key = row.get_required_text(kStationKeyColumn);
  const std::optional<Position> position = read_position(row);
  const std::optional<double> base_kv = read_voltage(row, kVoltageColumn);
  const std::optional<std::uint32_t> known_index = station_names_.find_index(key);
  if (!known_index) {
    const std::string given_name = row.get_text(kStationNameColumn);
    const std::string name = unique_names_.issue_name(given_name.empty() ? key : given_name);
    draft_.site_aliases.emplace_back(key, name);
    if (matches_label(row.get_text("type|kind"), "repeater")) {
      if (!position) {
        row.throw_error(kStationKeyColumn, "is a repeater and needs coordinates");
      }
      draft_.repeaters.push_back({name, *position});
      return;
    }
    station_names_.add_name(key, stations_.size());
    stations_.push_back({{name, position}, {}, fmt::format("{}:{}", row.table->get_file_name(), row.line)});
  }
  Station& station = stations_[known_index.value_or(stations_.size() - 1)];
  const std::size_t bus_count = station.buses.size();
  if (base_kv) {
    get_station_bus(station, base_kv);
  }
  if (known_index && station.buses.size() == bus_count) {
    row.throw_error(kStationKeyColumn, fmt::format("is a duplicate of {}", station.origin));
  }
  read_frequency(row);
  read_injections(row, [&] { return get_station_bus(station, base_kv); });
}

void StationTables::read_bus(const CsvRow& row) {
  const std::string key = row.get_required_text(kBusKeyColumn);
  const std::string name = row.get_text("name|bus name");
  const BusIndex bus = add_bus(name.empty() ? key : name, read_voltage(row, kVoltageColumn).value_or(0),
                               {row.get_text(kSubstationColumn), read_position(row)});
  if (!bus_names_.add_name(key, bus)) {
    row.throw_error(kBusKeyColumn, "is a duplicate");
  }
  if (stations_.empty()) {
    std::string& substation = draft_.bus_locations[bus].substation_name;
    substation = substation_spellings_.emplace(fold_name(substation), substation).first->second;
  } else {
    Station& station = stations_[station_names_.resolve_cell(row, kSubstationColumn, "a substation in service")];
    station.buses.push_back(bus);
    BusLocation& location = draft_.bus_locations[bus];
    location = {station.location.substation_name,
                station.location.position ? station.location.position : location.position};
  }
  draft_.grid.buses[bus].initial_voltage_pu =
      std::polar(row.get_number("voltage_pu|v mag", 0.1, 2).value_or(1),
                 row.get_number("angle_degrees|v angle").value_or(0) * std::numbers::pi / 180);
  draft_.grid.buses[bus].shunt_pu = get_complex(row, "shunt_mw|mw shunt g", "shunt_mvar|mvar shunt b") / kBaseMva;
  read_frequency(row);
  read_injections(row, [&] { return bus; });
}

void StationTables::read_injections(const CsvRow& row, const std::function<BusIndex()>& get_bus) {
  const std::complex<double> load_mva = get_complex(row, "load_mw|mw load|demand mw|load", "load_mvar|mvar load");
  if (load_mva != 0.0) {
    const BusIndex bus = get_bus();
    draft_.grid.buses[bus].load_pu += load_mva / kBaseMva;
  }
  const auto get_zone_name = [&] {
    const BusIndex bus = get_bus();
    return fmt::format(R"(the zone "{}")", draft_.grid.buses[bus].name);
  };
  if (const CurrentTransformer ct = read_current_transformer(row, {"feeder_"}, get_zone_name);
      ct != CurrentTransformer{}) {
    const BusIndex bus = get_bus();
    draft_.grid.buses[bus].feeder_ct = ct;
  }
  constexpr double kRatingPerOutput = 1.4;
  const double generation_mw = row.get_number("generation_mw|gen mw|generation", 0).value_or(0);
  if (generation_mw > 0) {
    draft_.grid.sources.push_back({get_bus(), kRatingPerOutput * generation_mw, generation_mw / kBaseMva});
  }
}

BusIndex StationTables::add_bus(std::string name, double base_kv, BusLocation location) {
  draft_.grid.buses.push_back({.name = std::move(name), .base_kv = base_kv});
  draft_.bus_locations.push_back(std::move(location));
  return draft_.grid.buses.size() - 1;
}

BusIndex StationTables::get_station_bus(Station& station, std::optional<double> base_kv) {
  std::vector<Bus>& buses = draft_.grid.buses;
  if (!base_kv && !station.buses.empty()) {
    return std::ranges::max(station.buses, {}, [&](BusIndex bus) { return buses[bus].base_kv; });
  }
  for (const BusIndex bus : station.buses) {
    if (buses[bus].base_kv == base_kv || buses[bus].base_kv == 0) {
      buses[bus].base_kv = base_kv.value_or(0);
      return bus;
    }
  }
  const std::string& name = station.location.substation_name;
  return station.buses.emplace_back(
      add_bus(base_kv ? fmt::format("{} {}kV", name, *base_kv) : name, base_kv.value_or(0), station.location));
}

BusIndex StationTables::resolve_bus(const CsvRow& row, ColumnNames column, ColumnNames voltage_column) {
  if (const std::optional<BusIndex> bus = bus_names_.find_index(row.get_required_text(column))) {
    return *bus;
  }
  Station& station = stations_[station_names_.resolve_cell(row, column, "a substation or bus in service")];
  const std::optional<double> base_kv = read_voltage(row, voltage_column);
  const BusIndex bus = get_station_bus(station, base_kv);
  const std::vector<Bus>& buses = draft_.grid.buses;
  for (const BusIndex other : station.buses) {
    if (other != bus && buses[other].base_kv == buses[bus].base_kv) {
      row.throw_error(column, fmt::format(R"(has the bus sections "{}" and "{}" at that voltage; name the section)",
                                          buses[bus].name, buses[other].name));
    }
  }
  if (!base_kv && !station.default_bus) {
    station.default_bus = {bus, fmt::format("{}:{}", row.table->get_file_name(), row.line)};
  }
  return bus;
}

void StationTables::check_default_bus(Station& station) {
  if (station.default_bus && station.default_bus->first != get_station_bus(station, std::nullopt)) {
    throw InputError(fmt::format(R"({}: the row needs a kv, because substation "{}" has several voltages)",
                                 station.default_bus->second, station.location.substation_name));
  }
}

void StationTables::finish_substations() {
  GridModel& grid = draft_.grid;
  std::vector<bool> is_described = find_switched_buses(grid);
  for (const Branch& branch : grid.branches) {
    if (branch.kind == BranchKind::transformer) {
      is_described[branch.buses[0]] = is_described[branch.buses[1]] = true;
    }
  }
  const std::size_t given_count = grid.branches.size();
  unique_names_.add_numbered_names(grid.numbered_names);
  for (Station& station : stations_) {
    check_default_bus(station);
    if (station.buses.empty() && !station.location.position) {
      throw InputError(fmt::format("{}: substation \"{}\" has no coordinates, voltage or line; remove a note or total",
                                   station.origin, station.location.substation_name));
    }
    if (std::ranges::any_of(station.buses, [&](BusIndex bus) { return is_described[bus]; })) {
      continue;
    }
    const BusIndex top_bus = get_station_bus(station, std::nullopt);
    for (const BusIndex bus : station.buses) {
      if (grid.buses[bus].base_kv != grid.buses[top_bus].base_kv) {
        grid.branches.push_back({"transformer " + grid.buses[bus].name, BranchKind::transformer, {top_bus, bus}, {{}}});
      }
    }
  }
  add_assumption(grid, grid.branches.size() - given_count, grid.branches.size(),
                 "branches are assumed transformers between the voltage levels of substations that list none");
}

}  // namespace wabp
