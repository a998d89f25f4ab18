#include "common/core/errors.hpp"
#include "node/substation/substation.hpp"
#include "operations/admin/admin_service.hpp"
#include "operations/admin/http_server.hpp"
#include "operations/events/substation_event_log.hpp"
#include "platform/adapters/equipment.hpp"
#include "platform/catalog/catalog.hpp"
#include "platform/config/config_file.hpp"
#include "platform/replacement/recording_source.hpp"
#include "platform/replacement/replacement_channel.hpp"
#include "platform/replacement/snapshot_adaptation.hpp"
#include "platform/replacement/snapshot_format.hpp"
#include "platform/runtime/clock.hpp"
#include "platform/runtime/daemon.hpp"
#include "platform/runtime/detached_process.hpp"
#include "platform/runtime/scheduling.hpp"
#include "platform/runtime/udp_transport.hpp"
#include "platform/storage/sqlite_log_store.hpp"
#include "platform/storage/threaded_log_service.hpp"

namespace wabp {
namespace {

constexpr UdpSocketOptions kSocketOptions{.batch_size = 16, .buffer_size = 1 << 20};
/// Below the 90 s after which systemd abandons a reload.
constexpr std::chrono::seconds kReplacementTimeout{80};
/// The warm-up stays this far behind, so that it does not pass the tick at which the running process stops.
constexpr std::size_t kWarmUpLagTickCount = 10;

/// Records the available measurements in `source`, and returns whether one was valid. Throws if the command was
/// stopped.
bool record_measurements(const Equipment& equipment, RecordingSource& source) {
  if (is_stop_requested() || has_parent_ended()) {
    throw std::runtime_error("stopped by a signal, so the running process was not replaced");
  }
  for (const auto& pollable : equipment.pollables) {
    pollable->process_events(read_system_time());
  }
  bool has_valid_measurement = false;
  while (const Measurement* measurement = source.read_measurement(read_system_time())) {
    has_valid_measurement |= std::ranges::any_of(measurement->terminals, [](const TerminalMeasurement& terminal) {
      return terminal.is_valid || (terminal.second_core && terminal.second_core->is_valid);
    });
  }
  return has_valid_measurement;
}

/// Also waits for the GOOSE inputs, but does not need them: the snapshot has those that the running process reads.
void wait_for_equipment(const Equipment& equipment, RecordingSource& source, const std::string& config_file) {
  constexpr Duration kTimeout = 5s;
  bool is_valid = false;
  for (const Duration deadline = read_monotonic_time() + kTimeout;
       read_monotonic_time() < deadline && (!is_valid || source.has_failed_input(read_system_time()));) {
    is_valid |= record_measurements(equipment, source);
    wait_for_events({}, 500us);
  }
  if (!is_valid) {
    throw InputError(config_file +
                     ": the equipment gave no valid measurement, so the running process was not replaced");
  }
}

/// The log thread makes this check only after the running process has exited.
void check_log_identity(const std::filesystem::path& data_directory, const LogCatalog& catalog) {
  try {
    read_log_snapshot(data_directory, [&](LogStore& store, const LogState& state) {
      return check_stored_catalogs(store, state, catalog, /*was_salvaged=*/false);
    });
  } catch (const ForeignLogError& error) {
    throw InputError(error.what());
  } catch (const StoreError& error) {
    throw std::runtime_error(data_directory.string() + ": " + error.what() +
                             ", so the running process was not replaced");
  }
}

SubstationDaemonConfig resolve_admin_address(SubstationDaemonConfig config) {
  if (config.admin) {
    config.admin->listen_address = to_string(resolve_address(config.admin->listen_address));
  }
  return config;
}

std::optional<SubstationSnapshot> apply_snapshot(ByteSpan bytes, const SubstationConfig& config,
                                                 const Equipment& equipment) {
  std::optional<SubstationSnapshot> snapshot = decode_snapshot(bytes);
  if (snapshot) {
    adapt_snapshot(*snapshot, get_layout(config));
    if (equipment.goose_subscriber) {
      equipment.goose_subscriber->restore_snapshot(snapshot->goose_inputs);
    }
  }
  return snapshot;
}

/// Gives `state` the references that the running process has, from this process's own measurements.
void warm_up_state(const SubstationSnapshot& preview, const Equipment& equipment, RecordingSource& source,
                   MeasurementState& state) {
  for (const Duration deadline = read_monotonic_time() + 1ms * RecordingSource::kTickCount;
       read_monotonic_time() < deadline; wait_for_events({}, 500us)) {
    record_measurements(equipment, source);
  }
  const std::vector<PackedMeasurement> measurements = source.take_measurements(kWarmUpLagTickCount);
  for (const PackedMeasurement& packed : state.begin_warm_up(preview, measurements)) {
    state.warm_up(packed);
    record_measurements(equipment, source);
  }
}

/// Stops the node's running process. Afterwards `source` starts with the first tick that it did not process, and
/// `state` has taken the earlier ones.
std::optional<SubstationSnapshot> take_over_node(const SubstationDaemonConfig& config, const Equipment& equipment,
                                                 RecordingSource& source, ReplacementClient& client,
                                                 MeasurementState& state) {
  if (config.admin) {
    validate_admin_config(*config.admin);
  }
  const auto follow_measurements = [&](std::size_t lag_tick_count) {
    for (const PackedMeasurement& packed : source.take_measurements(lag_tick_count)) {
      state.warm_up(packed);
    }
  };
  const auto on_idle = [&] {
    record_measurements(equipment, source);
    follow_measurements(kWarmUpLagTickCount);
  };
  if (const auto preview =
          apply_snapshot(client.receive_preview(kReplacementTimeout, on_idle), config.substation, equipment)) {
    warm_up_state(*preview, equipment, source, state);
    on_idle();
  }
  // Other processes must not prolong the pause between the two event loops. run_node() reports a failure.
  set_realtime_priority(config.runtime.realtime_priority);
  std::optional<SubstationSnapshot> snapshot =
      apply_snapshot(client.receive_snapshot(kReplacementTimeout, on_idle), config.substation, equipment);
  if (snapshot) {
    source.rewind_to(snapshot->last_tick);
  }
  follow_measurements(0);
  return snapshot;
}

void serve_substation(const DaemonOptions& options) {
  const SubstationDaemonConfig config = read_substation_config(options.config_file);
  const KeyRing keys = read_peer_keys(config.runtime);
  LogCatalog catalog = make_log_catalog(make_catalog(config), config.runtime.data_directory);
  if (options.is_replacement) {
    check_log_identity(config.runtime.data_directory, catalog);
  }
  // No name lookup may fail or take time once the running process has stopped.
  const SubstationDaemonConfig network_config = options.is_replacement ? resolve_admin_address(config) : config;
  AddressBook addresses(config.runtime, {.requires_all_names = options.is_replacement});
  const Equipment equipment = open_equipment(config);
  const std::shared_ptr<GooseTripDriver>& publisher = equipment.goose_publisher;
  RecordingSource source(*equipment.measurement_source, config.substation);
  SubstationEventLog event_log(config);
  const SubstationConfig measured_config = apply_phase_rotation(config);
  auto state = std::make_unique<MeasurementState>(measured_config);
  state->recorder.set_acb_rotation(has_acb_rotation(config.equipment));
  std::optional<SubstationSnapshot> snapshot;
  std::optional<ReplacementClient> client;
  if (options.is_replacement) {
    wait_for_equipment(equipment, source, options.config_file);
    snapshot = take_over_node(config, equipment, source, client.emplace(config.runtime.listen_address), *state);
  }
  source.stop_recording();
  // A replacement that is still waiting must not compete with the running process for the directory's lock.
  const std::unique_ptr<LogService> log =
      open_log_service(config.substation, config.runtime.data_directory, /*waits_for_lock=*/options.is_replacement,
                       std::move(catalog), {&event_log.get_feed(), config.runtime.min_free_disk_mib});
  UdpTransport transport(std::move(addresses), kSocketOptions);
  Substation substation(measured_config, keys, transport, *log, source, *equipment.breaker_driver,
                        SystemClock().read_clock(), std::move(state));

  const auto encode_with_equipment = [&](SubstationSnapshot own_snapshot) {
    own_snapshot.goose_st_num = publisher ? publisher->get_st_num() : 0;
    if (equipment.goose_subscriber) {
      own_snapshot.goose_inputs = equipment.goose_subscriber->make_snapshot();
    }
    return encode_snapshot(own_snapshot);
  };
  const auto preview_listener = std::make_shared<PreviewListener>(
      config.runtime.listen_address, [&] { return encode_with_equipment(substation.make_preview()); });
  const auto listener = std::make_shared<ReplacementListener>(config.runtime.listen_address);
  auto pollables = equipment.pollables;
  pollables.insert(pollables.end(), {preview_listener, listener});
  if (publisher) {
    publisher->resume_after(snapshot ? snapshot->goose_st_num : 0);
    pollables.push_back(publisher);
  }
  if (snapshot) {
    substation.restore_snapshot(*std::exchange(snapshot, std::nullopt));
  }
  if (config.admin) {
    pollables.push_back(start_admin_service(
        network_config,
        [&](SubstationStatus& status) {
          substation.fill_status(status);
          transport.fill_counters(status.traffic);
        },
        /*waits_for_address=*/options.is_replacement));
  }
  // Entries that wait for the disk exist only in this process.
  const auto is_log_synced = [&] { return log->get_status().synced_count == log->get_status().appended_count; };
  bool is_replaced = false;
  const NodeCallbacks callbacks{
      .on_start =
          [&] {
            if (client) {
              client->confirm_takeover();
            }
          },
      .on_iteration = [&] { event_log.set_alarms(substation.get_reported_alarms()); },
      .is_finished =
          [&] { return is_replaced = listener->poll_replacement() && substation.is_replaceable() && is_log_synced(); }};
  const auto transfer_node = [&] {
    const SnapshotBytes bytes = encode_with_equipment(substation.make_snapshot());
    transport.close_sockets();
    preview_listener->stop_listening();
    return listener->transfer_node(bytes, [&] {
      transport.open_sockets();
      preview_listener->start_listening(1s);
    });
  };
  do {
    run_node(substation, transport, pollables, config.runtime, /*prefers_busy_polling=*/false, callbacks);
  } while (std::exchange(is_replaced, false) && !transfer_node());
  substation.get_recorder().flush_entries();
}

}  // namespace
}  // namespace wabp

int main(int argc, char** argv) {
  return wabp::run_daemon({"wabp-substation", "Measures one substation and trips its breakers", WABP_VERSION,
                           wabp::serve_substation, /*supports_replacement=*/true},
                          argc, argv);
}
