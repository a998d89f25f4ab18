#include "planning/grid/psse_reader.hpp"

#include <fmt/format.h>
#include <boost/pending/disjoint_sets.hpp>
#include <numbers>

#include "common/core/measurement.hpp"
#include "planning/grid/input_file.hpp"
#include "planning/grid/psse_transformer.hpp"
#include "planning/grid/table_set.hpp"
#include "planning/grid/unique_names.hpp"

namespace wabp {
namespace {

class PsseReader {
 public:
  PsseReader(std::string_view source, const std::string& file_name) : records_(source, file_name) {
    case_.draft.origin = file_name;
  }

  GridDraft read_draft() {
    read_case_identification(records_.read_case_identification());
    if (case_.is_version_35) {
      records_.read_section("system-wide", check_system_wide_record);
    }
    read_section("bus", &PsseReader::read_bus);
    read_section("load", &PsseReader::read_load);
    read_section("fixed shunt", &PsseReader::read_fixed_shunt);
    read_section("generator", &PsseReader::read_generator);
    read_section("branch", &PsseReader::read_line);
    const std::size_t branch_end_line = records_.get_line_number();
    const bool has_lines = grid_.branches.size() > couplers_.size();
    if (case_.is_version_35) {
      read_section("system switching device", &PsseReader::read_switching_device);
    }
    records_.read_section("transformer",
                          [&](const PsseRecord& record) { read_psse_transformer(record, records_, case_); });
    read_device_sections();
    if (!has_lines) {
      throw_line_error(case_.draft.origin, branch_end_line,
                       "the branch data have no line in service; expected 2 or more substations that lines connect");
    }
    group_coupled_buses();
    for (Bus& bus : grid_.buses) {
      bus.initial_voltage_pu = case_.has_shifted_angles ? std::abs(bus.initial_voltage_pu) : bus.initial_voltage_pu;
    }
    for (const auto& [description, names] : case_.notes) {
      grid_.assumptions.push_back(fmt::format("{}: {}.", description, fmt::join(names, ", ")));
    }
    return std::move(case_.draft);
  }

 private:
  static constexpr int kLoadBusType = 1;
  static constexpr int kSwingBusType = 3;
  static constexpr int kIsolatedBusType = 4;
  static constexpr int kMaxItemCount = 10'000;

  void read_section(std::string_view name, void (PsseReader::*read_record)(const PsseRecord&)) {
    records_.read_section(name, [&](const PsseRecord& record) { (this->*read_record)(record); });
  }

  void skip_section(std::string_view name) {
    records_.read_section(name, [](const PsseRecord&) {});
  }

  void skip_lines(int count) {
    for (int index = 0; index < count; ++index) {
      records_.read_continuation();
    }
  }

  void read_device_sections() {
    skip_section("area");
    read_section("two-terminal DC", &PsseReader::read_dc_line);
    read_section("VSC DC line", &PsseReader::read_dc_line);
    skip_section("impedance correction");
    read_section("multi-terminal DC", &PsseReader::read_multi_terminal_dc_line);
    read_section("multi-section line", &PsseReader::read_multi_section_line);
    skip_section("zone");
    skip_section("inter-area transfer");
    skip_section("owner");
    read_section("FACTS device", &PsseReader::read_facts_device);
    read_section("switched shunt", &PsseReader::read_switched_shunt);
    // Many exporters omit the last sections.
    if (records_.has_data()) {
      read_section("GNE device", &PsseReader::read_gne_device);
    }
    if (records_.has_data()) {
      read_section("induction machine", &PsseReader::read_induction_machine);
    }
    if (records_.has_data() && case_.is_version_35) {
      read_section("substation", &PsseReader::read_substation);
    }
  }

  void read_case_identification(const PsseRecord& record) {
    if (record.get_integer(1, "IC", 0, 0, 1) == 1) {
      record.throw_error("IC = 1 marks changes to another case; save the whole case as RAW");
    }
    case_.base_mva = record.get_number(2, "SBASE", 100, 1e-3, 1e6);
    const double version = record.get_number(3, "the version REV", std::nullopt);
    if (version != 33 && version != 35) {
      record.throw_error(fmt::format("REV = {}; save the case as RAW version 33 or 35", version));
    }
    case_.is_version_35 = version == 35;
    grid_.frequency_hz = record.get_number(6, "BASFRQ", 0);
    if (grid_.frequency_hz != 0 && grid_.frequency_hz != 50 && grid_.frequency_hz != 60) {
      record.throw_error(fmt::format("BASFRQ = {}; expected 50 or 60", grid_.frequency_hz));
    }
  }

