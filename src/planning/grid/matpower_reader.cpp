#include "planning/grid/matpower_reader.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <boost/algorithm/string/trim_all.hpp>
#include <numbers>
#include <set>

#include "common/core/errors.hpp"
#include "common/core/measurement.hpp"
#include "planning/grid/input_file.hpp"
#include "planning/grid/matlab_script.hpp"
#include "planning/grid/unique_names.hpp"

namespace wabp {
namespace {

/// One row of a case's matrix. Columns are numbered from 1, as in MATPOWER's manual.
struct CaseRow {
  const MatlabMatrix* matrix;
  std::size_t index;
  std::string_view file_name;

  [[noreturn]] void throw_error(std::string_view message) const {
    throw_line_error(file_name, index < matrix->row_lines.size() ? matrix->row_lines[index] : 1, message);
  }

  /// May be infinite.
  [[nodiscard]] double get_limit(std::size_t column, std::string_view name) const {
    if (column > matrix->column_count) {
      throw_error(fmt::format("the row has {} columns; {} is column {}", matrix->column_count, name, column));
    }
    return matrix->numbers[index * matrix->column_count + column - 1];
  }

  [[nodiscard]] double get_number(std::size_t column, std::string_view name,
                                  double min_value = std::numeric_limits<double>::lowest()) const {
    const double value = get_limit(column, name);
    if (!is_plausible_quantity(value) || value < min_value) {
      throw_error(fmt::format("{} = {} (column {}) is out of range", name, value, column));
    }
    return value;
  }
};

class MatpowerReader {
 public:
  MatpowerReader(std::string_view source, const std::string& file_name)
      : workspace_(evaluate_matlab_script(source, file_name)), draft_{.origin = file_name} {}

  GridDraft read_draft() {
    draft_.grid.frequency_hz = 0;
    const MatlabMatrix& base = get_field("baseMVA");
    base_mva_ = base.numbers.size() == 1 ? base.numbers[0] : 0;
    if (!(base_mva_ >= 1e-3 && is_plausible_quantity(base_mva_))) {
      throw InputError(fmt::format("{}: baseMVA = {}; expected one positive number", draft_.origin, base_mva_));
    }
    read_rows(get_field("bus"), &MatpowerReader::read_bus);
    read_rows(get_field("branch"), &MatpowerReader::read_branch);
    if (find_field("gen") != nullptr) {
      read_rows(get_field("gen"), &MatpowerReader::read_generator);
    }
    if (find_field("dcline") != nullptr) {
      read_rows(get_field("dcline"), &MatpowerReader::read_dc_line);
    }
    group_numbered_buses();
    GridModel& grid = draft_.grid;
    add_omission_count(grid, grid.buses.size(), get_field("bus").row_count, "buses");
    add_omission_count(grid, grid.branches.size(), get_field("branch").row_count, "branches");
    if (find_field("gen") != nullptr) {
      add_omission_count(grid, grid.sources.size(), get_field("gen").row_count, "generators");
    }
    bus_names_.add_numbered_names(grid.numbered_names);
    for (BranchIndex index = 0; index < grid.branches.size(); ++index) {
      if (omitted_ends_.contains({grid.branches[index].buses[0], grid.branches[index].buses[1]})) {
        grid.branches_with_omitted_circuit.insert(index);
      }
    }
    return std::move(draft_);
  }

 private:
  static constexpr double kPqBus = 1;
  static constexpr double kReferenceBus = 3;
  static constexpr double kIsolatedBus = 4;

  [[nodiscard]] std::string get_field_name(const std::string& field) const {
    return workspace_.output_name.empty() ? field : workspace_.output_name + "." + field;
  }

  [[nodiscard]] const MatlabMatrix* find_field(const std::string& field) const {
    const auto variable = workspace_.variables.find(get_field_name(field));
    return variable == workspace_.variables.end() ? nullptr : &variable->second;
  }

