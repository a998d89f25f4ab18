#include "platform/adapters/equipment.hpp"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "common/core/errors.hpp"
#include "common/core/measurement_layout.hpp"
#include "platform/adapters/comtrade/comtrade_reader.hpp"
#include "platform/adapters/comtrade/replay_source.hpp"
#include "platform/adapters/iec61850/carrier_monitor.hpp"
#include "platform/adapters/iec61850/packet_socket.hpp"
#include "platform/adapters/iec61850/sampled_values_source.hpp"
#include "platform/adapters/simulated/simulated_equipment.hpp"
#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

void check_selection(const EquipmentConfig& config) {
  const auto source_count = std::ranges::count(
      std::array{config.simulated.has_value(), config.sampled_values.has_value(), config.comtrade.has_value()}, true);
  if (source_count != 1) {
    throw InputError(
        fmt::format("equipment: {} of the tables simulated, sampled_values and comtrade are present; "
                    "expected 1",
                    source_count));
  }
  if (config.sampled_values && !config.goose_trips) {
    throw InputError("equipment: sampled_values needs the table goose_trips, or no trip would reach a breaker");
  }
}

/// Reads the simulator's terminals, and presents them as those of `substation`.
Equipment open_projected_simulator(const SubstationConfig& substation, const SimulatedEquipmentConfig& config) {
  SubstationConfig simulated = substation;
  simulated.terminals.clear();
  for (const TerminalId terminal : *config.terminal_ids) {
    simulated.terminals.push_back({.id = terminal});
  }
  const auto equipment = std::make_shared<SimulatedEquipment>(simulated, config);
  return {std::make_shared<ProjectedSource>(*equipment, get_layout(simulated), get_layout(substation)),
          equipment,
          {equipment}};
}

Equipment open_source(const SubstationConfig& substation, const EquipmentConfig& config) {
  if (config.simulated && config.simulated->terminal_ids) {
    return open_projected_simulator(substation, *config.simulated);
  }
  if (config.simulated) {
    const auto equipment = std::make_shared<SimulatedEquipment>(substation, *config.simulated);
    return {equipment, equipment, {equipment}};
  }
  if (config.comtrade) {
    const ComtradeRecord record = read_comtrade(config.comtrade->file);
    for (const std::string& note : record.notes) {
      spdlog::warn("{}", note);
    }
    const auto replay = std::make_shared<ReplaySource>(substation, *config.comtrade, config.unmetered_feeders, record);
    return {replay, replay};
  }
  const SampledValuesConfig& streams = config.sampled_values.value();
  const auto source = std::make_shared<SampledValuesSource>(substation, streams, config.unmetered_feeders);
  return {source, nullptr, {std::make_shared<FrameReceiver>(streams.interface, EtherType::sampled_values, source)}};
}

}  // namespace

Equipment open_equipment(const SubstationDaemonConfig& config) {
  check_selection(config.equipment);
  Equipment equipment = open_source(config.substation, config.equipment);
  if (const auto& positions = config.equipment.goose_positions) {
    const auto source =
        std::make_shared<GoosePositionSource>(config.substation, positions->inputs, equipment.measurement_source,
                                              positions->trip_inputs.value_or(std::vector<GoosePositionInput>{}));
    equipment.measurement_source = source;
    equipment.goose_subscriber = source;
    equipment.pollables.push_back(std::make_shared<FrameReceiver>(positions->interface, EtherType::goose, source));
  }
  if (const auto& trips = config.equipment.goose_trips) {
    const auto socket = std::make_shared<PacketSocket>(trips->interface, std::nullopt);
    const auto carrier = std::make_shared<CarrierMonitor>(trips->interface);
    const auto driver = std::make_shared<GooseTripDriver>(
        config.substation, *trips, socket->get_local_address(),
        [socket, carrier](ByteSpan frame) { return socket->send_frame(frame) && carrier->has_carrier(); },
        [] {
          return ClockReading{read_system_time(), read_monotonic_time()};
        },
        [socket, carrier] { return socket->has_carrier() && carrier->has_carrier(); });
    equipment.breaker_driver = driver;
    equipment.goose_publisher = driver;
  }
  return equipment;
}

bool has_acb_rotation(const EquipmentConfig& equipment) {
  const auto is_acb = [](const auto& source) { return source && source->phase_rotation == PhaseRotation::acb; };
  return is_acb(equipment.sampled_values) || is_acb(equipment.comtrade);
}

SubstationConfig apply_phase_rotation(const SubstationDaemonConfig& config) {
  SubstationConfig substation = config.substation;
  if (has_acb_rotation(config.equipment)) {
    for (TerminalConfig& terminal : substation.terminals) {
      terminal.phase_shift_degrees -= 2 * 30.0 * terminal.clock_number.value_or(0);
    }
    for (ZoneConfig& zone : substation.zones) {
      for (FarTerminal& far :
           zone.dead_station ? std::span(zone.dead_station->far_terminals) : std::span<FarTerminal>()) {
        far.clock_number = -far.clock_number;
      }
    }
  }
  return substation;
}

void validate_equipment(const SubstationDaemonConfig& config) {
  const EquipmentConfig& equipment = config.equipment;
  check_selection(equipment);
  std::shared_ptr<MeasurementSource> source;
  if (equipment.sampled_values) {
    source = std::make_shared<SampledValuesSource>(config.substation, *equipment.sampled_values,
                                                   equipment.unmetered_feeders);
  } else if (equipment.comtrade && std::filesystem::exists(equipment.comtrade->file)) {
    source = open_source(config.substation, equipment).measurement_source;
  }
  if (equipment.goose_positions) {
    const GoosePositionSource positions(
        config.substation, equipment.goose_positions->inputs, source,
        equipment.goose_positions->trip_inputs.value_or(std::vector<GoosePositionInput>{}));
  }
  if (equipment.goose_trips) {
    const GooseTripDriver driver(config.substation, *equipment.goose_trips, {}, {}, {});
  }
}

}  // namespace wabp
