#include "planning/grid/pypsa_reader.hpp"

#include <fmt/core.h>

#include "common/core/measurement.hpp"
#include "planning/grid/decimal_number.hpp"
#include "planning/grid/name_index.hpp"
#include "planning/grid/pypsa_types.hpp"

namespace wabp {
namespace {

constexpr ColumnNames kNameColumn = "name";
/// The frequency of all of PyPSA's standard line types.
constexpr double kDefaultFrequencyHz = 50;
constexpr double kMinRatio = 0.1;
constexpr double kMaxRatio = 10;
/// Per kilometer. The standard overhead lines have up to 16.5 nF, and the cables 112 nF or more.
constexpr double kMaxOverheadCapacitanceNf = 30;

/// Typical values in place of a type's would trip a cable, or a transformer with a phase shift.
template <class Type>
const Type& get_type(const std::map<std::string, Type>& types, const CsvRow& row, std::string_view file_name) {
  const auto entry = types.find(row.get_text("type"));
  if (entry == types.end()) {
    row.throw_error("type", fmt::format("is not built in; define it in {}", file_name));
  }
  return entry->second;
}

class PypsaReader {
 public:
  explicit PypsaReader(const TableSet& tables) : tables_(tables), draft_{.origin = tables.origin} {}

  GridDraft read_draft(const ImportOptions& options) {
    GridModel& grid = draft_.grid;
    grid.frequency_hz = 0;
    read_table("buses", &PypsaReader::read_bus);
    read_table("line_types", &PypsaReader::read_line_type);
    if (grid.frequency_hz == 0 && !options.frequency_hz) {
      grid.frequency_hz = options.default_frequency_hz.value_or(type_frequency_hz_);
      grid.assumptions.push_back(
          fmt::format("The input has no frequency: assumed as {} Hz (see --frequency).", grid.frequency_hz));
    }
    grid.frequency_hz = options.frequency_hz.value_or(grid.frequency_hz);
    add_assumption(grid, buses_.size() - grid.buses.size(), buses_.size(), "buses are not AC and were left out");
    read_table("lines", &PypsaReader::read_line);
    add_assumption(grid, multi_circuit_count_, grid.branches.size(),
                   "lines have a num_parallel above 1: each is assumed to be one zone with one breaker at each end");
    read_table("transformer_types", &PypsaReader::read_transformer_type);
    read_table("transformers", &PypsaReader::read_transformer);
    const std::size_t row_count = grid.branches.size() + unbuilt_branches_.size() + non_ac_branches_.size();
    add_named_assumption(grid, unbuilt_branches_, row_count, "branches have num_parallel = 0 and were left out");
    add_named_assumption(grid, non_ac_branches_, row_count, "branches end at a bus that is not AC and were left out");
    read_table("generators", &PypsaReader::read_generator);
    read_table("storage_units", &PypsaReader::read_generator);
    read_table("loads", &PypsaReader::read_load);
    read_table("shunt_impedances", &PypsaReader::read_shunt);
    read_table("links", &PypsaReader::read_converter);
    return std::move(draft_);
  }

 private:
  void read_table(ColumnNames name, void (PypsaReader::*read_row)(const CsvRow&)) {
    tables_.read_rows(name, kNameColumn, draft_.grid, [&](const CsvRow& row) { (this->*read_row)(row); });
  }

  /// Returns nothing for a bus that is not AC.
  [[nodiscard]] std::optional<BusIndex> find_bus(const CsvRow& row, ColumnNames column) const {
    return buses_[bus_names_.resolve_cell(row, column, "a bus of buses.csv")];
  }

  void read_bus(const CsvRow& row) {
    const std::string name = row.get_required_text(kNameColumn);
    if (!bus_names_.add_name(name, buses_.size())) {
      row.throw_error(kNameColumn, "is a duplicate");
    }
    if (!matches_label(row.get_text("carrier"), "|AC|electricity")) {
      buses_.emplace_back();
      return;
    }
    buses_.emplace_back(draft_.grid.buses.size());
    draft_.grid.buses.push_back({.name = name, .base_kv = row.get_number("v_nom", 1e-3).value_or(1)});
    const double longitude = row.get_number("x", -360, 360).value_or(0);
    const double latitude = row.get_number("y", -90, 90).value_or(0);
    BusLocation& location = draft_.bus_locations.emplace_back();
    if (longitude != 0 || latitude != 0) {
      location.position = projection_.project_point(latitude, longitude);
    }
    // SciGRID's column may list several frequencies, such as "50;16.7" where a railway shares the site.
    const double frequency_hz = parse_decimal_number(row.get_text("frequency"), '.').value_or(0);
    if (frequency_hz == 50 || frequency_hz == 60) {
      draft_.grid.frequency_hz = frequency_hz;
    }
  }