  static void check_system_wide_record(const PsseRecord& record) {
    if (record.get_text(1).find_first_not_of("0123456789") == std::string::npos) {
      record.throw_error("in version 35, a line \"0\" must end the system-wide data before the first bus");
    }
  }

  /// Returns the number of a field that version 35 has moved by `offset`.
  [[nodiscard]] std::size_t get_field(std::size_t version_33_field, std::size_t offset) const {
    return version_33_field + (case_.is_version_35 ? offset : 0);
  }

  void read_bus(const PsseRecord& record) {
    const int number = record.get_bus_number(1, "I");
    const auto [entry, is_new] = case_.buses_by_number.emplace(number, std::nullopt);
    if (!is_new) {
      record.throw_error(fmt::format("I = {} is a duplicate", number));
    }
    // Only the numbers are unique.
    const std::string name = fmt::format("{} {}", record.get_text(2, "bus"), number);
    const int type = record.get_integer(4, "IDE", kLoadBusType, kLoadBusType, kIsolatedBusType);
    if (type == kIsolatedBusType) {
      case_.notes["Isolated buses were left out"].push_back(name);
      return;
    }
    entry->second = grid_.buses.size();
    const double magnitude = record.get_number(8, "VM", 1, 0, 10);
    grid_.buses.push_back({.name = name,
                           .base_kv = record.get_number(3, "BASKV", 0, 0, 1500),
                           .initial_voltage_pu = std::polar(magnitude > 0 ? magnitude : 1.0,
                                                            record.get_number(9, "VA", 0) * std::numbers::pi / 180)});
    case_.draft.bus_locations.emplace_back();
    case_.draft.site_aliases.emplace_back(fmt::format("{}", number), name);
    bus_types_.push_back(type);
  }

  /// A device needs a feeder terminal even while it is switched off. Returns its bus.
  std::optional<BusIndex> add_feeder(const PsseRecord& record, std::size_t field = 1, std::string_view name = "I") {
    const std::optional<BusIndex> bus = case_.find_bus(record, field, name);
    if (bus) {
      grid_.buses[*bus].has_idle_feeder = true;
    }
    return bus;
  }

  static std::complex<double> read_power_pu(const PsseRecord& record, std::size_t field, std::string_view active_name,
                                            std::string_view reactive_name) {
    return {record.get_number(field, active_name, 0) / kBaseMva,
            record.get_number(field + 1, reactive_name, 0) / kBaseMva};
  }

  void read_load(const PsseRecord& record) {
    if (const std::optional<BusIndex> bus = add_feeder(record); bus && record.is_in_service(3)) {
      // YQ is negative for an inductive load.
      grid_.buses[*bus].load_pu += read_power_pu(record, 6, "PL", "QL") + read_power_pu(record, 8, "IP", "IQ") +
                                   std::conj(read_power_pu(record, 10, "YP", "YQ"));
      if (case_.is_version_35 && record.get_number(17, "DGENF", 0) == 1) {
        grid_.buses[*bus].load_pu -= read_power_pu(record, 15, "DGENP", "DGENQ");
      }
    }
  }

  void read_fixed_shunt(const PsseRecord& record) {
    if (const std::optional<BusIndex> bus = add_feeder(record); bus && record.is_in_service(3)) {
      grid_.buses[*bus].shunt_pu += read_power_pu(record, 4, "GL", "BL");
    }
  }

  void read_switched_shunt(const PsseRecord& record) {
    if (const std::optional<BusIndex> bus = add_feeder(record); bus && record.is_in_service(get_field(4, 1))) {
      grid_.buses[*bus].shunt_pu += std::complex(0.0, record.get_number(get_field(10, 2), "BINIT", 0) / kBaseMva);
    }
  }

  void read_generator(const PsseRecord& record) {
    const std::optional<BusIndex> bus = add_feeder(record);
    if (!bus || !record.is_in_service(get_field(15, 1))) {
      return;
    }
    const int regulated_number = record.get_bus_number(8, "IREG", 0);
    const double setpoint = record.get_number(7, "VS", 1, 0, 10);
    const bool holds_setpoint = bus_types_[*bus] != kLoadBusType && setpoint > 0 &&
                                (regulated_number == 0 || regulated_number == record.get_bus_number(1, "I"));
    Source source{.bus = *bus,
                  .rating_mva = record.get_number(get_field(9, 1), "MBASE", case_.base_mva, 0),
                  .active_power_pu = record.get_number(3, "PG", 0) / kBaseMva,
                  .voltage_setpoint_pu = holds_setpoint ? setpoint : std::abs(grid_.buses[*bus].initial_voltage_pu),
                  .is_slack = bus_types_[*bus] == kSwingBusType};
    // The default ZX of 1, and larger values, are placeholders.
    const double reactance = record.get_number(get_field(11, 1), "ZX", 1);
    if (reactance > 0 && reactance < 1 && source.rating_mva > 0) {
      const Impedance machine(record.get_number(get_field(10, 1), "ZR", 0), reactance);
      const Impedance step_up(record.get_number(get_field(12, 1), "RT", 0),
                              record.get_number(get_field(13, 1), "XT", 0, 0));
      source.subtransient_impedance_pu = (machine + step_up) * kBaseMva / source.rating_mva;
    }
    grid_.sources.push_back(source);
  }

