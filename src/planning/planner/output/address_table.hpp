#pragma once

#include <filesystem>

#include "common/core/network_index.hpp"
#include "planning/planner/plan.hpp"

namespace wabp {

/// One node's row of the table of `wabp plan --addresses`. A node without a row has no values.
struct AddressRow {
  /// Indexed by NetworkIndex. An empty `address_b` is "", and is absent if the table lacks that column.
  std::array<std::optional<std::string>, kMaxNetworkCount> addresses;
  std::optional<std::string> admin_address;
};

/// Returns a row for each of Plan::nodes. Throws InputError.
std::vector<AddressRow> read_address_table(const Plan& plan, const std::filesystem::path& path);

}  // namespace wabp
