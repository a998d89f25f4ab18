#include "planning/grid/plain_table_reader.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "common/core/errors.hpp"
#include "common/core/measurement.hpp"
#include "planning/grid/station_tables.hpp"
#include "planning/grid/switch_table_reader.hpp"
#include "planning/grid/typical_equipment.hpp"
#include "planning/grid/winding_reader.hpp"

namespace wabp {
namespace {

constexpr ColumnNames kLinesFile = "lines|line|branches|branch";
constexpr ColumnNames kBranchNameColumn = "name|line name|line|transformer|id|line id|uid";
constexpr ColumnNames kThirdEndColumn =
    "third|third end|third substation|third terminal|tap substation|tee|to 2|end c|end 3";
constexpr ColumnNames kRatioColumn = "ratio|tap ratio|tr ratio";
constexpr ColumnNames kRatingColumn = "rating_mva|mva|rating|cont rating|capacity mva|s nom";
constexpr ColumnNames kGeneratorBusColumn = "bus|bus id|substation|substation id|station";

/// A column with an end's prefix takes precedence over the column for all ends.
BranchEnd read_end(const CsvRow& row, const Branch& branch, std::size_t end_index, const std::string& bus_name) {
  constexpr std::array kPrefixes{"from_", "to_", "third_", "fourth_"};
  constexpr double kMaxReactorMvar = 2000;
  BranchEnd end{read_current_transformer(row, {"", kPrefixes.at(end_index)}, [&] {
    return fmt::format(R"(the zones "{}" and "{}")", branch.name, bus_name);
  })};
  for (const std::string_view prefix : {"", kPrefixes.at(end_index)}) {
    if (branch.kind == BranchKind::line) {
      const std::optional<double> reactor_mvar =
          row.get_number(fmt::format("{0}reactor_mvar|{0}shunt reactor mvar|{0}line reactor mvar", prefix),
                         -kMaxReactorMvar, kMaxReactorMvar);
      end.reactor_pu = reactor_mvar ? std::abs(*reactor_mvar) / kBaseMva : end.reactor_pu;
    }
  }
  return end;
}

/// Rejects the nameplate's turns ratio, which the per-unit system has already applied.
void check_off_nominal_ratio(const CsvRow& row, double ratio, double voltage_ratio) {
  constexpr double kMaxTapRatio = 1.25;
  const double deviation = std::abs(std::log(ratio));
  if (deviation > std::log(kMaxTapRatio) &&
      std::abs(deviation - std::abs(std::log(voltage_ratio))) < std::log(kMaxTapRatio)) {
    row.throw_error(kRatioColumn,
                    "is about the ratio of the two voltages; expected the off-nominal ratio, 1 at the neutral tap");
  }
}

class PlainTableReader {
 public:
  explicit PlainTableReader(const TableSet& tables)
      : tables_(tables), draft_{.origin = tables.origin, .grid = {.frequency_hz = 0}}, stations_(tables, draft_) {}

  GridDraft read_draft() {
    GridModel& grid = draft_.grid;
    unswitched_buses_ = read_switch_table(tables_, stations_, draft_);
    read_branches(kLinesFile, kFromColumn, &PlainTableReader::read_line);
    read_branches("transformers|transformer", fmt::format("{}|{}", kSubstationColumn, kFromColumn),
                  &PlainTableReader::read_transformer);
    tables_.read_rows("generators|generator|gen", kGeneratorBusColumn, grid,
                      [&](const CsvRow& row) { read_generator(row); });
    add_assumption(grid, unitless_count_, grid.branches.size(),
                   "branches have r, x and b columns with no unit: assumed as per unit on 100 MVA (for ohms, name the "
                   "columns r_ohm, x_ohm and b_us)");
    windings_.add_assumptions();
    stations_.finish_substations();
    return std::move(draft_);
  }

 private:
  void read_branches(ColumnNames file_names, ColumnNames key_column,
                     void (PlainTableReader::*read_row)(const CsvRow&)) {
    // Rows with equal results get the same name.
    const auto get_naming_cells = [&](const CsvRow& row) {
      const std::string name = row.get_text(kBranchNameColumn);
      return name.empty()
                 ? fold_names({row.get_text(key_column), row.get_text(kFromColumn), row.get_text(kToColumn), "-"})
                 : fold_names({name});
    };
    GridModel& grid = draft_.grid;
    std::map<std::vector<std::string>, std::set<BranchIndex>> branches;
    std::set<std::vector<std::string>> omitted_rows;
    tables_.read_rows(
        file_names, key_column, grid,
        [&](const CsvRow& row) {
          BranchIndex index = grid.branches.size();
          (this->*read_row)(row);
          for (; index < grid.branches.size(); ++index) {
            branches[get_naming_cells(row)].insert(index);
          }
        },
        [&](const CsvRow& row) { omitted_rows.insert(get_naming_cells(row)); });
    for (const std::vector<std::string>& cells : omitted_rows) {
      grid.branches_with_omitted_circuit.merge(branches[cells]);
    }
  }