  void read_line_type(const CsvRow& row) {
    line_types_[row.get_required_text(kNameColumn)] = {
        {row.get_number("r_per_length", 0).value_or(0), row.get_number("x_per_length").value_or(0)},
        row.get_number("c_per_length", 0).value_or(0)};
    // An export of a 60 Hz grid may also list the standard types.
    if (row.get_number("f_nom") == 60) {
      type_frequency_hz_ = 60;
    }
  }

  void read_transformer_type(const CsvRow& row) {
    const double impedance_percent = row.get_number("vsc", 0, 100).value_or(0);
    const std::optional<double> rating_mva = row.get_number("s_nom", 1e-3);
    if (!rating_mva) {
      row.throw_error("s_nom", "is required");
    }
    transformer_types_[row.get_required_text(kNameColumn)] = {*rating_mva,
                                                              impedance_percent,
                                                              row.get_number("vscr", 0, impedance_percent).value_or(0),
                                                              row.get_number("tap_step").value_or(0),
                                                              row.get_number("tap_neutral").value_or(0),
                                                              row.get_number("phase_shift", -360, 360).value_or(0),
                                                              row.get_number("tap_side", 0, 1) == 1};
  }

  /// Returns nothing for a branch that is not AC or has no circuit.
  [[nodiscard]] std::optional<Branch> read_branch(const CsvRow& row, BranchKind kind) {
    const std::optional<BusIndex> first = find_bus(row, "bus0");
    const std::optional<BusIndex> second = find_bus(row, "bus1");
    const std::string name = std::string(get_name(kind)) + " " + row.get_required_text(kNameColumn);
    if (!first || !second || get_circuit_count(row) == 0) {
      (first && second ? unbuilt_branches_ : non_ac_branches_).push_back(name);
      return std::nullopt;
    }
    if (first == second) {
      row.throw_error("bus1", "is also bus0");
    }
    return Branch{.name = name,
                  .kind = kind,
                  .buses = {*first, *second},
                  .sections = {{}},
                  .rating_mva = row.get_number("s_nom", 0).value_or(0)};
  }

  /// PyPSA ignores num_parallel unless the row has a type.
  static double get_circuit_count(const CsvRow& row) {
    return row.get_text("type").empty() ? 1 : row.get_number("num_parallel", 0).value_or(1);
  }

  void apply_line_type(const CsvRow& row, Branch& line) {
    const LineParameters& type = get_type(line_types_, row, "line_types.csv");
    const LineParameters parameters{type.impedance_ohm / get_circuit_count(row),
                                    type.capacitance_nf * get_circuit_count(row)};
    BranchSection& section = line.sections[0];
    if (section.length_km > 0) {
      section = make_line_section(parameters, section.length_km, draft_.grid.buses[line.buses[0]].base_kv,
                                  draft_.grid.frequency_hz);
      return;
    }
    const auto has_position = [&](BusIndex bus) { return draft_.bus_locations[bus].position.has_value(); };
    if (type.capacitance_nf > kMaxOverheadCapacitanceNf && !std::ranges::all_of(line.buses, has_position)) {
      row.throw_error(kNameColumn,
                      "is a cable with neither a length nor coordinates, so its charging current is "
                      "unknown; give its length");
    }
    draft_.line_types[draft_.grid.branches.size()] = parameters;
  }

  void read_line(const CsvRow& row) {
    std::optional<Branch> line = read_branch(row, BranchKind::line);
    if (!line) {
      return;
    }
    const double base_kv = draft_.grid.buses[line->buses[0]].base_kv;
    BranchSection& section = line->sections[0];
    section.length_km = row.get_number("length", 0).value_or(0);
    if (!row.get_text("type").empty()) {
      apply_line_type(row, *line);
    } else {
      section.impedance_pu = get_complex(row, "r", "x") / get_base_impedance_ohm(base_kv);
      section.susceptance_pu = row.get_number("b").value_or(0) * get_base_impedance_ohm(base_kv);
    }
    multi_circuit_count_ += get_circuit_count(row) > 1 ? 1 : 0;
    draft_.grid.branches.push_back(std::move(*line));
  }

  /// Returns whether the tap changer is at bus1.
  static bool read_transformer_data(const CsvRow& row, Branch& transformer) {
    if (transformer.rating_mva > 0) {
      transformer.sections[0].impedance_pu = get_complex(row, "r", "x") * kBaseMva / transformer.rating_mva;
    }
    transformer.ratio = row.get_number("tap_ratio", kMinRatio, kMaxRatio).value_or(1);
    transformer.phase_shift_degrees = row.get_number("phase_shift", -360, 360).value_or(0);
    return row.get_number("tap_side", 0, 1) == 1;
  }

