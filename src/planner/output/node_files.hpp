#pragma once

#include <filesystem>

#include "planner/assessment/assessment.hpp"

namespace wabp {

/// Returns each node's "host:port": 127.0.0.1 with consecutive ports. Throws InputError past port 65535.
std::vector<std::string> make_loopback_addresses(const Plan& plan, std::size_t first_port);

/// Returns each node's "host:port" from a table with the columns `node` and `address`. Throws InputError.
std::vector<std::string> read_address_table(const Plan& plan, const std::filesystem::path& path);

/// Writes each node's configuration and keys. Keys and site settings that are already in `directory` are kept.
/// Deletes the configuration and keys, but not the data, of nodes that are no longer in the plan.
void write_node_files(const Plan& plan, const std::vector<std::string>& addresses,
                      const std::filesystem::path& directory);

/// Adds a violation for each node whose files in `directory` are unreadable or differ from `plan`, or one warning if
/// the plan was edited after they were written.
void verify_node_files(const Plan& plan, const std::filesystem::path& directory, PlanAssessment& assessment);

}  // namespace wabp
