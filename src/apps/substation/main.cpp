#include "adapters/equipment.hpp"
#include "admin/admin_service.hpp"
#include "config/config_file.hpp"
#include "runtime/clock.hpp"
#include "runtime/daemon.hpp"
#include "runtime/udp_transport.hpp"
#include "storage/threaded_log_service.hpp"
#include "substation/substation.hpp"

namespace wabp {
namespace {

constexpr UdpSocketOptions kSocketOptions{.batch_size = 16, .buffer_size = 1 << 20};

void serve_substation(const std::filesystem::path& config_file) {
  const SubstationDaemonConfig config = read_substation_config(config_file);
  const KeyRing keys = read_peer_keys(config.runtime);
  const std::unique_ptr<LogService> log = open_log_service(config.substation, config.runtime.data_directory);
  const Equipment equipment = open_equipment(config);
  UdpTransport transport(config.runtime, kSocketOptions);
  Substation substation(config.substation, keys, transport, *log, *equipment.measurement_source,
                        *equipment.breaker_driver, SystemClock().read_clock());
  auto pollables = equipment.pollables;
  if (config.admin) {
    pollables.push_back(start_admin_service(config, [&](SubstationStatus& status) { substation.fill_status(status); }));
  }
  run_node(substation, transport.get_socket(), pollables, config.runtime, /*prefers_busy_polling=*/false);
}

}  // namespace
}  // namespace wabp

int main(int argc, char** argv) {
  return wabp::run_daemon(
      {"wabp-substation", "Measures one substation and trips its breakers", WABP_VERSION, wabp::serve_substation}, argc,
      argv);
}
