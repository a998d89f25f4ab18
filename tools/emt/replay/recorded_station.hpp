#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "clock_supervision.hpp"
#include "common/core/measurement.hpp"
#include "platform/adapters/comtrade/comtrade_record.hpp"
#include "platform/config/daemon_config.hpp"

namespace wabp {

/// From `start_ms` of the record on, `channels` (counted from 1) of `substation` read `gain` times their values.
struct InstrumentFailure {
  std::string substation;
  std::vector<std::size_t> channels;
  double gain = 1;
  /// Standard deviation of the recorder's noise, which a gain below 1 does not reduce.
  double noise = 0;
  double start_ms = 0;
  /// The run ends at this time.
  double end_ms = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(InstrumentFailure, substation, channels, gain, noise, start_ms, end_ms)

/// A substation's configuration, and the measurements that the product estimates from its COMTRADE record.
class RecordedStation {
 public:
  /// Measures the ticks from `first_offset` to before `end_offset`, relative to the start of the record.
  RecordedStation(const std::string& config_path, std::chrono::milliseconds first_offset,
                  std::chrono::milliseconds end_offset);

  const SubstationConfig& get_config() const { return config_.substation; }
  Tick get_record_start() const { return Tick{config_.equipment.comtrade.value().start_unix_s * 1s}; }
  const Measurement& get_measurement(Tick tick) const {
    return (has_failure_ ? failed_measurements_ : measurements_).at((tick - first_tick_).count());
  }

  bool is_clock_good(Tick tick) const { return clock_verdicts_.at((tick - first_tick_).count()); }

  /// The record already contains the error.
  void set_clock_error(const ClockError& error);
  /// Until clear_failure(), only the ticks from `first_tick` to before `end_tick` may be read.
  void apply_failure(const InstrumentFailure& failure, Tick first_tick, Tick end_tick);
  void clear_failure() { has_failure_ = false; }

 private:
  void measure_ticks(const ComtradeRecord& record, Tick first_tick, Tick end_tick,
                     std::vector<Measurement>& measurements) const;

  SubstationDaemonConfig config_;
  ComtradeRecord record_;
  Tick first_tick_;
  std::vector<Measurement> measurements_;
  std::vector<Measurement> failed_measurements_;
  std::vector<bool> clock_verdicts_;
  bool has_failure_ = false;
};

}  // namespace wabp
