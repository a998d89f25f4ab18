#include "planning/grid/psse_transformer.hpp"

#include <fmt/format.h>
#include <numeric>
#include <regex>

#include "common/core/measurement.hpp"
#include "common/core/number_text.hpp"
#include "planning/grid/csv_table.hpp"

namespace wabp {
namespace {

constexpr double kAngleToleranceDegrees = 0.5;

/// An ideal transformer at `bus`, and the arm from it to the star point.
struct RawWinding {
  BusIndex bus = 0;
  bool is_in_service = false;
  /// 0 if unknown.
  double base_kv = 0;
  double ratio = 1;
  /// The lead of the bus over the star point.
  double angle_degrees = 0;
  double rating_mva = 0;
  Impedance arm_pu;
  Winding connection = Winding::grounded_wye;
  /// The lag behind the vector group's first winding.
  int clock_number = 0;
  bool has_correction_table = false;
};

using RawWindings = std::vector<RawWinding>;

/// Returns the impedance between the windings of `pair_index` (1-2, 2-3 or 3-1) on kBaseMva.
Impedance read_pair_impedance(const PsseRecord& record, std::size_t pair_index, int impedance_code, double base_mva) {
  const std::string pair = std::array{"1-2", "2-3", "3-1"}.at(pair_index);
  const std::size_t field = 3 * pair_index + 1;
  double resistance = record.get_number(field, "R" + pair, 0);
  double reactance = record.get_number(field + 1, "X" + pair, std::nullopt);
  const double winding_mva =
      impedance_code == 1 ? base_mva : record.get_number(field + 2, "SBASE" + pair, base_mva, 1e-3);
  if (impedance_code == 3) {
    // The fields are the load loss in watts and the impedance's magnitude.
    resistance /= 1e6 * winding_mva;
    if (std::abs(resistance) > reactance) {
      record.throw_error(fmt::format("X{} = {} is the impedance's magnitude (CZ = 3), but the resistance is {:g}", pair,
                                     reactance, resistance));
    }
    reactance = std::sqrt((reactance - resistance) * (reactance + resistance));
  }
  return Impedance(resistance, reactance) * kBaseMva / winding_mva;
}

void read_winding_line(const PsseRecord& record, std::size_t number, int voltage_code, RawWinding& winding) {
  const std::string name = fmt::format("WINDV{}", number);
  const double voltage = record.get_number(1, name, voltage_code == 2 ? winding.base_kv : 1);
  const double nominal_kv = record.get_number(2, fmt::format("NOMV{}", number), 0, 0);
  const double unit_kv = voltage_code == 2 ? 1 : (voltage_code == 3 ? nominal_kv : 0);
  if (unit_kv > 0 && winding.base_kv == 0) {
    record.throw_error(fmt::format("{} = {} with CW = {} needs the BASKV of its bus", name, voltage, voltage_code));
  }
  winding.ratio = unit_kv > 0 ? voltage * unit_kv / winding.base_kv : voltage;
  if (winding.ratio < 0.1 || winding.ratio > 10) {
    record.throw_error(fmt::format("{} = {} with CW = {} is {:g} times the voltage of its bus; expected 0.1 to 10",
                                   name, voltage, voltage_code, winding.ratio));
  }
  winding.angle_degrees = record.get_number(3, fmt::format("ANG{}", number), 0, -360, 360);
  winding.rating_mva = record.get_number(4, fmt::format("the first rating of winding {}", number), 0, 0);
}

/// Reads the lines after `header` of a transformer with `count` windings.
RawWindings read_raw_windings(const PsseRecord& header, std::size_t count, PsseRecordReader& records,
                              const PsseCase& raw_case) {
  const int voltage_code = header.get_integer(5, "CW", 1, 1, 3);
  const int impedance_code = header.get_integer(6, "CZ", 1, 1, 3);
  const int status = header.get_integer(12, "STAT", 1, 0, count == 3 ? 4 : 1);
  const PsseRecord impedances = records.read_continuation();
  const auto read_pair = [&](std::size_t index) {
    return read_pair_impedance(impedances, index % 3, impedance_code, raw_case.base_mva);
  };
  RawWindings windings(count);
  for (std::size_t index = 0; index < count; ++index) {
    RawWinding& winding = windings[index];
    const PsseRecord line = records.read_continuation();
    winding.arm_pu = (count == 2 ? read_pair(0) : read_pair(index) + read_pair(index + 2) - read_pair(index + 1)) / 2.0;
    const std::optional<BusIndex> bus = raw_case.find_bus(header, index + 1, std::array{"I", "J", "K"}.at(index));
    // STAT 4, 2 and 3 take winding 1, 2 and 3 out of service.
    winding.is_in_service = bus && status != 0 && status != std::array{4, 2, 3}.at(index);
    if (bus) {
      winding.bus = *bus;
      winding.base_kv = raw_case.draft.grid.buses[*bus].base_kv;
    }
    if (winding.is_in_service) {
      read_winding_line(line, index + 1, voltage_code, winding);
      const std::string table_number = line.get_text(raw_case.is_version_35 ? 24 : 14);
      winding.has_correction_table = parse_signed_number<double>(table_number).value_or(0) != 0;
    } else {
      winding.base_kv = bus ? winding.base_kv : line.get_number(2, "NOMV", 0, 0);
    }
  }
  return windings;
}

/// Returns the largest phase shift between two windings in service, less that of their clock numbers if
/// `subtracts_clock`.
double get_max_shift_degrees(const RawWindings& windings, bool subtracts_clock) {
  double max_degrees = 0;
  for (const RawWinding& first : windings) {
    for (const RawWinding& second : windings) {
      const double clock_degrees = subtracts_clock ? 30.0 * (second.clock_number - first.clock_number) : 0;
      const double degrees = std::remainder(first.angle_degrees - second.angle_degrees - clock_degrees, 360);
      max_degrees = std::max(max_degrees, first.is_in_service && second.is_in_service ? std::abs(degrees) : 0);
    }
  }
  return max_degrees;
}

/// A zigzag winding passes no zero-sequence current to the other windings, like an ungrounded wye.
Winding parse_raw_connection(const std::string& letters) {
  if (letters == "d") {
    return Winding::delta;
  }
  return letters == "yn" || letters == "a" ? Winding::grounded_wye : Winding::wye;
}

/// Gives winding `order[i]` the connection and clock number of the vector group's part i.
RawWindings assign_vector_group(RawWindings windings, const std::smatch& match, const std::vector<std::size_t>& order) {
  const auto get_clock_number = [&](std::size_t part) {
    return match[2 * part + 2].matched ? std::stoi(match[2 * part + 2]) : 0;
  };
  for (std::size_t part = 0; part < order.size(); ++part) {
    RawWinding& winding = windings[order[part]];
    winding.connection = parse_raw_connection(match[2 * part + 1]);
    // An autotransformer's winding may omit its clock number, which is the first winding's.
    winding.clock_number = match[2 * part + 2].matched ? (12 + get_clock_number(part) - get_clock_number(0)) % 12 : 0;
  }
  return windings;
}

/// Without a vector group, an odd multiple of 30 degrees between two voltage levels shows a delta winding. Returns
/// whether there is one.
bool infer_delta_windings(RawWindings& windings) {
  const RawWinding highest = std::ranges::max(windings, {}, &RawWinding::base_kv);
  bool has_delta = false;
  for (RawWinding& winding : windings) {
    const double lag_degrees = highest.angle_degrees - winding.angle_degrees;
    if (winding.is_in_service && winding.base_kv < highest.base_kv &&
        std::abs(std::remainder(lag_degrees - 30, 60)) < kAngleToleranceDegrees) {
      winding.connection = Winding::delta;
      winding.clock_number = static_cast<int>((std::lround(lag_degrees / 30) + 24) % 12);
      has_delta = true;
    }
  }
  return has_delta;
}

/// Sets the connections and clock numbers of `windings`. Returns whether they are known.
bool read_connections(const PsseRecord& header, const std::string& name, RawWindings& windings, PsseCase& raw_case) {
  static const std::regex kPattern("([yz]n?|d)(1[01]|[0-9])?([yz]n?|d|a)(1[01]|[0-9])?(?:([yz]n?|d)(1[01]|[0-9]))?");
  constexpr std::size_t kMaxLength = 12;
  const std::string text = normalize_label(header.get_text(21));
  if (text.empty()) {
    const bool has_delta = infer_delta_windings(windings);
    if (has_delta) {
      raw_case.notes["Transformers with no VECGRP and a shift of 30 degrees: assumed a delta at the lower voltage"]
          .push_back(name);
    }
    return has_delta;
  }
  std::smatch match;
  if (text.size() > kMaxLength || !std::regex_match(text, match, kPattern) || (!match[4].matched && match[3] != "a") ||
      match[5].matched != (windings.size() == 3)) {
    header.throw_error(fmt::format(R"(VECGRP = "{:.40}" is not a vector group of {} windings, such as {})",
                                   header.get_text(21), windings.size(), windings.size() == 3 ? "YNa0d11" : "YNd11"));
  }
  if (text.find('z') != std::string::npos) {
    raw_case.notes["Zigzag windings were read as ungrounded wyes, which changes only simulated ground faults"]
        .push_back(name);
  }
  std::vector<std::size_t> record_order(windings.size());
  std::iota(record_order.begin(), record_order.end(), 0);
  std::vector<std::size_t> voltage_order = record_order;
  std::ranges::stable_sort(voltage_order, std::greater(), [&](std::size_t index) { return windings[index].base_kv; });
  // IEC 60076-1 lists the windings by descending voltage, but a file may list them in its record's order.
  const RawWindings by_record = assign_vector_group(windings, match, record_order);
  windings = assign_vector_group(windings, match, voltage_order);
  if (get_max_shift_degrees(windings, true) > kAngleToleranceDegrees &&
      get_max_shift_degrees(by_record, true) <= kAngleToleranceDegrees) {
    windings = by_record;
  } else if (!std::ranges::equal(windings, by_record, {}, &RawWinding::connection, &RawWinding::connection)) {
    raw_case
        .notes
            ["Transformers whose windings are not in descending order of voltage: VECGRP was read in that order; "
             "check it, because a wrong one can trip the transformer"]
        .push_back(name);
  }
  return true;
}

/// Removes the vector group's shift from the angles, if they include it.
void remove_clock_shifts(const PsseRecord& header, RawWindings& windings, PsseCase& raw_case) {
  constexpr double kMaxResidualDegrees = 15;
  // Between two windings of one clock number, any angle is a phase shifter's. Then only the third can tell.
  const bool has_redundant_first = std::ranges::count(windings, true, &RawWinding::is_in_service) == 3 &&
                                   windings[0].clock_number == windings[1].clock_number;
  const RawWindings compared(windings.begin() + (has_redundant_first ? 1 : 0), windings.end());
  const double residual_degrees = get_max_shift_degrees(compared, true);
  const double shift_degrees = get_max_shift_degrees(compared, false);
  if (residual_degrees != shift_degrees && std::min(residual_degrees, shift_degrees) > kMaxResidualDegrees) {
    header.throw_error(fmt::format(R"(VECGRP = "{}" contradicts the windings' ANG, which shift by {:g} degrees)",
                                   header.get_text(21), shift_degrees));
  }
  if (residual_degrees < shift_degrees) {
    raw_case.has_shifted_angles = true;
    for (RawWinding& winding : windings) {
      winding.angle_degrees += 30.0 * winding.clock_number;
    }
  }
}

/// The model has no ideal transformer of its own at the third winding.
void check_third_winding(const PsseRecord& header, const std::string& name, const RawWindings& windings,
                         PsseCase& raw_case) {
  constexpr double kMaxRatioError = 0.1;
  constexpr double kNegligibleRatioError = 0.001;
  const double ratio = windings[2].ratio / windings[1].ratio;
  const double shift_degrees = std::remainder(windings[2].angle_degrees - windings[1].angle_degrees, 360);
  if (std::abs(ratio - 1) > kMaxRatioError || std::abs(shift_degrees) > kAngleToleranceDegrees) {
    header.throw_error(fmt::format(
        "{} has an off-nominal ratio of {:.4g} and a shift of {:g} degrees between windings 2 and 3; expected 0.9 to "
        "1.1 and 0. Make the regulating winding the first",
        name, ratio, shift_degrees));
  }
  if (std::abs(ratio - 1) > kNegligibleRatioError) {
    raw_case.notes["The off-nominal ratio between windings 2 and 3 was left out"].push_back(
        fmt::format("{} ({:.4g})", name, ratio));
  }
}

Branch make_raw_transformer(const std::string& name, const RawWindings& windings) {
  const auto get_lag = [&](std::size_t index) {
    return (12 + windings[index].clock_number - windings[0].clock_number) % 12;
  };
  Branch branch{.name = name,
                .kind = BranchKind::transformer,
                .rating_mva = windings[0].rating_mva,
                .ratio = windings[0].ratio / windings[1].ratio,
                .phase_shift_degrees = std::remainder(windings[0].angle_degrees - windings[1].angle_degrees, 360),
                .from_winding = windings[0].connection,
                .to_winding = windings[1].connection,
                .clock_number = get_lag(1)};
  // The model's impedances are at the voltage of the second bus.
  const auto add_section = [&](Impedance impedance_pu) {
    impedance_pu *= windings[1].ratio * windings[1].ratio;
    branch.sections.push_back({std::abs(impedance_pu) < kBusTieImpedance.imag() ? kBusTieImpedance : impedance_pu});
  };
  for (const RawWinding& winding : windings) {
    branch.buses.push_back(winding.bus);
    if (windings.size() == 3) {
      add_section(winding.arm_pu);
    }
  }
  if (windings.size() == 3) {
    branch.third_winding = {windings[2].connection, get_lag(2), windings[2].rating_mva};
  } else {
    add_section(windings[0].arm_pu + windings[1].arm_pu);
  }
  return branch;
}

}  // namespace

std::optional<BusIndex> PsseCase::find_bus(const PsseRecord& record, std::size_t field, std::string_view name) const {
  const int number = record.get_bus_number(field, name);
  const auto entry = buses_by_number.find(number);
  if (entry == buses_by_number.end()) {
    record.throw_error(fmt::format("{} = {} is not in the bus data", name, number));
  }
  return entry->second;
}

void read_psse_transformer(const PsseRecord& header, PsseRecordReader& records, PsseCase& raw_case) {
  std::vector numbers{header.get_bus_number(1, "I"), header.get_bus_number(2, "J")};
  if (const int third_number = header.get_bus_number(3, "K", 0); third_number != 0) {
    numbers.push_back(third_number);
  }
  const std::string name = fmt::format("transformer {} ckt {}", fmt::join(numbers, "-"), header.get_text(4, "1"));
  if (std::set(numbers.begin(), numbers.end()).size() < numbers.size()) {
    header.throw_error(fmt::format("two windings of {} are at one bus", name));
  }
  RawWindings windings = read_raw_windings(header, numbers.size(), records, raw_case);
  if (std::ranges::count(windings, true, &RawWinding::is_in_service) < 2) {
    raw_case.notes[kOmittedBranchNote].push_back(name);
    return;
  }
  if (std::ranges::any_of(windings, &RawWinding::has_correction_table)) {
    raw_case.notes["Impedance correction tables were left out, so these have their nominal impedance"].push_back(name);
  }
  raw_case.draft.vector_group_count += read_connections(header, name, windings, raw_case) ? 1 : 0;
  remove_clock_shifts(header, windings, raw_case);
  const bool has_open_winding =
      std::erase_if(windings, [](const RawWinding& winding) { return !winding.is_in_service; }) > 0;
  if (has_open_winding) {
    raw_case.notes["A winding out of service was left out; a load on it can trip the transformer"].push_back(name);
  } else if (windings.size() == 3) {
    check_third_winding(header, name, windings, raw_case);
  }
  raw_case.draft.grid.branches.push_back(make_raw_transformer(name, windings));
  // Zero-sequence current may still circulate in the open winding.
  raw_case.draft.grid.branches.back().has_stabilizing_winding = has_open_winding;
}

}  // namespace wabp
