#include "common/core/measurement_layout.hpp"

#include <algorithm>

namespace wabp {
namespace {

template <class Id, class Reading>
void copy_by_id(const std::vector<Reading>& source, const std::vector<Id>& source_ids, std::vector<Reading>& target,
                const std::vector<Id>& target_ids) {
  for (std::size_t index = 0; index < target_ids.size(); ++index) {
    if (const auto id = std::ranges::find(source_ids, target_ids[index]); id != source_ids.end()) {
      target[index] = source[id - source_ids.begin()];
    }
  }
}

}  // namespace

MeasurementLayout get_layout(const SubstationConfig& config) {
  MeasurementLayout layout;
  std::ranges::transform(config.buses, std::back_inserter(layout.buses), &BusConfig::id);
  std::ranges::transform(config.terminals, std::back_inserter(layout.terminals), &TerminalConfig::id);
  return layout;
}

Measurement make_empty_measurement(const MeasurementLayout& layout) {
  return {.buses = std::vector<BusMeasurement>(layout.buses.size()),
          .terminals = std::vector(layout.terminals.size(), kTerminalWithoutPositions)};
}

void copy_shared_readings(const Measurement& source, const MeasurementLayout& source_layout, Measurement& target,
                          const MeasurementLayout& target_layout) {
  target.tick = source.tick;
  copy_by_id(source.buses, source_layout.buses, target.buses, target_layout.buses);
  copy_by_id(source.terminals, source_layout.terminals, target.terminals, target_layout.terminals);
}

ProjectedSource::ProjectedSource(MeasurementSource& source, MeasurementLayout source_layout, MeasurementLayout layout)
    : source_(source),
      source_layout_(std::move(source_layout)),
      layout_(std::move(layout)),
      measurement_(make_empty_measurement(layout_)) {
  for (TerminalMeasurement& terminal : measurement_.terminals) {
    terminal.is_valid = true;
    terminal.is_breaker_closed = false;
    terminal.second_core = CoreMeasurement{.is_valid = true};
  }
}

const Measurement* ProjectedSource::read_measurement(Timestamp now) {
  const Measurement* measurement = source_.read_measurement(now);
  if (measurement == nullptr) {
    return nullptr;
  }
  copy_shared_readings(*measurement, source_layout_, measurement_, layout_);
  return &measurement_;
}

}  // namespace wabp