  /// Returns nothing if the branch of `record` is out of service.
  Branch* add_branch(const PsseRecord& record, std::string_view noun, std::size_t status_field) {
    const std::string name = fmt::format("{} {}-{} ckt {}", noun, record.get_bus_number(1, "I"),
                                         record.get_bus_number(2, "J"), record.get_text(3, "1"));
    const std::optional<BusIndex> from_bus = case_.find_bus(record, 1, "I");
    const std::optional<BusIndex> to_bus = case_.find_bus(record, 2, "J");
    // A switching device that is stuck closed has the status 2.
    if (record.get_integer(status_field, "STATUS", 1, 0, 2) == 0 || !from_bus || !to_bus) {
      case_.notes[kOmittedBranchNote].push_back(name);
      return nullptr;
    }
    if (from_bus == to_bus) {
      record.throw_error(fmt::format("both ends of {} are at one bus", name));
    }
    return &grid_.branches.emplace_back(
        Branch{.name = name, .buses = {*from_bus, *to_bus}, .sections = {{kBusTieImpedance}}});
  }

  void add_coupler(const PsseRecord& record, std::size_t status_field, bool is_breaker) {
    if (const Branch* coupler = add_branch(record, "switch", status_field)) {
      couplers_.insert(grid_.branches.size() - 1);
      if (!is_breaker) {
        case_.notes["Closed switches that are not breakers were read as bus couplers; join the buses of each instead"]
            .push_back(coupler->name);
      }
    }
  }

  void read_switching_device(const PsseRecord& record) {
    constexpr int kBreakerType = 2;
    add_coupler(record, 17, record.get_integer(20, "STYPE", 1, 1, 3) == kBreakerType);
  }

  void read_line(const PsseRecord& record) {
    const std::size_t status_field = get_field(14, 10);
    // The circuit identifier of a breaker starts with "@", and that of a switch with "*".
    if (const char mark = record.get_text(3, "1")[0]; mark == '@' || mark == '*') {
      add_coupler(record, status_field, mark == '@');
      return;
    }
    Branch* line = add_branch(record, "line", status_field);
    if (line == nullptr) {
      return;
    }
    const double admittance_scale = case_.base_mva / kBaseMva;
    const Impedance impedance(record.get_number(4, "R", 0), record.get_number(5, "X", std::nullopt));
    BranchSection& section = line->sections[0];
    section.impedance_pu = impedance == 0.0 ? kBusTieImpedance : impedance / admittance_scale;
    section.susceptance_pu = record.get_number(6, "B", 0) * admittance_scale;
    line->rating_mva = record.get_number(get_field(7, 1), "the first rating", 0, 0);
    line->kind = classify_branch(grid_, *line);
    for (std::size_t end = 0; end < 2; ++end) {
      const std::size_t field = get_field(10, 10) + 2 * end;
      const double shunt_pu = record.get_number(field + 1, end == 0 ? "BI" : "BJ", 0) * admittance_scale;
      if (shunt_pu < 0) {
        line->ends.resize(2);
        line->ends[end].reactor_pu = -shunt_pu;
      } else {
        section.susceptance_pu += shunt_pu;
      }
      if (record.get_number(field, end == 0 ? "GI" : "GJ", 0) != 0) {
        case_.notes["Line shunt conductances were left out"].push_back(line->name);
      }
    }
  }

  void note_device(std::string_view noun, const std::string& name) {
    case_.notes["These devices are feeders without power at their buses"].push_back(fmt::format("{} {}", noun, name));
  }

  void read_dc_line(const PsseRecord& record) {
    note_device("DC line", record.get_text(1));
    add_feeder(records_.read_continuation(), 1, "the first converter's bus");
    add_feeder(records_.read_continuation(), 1, "the second converter's bus");
  }

