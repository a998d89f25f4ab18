#pragma once

#include "common/core/config.hpp"
#include "common/core/equipment_ports.hpp"

namespace wabp {

/// The buses and terminals of a Measurement, in its order.
struct MeasurementLayout {
  std::vector<BusId> buses;
  std::vector<TerminalId> terminals;

  bool operator==(const MeasurementLayout&) const = default;
};

MeasurementLayout get_layout(const SubstationConfig& config);

/// Returns a measurement without readings.
Measurement make_empty_measurement(const MeasurementLayout& layout);

/// Copies the tick, and the readings of the buses and terminals that both layouts have. Does not allocate.
void copy_shared_readings(const Measurement& source, const MeasurementLayout& source_layout, Measurement& target,
                          const MeasurementLayout& target_layout);

/// Presents a simulated source under another layout. A terminal that the source lacks reads as an open breaker.
class ProjectedSource final : public MeasurementSource {
 public:
  /// `source` must outlive the object.
  ProjectedSource(MeasurementSource& source, MeasurementLayout source_layout, MeasurementLayout layout);

  const Measurement* read_measurement(Timestamp now) override;
  Timestamp get_wakeup_time(Tick required_tick) const override { return source_.get_wakeup_time(required_tick); }
  /// Returns the latest measurement. Before the first, every breaker is open.
  const Measurement& get_measurement() const { return measurement_; }

 private:
  MeasurementSource& source_;
  MeasurementLayout source_layout_;
  MeasurementLayout layout_;
  Measurement measurement_;
};

}  // namespace wabp