  [[nodiscard]] const MatlabMatrix& get_field(const std::string& field) const {
    const MatlabMatrix* matrix = find_field(field);
    if (matrix == nullptr) {
      throw InputError(fmt::format("{}: not a MATPOWER case: {} is missing", draft_.origin, get_field_name(field)));
    }
    return *matrix;
  }

  void read_rows(const MatlabMatrix& matrix, void (MatpowerReader::*read_row)(const CaseRow&)) {
    for (std::size_t index = 0; index < matrix.row_count; ++index) {
      (this->*read_row)({&matrix, index, draft_.origin});
    }
  }

  /// Returns nothing for a bus that is out of service.
  [[nodiscard]] std::optional<BusIndex> find_bus(const CaseRow& row, std::size_t column, std::string_view name) const {
    const double number = row.get_number(column, name);
    const auto entry = buses_by_number_.find(number);
    if (entry == buses_by_number_.end()) {
      row.throw_error(fmt::format("{} = {} is not in the bus table", name, number));
    }
    return entry->second;
  }

  void read_bus(const CaseRow& row) {
    const double number = row.get_number(1, "BUS_I");
    const double type = row.get_number(2, "BUS_TYPE");
    if (type != std::floor(type) || type < kPqBus || type > kIsolatedBus) {
      row.throw_error(fmt::format("BUS_TYPE = {}; expected 1, 2, 3 or 4", type));
    }
    const auto [entry, is_new] = buses_by_number_.emplace(number, std::nullopt);
    if (!is_new) {
      row.throw_error(fmt::format("BUS_I = {} is a duplicate", number));
    }
    if (type == kIsolatedBus) {
      return;
    }
    entry->second = draft_.grid.buses.size();
    const MatlabMatrix* names = find_field("bus_name");
    const std::string name = names != nullptr && names->strings.size() == row.matrix->row_count
                                 ? boost::trim_all_copy(names->strings[row.index])
                                 : "";
    const double magnitude = row.get_number(8, "VM", 0);
    draft_.grid.buses.push_back({.name = bus_names_.issue_name(name.empty() ? fmt::format("bus{}", number) : name),
                                 .base_kv = row.get_number(10, "BASE_KV", 0),
                                 .load_pu = {row.get_number(3, "PD") / kBaseMva, row.get_number(4, "QD") / kBaseMva},
                                 .shunt_pu = {row.get_number(5, "GS") / kBaseMva, row.get_number(6, "BS") / kBaseMva},
                                 .initial_voltage_pu = std::polar(magnitude > 0 ? magnitude : 1.0,
                                                                  row.get_number(9, "VA") * std::numbers::pi / 180)});
    draft_.bus_locations.emplace_back();
    draft_.site_aliases.emplace_back(fmt::format("{}", number), draft_.grid.buses.back().name);
    bus_types_.push_back(type);
  }

  void read_branch(const CaseRow& row) {
    const std::optional<BusIndex> from_bus = find_bus(row, 1, "F_BUS");
    const std::optional<BusIndex> to_bus = find_bus(row, 2, "T_BUS");
    if (row.get_number(11, "BR_STATUS") <= 0 || !from_bus || !to_bus) {
      omitted_ends_.emplace(from_bus, to_bus);
      return;
    }
    if (from_bus == to_bus) {
      row.throw_error(fmt::format("both ends of the branch are bus {}", row.get_number(1, "F_BUS")));
    }
    const double tap = row.get_number(9, "TAP", 0);
    const Impedance impedance(row.get_number(3, "BR_R"), row.get_number(4, "BR_X"));
    Branch branch{.buses = {*from_bus, *to_bus},
                  .sections = {{.impedance_pu = impedance == 0.0 ? kBusTieImpedance : impedance * kBaseMva / base_mva_,
                                .susceptance_pu = row.get_number(5, "BR_B") * base_mva_ / kBaseMva}},
                  .rating_mva = get_finite_limit(row.get_limit(6, "RATE_A")),
                  .ratio = tap == 0 ? 1 : tap,
                  .phase_shift_degrees = row.get_number(10, "SHIFT")};
    // Some exporters write a TAP of 1 for every line, so a TAP of 1 alone does not make a transformer.
    branch.kind = classify_branch(draft_.grid, branch);
    branch.name =
        fmt::format("{} {}-{}", get_name(branch.kind), row.get_number(1, "F_BUS"), row.get_number(2, "T_BUS"));
    draft_.grid.branches.push_back(std::move(branch));
  }

