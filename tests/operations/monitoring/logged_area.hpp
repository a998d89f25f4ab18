#pragma once

#include <gmock/gmock.h>

#include "operations/monitor/master_client.hpp"
#include "platform/storage/log_directory.hpp"
#include "protocol/replication/log_fixtures.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {

/// A name that is markup in a page and a formula in a spreadsheet.
inline constexpr const char* kZoneName = "=<b>Alder</b>, \"north\"";

/// The configurations and data directories of one area's masters.
class LoggedArea : public testing::Test {
 protected:
  MasterDaemonConfig make_config(NodeId master) const {
    MasterDaemonConfig config{.master = make_log_master(master)};
    config.runtime.peers = {{kSubstation, "alder"}, {kPrimary, "primary"}, {kStandby, "standby"}};
    config.master.name = config.runtime.peers[to_underlying(master)].name;
    config.runtime.data_directory = directory.get_path() / config.master.name;
    ZoneConfig& zone = config.master.zones.front();
    zone.name = kZoneName;
    zone.terminals = zone.breakers;
    return config;
  }

  MasterClients make_clients() const {
    MasterClients clients;
    clients.emplace_back(primary);
    clients.emplace_back(standby);
    return clients;
  }

  /// Returns the explanation of each merged fault, and sets `is_complete`.
  OrderedJson list_faults(const PageQuery& query = {}) {
    const MasterClients clients = make_clients();
    MergedHistory history(get_history_sources(clients), query);
    is_complete = history.is_complete();
    OrderedJson explanations = OrderedJson::array();
    while (const auto fault = history.read_fault()) {
      explanations.push_back(explain_fault(*fault));
    }
    return explanations;
  }

  TemporaryDirectory directory;
  MasterDaemonConfig primary = make_config(kPrimary);
  MasterDaemonConfig standby = make_config(kStandby);
  bool is_complete = false;
};

}  // namespace wabp
