#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "platform/runtime/file_descriptor.hpp"

namespace wabp {

/// The interface names of a veth pair.
struct VirtualLink {
  std::string station_interface;
  std::string yard_interface;
};

/// Moves the calling process, which must have one thread, to a new network namespace. Returns false if the kernel
/// refuses.
bool enter_network_namespace();

/// Keeps the network namespace alive in which it was constructed. The namespace's interfaces end with it, and so do
/// their veth peers.
class NetworkNamespace {
 public:
  NetworkNamespace();

  /// Also valid in the programs that this process starts.
  std::filesystem::path get_path() const;
  /// Moves the calling thread there. Throws std::system_error.
  void enter_namespace() const;

 private:
  FileDescriptor descriptor_;
};

/// Creates `links` with iproute2, and brings them and the loopback interface up. Writes the commands and their output
/// to `directory`. Moves the station interfaces to `station_namespace`, unless it is null. Throws std::runtime_error.
void create_virtual_links(const std::vector<VirtualLink>& links, const std::filesystem::path& directory,
                          const NetworkNamespace* station_namespace = nullptr);

}  // namespace wabp