  void read_multi_terminal_dc_line(const PsseRecord& record) {
    note_device("DC line", record.get_text(1));
    for (int count = record.get_integer(2, "NCONV", std::nullopt, 0, kMaxItemCount); count > 0; --count) {
      add_feeder(records_.read_continuation(), 1, "IB");
    }
    skip_lines(record.get_integer(3, "NDCBS", std::nullopt, 0, kMaxItemCount) +
               record.get_integer(4, "NDCLN", std::nullopt, 0, kMaxItemCount));
  }

  void read_facts_device(const PsseRecord& record) {
    note_device("FACTS device", record.get_text(1));
    add_feeder(record, 2, "I");
    if (record.get_bus_number(3, "J", 0) != 0) {
      add_feeder(record, 3, "J");
    }
  }

  void read_gne_device(const PsseRecord& record) {
    constexpr int kItemsPerLine = 10;
    note_device("GNE device", record.get_text(1));
    std::size_t field = 4;
    for (int count = record.get_integer(3, "NTERM", 1, 1, kMaxItemCount); count > 0; --count) {
      add_feeder(record, field++, "BUS");
    }
    skip_lines(1);
    for (const char* name : {"NREAL", "NINTG", "NCHAR"}) {
      skip_lines((record.get_integer(field++, name, 0, 0, kMaxItemCount) + kItemsPerLine - 1) / kItemsPerLine);
    }
  }

  void read_induction_machine(const PsseRecord& record) {
    add_feeder(record);
    note_device("induction machine", fmt::format("{} at bus {}", record.get_text(2, "1"), record.get_text(1)));
  }

  void read_multi_section_line(const PsseRecord& record) {
    case_.notes["Multi-section lines were not joined, so each section needs a breaker and a CT at each end"].push_back(
        fmt::format("{}-{} {}", record.get_bus_number(1, "I"), record.get_bus_number(2, "J"),
                    record.get_text(3, "&1")));
  }

  void read_substation(const PsseRecord& record) {
    BusLocation location{substation_names_.issue_name(record.get_text(2, "substation " + record.get_text(1)))};
    const double latitude = record.get_number(3, "LATI", 0, -90, 90);
    const double longitude = record.get_number(4, "LONG", 0, -180, 360);
    if (latitude != 0 || longitude != 0) {
      location.position = projection_.project_point(latitude, longitude);
    }
    records_.read_section("substation node", [&](const PsseRecord& node) {
      if (const std::optional<BusIndex> bus = case_.find_bus(node, 3, "I")) {
        case_.draft.bus_locations[*bus] = location;
      }
    });
    bool has_switches = false;
    records_.read_section("substation switching device", [&](const PsseRecord&) { has_switches = true; });
    skip_section("substation terminal");
    if (has_switches) {
      case_
          .notes["The switches inside these substations were left out, so each branch end needs its own breaker and CT"]
          .push_back(location.substation_name);
    }
  }

  /// Puts each bus without a substation into that of the buses to which couplers and transformers join it.
  void group_coupled_buses() {
    std::vector<BusLocation>& locations = case_.draft.bus_locations;
    boost::disjoint_sets_with_storage<> groups(grid_.buses.size());
    for (BranchIndex index = 0; index < grid_.branches.size(); ++index) {
      const Branch& branch = grid_.branches[index];
      for (const BusIndex bus : branch.buses) {
        if (branch.kind == BranchKind::transformer || couplers_.contains(index)) {
          groups.union_set(branch.buses[0], bus);
        }
      }
    }
    std::map<std::size_t, BusLocation> group_locations;
    for (BusIndex bus = 0; bus < locations.size(); ++bus) {
      if (!locations[bus].substation_name.empty()) {
        group_locations.emplace(groups.find_set(bus), locations[bus]);
      }
    }
    for (const BranchIndex index : couplers_) {
      const BusIndex bus = grid_.branches[index].buses[0];
      if (const auto [entry, is_new] = group_locations.try_emplace(groups.find_set(bus)); is_new) {
        entry->second.substation_name = substation_names_.issue_name(grid_.buses[bus].name);
      }
    }
    for (BusIndex bus = 0; bus < locations.size(); ++bus) {
      if (locations[bus].substation_name.empty()) {
        locations[bus] = group_locations[groups.find_set(bus)];
      }
    }
    substation_names_.add_numbered_names(grid_.numbered_names);
  }

  PsseRecordReader records_;
  PsseCase case_;
  GridModel& grid_ = case_.draft.grid;
  std::vector<int> bus_types_;
  std::set<BranchIndex> couplers_;
  UniqueNames substation_names_;
  MapProjection projection_;
};

}  // namespace

GridDraft parse_psse_case(std::string_view source, const std::string& file_name) {
  return PsseReader(source, file_name).read_draft();
}

}  // namespace wabp
