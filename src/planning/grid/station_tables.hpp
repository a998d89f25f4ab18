#pragma once

#include "planning/grid/grid_draft.hpp"
#include "planning/grid/name_index.hpp"
#include "planning/grid/table_set.hpp"
#include "planning/grid/unique_names.hpp"

namespace wabp {

inline constexpr ColumnNames kSubstationsFile = "substations|substation|stations|sites|nodes";
inline constexpr ColumnNames kBusesFile = "buses|bus";
inline constexpr ColumnNames kVoltageColumn = "kv|voltage kv|base kv|nominal kv|v nom|vn kv|voltage level|voltage";
inline constexpr ColumnNames kSubstationColumn = "substation|substation id|substation name|station|site";

/// Reads the columns of a CT whose names start with one of `prefixes`; a later prefix takes precedence. Throws
/// InputError, which names `get_zone_names()`, if its class is not a protection class.
CurrentTransformer read_current_transformer(const CsvRow& row, std::initializer_list<std::string_view> prefixes,
                                            const std::function<std::string()>& get_zone_names);

/// Reads the substations and buses of a set of plain tables into a draft, and resolves references to them.
class StationTables {
 public:
  /// Throws InputError.
  StationTables(const TableSet& tables, GridDraft& draft);

  /// Resolves a cell that names a bus, or a substation; then `voltage_column` selects, or creates, one of its buses.
  BusIndex resolve_bus(const CsvRow& row, ColumnNames column, ColumnNames voltage_column);

  /// Returns the row of buses.csv with this name or id.
  [[nodiscard]] std::optional<BusIndex> find_listed_bus(const std::string& name) const {
    return bus_names_.find_index(name);
  }

  /// Resolves a cell that must name a row of buses.csv.
  [[nodiscard]] BusIndex resolve_listed_bus(const CsvRow& row, ColumnNames column) const {
    return bus_names_.resolve_cell(row, column, "a row of buses.csv in service");
  }

  /// Call after the last branch is in the draft. Gives every substation a bus, and joins the voltage levels of each
  /// substation that has neither a transformer nor a switch.
  void finish_substations();

 private:
  struct Station {
    BusLocation location;
    std::vector<BusIndex> buses;
    /// "<file>:<line>".
    std::string origin;
    /// The bus that the first row without a voltage was given, and that row's origin.
    std::optional<std::pair<BusIndex, std::string>> default_bus;
  };

  std::optional<Position> read_position(const CsvRow& row);
  void read_frequency(const CsvRow& row);
  void read_substation(const CsvRow& row);
  void read_bus(const CsvRow& row);
  void read_injections(const CsvRow& row, const std::function<BusIndex()>& get_bus);
  BusIndex add_bus(std::string name, double base_kv, BusLocation location);
  BusIndex get_station_bus(Station& station, std::optional<double> base_kv);
  /// Throws InputError if the station's highest voltage became known only after a row without a voltage.
  void check_default_bus(Station& station);

  GridDraft& draft_;
  MapProjection projection_;
  std::vector<Station> stations_;
  UniqueNames unique_names_;
  NameIndex station_names_;
  NameIndex bus_names_;
  /// Without a table of substations, the first spelling of each folded name.
  std::map<std::string, std::string> substation_spellings_;
};

}  // namespace wabp
