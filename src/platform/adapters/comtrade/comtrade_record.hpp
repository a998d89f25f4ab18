#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/core/time.hpp"

namespace wabp {

struct AnalogChannel {
  /// As in the file, whose encoding is unspecified.
  std::string name;
  std::string unit;
  /// Primary values in `unit`; NaN where a sample is missing.
  std::vector<double> values;
  /// How long after each sample's time this channel was sampled.
  Duration skew{};
};

struct StatusChannel {
  std::string name;
  std::vector<bool> values;
};

/// A disturbance record (IEEE C37.111). Each channel has one value for each of `sample_offsets`.
struct ComtradeRecord {
  std::string station_name;
  std::string device_name;
  /// 0 if the record does not state it.
  double frequency_hz = 0;
  /// Both on the recorder's clock, whose time zone is not applied. Empty if the recorder had no date.
  std::optional<Timestamp> start_time;
  std::optional<Timestamp> trigger_time;
  /// From `start_time`.
  std::vector<Duration> sample_offsets;
  std::vector<AnalogChannel> analog_channels;
  std::vector<StatusChannel> status_channels;
  /// What the reader left out or had to choose, for the user.
  std::vector<std::string> notes;
};

}  // namespace wabp
