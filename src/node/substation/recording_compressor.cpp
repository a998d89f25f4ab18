#include "node/substation/recording_compressor.hpp"

namespace wabp {
namespace {

bool have_equal_state(const RecordedSample& first, const RecordedSample& second) {
  return first.direction == second.direction && first.flags == second.flags &&
         first.currents.is_missing() == second.currents.is_missing() &&
         first.voltages.is_missing() == second.voltages.is_missing();
}

}  // namespace

RecordingCompressor::Components RecordingCompressor::get_components(const RecordedSample& sample) {
  Components values{};
  for (std::size_t index = 0; index < values.size() / 2; ++index) {
    if (const RecordedPhasors& phasors = index < 3 ? sample.currents : sample.voltages; !phasors.is_missing()) {
      const Phasor phasor = phasors.get_phasor(index % 3);
      values[2 * index] = phasor.real();
      values[2 * index + 1] = phasor.imag();
    }
  }
  return values;
}

bool RecordingCompressor::can_replace_last_point(const RecordedPoint& point, const Components& values) const {
  if (points_.size() < 2) {
    return false;
  }
  const RecordedPoint& anchor = points_[points_.size() - 2];
  const double span_ms = point.offset_ms - anchor.offset_ms;
  bool is_near =
      have_equal_state(anchor.sample, points_.back().sample) && have_equal_state(anchor.sample, point.sample);
  for (std::size_t index = 0; index < values.size(); ++index) {
    const double change = values[index] - anchor_values_[index];
    is_near &= change >= min_slopes_[index] * span_ms && change <= max_slopes_[index] * span_ms;
  }
  return is_near;
}

void RecordingCompressor::narrow_slopes(const RecordedPoint& point, const Components& values) {
  const double inverse_span = 1.0 / (point.offset_ms - points_[points_.size() - 2].offset_ms);
  for (std::size_t index = 0; index < values.size(); ++index) {
    const double tolerance = kRelativeTolerance * std::max(std::abs(values[index]), std::abs(values[index ^ 1U])) +
                             (index < values.size() / 2 ? current_tolerance_pu_ : kVoltageTolerancePu);
    const double change = values[index] - anchor_values_[index];
    min_slopes_[index] = std::max(min_slopes_[index], (change - tolerance) * inverse_span);
    max_slopes_[index] = std::min(max_slopes_[index], (change + tolerance) * inverse_span);
  }
}

bool RecordingCompressor::add_point(const RecordedPoint& point) {
  if (points_.empty()) {
    points_.push_back(point);
    return true;
  }
  const Components values = get_components(point.sample);
  if (can_replace_last_point(point, values)) {
    points_.back() = point;
  } else if (points_.size() == points_.capacity()) {
    return false;
  } else {
    anchor_values_ = get_components(points_.back().sample);
    min_slopes_.fill(std::numeric_limits<double>::lowest());
    max_slopes_.fill(std::numeric_limits<double>::max());
    points_.push_back(point);
  }
  narrow_slopes(point, values);
  return true;
}

}  // namespace wabp
