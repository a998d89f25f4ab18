#include "testbed/process_bus/switchyard.hpp"

#include <fmt/core.h>
#include <deque>
#include <numbers>
#include <thread>

#include "platform/adapters/iec61850/sampled_values.hpp"
#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

constexpr std::uint16_t kSampleRate = 1s / kSimulatedSampleInterval;
/// With this many, the samples of one tick fit an Ethernet frame.
constexpr std::size_t kWaveformsPerStream = 12;
constexpr Duration kPositionInterval = 100ms;
/// A breaker acts on the rising edge, so the pulse ends before it has opened and can reclose.
constexpr Duration kTripPulse = 30ms;
constexpr const char* kPositionReference = "YARDCTRL/LLN0$GO$Pos";
constexpr const char* kLockoutReference = "WABPPROT/LLN0$GO$Lockouts";

std::string get_sv_id(std::size_t stream_index) { return "MU" + std::to_string(stream_index); }

std::uint8_t get_first_index(std::size_t waveform_index) {
  return static_cast<std::uint8_t>(3 * (waveform_index % kWaveformsPerStream));
}

/// Returns the index of each terminal that has a CT and a breaker of its own.
std::vector<std::size_t> list_wired_terminals(const SubstationConfig& substation) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < substation.terminals.size(); ++index) {
    if (!substation.terminals[index].opposite_of) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

/// Returns the index of the first core's waveform for each second core.
std::vector<std::size_t> list_second_cores(const SubstationConfig& substation, const SimulatedEquipmentConfig& feed) {
  std::vector<std::size_t> waveform_indexes;
  std::size_t waveform_index = substation.buses.size();
  for (const std::size_t index : list_wired_terminals(substation)) {
    if (has_second_core(substation.terminals[index].id, feed.one_core_percent, static_cast<std::uint64_t>(feed.seed))) {
      waveform_indexes.push_back(waveform_index);
    }
    ++waveform_index;
  }
  return waveform_indexes;
}

/// Lists each disconnector once, although all terminals of an end have it.
std::vector<DisconnectorInput> list_disconnectors(const SubstationConfig& substation) {
  std::vector<DisconnectorInput> inputs;
  for (std::size_t index = 0; index < substation.terminals.size(); ++index) {
    const auto& disconnectors = substation.terminals[index].disconnectors;
    for (std::size_t bit = 0; disconnectors && bit < disconnectors->size(); ++bit) {
      if (std::ranges::count(inputs, (*disconnectors)[bit].name, &DisconnectorInput::name) == 0) {
        inputs.push_back({(*disconnectors)[bit].name, index, bit});
      }
    }
  }
  return inputs;
}

void append_samples(FrameBuffer& data, const PhaseSamples& samples, double units_per_pu, bool is_valid) {
  constexpr double kMaxValue = std::numeric_limits<std::int32_t>::max();
  for (const double sample : samples) {
    const auto value = static_cast<std::int32_t>(std::clamp(units_per_pu * sample, -kMaxValue, kMaxValue));
    append_sampled_value(data, {value, is_valid ? 0U : 1U});
  }
}

/// A socket stays in the namespace in which it was opened.
PacketSocket open_yard_socket(NodeId substation, const NetworkNamespace* yard_namespace) {
  const std::string interface = get_process_bus_link(substation).yard_interface;
  if (yard_namespace == nullptr) {
    return {interface, EtherType::goose};
  }
  const NetworkNamespace original_namespace;
  yard_namespace->enter_namespace();
  PacketSocket socket(interface, EtherType::goose);
  original_namespace.enter_namespace();
  return socket;
}

}  // namespace

VirtualLink get_process_bus_link(NodeId substation) {
  return {fmt::format("station{}", to_underlying(substation)), fmt::format("yard{}", to_underlying(substation))};
}