  /// Reads the electrical data of a whole branch, referred to `base_kv`.
  BranchSection read_section(const CsvRow& row, double base_kv) {
    const std::optional<double> length_km = row.get_number("length_km|km|distance km", 0, 5000);
    const double length_miles = row.get_number("length_miles|length mi|miles", 0, 3000).value_or(0);
    BranchSection section{.impedance_pu = get_complex(row, "r_pu|r1 pu|r", "x_pu|x1 pu|x"),
                          .zero_sequence_impedance_pu = get_complex(row, "r0_pu", "x0_pu"),
                          .length_km = length_km.value_or(1.609344 * length_miles)};
    section.susceptance_pu = row.get_number("b_pu|b1 pu").value_or(0);
    if (section.impedance_pu != 0.0) {
      // Without an impedance, the column b may name the branch's second end.
      section.susceptance_pu = row.get_number("b_pu|b1 pu|b").value_or(0);
      unitless_count_ += row.table->find_column("x_pu|x1 pu") ? 0 : 1;
    }
    // A quantity in per unit takes precedence over the same one in physical units.
    const double base_ohm = get_base_impedance_ohm(base_kv);
    const auto convert_quantity = [&](auto& value_pu, auto value, double base) {
      if (value_pu == 0.0 && value != 0.0) {
        if (base_kv == 0) {
          row.throw_error(kVoltageColumn, "is required for an impedance in ohms or a susceptance in microsiemens");
        }
        value_pu = value / base;
      }
    };
    convert_quantity(section.impedance_pu,
                     get_complex(row, "r_ohm|r1 ohm|r ohms|resistance ohm", "x_ohm|x1 ohm|x ohms|reactance ohm"),
                     base_ohm);
    convert_quantity(section.impedance_pu,
                     get_complex(row, "r_ohm_per_km|r ohm km", "x_ohm_per_km|x ohm km") * section.length_km, base_ohm);
    convert_quantity(section.zero_sequence_impedance_pu, get_complex(row, "r0_ohm", "x0_ohm"), base_ohm);
    const double susceptance_s = row.get_number("b_us|b1 us").value_or(0) * 1e-6;
    convert_quantity(section.susceptance_pu, base_kv > 0 ? susceptance_s * base_ohm : susceptance_s, 1);
    return section;
  }

  void add_end(Branch& branch, const CsvRow& row, ColumnNames column, ColumnNames voltage_column) {
    const BusIndex bus = stations_.resolve_bus(row, column, voltage_column);
    if (std::ranges::count(branch.buses, bus) > 0) {
      row.throw_error(column, "is the same bus as another end of the branch");
    }
    if (const auto entry = unswitched_buses_.find(bus); entry != unswitched_buses_.end()) {
      row.throw_error(column, fmt::format("has only switches that are out of service ({}), so the branch would be "
                                          "given a breaker of its own; set normally_open instead, or take the branch "
                                          "out of service too",
                                          entry->second));
    }
    branch.buses.push_back(bus);
  }

  /// Reads what lines and transformers have in common into a branch that has its ends.
  void read_branch(const CsvRow& row, Branch& branch) {
    const std::vector<Bus>& buses = draft_.grid.buses;
    branch.name = row.get_text(kBranchNameColumn);
    if (branch.name.empty()) {
      branch.name = fmt::format("{} - {}", buses[branch.buses[0]].name, buses[branch.buses[1]].name);
    }
    branch.sections = {read_section(row, buses[branch.buses[0]].base_kv)};
    branch.rating_mva = row.get_number(kRatingColumn, 0).value_or(0);
    const double ratio = row.get_number(kRatioColumn, 0, 2).value_or(0);
    branch.ratio = ratio == 0 ? 1 : ratio;
    check_off_nominal_ratio(row, branch.ratio, buses[branch.buses[0]].base_kv / buses[branch.buses[1]].base_kv);
    branch.phase_shift_degrees = row.get_number(kPhaseShiftColumn, -360, 360).value_or(0);
    for (std::size_t index = 0; index < branch.buses.size(); ++index) {
      branch.ends.push_back(read_end(row, branch, index, buses[branch.buses[index]].name));
    }
    if (std::ranges::count(branch.ends, BranchEnd{}) == std::ssize(branch.ends)) {
      branch.ends.clear();
    }
  }

