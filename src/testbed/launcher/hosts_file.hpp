#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "common/core/enum_names.hpp"
#include "platform/runtime/socket_address.hpp"

namespace wabp {

enum class HostRole : std::uint8_t { coordinator, distributor, master, witness, substation, collector };
BOOST_DESCRIBE_ENUM(HostRole, coordinator, distributor, master, witness, substation, collector)

struct Host {
  std::string name;
  /// The host uses consecutive ports from this one.
  SocketAddress address;
  /// Empty if the launcher chooses.
  std::set<HostRole> roles;
};

inline constexpr std::uint16_t kDefaultBasePort = 7400;

/// Reads lines of the form `NAME [ADDRESS[:PORT]] [ROLE...]`; see docs/internals/multiple-machines.md. Throws
/// InputError.
std::vector<Host> read_hosts_file(const std::filesystem::path& file);

}  // namespace wabp
