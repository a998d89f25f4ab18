#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace wabp {

/// The interface names of a veth pair.
struct VirtualLink {
  std::string station_interface;
  std::string yard_interface;
};

/// Moves the calling process, which must have one thread, to a new network namespace. Returns false if the kernel
/// refuses.
bool enter_network_namespace();

/// Creates `links` with iproute2, and brings them and the loopback interface up. Writes the commands and their output
/// to `directory`. Throws std::runtime_error.
void create_virtual_links(const std::vector<VirtualLink>& links, const std::filesystem::path& directory);

}  // namespace wabp