EquipmentConfig make_process_bus_config(const SubstationConfig& substation, const SimulatedEquipmentConfig& feed) {
  const std::string interface = get_process_bus_link(substation.id).station_interface;
  // As with simulated equipment, a stall of the testbed delays measurements and does not invalidate them.
  SampledValuesConfig streams{
      .interface = interface, .sample_rate = kSampleRate, .max_delay = SimulatedSource::kFeedTimeout};
  const auto add_input = [&](const InstrumentInput& input) {
    const std::size_t index = streams.inputs.size();
    streams.inputs.push_back({input, get_sv_id(index / kWaveformsPerStream), 1, get_first_index(index)});
  };
  for (const BusConfig& bus : substation.buses) {
    add_input({.bus = bus.name});
  }
  GoosePositionConfig positions{.interface = interface};
  for (const std::size_t index : list_wired_terminals(substation)) {
    const TerminalConfig& terminal = substation.terminals[index];
    add_input({.terminal = terminal.name});
    positions.inputs.push_back({terminal.name, kPositionReference, 1, positions.inputs.size()});
  }
  for (const DisconnectorInput& input : list_disconnectors(substation)) {
    positions.inputs.push_back({"", kPositionReference, 1, positions.inputs.size(), std::nullopt, input.name});
  }
  auto& trip_inputs = positions.trip_inputs.emplace();
  for (const std::size_t index : list_wired_terminals(substation)) {
    for (std::size_t input = 0; input < kSimulatedTripInputCount; ++input) {
      trip_inputs.push_back(
          {substation.terminals[index].name, kPositionReference, 1, positions.inputs.size() + 2 * trip_inputs.size()});
    }
  }
  std::size_t waveform_index = streams.inputs.size();
  for (const std::size_t input_index : list_second_cores(substation, feed)) {
    streams.inputs[input_index].second_sv_id = get_sv_id(waveform_index / kWaveformsPerStream);
    streams.inputs[input_index].second_first_index = get_first_index(waveform_index++);
  }
  return {.sampled_values = streams,
          .goose_trips = GooseTripConfig{.interface = interface,
                                         .gocb_ref = "WABPPROT/LLN0$GO$Trips",
                                         .dat_set = "WABPPROT/LLN0$Trips",
                                         .pulse = kTripPulse,
                                         .lockout_gocb_ref = kLockoutReference},
          .goose_positions = positions};
}

Switchyard::Switchyard(const SubstationConfig& substation, const SimulatedEquipmentConfig& feed, PacketSocket socket)
    : equipment_(substation, feed, /*is_sampled=*/true),
      socket_(std::move(socket)),
      wired_terminals_(list_wired_terminals(substation)),
      disconnectors_(list_disconnectors(substation)),
      trip_signals_(wired_terminals_.size()),
      lockout_signals_(wired_terminals_.size()),
      position_pdu_{.gocb_ref = kPositionReference,
                    .time_allowed_to_live_ms = 10 * kPositionInterval / 1ms,
                    .dat_set = "YARDCTRL/LLN0$Pos",
                    .go_id = kPositionReference,
                    .st_num = 0,
                    .conf_rev = 1,
                    .num_dat_set_entries = static_cast<std::uint32_t>(
                        (1 + 2 * kSimulatedTripInputCount) * wired_terminals_.size() + disconnectors_.size())} {
  for (const BusConfig& bus : substation.buses) {
    waveforms_.push_back({waveforms_.size(), 0, 1e5 * bus.base_kv / std::numbers::sqrt3});
  }
  for (const std::size_t index : wired_terminals_) {
    const TerminalConfig& terminal = substation.terminals[index];
    const double base_kv = get_base_kv(substation, terminal);
    waveforms_.push_back({substation.buses.size() + index, 0, 1e6 * kBaseMva / (std::numbers::sqrt3 * base_kv)});
    breakers_.push_back(terminal.id);
  }
  for (const std::size_t index : list_second_cores(substation, feed)) {
    waveforms_.push_back({waveforms_[index].channel_index, 1, waveforms_[index].units_per_pu});
  }
}

void Switchyard::process_events(Timestamp now) {
  if (equipment_.get_next_deadline() <= now) {
    equipment_.process_events(now);
  }
  while (const Measurement* measurement = equipment_.read_measurement(now)) {
    publish_positions(*measurement);
    for (std::size_t stream_index = 0; stream_index * kWaveformsPerStream < waveforms_.size(); ++stream_index) {
      publish_stream(stream_index, measurement->tick, measurement->buses.front().is_valid);
    }
  }
  receive_trips();
}

void Switchyard::publish_stream(std::size_t stream_index, Tick tick, bool is_valid) {
  const std::span<Waveform> remaining = std::span(waveforms_).subspan(stream_index * kWaveformsPerStream);
  const std::string sv_id = get_sv_id(stream_index);
  std::array<FrameBuffer, std::tuple_size_v<TickSamples>> data_sets;
  AsduList asdus;
  for (std::size_t sample_index = 0; sample_index < data_sets.size(); ++sample_index) {
    FrameBuffer& data = data_sets[sample_index];
    for (const Waveform& waveform : remaining.first(std::min(remaining.size(), kWaveformsPerStream))) {
      const TickSamples& samples = equipment_.get_source().get_samples(waveform.channel_index, waveform.core_index);
      append_samples(data, samples[sample_index], waveform.units_per_pu, is_valid);
    }
    const Duration time_in_second = get_sample_time(tick, sample_index).time_since_epoch() % 1s;
    asdus.push_back({sv_id, static_cast<std::uint16_t>(time_in_second / kSimulatedSampleInterval), 1,
                     SampledValuesAsdu::kGlobalSynchronization, as_span(data)});
  }
  send_apdu(EtherType::sampled_values, encode_sampled_values(asdus));
}

