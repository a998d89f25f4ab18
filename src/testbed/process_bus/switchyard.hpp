#pragma once

#include "adapters/iec61850/goose.hpp"
#include "adapters/iec61850/packet_socket.hpp"
#include "adapters/phasor/phasor_estimator.hpp"
#include "adapters/simulated/simulated_equipment.hpp"
#include "testbed/process_bus/virtual_links.hpp"

namespace wabp {

VirtualLink get_process_bus_link(NodeId substation);

/// Returns the tables that connect `substation` to its Switchyard.
EquipmentConfig make_process_bus_config(const SubstationConfig& substation);

/// The merging units and breaker controllers of one substation. Publishes the grid simulator's state as Sampled Values
/// and GOOSE positions, and passes GOOSE trips to it.
class Switchyard {
 public:
  Switchyard(const SubstationConfig& substation, const SimulatedEquipmentConfig& feed);

  /// Publishes the ticks up to `now`, and reads the trips.
  void process_events(Timestamp now);

 private:
  /// Three voltages or currents. As in an inductive circuit, a decaying DC offset keeps a current continuous.
  struct Waveform {
    bool is_current = false;
    /// In mA or in units of 10 mV.
    double units_per_pu = 0;
    ThreePhase phasors{};
    PhaseSamples offsets{};

    void set_phasors(const ThreePhase& new_phasors, Phasor rotation);
    void append_sample(FrameBuffer& data, Phasor rotation, bool is_valid);
  };

  Phasor compute_rotation(Timestamp time) const;
  void publish_samples(const Measurement& measurement);
  void publish_stream(std::size_t stream_index, Tick tick, bool is_valid);
  void publish_positions(const Measurement& measurement);
  void send_apdu(EtherType ether_type, const FrameBuffer& apdu) const;
  void receive_trips();

  double frequency_hz_;
  SimulatedEquipment equipment_;
  PacketSocket socket_;
  /// The buses, then the terminals.
  std::vector<Waveform> waveforms_;
  std::vector<TerminalId> breakers_;
  std::vector<bool> trip_signals_;
  FrameBuffer positions_;
  GoosePdu position_pdu_;
};

/// Serves the switchyards of `substations` once a tick.
[[noreturn]] void run_switchyards(const std::vector<SubstationConfig>& substations,
                                  const SimulatedEquipmentConfig& feed);

}  // namespace wabp