  /// Like read_transformer_data(). The type replaces the row's own values.
  bool apply_transformer_type(const CsvRow& row, Branch& transformer) const {
    const TransformerType& type = get_type(transformer_types_, row, "transformer_types.csv");
    transformer.rating_mva = type.rating_mva * get_circuit_count(row);
    const Impedance impedance_percent{
        type.resistance_percent,
        std::sqrt(type.impedance_percent * type.impedance_percent - type.resistance_percent * type.resistance_percent)};
    transformer.sections[0].impedance_pu = impedance_percent / 100.0 * kBaseMva / transformer.rating_mva;
    transformer.ratio =
        1 + (row.get_number("tap_position").value_or(0) - type.neutral_tap) * type.tap_step_percent / 100;
    if (transformer.ratio < kMinRatio || transformer.ratio > kMaxRatio) {
      row.throw_error("tap_position",
                      fmt::format("gives the ratio {}; expected {} to {}", transformer.ratio, kMinRatio, kMaxRatio));
    }
    transformer.phase_shift_degrees = type.phase_shift_degrees;
    return type.is_tapped_at_second_bus;
  }

  void read_transformer(const CsvRow& row) {
    std::optional<Branch> transformer = read_branch(row, BranchKind::transformer);
    if (!transformer) {
      return;
    }
    const bool is_tapped_at_second_bus = row.get_text("type").empty() ? read_transformer_data(row, *transformer)
                                                                      : apply_transformer_type(row, *transformer);
    if (is_tapped_at_second_bus) {
      std::swap(transformer->buses[0], transformer->buses[1]);
      transformer->phase_shift_degrees *= -1;
    }
    draft_.grid.branches.push_back(std::move(*transformer));
  }

  void add_idle_feeder(std::optional<BusIndex> bus) {
    if (bus) {
      draft_.grid.buses[*bus].has_idle_feeder = true;
    }
  }

  void read_converter(const CsvRow& row) {
    add_idle_feeder(find_bus(row, "bus0"));
    add_idle_feeder(find_bus(row, "bus1"));
  }

  void read_generator(const CsvRow& row) {
    const std::optional<BusIndex> bus = find_bus(row, "bus");
    const double rating_mw = row.get_number("p_nom", 0).value_or(0);
    const double output_mw = row.get_number("p_set").value_or(0);
    const bool is_slack = matches_label(row.get_text("control"), "Slack");
    if (bus && (rating_mw > 0 || output_mw != 0 || is_slack)) {
      draft_.grid.sources.push_back({.bus = *bus,
                                     .rating_mva = std::max(rating_mw, is_slack ? kBaseMva : 0),
                                     .active_power_pu = output_mw / kBaseMva,
                                     .is_slack = is_slack});
    } else {
      add_idle_feeder(bus);
    }
  }

  void read_load(const CsvRow& row) {
    if (const std::optional<BusIndex> bus = find_bus(row, "bus")) {
      draft_.grid.buses[*bus].load_pu += get_complex(row, "p_set", "q_set") / kBaseMva;
      if (draft_.grid.buses[*bus].load_pu == 0.0) {
        add_idle_feeder(bus);
      }
    }
  }

  void read_shunt(const CsvRow& row) {
    if (const std::optional<BusIndex> index = find_bus(row, "bus")) {
      Bus& bus = draft_.grid.buses[*index];
      bus.shunt_pu += get_complex(row, "g", "b") * get_base_impedance_ohm(bus.base_kv);
    }
  }

  const TableSet& tables_;
  GridDraft draft_;
  MapProjection projection_;
  NameIndex bus_names_;
  /// For each row of buses.csv.
  std::vector<std::optional<BusIndex>> buses_;
  std::map<std::string, LineParameters> line_types_ = get_standard_line_types();
  std::map<std::string, TransformerType> transformer_types_ = get_standard_transformer_types();
  double type_frequency_hz_ = kDefaultFrequencyHz;
  std::size_t multi_circuit_count_ = 0;
  std::vector<std::string> unbuilt_branches_;
  std::vector<std::string> non_ac_branches_;
};

}  // namespace

bool is_pypsa_network(const TableSet& tables) {
  const std::optional<std::filesystem::path> lines = tables.find_file("lines");
  return lines && tables.find_file("buses") &&
         CsvTable(tables.read_file(*lines), lines->string(), "bus0|" + std::string(kFromColumn)).find_column("bus0");
}

GridDraft read_pypsa_network(const TableSet& tables, const ImportOptions& options) {
  return PypsaReader(tables).read_draft(options);
}

}  // namespace wabp
