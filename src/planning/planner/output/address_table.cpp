#include "planning/planner/output/address_table.hpp"

#include <fmt/format.h>

#include "common/core/address_text.hpp"
#include "common/core/errors.hpp"
#include "planning/grid/input_file.hpp"
#include "planning/grid/name_index.hpp"
#include "platform/config/config_validation.hpp"

namespace wabp {
namespace {

constexpr ColumnNames kNodeColumn = "node|name|substation";
constexpr ColumnNames kAddressColumn = "address|address_a";

/// Another column may hold addresses that the user expects the nodes to use.
void reject_unknown_columns(const CsvTable& table) {
  std::vector<std::string> headers = table.get_unused_headers();
  std::erase_if(headers, [](const std::string& header) {
    return matches_label(header, "name|substation|comment|comments|note|notes|remark|remarks|description");
  });
  if (!headers.empty() && !table.get_rows().empty()) {
    throw InputError(
        fmt::format("{}: these columns are unknown and would have no effect: {}; expected node, address, address_b, "
                    "admin_address and comment",
                    table.get_file_name(), fmt::join(headers, ", ")));
  }
}

std::string check_address_cell(const CsvRow& row, ColumnNames column, std::string address) {
  if (!address.empty() && (!is_valid_address(address) || parse_address_port(address).value_or(0) == 0)) {
    row.throw_error(
        column,
        "is not host:port with a host name or an IPv4 address without leading zeros, and a port from 1 to 65535");
  }
  return address;
}

AddressRow read_address_row(const CsvRow& row) {
  AddressRow result{.addresses = {check_address_cell(row, kAddressColumn, row.get_required_text(kAddressColumn))}};
  if (row.table->find_column("address_b")) {
    result.addresses[1] = check_address_cell(row, "address_b", row.get_text("address_b"));
    if (result.addresses[1] == result.addresses[0]) {
      row.throw_error("address_b", "equals the node's first address");
    }
  }
  if (std::string address = check_address_cell(row, "admin_address", row.get_text("admin_address")); !address.empty()) {
    result.admin_address = std::move(address);
  }
  return result;
}

}  // namespace

std::vector<AddressRow> read_address_table(const Plan& plan, const std::filesystem::path& path) {
  NameIndex names;
  for (const PlanNode& node : plan.nodes) {
    names.add_name(node.name, to_underlying(node.id));
  }
  for (SubstationIndex substation = 0; substation < plan.grid.substations.size(); ++substation) {
    names.add_name(plan.grid.substations[substation].name, substation);
  }
  std::vector<AddressRow> rows(plan.nodes.size());
  const CsvTable table(read_input_file(path), path.string(), kNodeColumn);
  for (const CsvRow& row : table.get_rows()) {
    AddressRow& result = rows[names.resolve_cell(row, kNodeColumn, "a node of the plan")];
    if (result.addresses[0]) {
      row.throw_error(kNodeColumn, "is a duplicate");
    }
    result = read_address_row(row);
  }
  reject_unknown_columns(table);
  return rows;
}

}  // namespace wabp
