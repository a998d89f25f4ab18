#include "node/substation/packed_measurement.hpp"

#include "common/core/overloaded.hpp"
#include "common/core/phasor_math.hpp"
#include "common/wire/codec.hpp"

namespace wabp {
namespace {

/// Calls `visit` with each integer, double, Phasor and optional in `value`, and then with the optional's contents.
template <class Value>
void visit_readings(Value& value, const auto& visit) {
  using Type = std::remove_const_t<Value>;
  if constexpr (std::is_arithmetic_v<Type> || std::is_same_v<Type, Phasor>) {
    visit(value);
  } else if constexpr (std::ranges::range<Type>) {
    for (auto& item : value) {
      visit_readings(item, visit);
    }
  } else if constexpr (std::is_same_v<Type, Measurement>) {
    visit_readings(value.buses, visit);
    visit_readings(value.terminals, visit);
  } else if constexpr (std::is_same_v<Type, TerminalMeasurement>) {
    using Core = std::conditional_t<std::is_const_v<Value>, const CoreMeasurement, CoreMeasurement>;
    visit_readings(static_cast<Core&>(value), visit);
    visit_readings(value.is_breaker_closed, visit);
    visit_readings(value.has_position, visit);
    visit_readings(value.open_disconnectors, visit);
    visit_readings(value.unknown_disconnectors, visit);
    visit_readings(value.is_metered, visit);
    visit_readings(value.trip_inputs.configured, visit);
    visit_readings(value.trip_inputs.valid, visit);
    visit_readings(value.trip_inputs.asserted, visit);
    visit(value.second_core);
    if (value.second_core) {
      visit_readings(*value.second_core, visit);
    }
  } else if constexpr (std::is_same_v<Type, CoreMeasurement>) {
    // No checkpoint depends on the last five fields.
    auto& [current, is_valid, second_harmonic_pu, tick_current, increment, distortion_pu, fifth_harmonic_pu, samples,
           impulse_error_pu, dc_offset, has_samples] = value;
    [&](auto&... fields) { (visit_readings(fields, visit), ...); }(current, is_valid, second_harmonic_pu, tick_current,
                                                                   increment, distortion_pu);
  } else {
    auto& [voltage, is_valid, increment, samples] = value;
    [&](auto&... fields) { (visit_readings(fields, visit), ...); }(voltage, is_valid, increment);
  }
}

/// Returns the size that the readings need.
[[gnu::flatten]] std::size_t write_readings(const Measurement& measurement, std::span<std::uint8_t> buffer) {
  Encoder encoder(buffer);
  visit_readings(measurement,
                 Overloaded{[&](std::integral auto value) { encoder.write(value); },
                            [&](double value) { encoder.write(static_cast<float>(value)); },
                            [&](const Phasor& value) {
                              encoder.write(static_cast<float>(value.real()));
                              encoder.write(static_cast<float>(value.imag()));
                            },
                            [&](const std::optional<CoreMeasurement>& core) { encoder.write(core.has_value()); }});
  return encoder.get_size();
}

}  // namespace

void pack_measurement(const Measurement& measurement, PackedMeasurement& packed) {
  packed.tick = measurement.tick;
  // The size changes only with the equipment, so one pass is usually enough.
  if (const std::size_t size = write_readings(measurement, packed.readings); size != packed.readings.size()) {
    packed.readings.resize(size);
    write_readings(measurement, packed.readings);
  }
}

bool unpack_measurement(const PackedMeasurement& packed, Measurement& measurement) {
  measurement.tick = packed.tick;
  Decoder decoder(packed.readings);
  visit_readings(measurement, Overloaded{[&](std::integral auto& value) { decoder.read(value); },
                                         [&](double& value) { value = decoder.read_value<float>(); },
                                         [&](Phasor& value) {
                                           value = {decoder.read_value<float>(), decoder.read_value<float>()};
                                         },
                                         [&](std::optional<CoreMeasurement>& core) {
                                           core = decoder.read_value<bool>() ? std::optional(CoreMeasurement{})
                                                                             : std::nullopt;
                                         }});
  return decoder.is_valid() && decoder.is_at_end();
}

std::span<const PackedMeasurement> skip_initial_fault(std::span<const PackedMeasurement> measurements,
                                                      const SubstationConfig& config) {
  constexpr double kMinVoltageRatio = 0.99;
  Measurement measurement = make_empty_measurement(get_layout(config));
  const auto sum_voltages = [&](const PackedMeasurement& packed) {
    unpack_measurement(packed, measurement);
    double sum_pu = 0;
    for (const BusMeasurement& bus : measurement.buses) {
      sum_pu += get_min_magnitude(bus.voltage);
    }
    return sum_pu;
  };
  double highest_pu = 0;
  for (const PackedMeasurement& packed : measurements.first(measurements.size() / 2)) {
    highest_pu = std::max(highest_pu, sum_voltages(packed));
  }
  return {std::ranges::find_if(
              measurements, [&](double sum_pu) { return sum_pu >= kMinVoltageRatio * highest_pu; }, sum_voltages),
          measurements.end()};
}

}  // namespace wabp
