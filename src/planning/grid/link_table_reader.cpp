#include "planning/grid/link_table_reader.hpp"

#include <boost/algorithm/string.hpp>

#include "planning/grid/link_design.hpp"
#include "planning/grid/name_index.hpp"

namespace wabp {
namespace {

constexpr ColumnNames kMediumColumn = "medium|media|type|link type|technology";
constexpr ColumnNames kRiskGroupColumn =
    "risk_group|risk groups|shared risk group|shared risk groups|shared risk link group|shared risk|srlg|srg";

struct UnitColumn {
  ColumnNames names;
  double factor;
};

constexpr std::array kDelayColumns{UnitColumn{"delay_ms|latency ms|one way delay ms|delay|latency", 1},
                                   UnitColumn{"delay_us|latency us", 1e-3}};
constexpr std::array kBandwidthColumns{
    UnitColumn{
        "bandwidth_mbit_s|bandwidth mbps|bandwidth mbit|bandwidth mb s|capacity mbit s|capacity mbps|mbit s|mbps|"
        "bandwidth|capacity",
        1},
    UnitColumn{"bandwidth_gbit_s|bandwidth gbps", 1e3}, UnitColumn{"bandwidth_kbit_s|bandwidth kbps", 1e-3}};

std::optional<double> read_quantity(const CsvRow& row, std::span<const UnitColumn> columns, double min_value) {
  for (const UnitColumn& column : columns) {
    if (const std::optional<double> value = row.get_number(column.names, min_value)) {
      return *value * column.factor;
    }
  }
  return std::nullopt;
}

LinkMedium read_medium(const CsvRow& row) {
  const std::string text = row.get_text(kMediumColumn);
  if (text.empty() ||
      matches_label(text, "fiber|fibre|optical|fiber optic|fibre optic|optical fiber|optical fibre|opgw|adss")) {
    return LinkMedium::fiber;
  }
  if (matches_label(text, "microwave|radio|mw|microwave radio|wireless")) {
    return LinkMedium::microwave;
  }
  if (!matches_label(text, "leased|leased line|mpls|copper|plc|power line carrier|satellite|other")) {
    row.throw_error(kMediumColumn, "is not fiber, microwave or leased");
  }
  return LinkMedium::leased;
}

std::vector<std::string> read_risk_groups(const CsvRow& row) {
  std::vector<std::string> groups;
  boost::split(groups, row.get_text(kRiskGroupColumn), boost::is_any_of(";,|"));
  return fold_names(std::move(groups));
}

/// A link's end may be a site's identifier, its name, or the name of one of its buses.
NameIndex index_sites(const GridInput& input, const std::vector<std::pair<std::string, std::string>>& aliases) {
  std::map<std::string, SiteIndex> sites;
  for (SiteIndex site = 0; site < input.communication.site_count; ++site) {
    sites.emplace(get_site(input.grid, input.communication, site).name, site);
  }
  for (const Bus& bus : input.grid.buses) {
    sites.emplace(bus.name, bus.substation);
  }
  NameIndex index;
  for (const auto& [alias, name] : aliases) {
    if (sites.contains(name)) {
      index.add_name(alias, sites.at(name));
    }
  }
  for (const auto& [name, site] : sites) {
    index.add_name(name, site);
  }
  return index;
}

void read_links(GridInput& input, const NameIndex& site_names, const TableSet& tables, ColumnNames file_names) {
  std::size_t derived_delay_count = 0;
  std::size_t derived_bandwidth_count = 0;
  tables.read_rows(file_names, kFromColumn, input.grid, [&](const CsvRow& row) {
    const std::array sites{site_names.resolve_cell(row, kFromColumn, "a substation or repeater in service"),
                           site_names.resolve_cell(row, kToColumn, "a substation or repeater in service")};
    if (sites[0] == sites[1]) {
      row.throw_error(kToColumn, "is the same substation as the other end of the link");
    }
    CommunicationLink link = make_typical_link(input.grid, input.communication, sites, read_medium(row),
                                               row.get_number("length_km|km|distance km", 0));
    const std::optional<double> delay_ms = read_quantity(row, kDelayColumns, 0);
    const std::optional<double> bandwidth_mbit_s = read_quantity(row, kBandwidthColumns, 1e-3);
    derived_delay_count += delay_ms ? 0 : 1;
    derived_bandwidth_count += bandwidth_mbit_s ? 0 : 1;
    const std::string name = row.get_text("name|link name|link|id|link id");
    input.communication.links.push_back({name.empty() ? link.name : name, sites, link.medium,
                                         delay_ms.value_or(link.delay_ms),
                                         bandwidth_mbit_s.value_or(link.bandwidth_mbit_s), read_risk_groups(row)});
  });
  const std::size_t link_count = input.communication.links.size();
  add_assumption(input.grid, derived_delay_count, link_count, "links have no delay: derived from medium and length");
  add_assumption(input.grid, derived_bandwidth_count, link_count,
                 "links have no bandwidth: assumed as 1,000 Mbit/s for fiber, 300 for microwave and 100 if leased");
}

}  // namespace

GridInput complete_with_links(GridDraft draft, const TableSet& tables, ColumnNames file_names) {
  const auto aliases = draft.site_aliases;
  GridInput input{.communication = {.repeaters = draft.repeaters}};
  input.grid = complete_grid(std::move(draft));
  if (tables.find_file(file_names)) {
    input.communication.site_count = input.grid.substations.size() + input.communication.repeaters.size();
    read_links(input, index_sites(input, aliases), tables, file_names);
  } else {
    input.communication = derive_links(input.grid);
    input.has_derived_links = true;
  }
  return input;
}

}  // namespace wabp