  /// Returns 0 for the placeholders that stand for "unlimited".
  static double get_finite_limit(double limit) { return std::abs(limit) < 9900 ? std::abs(limit) : 0; }

  void read_generator(const CaseRow& row) {
    const std::optional<BusIndex> bus = find_bus(row, 1, "GEN_BUS");
    if (row.get_number(8, "GEN_STATUS") <= 0 || !bus) {
      return;
    }
    const bool is_slack = bus_types_[*bus] == kReferenceBus;
    const double setpoint = row.get_number(6, "VG", 0);
    const bool holds_setpoint = bus_types_[*bus] != kPqBus && setpoint > 0;
    draft_.grid.sources.push_back(
        {.bus = *bus,
         .rating_mva = std::max(is_slack ? kBaseMva : 0, std::hypot(get_finite_limit(row.get_limit(9, "PMAX")),
                                                                    get_finite_limit(row.get_limit(4, "QMAX")))),
         .active_power_pu = row.get_number(2, "PG") / kBaseMva,
         .voltage_setpoint_pu = holds_setpoint ? setpoint : std::abs(draft_.grid.buses[*bus].initial_voltage_pu),
         .is_slack = is_slack});
  }

  /// A DC line is no zone; it is a load at one end and a negative load at the other. Both need a feeder even
  /// while it is idle or out of service.
  void read_dc_line(const CaseRow& row) {
    const std::optional<BusIndex> from_bus = find_bus(row, 1, "F_BUS");
    const std::optional<BusIndex> to_bus = find_bus(row, 2, "T_BUS");
    for (const std::optional<BusIndex>& bus : {from_bus, to_bus}) {
      if (bus) {
        draft_.grid.buses[*bus].has_idle_feeder = true;
      }
    }
    if (row.get_number(3, "BR_STATUS") > 0 && from_bus && to_bus) {
      draft_.grid.buses[*from_bus].load_pu += row.get_number(4, "PF") / kBaseMva;
      draft_.grid.buses[*to_bus].load_pu -= row.get_number(5, "PT") / kBaseMva;
    }
  }

  /// The ACTIVSg cases name each bus "<substation> <n>", with n from 0 in each substation.
  void group_numbered_buses() {
    std::set<std::string> bus_names;
    for (const Bus& bus : draft_.grid.buses) {
      bus_names.insert(bus.name);
    }
    std::vector<BusLocation> locations;
    std::set<std::string> substation_names;
    for (const Bus& bus : draft_.grid.buses) {
      const std::string prefix = bus.name.substr(0, bus.name.rfind(' '));
      locations.push_back({bus_names.contains(prefix + " 0") ? prefix : ""});
      substation_names.insert(locations.back().substation_name);
    }
    // A few names may deviate: a spreadsheet turned "MAY 0" into "May-00" in case_ACTIVSg2000.
    const std::size_t deviant_count = std::ranges::count(locations, "", &BusLocation::substation_name);
    substation_names.erase("");
    if (substation_names.size() > 1 && deviant_count <= locations.size() / 100) {
      draft_.bus_locations = std::move(locations);
    }
  }

  MatlabWorkspace workspace_;
  GridDraft draft_;
  double base_mva_ = 0;
  std::map<double, std::optional<BusIndex>> buses_by_number_;
  std::vector<double> bus_types_;
  UniqueNames bus_names_;
  std::set<std::pair<std::optional<BusIndex>, std::optional<BusIndex>>> omitted_ends_;
};

}  // namespace

GridDraft parse_matpower_case(std::string_view source, const std::string& file_name) {
  return MatpowerReader(source, file_name).read_draft();
}

}  // namespace wabp
