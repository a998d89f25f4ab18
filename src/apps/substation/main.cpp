#include "adapters/equipment.hpp"
#include "admin/admin_service.hpp"
#include "config/config_file.hpp"
#include "core/errors.hpp"
#include "replacement/recording_source.hpp"
#include "replacement/replacement_channel.hpp"
#include "replacement/snapshot_format.hpp"
#include "runtime/clock.hpp"
#include "runtime/daemon.hpp"
#include "runtime/udp_transport.hpp"
#include "storage/threaded_log_service.hpp"
#include "substation/substation.hpp"

namespace wabp {
namespace {

constexpr UdpSocketOptions kSocketOptions{.batch_size = 16, .buffer_size = 1 << 20};

void wait_for_valid_measurement(const Equipment& equipment, const std::string& config_file) {
  constexpr Duration kTimeout = 5s;
  for (const Duration deadline = read_monotonic_time() + kTimeout; read_monotonic_time() < deadline;) {
    for (const auto& pollable : equipment.pollables) {
      pollable->process_events(read_system_time());
    }
    while (const Measurement* measurement = equipment.measurement_source->read_measurement(read_system_time())) {
      if (std::ranges::any_of(measurement->terminals, &TerminalMeasurement::is_valid)) {
        return;
      }
    }
    wait_for_events({}, 500us);
  }
  throw InputError(config_file + ": the equipment gave no valid measurement, so the running process was not replaced");
}

void serve_substation(const DaemonOptions& options) {
  const SubstationDaemonConfig config = read_substation_config(options.config_file);
  const KeyRing keys = read_peer_keys(config.runtime);
  const std::unique_ptr<LogService> log =
      open_log_service(config.substation, config.runtime.data_directory, /*waits_for_lock=*/options.is_replacement);
  const Equipment equipment = open_equipment(config);
  RecordingSource source(*equipment.measurement_source, config.substation);
  std::optional<SubstationSnapshot> snapshot;
  if (options.is_replacement) {
    wait_for_valid_measurement(equipment, options.config_file);
    snapshot = decode_snapshot(receive_snapshot(config.runtime.listen_address));
  }
  std::optional<UdpTransport> transport(std::in_place, config.runtime, kSocketOptions);
  Substation substation(config.substation, keys, *transport, *log, source, *equipment.breaker_driver,
                        SystemClock().read_clock());
  if (snapshot) {
    substation.restore_snapshot(*std::exchange(snapshot, std::nullopt));
  }

  const auto listener =
      std::make_shared<ReplacementListener>(config.runtime.listen_address, [&] { return substation.is_replaceable(); });
  auto pollables = equipment.pollables;
  pollables.push_back(listener);
  if (config.admin) {
    pollables.push_back(start_admin_service(config, [&](SubstationStatus& status) { substation.fill_status(status); }));
  }
  run_node(substation, transport->get_socket(), pollables, config.runtime, /*prefers_busy_polling=*/false);

  if (listener->has_replacement() && substation.is_replaceable()) {
    const std::vector<std::uint8_t> bytes = encode_snapshot(substation.make_snapshot(source.copy_measurements()));
    transport.reset();
    listener->send_snapshot(bytes);
  }
}

}  // namespace
}  // namespace wabp

int main(int argc, char** argv) {
  return wabp::run_daemon({"wabp-substation", "Measures one substation and trips its breakers", WABP_VERSION,
                           wabp::serve_substation, /*supports_replacement=*/true},
                          argc, argv);
}