void Switchyard::publish_positions(const Measurement& measurement) {
  FrameBuffer positions;
  const auto append_position = [&](bool is_known, bool is_closed) {
    // A double point of two bits: 01 is open, 10 closed, and 11 the bad state.
    const unsigned bits = !is_known ? 0b11 : is_closed ? 0b10 : 0b01;
    append_element(positions, kBitStringDataTag, std::array<std::uint8_t, 2>{6, static_cast<std::uint8_t>(bits << 6U)});
  };
  for (const std::size_t index : wired_terminals_) {
    append_position(measurement.terminals[index].has_position, measurement.terminals[index].is_breaker_closed);
  }
  for (const DisconnectorInput& input : disconnectors_) {
    const TerminalMeasurement& terminal = measurement.terminals[input.terminal_index];
    append_position((terminal.unknown_disconnectors >> input.bit & 1U) == 0,
                    (terminal.open_disconnectors >> input.bit & 1U) == 0);
  }
  for (const std::size_t index : wired_terminals_) {
    const TripInputs& inputs = measurement.terminals[index].trip_inputs;
    for (std::size_t input = 0; input < kSimulatedTripInputCount; ++input) {
      append_unsigned(positions, kBooleanDataTag, (inputs.asserted >> input & 1U) != 0);
      // A quality of 13 bits, which starts with the validity.
      const bool is_valid = (inputs.valid >> input & 1U) != 0;
      const std::array<std::uint8_t, 3> quality{3, static_cast<std::uint8_t>(is_valid ? 0 : 0x40), 0};
      append_element(positions, kBitStringDataTag, quality);
    }
  }
  if (positions != positions_) {
    positions_ = positions;
    position_pdu_.t = measurement.tick;
    position_pdu_.st_num = increment_goose_counter(position_pdu_.st_num);
    position_pdu_.sq_num = 0;
  } else if (measurement.tick.time_since_epoch() % kPositionInterval != 0ms) {
    return;
  }
  position_pdu_.all_data = as_span(positions_);
  send_apdu(EtherType::goose, encode_goose(position_pdu_));
  position_pdu_.sq_num = increment_goose_counter(position_pdu_.sq_num);
}

void Switchyard::send_apdu(EtherType ether_type, const FrameBuffer& apdu) const {
  const bool is_goose = ether_type == EtherType::goose;
  const EthernetHeader header{.destination = {0x01, 0x0C, 0xCD, static_cast<std::uint8_t>(is_goose ? 1 : 4), 0, 2},
                              .source = {0x02, 0, 0, 0, 0, 1},
                              .ether_type = ether_type,
                              .appid = static_cast<std::uint16_t>(is_goose ? 2 : 0x4000)};
  socket_.send_frame(as_span(encode_ethernet_frame({header, as_span(apdu)})));
}

void Switchyard::receive_trips() {
  FrameBuffer frame;
  while (const std::optional<Timestamp> received_at = socket_.receive_frame(frame)) {
    const std::optional<EthernetFrame> decoded = decode_ethernet_frame(as_span(frame), EtherType::goose);
    const std::optional<GoosePdu> pdu = decoded ? decode_goose(decoded->apdu) : std::nullopt;
    for (std::size_t index = 0; pdu && !pdu->simulation && index < breakers_.size(); ++index) {
      const ByteSpan value = get_goose_entry(*pdu, index).content;
      const bool is_lockout = pdu->gocb_ref == kLockoutReference;
      std::vector<bool>& signals = is_lockout ? lockout_signals_ : trip_signals_;
      const bool was_set = signals[index];
      signals[index] = !value.empty() && value[0] != 0;
      if (signals[index] && !was_set) {
        equipment_.send_trip(breakers_[index], *received_at, is_lockout);
        // The simulated recloser resets when its breaker closes, so it needs a lockout that still lasts again.
        if (!is_lockout && lockout_signals_[index]) {
          equipment_.send_trip(breakers_[index], *received_at, /*is_lockout=*/true);
        }
      }
    }
  }
}

void run_switchyards(const std::vector<SubstationConfig>& substations, const SimulatedEquipmentConfig& feed,
                     const NetworkNamespace* yard_namespace) {
  std::deque<Switchyard> switchyards;
  for (const SubstationConfig& substation : substations) {
    switchyards.emplace_back(substation, feed, open_yard_socket(substation.id, yard_namespace));
  }
  while (true) {
    const Timestamp now = read_system_time();
    for (Switchyard& switchyard : switchyards) {
      switchyard.process_events(now);
    }
    std::this_thread::sleep_until(to_tick(now) + 1ms);
  }
}

}  // namespace wabp
