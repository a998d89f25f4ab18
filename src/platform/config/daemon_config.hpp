#pragma once

#include <boost/describe/class.hpp>
#include <filesystem>
#include <string>
#include <vector>

#include "common/core/config.hpp"
#include "common/core/network_index.hpp"
#include "platform/config/equipment_config.hpp"

namespace wabp {

struct PeerAddress {
  NodeId id{};
  std::string name;
  /// "host:port".
  std::string address;
  /// On the second network.
  std::optional<std::string> address_b;
};
BOOST_DESCRIBE_STRUCT(PeerAddress, (), (id, name, address, address_b))

/// `automatic` busy-polls in a master that has at least four cores and no real-time priority, and sleeps otherwise.
enum class PollingMode : std::uint8_t { automatic, busy, sleep };
BOOST_DESCRIBE_ENUM(PollingMode, automatic, busy, sleep)

struct RuntimeConfig {
  /// "host:port".
  std::string listen_address;
  std::vector<PeerAddress> peers;
  /// In a file, both paths are relative to that file's directory.
  std::filesystem::path data_directory;
  std::filesystem::path key_file;
  PollingMode polling = PollingMode::automatic;
  /// SCHED_FIFO priority of the decision thread; 0 keeps the default scheduler.
  int realtime_priority = 0;
  /// Core to which the decision thread is pinned.
  std::optional<int> cpu_index;
  /// Limit on a master's log replication, if its links cannot spare kDefaultReplicationMbitS.
  std::optional<double> replication_mbit_s;
  /// Ignored. Configurations of releases up to 0.6.0 may have it.
  std::optional<bool> receive_ring;
  /// Names the plan that assigned the ids, through all its revisions. Plans of releases up to 0.4.0 have none.
  std::optional<std::string> plan_id;
  /// On the second network.
  std::optional<std::string> listen_address_b;
  /// Less free space raises Alarm::disk_low. By default 1 GiB, or a tenth of a smaller file system than 10 GiB.
  std::optional<double> min_free_disk_mib;
};
BOOST_DESCRIBE_STRUCT(RuntimeConfig, (),
                      (listen_address, listen_address_b, peers, data_directory, key_file, polling, realtime_priority,
                       cpu_index, replication_mbit_s, receive_ring, plan_id, min_free_disk_mib))

inline NetworkIndex count_networks(const RuntimeConfig& runtime) { return runtime.listen_address_b ? 2 : 1; }

/// These two return "" for a node that is not on `network`.
inline std::string get_listen_address(const RuntimeConfig& runtime, NetworkIndex network) {
  return network == 0 ? runtime.listen_address : runtime.listen_address_b.value_or("");
}
inline std::string get_address(const PeerAddress& peer, NetworkIndex network) {
  return network == 0 ? peer.address : peer.address_b.value_or("");
}

/// A node's HTTP API; see docs/monitoring.md.
struct AdminConfig {
  /// "host:port". With port 0 the system selects a free port.
  std::string listen_address = "127.0.0.1:0";
  /// Holds the token that clients must present. Required unless `listen_address` is a loopback address.
  std::optional<std::filesystem::path> token_file;
};
BOOST_DESCRIBE_STRUCT(AdminConfig, (), (listen_address, token_file))

/// A master's IEC 60870-5-104 server; see docs/control-room.md.
struct OutstationConfig {
  /// "address:port", with an IPv4 address.
  std::string listen_address;
  /// IPv4 addresses.
  std::vector<std::string> allowed_clients;
  /// By default the area's id plus 1.
  std::optional<std::uint16_t> common_address;
};
BOOST_DESCRIBE_STRUCT(OutstationConfig, (), (listen_address, allowed_clients, common_address))

struct MasterDaemonConfig {
  MasterConfig master;
  RuntimeConfig runtime;
  AdminConfig admin;
  /// Connects a control room. It is off because the protocol has no authentication; set it on a network that only the
  /// control room reaches. See journal/iec104-outstation.md.
  std::optional<OutstationConfig> outstation;
};
BOOST_DESCRIBE_STRUCT(MasterDaemonConfig, (), (master, runtime, admin, outstation))

struct SubstationDaemonConfig {
  SubstationConfig substation;
  RuntimeConfig runtime;
  EquipmentConfig equipment;
  std::optional<AdminConfig> admin;
};
BOOST_DESCRIBE_STRUCT(SubstationDaemonConfig, (), (substation, runtime, equipment, admin))

}  // namespace wabp
