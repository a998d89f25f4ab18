#include "planning/grid/winding_reader.hpp"

#include <fmt/core.h>
#include <regex>

#include "common/core/measurement.hpp"

namespace wabp {
namespace {

constexpr ColumnNames kVectorGroupColumn = "vector_group";
constexpr ColumnNames kThirdRatingColumn = "third_rating_mva|tertiary rating mva|tertiary mva|third mva";
constexpr ColumnNames kFromThirdImpedanceColumn = "from_third_impedance_percent";
constexpr ColumnNames kToThirdImpedanceColumn = "to_third_impedance_percent";
constexpr double kDefaultThirdRatingShare = 1.0 / 3;
/// Of the third winding's arm of the star, on its own rating.
constexpr double kDefaultThirdArmReactance = 0.1;

Winding parse_winding(const std::string& letters) {
  if (letters == "d") {
    return Winding::delta;
  }
  // A zigzag winding passes no zero-sequence current to the other windings, like an ungrounded wye.
  return letters == "y" || letters.starts_with('z') ? Winding::wye : Winding::grounded_wye;
}

}  // namespace

void WindingReader::read_windings(const CsvRow& row, Branch& transformer) {
  read_vector_group(row, transformer);
  if (transformer.third_winding) {
    read_star_equivalent(row, transformer);
  } else {
    transformer.has_stabilizing_winding |= row.get_number(kTertiaryVoltageColumn, 0).value_or(0) > 0;
  }
}

void WindingReader::read_vector_group(const CsvRow& row, Branch& transformer) {
  // The first and second winding, the second's clock number, a third winding and its clock number, an unloaded delta.
  static const std::regex kPattern("([yz]n?|d)0?(?:([yz]n?|d|a)(1[01]|[0-9])|(a))(?:([yz]n?|d)(1[01]|[0-9]))?(d?)");
  constexpr std::size_t kMaxLength = 12;
  const bool has_third_bus = transformer.buses.size() == 3;
  const std::string cell = row.get_text(kVectorGroupColumn);
  const std::string text = normalize_label(cell);
  if (text.empty() && !has_third_bus) {
    return;
  }
  std::smatch match;
  if (text.size() > kMaxLength || !std::regex_match(text, match, kPattern) || (has_third_bus && !match[5].matched)) {
    row.throw_error(kVectorGroupColumn, has_third_bus ? "is not a three-winding vector group such as YNa0d11 or YNyn0d1"
                                                      : "is not a vector group such as YNyn0, YNd11, Dyn5 or YNa0+d");
  }
  const bool has_unloaded_delta = match[5] == "d" && cell.find('+') != std::string::npos;
  if (match[5].matched && !has_third_bus && !has_unloaded_delta) {
    row.throw_error(kVectorGroupColumn,
                    "has three windings, but the row has no bus in the column third. Name the bus of a loaded "
                    "tertiary there. For an unloaded delta, write the vector group as YNa0+d or YNyn0+d");
  }
  transformer.from_winding = parse_winding(match[1]);
  transformer.to_winding = parse_winding(match[2]);
  transformer.clock_number = match[3].matched ? std::stoi(match[3]) : 0;
  if (transformer.clock_number != 0 && std::abs(std::remainder(transformer.phase_shift_degrees, 360)) ==
                                           std::abs(std::remainder(30.0 * transformer.clock_number, 360))) {
    row.throw_error(kPhaseShiftColumn, "repeats the shift of the vector group, to which it would be added; omit it");
  }
  transformer.has_stabilizing_winding = match.length(7) > 0 || (has_unloaded_delta && !has_third_bus);
  const auto get_base_kv = [&](std::size_t end) { return draft_.grid.buses[transformer.buses[end]].base_kv; };
  // A vector group lists the windings by descending voltage, each with its lag behind the first.
  int from_lag = 0;
  if (get_base_kv(0) < get_base_kv(1)) {
    std::swap(transformer.from_winding, transformer.to_winding);
    from_lag = std::exchange(transformer.clock_number, (12 - transformer.clock_number) % 12);
  }
  if (has_third_bus) {
    if (get_base_kv(2) == 0 || get_base_kv(2) > std::min(get_base_kv(0), get_base_kv(1))) {
      row.throw_error(kThirdWindingColumn,
                      fmt::format("is at {:g} kV, and the other ends at {:g} and {:g} kV; expected a kv for each, and "
                                  "the lowest in third, which is the last winding of the vector group",
                                  get_base_kv(2), get_base_kv(0), get_base_kv(1)));
    }
    transformer.third_winding = {parse_winding(match[5]), (12 + std::stoi(match[6]) - from_lag) % 12};
  }
  ++draft_.vector_group_count;
}

void WindingReader::read_star_equivalent(const CsvRow& row, Branch& transformer) {
  const BranchSection main = transformer.sections[0];
  const Impedance main_pu =
      main.impedance_pu != 0.0 ? main.impedance_pu : get_typical_transformer_impedance(transformer.rating_mva);
  const std::optional<double> rating_mva = row.get_number(kThirdRatingColumn, 0.001);
  const std::optional<double> from_percent = row.get_number(kFromThirdImpedanceColumn, 0.001, 1000);
  const std::optional<double> to_percent = row.get_number(kToThirdImpedanceColumn, 0.001, 1000);
  if (from_percent.has_value() != to_percent.has_value() || (from_percent && !rating_mva)) {
    row.throw_error(from_percent ? kFromThirdImpedanceColumn : kToThirdImpedanceColumn,
                    "needs third_rating_mva, from_third_impedance_percent and to_third_impedance_percent together");
  }
  const double third_mva = rating_mva.value_or(
      kDefaultThirdRatingShare * (transformer.rating_mva > 0 ? transformer.rating_mva : kTypicalTransformerRatingMva));
  transformer.third_winding->rating_mva = third_mva;
  const double default_pu = main_pu.imag() / 2 + kDefaultThirdArmReactance * kBaseMva / third_mva;
  const double from_pu = from_percent ? *from_percent / 100 * kBaseMva / third_mva : default_pu;
  const double to_pu = to_percent ? *to_percent / 100 * kBaseMva / third_mva : default_pu;
  const std::array arms_pu{(main_pu.imag() + from_pu - to_pu) / 2, (main_pu.imag() + to_pu - from_pu) / 2,
                           (from_pu + to_pu - main_pu.imag()) / 2};
  // The inductance matrix of real windings is positive definite.
  if (main_pu.imag() <= 0 || arms_pu[0] * arms_pu[1] + arms_pu[2] * main_pu.imag() <= 0) {
    row.throw_error(kFromThirdImpedanceColumn,
                    "fits no transformer with the row's other two impedances; the third winding's are in percent of "
                    "third_rating_mva, and impedance_percent of rating_mva");
  }
  transformer.sections.clear();
  for (const double reactance_pu : arms_pu) {
    const Impedance arm_pu = std::abs(reactance_pu) < kBusTieImpedance.imag()
                                 ? kBusTieImpedance
                                 : Impedance(main_pu.real() / 2, reactance_pu);
    transformer.sections.push_back({arm_pu, arm_pu * main.zero_sequence_impedance_pu / main_pu});
  }
  if (main.impedance_pu == 0.0) {
    default_main_impedances_.push_back(transformer.name);
  }
  if (!rating_mva) {
    default_ratings_.push_back(fmt::format("{}: {:.4g} MVA", transformer.name, third_mva));
  }
  if (!from_percent) {
    default_impedances_.push_back(
        fmt::format("{}: {:.3g}%", transformer.name, 100 * default_pu * third_mva / kBaseMva));
  }
}

void WindingReader::add_assumptions() {
  GridModel& grid = draft_.grid;
  add_assumption(grid, std::ranges::count(grid.branches, true, &Branch::has_stabilizing_winding), grid.branches.size(),
                 "branches are transformers with a tertiary: assumed to be an unloaded delta; a load or reactor on "
                 "it can trip the transformer");
  add_named_assumption(
      grid, default_main_impedances_, grid.branches.size(),
      "branches are three-winding transformers with no impedance_percent or rating_mva: assumed as 12%");
  add_named_assumption(grid, default_ratings_, grid.branches.size(),
                       "branches are three-winding transformers with no third_rating_mva: assumed as a third of the "
                       "rating");
  add_named_assumption(grid, default_impedances_, grid.branches.size(),
                       "branches are three-winding transformers with no impedances to the third winding: assumed from "
                       "either other winding, on the third's rating, as half the main impedance plus 10%");
}

}  // namespace wabp
