#pragma once

#include "platform/adapters/iec61850/goose.hpp"
#include "platform/adapters/iec61850/packet_socket.hpp"
#include "platform/adapters/simulated/simulated_equipment.hpp"
#include "testbed/process_bus/virtual_links.hpp"

namespace wabp {

VirtualLink get_process_bus_link(NodeId substation);

/// Returns the tables that connect `substation` to its Switchyard.
EquipmentConfig make_process_bus_config(const SubstationConfig& substation, const SimulatedEquipmentConfig& feed);

/// Where a measurement holds a disconnector's position.
struct DisconnectorInput {
  std::string name;
  std::size_t terminal_index = 0;
  std::size_t bit = 0;
};

/// The merging units and breaker controllers of one substation. Publishes the grid simulator's state as Sampled Values
/// and GOOSE positions and trip inputs, and passes GOOSE trips and lockouts to it.
class Switchyard {
 public:
  /// `socket` receives GOOSE on the yard interface.
  Switchyard(const SubstationConfig& substation, const SimulatedEquipmentConfig& feed, PacketSocket socket);

  /// Publishes the ticks up to `now`, and reads the trips.
  void process_events(Timestamp now);

 private:
  /// The three voltages of a bus, or the three currents of a CT core.
  struct Waveform {
    std::size_t channel_index = 0;
    std::size_t core_index = 0;
    /// In mA or in units of 10 mV.
    double units_per_pu = 0;
  };

  void publish_stream(std::size_t stream_index, Tick tick, bool is_valid);
  void publish_positions(const Measurement& measurement);
  void send_apdu(EtherType ether_type, const FrameBuffer& apdu) const;
  void receive_trips();

  SimulatedEquipment equipment_;
  PacketSocket socket_;
  /// Indexes into SubstationConfig::terminals. The data sets of trips and of positions start with these.
  std::vector<std::size_t> wired_terminals_;
  std::vector<DisconnectorInput> disconnectors_;
  /// The buses, the first cores, then the second cores.
  std::vector<Waveform> waveforms_;
  std::vector<TerminalId> breakers_;
  std::vector<bool> trip_signals_;
  std::vector<bool> lockout_signals_;
  FrameBuffer positions_;
  GoosePdu position_pdu_;
};

/// Serves the switchyards of `substations` once a tick. Their interfaces are in `yard_namespace`, unless it is null.
[[noreturn]] void run_switchyards(const std::vector<SubstationConfig>& substations,
                                  const SimulatedEquipmentConfig& feed, const NetworkNamespace* yard_namespace);

}  // namespace wabp