  /// Divides the one section of a tapped line equally among its ends.
  static void split_section(Branch& line) {
    const auto end_count = static_cast<double>(line.buses.size());
    const BranchSection total = line.sections[0];
    line.sections.assign(line.buses.size(),
                         {total.impedance_pu / end_count, total.zero_sequence_impedance_pu / end_count,
                          total.susceptance_pu / end_count, 0, total.length_km / end_count});
  }

  void read_line(const CsvRow& row) {
    Branch line;
    add_end(line, row, kFromColumn, fmt::format("from_kv|{}", kVoltageColumn));
    add_end(line, row, kToColumn, fmt::format("to_kv|{}", kVoltageColumn));
    for (const ColumnNames column : {kThirdEndColumn, ColumnNames("tap"), ColumnNames("fourth")}) {
      if (!row.get_text(column).empty() && line.buses.size() < 4) {
        add_end(line, row, column, kVoltageColumn);
      }
    }
    read_branch(row, line);
    if (line.buses.size() > 2) {
      split_section(line);
    } else {
      line.kind = classify_branch(draft_.grid, line);
    }
    const double circuit_count = row.get_number("circuits|circuit count|num parallel", 1, 16).value_or(1);
    draft_.grid.branches.insert(draft_.grid.branches.end(), std::lround(circuit_count), line);
  }

  void read_transformer(const CsvRow& row) {
    Branch transformer{.kind = BranchKind::transformer};
    const bool names_ends = !row.get_text(kFromColumn).empty();
    add_end(transformer, row, names_ends ? kFromColumn : kSubstationColumn, "from_kv|hv kv|high kv|primary kv");
    add_end(transformer, row, names_ends ? kToColumn : kSubstationColumn, "to_kv|lv kv|low kv|secondary kv");
    if (!row.get_text(kThirdWindingColumn).empty()) {
      add_end(transformer, row, kThirdWindingColumn, kTertiaryVoltageColumn);
    }
    read_branch(row, transformer);
    const std::optional<double> impedance_percent =
        row.get_number("impedance_percent|uk percent|vk percent|z percent|x percent", 0, 100);
    if (impedance_percent && transformer.rating_mva > 0) {
      transformer.sections[0].impedance_pu = {0, *impedance_percent / 100 * kBaseMva / transformer.rating_mva};
    }
    windings_.read_windings(row, transformer);
    draft_.grid.branches.push_back(std::move(transformer));
  }

  void read_generator(const CsvRow& row) {
    Source source{.bus = stations_.resolve_bus(row, kGeneratorBusColumn, kVoltageColumn),
                  .rating_mva = row.get_number("rating_mva|mva|capacity mw|pmax mw", 0).value_or(0),
                  .active_power_pu = row.get_number("output_mw|mw inj|p mw|mw").value_or(0) / kBaseMva,
                  .voltage_setpoint_pu = row.get_number("voltage_pu|v setpoint pu", 0.5, 1.5).value_or(1)};
    if (source.rating_mva > 0) {
      const double to_system_base = kBaseMva / source.rating_mva;
      source.subtransient_impedance_pu = {0, row.get_number("subtransient_x_pu", 0).value_or(0) * to_system_base};
      source.zero_sequence_impedance_pu = {0, row.get_number("x0_pu", 0).value_or(0) * to_system_base};
    }
    draft_.grid.sources.push_back(source);
  }

  const TableSet& tables_;
  GridDraft draft_;
  StationTables stations_;
  WindingReader windings_{draft_};
  /// See read_switch_table().
  std::map<BusIndex, std::string> unswitched_buses_;
  std::size_t unitless_count_ = 0;
};

}  // namespace

GridDraft read_plain_tables(const TableSet& tables) {
  if (!tables.find_file(kSubstationsFile) && !tables.find_file(kBusesFile)) {
    throw InputError(fmt::format("{}: the directory has neither substations.csv nor buses.csv", tables.origin));
  }
  if (!tables.find_file(kLinesFile)) {
    throw InputError(fmt::format("{}: the directory has no lines.csv", tables.origin));
  }
  return PlainTableReader(tables).read_draft();
}

}  // namespace wabp
